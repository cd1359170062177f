#include "storage/runs/run_merge.h"

#include <algorithm>

#include "common/fault_injection.h"
#include "common/status.h"
#include "io/fiber.h"
#include "io/parallel.h"
#include "storage/runs/run_lookup.h"

namespace tusker::storage {
namespace {

// Of the pages whose images are in files that the merge does not read sequentially.
constexpr size_t kMaxConcurrentPageReads = 4;
// Of max_delta_bytes. Such a page costs random reads, so its deltas may grow longer.
constexpr int64_t kRandomReadDeltaFactor = 2;
// Each run is read in pieces of at least this fraction of a write.
constexpr size_t kMaxWindowDivisor = 16;
// Of the runs whose indexes an overdue fold starts to read.
constexpr size_t kMaxConcurrentRunReads = 8;

class RunMerge {
 public:
  RunMerge(const MergeEnvironment& environment, const MergePlan& plan, RunWriter& writer)
      : environment_(environment),
        options_(environment.volume.resources.store.options),
        plan_(plan),
        writer_(writer) {
    cursors_.reserve(plan.inputs.size());
    for (const RunFilePointer& file : plan.inputs) {
      cursors_.emplace_back(*file, CachePolicy::kNoFill);
    }
    // Up to 32 runs share two writes' worth of buffers. Base files are read one after the other, through the
    // last window.
    const size_t run_count = std::ranges::count_if(
        plan.inputs, [](const RunFilePointer& file) { return file->GetRecord().sequence != 0; });
    const size_t write_bytes = options_.runs.write_bytes;
    for (size_t index = 0; index < run_count; ++index)
      windows_.push_back(
          {.read_ahead_bytes = write_bytes / std::min((run_count + 1) / 2, kMaxWindowDivisor)});
    windows_.push_back({.read_ahead_bytes = plan.is_fold ? write_bytes : 0});
    for (const ReadWindow& window : windows_) charge_.Add(static_cast<int64_t>(window.read_ahead_bytes));
    charge_.Add(options_.pages_per_transfer * int64_t{sizeof(Block)});
  }

  absl::Status MergePartition(uint32_t partition_index) {
    // A fold that has ended since the plan was made leaves none of the inputs in this list.
    files_ = plan_.is_fold ? plan_.inputs : environment_.list_files(partition_index);
    std::vector<RunCursor*> cursors;
    for (RunCursor& cursor : cursors_) {
      const auto file = std::ranges::find(files_, &cursor.GetFile(), &RunFilePointer::get);
      if (file == files_.end()) continue;
      cursors.push_back(&cursor);
      older_files_ = {file + 1, files_.end()};
    }
    absl::Status status;
    if (plan_.is_fold) {
      io::ForEachConcurrently(cursors.size(), plan_.IsOverdue() ? kMaxConcurrentRunReads : 1,
                              [&](size_t index) {
                                if (cursors[index]->GetFile().GetRecord().sequence != 0)
                                  status.Update(StartReadAhead(*cursors[index], partition_index));
                              });
      TUSKER_RETURN_IF_ERROR(status);
    }
    const Partitioning& partitioning = environment_.volume.partitioning;
    TUSKER_RETURN_IF_ERROR(ScanPages(cursors, partitioning.GetFirstPageId(partition_index),
                                     partitioning.GetEndPageId(partition_index),
                                     [&](std::span<RunCursor* const> page_cursors) {
                                       ConcatenateEntries(page_cursors);
                                       if (page_count_ == pages_.size()) status = WritePages();
                                       return status.ok();
                                     }));
    return status.ok() ? WritePages() : status;
  }

 private:
  struct MergedPage {
    EncodedPage encoded;
    absl::Status status;
  };

  ReadWindow& GetWindow(const RunCursor& cursor) {
    return windows_[std::min<size_t>(&cursor - cursors_.data(), windows_.size() - 1)];
  }

