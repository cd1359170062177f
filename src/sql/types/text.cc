#include "sql/types/text.h"

#include <algorithm>
#include <charconv>

#include "common/encoding.h"
#include "common/error.h"
#include "sql/types/format.h"

namespace tusker::sql {
namespace {

bool IsValidCharacter(std::string_view bytes) {
  const auto first = static_cast<uint8_t>(bytes[0]);
  if (first < 0x80) return first != 0;
  if (first < 0xc2 || first > 0xf4 || bytes.size() != GetCharacterSize(bytes[0])) return false;
  if (!std::all_of(bytes.begin() + 1, bytes.end(), IsContinuationByte)) return false;
  const uint32_t code_point = DecodeCodePoint(bytes);
  if (bytes.size() == 3) return code_point >= 0x800 && (code_point < 0xd800 || code_point > 0xdfff);
  return bytes.size() == 2 || (code_point >= 0x10000 && code_point <= 0x10ffff);
}

}  // namespace

bool EqualsIgnoringCase(std::string_view left, std::string_view right) {
  return std::equal(left.begin(), left.end(), right.begin(), right.end(),
                    [](char first, char second) { return ToLower(first) == ToLower(second); });
}

std::string ToLowerCase(std::string_view text) {
  std::string result(text);
  for (char& byte : result) byte = ToLower(byte);
  return result;
}

std::string ToUpperCase(std::string_view text) {
  std::string result(text);
  for (char& byte : result) byte = ToUpper(byte);
  return result;
}

bool ContainsWord(std::string_view words, std::string_view word) {
  while (true) {
    const size_t end = words.find(' ');
    if (words.substr(0, end) == word) return true;
    if (end == std::string_view::npos) return false;
    words.remove_prefix(end + 1);
  }
}

size_t CountCharacters(std::string_view text) {
  return text.size() - std::count_if(text.begin(), text.end(), IsContinuationByte);
}

size_t GetPrefixSize(std::string_view text, size_t character_count) {
  size_t size = 0;
  for (; character_count > 0 && size < text.size(); --character_count) size += GetCharacterSize(text[size]);
  return std::min(size, text.size());
}

std::string_view ClipToBytes(std::string_view text, size_t max_bytes) {
  if (text.size() <= max_bytes) return text;
  while (max_bytes > 0 && IsContinuationByte(text[max_bytes])) --max_bytes;
  return text.substr(0, max_bytes);
}

uint32_t DecodeCodePoint(std::string_view text) {
  const size_t size = std::min(GetCharacterSize(text[0]), text.size());
  uint32_t code_point = static_cast<uint8_t>(text[0]) & (size == 1 ? 0xff : 0x7f >> size);
  for (size_t index = 1; index < size; ++index) code_point = (code_point << 6) | (text[index] & 0x3f);
  return code_point;
}

uint32_t ConsumeCodePoint(std::string_view& text) {
  const uint32_t code_point = DecodeCodePoint(text);
  text.remove_prefix(GetPrefixSize(text, 1));
  return code_point;
}

bool ConsumePrefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

void AppendCodePoint(uint32_t code_point, std::string& output) {
  const int continuation_count = (code_point >= 0x80) + (code_point >= 0x800) + (code_point >= 0x10000);
  constexpr uint8_t kMarkers[] = {0x00, 0xc0, 0xe0, 0xf0};
  output += static_cast<char>(kMarkers[continuation_count] | (code_point >> (6 * continuation_count)));
  for (int index = continuation_count - 1; index >= 0; --index) {
    output += static_cast<char>(0x80 | ((code_point >> (6 * index)) & 0x3f));
  }
}

void AppendInteger(int64_t value, std::string& output) {
  char buffer[20];
  output.append(buffer, std::to_chars(buffer, buffer + sizeof buffer, value).ptr - buffer);
}

void AppendPaddedInteger(int64_t value, size_t width, std::string& output) {
  char buffer[20];
  const size_t size = std::to_chars(buffer, buffer + sizeof buffer, value).ptr - buffer;
  if (size < width) output.append(width - size, '0');
  output.append(buffer, size);
}

void AppendHex(std::string_view bytes, std::string& output) {
  constexpr char kDigits[] = "0123456789abcdef";
  for (const char byte : bytes) {
    output += kDigits[(byte >> 4) & 0xf];
    output += kDigits[byte & 0xf];
  }
}

void ThrowInvalidSyntax(std::string_view type_name, std::string_view text) {
  ThrowError(sqlstate::kInvalidTextRepresentation, "invalid input syntax for type {}: \"{}\"", type_name,
             text);
}

size_t FindSubstring(std::string_view text, std::string_view substring, size_t start) {
  // memmem first builds a table, which costs more than the search of a short text.
  constexpr size_t kMaxNaiveBytes = 256;
  if (text.size() - start <= kMaxNaiveBytes) return text.find(substring, start);
  const void* match = memmem(text.data() + start, text.size() - start, substring.data(), substring.size());
  return match == nullptr ? std::string_view::npos : static_cast<const char*>(match) - text.data();
}

void CheckValueSize(size_t size_bytes) {
  if (size_bytes > kMaxValueBytes) {
    ThrowError(sqlstate::kProgramLimitExceeded, "value of {} bytes exceeds the limit of {} bytes", size_bytes,
               kMaxValueBytes);
  }
}

void ValidateUtf8(std::string_view text) {
  constexpr uint64_t kOnes = 0x0101010101010101;
  while (!text.empty()) {
    if (text.size() >= 8) {
      // Subtracting one sets the high bit of a zero byte.
      const auto word = Load<uint64_t>(text.data());
      if (((word | (word - kOnes)) & (kOnes << 7)) == 0) {
        text.remove_prefix(8);
        continue;
      }
    }
    const std::string_view character = text.substr(0, GetCharacterSize(text[0]));
    if (!IsValidCharacter(character)) {
      std::string bytes;
      for (const char byte : character) bytes += fmt::format(" 0x{:02x}", static_cast<uint8_t>(byte));
      ThrowError(sqlstate::kCharacterNotInRepertoire, "invalid byte sequence for encoding \"UTF8\":{}",
                 bytes);
    }
    text.remove_prefix(character.size());
  }
}

}  // namespace tusker::sql
