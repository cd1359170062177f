// What a plan assumes about the parameters and the data, in a form that each execution can check.
#pragma once

#include <functional>
#include <vector>

#include "sql/expression/compiled_expression.h"

namespace tusker::sql {

struct BoundFrom;
struct Index;

// A test of the parameters whose outcome shaped a plan, such as whether they imply the predicate of a partial
// index. The plan may run only with parameters that give the same outcome.
struct ParameterGuard {
  std::function<bool(EvaluationState&)> test;
  bool expected_outcome = false;

  // False if the test fails with an error.
  bool Evaluate(EvaluationState& state) const;
};

// A row count that depends on the parameters and the data, and that takes microseconds to measure again: the
// size of an index range, or a LIMIT. The plan is right whatever the count, but is good only between the
// limits.
struct CountEstimate {
  std::function<double(EvaluationState&)> measure;
  const BoundFrom* from = nullptr;  // Null for a LIMIT.
  const Index* index = nullptr;
  double planned_count = 0;
  double min_count = 0;
  double max_count = 0;

  bool Accepts(double count) const { return count >= min_count && count <= max_count; }

  // Zero if an expression fails, as the execution then will.
  double Evaluate(EvaluationState& state) const;
};

// Whether the value of `expression` is known before an execution: it reads no column, runs no statement and
// is not volatile.
bool IsKnownBeforeExecution(const BoundExpression& expression, bool has_parameter_values);

}  // namespace tusker::sql