  // Fills the run's window for a fold, and keeps it from reading the entries of the next partition.
  absl::Status StartReadAhead(RunCursor& cursor, uint32_t partition_index) {
    const Partitioning& partitioning = environment_.volume.partitioning;
    TUSKER_RETURN_IF_ERROR(cursor
                               .SeekEntry(partitioning.GetFirstPageId(partition_index),
                                          partitioning.GetEndPageId(partition_index))
                               .status());
    if (cursor.GetEntry().kind == RunEntryKind::kUnknown) return absl::OkStatus();
    TUSKER_ASSIGN_OR_RETURN(const RunDirectory* const directory, cursor.GetFile().ReadDirectory());
    const auto usage =
        std::ranges::lower_bound(directory->partitions, partition_index, {}, &PartitionUsage::index);
    if (usage == directory->partitions.end() || usage->index != partition_index) return absl::OkStatus();
    GetWindow(cursor).read_ahead_end_offset = cursor.GetEntry().offset + usage->byte_count + sizeof(Block);
    // The merge of the entry's page repeats a read that fails.
    cursor.GetFile().ReadPieces(cursor.GetEntry(), GetWindow(cursor)).IgnoreError();
    return absl::OkStatus();
  }

  void ConcatenateEntries(std::span<RunCursor* const> cursors) {
    MergedPage& page = pages_[page_count_++];
    EncodedPage& encoded = page.encoded;
    const RunEntry& oldest = cursors.back()->GetEntry();
    page.status = absl::OkStatus();
    encoded = {oldest.page_id, oldest.kind};
    size_t byte_count = 0;
    for (const RunCursor* cursor : cursors) byte_count += cursor->GetEntry().byte_count;
    encoded.pieces.reserve(byte_count);
    for (auto cursor = cursors.rbegin(); cursor != cursors.rend(); ++cursor) {
      const RunEntry& entry = (*cursor)->GetEntry();
      const auto pieces = (*cursor)->GetFile().ReadPieces(entry, GetWindow(**cursor));
      if (!pieces.ok()) return page.status.Update(pieces.status());
      encoded.pieces += *pieces;
      encoded.lsn = std::max(encoded.lsn, entry.lsn);
    }
    const auto delta_bytes = static_cast<int64_t>(CountDeltaBytes(encoded.pieces));
    if (oldest.kind == RunEntryKind::kDeltas) {
      if (plan_.is_fold || delta_bytes > kRandomReadDeltaFactor * options_.max_delta_bytes)
        pages_without_image_.push_back(&page);
    } else if (delta_bytes >
                   (oldest.kind == RunEntryKind::kBlank ? 0 : options_.runs.max_inline_delta_bytes) ||
               (plan_.compression == Compression::kDense && oldest.kind == RunEntryKind::kImage &&
                !IsDenseImage(encoded.pieces))) {
      Block image{};
      page::SetPageLsn(image.bytes, oldest.lsn);
      ReplaceByImage(page, image);
    }
  }

  void ReplaceByImage(MergedPage& page, Block& image) const {
    EncodedPage& encoded = page.encoded;
    if (ApplyPieces(encoded.pieces, encoded.page_id, image) && page::GetPageLsn(image.bytes) >= encoded.lsn) {
      encoded = EncodeImage(encoded.page_id, image, plan_.compression);
    } else {
      page.status = absl::DataLossError("the stored redo of a page does not apply");
    }
  }

  void ReadAndReplaceByImage(MergedPage& page) const {
    CountRarePath("run_page_folded");
    const page::PageId page_id = page.encoded.page_id;
    BlockPointer cached_image = environment_.cache.Find(page_id);
    // The root's highest LSN must cover the output.
    const bool is_cache_ahead =
        cached_image != nullptr && page::GetPageLsn(cached_image->bytes) > page.encoded.lsn;
    const auto base =
        ReadPageFromRuns(older_files_, environment_.volume, page_id, is_cache_ahead ? nullptr : cached_image);
    if (!base.ok()) return page.status.Update(base.status());
    Block image = **base;
    ReplaceByImage(page, image);
  }

