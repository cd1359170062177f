#include "sql/types/bit_string.h"

#include "common/encoding.h"
#include "common/error.h"
#include "sql/types/scalar_format.h"
#include "sql/types/scratch_memory.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

constexpr size_t kBitsPerByte = 7;

void ReserveDigits(size_t bit_count) {
  if (bit_count > kMaxBitCount)
    ThrowError(sqlstate::kProgramLimitExceeded, "bit string length exceeds the maximum allowed ({})",
               kMaxBitCount);
  ReserveScratchMemory(bit_count);
}

// Up to 8 digits, from the most significant bit down.
char PackDigits(std::string_view digits) {
  unsigned byte = 0;
  for (size_t index = 0; index < digits.size(); ++index) byte |= (digits[index] & 1U) << (7 - index);
  return static_cast<char>(byte);
}

std::string UnpackDigits(std::string_view bytes, size_t bit_count, size_t bits_per_byte) {
  ReserveDigits(bit_count);
  std::string digits(bit_count, '0');
  size_t index = 0;
  for (const char byte : bytes) {
    for (size_t bit = 0; bit < bits_per_byte && index < bit_count; ++bit)
      digits[index++] = static_cast<char>('0' + ((byte >> (7 - bit)) & 1));
  }
  return digits;
}

}  // namespace

Value MakeBitString(std::string_view digits, memory::Arena& arena) {
  ReserveDigits(digits.size());
  const size_t full_count = digits.size() / kBitsPerByte;
  char* bytes = arena.Allocate(full_count + 2);
  for (size_t index = 0; index <= full_count; ++index)
    bytes[index] = static_cast<char>(PackDigits(digits.substr(index * kBitsPerByte, kBitsPerByte)) |
                                     (index < full_count ? 1 : 0));
  bytes[full_count + 1] = static_cast<char>(digits.size() % kBitsPerByte);
  return Value::FromBytes({bytes, full_count + 2});
}

size_t GetBitCount(Value value) {
  return (value.GetBytes().size() - 2) * kBitsPerByte + value.GetBytes().back();
}

std::string GetBitDigits(Value value) {
  return UnpackDigits(value.GetBytes(), GetBitCount(value), kBitsPerByte);
}

Value ParseBitString(std::string_view text, memory::Arena& arena) {
  const char prefix = text.empty() ? '\0' : ToLower(text[0]);
  if (prefix == 'b' || prefix == 'x') text.remove_prefix(1);
  for (size_t index = 0; index < text.size(); ++index) {
    if (prefix == 'x' ? GetHexDigitValue(text[index]) >= 0 : text[index] == '0' || text[index] == '1')
      continue;
    ThrowError(sqlstate::kInvalidTextRepresentation, "\"{}\" is not a valid {} digit",
               text.substr(index, GetCharacterSize(text[index])), prefix == 'x' ? "hexadecimal" : "binary");
  }
  if (prefix != 'x') return MakeBitString(text, arena);
  ReserveDigits(4 * text.size());
  std::string nibbles(text);
  for (char& nibble : nibbles) nibble = static_cast<char>(GetHexDigitValue(nibble) << 4);
  return MakeBitString(UnpackDigits(nibbles, 4 * text.size(), 4), arena);
}

// On the wire: the number of bits, and 8 of them in each byte.
Value ParseBitStringBinary(std::string_view bytes, memory::Arena& arena) {
  if (bytes.size() < sizeof(uint32_t)) ThrowInvalidBinary("bit");
  const size_t bit_count = LoadBigEndian<uint32_t>(bytes.data());
  bytes.remove_prefix(sizeof(uint32_t));
  if (bytes.size() != (bit_count + 7) / 8) ThrowInvalidBinary("bit");
  return MakeBitString(UnpackDigits(bytes, bit_count, 8), arena);
}

void FormatBitStringBinary(Value value, std::string& output) {
  const std::string digits = GetBitDigits(value);
  AppendBigEndian<uint32_t>(output, digits.size());
  for (size_t index = 0; index < digits.size(); index += 8)
    output += PackDigits(std::string_view(digits).substr(index, 8));
}

Value ApplyBitStringTypmod(Type type, Value value, bool is_explicit, memory::Arena& arena) {
  const size_t bit_count = GetBitCount(value);
  const size_t limit = type.typmod;
  if (type.oid == oid::kBit ? bit_count == limit : bit_count <= limit) return value;
  if (!is_explicit && type.oid == oid::kBit)
    ThrowError(sqlstate::kStringDataLengthMismatch, "bit string length {} does not match type bit({})",
               bit_count, limit);
  if (!is_explicit)
    ThrowError(sqlstate::kStringDataRightTruncation, "bit string too long for type bit varying({})", limit);
  std::string digits = GetBitDigits(value);
  ReserveDigits(limit);
  digits.resize(limit, '0');
  return MakeBitString(digits, arena);
}

}  // namespace tusker::sql
