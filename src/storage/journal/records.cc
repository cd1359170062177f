#include "storage/journal/records.h"

#include "common/fault_injection.h"
#include "page/redo.h"
#include "storage_protocol/frame_codec.h"

namespace tusker::storage {
namespace {

std::optional<VolumeRecord> DecodeVolumeRecord(std::string_view payload) {
  ByteReader reader(payload);
  VolumeRecord record;
  ReadEncoded(reader, record);
  if (!reader.IsValid()) return std::nullopt;
  if (reader.IsAtEnd()) return record;
  std::optional<RunRoot> runs = Decode<RunRoot>(reader.GetRemaining());
  if (!runs.has_value() || !runs->IsReadable()) return std::nullopt;
  record.root.runs = std::make_shared<const RunRoot>(*std::move(runs));
  return record;
}

bool ReplayVolumeRecord(std::string_view payload, uint64_t batch_number, ReplayedVolume& volume) {
  std::optional<VolumeRecord> record = DecodeVolumeRecord(payload);
  if (!record.has_value() || FindRedoVersion(record->checkpoint.history) > page::kRedoVersion) return false;
  volume.frames.erase(volume.frames.begin(), volume.frames.lower_bound(record->checkpoint.end_lsn));
  if (!volume.record.has_value() || EncodeVolumeRecord(*volume.record) != payload) {
    volume.earlier_copy_batch_number = 0;
  } else if (volume.record_batch_number != batch_number) {
    volume.earlier_copy_batch_number = volume.record_batch_number;
  }
  volume.record = std::move(record);
  volume.record_batch_number = batch_number;
  return true;
}

bool ReplayFrame(std::string_view payload, uint64_t batch_number, ReplayedVolume& volume) {
  ByteReader reader(payload);
  FrameRecord record;
  ReadEncoded(reader, record);
  std::string bytes(record.is_compressed ? std::string_view() : reader.GetRemaining());
  if (record.is_compressed && !DecompressFrame(reader.GetRemaining(), bytes)) return false;
  if (record.is_compressed) CountRarePath("compressed_frame_replayed");
  if (bytes.empty() || !IsWellFormedFrame(record.start_lsn, bytes)) return false;
  volume.frames[record.start_lsn] = {record, std::move(bytes), batch_number};
  return true;
}

bool ReplayTruncation(std::string_view payload, ReplayedVolume& volume) {
  if (payload.size() != sizeof(Lsn)) return false;
  const auto end_lsn = Load<Lsn>(payload.data());
  volume.frames.erase(volume.frames.lower_bound(end_lsn), volume.frames.end());
  if (volume.frames.empty()) return true;
  auto& [start_lsn, frame] = *volume.frames.rbegin();
  if (start_lsn + frame.bytes.size() > end_lsn) frame.bytes.resize(end_lsn - start_lsn);
  return true;
}

bool ReplayRecord(const JournalRecord& record, uint64_t batch_number, ReplayedVolumes& volumes) {
  switch (record.type) {
    case RecordType::kNothing:
      return true;
    case RecordType::kVolume:
      return ReplayVolumeRecord(record.payload, batch_number, volumes[record.volume_id]);
    case RecordType::kFrame:
      return ReplayFrame(record.payload, batch_number, volumes[record.volume_id]);
    case RecordType::kTruncate:
      return ReplayTruncation(record.payload, volumes[record.volume_id]);
    case RecordType::kDelete:
      volumes.erase(record.volume_id);
      return true;
  }
  return false;
}

}  // namespace

std::string EncodeVolumeRecord(const VolumeRecord& record) {
  std::string payload = Encode(record);
  if (record.root.runs != nullptr) AppendEncoded(payload, *record.root.runs);
  return payload;
}

bool ReplayBatch(const Batch& batch, ReplayedVolumes& volumes) {
  bool are_records_valid = true;
  const bool is_payload_valid = VisitRecords(batch.payload, [&](const JournalRecord& record) {
    if (!ReplayRecord(record, batch.header.number, volumes)) are_records_valid = false;
  });
  return is_payload_valid && are_records_valid;
}

}  // namespace tusker::storage
