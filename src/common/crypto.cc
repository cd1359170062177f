#include "common/crypto.h"

// The EVP interface would load OpenSSL's providers into the heap of every compute process.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <absl/strings/escaping.h>
#include <openssl/crypto.h>
#include <openssl/sha.h>

namespace tusker {

std::string ComputeSha256(std::string_view bytes) {
  std::string digest(kSha256Bytes, '\0');
  SHA256_CTX context;
  SHA256_Init(&context);
  SHA256_Update(&context, bytes.data(), bytes.size());
  SHA256_Final(reinterpret_cast<unsigned char*>(digest.data()), &context);
  return digest;
}

std::string ComputeHmacSha256(std::string_view key, std::string_view message) {
  const auto hash_with_pad = [&](char pad, std::string_view text) {
    std::string block = key.size() > SHA256_CBLOCK ? ComputeSha256(key) : std::string(key);
    block.resize(SHA256_CBLOCK);
    for (char& byte : block) byte ^= pad;
    return ComputeSha256(block.append(text));
  };
  return hash_with_pad(0x5c, hash_with_pad(0x36, message));
}

bool AreSecretsEqual(std::string_view left, std::string_view right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

std::string EncodeBase64(std::string_view bytes) { return absl::Base64Escape({bytes.data(), bytes.size()}); }

std::optional<std::string> DecodeBase64(std::string_view text) {
  std::string bytes;
  if (!absl::Base64Unescape({text.data(), text.size()}, &bytes)) return std::nullopt;
  return bytes;
}

std::string EncodeHex(std::string_view bytes) { return absl::BytesToHexString({bytes.data(), bytes.size()}); }

}  // namespace tusker
