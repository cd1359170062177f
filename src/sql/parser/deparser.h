// Turns the syntax tree back into SQL text that parses to an equivalent tree.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

#include "sql/parser/ast_query.h"

namespace tusker::sql {

// Stored text keeps the identity of a called routine in a comment before its name: /*oid:16384*/public.f(1).
// The digits are the `text` of the kCall. They choose among the overloads of that name.
inline constexpr std::string_view kRoutineOidPrefix = "/*oid:";

// Operators are enclosed in parentheses, as pg_get_expr prints them: (a > 0).
std::string DeparseExpression(const ast::Expression& expression);
std::string DeparseQuery(const ast::Query& query);
std::string DeparseTypeName(const ast::TypeName& type);

// Calls `visit` for `expression` and each descendant, parents first. Does not enter subqueries. `visit` may
// change the node, for example to rename a column.
void VisitExpression(ast::Expression& expression, absl::FunctionRef<void(ast::Expression&)> visit);

// In stored text, this comment precedes a NULLIF that returns its first argument in the type of the
// comparison, as c96bea4 did. It becomes the node's `text`.
inline constexpr std::string_view kWideningNullIfPrefix = "/*widening*/";

// Removes kRoutineOidPrefix or kWideningNullIfPrefix, for text that a user sees.
inline void RemoveAnnotation(ast::Expression& node) {
  if (node.kind == ast::ExpressionKind::kCall || node.kind == ast::ExpressionKind::kNullIf) node.text = {};
}

}  // namespace tusker::sql
