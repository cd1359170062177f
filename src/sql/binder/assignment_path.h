// Assignment to a part of a column: SET column[subscript].field = value. Internal: see binder.h.
#pragma once

#include "sql/binder/binder_part.h"

namespace tusker::sql {

class AssignmentPathBinder : BinderPart {
 public:
  using BinderPart::BinderPart;

  // Returns `container` with `value` stored in the part that `steps`, a suffix of assignment.subscripts,
  // selects. The result has not been checked against the container's domain.
  BoundExpression* AssignPart(const ast::Assignment& assignment, ast::ExpressionList steps,
                              BoundExpression* container, BoundExpression* value);

 private:
  // The new value of `part`, in `type`.
  BoundExpression* AssignRemainder(const ast::Assignment& assignment, ast::ExpressionList steps,
                                   BoundExpression* part, Type type, BoundExpression* value);
  BoundExpression* AssignField(const ast::Assignment& assignment, ast::ExpressionList steps,
                               BoundExpression* record, BoundExpression* value);
  BoundExpression* AssignElement(const ast::Assignment& assignment, ast::ExpressionList steps,
                                 BoundExpression* array, BoundExpression* value);
  BoundExpression* MakeSetter(const Function& function, const Expressions& arguments);
};

}  // namespace tusker::sql
