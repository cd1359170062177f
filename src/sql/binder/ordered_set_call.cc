#include "sql/binder/ordered_set_call.h"

#include <algorithm>

#include "common/error.h"
#include "sql/parser/deparser.h"
#include "sql/types/text.h"

namespace tusker::sql {

const ast::Expression& RewriteOrderedSetCall(const ast::Expression& call, memory::Arena& arena) {
  const std::string_view name = call.names.back();
  const bool has_clause = call.call != nullptr && call.call->is_within_group;
  if (has_clause && ContainsWord("rank dense_rank percent_rank cume_dist", name))
    ThrowNotSupported(fmt::format("the hypothetical-set aggregate {}", name));
  if (has_clause != ContainsWord("mode percentile_cont percentile_disc", name))
    ThrowError(sqlstate::kWrongObjectType, "{} {} WITHIN GROUP", name,
               has_clause ? "cannot have" : "requires");
  if (!has_clause) return call;
  if (call.call->over != nullptr) ThrowNotSupported("OVER for an ordered-set aggregate");
  if (call.call->order_by.size() != 1)
    ThrowError(sqlstate::kUndefinedFunction, "function {} takes one ORDER BY expression", name);
  for (ast::Expression* argument : call.arguments) {
    VisitExpression(*argument, [&](const ast::Expression& node) {
      if (node.kind == ast::ExpressionKind::kColumn ||
          (node.kind >= ast::ExpressionKind::kExists && node.kind <= ast::ExpressionKind::kAllSubquery))
        ThrowNotSupported(fmt::format("a column, variable or subquery as the fraction of {}", name));
    });
  }
  auto* rewritten = arena.New<ast::Expression>(call);
  rewritten->call = arena.New<ast::CallOptions>(*call.call);
  rewritten->call->is_within_group = false;
  rewritten->arguments = arena.NewArray<ast::Expression*>(call.arguments.size() + 1);
  *std::ranges::copy(call.arguments, rewritten->arguments.begin()).out = call.call->order_by[0].expression;
  return *rewritten;
}

}  // namespace tusker::sql
