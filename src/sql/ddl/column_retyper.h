#pragma once

#include "sql/ddl/schema_change.h"

namespace tusker::sql {

// Runs all ALTER COLUMN ... TYPE actions of one statement together, in at most one rewrite. Every USING
// expression reads the row as it was before the statement, and constraints are checked on the final row only.
class ColumnRetyper {
 public:
  // `original` is the table before any action of the statement.
  ColumnRetyper(const SchemaChange& change, TablePointer original)
      : change_(change), original_(std::move(original)) {}

  // Call it before any action runs.
  void AddAction(const ast::AlterTableAction& action);
  // Call it after the actions that drop something, and before the others.
  void Apply();

 private:
  struct Retyping {
    const ast::AlterTableAction* action;
    Type type;
    const BoundExpression* transform;
  };

  const SchemaChange& change_;
  const TablePointer original_;
  std::unique_ptr<BoundStatement> statement_;  // Owns the transforms.
  std::vector<Retyping> retypings_;
};

}  // namespace tusker::sql
