// The system tables that list routines, triggers and languages.
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "sql/system/routine_definitions.h"
#include "sql/system/system_scan.h"
#include "sql/types/array.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

Oid GetLanguageOid(RoutineLanguage language) {
  if (language == RoutineLanguage::kNative) return 13;
  return language == RoutineLanguage::kSql ? 14 : 13563;
}

void ProduceLanguages(SystemScan& scan) {
  for (const RoutineLanguage language :
       {RoutineLanguage::kNative, RoutineLanguage::kSql, RoutineLanguage::kPlpgsql}) {
    scan.AddRow({{"oid", GetLanguageOid(language)},
                 {"lanname", GetLanguageName(language)},
                 {"lanowner", kOwnerRoleOid},
                 {"lanispl", language == RoutineLanguage::kPlpgsql},
                 {"lanpltrusted", true}});
  }
}

std::string_view GetSourceText(const Routine& routine) {
  return routine.body_form == RoutineBodyForm::kString ? std::string_view(routine.body) : "";
}

void AddProcedureRow(SystemScan& scan, const Routine& routine) {
  std::vector<int64_t> input_types;
  std::vector<Value> all_types;
  std::vector<Value> modes;
  std::vector<std::string> names;
  std::vector<std::string> settings;
  bool has_modes = false;
  bool has_names = false;
  int default_count = 0;
  Oid variadic_type = 0;
  for (const RoutineParameter& parameter : routine.parameters) {
    if (IsInputMode(parameter.mode)) input_types.push_back(parameter.type.GetDeclaredOid());
    if (parameter.mode == ParameterMode::kVariadic) variadic_type = GetElementType(parameter.type.oid);
    all_types.push_back(Value::FromInteger(parameter.type.GetDeclaredOid()));
    modes.push_back(Value::FromInteger(static_cast<char>(parameter.mode)));
    names.push_back(parameter.name);
    has_modes |= parameter.mode != ParameterMode::kIn;
    has_names |= !parameter.name.empty();
    default_count += parameter.default_expression.empty() ? 0 : 1;
  }
  for (const auto& [name, value] : routine.settings) settings.push_back(name + "=" + value);
  memory::Arena arena;
  scan.AddRow({{"oid", routine.oid},
               {"proname", routine.name},
               {"pronamespace", routine.schema_oid},
               {"proowner", routine.owner_oid},
               {"prolang", GetLanguageOid(routine.language)},
               {"procost", Value::FromFloat(static_cast<float>(routine.cost))},
               {"prorows", Value::FromFloat(static_cast<float>(routine.row_count))},
               {"provariadic", variadic_type},
               {"prokind", routine.is_procedure ? 'p' : 'f'},
               {"prosecdef", routine.is_security_definer},
               {"proleakproof", routine.is_leakproof},
               {"proisstrict", routine.is_strict},
               {"proretset", routine.returns_set},
               {"provolatile", "isv"[static_cast<int>(routine.volatility)]},
               {"proparallel", routine.parallel_safety},
               {"pronargs", input_types.size()},
               {"pronargdefaults", default_count},
               {"prorettype", routine.result_type.GetDeclaredOid()},
               {"proargtypes", scan.MakeIntegerVector(oid::kOid, input_types)},
               {"proallargtypes", has_modes ? MakeArray(oid::kOid, all_types, arena) : Value()},
               {"proargmodes", has_modes ? MakeArray(oid::kChar, modes, arena) : Value()},
               {"proargnames", has_names ? scan.MakeTextArray(names) : Value()},
               {"prosrc", GetSourceText(routine)},
               {"prosqlbody", scan.MakeTextOrNull(scan.formatter.FormatStandardBody(routine).value_or(""))},
               {"proacl", scan.MakeAccessList(SecuredKind::kRoutine, routine.oid)},
               {"proconfig", scan.MakeTextArray(settings)}});
}

// Of the built-in functions and casts, only lower(text) and the casts to its parameter are listed. Rails
// looks them up to decide whether it can compare a column without case.
void ProduceCasts(SystemScan& scan) {
  constexpr Oid kFirstCastOid = 10000;
  for (const Oid source : {oid::kBpchar, oid::kVarchar}) {
    scan.AddRow({{"oid", kFirstCastOid + source},
                 {"castsource", source},
                 {"casttarget", oid::kText},
                 {"castcontext", 'i'},
                 {"castmethod", source == oid::kVarchar ? 'b' : 'f'}});
  }
}

void ProduceProcedures(SystemScan& scan) {
  constexpr Oid kLowerFunctionOid = 870;
  AddProcedureRow(scan, {.oid = kLowerFunctionOid,
                         .schema_oid = kPgCatalogSchemaOid,
                         .name = "lower",
                         .language = RoutineLanguage::kNative,
                         .parameters = {{.type = {oid::kText}}},
                         .result_type = {oid::kText},
                         .body = "lower",
                         .volatility = Volatility::kImmutable,
                         .is_strict = true});
  for (const auto& [oid, routine] : scan.catalog.GetRoutines()) AddProcedureRow(scan, *routine);
}

