// The extension uuid-ossp.
#include "common/error.h"
#include "io/random.h"
#include "sql/functions/adapter.h"
#include "sql/functions/builtin_tables.h"
#include "sql/functions/digest.h"
#include "sql/functions/extensions/extensions.h"
#include "sql/types/scalar_format.h"

namespace tusker::sql {
namespace {

using namespace oid;

// The clock sequence and the node are random, as RFC 4122 allows, so that a UUID does not reveal its host.
std::string GenerateTimeBasedUuid(const FunctionCall& call) {
  const int64_t calendar_start_us = ConvertCivilToDate({1582, 10, 15}) * kUsPerDay;
  const uint64_t tick_count = (call.context.GetClockTimestamp() - calendar_start_us) * 10;
  std::string bytes;
  AppendBigEndian<uint32_t>(bytes, tick_count);
  AppendBigEndian<uint16_t>(bytes, tick_count >> 32);
  AppendBigEndian<uint16_t>(bytes, tick_count >> 48);
  bytes += io::GetSystemRandom().GenerateBytes(8);
  bytes[10] |= 1;  // The multicast bit, which no hardware address has.
  return MakeUuid(std::move(bytes), 1);
}

template <DigestAlgorithm kAlgorithm, int kVersion>
std::string GenerateNameBasedUuid(std::string_view name_space, std::string_view name) {
  return MakeUuid(ComputeDigest(kAlgorithm, {name_space, name}), kVersion);
}

// From appendix C of RFC 4122.
template <int kNumber>
Value GetNamespace(const FunctionCall& call) {
  return ParseUuid(fmt::format("6ba7b81{}-9dad-11d1-80b4-00c04fd430c8", kNumber), call.arena);
}

constexpr Function kFunctions[] = {
    Define<GenerateTimeBasedUuid>("uuid_generate_v1", {}, kUuid).Volatile(),
    Define<GenerateTimeBasedUuid>("uuid_generate_v1mc", {}, kUuid).Volatile(),
    Define<GenerateNameBasedUuid<DigestAlgorithm::kMd5, 3>>("uuid_generate_v3", {kUuid, kText}, kUuid),
    Define<GenerateRandomUuid>("uuid_generate_v4", {}, kUuid).Volatile(),
    Define<GenerateNameBasedUuid<DigestAlgorithm::kSha1, 5>>("uuid_generate_v5", {kUuid, kText}, kUuid),
    Define("uuid_nil", {}, kUuid, [] { return std::string(kUuidBytes, '\0'); }),
    Define<GetNamespace<0>>("uuid_ns_dns", {}, kUuid),
    Define<GetNamespace<1>>("uuid_ns_url", {}, kUuid),
    Define<GetNamespace<2>>("uuid_ns_oid", {}, kUuid),
    Define<GetNamespace<4>>("uuid_ns_x500", {}, kUuid),
};

}  // namespace

std::span<const Function> GetUuidFunctions() { return kFunctions; }

}  // namespace tusker::sql
