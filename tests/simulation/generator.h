#pragma once

#include <bit>
#include <cstdint>
#include <initializer_list>

#include "common/checksum.h"
#include "io/random.h"

namespace tusker::simulation {

// Seeded randomness. Unlike the distributions of <random>, it is the same with every standard library.
// Draw at most once in the arguments of one call: compilers evaluate them in different orders.
class Generator final : public io::Random {
 public:
  explicit Generator(uint64_t seed) : state_(HashInteger(seed)) {}

  uint64_t GenerateUint64() override { return HashInteger(state_ += 0x9e3779b97f4a7c15); }
  size_t DrawIndex(size_t count) { return GenerateUint64() % count; }
  // Both bounds are included.
  int64_t DrawUniform(int64_t minimum, int64_t maximum) {
    return minimum + static_cast<int64_t>(DrawIndex(maximum - minimum + 1));
  }
  // Each power of two between the bounds is about equally likely. `minimum` must be positive.
  int64_t DrawLogarithmic(int64_t minimum, int64_t maximum) {
    const int64_t lower = minimum << DrawIndex(std::bit_width(static_cast<uint64_t>(maximum / minimum)));
    return DrawUniform(lower, std::min(2 * lower, maximum));
  }
  bool DrawOneIn(size_t count) { return DrawIndex(count) == 0; }
  template <typename Value>
  Value DrawFrom(std::initializer_list<Value> values) {
    return values.begin()[DrawIndex(values.size())];
  }

 private:
  uint64_t state_;
};

}  // namespace tusker::simulation
