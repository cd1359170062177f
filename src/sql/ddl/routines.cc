#include "sql/ddl/routines.h"

#include <algorithm>
#include <cstdlib>

#include "sql/binder/routine_uses.h"
#include "sql/catalog/earlier_definitions.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/extensions.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/stored_expression.h"
#include "sql/functions/resolve.h"
#include "sql/plpgsql/compiler.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

RoutineType OpenRoutineType(const SchemaChange& change, const ast::RoutineType& name) {
  RoutineType type;
  change.RepeatUntilStable([&] {
    if (name.column.empty()) {
      const BindContext context = change.MakeBindContext();
      const Table* table = nullptr;
      const Type bound = BindVariableType(name.name, context, table);
      type = {bound.oid, table != nullptr ? table->oid : 0, bound.domain};
    } else {
      const Oid oid = change.LockRelation(name.name.name, TableLockMode::kAccessShare);
      TablePointer table = change.FindTable(oid);
      if (table == nullptr || !table->IsType())
        table = change.OpenRelation(name.name.name, TableLockMode::kAccessShare);
      type = MakeRoutineType(*change.GetCatalog(),
                             table->columns[table->GetColumnIndex(name.column)].GetType().GetDeclared().oid);
    }
    if (const Oid oid = GetTypeObjectOid(type.GetDeclaredOid()); oid != 0)
      change.Lock(oid, TableLockMode::kAccessShare);
  });
  return type;
}

[[noreturn]] void ThrowInvalidDefinition(std::string message) {
  throw Error(sqlstate::kInvalidFunctionDefinition, std::move(message));
}

void CheckParameter(const Routine& routine, const RoutineParameter& added) {
  if (added.type.oid == oid::kTrigger || added.type.oid == oid::kVoid || added.type.oid == oid::kAny ||
      added.type.oid == oid::kUnknown) {
    ThrowNotSupported(fmt::format("a parameter of type {}", FormatTypeName(added.type.oid)));
  }
  if (added.mode == ParameterMode::kVariadic && GetRepresentation(added.type.oid) != Representation::kArray)
    ThrowInvalidDefinition("VARIADIC parameter must be an array");
  for (const RoutineParameter& earlier : routine.parameters) {
    if (!added.name.empty() && added.name == earlier.name &&
        (IsInputMode(added.mode) == IsInputMode(earlier.mode) ||
         IsOutputMode(added.mode) == IsOutputMode(earlier.mode) ||
         routine.language == RoutineLanguage::kPlpgsql)) {
      ThrowInvalidDefinition(fmt::format("parameter name \"{}\" used more than once", added.name));
    }
    if (!IsInputMode(added.mode) && !routine.is_procedure) continue;
    if (earlier.mode == ParameterMode::kVariadic)
      ThrowInvalidDefinition("VARIADIC parameter must be the last input parameter");
    if (!earlier.default_expression.empty() && added.default_expression.empty())
      ThrowInvalidDefinition("input parameters after one with a default value must also have defaults");
  }
}

void DefineParameters(const SchemaChange& change, std::span<const ast::RoutineParameter> parameters,
                      Routine& routine) {
  for (const ast::RoutineParameter& written : parameters) {
    RoutineParameter parameter{std::string(written.name), OpenRoutineType(change, written.type),
                               written.mode};
    if (written.default_value != nullptr) {
      if (!IsInputMode(written.mode)) ThrowInvalidDefinition("only input parameters can have default values");
      if (IsPolymorphicType(parameter.type.oid)) ThrowNotSupported("a default for a polymorphic parameter");
      parameter.default_expression =
          StoreExpression(change, *written.default_value,
                          {.usage = ExpressionUsage::kDefault,
                           .target_type = parameter.type.table_oid >= kFirstUserObjectOid
                                              ? parameter.type.GetDeclaredOid()
                                              : parameter.type.oid})
              .text;
    }
    CheckParameter(routine, parameter);
    routine.parameters.push_back(std::move(parameter));
    if (routine.parameters.size() > kMaxColumnCount || routine.GetInputTypes().size() > kMaxArgumentCount) {
      ThrowError(sqlstate::kTooManyArguments, "a routine can have at most {} input parameters, and {} in all",
                 kMaxArgumentCount, kMaxColumnCount);
    }
  }
}

