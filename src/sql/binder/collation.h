#pragma once

#include "sql/binder/bound_statement.h"

namespace tusker::sql {

// Whether an operation on `operands` has a collation such as "C", by PostgreSQL's rules of derivation.
bool HasAsciiCollation(const BoundStatement& statement, std::span<BoundExpression* const> operands);

// Returns `function`, or its variant for the collation of `operands`.
const Function* ApplyCollation(const BoundStatement& statement, const Function* function,
                               std::span<BoundExpression* const> operands);

}  // namespace tusker::sql
