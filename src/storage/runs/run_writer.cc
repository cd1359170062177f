#include "storage/runs/run_writer.h"

#include "common/check.h"
#include "common/checksum.h"
#include "common/fault_injection.h"
#include "common/status.h"
#include "storage/format/disk_format.h"
#include "storage/pages/leaf_merge.h"

namespace tusker::storage {
namespace {

constexpr uint32_t kRunFileMagic = 0x524b5354;  // "TSKR"
constexpr uint64_t kEstimatedIndexEntryBytes = 8;

}  // namespace

EncodedPage EncodeImage(page::PageId page_id, const Block& image) {
  EncodedPage page{page_id, IsBlank(image) ? RunEntryKind::kBlank : RunEntryKind::kImage,
                   page::GetPageLsn(image.bytes)};
  if (page.kind == RunEntryKind::kImage) AppendImagePiece(page.pieces, image);
  return page;
}

RunWriter::RunWriter(const RunVolume& volume, uint64_t file_number, PaceFunction pace)
    : volume_(volume),
      resources_(volume.resources.store),
      pace_(std::move(pace)),
      file_number_(file_number),
      cache_namespace_id_(resources_.cache.AllocateNamespaceId()),
      buffer_(AlignForDirectIo(resources_.options.runs.write_bytes)) {}

RunWriter::~RunWriter() {
  if (std::exchange(file_, nullptr) != nullptr)
    resources_.disk.Remove(volume_.GetFilePath(file_number_)).IgnoreError();
}

absl::Status RunWriter::AddPage(const EncodedPage& page) {
  if (GetOffset() == 0) TUSKER_RETURN_IF_ERROR(AppendHeader());
  RunEntry entry{page.page_id, page.kind, page.lsn, GetOffset(),
                 page.kind == RunEntryKind::kBlank ? 0 : kEntryChecksumBytes + page.pieces.size()};
  if (index_.GetBytes().empty() || !index_.TryAdd(entry)) {
    TUSKER_RETURN_IF_ERROR(AppendIndexBlock());
    index_record_ = {.first_page_id = entry.page_id};
    entry.offset = GetOffset();
    TUSKER_CHECK(index_.TryAdd(entry));
  }
  index_record_.last_page_id = entry.page_id;
  index_record_.max_lsn = std::max(index_record_.max_lsn, entry.lsn);
  RecordUsage(entry);
  if (entry.byte_count == 0) return absl::OkStatus();
  char checksum[kEntryChecksumBytes];
  Store<uint32_t>(checksum, ComputeEntryChecksum(volume_.lineage_id, entry, page.pieces));
  TUSKER_RETURN_IF_ERROR(AppendBytes({checksum, sizeof checksum}));
  return AppendBytes(page.pieces);
}

void RunWriter::RecordUsage(const RunEntry& entry) {
  const uint32_t index = entry.page_id / volume_.pages_per_partition;
  std::vector<PartitionUsage>& partitions = directory_.partitions;
  if (partitions.empty() || partitions.back().index != index) partitions.push_back({index});
  partitions.back().byte_count += entry.byte_count + kEstimatedIndexEntryBytes;
  if (entry.kind == RunEntryKind::kBlank && entry.lsn != 0) ++partitions.back().freed_page_count;
  if (entry.kind != RunEntryKind::kDeltas && (image_partitions_.empty() || image_partitions_.back() != index))
    image_partitions_.push_back(index);
}

absl::StatusOr<RunFilePointer> RunWriter::FinishFile(uint64_t sequence) {
  if (GetOffset() == 0) return RunFilePointer();
  TUSKER_RETURN_IF_ERROR(AppendIndexBlock());
  const std::string directory = Encode(directory_);
  const RunFileRecord record{.number = file_number_,
                             .sequence = sequence,
                             .first_page_id = directory_.index_blocks.front().first_page_id,
                             .last_page_id = directory_.index_blocks.back().last_page_id,
                             .directory_offset = GetOffset(),
                             .directory_bytes = static_cast<uint32_t>(directory.size()),
                             .directory_checksum = ComputeChecksum(directory, volume_.lineage_id)};
  for (int copy = 0; copy < 2; ++copy) {
    TUSKER_RETURN_IF_ERROR(AppendBytes(directory));
    TUSKER_RETURN_IF_ERROR(AppendBytes(std::string(AlignForDirectIo(GetOffset()) - GetOffset(), '\0')));
  }
  if (buffered_bytes_ > 0) TUSKER_RETURN_IF_ERROR(WriteBuffer());
  if (!IsMutationEnabled("publish_unsynced_run")) TUSKER_RETURN_IF_ERROR(file_->Sync());
  file_ = nullptr;
  directory_.index_blocks.shrink_to_fit();
  directory_.partitions.shrink_to_fit();
  return std::make_shared<RunFile>(volume_, record, cache_namespace_id_, std::move(directory_));
}

absl::Status RunWriter::AppendHeader() {
  PageFileHeader header{kRunFileMagic, kRunFormatVersion, volume_.volume_id, volume_.lineage_id};
  header.checksum = header.ComputeChecksum();
  return AppendBytes({reinterpret_cast<const char*>(&header), sizeof header});
}

absl::Status RunWriter::AppendIndexBlock() {
  const IndexBlockBuilder index = std::exchange(index_, {});
  const std::string_view bytes = index.GetBytes();
  if (bytes.empty()) return absl::OkStatus();
  index_record_.offset = GetOffset();
  index_record_.byte_count = bytes.size();
  index_record_.checksum = ComputeChecksum(bytes, volume_.lineage_id);
  directory_.index_blocks.push_back(index_record_);
  resources_.cache.Insert({cache_namespace_id_, index_record_.offset}, CopyToBlock(bytes),
                          BlockCache::kProtected);
  return AppendBytes(bytes);
}

absl::Status RunWriter::AppendBytes(std::string_view bytes) {
  while (!bytes.empty()) {
    const size_t copied_bytes =
        bytes.copy(buffer_.data() + buffered_bytes_, buffer_.size() - buffered_bytes_);
    bytes.remove_prefix(copied_bytes);
    buffered_bytes_ += copied_bytes;
    if (buffered_bytes_ == buffer_.size()) TUSKER_RETURN_IF_ERROR(WriteBuffer());
  }
  return absl::OkStatus();
}

absl::Status RunWriter::WriteBuffer() {
  if (file_ == nullptr) {
    TUSKER_ASSIGN_OR_RETURN(
        file_, resources_.disk.Open(volume_.GetFilePath(file_number_), {.create = true, .direct = true}));
  }
  const int64_t start_ns = resources_.fibers.GetNowNs();
  TUSKER_RETURN_IF_ERROR(file_->Write(written_bytes_, {buffer_.data(), buffered_bytes_}));
  resources_.CountWrite(buffered_bytes_);
  written_bytes_ += buffered_bytes_;
  pace_(static_cast<int64_t>(std::exchange(buffered_bytes_, 0)), resources_.fibers.GetNowNs() - start_ns);
  return absl::OkStatus();
}

}  // namespace tusker::storage
