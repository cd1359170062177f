#pragma once

#include "memory/arena.h"
#include "sql/parser/ast_expression.h"

namespace tusker::sql {

// Turns f(a) WITHIN GROUP (ORDER BY b) into the ordinary aggregate f(a, b ORDER BY b), and returns any other
// call of a built-in function as it is. Throws 42809 if the function and the syntax do not go together.
const ast::Expression& RewriteOrderedSetCall(const ast::Expression& call, memory::Arena& arena);

}  // namespace tusker::sql