void DefineResultType(const SchemaChange& change, const ast::CreateRoutineStatement& statement,
                      Routine& routine) {
  std::vector<RoutineType> output_types;
  for (const RoutineParameter& parameter : routine.parameters) {
    if (IsOutputMode(parameter.mode)) output_types.push_back(parameter.type);
  }
  if (statement.result_type.has_value())
    routine.result_type = OpenRoutineType(change, *statement.result_type);
  if (!output_types.empty()) {
    const RoutineType implied =
        output_types.size() == 1 && !routine.is_procedure ? output_types[0] : RoutineType{oid::kRecord};
    if (statement.result_type.has_value() && routine.result_type != implied)
      ThrowInvalidDefinition("function result type does not match its OUT parameters");
    routine.result_type = implied;
  } else if (!statement.result_type.has_value() && !routine.is_procedure) {
    ThrowInvalidDefinition("function result type must be specified");
  }
  const std::vector<RoutineType> input_types = routine.GetInputTypes();
  const auto get_family = [](RoutineType type) {
    return !IsPolymorphicType(type.oid)      ? oid::kInvalid
           : type.oid >= oid::kAnyCompatible ? oid::kAnyCompatible
                                             : oid::kAnyElement;
  };
  output_types.push_back(routine.result_type);
  for (const RoutineType type : output_types) {
    if (IsPolymorphicType(type.oid) && std::ranges::count(input_types, get_family(type), get_family) == 0)
      ThrowInvalidDefinition("a polymorphic result needs a polymorphic input parameter of the same family");
  }
  if (routine.result_type.oid == oid::kAny || routine.result_type.oid == oid::kUnknown)
    ThrowNotSupported(fmt::format("a result of type {}", FormatTypeName(routine.result_type.oid)));
  if (routine.result_type.oid == oid::kTrigger &&
      (routine.language == RoutineLanguage::kSql || !routine.parameters.empty() || routine.returns_set)) {
    ThrowInvalidDefinition("a trigger function must be in PL/pgSQL, without parameters and without SETOF");
  }
}

void ApplyAttributes(const SchemaChange& change, const ast::RoutineAttributes& attributes, Routine& routine) {
  for (const ast::Option& option : attributes.options) {
    if (routine.is_procedure && !ContainsWord("as language security", option.name))
      ThrowInvalidDefinition("invalid attribute in procedure definition");
    if (option.name == "volatility") {
      routine.volatility = option.value == "immutable" ? Volatility::kImmutable
                           : option.value == "stable"  ? Volatility::kStable
                                                       : Volatility::kVolatile;
    }
    if (option.name == "strict") routine.is_strict = ast::GetBooleanOption(option);
    if (option.name == "security") routine.is_security_definer = ast::GetBooleanOption(option);
    if (option.name == "leakproof") routine.is_leakproof = ast::GetBooleanOption(option);
    if (option.name == "parallel") {
      if (!ContainsWord("safe restricted unsafe", option.value))
        ThrowError(sqlstate::kSyntaxError, "parameter \"parallel\" must be SAFE, RESTRICTED, or UNSAFE");
      routine.parallel_safety = option.value[0];
    }
    if (option.name != "cost" && option.name != "rows") continue;
    const double estimate = std::strtod(std::string(option.value).c_str(), nullptr);
    if (estimate <= 0 || (option.name == "rows" && !routine.returns_set))
      ThrowError(sqlstate::kInvalidParameterValue,
                 "COST and ROWS must be positive, and ROWS needs a set-returning function");
    (option.name == "cost" ? routine.cost : routine.row_count) = estimate;
  }
  for (const ast::SetStatement* setting : attributes.settings)
    ApplyStoredSetting(change, *setting, routine.settings);
}

