// Stores definitions as text, and keeps their meaning through schema changes. See binder/stored_definition.h.
#pragma once

#include <string>
#include <vector>

#include "sql/binder/stored_definition.h"
#include "sql/catalog/expression_references.h"
#include "sql/ddl/schema_change.h"

namespace tusker::sql {

struct StoredExpression {
  std::string text;
  Type type;
  std::vector<int> columns;  // Those that it reads, each once.
};

// Validates and normalizes an expression, and locks the objects that it uses. Its columns lose their
// qualifiers.
StoredExpression StoreExpression(const SchemaChange& change, const ast::Expression& expression,
                                 const ExpressionRequest& request);
// The same for the query of a view, or with a `routine` for the statements of its body.
CanonicalText StoreQueries(const SchemaChange& change, std::string_view text, const Routine* routine);
// Binds stored text again, after a column's type has changed. Returns the type of the result.
Type RebindExpression(const SchemaChange& change, std::string_view text, const ExpressionRequest& request);

// Sets the default of `column`, whose type is final. A null `expression` removes it.
void SetColumnDefault(const SchemaChange& change, Column& column, const ast::Expression* expression);

// Call these directly before storing a descriptor with other names, columns, labels or parameter defaults, or
// a new routine. They rewrite the definitions that it affects, which may include those of the object's stored
// descriptor.
void UpdateDefinitions(const SchemaChange& change, const Table& pending);
void UpdateDefinitions(const SchemaChange& change, const Routine& pending);
void UpdateDefinitions(const SchemaChange& change, const UserType& pending);
void UpdateDefinitions(const SchemaChange& change, const Schema& pending);
// For definitions that a change may affect, but that cannot be bound, so that the change can neither rewrite
// nor protect them. It could give a policy another meaning, so one of those is an error. Others get a
// warning.
void ReportUnboundDefinitions(const SchemaChange& change, std::span<const StoredDefinition> definitions);
// EditTable, for such an edit. `edit` runs twice.
void EditTableAndDefinitions(const SchemaChange& change, Oid table_oid, absl::FunctionRef<void(Table&)> edit);

// Call it before the column's type changes. The operands of the checks and indexes that read the column keep
// the types that they have now.
void FixOperandTypes(const SchemaChange& change, Oid table_oid, int column_index, Oid new_type);

}  // namespace tusker::sql
