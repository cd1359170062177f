#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <string_view>

#include "memory/arena.h"

namespace tusker::sql {

// One SQL value, without its type, which is static (see Representation). It is inline, or points to bytes
// that it does not own, in an arena or a row. Those bytes hold no pointers and need no alignment, so a value
// can be copied or spilled without knowing its type. Pass it by value.
class Value {
 public:
  constexpr Value() = default;  // NULL.

  static constexpr Value Null() { return {}; }
  static constexpr Value FromBool(bool value) { return {value ? 1 : 0, 0, 0}; }
  static constexpr Value FromInteger(int64_t value) { return {value, 0, 0}; }
  static constexpr Value FromFloat(double value) { return {std::bit_cast<int64_t>(value), 0, 0}; }
  static Value FromBytes(std::string_view bytes) {
    return {reinterpret_cast<int64_t>(bytes.empty() ? "" : bytes.data()), static_cast<uint32_t>(bytes.size()),
            0};
  }
  // The numeric coefficient * 10^-scale.
  static constexpr Value FromDecimal(int64_t coefficient, int scale) {
    return {coefficient, 0, static_cast<uint16_t>(scale)};
  }

  constexpr bool IsNull() const { return is_present_ == 0; }
  constexpr bool IsTrue() const { return word_ != 0; }  // Of a bool. False for NULL.
  constexpr bool GetBool() const { return word_ != 0; }
  constexpr int64_t GetInteger() const { return word_; }
  constexpr double GetFloat() const { return std::bit_cast<double>(word_); }
  std::string_view GetBytes() const { return {reinterpret_cast<const char*>(word_), size_}; }
  constexpr int GetScale() const { return scale_; }

  // The number of bytes that the value points to. Zero for NULL and for inline values.
  constexpr uint32_t GetExternalSize() const { return size_; }
  // The same value, pointing to a copy of its bytes at `address`. Requires GetExternalSize() > 0.
  Value WithAddress(const char* address) const { return {reinterpret_cast<int64_t>(address), size_, scale_}; }
  // The same value, with its bytes, if any, in `arena`.
  Value CopyTo(memory::Arena& arena) const {
    return size_ == 0 ? *this : WithAddress(arena.Copy(GetBytes()).data());
  }

 private:
  constexpr Value(int64_t word, uint32_t size, uint16_t scale)
      : word_(word), size_(size), scale_(scale), is_present_(1) {}

  int64_t word_ = 0;
  uint32_t size_ = 0;
  uint16_t scale_ = 0;
  uint16_t is_present_ = 0;  // Zeroed memory is NULL.
};
static_assert(sizeof(Value) == 16 && std::is_trivially_copyable_v<Value>);

// The largest value that a function produces. Beyond it, functions throw 54000.
inline constexpr size_t kMaxValueBytes = size_t{256} << 20;

inline Value CopyBytes(memory::Arena& arena, std::string_view bytes) {
  return Value::FromBytes(arena.Copy(bytes));
}

}  // namespace tusker::sql
