#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog_function_context.h"
#include "sql/catalog/routine.h"
#include "sql/parser/ast_query.h"

namespace tusker::sql {

// Writes the definitions of objects as SQL, as the pg_get_* functions do. A name is qualified unless the
// session's search path finds it. Valid until the statement ends.
class DefinitionFormatter {
 public:
  explicit DefinitionFormatter(CatalogFunctionContext& context)
      : context_(context),
        catalog_(context.GetCatalogSnapshot()),
        search_path_(context.GetSearchPathOids()) {}

  const CatalogSnapshot& GetCatalog() const { return catalog_; }
  SearchPath GetSearchPath() const { return search_path_; }

  // `table` is the one whose columns the text reads, if any.
  std::string FormatExpression(std::string_view stored_text, const Table* table = nullptr) const;
  // The default or the generation expression. Empty if the column has neither.
  std::string FormatDefault(const Column& column, const Table* table = nullptr) const;
  std::string FormatDefault(const RoutineParameter& parameter) const;
  // `position` counts the keys and then the included columns.
  std::string FormatIndexColumn(const Table& table, const Index& index, size_t position,
                                bool is_pretty) const;
  std::string FormatIndex(const Table& table, const Index& index, bool is_pretty) const;
  // The condition alone.
  std::string FormatCheck(const Table& table, const Constraint& constraint) const;
  std::string FormatConstraint(const Table& table, const Constraint& constraint, bool is_pretty) const;
  // The condition in a query of a policy, or an empty string for an empty one.
  std::string FormatPolicyCondition(const Table& table, const Policy& policy,
                                    const std::string& query_text) const;
  std::string FormatView(const Table& view) const;
  // RETURN ... or BEGIN ATOMIC ... END. Nothing if the body is a string.
  std::optional<std::string> FormatStandardBody(const Routine& routine) const;

 private:
  void ShortenName(ast::Expression& node) const;
  void ShortenNames(ast::Query& query) const;
  // From USING to the end. For a constraint, it has the exclusion operators.
  std::string FormatIndexClauses(const Table& table, const Index& index, bool is_pretty,
                                 bool is_constraint) const;
  std::string FormatForeignKey(const Table& table, const Constraint& constraint) const;

  CatalogFunctionContext& context_;
  const CatalogSnapshot& catalog_;
  const std::vector<Oid> search_path_;
};

// Removes parentheses that enclose all of `expression`.
std::string_view StripOuterParentheses(std::string_view expression);

// "NO ACTION", "SET NULL" and so on.
std::string_view GetActionName(ReferentialAction action);

// For pg_type.typstorage and pg_attribute.attstorage.
char GetStorageCode(Oid type);
// The collation that pg_attribute reports.
Oid GetCollationOid(Oid type, Oid declared_collation_oid = 0);

}  // namespace tusker::sql
