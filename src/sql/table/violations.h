// The errors of constraint violations, worded as PostgreSQL words them.
#pragma once

#include <span>
#include <string>

#include "common/error.h"
#include "sql/table/write_program.h"

namespace tusker::sql {

// Fills in the fields that name the table and the constraint.
Error MakeConstraintError(ExecutionContext& context, SqlState state, const Table& table,
                          std::string_view constraint_name, std::string message, std::string detail = {});

// "Key (a, b)=(1, 2)". `values` is parallel to `columns`.
std::string DescribeKey(ExecutionContext& context, const Table& table, std::span<const int> columns,
                        std::span<const Value> values);
std::string DescribeIndexKey(ExecutionContext& context, const Table& table, const IndexProgram& program,
                             std::span<const Value> row);

[[noreturn]] void ThrowNotNullViolation(ExecutionContext& context, const Table& table, int column_index,
                                        std::span<const Value> row);
[[noreturn]] void ThrowCheckViolation(ExecutionContext& context, const Table& table,
                                      const Constraint& constraint, std::span<const Value> row);
[[noreturn]] void ThrowUniqueViolation(ExecutionContext& context, const Table& table,
                                       const IndexProgram& program, std::span<const Value> row);

// Throws 27000.
[[noreturn]] void ThrowTriggeredDataChange();

Error MakeExclusionViolation(ExecutionContext& context, const Table& table, const Index& index,
                             std::span<const Value> keys, std::span<const Value> existing_keys);

}  // namespace tusker::sql
