#include "storage/runs/run_writer.h"

#include "common/check.h"
#include "common/fault_injection.h"
#include "common/status.h"
#include "storage/format/data_directory.h"
#include "storage/pages/page_update.h"

namespace tusker::storage {
namespace {

constexpr uint32_t kRunFileMagic = 0x524b5354;  // "TSKR"

}  // namespace

EncodedPage EncodeImage(page::PageId page_id, const Block& image, Compression compression) {
  EncodedPage page{page_id, IsBlank(image) ? RunEntryKind::kBlank : RunEntryKind::kImage,
                   page::GetPageLsn(image.bytes)};
  if (page.kind == RunEntryKind::kImage) AppendImagePiece(page.pieces, image, compression);
  return page;
}

RunWriter::RunWriter(const RunVolume& volume, PaceFunction pace)
    : volume_(volume),
      resources_(volume.resources.store),
      pace_(std::move(pace)),
      record_(BlockSealer::MakeFileRecord(volume.resources, volume.volume_id)),
      sealer_(volume.resources, record_),
      cache_namespace_id_(resources_.cache.AllocateNamespaceId()),
      buffer_(AlignForDirectIo(resources_.options.runs.write_bytes)) {
  buffer_charge_.Add(std::ssize(buffer_));
}

RunWriter::~RunWriter() {
  if (std::exchange(file_, nullptr) != nullptr)
    resources_.disk.Remove(volume_.GetFilePath(record_)).IgnoreError();
}

absl::Status RunWriter::AddPage(const EncodedPage& page) {
  if (GetOffset() == 0) TUSKER_RETURN_IF_ERROR(AppendHeader());
  RunEntry entry{page.page_id, page.kind, page.lsn, GetOffset(),
                 page.kind == RunEntryKind::kBlank ? 0 : sealer_.GetTagBytes() + page.pieces.size()};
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
  return AppendBlock(page.pieces);
}

void RunWriter::RecordUsage(const RunEntry& entry) {
  const uint32_t index = volume_.partitioning.GetPartitionIndex(entry.page_id);
  std::vector<PartitionUsage>& partitions = directory_.partitions;
  if (partitions.empty() || partitions.back().index != index) partitions.push_back({index});
  partitions.back().byte_count += entry.byte_count + kEstimatedIndexEntryBytes;
  ++partitions.back().entry_count;
  if (entry.kind == RunEntryKind::kBlank && entry.lsn != 0) ++partitions.back().freed_page_count;
  if (entry.kind != RunEntryKind::kDeltas && (image_partitions_.empty() || image_partitions_.back() != index))
    image_partitions_.push_back(index);
}

absl::StatusOr<RunFilePointer> RunWriter::FinishFile(uint64_t sequence, Compression compression) {
  if (GetOffset() == 0) return RunFilePointer();
  TUSKER_RETURN_IF_ERROR(AppendIndexBlock());
  const std::string directory = Encode(directory_);
  record_.sequence = sequence;
  record_.is_dense = compression == Compression::kDense;
  record_.first_page_id = directory_.index_blocks.front().first_page_id;
  record_.last_page_id = directory_.index_blocks.back().last_page_id;
  record_.directory_offset = GetOffset();
  record_.directory_bytes = directory.size() + sealer_.GetTagBytes();
  for (int copy = 0; copy < 2; ++copy) {
    TUSKER_RETURN_IF_ERROR(AppendBlock(directory));
    TUSKER_RETURN_IF_ERROR(AppendBytes(std::string(AlignForDirectIo(GetOffset()) - GetOffset(), '\0')));
  }
  if (buffered_bytes_ > 0) TUSKER_RETURN_IF_ERROR(WriteBuffer());
  if (!IsMutationEnabled("publish_unsynced_run"))
    TUSKER_RETURN_IF_ERROR(SyncNamedFile(*file_, volume_.GetFilePath(record_)));
  file_ = nullptr;
  directory_.index_blocks.shrink_to_fit();
  directory_.partitions.shrink_to_fit();
  return std::make_shared<RunFile>(volume_, record_, cache_namespace_id_, std::move(directory_));
}

absl::Status RunWriter::AppendHeader() {
  RunFileHeader header{{kRunFileMagic, kFormatVersion, record_.owner_id, volume_.lineage_id, record_.key_id},
                       record_.number};
  header.common.checksum = header.common.ComputeChecksum();
  record_.salt.copy(header.salt, sizeof header.salt);
  return AppendBytes({reinterpret_cast<const char*>(&header), sizeof header});
}

absl::Status RunWriter::AppendIndexBlock() {
  const IndexBlockBuilder index = std::exchange(index_, {});
  const std::string_view bytes = index.GetBytes();
  if (bytes.empty()) return absl::OkStatus();
  index_record_.offset = GetOffset();
  index_record_.byte_count = bytes.size() + sealer_.GetTagBytes();
  directory_.index_blocks.push_back(index_record_);
  resources_.cache.Insert({cache_namespace_id_, index_record_.offset}, CopyToBlock(bytes),
                          BlockCache::kProtected);
  return AppendBlock(bytes);
}

absl::Status RunWriter::AppendBlock(std::string_view content) {
  sealer_.SealBlock(GetOffset(), content, sealed_block_);
  return AppendBytes(sealed_block_);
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
  if (resources_.reserve != nullptr)
    TUSKER_RETURN_IF_ERROR(resources_.reserve->CheckWrite(volume_.volume_id, buffered_bytes_));
  if (file_ == nullptr) {
    TUSKER_ASSIGN_OR_RETURN(file_, resources_.disk.Open(volume_.GetFilePath(record_),
                                                        {.create = true, .exclusive = true, .direct = true}));
  }
  const int64_t start_ns = resources_.fibers.GetNowNs();
  TUSKER_RETURN_IF_ERROR(file_->Write(written_bytes_, {buffer_.data(), buffered_bytes_}));
  resources_.CountWrite(buffered_bytes_);
  written_bytes_ += buffered_bytes_;
  pace_(static_cast<int64_t>(std::exchange(buffered_bytes_, 0)), resources_.fibers.GetNowNs() - start_ns);
  return absl::OkStatus();
}

}  // namespace tusker::storage
