#include "sql/binder/assignment_path.h"

#include "io/fiber.h"
#include "sql/binder/statement_binder.h"
#include "sql/types/array.h"
#include "sql/types/hstore.h"
#include "sql/types/record.h"

namespace tusker::sql {
namespace {

// The arguments of each setter are the container, the new part and what selects it.
Value SetElement(const FunctionCall& call, const Value* arguments) {
  int64_t subscripts[kMaxArrayDimensions];
  const size_t subscript_count = call.argument_types.size() - 2;
  for (size_t index = 0; index < subscript_count; ++index) {
    if (arguments[index + 2].IsNull()) {
      ThrowError(sqlstate::kNullValueNotAllowed, "array subscript in assignment must not be null");
    }
    subscripts[index] = arguments[index + 2].GetInteger();
  }
  return SetArrayElement(call.argument_types[1].oid, arguments[0], {subscripts, subscript_count},
                         arguments[1], call.arena);
}
constexpr Function kSetElement =
    DefineScalar("array_set_element", {oid::kAnyArray, oid::kAnyElement, oid::kInt4}, oid::kAnyArray,
                 SetElement)
        .NonStrict()
        .Variadic();

Value SetField(const FunctionCall& call, const Value* arguments) {
  const std::span<RecordField> fields = arguments[0].IsNull()
                                            ? MakeNullFields(call.result_type.oid, call.context, call.arena)
                                            : ReadRecordFields(arguments[0], call.arena);
  const size_t index = arguments[2].GetInteger();
  if (index >= fields.size() || fields[index].type != call.argument_types[1].oid) ThrowChangedRowType();
  fields[index].value = arguments[1];
  return MakeRecord(fields, call.arena);
}
constexpr Function kSetField =
    DefineScalar("record_set_field", {oid::kRecord, oid::kAny, oid::kInt4}, oid::kAny, SetField)
        .Stable()
        .NonStrict();

Value SetHstoreValue(const FunctionCall& call, const Value* arguments) {
  if (arguments[2].IsNull())
    ThrowError(sqlstate::kNullValueNotAllowed, "hstore subscript in assignment must not be null");
  HstoreBuilder builder(call.arena);
  builder.AddPair(arguments[2].GetBytes(), arguments[1]);
  if (!arguments[0].IsNull()) builder.AddPairs(JsonbView(arguments[0]));
  return builder.Finish();
}
constexpr Function kSetHstoreValue =
    DefineScalar("hstore_set_value", {oid::kHstore, oid::kText, oid::kText}, oid::kHstore, SetHstoreValue)
        .NonStrict();

}  // namespace

BoundExpression* AssignmentPathBinder::MakeSetter(const Function& function, const Expressions& arguments) {
  BoundExpression* result = MakeExpression(arena_, Kind::kFunction, arguments[0]->type.GetBase(), arguments);
  result->function = &function;
  return result;
}

BoundExpression* AssignmentPathBinder::AssignRemainder(const ast::Assignment& assignment,
                                                       ast::ExpressionList steps, BoundExpression* part,
                                                       Type type, BoundExpression* value) {
  return binder_.types.ConvertForAssignment(
      steps.empty() ? value : AssignPart(assignment, steps, part, value), type, assignment.column);
}

BoundExpression* AssignmentPathBinder::AssignField(const ast::Assignment& assignment,
                                                   ast::ExpressionList steps, BoundExpression* record,
                                                   BoundExpression* value) {
  const std::string_view name = steps[0]->text;
  const BoundExpression* shape = binder_.names.FindRecordShape(*record);
  if (shape == nullptr) {
    ThrowAt(assignment.location, sqlstate::kDatatypeMismatch,
            "cannot assign to field \"{}\" of column \"{}\" because its type {} is not a composite type",
            name, assignment.column, GetTypeName(record->type.oid));
  }
  const size_t index =
      std::find(shape->field_names, shape->field_names + shape->arguments.size(), name) - shape->field_names;
  if (index == shape->arguments.size()) {
    ThrowAt(assignment.location, sqlstate::kUndefinedColumn,
            "cannot assign to field \"{}\" of column \"{}\" because there is no such column in data type {}",
            name, assignment.column, GetTypeName(record->type.oid));
  }
  binder_.names.RecordField(*steps[0], *shape, index);
  Bindings bindings;
  if (steps.size() > 1) record = binder_.operators.MakeReusable(record, bindings);
  value = AssignRemainder(assignment, steps.subspan(1), binder_.names.MakeField(record, *shape, index),
                          shape->arguments[index]->type, value);
  return binder_.operators.ApplyBindings(
      bindings, MakeSetter(kSetField, {record, value, MakeInteger(oid::kInt4, static_cast<int64_t>(index))}));
}

BoundExpression* AssignmentPathBinder::AssignElement(const ast::Assignment& assignment,
                                                     ast::ExpressionList steps, BoundExpression* array,
                                                     BoundExpression* value) {
  const size_t subscript_count = std::ranges::find_if(steps, ast::IsFieldStep) - steps.begin();
  if (subscript_count > kMaxArrayDimensions) {
    ThrowError(sqlstate::kProgramLimitExceeded, "number of array dimensions exceeds the maximum allowed ({})",
               kMaxArrayDimensions);
  }
  Bindings bindings;
  Expressions arguments = {array};
  for (BoundExpression* subscript : binder_.expressions.BindAll(steps.first(subscript_count)))
    arguments.push_back(binder_.expressions.ConvertSubscript(subscript));
  for (BoundExpression*& argument : arguments) {
    if (subscript_count < steps.size()) argument = binder_.operators.MakeReusable(argument, bindings);
  }
  const Type type(GetElementType(array->type.oid), array->type.typmod);
  BoundExpression* element = MakeExpression(arena_, Kind::kSubscript, type, arguments);
  arguments.insert(arguments.begin() + 1,
                   AssignRemainder(assignment, steps.subspan(subscript_count), element, type, value));
  return binder_.operators.ApplyBindings(bindings, MakeSetter(kSetElement, arguments));
}

BoundExpression* AssignmentPathBinder::AssignPart(const ast::Assignment& assignment,
                                                  ast::ExpressionList steps, BoundExpression* container,
                                                  BoundExpression* value) {
  io::CheckStackDepth();
  const Oid type = container->type.oid;
  if (ast::IsFieldStep(steps[0])) return AssignField(assignment, steps, container, value);
  if (IsArrayType(type)) return AssignElement(assignment, steps, container, value);
  if (type == oid::kJsonb) ThrowNotSupported("assignment to a subscript of jsonb");
  if (type != oid::kHstore) {
    ThrowAt(assignment.location, sqlstate::kDatatypeMismatch,
            "cannot subscript type {} because it does not support subscripting", GetTypeName(type));
  }
  if (steps.size() > 1)
    ThrowAt(assignment.location, sqlstate::kFeatureNotSupported, "hstore allows only one subscript");
  return MakeSetter(
      kSetHstoreValue,
      {container, binder_.types.ConvertForAssignment(value, oid::kText, assignment.column),
       binder_.types.Convert(binder_.expressions.Bind(*steps[0]), oid::kText, CastContext::kAssignment)});
}

}  // namespace tusker::sql
