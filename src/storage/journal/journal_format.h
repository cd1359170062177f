// A journal segment is a sequence of batches, each padded to 4 KiB: a BatchHeader, then records of the form
//
//   uint32 payload length, uint8 RecordType, uint64 volume id, payload
//
// With a key id, the records are in an envelope of DataKeys, which the payload's length and checksum cover.
// Batch numbers never repeat in a journal, which tells new batches from those left in a recycled segment.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "storage/format/disk_format.h"
#include "storage_protocol/types.h"

namespace tusker::storage {

inline constexpr size_t kBatchAlignment = 4096;
inline constexpr size_t kRecordHeaderBytes = 13;

struct BatchHeader {
  uint32_t magic = 0;
  uint16_t format_version = kFormatVersion;
  uint16_t flags = 0;
  uint32_t key_id = 0;  // Zero: not encrypted.
  uint32_t payload_bytes = 0;
  uint64_t number = 0;
  uint64_t first_live_number = 0;  // Recovery needs no earlier batch.
  uint32_t previous_checksum = 0;  // The header checksum of batch `number` - 1.
  uint32_t payload_checksum = 0;
  // If it is 1, the next batch follows in the same segment. Otherwise it may also start any other one.
  uint32_t continues_segment = 0;
  uint32_t header_checksum = 0;
};
static_assert(sizeof(BatchHeader) == 48);

enum class RecordType : uint8_t {
  kNothing = 0,   // Only carries a batch header to the disk.
  kVolume = 1,    // A VolumeRecord, which replaces the volume's previous one.
  kFrame = 2,     // A FrameRecord, then the frame.
  kTruncate = 3,  // uint64 LSN at which the volume's log now ends.
  kDelete = 4,
};

struct JournalRecord {
  RecordType type = RecordType::kNothing;
  VolumeId volume_id = 0;
  std::string_view payload;
};

struct Batch {
  BatchHeader header;
  std::string_view payload;
  uint64_t end_offset = 0;  // In its segment, after the padding.
};

constexpr size_t GetBatchBytes(size_t payload_bytes) {
  return (sizeof(BatchHeader) + payload_bytes + kBatchAlignment - 1) / kBatchAlignment * kBatchAlignment;
}

// Returns the position of the record's payload.
char* StoreRecordHeader(char* destination, RecordType type, VolumeId volume_id, size_t payload_bytes);

// Completes `header` and writes it and the padding around the payload that `batch` already holds. `salt` is
// secret and fixed for the journal, so that a user's data in a recycled segment cannot pass for a batch.
void SealBatch(char* batch, BatchHeader& header, uint64_t salt);

// Accepts an intact header of any format version.
std::optional<BatchHeader> ParseBatchHeader(std::string_view bytes, uint64_t salt);

// The intact batch at `offset`, if its number is at least `min_number`. It points into `segment`.
std::optional<Batch> ParseBatch(std::string_view segment, size_t offset, uint64_t salt, uint64_t min_number);

// Every such batch of `segment`, in file order. If there is none at the start or directly after one of them,
// `reread(offset)` may correct the bytes there, and then returns true.
std::vector<Batch> ScanSegment(
    std::string_view segment, uint64_t salt, uint64_t min_number = 0,
    absl::FunctionRef<bool(size_t)> reread = [](size_t) { return false; });

// Returns false if the payload is malformed.
bool VisitRecords(std::string_view payload, absl::FunctionRef<void(const JournalRecord&)> visit);

}  // namespace tusker::storage