// Locks the name, and returns the routine that has it with the same input types. That may be `routine`
// itself.
std::optional<Routine> ClaimSignature(const SchemaChange& change, const Routine& routine) {
  change.LockName(routine.schema_oid, routine.name + "()");
  std::optional<Routine> existing;
  change.RepeatUntilStable([&] {
    existing.reset();
    const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
    // With the schema's name, because a search path skips the temporary schema.
    const Schema* schema = catalog->FindSchema(routine.schema_oid);
    if (schema == nullptr) return;
    for (const Routine* overload : FindRoutines(*catalog, schema->name, routine.name, {})) {
      if (overload->GetInputTypes() == routine.GetInputTypes()) existing = *overload;
    }
    if (existing.has_value()) change.Lock(existing->oid, TableLockMode::kExclusive);
  });
  return existing;
}

[[noreturn]] void ThrowDuplicate(const Routine& routine) {
  ThrowError(sqlstate::kDuplicateFunction, "function \"{}\" already exists with same argument types",
             routine.name);
}

// Stored calls must keep their meaning.
void CheckReplacement(const Routine& old_routine, const Routine& routine) {
  if (old_routine.is_procedure != routine.is_procedure)
    ThrowError(sqlstate::kWrongObjectType, "cannot change routine kind");
  const auto select = [](const Routine& source, bool (*has_mode)(ParameterMode)) {
    std::vector<RoutineParameter> parameters = source.parameters;
    std::erase_if(parameters, [&](const RoutineParameter& parameter) { return !has_mode(parameter.mode); });
    return parameters;
  };
  if (old_routine.result_type != routine.result_type || old_routine.returns_set != routine.returns_set ||
      (routine.result_type == RoutineType{oid::kRecord} &&
       !std::ranges::equal(select(old_routine, IsOutputMode), select(routine, IsOutputMode),
                           [](const auto& left, const auto& right) {
                             return left.name == right.name && left.type == right.type;
                           }))) {
    ThrowInvalidDefinition("cannot change return type of existing function");
  }
  if (!std::ranges::equal(select(old_routine, IsInputMode), select(routine, IsInputMode),
                          [](const auto& before, const auto& after) {
                            return (before.name.empty() || before.name == after.name) &&
                                   (before.mode == ParameterMode::kVariadic) ==
                                       (after.mode == ParameterMode::kVariadic) &&
                                   (before.default_expression.empty() || !after.default_expression.empty());
                          })) {
    ThrowInvalidDefinition("cannot rename an input parameter of an existing function, or remove its default");
  }
}

void MoveRoutine(const SchemaChange& change, const Routine& old_routine, Oid schema_oid,
                 std::string_view name) {
  Routine routine = old_routine;
  routine.schema_oid = schema_oid;
  routine.name = name;
  if (ClaimSignature(change, routine).has_value()) ThrowDuplicate(routine);
  UpdateDefinitions(change, routine);
  routine = *change.GetCatalog()->FindRoutine(routine.oid);  // Its own definitions may have been rewritten.
  routine.schema_oid = schema_oid;
  routine.name = name;
  change.GetContext().catalog.PutRoutine(std::move(routine));
}

void DefineStandardBody(const SchemaChange& change, Routine& routine) {
  for (const RoutineType type : routine.GetInputTypes()) {
    if (IsPolymorphicType(type.oid))
      ThrowInvalidDefinition("SQL function with unquoted function body cannot have polymorphic arguments");
  }
  routine.ignores_argument_collation = routine.body.find(kArgumentCollationComment) == std::string::npos;
  CanonicalText body = StoreQueries(change, routine.body, &routine);
  routine.body = std::move(body.text);
  routine.body_dependencies = std::move(body.dependencies);
}

