#include "common/data_keys.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/core.h>

#include <algorithm>

#include "common/crypto.h"
#include "common/encoding.h"

namespace tusker {
namespace {

// HKDF-SHA-256 (RFC 5869), for one block of output.
std::string DeriveKey(std::string_view secret, std::string_view salt, const std::string& purpose) {
  return ComputeHmacSha256(ComputeHmacSha256(salt, secret), purpose + '\x01');
}

Cipher DeriveSubkeyCipher(std::string_view secret, std::string_view salt) {
  return Cipher(DeriveKey(secret, salt, "tusker data"));
}

}  // namespace

absl::StatusOr<DataKeys> DataKeys::Parse(std::string_view text) {
  DataKeys keys;
  int line_number = 0;
  for (const absl::string_view line :
       absl::StrSplit(absl::StripPrefix({text.data(), text.size()}, "\xef\xbb\xbf"), '\n')) {
    ++line_number;
    const absl::string_view digits = absl::StripAsciiWhitespace(line.substr(0, line.find('#')));
    if (digits.empty()) continue;
    if (digits.size() != 2 * Cipher::kKeyBytes || !std::ranges::all_of(digits, absl::ascii_isxdigit)) {
      return absl::InvalidArgumentError(fmt::format(
          "line {} is not a key of 64 hexadecimal digits, as from `openssl rand -hex 32`", line_number));
    }
    Key key{.secret = absl::HexStringToBytes(digits)};
    key.id = std::max(1U, Load<uint32_t>(DeriveKey(key.secret, "", "tusker key id").data()));
    if (const Key* const other = keys.FindKey(key.id); other != nullptr && other->secret != key.secret) {
      return absl::InvalidArgumentError(fmt::format(
          "the key on line {} has the same id as an earlier one; generate another new key", line_number));
    }
    keys.keys_.push_back(std::move(key));
  }
  if (keys.keys_.empty()) return absl::InvalidArgumentError("it contains no key");
  return keys;
}

const DataKeys::Key* DataKeys::FindKey(uint32_t key_id) const {
  const auto position = std::ranges::find(keys_, key_id, &Key::id);
  return position != keys_.end() ? &*position : nullptr;
}

absl::Status DataKeys::CheckKeyId(std::string_view subject, uint32_t key_id) const {
  if (key_id == 0 || FindKey(key_id) != nullptr) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("{} is encrypted with key {}, but {}", subject, key_id,
                  keys_.empty() ? "this node has no --data-key-file" : "--data-key-file lacks that key"));
}

std::optional<Cipher> DataKeys::DeriveCipher(uint32_t key_id, std::string_view salt) const {
  const Key* const key = FindKey(key_id);
  return key != nullptr ? std::optional(DeriveSubkeyCipher(key->secret, salt)) : std::nullopt;
}

void DataKeys::SealEnvelope(uint64_t binding, char* payload, size_t payload_bytes) const {
  if (keys_.empty()) return;
  const std::string salt = GenerateSecretBytes(kSaltBytes);
  DeriveSubkeyCipher(keys_.front().secret, salt).Encrypt(binding, {payload, payload_bytes}, payload);
  salt.copy(payload + payload_bytes + Cipher::kTagBytes, kSaltBytes);
}

std::optional<std::string_view> DataKeys::OpenEnvelope(uint32_t key_id, uint64_t binding,
                                                       std::string_view envelope, std::string& buffer) const {
  if (key_id == 0) return envelope;
  if (envelope.size() < GetTrailerBytes(key_id)) return std::nullopt;
  const size_t salt_offset = envelope.size() - kSaltBytes;
  const std::optional<Cipher> cipher = DeriveCipher(key_id, envelope.substr(salt_offset));
  buffer.resize(salt_offset - Cipher::kTagBytes);
  if (!cipher.has_value() || !cipher->Decrypt(binding, envelope.substr(0, salt_offset), buffer.data()))
    return std::nullopt;
  return buffer;
}

}  // namespace tusker
