// Starts the page reads that writing a row will need. For a buffer::MissScope.
#pragma once

#include <span>
#include <string_view>

#include "buffer/miss_scope.h"
#include "sql/table/write_program.h"

namespace tusker::sql {

// Skips indexes with an expression or a predicate, whose evaluation could park or fail.
void PrefetchIndexEntry(buffer::BufferPool& pool, const IndexProgram& index, std::string_view table_key,
                        std::span<const Value> row);
void PrefetchParent(buffer::BufferPool& pool, ExecutionContext& context, const Constraint& foreign_key,
                    std::span<const Value> row);

}  // namespace tusker::sql
