#pragma once

#include "sql/binder/binder_part.h"

namespace tusker::sql {

// Binds calls of scalar functions, aggregates and set-returning functions.
class CallBinder : BinderPart {
 public:
  using BinderPart::BinderPart;

  // JDBC passes a parameter of type void for each output. As in PostgreSQL, a function's call loses it, and
  // in CALL it takes the type of the procedure's parameter.
  const ast::Expression& DropVoidParameters(const ast::Expression& syntax);
  BoundExpression* BindCall(const ast::Expression& written_syntax);
  BoundExpression* BindValueFunction(const ast::Expression& syntax);
  Expressions BindCallArguments(std::string_view name, const ast::Expression& syntax);
  ResolvedCall ResolveCall(std::string_view name, Expressions arguments, int location);
  BoundExpression* MakeCall(std::string_view name, Expressions arguments, int location = -1);
  BoundSetCall AddSetCallColumns(const ResolvedCall& call, ColumnRole role, const BoundFrom* from);
  std::span<BoundSortKey> BindSortKeys(std::span<const ast::SortKey> keys);

 private:
  BoundExpression* BindResolvedCall(const ast::Expression& syntax, ResolvedCall call);
  BoundExpression* MakeScalarCall(const ResolvedCall& call);
  BoundExpression* BindAggregate(const ast::Expression& syntax, ResolvedCall call);
  BoundExpression* BindSetCall(const ast::Expression& syntax, const ResolvedCall& call);
};

}  // namespace tusker::sql
