#include "io/state_record.h"

#include "common/checksum.h"

namespace tusker::io {
namespace {

constexpr std::string_view kMagic = "TSKC";
constexpr uint32_t kFormatVersion = 1;

}  // namespace

std::string SealRecord(std::string_view body) {
  std::string record(kMagic);
  Append<uint32_t>(record, kFormatVersion);
  Append<uint32_t>(record, ComputeChecksum(body));
  return record.append(body);
}

absl::StatusOr<std::string_view> UnsealRecord(std::string_view record) {
  ByteReader reader(record);
  if (reader.ReadBytes(kMagic.size()) != kMagic) return absl::DataLossError("not a Tusker state record");
  if (const auto version = reader.Read<uint32_t>(); version != kFormatVersion) {
    return absl::FailedPreconditionError("format version " + std::to_string(version) +
                                         " is not known to this release of Tusker");
  }
  const auto checksum = reader.Read<uint32_t>();
  if (checksum != ComputeChecksum(reader.GetRemaining())) return absl::DataLossError("the checksum is wrong");
  return reader.GetRemaining();
}

}  // namespace tusker::io
