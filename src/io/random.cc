#include "io/random.h"

#include <unistd.h>

#include "common/check.h"
#include "common/encoding.h"

namespace tusker::io {
namespace {

class SystemRandom final : public Random {
 public:
  uint64_t GenerateUint64() override {
    uint64_t value;
    TUSKER_CHECK(getentropy(&value, sizeof value) == 0);
    return value;
  }
};

}  // namespace

std::string Random::GenerateBytes(size_t byte_count) {
  std::string bytes;
  while (bytes.size() < byte_count) Append<uint64_t>(bytes, GenerateUint64());
  bytes.resize(byte_count);
  return bytes;
}

Random& GetSystemRandom() {
  static auto* const random = new SystemRandom;
  return *random;
}

}  // namespace tusker::io
