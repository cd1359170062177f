#include "sql/parser/literal_scanner.h"

#include <charconv>

#include "sql/parser/lexer.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

bool StartsQuery(const Token& token) {
  for (const std::string_view word : {"select", "update", "insert", "delete", "with", "values"}) {
    if (EqualsIgnoringCase(token.text, word)) return true;
  }
  return false;
}

bool IsString(TokenKind kind) { return kind == TokenKind::kString || kind == TokenKind::kSpecialString; }

// Returns false for 2^31 and 2^63, whose type depends on a minus sign before them. They stay in the key.
bool ClassifyInteger(Literal& literal) {
  uint64_t value = 0;
  const char* end = literal.text.data() + literal.text.size();
  if (std::from_chars(literal.text.data(), end, value).ec != std::errc()) value = UINT64_MAX;
  if (value == uint64_t{1} << 31 || value == uint64_t{1} << 63) return false;
  literal.kind = value <= INT32_MAX   ? LiteralKind::kInt4
                 : value <= INT64_MAX ? LiteralKind::kInt8
                                      : LiteralKind::kNumeric;
  literal.integer = static_cast<int64_t>(value);
  return true;
}

}  // namespace

bool ScanLiterals(std::string_view text, ScannedStatement& result) {
  // A zero byte could be mistaken for a literal's placeholder in the key.
  if (text.size() > kMaxScannedBytes || text.find('\0') != std::string_view::npos) return false;
  result.key.clear();
  result.literals.clear();
  Lexer lexer(text);
  Token previous = lexer.ReadToken();
  if (!StartsQuery(previous)) return false;

  size_t copied_bytes = 0;
  for (Token token = lexer.ReadToken(); token.kind != TokenKind::kEnd;
       previous = token, token = lexer.ReadToken()) {
    if (token.kind == TokenKind::kInvalid || token.kind == TokenKind::kParameter || previous.text == ";") {
      return false;
    }
    // Strings on consecutive lines are one literal. What touches a number can change how it is read.
    if (IsString(previous.kind) && IsString(token.kind)) return false;
    const bool follows_number = previous.kind == TokenKind::kInteger || previous.kind == TokenKind::kDecimal;
    if (follows_number && previous.text.end() == token.text.begin() &&
        (token.kind != TokenKind::kSymbol || token.text == ".")) {
      return false;
    }

    Literal literal{.offset = static_cast<uint32_t>(token.text.data() - text.data()), .text = token.text};
    if (token.kind == TokenKind::kInteger) {
      if (!ClassifyInteger(literal)) continue;
    } else if (token.kind == TokenKind::kDecimal) {
      literal.kind = LiteralKind::kNumeric;
    } else if (token.kind == TokenKind::kString) {
      literal.kind = LiteralKind::kString;
      literal.text = token.text.substr(1, token.text.size() - 2);
      literal.has_doubled_quotes = literal.text.find('\'') != std::string_view::npos;
    } else {
      continue;
    }
    if (result.literals.size() == kMaxScannedLiterals) return false;
    result.literals.push_back(literal);
    result.key.append(text.data() + copied_bytes, literal.offset - copied_bytes);
    result.key.push_back('\0');
    result.key.push_back(static_cast<char>(literal.kind));
    copied_bytes = literal.offset + token.text.size();
  }
  result.key.append(text.substr(copied_bytes));
  return true;
}

}  // namespace tusker::sql