void ProduceTriggers(SystemScan& scan) {
  scan.VisitTables([&](const Table& table) {
    for (const Trigger& trigger : table.triggers) {
      std::vector<int64_t> column_numbers;
      for (const int column : trigger.columns) column_numbers.push_back(column + 1);
      std::string arguments;
      for (const std::string& argument : trigger.arguments) arguments += argument + '\0';
      scan.AddRow({{"oid", trigger.oid},
                   {"tgrelid", table.oid},
                   {"tgname", trigger.name},
                   {"tgfoid", trigger.routine_oid},
                   {"tgtype", trigger.type},
                   {"tgenabled", trigger.mode},
                   {"tgnargs", trigger.arguments.size()},
                   {"tgattr", scan.MakeIntegerVector(oid::kInt2, column_numbers)},
                   {"tgargs", arguments},
                   {"tgqual", scan.MakeTextOrNull(scan.formatter.FormatExpression(trigger.condition))}});
    }
  });
}

void ProduceStandardRoutines(SystemScan& scan) {
  const CatalogSnapshot& latest = scan.context.functions.GetLatestCatalogSnapshot();
  for (const auto& [oid, routine] : scan.catalog.GetRoutines()) {
    // A dropped routine has lost its stored grants, and would seem to have the initial one.
    if ((!scan.checker.IsOwner() && latest.FindRoutine(oid) == nullptr) ||
        scan.checker.GetPrivileges(SecuredKind::kRoutine, oid) == 0)
      continue;
    const RoutineType type = routine->result_type;
    const std::string type_name = routine->is_procedure   ? ""
                                  : IsArrayType(type.oid) ? "ARRAY"
                                  : type.table_oid != 0 || type.oid >= oid::kFirstUser
                                      ? "USER-DEFINED"
                                      : FormatTypeName(type.oid);
    scan.AddRow(
        {{"specific_catalog", scan.database_name},
         {"specific_schema", scan.GetSchemaName(routine->schema_oid)},
         {"specific_name", fmt::format("{}_{}", routine->name, oid)},
         {"routine_catalog", scan.database_name},
         {"routine_schema", scan.GetSchemaName(routine->schema_oid)},
         {"routine_name", routine->name},
         {"routine_type", scan.MakeText(routine->is_procedure ? "PROCEDURE" : "FUNCTION")},
         {"data_type", scan.MakeTextOrNull(type_name)},
         {"routine_body", scan.MakeText(routine->language == RoutineLanguage::kSql ? "SQL" : "EXTERNAL")},
         {"routine_definition", scan.checker.IsOwner() ? scan.MakeText(GetSourceText(*routine)) : Value()},
         {"external_language", ToUpperCase(GetLanguageName(routine->language))}});
  }
}

void ProduceStandardTriggers(SystemScan& scan) {
  using trigger_type::kBefore;
  using trigger_type::kRow;
  scan.VisitVisibleTables(visibility::kConstraint, [&](const Table& table) {
    const bool is_owner = scan.checker.OwnsTable(table);
    std::map<int, int> counts;  // By event, timing and level.
    for (const Trigger& trigger : table.triggers) {
      for (const auto& [bit, event_name] : kTriggerEventNames) {
        if ((trigger.type & bit) == 0 || bit == trigger_type::kTruncate) continue;
        scan.AddRow(
            {{"trigger_catalog", scan.database_name},
             {"trigger_schema", scan.GetSchemaName(table.schema_oid)},
             {"trigger_name", trigger.name},
             {"event_manipulation", event_name},
             {"event_object_catalog", scan.database_name},
             {"event_object_schema", scan.GetSchemaName(table.schema_oid)},
             {"event_object_table", table.name},
             {"action_order", ++counts[trigger.type & (bit | kBefore | kRow)]},
             {"action_condition",
              scan.MakeTextOrNull(is_owner ? scan.formatter.FormatExpression(trigger.condition) : "")},
             {"action_statement", FormatTriggerAction(scan.formatter, trigger)},
             {"action_orientation", scan.MakeText((trigger.type & kRow) != 0 ? "ROW" : "STATEMENT")},
             {"action_timing", scan.MakeText((trigger.type & kBefore) != 0 ? "BEFORE" : "AFTER")}});
      }
    }
  });
}

constexpr SystemProducer kProducers[] = {{"pg_cast", ProduceCasts},
                                         {"pg_language", ProduceLanguages},
                                         {"pg_proc", ProduceProcedures},
                                         {"pg_trigger", ProduceTriggers},
                                         {"routines", ProduceStandardRoutines},
                                         {"triggers", ProduceStandardTriggers}};

}  // namespace

std::span<const SystemProducer> GetRoutineProducers() { return kProducers; }

}  // namespace tusker::sql
