#include "storage/runs/run_file.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include <algorithm>

#include "common/fault_injection.h"
#include "common/status.h"
#include "io/linking_disk.h"
#include "storage/format/data_directory.h"

namespace tusker::storage {
namespace {

// The filters of a node take at most this fraction of its page cache.
constexpr int64_t kFilterMemoryDivisor = 4;

// Exact unless an earlier release wrote the file.
uint64_t EstimateEntryCount(const RunDirectory& directory) {
  uint64_t entry_count = 0;
  for (const PartitionUsage& usage : directory.partitions) entry_count += usage.entry_count;
  return entry_count != 0 ? entry_count
                          : directory.index_blocks.size() * sizeof(Block) / kEstimatedIndexEntryBytes;
}

int64_t GetMemoryBytes(const RunDirectory& directory) {
  return static_cast<int64_t>(directory.index_blocks.capacity() * sizeof(IndexBlockRecord) +
                              directory.partitions.capacity() * sizeof(PartitionUsage));
}

}  // namespace

std::string RunVolume::GetFilePath(const RunFileRecord& record) const {
  return resources.store.directory + "/" + GetRunFileName(record.owner_id, record.number);
}

RunFile::RunFile(const RunVolume& volume, const RunFileRecord& record, uint64_t cache_namespace_id,
                 std::optional<RunDirectory> directory)
    : volume_(volume),
      record_(record),
      sealer_(volume.resources, record),
      cache_namespace_id_(cache_namespace_id),
      directory_(std::move(directory)),
      has_directory_(directory_.has_value()) {
  charge_.Add(int64_t{sizeof(RunFile)} + (directory_.has_value() ? GetMemoryBytes(*directory_) : 0));
}

RunFile::~RunFile() {
  volume_.resources.open_files.CloseFile(cache_namespace_id_);
  if (!directory_.has_value()) return;
  for (const IndexBlockRecord& block : directory_->index_blocks)
    volume_.resources.store.cache.Erase({cache_namespace_id_, block.offset});
}

absl::Status RunFile::MakeDamageError(uint64_t offset) const {
  return absl::DataLossError(
      fmt::format("{} is unreadable or damaged at offset {}", volume_.GetFilePath(record_), offset));
}

absl::StatusOr<std::string_view> RunFile::ReadBytes(uint64_t offset, uint64_t byte_count,
                                                    ReadWindow& window) {
  const uint64_t file_bytes = GetRunFileBytes(record_);
  if (offset > file_bytes || byte_count > file_bytes - offset) return MakeDamageError(offset);
  const auto is_in_window = [&] {
    return window.file_number == record_.number && offset >= window.offset &&
           offset + byte_count <= window.offset + window.byte_count;
  };
  if (!is_in_window()) {
    const auto file = volume_.resources.open_files.OpenFile(cache_namespace_id_,
                                                            [&] { return volume_.GetFilePath(record_); });
    if (!file.ok()) return absl::IsResourceExhausted(file.status()) ? file.status() : MakeDamageError(offset);
    const uint64_t alignment = (*file)->GetReadAlignment();
    window.offset = offset - offset % alignment;
    window.byte_count = 0;
    window.file_number = record_.number;
    const auto read_through = [&](uint64_t end_offset) {
      const size_t read_bytes = std::min(AlignForDirectIo(end_offset, alignment), file_bytes) - window.offset;
      if (window.buffer.size() < read_bytes) window.buffer = io::AlignedBuffer(read_bytes);
      window.byte_count = (*file)->Read(window.offset, {window.buffer.data(), read_bytes}).value_or(0);
      volume_.resources.store.CountRead(read_bytes);
    };
    const uint64_t ahead_offset =
        std::min(window.offset + window.read_ahead_bytes, window.read_ahead_end_offset);
    if (ahead_offset > AlignForDirectIo(offset + byte_count)) read_through(ahead_offset);
    // An unreadable block further on also fails the longer read.
    if (!is_in_window()) read_through(offset + byte_count);
    if (!is_in_window()) return MakeDamageError(offset);
  }
  return std::string_view(window.buffer.data() + (offset - window.offset), byte_count);
}

absl::StatusOr<std::string_view> RunFile::ReadBlock(uint64_t offset, uint64_t byte_count,
                                                    ReadWindow& window) {
  TUSKER_ASSIGN_OR_RETURN(const std::string_view sealed, ReadBytes(offset, byte_count, window));
  const std::optional<std::string_view> content = sealer_.OpenBlock(offset, sealed, window.opened_block);
  if (!content.has_value()) return MakeDamageError(offset);
  return *content;
}

absl::StatusOr<std::string_view> RunFile::ReadIndexBytes(uint64_t offset, uint32_t byte_count,
                                                         ReadWindow& window) {
  absl::StatusOr<std::string_view> bytes = ReadBlock(offset, byte_count, window);
  const std::lock_guard lock(mutex_);
  if (bytes.ok()) index_error_offsets_.erase(offset);
  if (absl::IsDataLoss(bytes.status())) {
    CountRarePath("run_index_damaged");
    index_error_offsets_.insert(offset);
  }
  return bytes;
}

absl::StatusOr<const RunDirectory*> RunFile::ReadDirectory() {
  if (has_directory_) return &*directory_;
  ReadWindow window;
  auto bytes = ReadIndexBytes(record_.directory_offset, record_.directory_bytes, window);
  if (!bytes.ok()) bytes = ReadIndexBytes(GetSecondDirectoryOffset(record_), record_.directory_bytes, window);
  TUSKER_RETURN_IF_ERROR(bytes.status());
  std::optional<RunDirectory> directory = Decode<RunDirectory>(*bytes);
  if (!directory.has_value()) return MakeDamageError(record_.directory_offset);
  const std::lock_guard lock(mutex_);
  if (!directory_.has_value()) charge_.Add(GetMemoryBytes(directory_.emplace(*std::move(directory))));
  has_directory_ = true;
  return &*directory_;
}

void RunFile::BuildFilter() {
  const RunDirectory* const directory = has_filter_ ? nullptr : ReadDirectory().value_or(nullptr);
  if (directory == nullptr) return;
  const uint64_t entry_count = EstimateEntryCount(*directory);
  const int64_t byte_count = PageFilter::ComputeBytes(entry_count);
  filter_charge_.Add(byte_count);
  absl::Cleanup refund_charge = [&] { filter_charge_.Add(-byte_count); };
  const RunResources& resources = volume_.resources;
  if (resources.counters.filter_bytes > resources.store.options.page_cache_bytes / kFilterMemoryDivisor)
    return;
  PageFilter filter(entry_count);
  for (const IndexBlockRecord& block : directory->index_blocks) {
    const BlockPointer content = ReadIndexBlock(block, CachePolicy::kNoFill).value_or(nullptr);
    if (content == nullptr) return;
    IndexBlockReader reader(content->GetView().substr(0, block.byte_count - GetTagBytes()));
    for (uint64_t page_id = block.first_page_id; page_id <= block.last_page_id; ++page_id) {
      const std::optional<RunEntry> entry = reader.SeekEntry(page_id);
      if (!entry.has_value()) return;
      page_id = entry->page_id;
      filter.AddPage(entry->page_id);
    }
  }
  CountRarePath("run_filter_built");
  std::move(refund_charge).Cancel();
  charge_.Add(byte_count);
  filter_ = std::move(filter);
  has_filter_ = true;
}

bool RunFile::FindCachedEntry(page::PageId page_id, std::optional<RunEntry>& entry) {
  entry.reset();
  if (!MayContain(page_id)) return true;
  if (!has_directory_) return false;
  const std::vector<IndexBlockRecord>& blocks = directory_->index_blocks;
  const auto block = std::ranges::lower_bound(blocks, page_id, {}, &IndexBlockRecord::last_page_id);
  if (block == blocks.end() || block->first_page_id > page_id) return true;
  const BlockPointer content = volume_.resources.store.cache.Find({cache_namespace_id_, block->offset});
  if (content == nullptr) return false;
  entry = IndexBlockReader(content->GetView().substr(0, block->byte_count - GetTagBytes()))
              .SeekEntry(page_id)
              .value_or(RunEntry{.page_id = page_id});
  if (entry->page_id != page_id) entry.reset();
  return true;
}

absl::StatusOr<BlockPointer> RunFile::ReadIndexBlock(const IndexBlockRecord& block, CachePolicy policy) {
  BlockCache& cache = volume_.resources.store.cache;
  const BlockCache::Key key{cache_namespace_id_, block.offset};
  if (BlockPointer cached = policy != CachePolicy::kBypass ? cache.Find(key) : nullptr) return cached;
  ReadWindow window;
  TUSKER_ASSIGN_OR_RETURN(const std::string_view bytes,
                          ReadIndexBytes(block.offset, block.byte_count, window));
  BlockPointer copy = CopyToBlock(bytes);
  if (policy != CachePolicy::kBypass)
    cache.Insert(key, copy,
                 policy == CachePolicy::kFill ? BlockCache::kProtected : BlockCache::kProbationary);
  return copy;
}

absl::StatusOr<std::string_view> RunFile::ReadPieces(const RunEntry& entry, ReadWindow& window) {
  if (entry.kind == RunEntryKind::kBlank) return std::string_view();
  if (entry.kind == RunEntryKind::kUnknown) return MakeDamageError(entry.offset);
  return ReadBlock(entry.offset, entry.byte_count, window);
}

bool RunFile::HasIndexError() {
  const std::lock_guard lock(mutex_);
  return !index_error_offsets_.empty();
}

bool RunFile::IsShared() const {
  return io::HasSeveralLinks(volume_.resources.store.disk, volume_.GetFilePath(record_)) &&
         !IsMutationEnabled("rewrite_shared_files");
}

absl::Status RunFile::VerifyIndex() {
  for (const uint64_t offset : {record_.directory_offset, GetSecondDirectoryOffset(record_)}) {
    ReadWindow window;
    TUSKER_RETURN_IF_ERROR(ReadIndexBytes(offset, record_.directory_bytes, window).status());
  }
  TUSKER_ASSIGN_OR_RETURN(const RunDirectory* const directory, ReadDirectory());
  for (const IndexBlockRecord& block : directory->index_blocks)
    TUSKER_RETURN_IF_ERROR(ReadIndexBlock(block, CachePolicy::kBypass).status());
  return absl::OkStatus();
}

absl::StatusOr<uint64_t> RunCursor::SeekEntry(uint64_t page_id, uint64_t end_page_id) {
  const RunFileRecord& record = file_.GetRecord();
  page_id = std::max<uint64_t>({page_id, record.first_page_id, entry_.page_id});
  if (page_id > record.last_page_id || page_id >= end_page_id) return kPageIdLimit;
  if (page_id >= block_end_page_id_) {
    const absl::StatusOr<const RunDirectory*> directory = file_.ReadDirectory();
    if (absl::IsResourceExhausted(directory.status())) return directory.status();
    block_ = nullptr;
    page::PageId last_page_id = record.last_page_id;
    if (directory.ok()) {
      const std::vector<IndexBlockRecord>& blocks = (*directory)->index_blocks;
      auto block = std::ranges::lower_bound(blocks, page_id, {}, &IndexBlockRecord::last_page_id);
      while (block != blocks.end() && block->first_page_id < end_page_id && block->max_lsn < min_lsn_)
        ++block;
      if (block == blocks.end() || block->first_page_id >= end_page_id) return kPageIdLimit;
      absl::StatusOr<BlockPointer> content = file_.ReadIndexBlock(*block, policy_);
      if (absl::IsResourceExhausted(content.status())) return content.status();
      block_ = std::move(content).value_or(nullptr);
      if (block_ != nullptr)
        reader_ = IndexBlockReader(block_->GetView().substr(0, block->byte_count - file_.GetTagBytes()));
      page_id = std::max<uint64_t>(page_id, block->first_page_id);
      last_page_id = block->last_page_id;
    }
    block_end_page_id_ = uint64_t{last_page_id} + 1;
  }
  if (block_ == nullptr) {
    page_id = file_.GetPartitioning().FindPageInSlice(page_id);
    if (page_id >= block_end_page_id_) return SeekEntry(block_end_page_id_, end_page_id);
  }
  entry_ = {.page_id = static_cast<page::PageId>(page_id)};
  if (block_ != nullptr) entry_ = reader_.SeekEntry(entry_.page_id).value_or(entry_);
  return entry_.page_id;
}

}  // namespace tusker::storage
