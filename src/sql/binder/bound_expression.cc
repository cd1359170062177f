#include "sql/binder/bound_expression.h"

#include <algorithm>
#include <vector>

#include "io/fiber.h"
#include "sql/binder/binder_part.h"
#include "sql/functions/routine_signature.h"
#include "sql/types/compare.h"

namespace tusker::sql {
namespace {

// Stricter than SQL's equality: 1.0 and 1.00 differ.
class ExpressionComparison {
 public:
  using Equivalence = absl::FunctionRef<bool(const BoundExpression&, const BoundExpression&)>;

  explicit ExpressionComparison(Equivalence is_equivalent) : is_equivalent_(is_equivalent) {}

  bool Compare(const BoundExpression& left, const BoundExpression& right) {
    if (&left == &right) return true;
    if (left.kind != right.kind || left.type != right.type ||
        !IsSameFunction(left.function, right.function) || left.arguments.size() != right.arguments.size() ||
        !ComparePayload(left, right)) {
      return false;
    }
    if (!left.arguments.empty()) io::CheckStackDepth();
    for (size_t index = 0; index < left.arguments.size(); ++index) {
      if (!Compare(*left.arguments[index], *right.arguments[index])) return false;
    }
    return true;
  }

 private:
  bool ComparePayload(const BoundExpression& left, const BoundExpression& right) {
    const std::pair variables(left.index, right.index);
    switch (left.kind) {
      case ExpressionKind::kConstant:
        return AreValuesIdentical(left.type.oid, left.value, right.value) &&
               (!(left.is_literal || right.is_literal) || is_equivalent_(left, right));
      case ExpressionKind::kParameter:
        return left.index == right.index ||
               (left.is_literal && right.is_literal &&
                AreValuesIdentical(left.type.oid, left.value, right.value) && is_equivalent_(left, right));
      case ExpressionKind::kColumn:
        return left.index == right.index;
      case ExpressionKind::kCast:  // Explicitness matters only for how a typmod is applied.
        return left.type.typmod < 0 || left.is_explicit == right.is_explicit;
      case ExpressionKind::kLet:
        variables_.push_back(variables);
        return true;
      case ExpressionKind::kVariable:
        return left.index == right.index || std::count(variables_.begin(), variables_.end(), variables) > 0;
      case ExpressionKind::kRow:
        return std::equal(left.field_names, left.field_names + left.arguments.size(), right.field_names);
      default:
        return left.subquery == right.subquery || is_equivalent_(left, right);
    }
  }

  Equivalence is_equivalent_;
  std::vector<std::pair<uint32_t, uint32_t>> variables_;  // Those that corresponding kLet nodes define.
};

}  // namespace

BoundExpression* MakeConstant(memory::Arena& arena, Type type, Value value) {
  return arena.New<BoundExpression>(BoundExpression{.type = type, .value = value});
}

BoundExpression* MakeColumn(memory::Arena& arena, Type type, ColumnId id) {
  return arena.New<BoundExpression>(
      BoundExpression{.kind = ExpressionKind::kColumn, .index = id, .type = type});
}

BoundExpression* MakeExpression(memory::Arena& arena, ExpressionKind kind, Type type,
                                std::span<BoundExpression* const> arguments) {
  auto* expression = arena.New<BoundExpression>(BoundExpression{.kind = kind, .type = type});
  expression->arguments = arena.NewArray<BoundExpression*>(arguments.size());
  std::copy(arguments.begin(), arguments.end(), expression->arguments.begin());
  return expression;
}

BoundExpression* MakeConjunction(memory::Arena& arena, std::span<BoundExpression* const> conditions) {
  std::vector<BoundExpression*> terms;
  for (BoundExpression* condition : conditions) {
    if (condition == nullptr) continue;
    if (condition->kind == ExpressionKind::kAnd) {
      terms.insert(terms.end(), condition->arguments.begin(), condition->arguments.end());
    } else {
      terms.push_back(condition);
    }
  }
  if (terms.size() <= 1) return terms.empty() ? nullptr : terms[0];
  return MakeExpression(arena, ExpressionKind::kAnd, oid::kBool, terms);
}

bool CompareExpressions(const BoundExpression& left, const BoundExpression& right,
                        ExpressionComparison::Equivalence is_equivalent) {
  return ExpressionComparison(is_equivalent).Compare(left, right);
}

bool IsSameFunction(const Function* left, const Function* right) {
  return left == right || (left != nullptr && right != nullptr && left->routine != nullptr &&
                           right->routine != nullptr && left->routine->oid == right->routine->oid &&
                           left->routine->has_ascii_collation == right->routine->has_ascii_collation);
}

bool IsSameExpression(const BoundExpression& left, const BoundExpression& right) {
  return CompareExpressions(left, right,
                            [](const BoundExpression&, const BoundExpression&) { return false; });
}

bool ContainsExpression(const BoundExpression& expression,
                        absl::FunctionRef<bool(const BoundExpression&)> predicate) {
  if (predicate(expression)) return true;
  if (!expression.arguments.empty()) io::CheckStackDepth();
  return std::any_of(
      expression.arguments.begin(), expression.arguments.end(),
      [&](const BoundExpression* argument) { return ContainsExpression(*argument, predicate); });
}

void VisitColumns(const BoundExpression& expression, absl::FunctionRef<void(ColumnId)> visit) {
  ContainsExpression(expression, [&](const BoundExpression& node) {
    if (node.kind == ExpressionKind::kColumn) visit(node.index);
    if (node.subquery != nullptr) {
      for (const ColumnId id : node.subquery->outer_columns) visit(id);
    }
    return false;
  });
}

bool IsVolatile(const BoundExpression& expression) {
  return ContainsExpression(expression, [](const BoundExpression& node) {
    return (node.function != nullptr && node.function->volatility == Volatility::kVolatile) ||
           (node.subquery != nullptr && IsVolatile(*node.subquery));
  });
}

}  // namespace tusker::sql
