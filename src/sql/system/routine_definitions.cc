#include "sql/system/routine_definitions.h"

#include <fmt/format.h>

#include "sql/catalog/identifiers.h"
#include "sql/catalog/object_names.h"
#include "sql/types/format.h"

namespace tusker::sql {
namespace {

enum class ParameterList : uint8_t { kWithDefaults, kIdentity, kTableColumns };

template <ParameterList list>
std::string FormatParameters(const DefinitionFormatter& formatter, const Routine& routine) {
  std::vector<std::string> items;
  for (const RoutineParameter& parameter : routine.parameters) {
    if ((parameter.mode == ParameterMode::kTable) != (list == ParameterList::kTableColumns)) continue;
    std::string& item = items.emplace_back(parameter.mode == ParameterMode::kOut        ? "OUT "
                                           : parameter.mode == ParameterMode::kInOut    ? "INOUT "
                                           : parameter.mode == ParameterMode::kVariadic ? "VARIADIC "
                                           : routine.is_procedure                       ? "IN "
                                                                                        : "");
    if (!parameter.name.empty()) item += QuoteIdentifier(parameter.name) + " ";
    item += FormatRoutineType(formatter.GetCatalog(), parameter.type, formatter.GetSearchPath());
    if (list == ParameterList::kWithDefaults && !parameter.default_expression.empty())
      item += " DEFAULT " + formatter.FormatDefault(parameter);
  }
  return fmt::to_string(fmt::join(items, ", "));
}

std::optional<std::string> FormatResult(const DefinitionFormatter& formatter, const Routine& routine) {
  if (routine.is_procedure) return std::nullopt;
  const std::string columns = FormatParameters<ParameterList::kTableColumns>(formatter, routine);
  if (!columns.empty()) return "TABLE(" + columns + ")";
  return (routine.returns_set ? "SETOF " : "") +
         FormatRoutineType(formatter.GetCatalog(), routine.result_type, formatter.GetSearchPath());
}

std::string FormatAttributes(const Routine& routine) {
  std::string text;
  if (routine.volatility != Volatility::kVolatile)
    text += routine.volatility == Volatility::kStable ? " STABLE" : " IMMUTABLE";
  if (routine.parallel_safety != 'u')
    text += routine.parallel_safety == 's' ? " PARALLEL SAFE" : " PARALLEL RESTRICTED";
  if (routine.is_strict) text += " STRICT";
  if (routine.is_security_definer) text += " SECURITY DEFINER";
  if (routine.is_leakproof) text += " LEAKPROOF";
  if (routine.cost != Routine::kDefaultCost) text += fmt::format(" COST {:g}", routine.cost);
  if (routine.returns_set && routine.row_count != Routine::kDefaultRowCount)
    text += fmt::format(" ROWS {:g}", routine.row_count);
  return text.empty() ? "" : text + "\n";
}

std::string JoinLiterals(std::vector<std::string> values) {
  for (std::string& value : values) value = QuoteLiteral(value);
  return fmt::to_string(fmt::join(values, ", "));
}

std::string FormatRoutine(const DefinitionFormatter& formatter, const Routine& routine) {
  std::string text =
      fmt::format("CREATE OR REPLACE {} {}({})\n", routine.is_procedure ? "PROCEDURE" : "FUNCTION",
                  FormatQualifiedName(formatter.GetCatalog(), routine.schema_oid, routine.name),
                  FormatParameters<ParameterList::kWithDefaults>(formatter, routine));
  if (const std::optional<std::string> result = FormatResult(formatter, routine))
    text += " RETURNS " + *result + "\n";
  text += fmt::format(" LANGUAGE {}\n{}", GetLanguageName(routine.language), FormatAttributes(routine));
  for (const auto& [name, value] : routine.settings) {
    const auto elements = name == "search_path" ? SplitIdentifiers(value, ',') : std::nullopt;
    const bool is_list = elements.has_value() && !elements->empty();
    text += fmt::format(" SET {} TO {}\n", QuoteIdentifier(name),
                        is_list ? JoinLiterals(*elements) : QuoteLiteral(value == "\"\"" ? "" : value));
  }
  if (const std::optional<std::string> body = formatter.FormatStandardBody(routine))
    return text + *body + "\n";
  std::string tag = routine.is_procedure ? "$procedure" : "$function";
  while (routine.body.find(tag) != std::string::npos) tag += 'x';
  return text + fmt::format("AS {0}${1}{0}$\n", tag, routine.body);
}

std::optional<std::string> FormatStandardBody(const DefinitionFormatter& formatter, const Routine& routine) {
  return formatter.FormatStandardBody(routine);
}

std::string FormatTrigger(const DefinitionFormatter& formatter, const Table& table, const Trigger& trigger,
                          bool is_pretty) {
  std::vector<std::string> events;
  for (const auto& [bit, name] : kTriggerEventNames) {
    if ((trigger.type & bit) == 0) continue;
    std::string& event = events.emplace_back(name);
    for (size_t index = 0; bit == trigger_type::kUpdate && index < trigger.columns.size(); ++index)
      event += (index == 0 ? " OF " : ", ") + QuoteIdentifier(table.columns[trigger.columns[index]].name);
  }
  std::string condition;
  if (!trigger.condition.empty()) {
    condition = formatter.FormatExpression(trigger.condition);
    condition = fmt::format("WHEN ({}) ", is_pretty ? StripOuterParentheses(condition) : condition);
  }
  return fmt::format("CREATE TRIGGER {} {} {} ON {} FOR EACH {} {}{}", QuoteIdentifier(trigger.name),
                     (trigger.type & trigger_type::kBefore) != 0 ? "BEFORE" : "AFTER",
                     fmt::join(events, " OR "),
                     FormatRelationName(formatter.GetCatalog(), table.oid,
                                        is_pretty ? formatter.GetSearchPath() : SearchPath()),
                     (trigger.type & trigger_type::kRow) != 0 ? "ROW" : "STATEMENT", condition,
                     FormatTriggerAction(formatter, trigger));
}

DefinitionFormatter MakeFormatter(const FunctionCall& call) {
  return DefinitionFormatter(static_cast<CatalogFunctionContext&>(call.context));
}

template <auto Format>
Value DescribeRoutine(const FunctionCall& call, const Value* arguments) {
  const DefinitionFormatter formatter = MakeFormatter(call);
  const Routine* routine = formatter.GetCatalog().FindRoutine(arguments[0].GetInteger());
  if (routine == nullptr) return {};
  const std::optional<std::string> text = Format(formatter, *routine);
  return text.has_value() ? CopyBytes(call.arena, *text) : Value();
}

Value IsFunctionVisible(const FunctionCall& call, const Value* arguments) {
  const DefinitionFormatter formatter = MakeFormatter(call);
  const Routine* routine = formatter.GetCatalog().FindRoutine(arguments[0].GetInteger());
  return routine == nullptr
             ? Value()
             : Value::FromBool(IsRoutineVisible(formatter.GetCatalog(), *routine, formatter.GetSearchPath()));
}

Value GetTriggerDefinition(const FunctionCall& call, const Value* arguments) {
  const DefinitionFormatter formatter = MakeFormatter(call);
  const auto [table, trigger] = FindTrigger(formatter.GetCatalog(), arguments[0].GetInteger());
  if (trigger == nullptr) return {};
  return CopyBytes(call.arena, FormatTrigger(formatter, *table, *trigger,
                                             call.argument_types.size() > 1 && arguments[1].GetBool()));
}

constexpr Function Define(std::string_view name, ScalarFunction scalar, Oid result_type = oid::kText) {
  return DefineScalar(name, {oid::kOid}, result_type, scalar).Stable();
}

constexpr Function kFunctions[] = {
    Define("pg_get_functiondef", DescribeRoutine<FormatRoutine>),
    Define("pg_get_function_arguments", DescribeRoutine<FormatParameters<ParameterList::kWithDefaults>>),
    Define("pg_get_function_identity_arguments", DescribeRoutine<FormatParameters<ParameterList::kIdentity>>),
    Define("pg_get_function_result", DescribeRoutine<FormatResult>),
    Define("pg_get_function_sqlbody", DescribeRoutine<FormatStandardBody>),
    Define("pg_function_is_visible", IsFunctionVisible, oid::kBool),
    Define("pg_get_triggerdef", GetTriggerDefinition),
    DefineScalar("pg_get_triggerdef", {oid::kOid, oid::kBool}, oid::kText, GetTriggerDefinition).Stable(),
};

}  // namespace

std::string FormatTriggerAction(const DefinitionFormatter& formatter, const Trigger& trigger) {
  const CatalogSnapshot& catalog = formatter.GetCatalog();
  return fmt::format(
      "EXECUTE FUNCTION {}({})",
      FormatRoutineName(catalog, *catalog.FindRoutine(trigger.routine_oid), formatter.GetSearchPath()),
      JoinLiterals(trigger.arguments));
}

std::pair<const Table*, const Trigger*> FindTrigger(const CatalogSnapshot& catalog, Oid trigger_oid) {
  for (const auto& [oid, table] : catalog.GetTables()) {
    for (const Trigger& trigger : table->triggers) {
      if (trigger.oid == trigger_oid) return {table.get(), &trigger};
    }
  }
  return {};
}

std::span<const Function> GetRoutineDefinitionFunctions() { return kFunctions; }

}  // namespace tusker::sql
