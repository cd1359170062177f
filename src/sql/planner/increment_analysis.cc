#include "sql/planner/increment_analysis.h"

#include "sql/binder/stored_definition.h"
#include "sql/functions/function.h"

namespace tusker::sql {
namespace {

// A routine may read any table, and so any counter, whatever its declared volatility. The exception is an SQL
// function whose body is one expression that calls no further routine.
bool MayReadTables(const BindContext& context, const BoundExpression& expression) {
  const auto is_routine_call = [](const BoundExpression& node) {
    return node.function != nullptr && node.function->routine != nullptr;
  };
  return ContainsExpression(expression, [&](const BoundExpression& node) {
    if (!is_routine_call(node)) return node.subquery != nullptr;
    const std::unique_ptr<BoundStatement> body = BindInlinableBody(node, context);
    return body == nullptr || !body->routine_calls.empty() || IsVolatile(*body->query);
  });
}

// Classifies expressions by how they depend on the counters of one table.
class CounterAnalyzer {
 public:
  CounterAnalyzer(PlanningContext& context, const BoundFrom& target) : context_(context), target_(target) {}

  bool UsesCounter(const BoundExpression* expression) const {
    bool uses_counter = false;
    VisitColumns(*expression, [&](ColumnId column) {
      const size_t index = column - target_.first_column;
      uses_counter |= index < target_.column_count && target_.table->columns[index].is_counter;
    });
    return uses_counter;
  }

  // Whether it is `column` plus something that uses no counter.
  bool IsIncrement(const BoundExpression* expression, ColumnId column) const {
    if (!IsIntegerType(expression->type.oid)) return false;
    if (expression->kind == ExpressionKind::kColumn) return expression->index == column;
    const std::span<BoundExpression*> arguments = expression->arguments;
    if (expression->kind == ExpressionKind::kCast) return IsIncrement(arguments[0], column);
    if (arguments.size() != 2 || !(IsOperator(expression, "+") || IsOperator(expression, "-"))) return false;
    if (!UsesCounter(arguments[1])) return IsIncrement(arguments[0], column);
    return IsOperator(expression, "+") && !UsesCounter(arguments[0]) && IsIncrement(arguments[1], column);
  }

  // Whether a condition that holds for two sets of counter values also holds for all between them.
  bool IsConvex(const BoundExpression* condition) const {
    if (!UsesCounter(condition)) return true;
    const std::span<BoundExpression*> arguments = condition->arguments;
    switch (condition->kind) {
      case ExpressionKind::kOr:
        return CountCounterUsers(arguments) == 1 && AreAll(arguments, &CounterAnalyzer::IsConvex);
      case ExpressionKind::kAnd:
        return AreAll(arguments, &CounterAnalyzer::IsConvex);
      case ExpressionKind::kFunction:
        return condition->function->comparison != Comparison::kNone &&
               condition->function->comparison != Comparison::kNotEqual &&
               AreAll(arguments, &CounterAnalyzer::IsLinear);
      case ExpressionKind::kIsNull:
      case ExpressionKind::kIsNotNull:
        return IsLinear(arguments[0]);
      default:
        return false;
    }
  }

  // Nothing may be derived from a counter, because its value is unknown until the commit.
  bool DoesTableAllowIncrements() const {
    const Table& table = *target_.table;
    const auto is_counter = [&](int column) { return column >= 0 && table.columns[column].is_counter; };
    for (const Constraint& constraint : table.constraints) {
      if (constraint.kind == ConstraintKind::kCheck ? !DoesCheckAllowIncrements(constraint)
                                                    : std::ranges::any_of(constraint.columns, is_counter)) {
        return false;
      }
    }
    for (const Index& index : table.indexes) {
      if (std::ranges::any_of(index.included_columns, is_counter) ||
          DoesTextUseCounter(index.predicate, ExpressionUsage::kIndexPredicate) ||
          std::ranges::any_of(index.keys, [&](const IndexKey& key) {
            return is_counter(key.column_index) ||
                   DoesTextUseCounter(key.expression, ExpressionUsage::kIndexKey);
          })) {
        return false;
      }
    }
    return table.triggers.empty() && std::ranges::none_of(table.columns, [&](const Column& column) {
             return DoesTextUseCounter(column.generation_expression, ExpressionUsage::kGenerated);
           });
  }

