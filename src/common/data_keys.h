// The keys of --data-key-file, which encrypt stored data. See docs/encryption.md.
#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <vector>

#include "common/cipher.h"

namespace tusker {

// A stored key id of zero means that the data is not encrypted. Thread-safe.
class DataKeys {
 public:
  static constexpr size_t kSaltBytes = 16;

  // `text` has one key of 64 hexadecimal digits on each line. Blank lines and # comments are skipped.
  static absl::StatusOr<DataKeys> Parse(std::string_view text);

  // Of the first key, which encrypts. Zero without keys.
  uint32_t GetCurrentId() const { return keys_.empty() ? 0 : keys_.front().id; }
  // Fails with kFailedPrecondition if the key is missing. `subject` names the data in the message.
  absl::Status CheckKeyId(std::string_view subject, uint32_t key_id) const;
  // Returns nothing if the key is missing.
  std::optional<Cipher> DeriveCipher(uint32_t key_id, std::string_view salt) const;

  // An envelope is a payload under a subkey of its own, followed by a trailer: the tag and the salt.
  // Without a key, it is just the payload.
  static constexpr size_t GetTrailerBytes(uint32_t key_id) {
    return key_id != 0 ? Cipher::kTagBytes + kSaltBytes : 0;
  }
  // Converts `payload` in place, with the current key. Room for the trailer must follow it. The envelope
  // opens only with the same `binding`, which identifies its position.
  void SealEnvelope(uint64_t binding, char* payload, size_t payload_bytes) const;
  // The result points into `envelope` or `buffer`. Returns nothing for a missing key or a wrong tag.
  std::optional<std::string_view> OpenEnvelope(uint32_t key_id, uint64_t binding, std::string_view envelope,
                                               std::string& buffer) const;

 private:
  struct Key {
    uint32_t id = 0;
    std::string secret;
  };

  const Key* FindKey(uint32_t key_id) const;

  std::vector<Key> keys_;
};

}  // namespace tusker