std::vector<const Routine*> FindNamedRoutines(const SchemaChange& change, const CatalogSnapshot& catalog,
                                              const ast::RoutineName& name) {
  std::vector<const Routine*> routines =
      FindRoutines(catalog, name.name.schema, name.name.name, change.GetSearchPath());
  if (routines.empty()) return routines;
  if (!name.parameters.has_value()) {
    std::erase_if(routines, [first = routines[0]](const Routine* routine) {
      return routine != first && routine->GetInputTypes() == first->GetInputTypes();
    });
    return routines;
  }
  std::vector<RoutineType> types;
  for (const ast::RoutineParameter& parameter : *name.parameters) {
    if (IsInputMode(parameter.mode)) types.push_back(OpenRoutineType(change, parameter.type));
  }
  for (const Routine* routine : routines) {
    if (routine->GetInputTypes() == types ||
        (routine->is_procedure &&
         std::ranges::equal(routine->parameters, types, {}, &RoutineParameter::type))) {
      return {routine};
    }
  }
  return {};
}

}  // namespace

std::optional<Routine> OpenRoutine(const SchemaChange& change, const ast::RoutineName& name,
                                   TableLockMode mode, bool if_exists) {
  using Kind = ast::RoutineName::Kind;
  const std::string_view kind_name = name.kind == Kind::kProcedure ? "procedure" : "function";
  std::optional<Routine> routine;
  change.RepeatUntilStable([&] {
    const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
    const std::vector<const Routine*> matches = FindNamedRoutines(change, *catalog, name);
    if (matches.size() > 1)
      ThrowError(sqlstate::kAmbiguousFunction, "{} name \"{}\" is not unique", kind_name,
                 FormatWrittenName(name.name));
    routine = matches.empty() ? std::nullopt : std::optional(*matches[0]);
    if (routine.has_value()) change.Lock(routine->oid, mode);
  });
  if (!routine.has_value()) {
    change.ThrowOrSkip(if_exists, sqlstate::kUndefinedFunction,
                       fmt::format("{} {}{} does not exist", kind_name, FormatWrittenName(name.name),
                                   name.parameters.has_value() ? " with these argument types" : ""));
  } else if (name.kind != Kind::kAny && routine->is_procedure != (name.kind == Kind::kProcedure)) {
    ThrowError(sqlstate::kWrongObjectType, "{} is not a {}", routine->name, kind_name);
  }
  return routine;
}

void AddRoutine(const SchemaChange& change, Routine routine) {
  if (ClaimSignature(change, routine).has_value()) ThrowDuplicate(routine);
  routine.oid = change.AllocateOid();
  UpdateDefinitions(change, routine);
  change.GetContext().catalog.PutRoutine(std::move(routine));
}

void ApplyStoredSetting(const SchemaChange& change, const ast::SetStatement& setting,
                        std::vector<std::pair<std::string, std::string>>& settings) {
  using Action = ast::SetStatement::Action;
  std::erase_if(settings, [&](const auto& entry) {
    return setting.action == Action::kResetAll || EqualsIgnoringCase(entry.first, setting.name);
  });
  if (setting.action != Action::kSet && setting.action != Action::kFromCurrent) return;
  const std::string value = setting.action == Action::kSet
                                ? std::string(setting.value)
                                : change.GetContext().functions.FindSetting(setting.name).value_or("");
  settings.emplace_back(change.GetSession().ValidateSetting(std::string(setting.name), value), value);
}

