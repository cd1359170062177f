#include "sql/catalog/outdated_indexes.h"

#include <algorithm>

#include "sql/catalog/expression_references.h"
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

bool CallsRoutine(const CatalogSnapshot& catalog, std::string_view text) {
  return text.find('.') != std::string_view::npos &&
         std::ranges::any_of(FindReferences(catalog, text).object_oids,
                             [&](Oid oid) { return catalog.FindRoutine(oid) != nullptr; });
}

bool CallsRoutine(const CatalogSnapshot& catalog, const Index& index) {
  return CallsRoutine(catalog, index.predicate) || std::ranges::any_of(index.keys, [&](const IndexKey& key) {
           return CallsRoutine(catalog, key.expression);
         });
}

bool IsIndexOutdated(const CatalogSnapshot& catalog, const Index& index) {
  if (!index.is_valid) return false;
  const auto calls_routine = [&](const std::string& text) { return CallsRoutine(catalog, text); };
  if (index.reverse_tree_id == 0 && calls_routine(index.predicate) &&
      std::ranges::any_of(index.keys, calls_routine, &IndexKey::expression))
    return true;
  if (index.has_current_functions) return false;
  const auto has_changed = [&](const std::string& text) {
    // Only the databases that 0.1.0 created have this locale.
    return calls_routine(text) ||
           (GetCharacterLocale() == CharacterLocale::kAscii && CallsChangedFunction(text));
  };
  return has_changed(index.predicate) || std::ranges::any_of(index.keys, has_changed, &IndexKey::expression);
}

}  // namespace tusker::sql
