// Turns the syntax tree back into SQL text that parses to an equivalent tree.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

#include "sql/parser/ast_query.h"

namespace tusker::sql {

// Operators are enclosed in parentheses, as pg_get_expr prints them: (a > 0).
std::string DeparseExpression(const ast::Expression& expression);
// `query` must not be or contain a data modification.
std::string DeparseQuery(const ast::Query& query);
std::string DeparseTypeName(const ast::TypeName& type);

// Calls `visit` for `expression` and each descendant, parents first. Does not enter subqueries. `visit` may
// change the node, for example to rename a column.
void VisitExpression(ast::Expression& expression, absl::FunctionRef<void(ast::Expression&)> visit);

}  // namespace tusker::sql
