#include "sql/binder/json_record_binder.h"

#include "sql/binder/collation.h"
#include "sql/binder/statement_binder.h"

namespace tusker::sql {
namespace {

// The argument is the result of json_typeof.
Value RequireObject(const FunctionCall& /*call*/, const Value* arguments) {
  if (!arguments[0].IsNull() && arguments[0].GetBytes() != "object") {
    ThrowError(sqlstate::kInvalidParameterValue, "cannot convert a JSON {} to a record",
               arguments[0].GetBytes());
  }
  return Value::FromBool(true);
}
constexpr Function kRequireObject =
    DefineScalar("require_object", {oid::kText}, oid::kBool, RequireObject).NonStrict();

}  // namespace

BoundExpression* JsonRecordBinder::ExtractJsonField(ColumnId object, std::string_view name, Type type) {
  if (IsArrayType(type.oid)) ThrowNotSupported("an array in the column definition list of a JSON function");
  if (IsCompositeType(type.oid))
    ThrowNotSupported("a composite type in the column definition list of a JSON function");
  BoundExpression* key = MakeConstant(arena_, oid::kText, Value::FromBytes(name));
  BoundExpression* field = binder_.operators.MakeOperator("->>", MakeReference(object), key, -1);
  if (type.oid == oid::kJson || type.oid == oid::kJsonb) {  // JSON's null still becomes NULL.
    BoundExpression* value = binder_.operators.MakeOperator("->", MakeReference(object), key, -1);
    field = MakeNode(
        Kind::kCase, value->type,
        {binder_.expressions.MakeNullTest(field, true), value, MakeConstant(arena_, value->type, {})});
  }
  return binder_.types.Convert(binder_.types.Convert(field, type.oid, CastContext::kExplicit), type,
                               CastContext::kAssignment);
}

// Returns SELECT (object ->> 'column')::type, ... FROM json_array_elements(argument) object.
BoundQuery* JsonRecordBinder::BindJsonRecords(const ast::FromItem& syntax) {
  const ast::Expression& call = *syntax.calls[0];
  const std::string_view name = InferColumnName(call);
  const std::string prefix = name.starts_with("jsonb") ? "jsonb" : "json";
  const bool is_set = name == prefix + "_to_recordset";
  if (syntax.calls.size() > 1 || syntax.has_ordinality || call.kind != ast::ExpressionKind::kCall ||
      call.call != nullptr || call.arguments.size() != 1 || (!is_set && name != prefix + "_to_record")) {
    ThrowNotSupported("a column definition list for this function");
  }
  const ScopeGuard guard(*this);
  BoundQuery& query = *arena_.New<BoundQuery>();
  const ResolvedCall elements = binder_.calls.ResolveCall(
      prefix + "_array_elements", {binder_.expressions.BindIn(Clause::kFromFunction, *call.arguments[0])},
      call.location);
  BoundFrom& item = *(query.from = binder_.from_items.NewFrom(FromKind::kFunctions, name));
  BoundSetCall source = binder_.calls.AddSetCallColumns(elements, ColumnRole::kInput, &item);
  if (!is_set) source.function = nullptr;  // The argument itself is the only object.
  item.calls = CopyArray<BoundSetCall>({source});
  item.column_count = 1;
  query.where = MakeNode(Kind::kFunction, oid::kBool,
                         {binder_.calls.MakeCall(prefix + "_typeof", {MakeReference(item.first_column)})});
  query.where->function = &kRequireObject;
  for (const ast::ColumnDeclaration& column : syntax.column_declarations) {
    const std::string_view column_name = arena_.Copy(column.name);
    const Type type = BindTypeName(column.type, context_);
    BoundExpression* field = ExtractJsonField(item.first_column, column_name, type);
    if (IsNameType(type.oid)) field->collate_clause = CollationKind::kImplicitAscii;
    scope_->outputs.push_back({column_name, field});
    binder_.queries.CheckOutputCount(scope_->outputs.size());
  }
  query.visible_count = static_cast<uint32_t>(scope_->outputs.size());
  binder_.queries.FinishQuery(query, /*keeps_unknown=*/false);
  return &query;
}

}  // namespace tusker::sql
