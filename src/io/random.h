#pragma once

#include <cstdint>
#include <string>

namespace tusker::io {

// Thread-safe. Not for hot paths: seed a local generator from it instead.
class Random {
 public:
  virtual ~Random() = default;

  virtual uint64_t GenerateUint64() = 0;
  std::string GenerateBytes(size_t byte_count);
};

// Cryptographically secure.
Random& GetSystemRandom();

}  // namespace tusker::io
