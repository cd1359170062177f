#include "sql/plpgsql/frame.h"

#include <algorithm>

#include "sql/plpgsql/extra_checks.h"
#include "sql/types/array.h"
#include "sql/types/format.h"

namespace tusker::sql::plpgsql {

Frame::Frame(const Program& program, Host& host, TableTypes& table_types)
    : program_(program),
      host_(host),
      table_types_(table_types),
      functions_(host.GetContext().functions),
      arena_(host.GetVariableArena()),
      scratch_(host.GetScratchArena()),
      states_(arena_.NewArray<VariableState>(program.variables.size())) {
  for (size_t slot = 0; slot < states_.size(); ++slot) {
    states_[slot].type = program.variables[slot].type;
    states_[slot].fields = program.variables[slot].fields;
  }
  SetFound(false);
}

void Frame::Initialize(Slot slot) {
  const Variable& variable = program_.variables[slot];
  states_[slot].fields = variable.fields;
  states_[slot].value.Assign(Value::Null(), arena_);
  states_[slot].is_expanded = states_[slot].is_value_stale = false;
  if (variable.initializer != nullptr) return Assign({slot}, Evaluate(*variable.initializer));
  if (variable.type.domain != oid::kInvalid) functions_.CheckDomain(variable.type.domain, Value::Null());
}

void Frame::Store(Slot slot, Value value) {
  if (value.IsNull() && program_.variables[slot].is_not_null) {
    ThrowError(sqlstate::kNullValueNotAllowed,
               "null value cannot be assigned to variable \"{}\" declared NOT NULL",
               program_.variables[slot].name);
  }
  states_[slot].value.Assign(value, arena_);
  states_[slot].is_expanded = states_[slot].is_value_stale = false;
}

Value Frame::GetFlatValue(Slot slot) {
  VariableState& state = states_[slot];
  if (state.is_value_stale) {
    state.value.Assign(state.expanded->Flatten(scratch_), arena_);
    state.is_value_stale = false;
  }
  return state.value.Get();
}

RowShape Frame::InternShape(RowShape fields) {
  if (std::ranges::any_of(fields, &RowField::nested_count))
    fields = CopyRowShape(fields, scratch_);  // Limits the depth.
  for (const RowShape shape : shapes_) {
    if (std::ranges::equal(shape, fields)) return shape;
  }
  return shapes_.emplace_back(CopyRowShape(fields, arena_));
}

void Frame::CheckFieldCount(size_t target_count, const Row& row) {
  if (target_count == row.fields.size()) return;
  ReportExtraCheck(host_, "strict_multi_assignment", sqlstate::kDatatypeMismatch,
                   "number of source and target fields in assignment does not match");
}

// `column` is a field of the variable, or the column from which it has its type.
Value Frame::ConvertForColumn(Slot slot, const RowField& column, TypedValue source, bool is_element) {
  const Value converted = ConvertValue(source, column.type, functions_, scratch_);
  if (table_types_.HasChanges()) table_types_.RequireNoLoss(slot, column, source, converted, is_element);
  return converted;
}

void Frame::UpdateFieldsIfNull(Slot slot) {
  if (program_.variables[slot].HasTableRowType() && states_[slot].value.Get().IsNull())
    states_[slot].fields = table_types_.ChooseNullFields(slot, states_[slot].fields);
}

void Frame::AssignRecord(Slot slot, const Row& row, bool is_next_row) {
  RowShape fields = program_.variables[slot].is_dynamic ? InternShape(row.fields) : states_[slot].fields;
  if (table_types_.DetectChanges()) {
    fields = table_types_.ChooseAssignedFields(slot, fields, row.fields);
    if (!is_next_row) states_[slot].assigned_column_count = table_types_.GetChangedColumnCount(slot);
  }
  CheckFieldCount(fields.size(), row);
  const std::span<Value> values = scratch_.NewArray<Value>(fields.size());
  // A query without a row gives NULLs, whatever the domains of the fields.
  const bool has_values = !std::ranges::all_of(row.values, &Value::IsNull);
  for (size_t index = 0; has_values && index < std::min(fields.size(), row.fields.size()); ++index)
    values[index] = ConvertForColumn(slot, fields[index], {row.values[index], row.fields[index].type});
  Store(slot, PackRecord(fields, values.data(), scratch_));
  states_[slot].type = oid::kRecord;
  states_[slot].fields = fields;
}

Frame::Subscripts Frame::EvaluateSubscripts(const Target& target) {
  Subscripts subscripts;
  for (const Fragment* expression : target.subscripts) {
    const Value subscript = EvaluateAs(*expression, oid::kInt4);
    if (subscript.IsNull())
      ThrowError(sqlstate::kNullValueNotAllowed, "array subscript in assignment must not be null");
    subscripts.push_back(subscript.GetInteger());
  }
  if (subscripts.size() > kMaxArrayDimensions)
    ThrowError(sqlstate::kProgramLimitExceeded, "an array can have at most {} dimensions",
               kMaxArrayDimensions);
  return subscripts;
}

// Whether `target` is a variable, or an element of one, whose declared type is current, and is neither record
// nor a domain.
bool Frame::IsPlainVariable(const Target& target) const {
  const Variable& variable = program_.variables[target.slot];
  return target.field.empty() && variable.type.oid != oid::kRecord && variable.type.domain == oid::kInvalid &&
         !variable.is_dynamic && !table_types_.HasChanges();
}

bool Frame::TrySetExpandedElement(Slot slot, std::span<const int64_t> subscripts, Value element) {
  VariableState& state = states_[slot];
  if (state.GetArray().IsNull()) return false;
  if (!ExpandedArray::CanSetElement(ArrayView(state.GetArray()), subscripts)) return false;
  if (!state.is_expanded) {
    if (state.expanded == nullptr) state.expanded = arena_.New<ExpandedArray>(arena_);
    state.expanded->Load(state.value.Get());
    state.is_expanded = true;
  }
  state.expanded->SetElement(subscripts, element, scratch_);
  state.is_value_stale = true;
  return true;
}

// Requires IsPlainVariable(target) and an array type.
void Frame::AssignElement(const Target& target, TypedValue source) {
  const Type array_type = states_[target.slot].type;
  const Type element_type{GetElementType(array_type.oid), array_type.typmod};
  const Subscripts subscripts = EvaluateSubscripts(target);
  const TypeSource* type_source = program_.variables[target.slot].source;
  const Value element =
      ConvertForColumn(target.slot, {type_source != nullptr ? type_source->column_name : "", element_type},
                       source, /*is_element=*/true);
  if (TrySetExpandedElement(target.slot, subscripts, element)) return;
  Store(target.slot,
        SetArrayElement(element_type.oid, GetFlatValue(target.slot), subscripts, element, scratch_));
}

// Evaluates nothing if it returns false.
bool Frame::TryAppendElement(const Fragment& expression) {
  const VariableState& state = states_[expression.appended_slot];
  if (state.GetArray().IsNull()) return false;
  const ArrayView array(state.GetArray());
  if (array.GetDimensions().size() != 1) return false;
  const int64_t subscripts[] = {int64_t{array.GetDimensions()[0].lower_bound} +
                                array.GetDimensions()[0].length};
  if (!ExpandedArray::CanSetElement(array, subscripts)) return false;
  const Oid element_type = GetElementType(state.type.oid);
  const TypedValue element{EvaluateCompiled(expression, *expression.appended_element), element_type};
  return TrySetExpandedElement(
      expression.appended_slot, subscripts,
      ConvertValue(element, {element_type, state.type.typmod}, functions_, scratch_));
}

void Frame::AssignExpression(const Target& target, const Fragment& expression) {
  if (expression.appended_slot == target.slot && target.subscripts.empty() && IsPlainVariable(target) &&
      CanUseCompiled(expression) && TryAppendElement(expression))
    return;
  Assign(target, Evaluate(expression));
}

// `current` is the variable or field that `target` names. Returns its new value.
Value Frame::ConvertForTarget(const Target& target, TypedValue current, TypedValue source) {
  const TypeSource* type_source = program_.variables[target.slot].source;
  const std::string_view column_name =
      target.field.empty() && type_source != nullptr ? type_source->column_name : target.field;
  if (target.subscripts.empty()) return ConvertForColumn(target.slot, {column_name, current.type}, source);
  const Oid element_type = GetElementType(current.type.oid);
  if (element_type == oid::kInvalid) {
    if (current.type.oid == oid::kJsonb) ThrowNotSupported("assignment to a subscript of jsonb");
    ThrowError(sqlstate::kDatatypeMismatch, "cannot subscript type {}",
               FormatTypeName(current.type, &functions_));
  }
  const Subscripts subscripts = EvaluateSubscripts(target);
  const RowField element{column_name, {element_type, current.type.typmod}};
  const Value array =
      SetArrayElement(element_type, current.value, subscripts,
                      ConvertForColumn(target.slot, element, source, /*is_element=*/true), scratch_);
  if (current.type.domain != oid::kInvalid) functions_.CheckDomain(current.type.domain, array);
  return array;
}

void Frame::Assign(const Target& target, TypedValue source) {
  const Variable& variable = program_.variables[target.slot];
  VariableState& state = states_[target.slot];
  if (variable.source != nullptr && table_types_.DetectChanges()) UpdateFieldsIfNull(target.slot);
  if (IsPlainVariable(target)) {
    if (target.subscripts.empty())
      return Store(target.slot, source.type == state.type
                                    ? source.value
                                    : ConvertValue(source, state.type, functions_, scratch_));
    if (IsArrayType(state.type.oid)) return AssignElement(target, source);
  }
  if (!target.field.empty()) {
    if (state.fields.empty())
      ThrowError(sqlstate::kObjectNotInPrerequisiteState, "record \"{}\" is not assigned yet", variable.name);
    const auto field = std::find_if(state.fields.begin(), state.fields.end(), [&](const RowField& candidate) {
      return candidate.name == target.field;
    });
    if (field == state.fields.end())
      ThrowError(sqlstate::kUndefinedColumn, "record \"{}\" has no field \"{}\"", variable.name,
                 target.field);
    const std::span<Value> values = state.value.Get().IsNull()
                                        ? scratch_.NewArray<Value>(state.fields.size())
                                        : UnpackRecord(state.value.Get(), scratch_).values;
    Value& value = values[field - state.fields.begin()];
    // Only a table's row type is fixed. An anonymous record takes the fields of the row that is assigned.
    const bool replaces_shape = field->nested_count != 0 && field->nested_fields[0].table_oid == 0 &&
                                IsRowType(source.type.oid) && !source.value.IsNull() &&
                                target.subscripts.empty();
    if (replaces_shape) {
      const RowShape nested = UnpackRecord(source.value, scratch_).fields;
      const std::span<RowField> fields = scratch_.NewArray<RowField>(state.fields.size());
      std::ranges::copy(state.fields, fields.begin());
      RowField& replaced = fields[field - state.fields.begin()];
      replaced.nested_fields = nested.data();
      replaced.nested_count = nested.size();
      value = source.value;
      const RowShape shape = InternShape(fields);
      Store(target.slot, PackRecord(shape, values.data(), scratch_));
      state.fields = shape;
      return;
    }
    value = target.subscripts.empty() && field->nested_count != 0
                ? ConvertField(source, *field, functions_, scratch_)
                : ConvertForTarget(target, {value, field->type}, source);
    Store(target.slot, PackRecord(state.fields, values.data(), scratch_));
  } else if ((variable.type.oid != oid::kRecord && !variable.is_dynamic) || !target.subscripts.empty()) {
    Store(target.slot, ConvertForTarget(target, GetVariable(target.slot), source));
  } else if (IsRowType(source.type.oid) && !source.value.IsNull()) {
    Row row = UnpackRecord(source.value, scratch_);
    if (std::ranges::equal(row.fields, source.fields, [](const RowField& actual, const RowField& known) {
          return actual.name == known.name && actual.type.oid == known.type.oid;
        })) {
      row.fields = source.fields;
    }
    AssignRecord(target.slot, row);
  } else if (variable.HasTableRowType() && !variable.fields.empty() &&
             GetTypeCategory(source.type.oid) == 'S' && !source.value.IsNull()) {
    const Value row =
        ConvertValue(source, GetRelationType(variable.fields[0].table_oid), functions_, scratch_);
    AssignRecord(target.slot, UnpackRecord(row, scratch_));
  } else if (variable.type.oid == oid::kRecord && !source.value.IsNull()) {
    ThrowError(sqlstate::kDatatypeMismatch, "cannot assign a non-composite value to record variable \"{}\"",
               variable.name);
  } else {
    Store(target.slot, source.value);
    if (variable.type.oid != oid::kRecord) state.type = source.type;
  }
}

void Frame::AssignRow(std::span<const Target> targets, const Row& row, bool is_next_row) {
  if (targets.size() == 1 && targets[0].field.empty() &&
      program_.variables[targets[0].slot].type.oid == oid::kRecord)
    return AssignRecord(targets[0].slot, row, is_next_row);
  CheckFieldCount(targets.size(), row);
  for (size_t index = 0; index < targets.size(); ++index) {
    TypedValue source = index < row.fields.size() ? TypedValue{row.values[index], row.fields[index].type}
                                                  : TypedValue{Value::Null(), oid::kText};
    if (row.is_missing) source.type = source.type.GetBase();  // No domain has checked these NULLs.
    Assign(targets[index], source);
  }
}

std::span<Value> Frame::GatherValues(const Fragment& fragment) {
  const std::span<Value> values = scratch_.NewArray<Value>(fragment.slots.size());
  for (size_t index = 0; index < values.size(); ++index) values[index] = GetFlatValue(fragment.slots[index]);
  return values;
}

bool Frame::CanUseCompiled(const Fragment& expression) const {
  return expression.compiled != nullptr && !table_types_.HasChanges() &&
         functions_.GetCatalogTransaction().GetVersion() == program_.catalog_version &&
         functions_.GetSearchPathSetting() == program_.search_path_setting;
}

// `expression` is the `compiled` or the `appended_element` of `fragment`.
Value Frame::EvaluateCompiled(const Fragment& fragment, const CompiledExpression& expression) {
  for (const Slot slot : fragment.whole_array_slots) GetFlatValue(slot);
  const std::span<Value> values = scratch_.NewArray<Value>(fragment.slots.size());
  for (size_t index = 0; index < values.size(); ++index) {
    const VariableState& variable = states_[fragment.slots[index]];
    values[index] = variable.is_value_stale ? variable.expanded->GetReference() : variable.value.Get();
  }
  EvaluationState state{functions_, &scratch_, nullptr, values.data()};
  return expression.Evaluate(state);
}

TypedValue Frame::Evaluate(const Fragment& expression) {
  if (CanUseCompiled(expression)) {
    if (expression.appended_slot != kNoSlot) GetFlatValue(expression.appended_slot);
    return {EvaluateCompiled(expression, *expression.compiled), expression.compiled_type,
            expression.compiled_fields};
  }
  FirstRowSink sink(scratch_, 2);
  Execute({&expression}, sink);
  const Row& row = sink.GetRow();
  if (row.fields.size() != 1)
    ThrowError(sqlstate::kSyntaxError, "query returned {} columns", row.fields.size());
  if (sink.GetRowCount() > 1) ThrowError(sqlstate::kCardinalityViolation, "query returned more than one row");
  return {row.values[0], row.fields[0].type, row.fields[0].GetNestedFields()};
}

std::optional<std::string> Frame::EvaluateAsText(const Fragment& expression) {
  const TypedValue result = Evaluate(expression);
  if (result.value.IsNull()) return std::nullopt;
  std::string text;
  FormatText(result.type.oid, result.value, functions_, text);
  return text;
}

// The statement may wait for a migration, after which a whole row would no longer fit its table.
void Frame::PrepareRowVariables(const Fragment& fragment) {
  for (const Slot slot : fragment.whole_row_slots) table_types_.LockVariableTable(slot);
  if (!table_types_.DetectChanges()) return;
  for (const Slot slot : fragment.slots) UpdateFieldsIfNull(slot);
}

StatementResult Frame::ExecuteRequest(const StatementRequest& request, RowSink& sink) {
  if (!table_types_.IsActive()) return host_.Execute(request, sink);
  StatementResult result;
  try {
    result = host_.Execute(request, sink);
  } catch (const Error& error) {
    // An outdated type can cause a data exception, a constraint violation or a mismatch of types.
    const std::string_view code = error.sqlstate.GetCode();
    if (code.starts_with("22") || code.starts_with("23") || code.starts_with("42"))
      table_types_.DetectChanges();
    throw;
  }
  table_types_.DetectChanges();
  return result;
}

StatementResult Frame::Execute(const Query& query, RowSink& sink) {
  if (query.is_dynamic) return ExecuteDynamic(query, sink);
  const Fragment& fragment = *query.fragment;
  PrepareRowVariables(fragment);
  const std::span<Value> values = GatherValues(fragment);
  StatementRequest request{
      fragment.text, {fragment.variables, program_.conflict, program_.is_standard_body}, values};
  if (fragment.has_dynamic_variables || table_types_.HasChanges()) {
    const std::span<StatementVariable> variables =
        scratch_.NewArray<StatementVariable>(fragment.slots.size());
    for (size_t index = 0; index < variables.size(); ++index) {
      const Slot slot = fragment.slots[index];
      const VariableState& state = states_[slot];
      TypedValue variable{values[index], state.type, state.fields};
      if (std::ranges::count(fragment.whole_row_slots, slot) != 0)
        variable = table_types_.ExtendToCurrentFields(slot, variable, state.assigned_column_count);
      values[index] = variable.value;
      variables[index] = fragment.variables[index];
      variables[index].type = variable.type;
      variables[index].fields = variable.fields;
    }
    request.variables.variables = variables;
  }
  return ExecuteRequest(request, sink);
}

StatementResult Frame::ExecuteDynamic(const Query& query, RowSink& sink) {
  const Value text = EvaluateAs(*query.fragment, oid::kText);
  if (text.IsNull()) ThrowError(sqlstate::kNullValueNotAllowed, "query string argument of EXECUTE is null");
  const std::span<StatementVariable> variables = scratch_.NewArray<StatementVariable>(query.arguments.size());
  const std::span<Value> values = scratch_.NewArray<Value>(variables.size());
  for (size_t index = 0; index < variables.size(); ++index) {
    PrepareRowVariables(*query.arguments[index]);
    const TypedValue argument = Evaluate(*query.arguments[index]);
    values[index] = argument.value;
    variables[index] = {.name = scratch_.Copy(fmt::format("${}", index + 1)), .type = argument.type};
    if (IsRowType(argument.type.oid) && !argument.value.IsNull())
      variables[index].fields = UnpackRecord(argument.value, scratch_).fields;
  }
  return ExecuteRequest(
      {text.GetBytes(), {variables}, values, /*is_dynamic=*/true, /*allows_transaction_control=*/false},
      sink);
}

}  // namespace tusker::sql::plpgsql
