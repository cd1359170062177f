#include "sql/plpgsql/token_stream.h"

#include <algorithm>

#include "common/error.h"
#include "sql/catalog/identifiers.h"
#include "sql/types/text.h"

namespace tusker::sql::plpgsql {
namespace {

constexpr size_t kMaxQuotedTokenBytes = 100;

}  // namespace

TokenStream::TokenStream(std::string_view text)
    : lexer_(text), current_{TokenKind::kEnd, text.substr(0, 0)}, previous_end_(text.data()) {
  Advance();
}

void TokenStream::Advance() {
  const char* previous_start = current_.text.data();
  previous_end_ = previous_start + current_.text.size();
  current_ = lexer_.ReadToken();
  // The lexer reads the end of 1..2 as the number .2, so ".." is taken from the text, as the other pairs are.
  const std::string_view rest = lexer_.GetRemainingText();
  if (current_.kind == TokenKind::kSymbol && !rest.empty() &&
      ContainsWord(":= :: .. << >> =>", std::string_view(current_.text.data(), 2))) {
    current_.text = {current_.text.data(), 2};
    lexer_ = Lexer(rest.substr(1));
  }
  line_number_ += static_cast<int>(std::count(previous_start, current_.text.data(), '\n'));
  if (current_.kind == TokenKind::kInvalid) ThrowSyntaxError("unterminated string, identifier or comment");
}

bool TokenStream::IsAt(std::string_view keywords) const {
  return (current_.kind == TokenKind::kWord || current_.kind == TokenKind::kSymbol) &&
         current_.text.size() <= keywords.size() && ContainsWord(keywords, ToLowerCase(current_.text));
}

bool TokenStream::IsNextAt(std::string_view keywords) const {
  TokenStream lookahead = *this;
  lookahead.Advance();
  return lookahead.IsAt(keywords);
}

bool TokenStream::IsAtName() const {
  return current_.kind == TokenKind::kWord || current_.kind == TokenKind::kQuotedIdentifier ||
         current_.kind == TokenKind::kParameter;
}

bool TokenStream::Accept(std::string_view keywords) {
  if (!IsAt(keywords)) return false;
  Advance();
  return true;
}

void TokenStream::Expect(std::string_view keywords) {
  if (!Accept(keywords)) ThrowSyntaxError();
}

std::string TokenStream::ReadName() {
  const std::optional<std::vector<std::string>> parts =
      IsAtName() ? SplitIdentifiers(current_.text, '.') : std::nullopt;
  if (!parts.has_value() || parts->size() != 1 || parts->front().empty()) ThrowSyntaxError();
  Advance();
  return std::string(TruncateUtf8(parts->front(), kMaxIdentifierBytes));
}

std::string_view TokenStream::ReadUntil(std::string_view terminators) {
  const char* start = current_.text.data();
  int depth = 0;
  int case_depth = 0;
  // After a dot or AS, a keyword is a name.
  for (bool is_name = false; !IsAtEnd(); is_name = IsAt(". as"), Advance()) {
    if (is_name && current_.kind == TokenKind::kWord) continue;
    if (IsAt(";") || (depth == 0 && case_depth == 0 && IsAt(terminators))) break;
    depth += static_cast<int>(IsAt("( [")) - static_cast<int>(IsAt(") ]"));
    case_depth += static_cast<int>(IsAt("case")) - static_cast<int>(case_depth > 0 && IsAt("end"));
    if (depth < 0) ThrowSyntaxError("mismatched parentheses");
  }
  if (depth != 0 || !IsAt(terminators) || start == current_.text.data()) ThrowSyntaxError();
  return {start, previous_end_};
}

void TokenStream::ThrowSyntaxError(std::string_view message) const {
  if (IsAtEnd()) ThrowError(sqlstate::kSyntaxError, "{} at end of input", message);
  ThrowError(sqlstate::kSyntaxError, "{} at or near \"{}\"", message,
             TruncateUtf8(current_.text, kMaxQuotedTokenBytes));
}

}  // namespace tusker::sql::plpgsql
