#pragma once

#include <cstdint>
#include <initializer_list>
#include <string>
#include <string_view>

namespace tusker::sql {

enum class DigestAlgorithm : uint8_t { kMd5, kSha1, kSha224, kSha256, kSha384, kSha512 };

// The raw digest of the concatenation of `parts`. Interruptible.
std::string ComputeDigest(DigestAlgorithm algorithm, std::initializer_list<std::string_view> parts);

}  // namespace tusker::sql
