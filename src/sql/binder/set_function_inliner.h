#pragma once

#include "sql/binder/binder_part.h"
#include "sql/catalog/routine.h"

namespace tusker::sql {

// Replaces the calls of set-returning SQL functions in FROM by their bodies, where PostgreSQL does. Only
// statements that lock rows need that: at READ COMMITTED, a changed row keeps the rows that the body's tables
// had given it, and the body's conditions are evaluated again.
class SetFunctionInliner : BinderPart {
 public:
  using BinderPart::BinderPart;

  // For each kFunctions item of the current scope.
  void AddCandidate(BoundFrom& item);
  // Once the statement is bound, so that the items count as functions for locking clauses and whole rows.
  void InlineCalls(SearchPath session_search_path);
  // For $n or parameter.field in the body that is being bound. Otherwise returns null.
  BoundExpression* BindParameter(const ast::Expression& syntax);
  bool IsBindingStandardBody() const { return is_binding_standard_body_; }

 private:
  bool CanInline(const Routine& routine, const BoundSetCall& call);
  BoundQuery* BindBody(const Routine& routine, const BoundFrom& item);
  bool ConvertOutputs(BoundQuery& body, const BoundFrom& item);

  std::vector<BoundFrom*> candidates_;
  std::span<VisibleColumn> parameters_;  // Of the body that is being bound.
  bool is_binding_standard_body_ = false;
};

}  // namespace tusker::sql
