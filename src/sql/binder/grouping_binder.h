#pragma once

#include "sql/binder/binder_part.h"

namespace tusker::sql {

// Binds GROUP BY, and rewrites the clauses that are evaluated after it.
class GroupingBinder : BinderPart {
 public:
  using BinderPart::BinderPart;

  void BindGroupBy(const ast::Query& syntax, BoundQuery& query);
  void ApplyGrouping(BoundQuery& query);

 private:
  void MoveSetCallToFrom(BoundQuery& query);
  BoundExpression* RewriteGrouped(BoundExpression* expression);
  void CheckGrouped(ColumnId id, int location, bool is_in_subquery);
};

}  // namespace tusker::sql
