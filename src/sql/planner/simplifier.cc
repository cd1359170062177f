#include "sql/planner/simplifier.h"

#include "common/error.h"
#include "io/fiber.h"
#include "sql/expression/expression_compiler.h"
#include "sql/functions/cast.h"
#include "sql/planner/postgresql_pull_up.h"
#include "sql/planner/query_planner.h"

namespace tusker::sql {
namespace {

// A larger result is computed by each execution instead of being kept in the plan.
constexpr size_t kMaxFoldedBytes = 4096;
// A kLet whose value has at most this many nodes is expanded, so that BETWEEN can use an index.
constexpr int kMaxInlinedNodeCount = 8;

BoundExpression* CopyWithArguments(memory::Arena& arena, const BoundExpression& expression,
                                   const ExpressionList& arguments) {
  auto* copy = arena.New<BoundExpression>(expression);
  copy->arguments = arena.NewArray<BoundExpression*>(arguments.size());
  std::copy(arguments.begin(), arguments.end(), copy->arguments.begin());
  return copy;
}

bool IsImmutable(const Function* function) {
  return function == nullptr || function->volatility == Volatility::kImmutable;
}

bool IsNullConstant(const BoundExpression* expression) {
  return expression->kind == ExpressionKind::kConstant && expression->value.IsNull();
}

// The text of a float depends on extra_float_digits, which differs among the sessions that share a plan.
// That of a record depends on every output setting, but FindCast calls the cast of an array of them
// immutable.
bool MayFormatFloatOrRecord(const BoundExpression& expression) {
  const auto get_scalar_type = [](Oid type) { return IsArrayType(type) ? GetElementType(type) : type; };
  const Oid result_type = get_scalar_type(expression.type.oid);
  return (GetTypeCategory(result_type) == 'S' || result_type == oid::kJson || result_type == oid::kJsonb) &&
         std::ranges::any_of(expression.arguments, [&](const BoundExpression* argument) {
           const Oid type = get_scalar_type(argument->type.oid);
           return type == oid::kFloat4 || type == oid::kFloat8 || IsRowType(type);
         });
}

bool IsFoldable(const BoundExpression& expression) {
  for (const BoundExpression* argument : expression.arguments) {
    if (argument->kind != ExpressionKind::kConstant) return false;
  }
  if (MayFormatFloatOrRecord(expression)) return false;
  // A recursive routine would be planned again while it is being planned.
  if (expression.function != nullptr && expression.function->routine != nullptr) return false;
  if (expression.kind != ExpressionKind::kCast) return IsImmutable(expression.function);
  const std::optional<Cast> cast =
      FindCast(expression.arguments[0]->type, expression.type, CastContext::kExplicit);
  return IsImmutable(cast->conversion) && IsImmutable(cast->typmod_coercion);
}

bool IsCheapToRepeat(const BoundExpression& expression) {
  int node_count = 0;
  return !ContainsExpression(expression, [&](const BoundExpression& node) {
    return ++node_count > kMaxInlinedNodeCount || IsSubquery(node);
  }) && !IsVolatile(expression);
}

class Simplifier {
 public:
  explicit Simplifier(PlanningContext& context) : context_(context) {}

