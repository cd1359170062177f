#pragma once

#include "sql/binder/binder_part.h"

namespace tusker::sql {

// Binds operators, and the constructs that are defined in terms of them.
class OperatorBinder : BinderPart {
 public:
  using BinderPart::BinderPart;

  std::string_view GetUnqualifiedName(ast::NameList names, int location, std::string_view object_kind);
  ResolvedFunction FindOperator(std::string_view name, Oid left, Oid right, int location);
  BoundExpression* MakeOperator(std::string_view name, BoundExpression* left, BoundExpression* right,
                                int location);
  BoundExpression* MakeJunction(Kind kind, const Expressions& conditions);
  BoundExpression* MakeNot(BoundExpression* condition, bool is_negated = true);
  BoundExpression* MakeReusable(BoundExpression* operand, Bindings& bindings);
  BoundExpression* ApplyBindings(const Bindings& bindings, BoundExpression* body);
  BoundExpression* BindOperator(const ast::Expression& syntax);
  BoundExpression* BindBetween(const ast::Expression& syntax);
  BoundExpression* BindInList(const ast::Expression& syntax);
  BoundExpression* BindArrayComparison(const ast::Expression& syntax);
  BoundExpression* BindSubqueryComparison(const ast::Expression& syntax);

 private:
  ResolvedFunction FindPredicate(std::string_view name, Oid left, Oid right, int location);
  BoundExpression* MakeRowComparison(std::string_view name, const BoundExpression& left,
                                     const BoundExpression& right, int location);
  BoundExpression* MakeNullIf(const ast::Expression& syntax, BoundExpression* left, BoundExpression* right);
  BoundExpression* MakeDistinctTest(BoundExpression* left, BoundExpression* right, int location);
};

// Whether PostgreSQL has operators for this pair of types, so that it converts neither operand.
bool HaveCrossTypeOperators(Oid left, Oid right);

}  // namespace tusker::sql
