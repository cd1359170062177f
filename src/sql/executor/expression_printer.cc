#include "sql/executor/expression_printer.h"

#include <fmt/format.h>

#include <cctype>

#include "common/check.h"
#include "io/fiber.h"
#include "sql/functions/function.h"
#include "sql/types/format.h"

namespace tusker::sql {

ExpressionPrinter::ExpressionPrinter(const BoundStatement& statement, TypeContext& context,
                                     std::span<const Value> parameters)
    : statement_(statement), context_(context), parameters_(parameters) {
  const BoundFrom* first_item = nullptr;
  for (const BoundColumn& column : statement.columns) {
    if (first_item == nullptr) first_item = column.from;
    qualifies_columns_ |= column.from != nullptr && column.from != first_item;
  }
}

std::string ExpressionPrinter::PrintColumn(ColumnId column) const {
  const BoundColumn& bound = statement_.columns[column];
  if (!qualifies_columns_ || bound.from == nullptr || bound.from->alias.empty())
    return std::string(bound.name);
  return fmt::format("{}.{}", bound.from->alias, bound.name);
}

std::string ExpressionPrinter::PrintValue(Type type, Value value) const {
  if (value.IsNull()) return "NULL";
  if (type.oid == oid::kBool) return value.GetBool() ? "true" : "false";
  std::string text;
  FormatText(type.oid, value, context_, text);
  return IsIntegerType(type.oid) || type.oid == oid::kNumeric ? text : QuoteLiteral(text);
}

std::string ExpressionPrinter::Join(std::span<BoundExpression* const> expressions,
                                    std::string_view separator) const {
  std::string text;
  for (const BoundExpression* expression : expressions) {
    if (!text.empty()) text += separator;
    text += Print(*expression);
  }
  return text;
}

std::string ExpressionPrinter::PrintFunction(const BoundExpression& call) const {
  const std::string_view name = call.function->name;
  if (std::isalpha(static_cast<unsigned char>(name[0])) != 0 || name[0] == '_') {
    return fmt::format("{}({})", name, Join(call.arguments, ", "));
  }
  if (call.arguments.size() == 1) return fmt::format("({} {})", name, Print(*call.arguments[0]));
  return fmt::format("({})", Join(call.arguments, fmt::format(" {} ", name)));
}

std::string ExpressionPrinter::PrintCase(const BoundExpression& expression) const {
  std::string text = "CASE";
  for (size_t index = 0; index + 1 < expression.arguments.size(); index += 2) {
    text += fmt::format(" WHEN {} THEN {}", Print(*expression.arguments[index]),
                        Print(*expression.arguments[index + 1]));
  }
  return fmt::format("{} ELSE {} END", text, Print(*expression.arguments.back()));
}

std::string ExpressionPrinter::Print(const BoundExpression& expression) const {
  io::CheckStackDepth();
  const auto arguments = expression.arguments;
  const auto print_postfix = [&](std::string_view suffix) {
    return fmt::format("({} {})", Print(*arguments[0]), suffix);
  };
  const auto print_call = [&](std::string_view name) {
    return fmt::format("{}({})", name, Join(arguments, ", "));
  };
  const uint32_t number = expression.index + 1;
  switch (expression.kind) {
    case ExpressionKind::kConstant:
      return PrintValue(expression.type, expression.value);
    case ExpressionKind::kParameter:
      return expression.is_literal && expression.index < parameters_.size()
                 ? PrintValue(expression.type, parameters_[expression.index])
                 : fmt::format("${}", number);
    case ExpressionKind::kColumn:
      return PrintColumn(expression.index);
    case ExpressionKind::kFunction:
      return PrintFunction(expression);
    case ExpressionKind::kCast:
      return fmt::format("({})::{}", Print(*arguments[0]), FormatTypeName(expression.type, &context_));
    case ExpressionKind::kAnd:
      return fmt::format("({})", Join(arguments, " AND "));
    case ExpressionKind::kOr:
      return fmt::format("({})", Join(arguments, " OR "));
    case ExpressionKind::kNot:
      return fmt::format("(NOT {})", Print(*arguments[0]));
    case ExpressionKind::kIsNull:
      return print_postfix("IS NULL");
    case ExpressionKind::kIsNotNull:
      return print_postfix("IS NOT NULL");
    case ExpressionKind::kIsTrue:
      return print_postfix("IS TRUE");
    case ExpressionKind::kIsFalse:
      return print_postfix("IS FALSE");
    case ExpressionKind::kIsDistinct:
      return fmt::format("({})", Join(arguments, " IS DISTINCT FROM "));
    case ExpressionKind::kNullIf:
      return print_call("NULLIF");
    case ExpressionKind::kCoalesce:
      return print_call("COALESCE");
    case ExpressionKind::kGreatest:
      return print_call("GREATEST");
    case ExpressionKind::kLeast:
      return print_call("LEAST");
    case ExpressionKind::kCase:
      return PrintCase(expression);
    case ExpressionKind::kLet:
      return fmt::format("(LET v{} = {})", number, Join(arguments, " IN "));
    case ExpressionKind::kVariable:
      return fmt::format("v{}", number);
    case ExpressionKind::kInList:
      return print_postfix(fmt::format("IN ({})", Join(arguments.subspan(1), ", ")));
    case ExpressionKind::kAnyArray:
    case ExpressionKind::kAllArray:
      return print_postfix(fmt::format("{} {} ({})", expression.function->name,
                                       expression.kind == ExpressionKind::kAnyArray ? "ANY" : "ALL",
                                       Print(*arguments[1])));
    case ExpressionKind::kArray:
      return fmt::format("ARRAY[{}]", Join(arguments, ", "));
    case ExpressionKind::kSubscript:
    case ExpressionKind::kSlice:
      return fmt::format("{}[{}]", Print(*arguments[0]),
                         Join(arguments.subspan(1), expression.kind == ExpressionKind::kSlice ? ":" : "]["));
    case ExpressionKind::kRow:
      return print_call("ROW");
    case ExpressionKind::kExists:
      return fmt::format("EXISTS(SubPlan {})", number);
    case ExpressionKind::kScalarSubquery:
      return fmt::format("(SubPlan {})", number);
    case ExpressionKind::kArraySubquery:
      return fmt::format("ARRAY(SubPlan {})", number);
    case ExpressionKind::kAnySubquery:
      return fmt::format("(({}) {} ANY (SubPlan {}))", Join(arguments, ", "), expression.functions[0]->name,
                         number);
    case ExpressionKind::kAllSubquery:
      return print_postfix(fmt::format("{} ALL (SubPlan {})", expression.function->name, number));
  }
  TUSKER_UNREACHABLE();
}

}  // namespace tusker::sql
