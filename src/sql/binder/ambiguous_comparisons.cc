#include <algorithm>

#include "sql/binder/definition_rewriter.h"
#include "sql/catalog/syntax_walker.h"

namespace tusker::sql {
namespace {

using Syntax = ast::ExpressionKind;

bool HasAmbiguousLiteral(const ast::Expression& operand, const NameBindings& bindings) {
  if (operand.kind == Syntax::kRow)
    return std::ranges::any_of(operand.arguments,
                               [&](const auto* field) { return HasAmbiguousLiteral(*field, bindings); });
  const auto conversion = bindings.conversions.find(&operand);
  return operand.kind == Syntax::kString && conversion != bindings.conversions.end() &&
         conversion->second.is_ambiguous;
}

// The comparisons share their operands.
ast::Expression SplitComparison(const ast::Expression& node, memory::Arena& arena) {
  using Nodes = std::vector<ast::Expression*>;
  const auto make_node = [&](Syntax kind, Nodes arguments) {
    return arena.New<ast::Expression>(
        ast::Expression{.kind = kind, .arguments = *arena.New<Nodes>(std::move(arguments))});
  };
  const auto compare = [&](std::string_view name, size_t index) {
    ast::Expression* comparison = make_node(Syntax::kOperator, {node.arguments[0], node.arguments[index]});
    comparison->names = {arena.New<std::string_view>(name), 1};
    return comparison;
  };
  const auto make_range = [&](size_t lower, size_t upper) {
    return make_node(Syntax::kAnd, {compare(">=", lower), compare("<=", upper)});
  };
  Nodes alternatives;
  for (size_t index = 1; node.kind == Syntax::kIn && index < node.arguments.size(); ++index)
    alternatives.push_back(compare("=", index));
  if (node.kind != Syntax::kIn) alternatives.push_back(make_range(1, 2));
  if (node.kind == Syntax::kBetweenSymmetric) alternatives.push_back(make_range(2, 1));
  ast::Expression* result = make_node(Syntax::kOr, std::move(alternatives));
  return *(node.is_negated ? make_node(Syntax::kNot, {result}) : result);
}

}  // namespace

bool SplitAmbiguousComparisons(const BoundDefinition& definition, const RewriteOptions& options) {
  std::vector<ast::Expression*> nodes;
  SyntaxWalker walker;
  walker.visit_expression = [&](ast::Expression& node) {
    if ((node.kind == Syntax::kIn || node.kind == Syntax::kBetween ||
         node.kind == Syntax::kBetweenSymmetric) &&
        (HasAmbiguousLiteral(*node.arguments[0], definition.bindings) ||
         (node.kind == Syntax::kIn && options.splits_in_lists))) {
      nodes.push_back(&node);
    }
  };
  definition.Walk(walker);
  for (ast::Expression* node : nodes) *node = SplitComparison(*node, definition.arena);
  return !nodes.empty();
}

}  // namespace tusker::sql
