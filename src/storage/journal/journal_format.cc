#include "storage/journal/journal_format.h"

#include <cstring>

#include "common/checksum.h"

namespace tusker::storage {
namespace {

constexpr uint32_t kBatchMagic = 0x4a4b5354;  // "TSKJ"

uint32_t ComputeHeaderChecksum(const BatchHeader& header, uint64_t salt) {
  return ComputeChecksum({reinterpret_cast<const char*>(&header), offsetof(BatchHeader, header_checksum)},
                         salt);
}

}  // namespace

char* StoreRecordHeader(char* destination, RecordType type, VolumeId volume_id, size_t payload_bytes) {
  Store<uint32_t>(destination, payload_bytes);
  Store<RecordType>(destination + 4, type);
  Store<VolumeId>(destination + 5, volume_id);
  return destination + kRecordHeaderBytes;
}

void SealBatch(char* batch, BatchHeader& header, uint64_t salt) {
  char* payload = batch + sizeof(BatchHeader);
  header.magic = kBatchMagic;
  header.payload_checksum = ComputeChecksum({payload, header.payload_bytes}, salt ^ header.number);
  header.header_checksum = ComputeHeaderChecksum(header, salt);
  Store<BatchHeader>(batch, header);
  std::memset(payload + header.payload_bytes, 0,
              GetBatchBytes(header.payload_bytes) - sizeof(BatchHeader) - header.payload_bytes);
}

std::optional<BatchHeader> ParseBatchHeader(std::string_view bytes, uint64_t salt) {
  if (bytes.size() < sizeof(BatchHeader)) return std::nullopt;
  const auto header = Load<BatchHeader>(bytes.data());
  if (header.magic != kBatchMagic || header.header_checksum != ComputeHeaderChecksum(header, salt)) {
    return std::nullopt;
  }
  return header;
}

std::optional<Batch> ParseBatch(std::string_view segment, size_t offset, uint64_t salt, uint64_t min_number) {
  const std::optional<BatchHeader> header = ParseBatchHeader(segment.substr(offset), salt);
  if (!header.has_value() || header->number < min_number) return std::nullopt;
  const std::string_view payload = segment.substr(offset + sizeof(BatchHeader), header->payload_bytes);
  if (payload.size() != header->payload_bytes ||
      ComputeChecksum(payload, salt ^ header->number) != header->payload_checksum) {
    return std::nullopt;
  }
  return Batch{*header, payload, offset + GetBatchBytes(payload.size())};
}

std::vector<Batch> ScanSegment(std::string_view segment, uint64_t salt, uint64_t min_number,
                               absl::FunctionRef<bool(size_t)> reread) {
  std::vector<Batch> batches;
  for (size_t offset = 0; offset < segment.size();) {
    std::optional<Batch> batch = ParseBatch(segment, offset, salt, min_number);
    const bool is_expected = offset == (batches.empty() ? 0 : batches.back().end_offset);
    if (!batch.has_value() && is_expected && reread(offset))
      batch = ParseBatch(segment, offset, salt, min_number);
    offset = batch.has_value() ? batches.emplace_back(*batch).end_offset : offset + kBatchAlignment;
  }
  return batches;
}

bool VisitRecords(std::string_view payload, absl::FunctionRef<void(const JournalRecord&)> visit) {
  ByteReader reader(payload);
  while (!reader.IsAtEnd()) {
    const auto payload_bytes = reader.Read<uint32_t>();
    JournalRecord record;
    record.type = reader.Read<RecordType>();
    record.volume_id = reader.Read<VolumeId>();
    record.payload = reader.ReadBytes(payload_bytes);
    if (reader.IsValid()) visit(record);
  }
  return reader.IsValid();
}

}  // namespace tusker::storage
