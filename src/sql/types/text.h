// Helpers for ASCII and for valid UTF-8. Letter case and character classes are those of the C locale.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tusker::sql {

constexpr bool IsDigit(char byte) { return byte >= '0' && byte <= '9'; }
constexpr bool IsSpace(char byte) { return byte == ' ' || (byte >= '\t' && byte <= '\r'); }
constexpr char ToLower(char byte) { return byte >= 'A' && byte <= 'Z' ? static_cast<char>(byte + 32) : byte; }
constexpr char ToUpper(char byte) { return byte >= 'a' && byte <= 'z' ? static_cast<char>(byte - 32) : byte; }
constexpr bool IsLetter(char byte) { return ToLower(byte) >= 'a' && ToLower(byte) <= 'z'; }
constexpr bool IsContinuationByte(char byte) { return (byte & 0xc0) == 0x80; }

// -1 if `byte` is not a hexadecimal digit.
constexpr int GetHexDigitValue(char byte) {
  if (IsDigit(byte)) return byte - '0';
  return ToLower(byte) >= 'a' && ToLower(byte) <= 'f' ? ToLower(byte) - 'a' + 10 : -1;
}

// The length in bytes of the character that starts with `first_byte`.
constexpr size_t GetCharacterSize(char first_byte) {
  const auto byte = static_cast<uint8_t>(first_byte);
  if (byte < 0xc0 || byte == 0xff) return 1;
  if (byte < 0xe0) return 2;
  return byte < 0xf0 ? 3 : 4;
}

constexpr std::string_view TrimSpace(std::string_view text) {
  while (!text.empty() && IsSpace(text.front())) text.remove_prefix(1);
  while (!text.empty() && IsSpace(text.back())) text.remove_suffix(1);
  return text;
}

// An empty "char" converts to a bpchar of one byte that is not printed. PostgreSQL's is NUL, which would end
// a key. Release 0.2.0 stored NUL, and keyed it as padding.
inline constexpr std::string_view kEmptyCharByte = "\xff";

constexpr std::string_view GetBpcharText(std::string_view bytes) {
  return bytes.starts_with('\0') || bytes.starts_with(kEmptyCharByte) ? bytes.substr(0, 0) : bytes;
}

// Removes the trailing blanks of a char(n).
constexpr std::string_view TrimPadding(std::string_view text) {
  return GetBpcharText(text.substr(0, text.find_last_not_of(' ') + 1));
}

// What comparisons, hashes and keys use for a char(n). That of an empty "char" equals no text. No key fits
// directly above that of '', so it sorts before U+0002.
constexpr std::string_view GetComparedBpchar(std::string_view text) {
  return text.starts_with(kEmptyCharByte) ? "\x01\xff" : TrimPadding(text);
}

bool EqualsIgnoringCase(std::string_view left, std::string_view right);
std::string ToLowerCase(std::string_view text);
std::string ToUpperCase(std::string_view text);
// `words` are separated by single spaces.
bool ContainsWord(std::string_view words, std::string_view word);

size_t CountCharacters(std::string_view text);
// The length in bytes of the first `character_count` characters, or of `text` if it has fewer.
size_t GetPrefixSize(std::string_view text, size_t character_count);
// The longest prefix of whole characters that has at most `max_bytes`.
std::string_view ClipToBytes(std::string_view text, size_t max_bytes);
// Of the first character. Requires text that is not empty.
uint32_t DecodeCodePoint(std::string_view text);
// Removes the first character and returns it. Requires text that is not empty.
uint32_t ConsumeCodePoint(std::string_view& text);
// Removes `prefix` and returns true if `text` starts with it.
bool ConsumePrefix(std::string_view& text, std::string_view prefix);
void AppendCodePoint(uint32_t code_point, std::string& output);

void AppendInteger(int64_t value, std::string& output);
// `value` is not negative. Pads with zeros to `width` digits.
void AppendPaddedInteger(int64_t value, size_t width, std::string& output);
void AppendHex(std::string_view bytes, std::string& output);

// Like std::string_view::find, in linear time.
size_t FindSubstring(std::string_view text, std::string_view substring, size_t start = 0);
// Throws 22P02 for `text` as an input of the type `type_name`.
[[noreturn]] void ThrowInvalidSyntax(std::string_view type_name, std::string_view text);
// Throws 54000 if `size_bytes` exceeds kMaxValueBytes.
void CheckValueSize(size_t size_bytes);

}  // namespace tusker::sql
