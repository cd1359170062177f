// Resolves the names and types of a syntax tree as PostgreSQL does. Takes no lock and reads no table. Errors
// have PostgreSQL's SQLSTATE, and `query_offset` where there is one.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/binder/bound_statement.h"
#include "sql/catalog/catalog_snapshot.h"
#include "sql/functions/function_context.h"
#include "sql/parser/ast_query.h"

namespace tusker::sql {

struct NameBindings;
struct StatementVariables;

struct BindContext {
  std::shared_ptr<const CatalogSnapshot> catalog;
  SearchPath search_path;
  FunctionContext& functions;                // Converts string literals, and names types in errors.
  memory::Accountant* accountant = nullptr;  // Charged for the result, as Consumer::kPlans, unless null.
  // Receives what the syntax tree's nodes mean, unless null. The statement is then not for execution, so it
  // needs no privileges, and need not be able to modify or lock its targets.
  NameBindings* bindings = nullptr;
  const Table* defined_view = nullptr;  // The view whose own query is being bound, if any.
  BindingRules rules = BindingRules::kCurrent;

  bool IgnoresRoutineCollations() const { return rules == BindingRules::kNoRoutineCollations; }
};

// For the syntax trees of text that the catalog stores.
inline memory::Arena MakeSyntaxArena(const BindContext& context) {
  if (context.accountant == nullptr) return {};
  return {*context.accountant, memory::Consumer::kParser};
}

struct BindOptions {
  // Whether $n may occur. `parameter_types` may be shorter than needed, and 0 or unknown means: infer it.
  bool allows_parameters = false;
  std::span<const Oid> parameter_types;
  // What ScanLiterals found in the text that was parsed. They become parameters where that changes nothing;
  // see BoundStatement::literal_template. Must be empty if `allows_parameters`.
  std::span<const Literal> literals;
  const StatementVariables* variables = nullptr;  // For a statement of a routine, in place of the above.
  // From an earlier binding of the same text. Those literals keep these values.
  std::span<const SessionConstant> session_constants;
  std::span<const SessionConstant> enum_constants;
  // If binding throws, this receives the relations that it has resolved, unless null.
  std::vector<BoundRelation>* relations_on_error = nullptr;
  // The result is not executed, so of the privileges it needs only USAGE on schemas.
  bool is_for_description = false;
};

// Binds SELECT, VALUES, INSERT, UPDATE or DELETE.
std::unique_ptr<BoundStatement> BindQuery(const ast::Query& query, const BindContext& context,
                                          const BindOptions& options = {});

// Decides what a standalone expression may contain, and how it is converted to its target type.
enum class ExpressionUsage : uint8_t {
  kDefault,          // No column. Assignment cast.
  kCheck,            // Boolean.
  kGenerated,        // Immutable. Assignment cast.
  kIndexKey,         // Immutable.
  kIndexPredicate,   // Immutable, Boolean.
  kTransform,        // ALTER COLUMN ... TYPE ... USING. Assignment cast.
  kCopyWhere,        // Boolean.
  kExecuteArgument,  // No column. Assignment cast.
};

// Returns a statement without a query, in which the ColumnId of each column of `table` is its index. `table`
// may be null, need not be in the catalog yet, and must outlive the result.
std::unique_ptr<BoundStatement> MakeExpressionStatement(const Table* table, const BindContext& context);

// Binds an expression without subqueries or aggregates, and appends it to statement.expressions. The ids of
// `table`'s columns start at `first_column`. The planner uses this on a query's statement, for index keys and
// predicates. `target_type` is for the usages with a cast; `column_name` names the target in an error.
struct ExpressionRequest {
  ExpressionUsage usage = ExpressionUsage::kCheck;
  const Table* table = nullptr;
  ColumnId first_column = 0;
  Type target_type;
  std::string_view column_name;
  const StatementVariables* variables = nullptr;
};
BoundExpression* BindExpression(const ast::Expression& expression, const ExpressionRequest& request,
                                const BindContext& context, BoundStatement& statement);
// The same, for text that the catalog stores.
BoundExpression* BindExpression(std::string_view text, const ExpressionRequest& request,
                                const BindContext& context, BoundStatement& statement);

// The value that INSERT gives to an omitted column: its sequence, its default or NULL, in the column's type.
BoundExpression* BindColumnDefault(const Column& column, const BindContext& context,
                                   BoundStatement& statement);

// For each column of `view`, whether INSERT and UPDATE can assign to it.
std::vector<bool> ListUpdatableColumns(const Table& view, BindContext context);

// Throws 42704 for an unknown type. Does not know serial.
Type BindTypeName(const ast::TypeName& name, const BindContext& context);

// The name that a select list gives to `expression`, such as "count" or "?column?".
std::string_view InferColumnName(const ast::Expression& expression);

}  // namespace tusker::sql