  BoundExpression* Visit(BoundExpression* expression) {
    io::CheckStackDepth();
    switch (expression->kind) {
      case ExpressionKind::kConstant:
      case ExpressionKind::kParameter:
        return expression;
      case ExpressionKind::kColumn:
        return VisitColumn(expression);
      case ExpressionKind::kVariable: {
        const auto value = inlined_variables_.find(expression->index);
        return value == inlined_variables_.end() ? expression : value->second;
      }
      case ExpressionKind::kLet:
        return VisitLet(*expression);
      case ExpressionKind::kAnd:
      case ExpressionKind::kOr:
        return VisitConnective(*expression);
      default:
        break;
    }
    ExpressionList arguments;
    for (BoundExpression* argument : expression->arguments) arguments.push_back(Visit(argument));
    if (IsSubquery(*expression)) return VisitSubquery(*expression, arguments);
    if (expression->kind == ExpressionKind::kFunction && expression->function->is_strict &&
        std::any_of(arguments.begin(), arguments.end(), IsNullConstant)) {
      return MakeConstant(context_.arena, expression->type, Value::Null());
    }
    if (expression->kind == ExpressionKind::kNot) {
      if (BoundExpression* negation = TryNegate(*arguments[0])) return negation;
    }
    if (!std::equal(arguments.begin(), arguments.end(), expression->arguments.begin())) {
      expression = CopyWithArguments(context_.arena, *expression, arguments);
    }
    return IsFoldable(*expression) ? Fold(expression) : expression;
  }

 private:
  BoundExpression* VisitColumn(BoundExpression* column) {
    const auto substitution = context_.substitutions.find(column->index);
    if (substitution == context_.substitutions.end()) return column;
    if (substitution->second.is_simplified) return substitution->second.expression;
    BoundExpression* result = Visit(substitution->second.expression);
    context_.substitutions[column->index] = {result, true};
    return result;
  }

  BoundExpression* VisitLet(const BoundExpression& let) {
    BoundExpression* value = Visit(let.arguments[0]);
    if (!IsCheapToRepeat(*value))
      return CopyWithArguments(context_.arena, let, {value, Visit(let.arguments[1])});
    inlined_variables_[let.index] = value;
    return Visit(let.arguments[1]);
  }

  BoundExpression* VisitConnective(const BoundExpression& connective) {
    const bool deciding_value = connective.kind == ExpressionKind::kOr;
    ExpressionList arguments;
    for (BoundExpression* original : connective.arguments) {
      BoundExpression* argument = Visit(original);
      if (argument->kind == connective.kind) {
        arguments.insert(arguments.end(), argument->arguments.begin(), argument->arguments.end());
      } else if (argument->kind != ExpressionKind::kConstant || argument->value.IsNull()) {
        arguments.push_back(argument);
      } else if (argument->value.GetBool() == deciding_value) {
        return argument;
      }
    }
    if (arguments.empty()) return MakeConstant(context_.arena, oid::kBool, Value::FromBool(!deciding_value));
    return arguments.size() == 1 ? arguments[0] : CopyWithArguments(context_.arena, connective, arguments);
  }

  BoundExpression* TryNegate(const BoundExpression& operand) {
    if (operand.kind == ExpressionKind::kNot) return operand.arguments[0];
    if (operand.kind != ExpressionKind::kIsNull && operand.kind != ExpressionKind::kIsNotNull) return nullptr;
    return MakeExpression(
        context_.arena,
        operand.kind == ExpressionKind::kIsNull ? ExpressionKind::kIsNotNull : ExpressionKind::kIsNull,
        oid::kBool, operand.arguments);
  }

  // A literal counts, although it is bound as a parameter.
  bool IsConstantInText(const BoundExpression& expression) const {
    return context_.IsKnown(expression) && !ContainsExpression(expression, [](const BoundExpression& node) {
             return (node.kind == ExpressionKind::kParameter && !node.is_literal) ||
                    (node.function != nullptr && !IsImmutable(node.function));
           });
  }

  // Returns a copy of `query` without the clauses that cannot change whether it has a row, so that their
  // functions are not called. Returns `query` itself where PostgreSQL evaluates those clauses.
  BoundQuery& SimplifyExistsQuery(BoundQuery& query) {
    if (!IsPlainExistsQuery(query) || (query.limit != nullptr && !IsConstantInText(*query.limit)))
      return query;
    BoundQuery& copy = *context_.arena.New<BoundQuery>(query);
    copy.outputs = {};
    copy.group_keys = {};
    copy.order_by = {};
    copy.visible_count = copy.distinct_on_count = 0;
    copy.is_grouped = copy.is_distinct = copy.with_ties = false;
    return copy;
  }

