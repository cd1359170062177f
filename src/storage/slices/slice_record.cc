#include "storage/slices/slice_record.h"

#include <fmt/format.h>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "common/checksum.h"

namespace tusker::storage {
namespace {

std::string PrependChecksum(const std::string& payload, uint64_t seed) {
  std::string bytes;
  Append<uint32_t>(bytes, ComputeChecksum(payload, seed));
  return bytes + payload;
}

// Returns the payload.
std::optional<std::string_view> VerifyChecksum(std::string_view bytes, uint64_t seed) {
  ByteReader reader(bytes);
  const auto checksum = reader.Read<uint32_t>();
  if (!reader.IsValid() || checksum != ComputeChecksum(reader.GetRemaining(), seed)) return std::nullopt;
  return reader.GetRemaining();
}

}  // namespace

std::optional<SliceId> SliceId::ParseFileName(std::string_view name) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(name), absl::ByAnyChar("-."));
  SliceId id;
  if (parts.size() != 3 || !absl::SimpleAtoi(parts[0], &id.volume_id) ||
      !absl::SimpleAtoi(parts[1], &id.slice_index) || id.slice_index >= kMaxSliceCount ||
      id.GetFileName() != name)
    return std::nullopt;
  return id;
}

std::string SliceId::GetFileName() const { return fmt::format("{}-{}.slice", volume_id, slice_index); }

VolumeId SliceId::GetStoreId() const { return HashBytes(GetFileName()); }

std::string EncodeSliceRecord(const SliceId& id, SliceRecord record) {
  if (record.root.runs != nullptr) record.runs = *record.root.runs;
  return PrependChecksum(Encode(record), id.GetStoreId());
}

absl::StatusOr<SliceRecord> DecodeSliceRecord(const SliceId& id, std::string_view bytes) {
  const std::optional<std::string_view> payload = VerifyChecksum(bytes, id.GetStoreId());
  if (!payload.has_value())
    return absl::DataLossError(fmt::format("{} fails its checksum", id.GetFileName()));
  std::optional<SliceRecord> record = Decode<SliceRecord>(*payload);
  if (!record.has_value() || record->required_features != 0 || !record->known_log.HasValidSliceMap() ||
      (record->runs.has_value() && !record->runs->IsReadable()))
    return absl::FailedPreconditionError(
        fmt::format("{} has a format that this release cannot read", id.GetFileName()));
  if (record->runs.has_value())
    record->root.runs = std::make_shared<const RunRoot>(*std::exchange(record->runs, {}));
  return *std::move(record);
}

}  // namespace tusker::storage