 private:
  static bool IsOperator(const BoundExpression* expression, std::string_view name) {
    return expression->kind == ExpressionKind::kFunction && expression->function->name == name &&
           expression->function->routine == nullptr;
  }

  bool IsLinear(const BoundExpression* expression) const {
    if (expression->kind == ExpressionKind::kColumn || !UsesCounter(expression)) return true;
    const bool is_linear_operation =
        (expression->kind == ExpressionKind::kCast && IsIntegerType(expression->arguments[0]->type.oid)) ||
        IsOperator(expression, "+") || IsOperator(expression, "-") ||
        (IsOperator(expression, "*") && CountCounterUsers(expression->arguments) == 1);
    // Other types round.
    const bool is_exact = IsIntegerType(expression->type.oid) || expression->type == Type(oid::kNumeric);
    return is_linear_operation && is_exact && AreAll(expression->arguments, &CounterAnalyzer::IsLinear);
  }

  bool AreAll(std::span<BoundExpression*> expressions,
              bool (CounterAnalyzer::*predicate)(const BoundExpression*) const) const {
    return std::ranges::all_of(expressions,
                               [&](const BoundExpression* each) { return (this->*predicate)(each); });
  }

  size_t CountCounterUsers(std::span<BoundExpression*> expressions) const {
    return std::ranges::count_if(expressions, [&](const BoundExpression* each) { return UsesCounter(each); });
  }

  // An increment evaluates the condition several times, on rows that are never stored.
  bool DoesCheckAllowIncrements(const Constraint& check) const {
    const BoundExpression* condition =
        context_.BindIndexExpression(target_, check.check_expression, ExpressionUsage::kCheck);
    return IsConvex(condition) && !IsVolatile(*condition) &&
           !MayReadTables(context_.bind_context, *condition);
  }

  bool DoesTextUseCounter(std::string_view text, ExpressionUsage usage) const {
    return !text.empty() && UsesCounter(context_.BindIndexExpression(target_, text, usage));
  }

  PlanningContext& context_;
  const BoundFrom& target_;
};

}  // namespace

transaction::ColumnMask FindIncrementCounters(PlanningContext& context, ModifyNode& node) {
  const BoundFrom& target = *node.modification->target;
  const std::vector<Column>& columns = target.table->columns;
  const CounterAnalyzer analyzer(context, target);
  for (size_t position = 0; position < node.assignments.values.size(); ++position) {
    const int index = node.assignments.column_indexes[position];
    if (!columns[index].is_counter ||
        !analyzer.IsIncrement(node.assignments.values[position].bound, target.first_column + index)) {
      return 0;
    }
  }
  bool may_read_tables = false;
  VisitQueryExpressions(*context.statement.query, [&](BoundExpression*& root) {
    may_read_tables = may_read_tables || MayReadTables(context.bind_context, *root);
  });
  const BoundExpression* policy_check = node.update_check.bound;
  if (may_read_tables || (policy_check != nullptr && (analyzer.UsesCounter(policy_check) ||
                                                      MayReadTables(context.bind_context, *policy_check))))
    return 0;
  const BoundExpression* condition = node.locks.recheck.bound;
  if ((condition != nullptr && !analyzer.IsConvex(condition)) || !analyzer.DoesTableAllowIncrements()) {
    return 0;
  }
  node.has_counter_condition = condition != nullptr && analyzer.UsesCounter(condition);
  transaction::ColumnMask counters = 0;
  for (size_t index = 0; index < columns.size(); ++index) {
    if (columns[index].is_counter) counters |= transaction::GetColumnBit(index);
  }
  return counters;
}

}  // namespace tusker::sql
