// RunStore's read of many pages. Entries that are close in a file share one disk read.
#include <absl/container/btree_map.h>

#include <algorithm>

#include "common/status.h"
#include "io/parallel.h"
#include "storage/runs/run_store.h"

namespace tusker::storage {
namespace {

// Reading this much that is not needed costs a disk about as much as another request.
constexpr uint64_t kMaxGapBytes = 16 * kKiB;
constexpr uint64_t kMaxReadBytes = 128 * kKiB;
constexpr size_t kMaxConcurrentReads = 16;

struct EntryRead {
  size_t page_index = 0;
  RunEntry entry;
  std::optional<std::string> pieces;  // Nothing until they have been read intact.
};

// The entries that the pages need from one file, ascending.
struct FileReads {
  RunFile* file = nullptr;
  std::vector<EntryRead> reads;
};

// Appends the entries of the pages of one partition to `file_reads`, newest file first. `page_indexes`
// ascend, and select from `page_ids`. Sets `has_image` for the pages whose entries are all known and include
// an image.
absl::Status FindEntries(std::span<const RunFilePointer> files, std::span<const page::PageId> page_ids,
                         std::vector<size_t> page_indexes, std::vector<FileReads>& file_reads,
                         std::vector<bool>& has_image) {
  for (const RunFilePointer& file : files) {
    RunCursor cursor(*file, CachePolicy::kFill);
    FileReads found{file.get()};
    std::vector<size_t> remaining_indexes;
    for (const size_t index : page_indexes) {
      const page::PageId page_id = page_ids[index];
      TUSKER_ASSIGN_OR_RETURN(const uint64_t found_id, cursor.SeekEntry(page_id, uint64_t{page_id} + 1));
      const RunEntryKind kind = cursor.GetEntry().kind;
      if (found_id != page_id || kind == RunEntryKind::kDeltas) remaining_indexes.push_back(index);
      if (found_id != page_id || (kind != RunEntryKind::kDeltas && kind != RunEntryKind::kImage)) continue;
      found.reads.push_back({index, cursor.GetEntry()});
      has_image[index] = kind == RunEntryKind::kImage;
    }
    if (!found.reads.empty()) file_reads.push_back(std::move(found));
    page_indexes = std::move(remaining_indexes);
  }
  return absl::OkStatus();
}

uint64_t GetEndOffset(const EntryRead& read) { return read.entry.offset + read.entry.byte_count; }

void ReadEntries(std::vector<FileReads>& file_reads, DiskReadScheduler schedule_read) {
  std::vector<std::pair<RunFile*, std::span<EntryRead>>> groups;
  for (auto& [file, reads] : file_reads) {
    for (size_t first = 0, end = 1; first < reads.size(); first = end++) {
      while (end < reads.size() && reads[end].entry.offset - GetEndOffset(reads[end - 1]) <= kMaxGapBytes &&
             GetEndOffset(reads[end]) - reads[first].entry.offset <= kMaxReadBytes)
        ++end;
      groups.emplace_back(file, std::span(reads).subspan(first, end - first));
    }
  }
  io::ForEachConcurrently(groups.size(), kMaxConcurrentReads, [&](size_t index) {
    const auto& [file, reads] = groups[index];
    const uint64_t byte_count = GetEndOffset(reads.back()) - reads.front().entry.offset;
    schedule_read(byte_count, [&, file = file, reads = reads] {
      ReadWindow window{.read_ahead_bytes = kMaxReadBytes + io::kDirectIoAlignment,
                        .read_ahead_end_offset = GetEndOffset(reads.back())};
      for (EntryRead& read : reads) {
        if (const auto pieces = file->ReadPieces(read.entry, window); pieces.ok()) read.pieces = *pieces;
      }
    });
  });
}

}  // namespace

std::vector<std::optional<StoredPage>> RunStore::ReadStoredPages(std::span<const page::PageId> page_ids,
                                                                 DiskReadScheduler schedule_read) {
  std::vector<std::optional<StoredPage>> pages(page_ids.size());
  const std::shared_ptr<State> state = LoadState().value_or(nullptr);
  if (state == nullptr) return pages;
  absl::btree_map<uint32_t, std::vector<size_t>> indexes_by_partition;
  for (size_t index = 0; index < page_ids.size(); ++index)
    indexes_by_partition[volume_.partitioning.GetPartitionIndex(page_ids[index])].push_back(index);

  std::vector<std::vector<RunFilePointer>> listed_files;  // Keeps them from being removed.
  std::vector<FileReads> file_reads;
  std::vector<bool> has_image(page_ids.size());
  for (auto& [partition_index, indexes] : indexes_by_partition) {
    const auto& files = listed_files.emplace_back(state->GetFiles().ListFiles(partition_index));
    if (!FindEntries(files, page_ids, std::move(indexes), file_reads, has_image).ok()) return pages;
  }
  ReadEntries(file_reads, schedule_read);

  // Backward, each page's image comes before its deltas.
  for (auto file = file_reads.rbegin(); file != file_reads.rend(); ++file) {
    for (EntryRead& read : file->reads) {
      std::optional<StoredPage>& page = pages[read.page_index];
      if (!read.pieces.has_value() || !has_image[read.page_index]) {
        page.reset();
      } else if (read.entry.kind == RunEntryKind::kImage) {
        page = {*std::move(read.pieces), read.entry.lsn};
      } else if (page.has_value()) {
        page->pieces += *read.pieces;
        page->lsn = std::max(page->lsn, read.entry.lsn);
      }
    }
  }
  return pages;
}

}  // namespace tusker::storage
