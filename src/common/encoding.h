// Integer encodings for disk and wire formats. Byte strings are std::string and std::string_view.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <type_traits>

namespace tusker {

static_assert(std::endian::native == std::endian::little);

// Little-endian and unaligned.
template <typename T>
T Load(const void* source) {
  T value;
  std::memcpy(&value, source, sizeof value);
  return value;
}
template <typename T>
void Store(void* destination, std::type_identity_t<T> value) {
  std::memcpy(destination, &value, sizeof value);
}
template <typename T>
void Append(std::string& output, std::type_identity_t<T> value) {
  output.append(reinterpret_cast<const char*>(&value), sizeof value);
}

template <typename T>
constexpr T SwapBytes(T value) {
  if constexpr (sizeof(T) == 8) return static_cast<T>(__builtin_bswap64(static_cast<uint64_t>(value)));
  if constexpr (sizeof(T) == 4) return static_cast<T>(__builtin_bswap32(static_cast<uint32_t>(value)));
  if constexpr (sizeof(T) == 2) return static_cast<T>(__builtin_bswap16(static_cast<uint16_t>(value)));
  return value;
}
template <typename T>
T LoadBigEndian(const void* source) {
  return SwapBytes(Load<T>(source));
}
template <typename T>
void StoreBigEndian(void* destination, std::type_identity_t<T> value) {
  Store<T>(destination, SwapBytes(value));
}
template <typename T>
void AppendBigEndian(std::string& output, std::type_identity_t<T> value) {
  Append<T>(output, SwapBytes(value));
}

inline constexpr size_t kMaxVarintBytes = 10;

// Writes at most kMaxVarintBytes and returns the end of the encoding.
inline char* StoreVarint(char* destination, uint64_t value) {
  for (; value >= 0x80; value >>= 7) *destination++ = static_cast<char>(value | 0x80);
  *destination++ = static_cast<char>(value);
  return destination;
}
inline char* StoreLengthPrefixed(char* destination, std::string_view bytes) {
  destination = StoreVarint(destination, bytes.size());
  return destination + bytes.copy(destination, bytes.size());
}
inline void AppendVarint(std::string& output, uint64_t value) {
  char buffer[kMaxVarintBytes];
  output.append(buffer, StoreVarint(buffer, value) - buffer);
}
inline void AppendLengthPrefixed(std::string& output, std::string_view bytes) {
  AppendVarint(output, bytes.size());
  output.append(bytes);
}

// Reads untrusted bytes. A read past the end returns zero or an empty view and clears IsValid().
class ByteReader {
 public:
  explicit ByteReader(std::string_view input) : input_(input) {}

  bool IsValid() const { return is_valid_; }
  bool IsAtEnd() const { return input_.empty(); }
  std::string_view GetRemaining() const { return input_; }
  void Invalidate() {
    is_valid_ = false;
    input_ = {};
  }

  std::string_view ReadBytes(size_t byte_count) {
    if (byte_count > input_.size()) {
      Invalidate();
      return {};
    }
    const std::string_view bytes(input_.data(), byte_count);
    input_.remove_prefix(byte_count);
    return bytes;
  }
  template <typename T>
  T Read() {
    const std::string_view bytes = ReadBytes(sizeof(T));
    return bytes.empty() ? T{} : Load<T>(bytes.data());
  }
  template <typename T>
  T ReadBigEndian() {
    return SwapBytes(Read<T>());
  }
  uint64_t ReadVarint() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const auto byte = Read<uint8_t>();
      value |= static_cast<uint64_t>(byte & 0x7f) << shift;
      if (byte < 0x80) return value;
    }
    Invalidate();
    return 0;
  }
  std::string_view ReadLengthPrefixed() { return ReadBytes(ReadVarint()); }

 private:
  std::string_view input_;
  bool is_valid_ = true;
};

}  // namespace tusker
