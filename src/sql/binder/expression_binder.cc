#include "sql/binder/expression_binder.h"

#include "io/fiber.h"
#include "sql/binder/collation.h"
#include "sql/binder/statement_binder.h"
#include "sql/functions/extensions/extensions.h"

namespace tusker::sql {
namespace {

using Syntax = ast::ExpressionKind;

constexpr size_t kMaxSubscriptCount = 6;

bool IsOperator(const ast::Expression& syntax) {
  return syntax.kind == Syntax::kOperator || syntax.kind == Syntax::kAnyArray ||
         syntax.kind == Syntax::kAllArray || syntax.kind == Syntax::kAnySubquery ||
         syntax.kind == Syntax::kAllSubquery;
}

}  // namespace

BoundExpression* ExpressionBinder::Bind(const ast::Expression& syntax) {
  io::CheckStackDepth();
  context_.functions.CheckInterrupts();
  BoundExpression* bound = BindByKind(syntax);
  if (context_.bindings != nullptr) {
    context_.bindings->syntax_nodes[bound] = &syntax;
    context_.bindings->bound_nodes[&syntax] = bound;
    if (IsOperator(syntax) && bound->function != nullptr &&
        !FindExtensionOfOperator(*bound->function).empty())
      context_.bindings->operator_extensions[&syntax] = FindExtensionOfOperator(*bound->function);
  }
  if (bound->function != nullptr)
    bound->function = ApplyCollation(statement_, bound->function, bound->arguments);
  if (bound->location < 0) bound->location = syntax.location;
  return bound;
}

BoundExpression* ExpressionBinder::BindIn(Clause clause, const ast::Expression& syntax) {
  const ScopedAssignment assignment(scope_->clause, clause);
  return Bind(syntax);
}

BoundExpression* ExpressionBinder::BindCondition(Clause clause, const ast::Expression* syntax,
                                                 std::string_view construct) {
  return syntax == nullptr ? nullptr : binder_.types.ConvertToBoolean(BindIn(clause, *syntax), construct);
}

ExpressionBinder::Expressions ExpressionBinder::BindAll(ast::ExpressionList list) {
  Expressions bound;
  bound.reserve(list.size());
  for (const ast::Expression* syntax : list) bound.push_back(Bind(*syntax));
  return bound;
}

// DEFAULT gives a null pointer.
ExpressionBinder::Expressions ExpressionBinder::BindExpandingStars(ast::ExpressionList list) {
  Expressions bound;
  std::vector<BoundOutput> expanded;
  for (const ast::Expression* syntax : list) {
    expanded.clear();
    if (!binder_.names.ExpandStar(*syntax, expanded))
      bound.push_back(syntax->kind == Syntax::kDefault ? nullptr : Bind(*syntax));
    for (const BoundOutput& output : expanded) bound.push_back(output.expression);
  }
  return bound;
}

void ExpressionBinder::RejectSetCalls(const BoundExpression& expression, std::string_view construct) {
  if (scope_->set_calls.empty() || !UsesColumn(expression, *scope_, ColumnRole::kSetCall)) return;
  ThrowAt(expression.location, sqlstate::kFeatureNotSupported,
          "set-returning functions are not allowed in {}", construct);
}

// A row IS NULL if every field is, and IS NOT NULL if no field is.
BoundExpression* ExpressionBinder::MakeNullTest(BoundExpression* operand, bool is_negated) {
  const Kind kind = is_negated ? Kind::kIsNotNull : Kind::kIsNull;
  const BoundExpression* shape = binder_.names.FindRecordShape(*operand);
  if (shape != nullptr && shape->arguments.empty() && !is_negated) return MakeInteger(oid::kBool, 1);
  if (shape == nullptr || shape->arguments.empty())
    return MakeNode(kind, oid::kBool, {binder_.types.AcceptAnyType(operand)});
  Bindings bindings;
  if (operand->kind != Kind::kRow) operand = binder_.operators.MakeReusable(operand, bindings);
  Expressions tests;
  for (size_t index = 0; index < shape->arguments.size(); ++index) {
    tests.push_back(MakeNode(kind, oid::kBool, {binder_.names.MakeField(operand, *shape, index)}));
  }
  return binder_.operators.ApplyBindings(bindings, binder_.operators.MakeJunction(Kind::kAnd, tests));
}

BoundExpression* ExpressionBinder::BindTest(const ast::Expression& syntax) {
  BoundExpression* operand = Bind(*syntax.arguments[0]);
  if (syntax.kind == Syntax::kIsNull) return MakeNullTest(operand, syntax.is_negated);
  if (syntax.kind == Syntax::kIsUnknown) {
    return MakeNullTest(binder_.types.ConvertToBoolean(operand, "IS UNKNOWN"), syntax.is_negated);
  }
  const bool is_true = syntax.kind == Syntax::kIsTrue;
  operand = binder_.types.ConvertToBoolean(operand, is_true ? "IS TRUE" : "IS FALSE");
  return binder_.operators.MakeNot(MakeNode(is_true ? Kind::kIsTrue : Kind::kIsFalse, oid::kBool, {operand}),
                                   syntax.is_negated);
}

BoundExpression* ExpressionBinder::BindCase(const ast::Expression& syntax) {
  ast::ExpressionList branches = syntax.arguments;
  Bindings bindings;
  BoundExpression* operand = nullptr;
  if (syntax.kind == Syntax::kSimpleCase) {
    operand = binder_.types.ResolveUnknown(Bind(*branches[0]));
    RejectSetCalls(*operand, "CASE");
    operand = binder_.operators.MakeReusable(operand, bindings);
    branches = branches.subspan(1);
  }
  Expressions conditions;
  Expressions results = {nullptr};  // PostgreSQL considers the ELSE result first for the common type.
  for (; branches.size() > 1; branches = branches.subspan(2)) {
    BoundExpression* condition = Bind(*branches[0]);
    if (operand != nullptr)
      condition = binder_.operators.MakeOperator("=", operand, condition, branches[0]->location);
    conditions.push_back(binder_.types.ConvertToBoolean(condition, "CASE/WHEN"));
    results.push_back(Bind(*branches[1]));
  }
  results[0] = Bind(*branches[0]);
  const Type type = binder_.types.ConvertToCommonType(results, "CASE");
  Expressions arguments;
  for (size_t index = 0; index < conditions.size(); ++index) {
    arguments.insert(arguments.end(), {conditions[index], results[index + 1]});
  }
  arguments.push_back(results[0]);
  BoundExpression* result = MakeExpression(arena_, Kind::kCase, type, arguments);
  RejectSetCalls(*result, "CASE");
  return binder_.operators.ApplyBindings(bindings, result);
}

BoundExpression* ExpressionBinder::BindCast(const ast::Expression& syntax) {
  const Type target = BindTypeName(*syntax.type, context_);
  const ast::Expression& operand = *syntax.arguments[0];
  const bool is_typed_array = operand.kind == Syntax::kArray && IsArrayType(target.oid);
  return binder_.types.Convert(is_typed_array ? BindArray(operand, target) : Bind(operand), target,
                               CastContext::kExplicit);
}

BoundExpression* ExpressionBinder::BindCollate(const ast::Expression& syntax) {
  BoundExpression* operand = Bind(*syntax.arguments[0]);
  BoundExpression* result = CopyNode(*operand);
  result->collate_clause = RunAtLocation(
      syntax.location, [&] { return ResolveCollateClause(syntax.names.back(), operand->type.oid); });
  return result;
}

// With a `target`, from an enclosing cast, the elements are converted explicitly.
BoundExpression* ExpressionBinder::BindArray(const ast::Expression& syntax, std::optional<Type> target) {
  io::CheckStackDepth();
  Expressions elements;
  bool is_nested = false;
  for (const ast::Expression* element : syntax.arguments) {
    elements.push_back(element->kind == Syntax::kArray ? BindArray(*element, target) : Bind(*element));
    // oidvector and int2vector have array types of their own, so they are elements.
    const Oid element_oid = elements.back()->type.oid;
    is_nested |= IsArrayType(element_oid) && GetArrayType(element_oid) == oid::kInvalid;
  }
  Type type;
  if (target) {
    const Oid element_oid = GetElementType(target->oid);
    type = Type(GetArrayType(element_oid), target->typmod);
    const Type element_type(is_nested ? type.oid : element_oid, type.typmod);
    for (BoundExpression*& element : elements)
      element = binder_.types.Convert(element, element_type, CastContext::kExplicit);
  } else {
    if (elements.empty()) {
      ThrowAt(syntax.location, sqlstate::kIndeterminateDatatype, "cannot determine type of empty array");
    }
    if (elements.size() == 1) elements[0] = binder_.types.ApplyRowType(elements[0]);
    type = binder_.types.ConvertToCommonType(elements, "ARRAY").GetBase();
    const Oid element_oid = type.oid;
    if (!is_nested) type.oid = GetArrayType(element_oid);
    if (type.oid == oid::kInvalid) {
      ThrowAt(syntax.location, sqlstate::kUndefinedObject, "could not find array type for data type {}",
              GetTypeName(element_oid));
    }
  }
  return MakeExpression(arena_, Kind::kArray, type, elements);
}

// The fields may still be unknown, for a comparison of rows. BindByKind resolves them for any other use.
BoundExpression* ExpressionBinder::BindRow(const ast::Expression& syntax) {
  std::vector<BoundOutput> fields;
  for (BoundExpression* field : BindExpandingStars(syntax.arguments)) {
    if (field == nullptr)
      ThrowAt(syntax.location, sqlstate::kSyntaxError, "DEFAULT is not allowed in this context");
    fields.push_back({arena_.Copy(fmt::format("f{}", fields.size() + 1)), field});
  }
  BoundExpression* row = binder_.names.MakeRow(fields);
  row->is_explicit = true;
  return row;
}

BoundExpression* ExpressionBinder::ConvertSubscript(BoundExpression* subscript) {
  if (BoundExpression* result = binder_.types.TryConvert(subscript, oid::kInt4, CastContext::kAssignment))
    return result;
  ThrowAt(subscript->location, sqlstate::kDatatypeMismatch, "array subscript must have type integer");
}

BoundExpression* ExpressionBinder::BindSubscript(const ast::Expression& syntax) {
  BoundExpression* container = Bind(*syntax.arguments[0]);
  const Type type = container->type;
  const bool is_slice = syntax.kind == Syntax::kSlice;
  const ast::ExpressionList subscripts = syntax.arguments.subspan(1);
  if (type.oid == oid::kJsonb && !is_slice) {
    Expressions path = BindAll(subscripts);
    for (BoundExpression*& step : path) {
      step = binder_.types.ResolveUnknown(step);
      if (GetTypeCategory(step->type.oid) != 'S' && !IsIntegerType(step->type.oid)) {
        ThrowAt(step->location, sqlstate::kDatatypeMismatch, "subscript type {} is not supported",
                GetTypeName(step->type.oid));
      }
      step = binder_.types.Convert(step, oid::kText, CastContext::kExplicit);
    }
    return binder_.operators.MakeOperator(
        "#>", container, MakeExpression(arena_, Kind::kArray, oid::kTextArray, path), syntax.location);
  }
  if (type.oid == oid::kHstore) {
    if (is_slice || subscripts.size() != 1)
      ThrowAt(syntax.location, sqlstate::kFeatureNotSupported, "hstore allows only one subscript");
    BoundExpression* key = binder_.types.Convert(Bind(*subscripts[0]), oid::kText, CastContext::kAssignment);
    return binder_.operators.MakeOperator("->", container, key, syntax.location);
  }
  if (type.oid == oid::kName && !is_slice && subscripts.size() == 1) {  // pg_dump reads typname[0].
    BoundExpression* one = MakeInteger(oid::kInt4, 1);
    BoundExpression* position =
        binder_.operators.MakeOperator("+", ConvertSubscript(Bind(*subscripts[0])), one, syntax.location);
    return binder_.types.Convert(binder_.calls.MakeCall("substr", {container, position, one}), oid::kChar,
                                 CastContext::kExplicit);
  }
  if (!IsArrayType(type.oid)) {
    ThrowAt(syntax.location, sqlstate::kDatatypeMismatch,
            "cannot subscript type {} because it does not support subscripting", GetTypeName(type.oid));
  }
  if (subscripts.size() > kMaxSubscriptCount * (is_slice ? 2 : 1)) {
    ThrowError(sqlstate::kProgramLimitExceeded, "number of array dimensions exceeds the maximum allowed ({})",
               kMaxSubscriptCount);
  }
  Expressions arguments = {container};
  for (size_t index = 0; index < subscripts.size(); ++index) {
    arguments.push_back(subscripts[index] != nullptr
                            ? ConvertSubscript(Bind(*subscripts[index]))
                            : MakeInteger(oid::kInt4, index % 2 == 0 ? INT32_MIN : INT32_MAX));
  }
  const Oid element = GetElementType(type.oid);
  return MakeExpression(arena_, is_slice ? Kind::kSlice : Kind::kSubscript,
                        Type(is_slice ? GetArrayType(element) : element, type.typmod), arguments);
}

BoundQuery* ExpressionBinder::BindSubqueryBody(const ast::Expression& syntax) {
  const ClauseRules& rules = GetRules(*scope_);
  if (!rules.allows_subqueries) {
    ThrowAt(syntax.location, sqlstate::kFeatureNotSupported, "cannot use subquery in {}", rules.name);
  }
  return binder_.queries.BindQuery(*syntax.query);
}

BoundExpression* ExpressionBinder::MakeScalarSubquery(BoundQuery* query) {
  BoundExpression* expression = MakeNode(Kind::kScalarSubquery, query->outputs[0].expression->type, {});
  expression->subquery = query;
  return expression;
}

BoundExpression* ExpressionBinder::BindSubquery(const ast::Expression& syntax) {
  BoundQuery* query = BindSubqueryBody(syntax);
  state_.subquery_syntax.emplace_back(query, syntax.query);
  if (syntax.kind == Syntax::kExists) {
    BoundExpression* exists = MakeNode(Kind::kExists, oid::kBool, {});
    exists->subquery = query;
    return exists;
  }
  if (query->visible_count != 1)
    ThrowAt(syntax.location, sqlstate::kSyntaxError, "subquery must return only one column");
  BoundExpression* expression = MakeScalarSubquery(query);
  if (syntax.kind == Syntax::kScalarSubquery) return expression;
  const Oid element = expression->type.oid;
  expression->kind = Kind::kArraySubquery;
  expression->type.domain = oid::kInvalid;
  expression->type.oid =
      GetArrayType(element) != oid::kInvalid || !IsArrayType(element) ? GetArrayType(element) : element;
  if (expression->type.oid == oid::kInvalid) {
    ThrowAt(syntax.location, sqlstate::kUndefinedObject, "could not find array type for data type {}",
            GetTypeName(element));
  }
  return expression;
}

BoundExpression* ExpressionBinder::BindByKind(const ast::Expression& syntax) {
  switch (syntax.kind) {
    case Syntax::kNull:
      return MakeConstant(arena_, oid::kUnknown, Value::Null());
    case Syntax::kBoolean:
      return MakeInteger(oid::kBool, syntax.integer);
    case Syntax::kInteger:
    case Syntax::kNumber:
    case Syntax::kString:
      return binder_.types.BindLiteral(syntax);
    case Syntax::kParameter:
      return binder_.types.BindParameter(syntax);
    case Syntax::kColumn:
    case Syntax::kStar:
      return binder_.names.BindColumn(syntax);
    case Syntax::kField:
      return binder_.names.BindField(syntax);
    case Syntax::kDefault:
      ThrowAt(syntax.location, sqlstate::kSyntaxError, "DEFAULT is not allowed in this context");
    case Syntax::kCall:
      return binder_.calls.BindCall(syntax);
    case Syntax::kValueFunction:
      return binder_.calls.BindValueFunction(syntax);
    case Syntax::kNamedArgument:
      ThrowNotSupported("a named argument of this function");
    case Syntax::kOperator:
    case Syntax::kIsDistinct:
    case Syntax::kNullIf:
      return binder_.operators.BindOperator(syntax);
    case Syntax::kAnyArray:
    case Syntax::kAllArray:
      return binder_.operators.BindArrayComparison(syntax);
    case Syntax::kAnySubquery:
    case Syntax::kAllSubquery:
      return binder_.operators.BindSubqueryComparison(syntax);
    case Syntax::kIn:
      return binder_.operators.BindInList(syntax);
    case Syntax::kBetween:
    case Syntax::kBetweenSymmetric:
      return binder_.operators.BindBetween(syntax);
    case Syntax::kAnd:
    case Syntax::kOr: {
      const bool is_and = syntax.kind == Syntax::kAnd;
      Expressions conditions;
      for (const ast::Expression* argument : syntax.arguments) {
        conditions.push_back(binder_.types.ConvertToBoolean(Bind(*argument), is_and ? "AND" : "OR"));
      }
      return binder_.operators.MakeJunction(is_and ? Kind::kAnd : Kind::kOr, conditions);
    }
    case Syntax::kNot:
      return binder_.operators.MakeNot(binder_.types.ConvertToBoolean(Bind(*syntax.arguments[0]), "NOT"));
    case Syntax::kIsNull:
    case Syntax::kIsTrue:
    case Syntax::kIsFalse:
    case Syntax::kIsUnknown:
      return BindTest(syntax);
    case Syntax::kCoalesce: {
      Expressions arguments = BindAll(syntax.arguments);
      const Type type = binder_.types.ConvertToCommonType(arguments, "COALESCE");
      BoundExpression* result = MakeExpression(arena_, Kind::kCoalesce, type, arguments);
      RejectSetCalls(*result, "COALESCE");
      return result;
    }
    case Syntax::kGreatest:
    case Syntax::kLeast: {
      const bool is_greatest = syntax.kind == Syntax::kGreatest;
      Expressions arguments = BindAll(syntax.arguments);
      const Type type = binder_.types.ConvertToCommonType(arguments, is_greatest ? "GREATEST" : "LEAST");
      binder_.types.CheckComparable(*arguments[0], "ordering");
      return MakeExpression(arena_, is_greatest ? Kind::kGreatest : Kind::kLeast, type, arguments);
    }
    case Syntax::kCase:
    case Syntax::kSimpleCase:
      return BindCase(syntax);
    case Syntax::kCast:
      return BindCast(syntax);
    case Syntax::kCollate:
      return BindCollate(syntax);
    case Syntax::kArray:
      return BindArray(syntax, std::nullopt);
    case Syntax::kRow: {
      BoundExpression* row = BindRow(syntax);
      binder_.types.AcceptRowFields(*row);
      return row;
    }
    case Syntax::kSubscript:
    case Syntax::kSlice:
      return BindSubscript(syntax);
    case Syntax::kExists:
    case Syntax::kScalarSubquery:
    case Syntax::kArraySubquery:
      return BindSubquery(syntax);
  }
  TUSKER_UNREACHABLE();
}

}  // namespace tusker::sql
