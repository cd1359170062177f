// Turns SQL text into the syntax tree. Thread-safe.
#pragma once

#include <cstddef>
#include <span>
#include <string_view>

#include "memory/accountant.h"
#include "memory/arena.h"
#include "sql/parser/ast_statement.h"

namespace tusker::sql {

// Longer text fails with 54000. The margin above 16 MiB leaves room for a statement around a 16 MiB value.
inline constexpr size_t kMaxStatementBytes = size_t{64} << 20;
// Deeper nesting of expressions and queries fails with 54001.
inline constexpr int kMaxNestingDepth = 4000;

// Returns the statements of `text`, of which there may be none. `text` must be valid UTF-8 and outlive the
// result. The grammar's temporary memory is reserved from `accountant`, unless that is null, so the call may
// park. Throws 42601 and the grammar's other errors, with `query_offset` set.
std::span<ast::Statement*> ParseStatements(std::string_view text, memory::Arena& arena,
                                           memory::Accountant* accountant = nullptr);

// These parse text that the catalog stores. The result does not point into `text`, and has no locations.
ast::Expression* ParseExpression(std::string_view text, memory::Arena& arena,
                                 memory::Accountant* accountant = nullptr);
ast::Query* ParseQuery(std::string_view text, memory::Arena& arena, memory::Accountant* accountant = nullptr);
ast::TypeName ParseTypeName(std::string_view text, memory::Arena& arena);

// What ParseStatements reserves for the grammar's temporary memory, and, for tests, what the grammar uses.
int64_t EstimateGrammarBytes(std::string_view text);
int64_t MeasureGrammarBytes(std::string_view text);

}  // namespace tusker::sql
