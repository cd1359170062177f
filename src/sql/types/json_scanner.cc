#include "sql/types/json_scanner.h"

#include <algorithm>

#include "common/error.h"
#include "io/fiber.h"
#include "sql/types/scratch_memory.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

constexpr std::string_view kEscapeLetters = "\"\\bfnrt/";
constexpr std::string_view kEscapedBytes = "\"\\\b\f\n\r\t/";

[[noreturn]] void ThrowInvalidJson(std::string detail) {
  throw Error(sqlstate::kInvalidTextRepresentation, "invalid input syntax for type json")
      .WithDetail(std::move(detail));
}

// Consumes \uXXXX, which SkipString has validated.
uint32_t ConsumeCodeUnit(std::string_view& text) {
  uint32_t unit = 0;
  for (const char digit : text.substr(2, 4)) unit = unit * 16 + GetHexDigitValue(digit);
  text.remove_prefix(6);
  return unit;
}

uint32_t ConsumeUnicodeEscape(std::string_view& text) {
  const uint32_t first = ConsumeCodeUnit(text);
  if (first == 0) {
    throw Error(sqlstate::kUntranslatableCharacter, "unsupported Unicode escape sequence")
        .WithDetail("Text cannot contain \\u0000.");
  }
  if (first < 0xd800 || first > 0xdfff) return first;
  const uint32_t second = text.starts_with("\\u") ? ConsumeCodeUnit(text) : 0;
  if (first > 0xdbff || second < 0xdc00 || second > 0xdfff)
    ThrowInvalidJson("A Unicode surrogate is not part of a pair.");
  return 0x10000 + ((first & 0x3ff) << 10) + (second & 0x3ff);
}

}  // namespace

void JsonScanner::Fail(std::string_view expected) const {
  if (rest_.empty()) ThrowInvalidJson(fmt::format("Expected {}, but the input ended.", expected));
  ThrowInvalidJson(fmt::format("Expected {} at \"{}\".", expected, ClipToBytes(rest_, 30)));
}

void JsonScanner::SkipWhiteSpace() {
  rest_.remove_prefix(std::min(rest_.find_first_not_of(" \t\n\r"), rest_.size()));
}

bool JsonScanner::Consume(char expected) {
  if (!rest_.starts_with(expected)) return false;
  rest_.remove_prefix(1);
  return true;
}

JsonKind JsonScanner::PeekKind() {
  SkipWhiteSpace();
  if (rest_.starts_with('"')) return JsonKind::kString;
  if (rest_.starts_with('{')) return JsonKind::kObject;
  if (rest_.starts_with('[')) return JsonKind::kArray;
  if (rest_.starts_with("null")) return JsonKind::kNull;
  if (rest_.starts_with("true")) return JsonKind::kTrue;
  if (rest_.starts_with("false")) return JsonKind::kFalse;
  if (rest_.empty() || (rest_[0] != '-' && !IsDigit(rest_[0]))) Fail("a value");
  return JsonKind::kNumber;
}

void JsonScanner::SkipNumber() {
  const auto skip_digits = [this] {
    const size_t count = std::find_if_not(rest_.begin(), rest_.end(), IsDigit) - rest_.begin();
    if (count == 0) Fail("a digit");
    rest_.remove_prefix(count);
  };
  Consume('-');
  if (!Consume('0')) skip_digits();
  if (Consume('.')) skip_digits();
  if (Consume('e') || Consume('E')) {
    if (!Consume('+')) Consume('-');
    skip_digits();
  }
}

std::string_view JsonScanner::SkipString() {
  SkipWhiteSpace();
  if (!Consume('"')) Fail("a string");
  const std::string_view start = rest_;
  while (!Consume('"')) {
    if (rest_.empty() || static_cast<uint8_t>(rest_[0]) < ' ')
      Fail("a closing quote or an escaped control character");
    size_t size = 1;
    if (rest_.starts_with("\\u")) {
      size = 6;
      const auto is_hex_digit = [](char byte) { return GetHexDigitValue(byte) >= 0; };
      if (rest_.size() < size || !std::all_of(rest_.begin() + 2, rest_.begin() + size, is_hex_digit))
        Fail("four hexadecimal digits");
    } else if (rest_[0] == '\\') {
      size = 2;
      if (rest_.size() < size || kEscapeLetters.find(rest_[1]) == std::string_view::npos)
        Fail("a valid escape sequence");
    }
    rest_.remove_prefix(size);
  }
  return start.substr(0, start.size() - rest_.size() - 1);
}

