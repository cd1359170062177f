#pragma once

#include "sql/binder/bound_statement.h"

namespace tusker::sql {

// Whether `type` is name or its array. Their own collation is "C".
bool IsNameType(Oid type);

// For COLLATE `name` on a value of `type`. Throws 42804 or 42704.
CollationKind ResolveCollateClause(std::string_view name, Oid type);

// Whether an operation on `operands` has a collation such as "C", by PostgreSQL's rules of derivation.
bool HasAsciiCollation(const BoundStatement& statement, std::span<BoundExpression* const> operands);

// Whether it has the default collation. An operation without a collatable operand has neither.
bool HasDefaultCollation(const BoundStatement& statement, std::span<BoundExpression* const> operands);

// Whether the column of a call in FROM, or of a set, has a collation such as "C".
bool HasAsciiResult(const BoundStatement& statement, const Function& function, Oid result_type,
                    std::span<BoundExpression* const> arguments);

// Returns `function`, or its variant for the collation of `operands`.
const Function* ApplyCollation(const BoundStatement& statement, const Function* function,
                               std::span<BoundExpression* const> operands);

}  // namespace tusker::sql
