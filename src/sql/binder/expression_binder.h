#pragma once

#include "sql/binder/binder_part.h"

namespace tusker::sql {

// Binds any expression. It hands names, operators and calls to their own parts.
class ExpressionBinder : BinderPart {
 public:
  using BinderPart::BinderPart;

  BoundExpression* Bind(const ast::Expression& syntax);
  BoundExpression* BindIn(Clause clause, const ast::Expression& syntax);
  BoundExpression* BindCondition(Clause clause, const ast::Expression* syntax, std::string_view construct);
  Expressions BindAll(ast::ExpressionList list);
  Expressions BindExpandingStars(ast::ExpressionList list);
  BoundExpression* MakeNullTest(BoundExpression* operand, bool is_negated);
  BoundExpression* BindRow(const ast::Expression& syntax);
  BoundExpression* ConvertSubscript(BoundExpression* subscript);
  BoundQuery* BindSubqueryBody(const ast::Expression& syntax);
  BoundExpression* MakeScalarSubquery(BoundQuery* query);
  void RejectSetCalls(const BoundExpression& expression, std::string_view construct);

 private:
  BoundExpression* BindByKind(const ast::Expression& syntax);
  BoundExpression* BindTest(const ast::Expression& syntax);
  BoundExpression* BindCase(const ast::Expression& syntax);
  BoundExpression* BindCast(const ast::Expression& syntax);
  BoundExpression* BindCollate(const ast::Expression& syntax);
  BoundExpression* BindArray(const ast::Expression& syntax, std::optional<Type> target);
  BoundExpression* BindSubscript(const ast::Expression& syntax);
  BoundExpression* BindSubquery(const ast::Expression& syntax);
};

}  // namespace tusker::sql
