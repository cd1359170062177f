#include "sql/catalog/name_type_uses.h"

#include <absl/strings/ascii.h>

#include <string>
#include <utility>

#include "sql/catalog/identifiers.h"
#include "sql/parser/lexer.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

// SQL reserves these, so no type follows one, unless it names a variable in a declaration of PL/pgSQL.
constexpr std::string_view kReservedWords =
    "all and case distinct else for from having ilike in into like not on or select then using when where";
// These can also name a column in a list of definitions.
constexpr std::string_view kStatementWords = "by elsif if loop perform return set while";

bool IsTypeName(std::string_view word) { return word == "name" || word == "_name"; }

// Reads tokens, and keeps the context of the current one.
class TokenWindow {
 public:
  explicit TokenWindow(std::string_view body) : lexer_(body), next_(lexer_.ReadToken()) {}

  // Returns false at the end.
  bool Advance() {
    second_previous_ = previous_;
    previous_ = current_;
    current_ = std::exchange(next_, lexer_.ReadToken());
    if (IsAnyOf(current_, "declare")) is_in_declarations_ = true;
    if (IsAnyOf(current_, "begin") && IsAnyOf(previous_, "; declare")) is_in_declarations_ = false;
    return current_.kind != TokenKind::kEnd;
  }

  // Whether the tokens from here on, or the strings of the body, may be other code than they appear to be.
  bool IsOpaque() const { return current_.kind == TokenKind::kInvalid || IsAnyOf(current_, "execute do"); }

  bool MayBeNameType() const {
    if (!IsTypeName(GetIdentifier(current_))) return false;
    // A conversion function, or the type of a literal.
    if (IsAnyOf(next_, "(") || next_.kind == TokenKind::kString || next_.kind == TokenKind::kSpecialString)
      return true;
    if (IsAnyOf(previous_, ".")) return GetIdentifier(second_previous_) == "pg_catalog";
    if (previous_.kind == TokenKind::kSymbol) return IsAnyOf(previous_, ":");
    if (IsAnyOf(previous_, "as")) return IsAnyOf(next_, ") [ array");
    const bool is_in_list = IsAnyOf(second_previous_, "( ,");
    if (IsAnyOf(previous_, "begin declare")) return is_in_list;
    if (IsAnyOf(previous_, kStatementWords)) return is_in_declarations_ || is_in_list;
    return !IsAnyOf(previous_, kReservedWords) ||
           (is_in_declarations_ && (is_in_list || IsAnyOf(second_previous_, "; declare")));
  }

 private:
  // Empty for another kind of token.
  static std::string GetIdentifier(const Token& token) {
    if (token.kind == TokenKind::kQuotedIdentifier)
      return std::string(token.text.substr(1, token.text.size() - 2));
    return token.kind == TokenKind::kWord ? absl::AsciiStrToLower(std::string(token.text)) : "";
  }

  // Whether `token` is one of the keywords and symbols in `words`.
  static bool IsAnyOf(const Token& token, std::string_view words) {
    return (token.kind == TokenKind::kWord || token.kind == TokenKind::kSymbol) &&
           ContainsWord(words, absl::AsciiStrToLower(std::string(token.text)));
  }

  Lexer lexer_;
  Token second_previous_{TokenKind::kEnd, ""};
  Token previous_{TokenKind::kEnd, ""};
  Token current_{TokenKind::kEnd, ""};
  Token next_;
  bool is_in_declarations_ = false;
};

}  // namespace

bool MayUseNameType(std::string_view body) {
  const std::string lower_body = absl::AsciiStrToLower(std::string(body));
  if (lower_body.find("u&\"") != std::string::npos) return true;  // An escape may spell the type.
  if (!ContainsName(lower_body, "name") && !ContainsName(lower_body, "_name")) return false;
  for (TokenWindow tokens(body); tokens.Advance();) {
    if (tokens.IsOpaque() || tokens.MayBeNameType()) return true;
  }
  return false;
}

}  // namespace tusker::sql
