// The tokens of a routine's body, with the multi-character symbols of PL/pgSQL.
#pragma once

#include <string>
#include <string_view>

#include "sql/parser/lexer.h"

namespace tusker::sql::plpgsql {

// A copy continues independently, which serves as lookahead. Keywords are passed in lower case, and a list of
// them is separated by single spaces.
class TokenStream {
 public:
  explicit TokenStream(std::string_view text);

  const Token& GetCurrent() const { return current_; }
  // Of the current token.
  int GetLineNumber() const { return line_number_; }
  bool IsAtEnd() const { return current_.kind == TokenKind::kEnd; }
  bool IsAt(std::string_view keywords) const;
  bool IsNextAt(std::string_view keywords) const;
  // An identifier or $n.
  bool IsAtName() const;

  void Advance();
  bool Accept(std::string_view keywords);
  void Expect(std::string_view keywords);
  // Folded to lower case unless it is quoted, and truncated.
  std::string ReadName();
  // Stops at the first of `terminators` outside parentheses, brackets and CASE. Returns the text before it,
  // which must not be empty.
  std::string_view ReadUntil(std::string_view terminators);

  [[noreturn]] void ThrowSyntaxError(std::string_view message = "syntax error") const;

 private:
  Lexer lexer_;
  Token current_;
  const char* previous_end_;
  int line_number_ = 1;
};

}  // namespace tusker::sql::plpgsql
