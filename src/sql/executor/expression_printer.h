#pragma once

#include <span>
#include <string>

#include "sql/binder/bound_statement.h"
#include "sql/types/type_context.h"

namespace tusker::sql {

// Writes the expressions of a plan as SQL-like text, for EXPLAIN.
class ExpressionPrinter {
 public:
  // Literals are shown with their values in `parameters`.
  ExpressionPrinter(const BoundStatement& statement, TypeContext& context, std::span<const Value> parameters);

  std::string Print(const BoundExpression& expression) const;
  std::string PrintColumn(ColumnId column) const;

 private:
  std::string PrintValue(Type type, Value value) const;
  std::string Join(std::span<BoundExpression* const> expressions, std::string_view separator) const;
  std::string PrintFunction(const BoundExpression& call) const;
  std::string PrintCase(const BoundExpression& expression) const;

  const BoundStatement& statement_;
  TypeContext& context_;
  std::span<const Value> parameters_;
  bool qualifies_columns_ = false;  // The statement has several FROM items.
};

}  // namespace tusker::sql
