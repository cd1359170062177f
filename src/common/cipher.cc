#include "common/cipher.h"

#include <openssl/evp.h>
#include <unistd.h>

#include <cstring>
#include <memory>
#include <optional>

#include "common/check.h"

namespace tusker {
namespace {

using Key = std::array<unsigned char, Cipher::kKeyBytes>;

// Setting a key takes as long as encrypting a kilobyte, so each thread keeps its last one.
struct ThreadContext {
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> state{EVP_CIPHER_CTX_new(),
                                                                        EVP_CIPHER_CTX_free};
  std::optional<Key> key;
};

// Encrypts or decrypts `input`. The caller finishes the returned state with the tag.
EVP_CIPHER_CTX* TransformBytes(const Key& key, uint64_t nonce, bool encrypts, std::string_view input,
                               char* output) {
  thread_local ThreadContext context;
  EVP_CIPHER_CTX* const state = context.state.get();
  unsigned char initialization_vector[12] = {};
  std::memcpy(initialization_vector, &nonce, sizeof nonce);
  TUSKER_CHECK(state != nullptr && input.size() <= INT32_MAX);
  TUSKER_CHECK(EVP_CipherInit_ex(state, context.key.has_value() ? nullptr : EVP_aes_256_gcm(), nullptr,
                                 context.key == key ? nullptr : key.data(), initialization_vector,
                                 encrypts ? 1 : 0) == 1);
  context.key = key;
  int output_bytes = 0;
  TUSKER_CHECK(input.empty() ||
               EVP_CipherUpdate(state, reinterpret_cast<unsigned char*>(output), &output_bytes,
                                reinterpret_cast<const unsigned char*>(input.data()),
                                static_cast<int>(input.size())) == 1);
  return state;
}

bool FinishMessage(EVP_CIPHER_CTX* state) {
  unsigned char output[EVP_MAX_BLOCK_LENGTH];
  int output_bytes = 0;
  return EVP_CipherFinal_ex(state, output, &output_bytes) == 1;
}

}  // namespace

std::string GenerateSecretBytes(size_t byte_count) {
  std::string bytes(byte_count, '\0');
  TUSKER_CHECK(getentropy(bytes.data(), byte_count) == 0);
  return bytes;
}

Cipher::Cipher(std::string_view key) {
  TUSKER_CHECK(key.size() == kKeyBytes);
  std::memcpy(key_.data(), key.data(), kKeyBytes);
}

void Cipher::Encrypt(uint64_t nonce, std::string_view plaintext, char* output) const {
  EVP_CIPHER_CTX* const state = TransformBytes(key_, nonce, /*encrypts=*/true, plaintext, output);
  TUSKER_CHECK(FinishMessage(state));
  TUSKER_CHECK(EVP_CIPHER_CTX_ctrl(state, EVP_CTRL_AEAD_GET_TAG, kTagBytes, output + plaintext.size()) == 1);
}

bool Cipher::Decrypt(uint64_t nonce, std::string_view sealed, char* output) const {
  if (sealed.size() < kTagBytes) return false;
  const std::string_view ciphertext = sealed.substr(0, sealed.size() - kTagBytes);
  char tag[kTagBytes];
  sealed.copy(tag, kTagBytes, ciphertext.size());
  EVP_CIPHER_CTX* const state = TransformBytes(key_, nonce, /*encrypts=*/false, ciphertext, output);
  TUSKER_CHECK(EVP_CIPHER_CTX_ctrl(state, EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag) == 1);
  return FinishMessage(state);
}

}  // namespace tusker
