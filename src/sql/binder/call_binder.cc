#include "sql/binder/call_binder.h"

#include "sql/binder/collation.h"
#include "sql/binder/ordered_set_call.h"
#include "sql/binder/routine_binder.h"
#include "sql/binder/statement_binder.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/type_lookup.h"
#include "sql/functions/resolve.h"
#include "sql/functions/routine_signature.h"
#include "sql/functions/unsupported_names.h"
#include "sql/types/hstore.h"
#include "sql/types/range.h"

namespace tusker::sql {
namespace {

constexpr int kMaxNonScalarCallCount = 5000;  // Each is compared with those before it.

// The only function whose arguments are commonly named or omitted.
constexpr std::string_view kMakeIntervalParameters[] = {"years", "months", "weeks", "days",
                                                        "hours", "mins",   "secs"};

void CheckVariadicArgument(const ast::Expression& syntax, const Function& function) {
  if (syntax.variadic_position == 0 || function.routine != nullptr ||
      (function.is_variadic && function.argument_count == syntax.variadic_position))
    return;
  ThrowAt(syntax.location, sqlstate::kUndefinedFunction,
          "function {} with VARIADIC argument {} does not exist", function.name, syntax.variadic_position);
}

void CheckPlainCall(const ast::Expression& syntax) {
  const ast::CallOptions* options = syntax.call;
  if (options == nullptr || options->is_procedure) return;
  const std::string_view construct = options->over != nullptr     ? "OVER"
                                     : options->is_star           ? "*"
                                     : options->is_distinct       ? "DISTINCT"
                                     : options->filter != nullptr ? "FILTER"
                                                                  : "ORDER BY";
  ThrowAt(syntax.location, sqlstate::kWrongObjectType, "{} specified, but {} is not an aggregate function",
          construct, syntax.names.back());
}

}  // namespace

CallBinder::Expressions CallBinder::BindCallArguments(std::string_view name, const ast::Expression& syntax) {
  if (syntax.arguments.size() > kMaxArgumentCount) {
    ThrowAt(syntax.location, sqlstate::kTooManyArguments, "cannot pass more than {} arguments to a function",
            kMaxArgumentCount);
  }
  if (std::ranges::count(syntax.arguments, ast::ExpressionKind::kNamedArgument, &ast::Expression::kind) > 0 &&
      FindFunctions(name).empty()) {
    RejectUnsupportedFunction(name);
    ThrowAt(syntax.location, sqlstate::kUndefinedFunction, "function {} with these arguments does not exist",
            name);
  }
  constexpr size_t kCount = std::size(kMakeIntervalParameters);
  if (name != "make_interval" || syntax.arguments.size() > kCount)
    return binder_.expressions.BindAll(syntax.arguments);
  Expressions arguments(kCount);
  for (size_t index = 0; index < syntax.arguments.size(); ++index) {
    const ast::Expression* argument = syntax.arguments[index];
    size_t position = index;
    if (argument->kind == ast::ExpressionKind::kNamedArgument) {
      position = std::find(kMakeIntervalParameters, kMakeIntervalParameters + kCount, argument->text) -
                 kMakeIntervalParameters;
      argument = argument->arguments[0];
    }
    if (position == kCount || arguments[position] != nullptr) {
      ThrowAt(syntax.location, sqlstate::kUndefinedFunction,
              "function make_interval with these arguments does not exist");
    }
    arguments[position] = binder_.expressions.Bind(*argument);
  }
  std::replace(arguments.begin(), arguments.end(), static_cast<BoundExpression*>(nullptr),
               MakeInteger(oid::kInt4, 0));
  return arguments;
}

CallBinder::ResolvedCall CallBinder::ResolveCall(std::string_view name, Expressions arguments, int location) {
  const auto resolve = [&] {
    std::vector<Oid> types;
    for (const BoundExpression* argument : arguments) types.push_back(argument->type.oid);
    return RunAtLocation(location, [&] { return ResolveFunction(name, types, &context_.functions); });
  };
  ResolvedFunction resolved = resolve();
  // A polymorphic result keeps the row type of a table's row.
  if (IsPolymorphicType(resolved.function->result_type) &&
      std::ranges::count(resolved.argument_types, oid::kRecord) > 0) {
    for (BoundExpression*& argument : arguments) argument = binder_.types.ApplyRowType(argument);
    resolved = resolve();
  }
  for (size_t index = 0; index < arguments.size(); ++index) {
    arguments[index] =
        binder_.types.AcceptAnyType(binder_.types.Convert(arguments[index], resolved.argument_types[index]));
  }
  resolved.function = ApplyCollation(statement_, resolved.function, arguments);
  return {std::move(resolved), std::move(arguments)};
}

BoundExpression* CallBinder::MakeScalarCall(const ResolvedCall& call) {
  BoundExpression* result =
      MakeExpression(arena_, Kind::kFunction, call.resolved.result_type, call.arguments);
  result->function = call.resolved.function;
  const bool converts_row_to_hstore =
      result->type.oid == oid::kHstore && result->function->routine == nullptr &&
      result->function->name == "hstore" && call.arguments[0]->type.oid == oid::kRecord;
  if (!converts_row_to_hstore) return result;
  // A NULL row gives the names of its type's fields, which only the binder knows.
  const BoundExpression* row = call.arguments[0];
  const BoundExpression* shape =
      binder_.names.FindRecordShape(row->kind == Kind::kCast ? *row->arguments[0] : *row);
  if (shape == nullptr || shape->field_names == nullptr || row->kind == Kind::kRow) return result;
  HstoreBuilder null_fields(arena_);
  for (size_t index = 0; index < shape->arguments.size(); ++index)
    null_fields.AddPair(shape->field_names[index], {});
  return MakeNode(Kind::kCoalesce, oid::kHstore,
                  {result, MakeConstant(arena_, oid::kHstore, null_fields.Finish())});
}

BoundExpression* CallBinder::MakeCall(std::string_view name, Expressions arguments, int location) {
  return MakeScalarCall(ResolveCall(name, std::move(arguments), location));
}

BoundExpression* CallBinder::BindValueFunction(const ast::Expression& syntax) {
  static constexpr std::pair<std::string_view, Oid> kTimeFunctions[] = {
      {"current_timestamp", oid::kTimestamptz},
      {"localtimestamp", oid::kTimestamp},
      {"current_date", oid::kDate},
      {"current_time", oid::kTimetz},
      {"localtime", oid::kTime}};
  constexpr int64_t kMaxPrecision = 6;
  const std::string_view name = syntax.text;
  for (const auto& [keyword, type] : kTimeFunctions) {
    if (keyword != name) continue;
    const auto precision = static_cast<int32_t>(std::min(syntax.integer, kMaxPrecision));
    return binder_.types.Convert(MakeCall("now", {}), Type(type, precision), CastContext::kExplicit);
  }
  if (name == "current_catalog") return MakeCall("current_database", {});
  return MakeCall(name == "user" || name == "current_role" ? "current_user" : name, {});
}

const ast::Expression& CallBinder::DropVoidParameters(const ast::Expression& syntax) {
  std::vector<Type>& types = statement_.parameter_types;
  const auto is_void = [&](const ast::Expression* argument) {
    return argument->kind == ast::ExpressionKind::kParameter && options_.allows_parameters &&
           argument->integer >= 1 && argument->integer <= std::ssize(types) &&
           types[argument->integer - 1].oid == oid::kVoid;
  };
  if (syntax.kind != ast::ExpressionKind::kCall || std::ranges::none_of(syntax.arguments, is_void))
    return syntax;
  if (syntax.call != nullptr && syntax.call->is_procedure) {
    for (const ast::Expression* argument : syntax.arguments) {
      if (is_void(argument)) types[argument->integer - 1] = oid::kUnknown;
    }
    return syntax;
  }
  auto* copy = state_.syntax_arena.New<ast::Expression>(syntax);
  copy->arguments = state_.syntax_arena.NewArray<ast::Expression*>(
      syntax.arguments.size() - std::ranges::count_if(syntax.arguments, is_void));
  std::ranges::remove_copy_if(syntax.arguments, copy->arguments.begin(), is_void);
  return *copy;
}

BoundExpression* CallBinder::BindCall(const ast::Expression& written_syntax) {
  const ast::Expression& syntax = DropVoidParameters(written_syntax);
  if (std::optional<ResolvedCall> call = binder_.routines.ResolveCall(syntax))
    return BindResolvedCall(syntax, std::move(*call));
  const ast::Expression& rewritten = RewriteOrderedSetCall(syntax, state_.syntax_arena);
  const std::string_view name =
      binder_.operators.GetUnqualifiedName(rewritten.names, rewritten.location, "function");
  Expressions arguments = BindCallArguments(name, rewritten);

  if (arguments.size() == 1 && rewritten.call == nullptr) {
    if (name == "pg_typeof")
      return MakeInteger(oid::kRegtype, binder_.types.ApplyRowType(arguments[0])->type.GetDeclared().oid);
    if (FindFunctions(name).empty()) {
      const Oid type = FindUserTypeOid(*context_.catalog, "", name, context_.search_path);
      if (type != 0 && (!IsCompositeType(type) || ResolveType(*context_.catalog, type).domain != 0))
        ThrowNotSupported(fmt::format("{0}(value) for the cast value::{0}", name));
      const BoundExpression* shape =
          IsCompositeType(arguments[0]->type.oid) ? binder_.names.FindRecordShape(*arguments[0]) : nullptr;
      if (shape != nullptr &&
          std::count(shape->field_names, shape->field_names + shape->arguments.size(), name) > 0)
        ThrowNotSupported(fmt::format("{0}(row) for the field (row).{0}", name));
    }
    // date(x) is x::date.
    // A range's constructors have its name, but none takes a lone literal.
    if (const TypeInfo* type = FindBuiltinType(name);
        type != nullptr && (FindFunctions(name).empty() ||
                            (IsRangeType(type->oid) && arguments[0]->type.oid == oid::kUnknown))) {
      if (BoundExpression* cast = binder_.types.TryConvert(arguments[0], type->oid, CastContext::kExplicit))
        return cast;
    }
  }
  return BindResolvedCall(rewritten, ResolveCall(name, std::move(arguments), rewritten.location));
}

BoundExpression* CallBinder::BindResolvedCall(const ast::Expression& syntax, ResolvedCall call) {
  const std::string_view name = syntax.names.back();
  CheckVariadicArgument(syntax, *call.resolved.function);
  const FunctionKind kind = call.resolved.function->kind;
  if (kind != FunctionKind::kScalar && ++scope_->non_scalar_call_count > kMaxNonScalarCallCount) {
    ThrowError(sqlstate::kStatementTooComplex,
               "a query can have at most {} aggregate, window and set-returning calls",
               kMaxNonScalarCallCount);
  }
  if (kind == FunctionKind::kScalar || kind == FunctionKind::kSetReturning) {
    CheckPlainCall(syntax);
    BoundExpression* result =
        kind == FunctionKind::kScalar ? MakeScalarCall(call) : BindSetCall(syntax, call);
    const RoutineSignature* signature = call.resolved.function->routine;
    if (signature == nullptr) return result;
    const RoutineType declared = context_.catalog->FindRoutine(signature->oid)->result_type;
    if (declared.domain_oid != 0) result->type = ResolveType(*context_.catalog, declared.domain_oid);
    const Table* row_type = context_.catalog->FindTable(declared.table_oid);
    return row_type != nullptr && row_type->IsType() ? binder_.types.ApplyRowType(result) : result;
  }
  if (kind == FunctionKind::kAggregate && call.arguments.empty() &&
      (syntax.call == nullptr || !syntax.call->is_star)) {
    ThrowAt(syntax.location, sqlstate::kWrongObjectType,
            "{}(*) must be used to call a parameterless aggregate function", name);
  }
  if (syntax.call != nullptr && syntax.call->over != nullptr)
    return binder_.windows.BindWindowCall(syntax, call);
  if (kind == FunctionKind::kWindow) {
    ThrowAt(syntax.location, sqlstate::kWrongObjectType, "window function {} requires an OVER clause", name);
  }
  return BindAggregate(syntax, std::move(call));
}

std::span<BoundSortKey> CallBinder::BindSortKeys(std::span<const ast::SortKey> keys) {
  std::vector<BoundSortKey> bound;
  for (const ast::SortKey& key : keys) {
    bound.push_back({binder_.types.ResolveUnknown(binder_.expressions.Bind(*key.expression)),
                     key.is_descending, key.nulls_first});
    binder_.types.CheckComparable(*bound.back().expression, "ordering");
  }
  return CopyArray(bound);
}

BoundExpression* CallBinder::BindAggregate(const ast::Expression& syntax, ResolvedCall call) {
  const int location = syntax.location;
  BoundAggregate aggregate{.function = call.resolved.function, .arguments = CopyArray(call.arguments)};
  Expressions inputs = std::move(call.arguments);
  if (const ast::CallOptions* options = syntax.call) {
    aggregate.is_distinct = options->is_distinct;
    aggregate.filter = binder_.expressions.BindCondition(Clause::kFilter, options->filter, "FILTER");
    aggregate.order_by = BindSortKeys(options->order_by);
  }
  if (aggregate.is_distinct) {
    for (const BoundExpression* argument : inputs) binder_.types.CheckComparable(*argument, "equality");
    for (BoundSortKey& key : aggregate.order_by) {
      const auto argument = std::find_if(inputs.begin(), inputs.end(), [&](const auto* input) {
        const bool is_converted = input->kind == Kind::kCast && !input->is_explicit;
        return IsEquivalent(input, key.expression) ||
               (is_converted && IsEquivalent(input->arguments[0], key.expression));
      });
      if (argument == inputs.end()) {
        ThrowAt(key.expression->location, sqlstate::kInvalidColumnReference,
                "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
      }
      key.expression = *argument;
    }
  }
  for (const BoundSortKey& key : aggregate.order_by) inputs.push_back(key.expression);
  if (aggregate.filter != nullptr) inputs.push_back(aggregate.filter);

  // The aggregate belongs to the innermost query whose columns it uses.
  std::optional<uint32_t> depth;
  for (const BoundExpression* input : inputs) {
    VisitColumns(*input, [&](ColumnId id) { depth = std::max(depth.value_or(0), origins_[id].depth); });
  }
  Scope* owner = scope_;
  while (depth && owner->depth > *depth && owner->parent != nullptr) owner = owner->parent;
  for (const BoundExpression* input : inputs) {
    if (UsesColumn(*input, *owner, ColumnRole::kAggregate)) {
      ThrowAt(input->location, sqlstate::kGroupingError, "aggregate function calls cannot be nested");
    }
    if (UsesColumn(*input, *owner, ColumnRole::kWindow)) {
      ThrowAt(input->location, sqlstate::kGroupingError,
              "aggregate function calls cannot contain window function calls");
    }
    binder_.expressions.RejectSetCalls(*input, "aggregate function calls");
  }
  if (!GetRules(*owner).allows_aggregates) {
    ThrowAt(location, sqlstate::kGroupingError, "aggregate functions are not allowed in {}",
            GetRules(*owner).name);
  }

  const bool is_volatile =
      std::any_of(inputs.begin(), inputs.end(), [](const auto* input) { return IsVolatile(*input); });
  for (const BoundAggregate& other : owner->aggregates) {
    if (!is_volatile && other.function == aggregate.function && other.is_distinct == aggregate.is_distinct &&
        IsEquivalent(other.filter, aggregate.filter) && IsEquivalent(other.arguments, aggregate.arguments) &&
        IsEquivalent(other.order_by, aggregate.order_by)) {
      return MakeReference(other.column, location);
    }
  }
  aggregate.column = AddColumn(aggregate.function->name, call.resolved.result_type, ColumnRole::kAggregate);
  statement_.columns[aggregate.column].has_ascii_collation =
      HasAsciiCollation(statement_, aggregate.arguments);
  origins_[aggregate.column].depth = owner->depth;
  owner->aggregates.push_back(aggregate);
  return MakeReference(aggregate.column, location);
}

BoundSetCall CallBinder::AddSetCallColumns(const ResolvedCall& call, ColumnRole role, const BoundFrom* from) {
  const Function& function = *call.resolved.function;
  BoundSetCall bound{&function, CopyArray(call.arguments), static_cast<ColumnId>(statement_.columns.size())};
  if (function.output_columns.empty()) AddColumn(function.name, call.resolved.result_type, role, from);
  for (const OutputColumn& column : function.output_columns) {
    AddColumn(column.name,
              {column.type == oid::kAnyElement ? call.resolved.element_type : column.type, column.typmod},
              role, from);
  }
  const RowShape fields = function.routine != nullptr ? function.routine->result_fields : RowShape();
  for (size_t index = 0; index < fields.size(); ++index) {
    statement_.columns[bound.first_column + index].has_ascii_collation |=
        fields[index].has_ascii_collation && !context_.IgnoresRoutineCollations();
    origins_[bound.first_column + index].record_shape =
        binder_.routines.MakeRecordShape(fields[index].GetNestedFields());
  }
  if (fields.empty() && function.output_columns.size() <= 1)
    statement_.columns[bound.first_column].has_ascii_collation =
        HasAsciiResult(statement_, function, statement_.columns[bound.first_column].type.oid, call.arguments);
  bound.column_count = static_cast<uint32_t>(statement_.columns.size() - bound.first_column);
  return bound;
}

BoundExpression* CallBinder::BindSetCall(const ast::Expression& syntax, const ResolvedCall& call) {
  if (const ClauseRules& rules = GetRules(*scope_); !rules.allows_set_functions) {
    ThrowAt(syntax.location, sqlstate::kFeatureNotSupported, "set-returning functions are not allowed in {}",
            rules.name);
  }
  for (const BoundExpression* argument : call.arguments) {
    if (UsesColumn(*argument, *scope_, ColumnRole::kSetCall))
      ThrowNotSupported("nesting set-returning functions");
  }
  std::vector<BoundSetCall>& calls = scope_->set_calls;
  // PostgreSQL too runs equal calls once if they are parts of larger expressions, or repeat a select item in
  // ORDER BY.
  const bool needs_own_call =
      &syntax == scope_->select_item &&
      (call.resolved.function->volatility == Volatility::kVolatile ||
       std::ranges::any_of(call.arguments, [](const auto* argument) { return IsVolatile(*argument); }));
  const auto existing = std::find_if(calls.begin(), calls.end(), [&](const BoundSetCall& other) {
    return !needs_own_call && IsSameFunction(other.function, call.resolved.function) &&
           IsEquivalent(other.arguments, call.arguments);
  });
  BoundSetCall& bound = existing != calls.end()
                            ? *existing
                            : calls.emplace_back(AddSetCallColumns(call, ColumnRole::kSetCall, nullptr));
  const RoutineSignature* routine = bound.function->routine;
  if (bound.column_count == 1 && (routine == nullptr || routine->result_fields.empty()))
    return MakeReference(bound.first_column, syntax.location);
  if (!std::exchange(bound.has_witness, true)) {
    AddColumn("witness", oid::kBool, ColumnRole::kSetCall, nullptr);
    ++bound.column_count;
  }
  const ColumnId witness = bound.first_column + bound.column_count - 1;
  std::vector<BoundOutput> fields;
  for (ColumnId id = bound.first_column; id < witness; ++id) {
    fields.push_back({statement_.columns[id].name, MakeReference(id, syntax.location)});
  }
  BoundExpression* row = binder_.names.MakeRow(fields);
  if (routine != nullptr && !routine->result_fields.empty())
    binder_.names.SetRowTable(*row, context_.catalog->FindTable(routine->result_fields[0].table_oid));
  return binder_.names.MakeNullUnless(MakeReference(witness, syntax.location), row);
}

}  // namespace tusker::sql