void CreateRoutine(SchemaChange& change, const ast::CreateRoutineStatement& statement) {
  if (statement.language != "sql" && statement.language != "plpgsql")
    ThrowNotSupported(fmt::format("language \"{}\"", statement.language));
  Routine routine{.schema_oid = change.OpenCreationSchema(statement.name),
                  .name = std::string(statement.name.name),
                  .is_procedure = statement.is_procedure,
                  .language = statement.language == "sql" ? RoutineLanguage::kSql : RoutineLanguage::kPlpgsql,
                  .returns_set = statement.returns_set,
                  .body = std::string(statement.body),
                  .row_count = statement.returns_set ? Routine::kDefaultRowCount : 0,
                  .body_form = statement.body_form,
                  .has_current_spellings = !change.GetContext().functions.IsRestoringDump()};
  DefineParameters(change, statement.parameters, routine);
  DefineResultType(change, statement, routine);
  ApplyAttributes(change, statement.attributes, routine);
  if (routine.body_form != RoutineBodyForm::kString) DefineStandardBody(change, routine);
  if (const std::optional<Routine> existing = ClaimSignature(change, routine)) {
    if (!statement.or_replace) ThrowDuplicate(routine);
    RequireNoExtensionMember(*existing);
    CheckReplacement(*existing, routine);
    routine.oid = existing->oid;
    routine.comment = existing->comment;
    // Nothing recomputes the index entries and generated values that an earlier release's routine has given.
    // ce991b7 stored an SQL-standard body as a string.
    routine.ignores_argument_collation &= existing->body_form == RoutineBodyForm::kString
                                              ? existing->has_current_name_collations
                                              : existing->ignores_argument_collation;
    routine.has_current_name_collations = existing->has_current_name_collations;
    KeepEarlierTexts(*change.GetCatalog(), *existing, routine);
  } else {
    routine.has_current_name_collations = true;
    routine.oid = change.AllocateOid();
  }
  UpdateDefinitions(change, routine);
  change.GetContext().catalog.PutRoutine(routine);
  if (change.GetContext().functions.FindSetting("check_function_bodies") == "off") return;
  BindContext context = change.MakeBindContext();
  std::vector<Oid> search_path;
  for (const auto& [name, value] : routine.settings) {
    if (name != "search_path") continue;
    search_path = context.catalog->ResolveSearchPath(value, context.functions.GetUserName());
    context.search_path = search_path;
  }
  plpgsql::ValidateRoutine(routine, context);
}

void AlterRoutine(SchemaChange& change, const ast::AlterRoutineStatement& statement) {
  using Action = ast::ObjectAction;
  // Whoever stores a call of a routine holds ACCESS SHARE on it.
  const TableLockMode mode =
      statement.action <= Action::kSetSchema ? TableLockMode::kAccessExclusive : TableLockMode::kExclusive;
  ObjectDropper dropper(change, statement.is_cascade);
  std::vector<Oid> dropped_oids;
  for (const ast::RoutineName& name : statement.routines) {
    std::optional<Routine> routine = OpenRoutine(change, name, mode, statement.if_exists);
    if (!routine.has_value()) continue;
    RequireNoExtensionMember(*routine);
    if (statement.action == Action::kDrop) {
      dropper.AddTarget(dropped_oids.emplace_back(routine->oid));
    } else if (statement.action == Action::kRename) {
      MoveRoutine(change, *routine, routine->schema_oid, statement.value);
    } else if (statement.action == Action::kSetSchema) {
      const Oid schema_oid = change.OpenCreationSchema({.schema = statement.value, .name = routine->name});
      change.RequirePermanentSchemas(routine->schema_oid, schema_oid);
      if (schema_oid != routine->schema_oid) MoveRoutine(change, *routine, schema_oid, routine->name);
    } else {
      if (statement.action == Action::kSetOwner) RequireOwnerRole(change, statement.value);
      if (statement.action == Action::kComment) routine->comment = statement.value;
      ApplyAttributes(change, statement.attributes, *routine);
      change.GetContext().catalog.PutRoutine(std::move(*routine));
    }
  }
  for (const Oid oid : dropped_oids) dropper.DropRoutine(oid);
}

}  // namespace tusker::sql