  absl::Status WritePages() {
    if (environment_.is_cancelled()) return absl::CancelledError("the merge was cancelled");
    io::ForEachConcurrently(pages_without_image_.size(), kMaxConcurrentPageReads,
                            [&](size_t index) { ReadAndReplaceByImage(*pages_without_image_[index]); });
    pages_without_image_.clear();
    // The thread also indexes redo and writes checkpoints, and a transfer takes many milliseconds to
    // compress.
    if (plan_.compression == Compression::kDense) io::Yield();
    absl::Status damage;
    for (const auto& [encoded, status] : std::span(pages_).first(std::exchange(page_count_, 0))) {
      if (status.ok()) {
        // A blank page at LSN 0 only hides older entries, and a damaged map of the bottom layer.
        if (encoded.lsn != 0 || !plan_.is_fold || environment_.volume.bottom_layer != nullptr)
          TUSKER_RETURN_IF_ERROR(writer_.AddPage(encoded));
      } else if (!absl::IsDataLoss(status)) {
        return status;
      } else if (HasNewerImage(encoded.page_id) || IsMutationEnabled("drop_unreadable_run_entries")) {
        CountRarePath("damaged_run_entry_dropped");
      } else {
        environment_.report_damage(encoded.page_id);
        damage = status;
      }
    }
    return damage;
  }

  // A damaged index block can stand for very many pages, so the cursors keep their blocks between the calls.
  bool HasNewerImage(page::PageId page_id) {
    std::vector<RunFilePointer> files =
        environment_.list_files(environment_.volume.partitioning.GetPartitionIndex(page_id));
    // A fold has taken the partition from the inputs meanwhile, so its base file has the page.
    if (!plan_.is_fold && std::ranges::find_first_of(files, plan_.inputs) == files.end()) return true;
    std::erase_if(files,
                  [&](const RunFilePointer& file) { return file->GetRecord().sequence <= plan_.sequence; });
    if (files != newer_files_) {
      newer_cursors_.clear();
      newer_files_ = std::move(files);
      for (const RunFilePointer& file : newer_files_) newer_cursors_.emplace_back(*file, CachePolicy::kFill);
    }
    return std::ranges::any_of(newer_cursors_, [&](RunCursor& cursor) {
      if (cursor.SeekEntry(page_id, uint64_t{page_id} + 1).value_or(kPageIdLimit) != page_id) return false;
      return cursor.GetEntry().kind == RunEntryKind::kImage || cursor.GetEntry().kind == RunEntryKind::kBlank;
    });
  }

  const MergeEnvironment& environment_;
  const StorageNodeOptions& options_;
  const MergePlan& plan_;
  RunWriter& writer_;
  MemoryCharge charge_{environment_.volume.resources.store.cache.GetReservedBytes()};
  std::vector<RunCursor> cursors_;  // One for each input.
  std::vector<ReadWindow> windows_;
  std::vector<RunFilePointer> files_;            // Of the current partition.
  std::span<const RunFilePointer> older_files_;  // Those of `files_` after the inputs.
  std::vector<RunFilePointer> newer_files_;      // Of the last call of HasNewerImage.
  std::vector<RunCursor> newer_cursors_;
  std::vector<MergedPage> pages_{static_cast<size_t>(options_.pages_per_transfer)};
  size_t page_count_ = 0;  // In `pages_`, not yet written.
  std::vector<MergedPage*> pages_without_image_;
};

}  // namespace

absl::Status MergeRuns(const MergeEnvironment& environment, const MergePlan& plan, RunWriter& writer) {
  RunMerge merge(environment, plan, writer);
  for (const uint32_t partition_index : plan.partition_indexes)
    TUSKER_RETURN_IF_ERROR(merge.MergePartition(partition_index));
  return absl::OkStatus();
}

}  // namespace tusker::storage
