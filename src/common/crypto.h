// Hashes and encodings for authentication. Digests are 32 raw bytes.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace tusker {

inline constexpr size_t kSha256Bytes = 32;

std::string ComputeSha256(std::string_view bytes);
std::string ComputeHmacSha256(std::string_view key, std::string_view message);

// Takes time that does not depend on where the strings differ.
bool AreSecretsEqual(std::string_view left, std::string_view right);

std::string EncodeBase64(std::string_view bytes);
std::optional<std::string> DecodeBase64(std::string_view text);
std::string EncodeHex(std::string_view bytes);

}  // namespace tusker
