// The SQL text of defaults, checks, generated columns and index expressions. It names columns without their
// table, and enums and sequences with their schema, so that it means the same in every session.
#pragma once

#include <string>
#include <vector>

#include "sql/catalog/expression_references.h"
#include "sql/ddl/schema_change.h"

namespace tusker::sql {

struct StoredExpression {
  std::string text;
  Type type;
  std::vector<int> columns;  // Those that it reads, each once.
};

// Binds `expression` to validate it, and locks the objects that it names.
StoredExpression StoreExpression(const SchemaChange& change, const ast::Expression& expression,
                                 const ExpressionRequest& request);
// Binds stored text again, after a column's type has changed. Returns the type of the result.
Type RebindExpression(const SchemaChange& change, std::string_view text, const ExpressionRequest& request);

// Sets the default of `column`, whose type is final. A null `expression` removes it.
void SetColumnDefault(const SchemaChange& change, Column& column, const ast::Expression* expression);

// Calls `visit` with each stored expression of `table`.
void VisitStoredExpressions(Table& table, absl::FunctionRef<void(std::string& text)> visit);

void RenameColumnInExpressions(Table& table, std::string_view old_name, std::string_view new_name);

// Updates the expressions of all tables after enums or relations were renamed or moved. `before` is the
// catalog in which their text is still valid.
void UpdateObjectNamesInExpressions(const SchemaChange& change, const CatalogSnapshot& before);

}  // namespace tusker::sql
