#include "sql/catalog/outdated_indexes.h"

#include <algorithm>

#include "sql/catalog/expression_references.h"
#include "sql/catalog/routine.h"
#include "sql/parser/deparser.h"
#include "sql/parser/parser.h"
#include "sql/types/character_locale.h"
#include "sql/types/text.h"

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

// May also return true where the "C" collation reaches no routine.
bool PassesAsciiCollation(const CatalogSnapshot& catalog, const Table& table, const std::string& text) {
  if (!CallsRoutine(catalog, text)) return false;
  const auto has_collate_clause = [](std::string_view source) {
    return ToLowerCase(source).find("collate") != std::string::npos;
  };
  const auto is_ascii = [](const Column& column) {
    return !column.is_dropped && (column.collation_oid != 0 || column.type_oid == oid::kName);
  };
  bool is_passed = has_collate_clause(text);
  memory::Arena arena;
  VisitExpression(*ParseExpression(text, arena), [&](const ast::Expression& node) {
    if (node.kind == ast::ExpressionKind::kColumn || node.kind == ast::ExpressionKind::kStar) {
      const int index = node.kind == ast::ExpressionKind::kColumn ? table.FindColumn(node.names.back()) : -1;
      is_passed |= index >= 0 ? is_ascii(table.columns[index]) : std::ranges::any_of(table.columns, is_ascii);
    } else if (node.kind == ast::ExpressionKind::kCast) {
      is_passed |= node.type->name.name == "name";
    } else if (node.kind == ast::ExpressionKind::kCall && node.names.size() == 2) {
      for (const Routine* routine : FindRoutines(catalog, node.names[0], node.names[1], {}))
        is_passed |= has_collate_clause(routine->body);
    }
  });
  return is_passed;
}

}  // namespace

bool CallsRoutine(const CatalogSnapshot& catalog, std::string_view text) {
  return text.find('.') != std::string_view::npos &&
         std::ranges::any_of(FindReferences(catalog, text).object_oids,
                             [&](Oid oid) { return catalog.FindRoutine(oid) != nullptr; });
}

bool IsIndexOutdated(const CatalogSnapshot& catalog, const Table& table, const Index& index) {
  if (!index.is_valid) return false;
  const auto calls_routine = [&](const std::string& text) { return CallsRoutine(catalog, text); };
  if (index.reverse_tree_id == 0 && calls_routine(index.predicate) &&
      std::ranges::any_of(index.keys, calls_routine, &IndexKey::expression))
    return true;
  if (index.has_current_functions) return false;
  const auto has_changed = [&](const std::string& text) {
    // Only the databases that 0.1.0 created have this locale, in which collations make no difference.
    return GetCharacterLocale() == CharacterLocale::kAscii ? CallsChangedFunction(text)
                                                           : PassesAsciiCollation(catalog, table, text);
  };
  return has_changed(index.predicate) || std::ranges::any_of(index.keys, has_changed, &IndexKey::expression);
}

}  // namespace tusker::sql
