// Finds the boundaries of PostgreSQL's tokens without interpreting them.
// It assumes standard_conforming_strings, and never fails: the grammar reports errors.
#pragma once

#include <cstdint>
#include <string_view>

namespace tusker::sql {

enum class TokenKind : uint8_t {
  kEnd,
  kWord,
  kQuotedIdentifier,
  kInteger,
  kDecimal,
  kString,         // '...'
  kSpecialString,  // E'', B'', X'', N'', U&'' or dollar-quoted.
  kParameter,
  kSymbol,   // One character.
  kInvalid,  // An unterminated string, identifier or comment.
};

struct Token {
  TokenKind kind;
  std::string_view text;
};

class Lexer {
 public:
  explicit Lexer(std::string_view text) : position_(text.data()), end_(text.data() + text.size()) {}

  // Skips white space and comments.
  Token ReadToken();
  std::string_view GetRemainingText() const { return {position_, end_}; }

 private:
  char Peek(int distance = 0) const { return distance < end_ - position_ ? position_[distance] : '\0'; }
  bool SkipComment();
  bool SkipQuoted(char quote, bool has_backslash_escapes);
  TokenKind ReadWord();
  TokenKind ReadNumber();
  TokenKind ReadDollar();

  const char* position_;
  const char* end_;
};

}  // namespace tusker::sql
