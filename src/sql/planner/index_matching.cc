#include "sql/planner/index_matching.h"

#include <algorithm>

#include "io/fiber.h"
#include "sql/expression/expression_compiler.h"
#include "sql/functions/function.h"
#include "sql/planner/expression_analysis.h"
#include "sql/types/array.h"
#include "sql/types/compare.h"
#include "sql/types/key.h"

namespace tusker::sql {
namespace {

using Kind = ExpressionKind;
using ExpressionPairs = std::vector<std::pair<BoundExpression*, BoundExpression*>>;

// A stable function, such as current_setting, could change its result between the guard and the execution.
bool HasOnlyImmutableCalls(const BoundExpression& expression) {
  return !ContainsExpression(expression, [](const BoundExpression& node) {
    return IsSubquery(node) ||
           (node.function != nullptr && node.function->volatility != Volatility::kImmutable) ||
           (node.function != nullptr && node.function->routine != nullptr);
  });
}

bool CanGuard(const PlanningContext& context, const BoundExpression& expression) {
  return context.IsKnown(expression) && HasOnlyImmutableCalls(expression);
}

bool Memoize(PlanningContext::Outcomes& outcomes, const BoundExpression* expression,
             const BoundExpression* pattern, absl::FunctionRef<bool()> compute) {
  if (const auto known = outcomes.find({expression, pattern}); known != outcomes.end()) return known->second;
  const bool outcome = compute();
  return outcomes[{expression, pattern}] = outcome;
}

// Compares everything but the values of the pattern's constants, which it appends to `pairs`.
bool HasSameShape(const PlanningContext& context, BoundExpression* expression, BoundExpression* pattern,
                  ExpressionPairs& pairs) {
  io::CheckStackDepth();
  expression = StripCasts(expression);
  pattern = StripCasts(pattern);
  if (pattern->kind == Kind::kConstant) {
    pairs.emplace_back(expression, pattern);
    return GetRepresentation(expression->type.oid) == GetRepresentation(pattern->type.oid) &&
           CanGuard(context, *expression);
  }
  if (expression->kind != pattern->kind || !IsSameFunction(expression->function, pattern->function) ||
      expression->arguments.size() != pattern->arguments.size()) {
    return false;
  }
  if (expression->kind == Kind::kColumn) return expression->index == pattern->index;
  if (expression->type != pattern->type || expression->kind == Kind::kVariable) return false;
  for (size_t index = 0; index < expression->arguments.size(); ++index) {
    if (!HasSameShape(context, expression->arguments[index], pattern->arguments[index], pairs)) return false;
  }
  return true;
}

// A condition that holds exactly if `subject` is, or with `is_negated` is not, one of a few values.
struct MembershipTest {
  BoundExpression* subject;
  ExpressionList values;
  bool is_negated = false;
  bool is_array = false;      // The values are the elements of values[0].
  bool matches_null = false;  // IS NULL. It is never negated.
};

std::optional<MembershipTest> MatchMembershipTest(PlanningContext& context, BoundExpression* condition) {
  const std::span<BoundExpression*> arguments = condition->arguments;
  const Comparison comparison =
      condition->function != nullptr ? condition->function->comparison : Comparison::kNone;
  const auto make_boolean_test = [&](BoundExpression* subject, bool value) {
    return MembershipTest{subject, {MakeConstant(context.arena, oid::kBool, Value::FromBool(value))}};
  };
  switch (condition->kind) {
    case Kind::kColumn:
      return make_boolean_test(condition, true);
    case Kind::kNot:
    case Kind::kIsFalse: {
      if (arguments[0]->kind == Kind::kColumn) return make_boolean_test(arguments[0], false);
      io::CheckStackDepth();
      std::optional<MembershipTest> test = MatchMembershipTest(context, arguments[0]);
      if (!test || test->matches_null || arguments[0]->kind == Kind::kIsFalse) return std::nullopt;
      test->is_negated = !test->is_negated;
      return test;
    }
    case Kind::kIsNull:
      return MembershipTest{.subject = arguments[0],
                            .values = {MakeConstant(context.arena, arguments[0]->type, {})},
                            .matches_null = true};
    case Kind::kFunction: {
      if (comparison != Comparison::kEqual && comparison != Comparison::kNotEqual) return std::nullopt;
      const size_t value_index = IsRowIndependent(*arguments[0]) ? 0 : 1;
      return MembershipTest{
          arguments[1 - value_index], {arguments[value_index]}, comparison == Comparison::kNotEqual};
    }
    case Kind::kInList:
    case Kind::kAnyArray:
    case Kind::kAllArray: {
      const bool is_negated = condition->kind == Kind::kAllArray;
      if (comparison != (is_negated ? Comparison::kNotEqual : Comparison::kEqual)) return std::nullopt;
      return MembershipTest{arguments[0],
                            {arguments.begin() + 1, arguments.end()},
                            is_negated,
                            condition->kind != Kind::kInList};
    }
    default:
      return std::nullopt;
  }
}

// Returns a copy of `expression` that reads column 0 in place of each part for which `is_subject` holds, or
// null if it reads any other column.
BoundExpression* IsolateSubject(memory::Arena& arena, BoundExpression* expression,
                                absl::FunctionRef<bool(BoundExpression*)> is_subject) {
  io::CheckStackDepth();
  if (IsRowIndependent(*expression)) return expression;
  if (is_subject(expression)) return MakeColumn(arena, expression->type, 0);
  if (expression->arguments.empty()) return nullptr;
  auto* copy = arena.New<BoundExpression>(*expression);
  copy->arguments = arena.NewArray<BoundExpression*>(expression->arguments.size());
  for (size_t index = 0; index < copy->arguments.size(); ++index) {
    copy->arguments[index] = IsolateSubject(arena, expression->arguments[index], is_subject);
    if (copy->arguments[index] == nullptr) return nullptr;
  }
  return copy;
}

// Whether `test` has the same result for all values of its column that are equal, as 1.0 and 1.00 are.
bool RespectsEquality(BoundExpression* test, Representation representation) {
  if (IsKeyDecodable(representation)) return true;
  return CountRowCalls(*test) == 0 && !ContainsExpression(*test, [](const BoundExpression& node) {
           return node.function != nullptr && node.function->comparison == Comparison::kNone;
         });
}

// Whether the truth of `test`, from IsolateSubject, is `expected` for each value of `members`. `input` is the
// one of the two that comes from the query.
bool HasOutcomeForMembers(PlanningContext& context, BoundExpression* test, bool expected,
                          const MembershipTest& members, const BoundExpression& input) {
  const auto is_unknown_parameter = [&](const BoundExpression& node) {
    return node.kind == Kind::kParameter && !context.IsKnown(node);
  };
  if (test == nullptr || !HasOnlyImmutableCalls(*test) || ContainsExpression(*test, is_unknown_parameter) ||
      !RespectsEquality(test, GetRepresentation(members.subject->type.oid)))
    return false;
  const auto values = context.arena.NewArray<const CompiledExpression*>(members.values.size());
  for (size_t index = 0; index < values.size(); ++index) {
    if (!CanGuard(context, *members.values[index])) return false;
    values[index] = CompileExpression(*members.values[index], context.arena);
  }
  return context.TestParameters(
      input, [values, expected, is_array = members.is_array, matches_null = members.matches_null,
              is_negated = members.is_negated,
              compiled = CompileExpression(*test, context.arena)](EvaluationState& state) {
        const auto has_outcome = [&](Value value) {
          EvaluationState row_state{state.functions, state.arena, &value, state.parameters};
          return compiled->Evaluate(row_state).IsTrue() == expected;
        };
        const auto check_member = [&](Value value) {
          // A NULL among the values makes NOT IN reject every row, and adds no row to IN.
          return value.IsNull() && !matches_null ? !is_negated : has_outcome(value);
        };
        if (is_negated && !has_outcome(Value::Null())) return false;
        return std::all_of(values.begin(), values.end(), [&](const CompiledExpression* expression) {
          const Value value = expression->Evaluate(state);
          if (!is_array || value.IsNull()) return check_member(value);
          const std::span<Value> elements = ArrayView(value).GetElements(*state.arena);
          return std::all_of(elements.begin(), elements.end(), check_member);
        });
      });
}

bool IsLowerBound(Comparison comparison) {
  return comparison == Comparison::kGreater || comparison == Comparison::kGreaterOrEqual;
}

bool ImpliesBound(PlanningContext& context, const ColumnComparison& condition,
                  const ColumnComparison& predicate) {
  const bool is_upper = IsUpperBound(predicate.comparison) && IsUpperBound(condition.comparison);
  const bool is_lower = IsLowerBound(predicate.comparison) && IsLowerBound(condition.comparison);
  const Value limit = FindKnownValue(predicate.operand).value_or(Value());
  if ((!is_upper && !is_lower) || limit.IsNull() || !CanGuard(context, *condition.operand) ||
      !MatchesIndexExpression(context, condition.subject, predicate.subject))
    return false;
  const auto is_exclusive = [](Comparison comparison) {
    return comparison == Comparison::kLess || comparison == Comparison::kGreater;
  };
  return context.TestParameters(
      *condition.operand,
      [limit, is_upper, representation = GetRepresentation(condition.subject->type.oid),
       accepts_limit = is_exclusive(condition.comparison) || !is_exclusive(predicate.comparison),
       operand = CompileExpression(*condition.operand, context.arena)](EvaluationState& state) {
        const Value value = operand->Evaluate(state);
        if (value.IsNull()) return true;
        const int order = CompareValues(representation, value, limit);
        return order == 0 ? accepts_limit : (order < 0) == is_upper;
      });
}

// `condition` is neither an AND nor an OR.
bool ImpliesSimplePredicate(PlanningContext& context, BoundExpression* condition,
                            BoundExpression* predicate) {
  ColumnSet columns;
  columns.AddColumnsOf(*predicate);
  if (!columns.IsUsedBy(*condition)) return false;
  if (predicate->kind == Kind::kIsNotNull && predicate->arguments[0]->kind == Kind::kColumn)
    return RejectsNulls(*condition, columns);

  if (const std::optional<MembershipTest> allowed = MatchMembershipTest(context, condition);
      allowed && !allowed->is_negated) {
    BoundExpression* test = IsolateSubject(context.arena, predicate, [&](BoundExpression* part) {
      return MatchesIndexExpression(context, allowed->subject, part);
    });
    return HasOutcomeForMembers(context, test, true, *allowed, *condition);
  }
  const std::optional<MembershipTest> excluded =
      predicate->kind == Kind::kIsNotNull
          ? MembershipTest{.subject = predicate->arguments[0], .is_negated = true}
          : MatchMembershipTest(context, predicate);
  if (excluded && excluded->is_negated) {
    BoundExpression* test = IsolateSubject(context.arena, condition, [&](BoundExpression* part) {
      return MatchesIndexExpression(context, part, excluded->subject);
    });
    return HasOutcomeForMembers(context, test, false, *excluded, *condition);
  }
  const std::optional<ColumnComparison> bound = MatchComparison(condition, columns);
  const std::optional<ColumnComparison> limit = MatchComparison(predicate, columns);
  return bound && limit && ImpliesBound(context, *bound, *limit);
}

}  // namespace

bool MatchesIndexExpression(PlanningContext& context, BoundExpression* expression, BoundExpression* pattern) {
  ExpressionPairs pairs;
  if (!HasSameShape(context, expression, pattern, pairs)) return false;
  return std::all_of(pairs.begin(), pairs.end(), [&](const auto& pair) {
    return Memoize(context.constant_matches, pair.first, pair.second, [&] {
      return context.TestParameters(*pair.first, [value = CompileExpression(*pair.first, context.arena),
                                                  constant = pair.second](EvaluationState& state) {
        return AreValuesIdentical(constant->type.oid, value->Evaluate(state), constant->value);
      });
    });
  });
}

bool ImpliesPredicate(PlanningContext& context, BoundExpression* condition, BoundExpression* predicate) {
  io::CheckStackDepth();
  const auto is_implied = [&](BoundExpression* part) { return ImpliesPredicate(context, condition, part); };
  const auto implies = [&](BoundExpression* part) { return ImpliesPredicate(context, part, predicate); };
  const std::span<BoundExpression*> conditions = condition->arguments;
  const std::span<BoundExpression*> predicates = predicate->arguments;
  if (predicate->kind == Kind::kAnd || predicate->kind == Kind::kIsTrue)
    return std::all_of(predicates.begin(), predicates.end(), is_implied);
  if (condition->kind == Kind::kOr) return std::all_of(conditions.begin(), conditions.end(), implies);
  if (predicate->kind == Kind::kOr && std::any_of(predicates.begin(), predicates.end(), is_implied))
    return true;
  if (condition->kind == Kind::kAnd || condition->kind == Kind::kIsTrue)
    return std::any_of(conditions.begin(), conditions.end(), implies);
  // The test of the values comes first, because its guard accepts more parameters than that of an exact
  // match.
  return Memoize(context.implications, condition, predicate, [&] {
    return ImpliesSimplePredicate(context, condition, predicate) ||
           MatchesIndexExpression(context, condition, predicate);
  });
}

}  // namespace tusker::sql
