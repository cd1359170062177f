#include "sql/catalog/outdated_indexes.h"

#include <algorithm>

#include "sql/parser/deparser.h"
#include "sql/parser/parser.h"
#include "sql/types/character_locale.h"

namespace tusker::sql {
namespace {

bool IsChangedFunction(const ast::Expression& node) {
  constexpr std::string_view kNames[] = {"~",        "~*", "!~",  "!~*",  "substring",
                                         "timezone", "^",  "pow", "power"};
  if (node.names.empty() || node.kind == ast::ExpressionKind::kColumn) return false;
  return node.names.back().starts_with("regexp_") || std::ranges::count(kNames, node.names.back()) > 0;
}

bool CallsChangedFunction(const std::string& text) {
  if (text.empty()) return false;
  memory::Arena arena;
  bool is_called = false;
  VisitExpression(*ParseExpression(text, arena),
                  [&](const ast::Expression& node) { is_called |= IsChangedFunction(node); });
  return is_called;
}

}  // namespace

bool IsIndexOutdated(const Index& index) {
  // Only the databases that 0.1.0 created have this locale.
  if (index.has_current_functions || !index.is_valid || GetCharacterLocale() != CharacterLocale::kAscii)
    return false;
  return CallsChangedFunction(index.predicate) ||
         std::ranges::any_of(index.keys, CallsChangedFunction, &IndexKey::expression);
}

}  // namespace tusker::sql
