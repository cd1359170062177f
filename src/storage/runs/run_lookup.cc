#include "storage/runs/run_lookup.h"

#include <absl/container/inlined_vector.h>
#include <fmt/core.h>

#include <algorithm>

#include "common/status.h"
#include "io/parallel.h"

namespace tusker::storage {
namespace {

constexpr size_t kMaxConcurrentEntryReads = 16;
// A page that takes more reads counts in RunCounters::long_page_read_count.
constexpr size_t kMaxEntryReadsPerPage = 3;

absl::StatusOr<std::optional<RunEntry>> FindEntry(RunFile& file, page::PageId page_id) {
  RunCursor cursor(file, CachePolicy::kFill);
  TUSKER_ASSIGN_OR_RETURN(const uint64_t found_page_id, cursor.SeekEntry(page_id, uint64_t{page_id} + 1));
  return found_page_id == page_id ? std::optional(cursor.GetEntry()) : std::nullopt;
}

// The entries of one page in each of several files. The index blocks that are not cached are read
// concurrently.
class EntryFinder {
 public:
  EntryFinder(std::span<const RunFilePointer> files, page::PageId page_id)
      : files_(files), page_id_(page_id) {}

  // `index` must ascend between calls.
  absl::StatusOr<std::optional<RunEntry>> FindInFile(size_t index) {
    if (index >= first_index_ + entries_.size()) {
      if (std::optional<RunEntry> entry; files_[index]->FindCachedEntry(page_id_, entry)) return entry;
      ReadEntries(index);
    }
    return entries_[index - first_index_];
  }

 private:
  void ReadEntries(size_t first_index) {
    first_index_ = first_index;
    entries_.clear();
    std::vector<size_t> uncached_indexes;
    for (size_t index = first_index;
         index < files_.size() && uncached_indexes.size() < kMaxConcurrentEntryReads; ++index) {
      std::optional<RunEntry> entry;
      if (!files_[index]->FindCachedEntry(page_id_, entry)) uncached_indexes.push_back(index);
      entries_.emplace_back(entry);
      if (entry.has_value() && entry->kind != RunEntryKind::kDeltas) break;
    }
    io::ForEachConcurrently(uncached_indexes.size(), kMaxConcurrentEntryReads, [&](size_t position) {
      const size_t index = uncached_indexes[position];
      entries_[index - first_index] = FindEntry(*files_[index], page_id_);
    });
  }

  const std::span<const RunFilePointer> files_;
  const page::PageId page_id_;
  size_t first_index_ = 0;  // Of the file of the first of `entries_`.
  std::vector<absl::StatusOr<std::optional<RunEntry>>> entries_;
};

struct EntryRead {
  RunFile* file = nullptr;
  RunEntry entry;
  ReadWindow window;
  absl::StatusOr<std::string_view> pieces = std::string_view();
};

void CountReads(std::span<const EntryRead> reads, RunCounters& counters) {
  ++counters.page_read_count;
  counters.entry_read_count += reads.size();
  if (reads.size() > kMaxEntryReadsPerPage) ++counters.long_page_read_count;
}

}  // namespace

absl::StatusOr<BlockPointer> ReadPageFromRuns(std::span<const RunFilePointer> files, const RunVolume& volume,
                                              page::PageId page_id, const BlockPointer& cached_image,
                                              size_t* delta_read_count) {
  BlockPointer base = cached_image != nullptr ? cached_image : GetZeroBlock();
  absl::InlinedVector<EntryRead, 4> reads;
  bool has_base = false;
  EntryFinder finder(files, page_id);
  for (size_t index = 0; index < files.size(); ++index) {
    TUSKER_ASSIGN_OR_RETURN(const std::optional<RunEntry> entry, finder.FindInFile(index));
    if (!entry.has_value()) continue;
    has_base = entry->kind != RunEntryKind::kUnknown && entry->lsn <= page::GetPageLsn(base->bytes);
    if (has_base) break;
    reads.push_back({files[index].get(), *entry});
    if (entry->kind == RunEntryKind::kDeltas) continue;
    base = GetZeroBlock();
    has_base = true;
    break;
  }
  if (!has_base && volume.bottom_layer != nullptr) {
    TUSKER_ASSIGN_OR_RETURN(base, volume.bottom_layer->ReadPage(page_id, cached_image));
  }
  if (reads.empty()) return base;
  CountReads(reads, volume.resources.counters);
  if (delta_read_count != nullptr) *delta_read_count = reads.size() - 1;

  const auto read_entry = [&](size_t index) {
    reads[index].pieces = reads[index].file->ReadPieces(reads[index].entry, reads[index].window);
  };
  if (reads.size() == 1) {
    read_entry(0);
  } else {
    io::ForEachConcurrently(reads.size(), kMaxConcurrentEntryReads, read_entry);
  }
  const std::shared_ptr<Block> image = CopyBlock(base->bytes);
  for (auto read = reads.rbegin(); read != reads.rend(); ++read) {
    TUSKER_RETURN_IF_ERROR(read->pieces.status());
    if (read->entry.kind == RunEntryKind::kBlank) page::SetPageLsn(image->bytes, read->entry.lsn);
    if (!ApplyPieces(*read->pieces, page_id, *image) || page::GetPageLsn(image->bytes) < read->entry.lsn) {
      return absl::DataLossError(
          fmt::format("the redo of page {} through LSN {} does not apply", page_id, read->entry.lsn));
    }
  }
  page::SetPageChecksum(image->bytes, volume.lineage_id, page_id);
  return image;
}

absl::Status ScanPages(std::span<RunCursor* const> cursors, uint64_t first_page_id, uint64_t end_page_id,
                       PageVisitor visit) {
  std::vector<uint64_t> page_ids(cursors.size());
  std::vector<RunCursor*> page_cursors;
  for (uint64_t next_page_id = first_page_id; !cursors.empty();) {
    for (size_t index = 0; index < cursors.size(); ++index) {
      if (next_page_id != first_page_id && page_ids[index] >= next_page_id) continue;
      TUSKER_ASSIGN_OR_RETURN(page_ids[index], cursors[index]->SeekEntry(next_page_id, end_page_id));
    }
    const uint64_t page_id = std::ranges::min(page_ids);
    if (page_id >= end_page_id) break;
    page_cursors.clear();
    for (size_t index = 0; index < cursors.size(); ++index) {
      if (page_ids[index] != page_id) continue;
      page_cursors.push_back(cursors[index]);
      if (cursors[index]->GetEntry().kind != RunEntryKind::kDeltas) break;
    }
    if (!visit(page_cursors)) break;
    next_page_id = page_id + 1;
  }
  return absl::OkStatus();
}

absl::Status ScanPages(std::span<const RunFilePointer> files, const ScanRange& range, PageVisitor visit) {
  std::deque<RunCursor> cursors;
  std::vector<RunCursor*> pointers;
  for (const RunFilePointer& file : files)
    pointers.push_back(&cursors.emplace_back(*file, range.policy, range.min_lsn));
  return ScanPages(pointers, range.first_page_id, range.end_page_id, visit);
}

}  // namespace tusker::storage