  // The result points to a copy of the query's header, with the outer columns that its plan really reads.
  BoundExpression* VisitSubquery(const BoundExpression& expression, const ExpressionList& arguments) {
    BoundExpression* result = CopyWithArguments(context_.arena, expression, arguments);
    if (const auto planned = context_.planned_subqueries.find(expression.subquery);
        planned != context_.planned_subqueries.end()) {
      result->index = planned->second->index;
      result->subquery = planned->second->subquery;
      return result;
    }
    result->subquery = context_.arena.New<BoundQuery>(*expression.subquery);
    result->subquery->outer_columns =
        context_.CopyArray(GetOuterColumns(context_, *expression.subquery).ToVector());
    const bool is_exists = expression.kind == ExpressionKind::kExists;
    BoundQuery& query = is_exists ? SimplifyExistsQuery(*expression.subquery) : *expression.subquery;
    const bool is_volatile = IsVolatile(query);
    const QueryPlan plan = is_exists ? PlanQuery(context_, query, 1) : PlanQuery(context_, query);
    result->index = context_.subplans.size();
    context_.subplans.push_back(context_.arena.New<SubqueryPlan>(
        SubqueryPlan{.expression = result,
                     .root = plan.root,
                     .outputs = is_exists ? ColumnList() : context_.CopyArray(plan.outputs),
                     .is_volatile = is_volatile}));
    context_.planned_subqueries[expression.subquery] = result;
    context_.planned_subqueries[result->subquery] = result;
    return result;
  }

  // An expression that fails is left for the execution, which may never reach it.
  BoundExpression* Fold(BoundExpression* expression) {
    memory::Arena scratch(context_.catalog.GetAccountant(), memory::Consumer::kPlans);
    try {
      const Value value = EvaluateOnce(*expression, context_.bind_context.functions, scratch);
      if (value.GetExternalSize() > kMaxFoldedBytes) return expression;
      return MakeConstant(context_.arena, expression->type, value.CopyTo(context_.arena));
    } catch (const Error& error) {
      if (error.sqlstate == sqlstate::kQueryCanceled) throw;
      return expression;
    }
  }

  PlanningContext& context_;
  absl::flat_hash_map<uint32_t, BoundExpression*> inlined_variables_;
};

}  // namespace

BoundExpression* Simplify(PlanningContext& context, BoundExpression* expression) {
  return expression == nullptr ? nullptr : Simplifier(context).Visit(expression);
}

std::span<PlanExpression> SimplifyAll(PlanningContext& context,
                                      std::span<BoundExpression* const> expressions) {
  const std::span<PlanExpression> result = context.MakeExpressions(expressions);
  for (PlanExpression& expression : result) expression.bound = Simplify(context, expression.bound);
  return result;
}

ColumnSet GetOuterColumns(PlanningContext& context, const BoundQuery& query) {
  ColumnSet columns;
  for (const ColumnId column : query.outer_columns) {
    if (context.substitutions.contains(column)) {
      columns.AddColumnsOf(*Simplify(context, context.MakeColumnReference(column)));
    } else {
      columns.Add(column);
    }
  }
  return columns;
}

BoundExpression* ReplaceColumns(memory::Arena& arena, BoundExpression* expression,
                                absl::FunctionRef<BoundExpression*(ColumnId)> find_replacement) {
  io::CheckStackDepth();
  if (expression->kind == ExpressionKind::kColumn) {
    BoundExpression* replacement = find_replacement(expression->index);
    return replacement != nullptr ? replacement : expression;
  }
  if (expression->arguments.empty()) return expression;
  ExpressionList arguments;
  for (BoundExpression* argument : expression->arguments) {
    arguments.push_back(ReplaceColumns(arena, argument, find_replacement));
  }
  return CopyWithArguments(arena, *expression, arguments);
}

}  // namespace tusker::sql
