// AES-256-GCM under one key.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace tusker {

// From the operating system's generator, also in the simulator.
std::string GenerateSecretBytes(size_t byte_count);

// Thread-safe, and never parks.
class Cipher {
 public:
  static constexpr size_t kKeyBytes = 32;
  static constexpr size_t kTagBytes = 16;

  explicit Cipher(std::string_view key);

  // Writes the ciphertext and then the tag to `output`, which may be `plaintext.data()`. No `nonce` may be
  // used twice under one key.
  void Encrypt(uint64_t nonce, std::string_view plaintext, char* output) const;
  // `sealed` is the output of Encrypt, and `output` may be `sealed.data()`. Returns false if the tag is
  // wrong, which leaves garbage in `output`.
  [[nodiscard]] bool Decrypt(uint64_t nonce, std::string_view sealed, char* output) const;

 private:
  std::array<unsigned char, kKeyBytes> key_{};
};

}  // namespace tusker
