// The binary format of a tid has 48 bits, which is too few for a row version. A client that uses it gets a
// handle instead, which this process turns back into the value. Thread-safe.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace tusker::sql {

// Handles have the blocks from 2^31 to 3 * 2^30, and offsets that PostgreSQL neither gives to a row nor uses
// as a bound.
constexpr bool IsTidHandle(uint64_t number) {
  const uint64_t offset = number & 0xffff;
  return number >> 46 == 2 && offset > 0x1000 && offset < 0xf000 && offset != 0x7fff;
}

// Equal values get the same handle. It stays valid until at least 2 MiB of other values have got one,
// counting 64 more bytes for each. At most twice that is kept.
uint64_t MakeTidHandle(std::string_view value);
std::optional<std::string> FindTidByHandle(uint64_t handle);

}  // namespace tusker::sql
