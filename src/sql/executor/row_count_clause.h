// The values of LIMIT and OFFSET.
#pragma once

#include <limits>

#include "common/error.h"
#include "sql/executor/operator.h"

namespace tusker::sql {

struct RowCountClause {
  static constexpr int64_t kAllRows = std::numeric_limits<int64_t>::max();

  int64_t offset = 0;
  int64_t limit = kAllRows;
};

inline RowCountClause EvaluateRowCountClause(ExecutionState& state, const PlanExpression& offset,
                                             const PlanExpression& limit) {
  OperatorArena arena(state);
  const auto evaluate = [&](const PlanExpression& expression, int64_t default_count) {
    const Value value = expression.compiled != nullptr ? state.Evaluate(expression, arena) : Value();
    return value.IsNull() ? default_count : value.GetInteger();
  };
  const RowCountClause clause{evaluate(offset, 0), evaluate(limit, RowCountClause::kAllRows)};
  if (clause.offset < 0)
    ThrowError(sqlstate::kInvalidRowCountInResultOffsetClause, "OFFSET must not be negative");
  if (clause.limit < 0) ThrowError(sqlstate::kInvalidRowCountInLimitClause, "LIMIT must not be negative");
  return clause;
}

}  // namespace tusker::sql