std::string_view JsonScanner::ReadValue() {
  const JsonKind kind = PeekKind();
  const std::string_view start = rest_;
  if (kind == JsonKind::kString) {
    SkipString();
  } else if (kind == JsonKind::kNumber) {
    SkipNumber();
  } else if (kind < JsonKind::kArray) {
    rest_.remove_prefix(kind == JsonKind::kFalse ? 5 : 4);
  } else {
    for (bool has_member = EnterContainer(); has_member; has_member = ContinueContainer(kind)) {
      if (kind == JsonKind::kObject) {
        SkipString();
        SkipWhiteSpace();
        if (!Consume(':')) Fail("a colon");
      }
      ReadValue();
    }
  }
  return start.substr(0, start.size() - rest_.size());
}

std::string_view JsonScanner::ReadString(std::string& buffer) {
  std::string_view text = SkipString();
  if (text.find('\\') == std::string_view::npos) return text;
  ReserveScratchMemory(text.size());
  buffer.clear();
  while (!text.empty()) {
    if (text.starts_with("\\u")) {
      AppendCodePoint(ConsumeUnicodeEscape(text), buffer);
      continue;
    }
    const bool is_escape = text[0] == '\\';
    buffer += is_escape ? kEscapedBytes[kEscapeLetters.find(text[1])] : text[0];
    text.remove_prefix(is_escape ? 2 : 1);
  }
  return buffer;
}

bool JsonScanner::EnterContainer() {
  const char closing = PeekKind() == JsonKind::kObject ? '}' : ']';
  rest_.remove_prefix(1);
  SkipWhiteSpace();
  if (Consume(closing)) return false;
  if (++depth_ > kMaxJsonDepth)
    ThrowError(sqlstate::kStatementTooComplex, "JSON is nested more than {} levels deep", kMaxJsonDepth);
  io::CheckStackDepth();
  return true;
}

bool JsonScanner::ContinueContainer(JsonKind kind) {
  SkipWhiteSpace();
  if (Consume(',')) return true;
  if (!Consume(kind == JsonKind::kObject ? '}' : ']'))
    Fail(kind == JsonKind::kObject ? "\",\" or \"}\"" : "\",\" or \"]\"");
  --depth_;
  return false;
}

std::string_view JsonScanner::ReadKey(std::string& buffer) {
  const std::string_view key = ReadString(buffer);
  SkipWhiteSpace();
  if (!Consume(':')) Fail("a colon");
  return key;
}

void JsonScanner::ExpectEnd() {
  SkipWhiteSpace();
  if (!rest_.empty()) Fail("the end of the input");
}

void ValidateJson(std::string_view text) {
  JsonScanner scanner(text);
  scanner.ReadValue();
  scanner.ExpectEnd();
}

void AppendJsonString(std::string_view text, std::string& output) {
  const auto needs_escape = [](char byte) {
    return static_cast<uint8_t>(byte) < ' ' || byte == '"' || byte == '\\';
  };
  output += '"';
  while (true) {
    ReserveScratchMemory(output.size() + text.size());
    const size_t plain_bytes = std::find_if(text.begin(), text.end(), needs_escape) - text.begin();
    output.append(text.data(), plain_bytes);
    if (plain_bytes == text.size()) break;
    const char byte = text[plain_bytes];
    text.remove_prefix(plain_bytes + 1);
    if (const size_t index = kEscapedBytes.find(byte); index != std::string_view::npos) {
      output += {'\\', kEscapeLetters[index]};
    } else {
      output += fmt::format("\\u{:04x}", static_cast<int>(byte));
    }
  }
  output += '"';
}

std::string_view GetJsonKindName(JsonKind kind) {
  constexpr std::string_view kNames[] = {"null", "string", "number", "boolean", "boolean", "array", "object"};
  return kNames[static_cast<int>(kind)];
}

}  // namespace tusker::sql
