#include "sql/functions/digest.h"

// The EVP interface takes a process-wide lock for each digest, and loads OpenSSL's providers into the heap.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/md5.h>
#include <openssl/sha.h>

#include "common/check.h"
#include "sql/types/interruption.h"

namespace tusker::sql {
namespace {

template <typename Context>
std::string RunDigest(int (*initialize)(Context*), int (*update)(Context*, const void*, size_t),
                      int (*finish)(unsigned char*, Context*), size_t digest_bytes,
                      std::initializer_list<std::string_view> parts) {
  constexpr size_t kChunkBytes = 4096;
  Context context;
  initialize(&context);
  InterruptionCounter interruption;
  for (const std::string_view part : parts) {
    for (size_t offset = 0; offset < part.size(); offset += kChunkBytes) {
      const std::string_view chunk = part.substr(offset, kChunkBytes);
      update(&context, chunk.data(), chunk.size());
      interruption.AddSteps(chunk.size());
    }
  }
  std::string digest(digest_bytes, '\0');
  finish(reinterpret_cast<unsigned char*>(digest.data()), &context);
  return digest;
}

}  // namespace

std::string ComputeDigest(DigestAlgorithm algorithm, std::initializer_list<std::string_view> parts) {
  switch (algorithm) {
    case DigestAlgorithm::kMd5:
      return RunDigest(MD5_Init, MD5_Update, MD5_Final, MD5_DIGEST_LENGTH, parts);
    case DigestAlgorithm::kSha1:
      return RunDigest(SHA1_Init, SHA1_Update, SHA1_Final, SHA_DIGEST_LENGTH, parts);
    case DigestAlgorithm::kSha224:
      return RunDigest(SHA224_Init, SHA224_Update, SHA224_Final, SHA224_DIGEST_LENGTH, parts);
    case DigestAlgorithm::kSha256:
      return RunDigest(SHA256_Init, SHA256_Update, SHA256_Final, SHA256_DIGEST_LENGTH, parts);
    case DigestAlgorithm::kSha384:
      return RunDigest(SHA384_Init, SHA384_Update, SHA384_Final, SHA384_DIGEST_LENGTH, parts);
    case DigestAlgorithm::kSha512:
      return RunDigest(SHA512_Init, SHA512_Update, SHA512_Final, SHA512_DIGEST_LENGTH, parts);
  }
  TUSKER_UNREACHABLE();
}

}  // namespace tusker::sql
