#include "sql/catalog/outdated_indexes.h"

#include <algorithm>

#include "sql/catalog/expression_references.h"
#include "sql/parser/deparser.h"
#include "sql/parser/parser.h"
#include "sql/types/character_locale.h"

namespace tusker::sql {
namespace {

// Empty unless `node` applies a function or an operator.
std::string_view GetFunctionName(const ast::Expression& node) {
  return node.names.empty() || node.kind == ast::ExpressionKind::kColumn ? "" : node.names.back();
}

bool IsPatternFunction(const ast::Expression& node) {
  constexpr std::string_view kNames[] = {"~", "~*", "!~", "!~*", "substring"};
  return GetFunctionName(node).starts_with("regexp_") ||
         std::ranges::count(kNames, GetFunctionName(node)) > 0;
}

bool IsChangedFunction(const ast::Expression& node) {
  constexpr std::string_view kNames[] = {"timezone", "^", "pow", "power"};
  return IsPatternFunction(node) || std::ranges::count(kNames, GetFunctionName(node)) > 0;
}

// Whether `node` selects a record's field, or converts to type name.
bool MayHaveChangedCollation(const ast::Expression& node) {
  using Kind = ast::ExpressionKind;
  if (node.kind == Kind::kField) return true;
  const bool is_cast_to_name = (node.kind == Kind::kCast && node.type->name.name == "name") ||
                               (node.kind == Kind::kCall && node.names.back() == "name");
  return is_cast_to_name && node.arguments.size() == 1;
}

// The pattern is the second argument. One that is no literal may have a back reference too.
bool MayUseBackReference(const ast::Expression& node) {
  if (!IsPatternFunction(node) || node.arguments.size() < 2) return false;
  const ast::Expression* pattern = node.arguments[1];
  while (pattern->kind == ast::ExpressionKind::kCast) pattern = pattern->arguments[0];
  if (pattern->kind != ast::ExpressionKind::kString) return pattern->kind != ast::ExpressionKind::kInteger;
  return std::ranges::adjacent_find(pattern->text, [](char first, char second) {
           return first == '\\' && second >= '1' && second <= '9';
         }) != pattern->text.end();
}

bool IsCastToBpchar(const ast::Expression& node) {
  return node.kind == ast::ExpressionKind::kCast && node.type->name.name == "bpchar";
}

bool ContainsNode(const std::string& text, bool (*is_match)(const ast::Expression&)) {
  if (text.empty()) return false;
  memory::Arena arena;
  bool is_found = false;
  VisitExpression(*ParseExpression(text, arena),
                  [&](const ast::Expression& node) { is_found |= is_match(node); });
  return is_found;
}

// Only the databases that 0.1.0 created have this locale, in which all collations are the same.
bool IsAsciiDatabase() { return GetCharacterLocale() == CharacterLocale::kAscii; }

bool MayHaveChangedResult(const CatalogSnapshot& catalog, const Table& table, const std::string& text) {
  return CallsRoutine(catalog, text) || MayUseChangedType(catalog, table, text) ||
         ContainsNode(text, MayUseBackReference) ||
         ContainsNode(text, IsAsciiDatabase() ? IsChangedFunction : MayHaveChangedCollation);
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

bool MayUseChangedType(const CatalogSnapshot& catalog, const Table& table, const std::string& text) {
  const auto may_use_type = [&](Oid type_oid, std::string_view type_name) {
    return text.find(type_name) != std::string::npos ||
           std::ranges::any_of(table.columns, [&](const Column& column) {
             return column.type_oid == type_oid && !column.is_dropped &&
                    std::ranges::count(FindReferences(catalog, text).column_names, column.name) > 0;
           });
  };
  return (!IsAsciiDatabase() &&
          (may_use_type(oid::kNameArray, "::name[]") || text.find("::_name") != std::string::npos)) ||
         (may_use_type(oid::kChar, "\"char\"") &&
          (ContainsNode(text, IsCastToBpchar) || CallsRoutine(catalog, text)));
}

bool IsIndexOutdated(const CatalogSnapshot& catalog, const Index& index) {
  if (!index.is_valid) return false;
  const auto calls_routine = [&](const std::string& text) { return CallsRoutine(catalog, text); };
  if (index.reverse_tree_id == 0 && calls_routine(index.predicate) &&
      std::ranges::any_of(index.keys, calls_routine, &IndexKey::expression))
    return true;
  if (index.has_current_functions) return false;
  const Table* table = catalog.FindIndex(index.oid).table;
  const Table no_columns;  // For an index that is being created or has been dropped.
  const auto has_changed = [&](const std::string& text) {
    return MayHaveChangedResult(catalog, table != nullptr ? *table : no_columns, text);
  };
  return has_changed(index.predicate) || std::ranges::any_of(index.keys, has_changed, &IndexKey::expression);
}

bool IsGeneratedColumnOutdated(const Column& column) {
  return !column.has_current_functions && !column.is_dropped && !column.generation_expression.empty();
}

bool CanReproduceEarlierValues(const CatalogSnapshot& catalog, const Table& table, const Column& column) {
  const std::string& text = column.generation_expression;
  return CallsRoutine(catalog, text) ||
         !(ContainsNode(text, MayUseBackReference) || MayUseChangedType(catalog, table, text) ||
           (IsAsciiDatabase() && ContainsNode(text, IsChangedFunction)));
}

bool HasOutdatedUniqueKeys(const CatalogSnapshot& catalog, const Index& index) {
  return index.is_unique && !index.has_current_functions && IsIndexOutdated(catalog, index);
}

}  // namespace tusker::sql
