// Calls of user-defined functions and procedures.
#include <algorithm>

#include "sql/binder/collation.h"
#include "sql/binder/routine_binder.h"
#include "sql/binder/statement_binder.h"
#include "sql/catalog/catalog_function_context.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/type_lookup.h"
#include "sql/functions/extensions/extensions.h"
#include "sql/types/character_locale.h"
#include "sql/types/record.h"

namespace tusker::sql {
namespace {

// Only a session has a catalog with routines.
Value CallRoutine(const FunctionCall& call, const Value* arguments) {
  return static_cast<CatalogFunctionContext&>(call.context).CallRoutine(call, arguments);
}

RowGenerator* OpenRoutine(const FunctionCall& call, const Value* arguments) {
  return static_cast<CatalogFunctionContext&>(call.context).OpenRoutine(call, arguments);
}

// A procedure may end the transaction, so it runs after the plan that computes its arguments.
Value PackArguments(const FunctionCall& call, const Value* arguments) {
  const std::span<RecordField> fields = call.arena.NewArray<RecordField>(call.argument_types.size());
  for (size_t index = 0; index < fields.size(); ++index)
    fields[index] = {"", call.argument_types[index].oid, arguments[index]};
  return MakeRecord(fields, call.arena);
}

bool IsVariadic(const Routine& routine) {
  return std::ranges::count(routine.parameters, ParameterMode::kVariadic, &RoutineParameter::mode) > 0;
}

bool IsNamed(const ast::Expression* argument) {
  return argument->kind == ast::ExpressionKind::kNamedArgument;
}

}  // namespace

struct RoutineBinder::Candidate {
  const Routine* routine;
  std::vector<size_t> parameter_indexes;  // One for each argument of the call.
  Function* function;
  RoutineSignature* signature;
};

// Assigns the call's arguments to parameters, by position and by name.
std::optional<RoutineBinder::Candidate> RoutineBinder::MatchArguments(
    const Routine& routine, const ast::Expression& syntax, std::span<BoundExpression* const> arguments) {
  const std::vector<RoutineParameter>& parameters = routine.parameters;
  std::vector<size_t> passed;  // CALL also lists the output parameters.
  for (size_t index = 0; index < parameters.size(); ++index) {
    if (routine.is_procedure || IsInputMode(parameters[index].mode)) passed.push_back(index);
  }
  const bool is_variadic = !passed.empty() && parameters[passed.back()].mode == ParameterMode::kVariadic;
  if (syntax.variadic_position != 0 && (!is_variadic || syntax.variadic_position != passed.size()))
    return std::nullopt;
  std::vector<size_t> indexes;
  const std::span<Oid> types = arena_.NewArray<Oid>(arguments.size());
  for (size_t position = 0; position < types.size(); ++position) {
    const ast::Expression* argument = syntax.arguments[position];
    auto match = passed.begin() + static_cast<int>(std::min(position, passed.size() - (is_variadic ? 1 : 0)));
    if (IsNamed(argument)) {
      match = std::find_if(passed.begin(), passed.end(), [&](size_t index) {
        return parameters[index].name == argument->text &&
               parameters[index].mode != ParameterMode::kVariadic &&
               std::count(indexes.begin(), indexes.end(), index) == 0;
      });
    }
    if (match == passed.end()) return std::nullopt;
    indexes.push_back(*match);
    Oid type = parameters[*match].type.oid;
    if (const Oid table_oid = parameters[*match].type.table_oid; table_oid != 0) {
      const BoundExpression* shape = binder_.names.FindRecordShape(*arguments[position]);
      const Table* table = shape != nullptr ? binder_.names.FindRowTable(*shape) : nullptr;
      if (table != nullptr && table->oid != table_oid) return std::nullopt;
      // A literal or a row constructor is converted to the row type.
      const BoundExpression& value = *arguments[position];
      const bool needs_conversion =
          value.type.oid == oid::kUnknown || (value.kind == Kind::kRow && value.is_explicit);
      if ((needs_conversion || IsCompositeType(value.type.oid)) &&
          FindTypeRelation(*context_.catalog, GetRelationType(table_oid)) != nullptr)
        type = GetRelationType(table_oid);
    }
    types[position] = parameters[*match].mode != ParameterMode::kVariadic ? type
                      : type == oid::kAnyArray                            ? oid::kAnyElement
                      : type == oid::kAnyCompatibleArray                  ? oid::kAnyCompatible
                                                                          : GetElementType(type);
  }
  for (const size_t index : passed) {
    if (parameters[index].default_expression.empty() &&
        std::count(indexes.begin(), indexes.end(), index) == 0)
      return std::nullopt;
  }
  auto* signature = arena_.New<RoutineSignature>(RoutineSignature{routine.oid, types});
  // The call itself checks STRICT, which may change while a table's compiled expressions stay in use.
  auto* function = arena_.New<Function>(Function{.name = arena_.Copy(routine.name),
                                                 .result_type = routine.result_type.oid,
                                                 .argument_count = static_cast<uint8_t>(types.size()),
                                                 .volatility = routine.volatility,
                                                 .is_strict = false,
                                                 .scalar = routine.is_procedure ? PackArguments : CallRoutine,
                                                 .open_set = OpenRoutine,
                                                 .routine = signature});
  return Candidate{&routine, std::move(indexes), function, signature};
}

// The table whose row type `type` is or stands for in this call, or null.
const Table* RoutineBinder::FindRowType(RoutineType type, const RoutineSignature& signature,
                                        std::span<BoundExpression* const> arguments) {
  const auto is_any_element = [](Oid oid) { return oid == oid::kAnyElement || oid == oid::kAnyNonArray; };
  const bool is_compatible = type.oid == oid::kAnyCompatible;
  if (!is_compatible && !is_any_element(type.oid)) return context_.catalog->FindTable(type.table_oid);
  const Table* table = nullptr;
  for (size_t index = 0; index < arguments.size(); ++index) {
    const Oid declared = signature.argument_types[index];
    if (is_compatible ? declared != oid::kAnyCompatible : !is_any_element(declared)) continue;
    const BoundExpression* shape = binder_.names.FindRecordShape(*arguments[index]);
    if (shape == nullptr && arguments[index]->kind == Kind::kConstant) continue;  // NULL.
    const Table* other = shape != nullptr ? binder_.names.FindRowTable(*shape) : nullptr;
    if (other == nullptr || (table != nullptr && table != other)) return nullptr;
    table = other;
  }
  return table;
}

std::vector<RowField> RoutineBinder::GetResultFields(const Routine& routine, const ResolvedFunction& resolved,
                                                     std::span<BoundExpression* const> arguments,
                                                     const ast::FromItem* from_item) {
  std::vector<RowField> fields;
  const RoutineSignature& signature = *resolved.function->routine;
  const bool declares_polymorphic_row = IsPolymorphicType(routine.result_type.oid) && from_item != nullptr &&
                                        !from_item->column_declarations.empty();
  const Table* result_table =
      declares_polymorphic_row ? nullptr : FindRowType(routine.result_type, signature, arguments);
  if (result_table != nullptr) {
    fields = GetRowFields(*result_table);
  } else if (routine.result_type.oid == oid::kRecord) {
    for (const RoutineParameter& parameter : routine.parameters) {
      if (!IsOutputMode(parameter.mode)) continue;
      const std::string name =
          parameter.name.empty() ? fmt::format("column{}", fields.size() + 1) : parameter.name;
      fields.push_back(
          {arena_.Copy(name),
           SubstitutePolymorphicType(parameter.type.oid, signature.argument_types, resolved.argument_types)});
      if (parameter.type.domain_oid != 0)
        fields.back().type = ResolveType(*context_.catalog, parameter.type.domain_oid);
      if (const Table* row_type = FindRowType(parameter.type, signature, arguments);
          row_type != nullptr && row_type->IsType()) {
        fields.back().type = GetRelationType(row_type->oid);
      } else if (row_type != nullptr) {
        const RowShape nested = CopyRowShape(GetRowFields(*row_type), arena_);
        fields.back().nested_fields = nested.data();
        fields.back().nested_count = nested.size();
      }
    }
    if (fields.size() == 1 && !routine.is_procedure) fields.clear();  // That parameter is itself the record.
  }
  if (from_item == nullptr) return fields;
  const bool needs_declarations = resolved.result_type == oid::kRecord && fields.empty();
  if (needs_declarations == from_item->column_declarations.empty()) {
    ThrowError(sqlstate::kSyntaxError, "a column definition list is {} for functions returning \"record\"",
               needs_declarations ? "required" : "only allowed");
  }
  for (const ast::ColumnDeclaration& column : from_item->column_declarations)
    fields.push_back({column.name, BindTypeName(column.type, context_)});
  return fields;
}

// The result has one argument for each input parameter, in their order.
RoutineBinder::ResolvedCall RoutineBinder::BindCandidate(const Candidate& candidate,
                                                         ResolvedFunction resolved,
                                                         std::span<BoundExpression* const> written_arguments,
                                                         const ast::FromItem* from_item) {
  const Routine& routine = *candidate.routine;
  std::vector<BoundExpression*> arguments;
  std::vector<int> output_indexes;
  std::string_view output_name;
  for (size_t index = 0; index < routine.parameters.size(); ++index) {
    const RoutineParameter& parameter = routine.parameters[index];
    std::vector<BoundExpression*> values;
    int argument_index = -1;
    for (size_t position = 0; position < written_arguments.size(); ++position) {
      if (candidate.parameter_indexes[position] != index) continue;
      values.push_back(written_arguments[position]);
      argument_index = static_cast<int>(position);
    }
    if (IsOutputMode(parameter.mode)) {
      output_indexes.push_back(argument_index);
      output_name = parameter.name;
    }
    if (!IsInputMode(parameter.mode)) continue;
    const Oid type = SubstitutePolymorphicType(parameter.type.oid, candidate.signature->argument_types,
                                               resolved.argument_types);
    if (values.empty()) {
      arguments.push_back(binder_.BindStored(
          parameter.default_expression,
          {.usage = ExpressionUsage::kDefault,
           .target_type =
               parameter.type.table_oid >= kFirstUserObjectOid ? parameter.type.GetDeclaredOid() : type}));
    } else if (parameter.mode == ParameterMode::kVariadic) {
      arguments.push_back(MakeExpression(arena_, ExpressionKind::kArray, type, values));
    } else {
      arguments.push_back(values[0]);
    }
    if (parameter.type.table_oid != 0)
      arguments.back() = binder_.types.Convert(arguments.back(), oid::kRecord);
    if (parameter.type.domain_oid != 0)
      arguments.back() =
          binder_.types.Convert(arguments.back(), ResolveType(*context_.catalog, parameter.type.domain_oid));
  }
  const RowShape fields =
      CopyRowShape(GetResultFields(routine, resolved, written_arguments, from_item), arena_);
  candidate.signature->result_fields = fields;
  const bool has_collations = GetCharacterLocale() != CharacterLocale::kAscii;
  candidate.signature->has_ascii_collation =
      has_collations && HasAsciiCollation(statement_, written_arguments);
  candidate.signature->has_default_collation = has_collations && context_.rules == BindingRules::kCurrent &&
                                               HasDefaultCollation(statement_, written_arguments);
  candidate.signature->rules = context_.rules;
  candidate.signature->output_argument_indexes = CopyArray(output_indexes);
  if (routine.returns_set || from_item != nullptr) {
    std::vector<OutputColumn> columns;
    for (const RowField& field : fields) columns.push_back({field.name, field.type.oid, field.type.typmod});
    if (columns.empty() && !output_name.empty())
      columns.push_back({arena_.Copy(output_name), resolved.result_type});
    candidate.function->kind = FunctionKind::kSetReturning;
    candidate.function->output_columns = CopyArray(columns);
  }
  return {std::move(resolved), std::move(arguments)};
}

std::vector<const Routine*> RoutineBinder::FindCalledRoutines(const ast::Expression& syntax) const {
  if (syntax.kind != ast::ExpressionKind::kCall) return {};
  const ast::NameList names = syntax.names;
  std::vector<const Routine*> routines = FindRoutines(
      *context_.catalog, names.size() > 1 ? names[names.size() - 2] : "", names.back(), context_.search_path);
  if (syntax.text.empty()) return routines;
  const auto stored = std::ranges::find(routines, syntax.text,
                                        [](const Routine* routine) { return std::to_string(routine->oid); });
  return stored == routines.end() ? routines : std::vector{*stored};
}

// Of routines that take the same types, one in an earlier schema hides the others, and one that is not
// variadic hides one that is.
std::vector<RoutineBinder::Candidate> RoutineBinder::FindCandidates(
    std::span<const Routine* const> routines, const ast::Expression& syntax,
    std::span<BoundExpression* const> arguments) {
  std::vector<Candidate> candidates;
  for (const Routine* routine : routines) {
    std::optional<Candidate> candidate = MatchArguments(*routine, syntax, arguments);
    if (!candidate) continue;
    const auto has_same_types = [&](const Candidate& earlier) {
      return std::ranges::equal(earlier.signature->argument_types, candidate->signature->argument_types);
    };
    // Of overloads that differ only in domains, the one that has those of the most arguments.
    const auto count_domain_matches = [&](const Candidate& each) {
      int count = 0;
      for (size_t index = 0; index < arguments.size(); ++index)
        count += each.routine->parameters[each.parameter_indexes[index]].type.domain_oid ==
                 arguments[index]->type.domain;
      return count;
    };
    std::erase_if(candidates, [&](const Candidate& earlier) {
      return has_same_types(earlier) && count_domain_matches(earlier) < count_domain_matches(*candidate);
    });
    const auto hides_candidate = [&](const Candidate& earlier) {
      return has_same_types(earlier) && (earlier.routine->schema_oid != routine->schema_oid ||
                                         count_domain_matches(earlier) > count_domain_matches(*candidate) ||
                                         (IsVariadic(*routine) && !IsVariadic(*earlier.routine)));
    };
    if (std::ranges::any_of(candidates, hides_candidate)) continue;
    std::erase_if(candidates, [&](const Candidate& earlier) {
      return has_same_types(earlier) && IsVariadic(*earlier.routine) && !IsVariadic(*routine);
    });
    candidates.push_back(std::move(*candidate));
  }
  return candidates;
}

bool RoutineBinder::PrecedesBuiltins(const Routine& routine) const {
  const SearchPath path = context_.search_path;
  const auto builtins = std::ranges::find(path, kPgCatalogSchemaOid);
  return builtins != path.end() && std::ranges::find(path, routine.schema_oid) < builtins;
}

// CallBinder binds these itself, so ResolveFunction does not know them as competitors.
bool RoutineBinder::IsSpecialForm(const ast::Expression& syntax, std::span<const Candidate> candidates,
                                  std::span<const Oid> types) const {
  const std::string_view name = syntax.names.back();
  if (syntax.names.size() > 1 || (syntax.call != nullptr && syntax.call->is_procedure)) return false;
  if (syntax.call != nullptr && syntax.call->is_within_group) return true;
  const auto has_match = [&](auto is_match) {
    return std::ranges::any_of(candidates, [&](const Candidate& candidate) {
      return std::ranges::equal(types, candidate.signature->argument_types, is_match);
    });
  };
  if (has_match(std::equal_to())) return false;
  if (const TypeInfo* type = FindBuiltinType(name);
      type != nullptr && types.size() == 1 && FindFunctions(name).empty())
    return types[0] == oid::kUnknown || FindCast(types[0], type->oid, CastContext::kExplicit).has_value();
  return (name == "make_interval" || name == "pg_typeof") && !has_match([](Oid actual, Oid declared) {
           return actual == oid::kUnknown || FindCast(actual, declared, CastContext::kImplicit).has_value();
         });
}

std::optional<RoutineBinder::ResolvedCall> RoutineBinder::ResolveCall(const ast::Expression& syntax,
                                                                      const ast::FromItem* from_item) {
  const std::vector<const Routine*> routines = FindCalledRoutines(syntax);
  const bool is_procedure_call =
      syntax.kind == ast::ExpressionKind::kCall && syntax.call != nullptr && syntax.call->is_procedure;
  if (routines.empty() && !is_procedure_call) return std::nullopt;
  if (!std::is_partitioned(syntax.arguments.begin(), syntax.arguments.end(), std::not_fn(IsNamed)))
    ThrowAt(syntax.location, sqlstate::kSyntaxError, "positional argument cannot follow named argument");
  std::vector<BoundExpression*> arguments;
  std::vector<Oid> types;
  for (const ast::Expression* argument : syntax.arguments) {
    arguments.push_back(binder_.expressions.Bind(IsNamed(argument) ? *argument->arguments[0] : *argument));
    types.push_back(arguments.back()->type.oid);
  }

  std::vector<Candidate> candidates = FindCandidates(routines, syntax, arguments);
  if (IsSpecialForm(syntax, candidates, types)) return std::nullopt;
  std::vector<const Function*> functions;
  size_t preceding_count = 0;
  for (const Candidate& candidate : candidates) {
    functions.push_back(candidate.function);
    preceding_count += PrecedesBuiltins(*candidate.routine);
  }
  const std::string_view name = syntax.names.back();
  const bool includes_builtins =
      syntax.names.size() == 1 && (types.empty() || !IsNamed(syntax.arguments.back()));
  ResolvedFunction resolved = RunAtLocation(syntax.location, [&] {
    return ResolveFunction(name, types, &context_.functions, functions, includes_builtins, preceding_count);
  });
  for (size_t index = 0; index < arguments.size(); ++index)
    arguments[index] =
        binder_.types.AcceptAnyType(binder_.types.Convert(arguments[index], resolved.argument_types[index]));

  const RoutineSignature* signature = resolved.function->routine;
  std::erase_if(candidates, [&](const Candidate& candidate) {
    return signature == nullptr ||
           !std::ranges::equal(candidate.signature->argument_types, signature->argument_types);
  });
  if (candidates.size() > 1)
    ThrowAt(syntax.location, sqlstate::kAmbiguousFunction, "function {} is not unique for these arguments",
            name);
  if (is_procedure_call != (!candidates.empty() && candidates[0].routine->is_procedure)) {
    ThrowAt(syntax.location, sqlstate::kWrongObjectType, "{} is {}a procedure", name,
            is_procedure_call ? "not " : "");
  }
  if (candidates.empty()) return ResolvedCall{std::move(resolved), std::move(arguments)};
  if (context_.bindings != nullptr) context_.bindings->routine_oids[&syntax] = signature->oid;
  if (resolved.result_type == oid::kTrigger)
    ThrowAt(syntax.location, sqlstate::kFeatureNotSupported,
            "trigger functions can only be called as triggers");
  statement_.routine_calls.push_back({signature->oid, syntax.location});
  if (const Routine& routine = *candidates[0].routine; routine.language == RoutineLanguage::kNative) {
    // Other routines are authorized when they are compiled. All roles share a table's WriteProgram, so its
    // writers authorize its expressions.
    const bool is_shared = binder_.IsBindingDefinition() &&
                           (scope_->clause == Clause::kCheck || scope_->clause == Clause::kGenerated ||
                            scope_->clause == Clause::kIndexKey || scope_->clause == Clause::kIndexPredicate);
    if (context_.bindings == nullptr && !is_shared && !options_.is_for_description) {
      const PrivilegeChecker checker(*context_.catalog, context_.functions);
      const bool needs_schema_usage = !binder_.IsBindingDefinition();
      if (needs_schema_usage || checker.GetPrivileges(SecuredKind::kRoutine, routine.oid) == 0)
        checker.RequireExecution(routine);
    }
    resolved.function = &GetExtensionFunction(routine.name, signature->argument_types);
    return ResolvedCall{std::move(resolved), std::move(arguments)};
  }
  if (is_procedure_call) statement_.procedure = resolved.function;
  return BindCandidate(candidates[0], std::move(resolved), arguments, from_item);
}

}  // namespace tusker::sql
