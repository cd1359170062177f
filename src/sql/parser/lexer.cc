#include "sql/parser/lexer.h"

#include <array>

#include "sql/types/text.h"

namespace tusker::sql {
namespace {

enum CharacterClass : uint8_t { kSpace = 1, kLetter = 2, kDigit = 4, kDollar = 8 };

constexpr auto kCharacterClasses = [] {
  std::array<uint8_t, 256> classes{};
  for (const char space : {' ', '\t', '\n', '\r', '\f'}) classes[space] = kSpace;
  for (int code = 'a'; code <= 'z'; ++code) classes[code] = classes[code - 'a' + 'A'] = kLetter;
  for (int code = 0x80; code <= 0xFF; ++code) classes[code] = kLetter;
  for (int code = '0'; code <= '9'; ++code) classes[code] = kDigit;
  classes['_'] = kLetter;
  classes['$'] = kDollar;
  return classes;
}();

bool HasClass(char character, int mask) {
  return (kCharacterClasses[static_cast<uint8_t>(character)] & mask) != 0;
}

}  // namespace

// Requires a comment at the position. Returns false if it is unterminated.
bool Lexer::SkipComment() {
  if (Peek() == '-') {
    while (position_ < end_ && *position_ != '\n' && *position_ != '\r') ++position_;
    return true;
  }
  int depth = 0;
  while (position_ < end_) {
    if (Peek() == '/' && Peek(1) == '*') {
      ++depth;
      position_ += 2;
    } else if (Peek() == '*' && Peek(1) == '/') {
      position_ += 2;
      if (--depth == 0) return true;
    } else {
      ++position_;
    }
  }
  return false;
}

bool Lexer::SkipQuoted(char quote, bool has_backslash_escapes) {
  for (++position_; position_ < end_; ++position_) {
    if (*position_ == quote) {
      ++position_;
      if (Peek() != quote) return true;
    } else if (has_backslash_escapes && *position_ == '\\' && position_ + 1 < end_) {
      ++position_;
    }
  }
  return false;
}

TokenKind Lexer::ReadWord() {
  const char first = ToLower(*position_++);
  if (first == 'u' && Peek() == '&' && Peek(1) == '\'') ++position_;
  if (Peek() == '\'' &&
      (position_[-1] == '&' || std::string_view("ebxn").find(first) != std::string_view::npos)) {
    return SkipQuoted('\'', first == 'e') ? TokenKind::kSpecialString : TokenKind::kInvalid;
  }
  while (position_ < end_ && HasClass(*position_, kLetter | kDigit | kDollar)) ++position_;
  return TokenKind::kWord;
}

TokenKind Lexer::ReadNumber() {
  const auto skip_digits = [&] {
    while (HasClass(Peek(), kDigit)) ++position_;
  };
  TokenKind kind = TokenKind::kInteger;
  skip_digits();
  if (Peek() == '.' && Peek(1) != '.') {
    kind = TokenKind::kDecimal;
    ++position_;
    skip_digits();
  }
  const int sign_length = Peek(1) == '+' || Peek(1) == '-' ? 1 : 0;
  if (ToLower(Peek()) == 'e' && HasClass(Peek(1 + sign_length), kDigit)) {
    kind = TokenKind::kDecimal;
    position_ += 1 + sign_length;
    skip_digits();
  }
  return kind;
}

TokenKind Lexer::ReadDollar() {
  const char* start = position_++;
  if (HasClass(Peek(), kDigit)) {
    while (HasClass(Peek(), kDigit)) ++position_;
    return TokenKind::kParameter;
  }
  while (HasClass(Peek(), kLetter | kDigit)) ++position_;
  if (Peek() != '$') return TokenKind::kInvalid;
  const std::string_view tag(start, ++position_ - start);
  const size_t offset = std::string_view(position_, end_ - position_).find(tag);
  if (offset == std::string_view::npos) {
    position_ = end_;
    return TokenKind::kInvalid;
  }
  position_ += offset + tag.size();
  return TokenKind::kSpecialString;
}

Token Lexer::ReadToken() {
  while (true) {
    while (position_ < end_ && HasClass(*position_, kSpace)) ++position_;
    const char* start = position_;
    if (position_ == end_) return {TokenKind::kEnd, {start, end_}};
    const char character = *position_;
    TokenKind kind = TokenKind::kSymbol;
    if (HasClass(character, kLetter)) {
      kind = ReadWord();
    } else if (HasClass(character, kDigit) || (character == '.' && HasClass(Peek(1), kDigit))) {
      kind = ReadNumber();
    } else if (character == '\'') {
      kind = SkipQuoted('\'', false) ? TokenKind::kString : TokenKind::kInvalid;
    } else if (character == '"') {
      kind = SkipQuoted('"', false) ? TokenKind::kQuotedIdentifier : TokenKind::kInvalid;
    } else if (character == '$') {
      kind = ReadDollar();
    } else if ((character == '-' && Peek(1) == '-') || (character == '/' && Peek(1) == '*')) {
      if (SkipComment()) continue;
      kind = TokenKind::kInvalid;
    } else {
      ++position_;
    }
    return {kind, {start, static_cast<size_t>(position_ - start)}};
  }
}

}  // namespace tusker::sql
