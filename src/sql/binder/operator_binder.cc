#include "sql/binder/operator_binder.h"

#include "sql/binder/collation.h"
#include "sql/binder/statement_binder.h"
#include "sql/catalog/installed_extensions.h"
#include "sql/parser/deparser.h"

namespace tusker::sql {
namespace {

using Syntax = ast::ExpressionKind;

// An operand that occurs several times is repeated if it is this small, so that an index can match it.
// The limit keeps nested constructs from growing exponentially.
constexpr int kMaxRepeatedNodeCount = 32;

bool IsRowComparison(const ast::Expression& syntax) {
  return std::all_of(syntax.arguments.begin(), syntax.arguments.end(),
                     [](const ast::Expression* argument) { return argument->kind == Syntax::kRow; });
}

// Two of these are compared field by field. Other records, such as whole rows, treat their nulls as equal.
bool IsRowConstructor(const BoundExpression& expression) {
  return expression.kind == ExpressionKind::kRow && expression.is_explicit;
}

void CheckRowLengths(const BoundExpression& left, const BoundExpression& right, int location) {
  if (left.arguments.size() != right.arguments.size()) {
    ThrowAt(location, sqlstate::kSyntaxError, "unequal number of entries in row expressions");
  }
  if (left.arguments.empty())
    ThrowAt(location, sqlstate::kFeatureNotSupported, "cannot compare rows of zero length");
}

void CheckSubqueryWidth(const BoundQuery& query, size_t expected_count, int location) {
  if (query.visible_count == expected_count) return;
  ThrowAt(location, sqlstate::kSyntaxError, "subquery has too {} columns",
          query.visible_count > expected_count ? "many" : "few");
}

// `converted` is an operand of `operand_type` in the type of `comparison`. A date need not fit in a
// timestamp.
BoundExpression* AllowLateDates(const Function& comparison, Oid operand_type, BoundExpression* converted) {
  if (comparison.comparison != Comparison::kNone && converted->type.oid != operand_type &&
      (operand_type == oid::kDate || GetElementType(operand_type) == oid::kDate))
    converted->function = &GetSaturatingDateConversion();
  return converted;
}

}  // namespace

bool HaveCrossTypeOperators(Oid left, Oid right) {
  const auto is_float = [](Oid type) { return type == oid::kFloat4 || type == oid::kFloat8; };
  const auto has_date = [](Oid type) {
    return type == oid::kDate || type == oid::kTimestamp || type == oid::kTimestamptz;
  };
  return (IsIntegerType(left) && IsIntegerType(right)) || (is_float(left) && is_float(right)) ||
         (has_date(left) && has_date(right));
}

// All functions and operators are built in, so a qualifier only has to name a system schema, or that of their
// extension.
std::string_view OperatorBinder::GetUnqualifiedName(ast::NameList names, int location,
                                                    std::string_view object_kind) {
  if (names.size() == 1) return names[0];
  const std::string_view schema = names[names.size() - 2];
  if (schema == "pg_catalog" || schema == "information_schema") return names.back();
  if (context_.catalog->FindSchema(schema, context_.search_path) == nullptr) {
    ThrowAt(location, sqlstate::kInvalidSchemaName, "schema \"{}\" does not exist", schema);
  }
  std::vector<const Function*> overloads = FindFunctions(names.back());
  for (const Function& function : GetTrigramOperators()) {
    if (function.name == names.back()) overloads.push_back(&function);
  }
  for (const Function* function : overloads) {
    const std::string_view extension = FindExtensionOfOperator(*function);
    const auto installed =
        extension.empty() ? std::nullopt : FindInstalledExtension(*context_.catalog, extension);
    if (installed && installed->schema->name == schema) return names.back();
  }
  ThrowAt(location, sqlstate::kUndefinedFunction, "{} {}.{} does not exist", object_kind, schema,
          names.back());
}

ResolvedFunction OperatorBinder::FindOperator(std::string_view name, Oid left, Oid right, int location) {
  // Stored expressions do not qualify operators, so these are found whatever the search path.
  const std::span<const Function> extension_operators =
      FindInstalledExtension(*context_.catalog, kTrigramExtensionName) ? GetTrigramOperators()
                                                                       : std::span<const Function>();
  return RunAtLocation(
      location, [&] { return ResolveOperator(name, left, right, &context_.functions, extension_operators); });
}

ResolvedFunction OperatorBinder::FindPredicate(std::string_view name, Oid left, Oid right, int location) {
  ResolvedFunction resolved = FindOperator(name, left, right, location);
  if (resolved.result_type != oid::kBool) {
    ThrowAt(location, sqlstate::kWrongObjectType, "op ANY/ALL requires operator to yield boolean");
  }
  return resolved;
}

// `left` is null for a prefix operator.
BoundExpression* OperatorBinder::MakeOperator(std::string_view name, BoundExpression* left,
                                              BoundExpression* right, int location) {
  if (left != nullptr && IsRowConstructor(*left) && IsRowConstructor(*right)) {
    return MakeRowComparison(name, *left, *right, location);
  }
  if (name == "#=" && left != nullptr && context_.catalog->FindUserType(oid::kHstore) != nullptr) {
    left = binder_.types.ApplyRowType(left);
    if (right->type.oid == oid::kUnknown) right = binder_.types.Convert(right, oid::kHstore);
  }
  const ResolvedFunction resolved =
      FindOperator(name, left == nullptr ? oid::kInvalid : left->type.oid, right->type.oid, location);
  // An index or a hash table would compare the keys of such rows without the check that the operator makes.
  if (resolved.function->comparison != Comparison::kNone && left != nullptr &&
      left->type.oid != right->type.oid &&
      (IsCompositeType(left->type.oid) || IsCompositeType(right->type.oid))) {
    const BoundExpression* left_shape = binder_.names.FindRecordShape(*left);
    const BoundExpression* right_shape = binder_.names.FindRecordShape(*right);
    const auto get_type = [](const BoundExpression* field) { return field->type.oid; };
    if (left_shape != nullptr && right_shape != nullptr &&
        !std::ranges::equal(left_shape->arguments, right_shape->arguments, {}, get_type, get_type))
      ThrowAt(location, sqlstate::kDatatypeMismatch, "cannot compare rows with dissimilar column types");
  }
  const auto convert = [&](BoundExpression* operand, Oid type) {
    if (operand->kind == Kind::kRow) binder_.types.AcceptRowFields(*operand);
    return AllowLateDates(*resolved.function, operand->type.oid,
                          binder_.types.AcceptAnyType(binder_.types.Convert(operand, type)));
  };
  BoundExpression* result =
      left == nullptr
          ? MakeNode(Kind::kFunction, resolved.result_type, {convert(right, resolved.argument_types.back())})
          : MakeNode(Kind::kFunction, resolved.result_type,
                     {convert(left, resolved.argument_types[0]), convert(right, resolved.argument_types[1])});
  result->function = resolved.function;
  // text || anything is a cast and a concatenation of texts. So it is immutable whenever that cast is.
  if (left != nullptr && name == "||" && result->type.oid == oid::kText &&
      resolved.argument_types[0] != resolved.argument_types[1]) {
    for (BoundExpression*& operand : result->arguments)
      operand = binder_.types.Convert(operand, oid::kText, CastContext::kExplicit);
    result->function = FindOperator(name, oid::kText, oid::kText, location).function;
  }
  return result;
}

// (a, b) < (x, y) becomes a <= x AND (a < x OR (a = x AND b < y)). The first term is for indexes.
BoundExpression* OperatorBinder::MakeRowComparison(std::string_view name, const BoundExpression& left,
                                                   const BoundExpression& right, int location) {
  CheckRowLengths(left, right, location);
  const size_t field_count = left.arguments.size();
  const auto compare = [&](std::string_view symbol, BoundExpression* first, BoundExpression* second) {
    return binder_.types.ConvertToBoolean(MakeOperator(symbol, first, second, location), "a row comparison");
  };
  if (name == "=" || name == "<>" || field_count == 1) {
    Expressions terms;
    for (size_t index = 0; index < field_count; ++index) {
      terms.push_back(compare(name, left.arguments[index], right.arguments[index]));
    }
    return MakeJunction(name == "<>" ? Kind::kOr : Kind::kAnd, terms);
  }
  if (name != "<" && name != "<=" && name != ">" && name != ">=") {
    compare(name, left.arguments[0], right.arguments[0]);
    ThrowAt(location, sqlstate::kFeatureNotSupported,
            "could not determine interpretation of row comparison operator {}", name);
  }
  Bindings bindings;
  BoundExpression* result = compare(name, left.arguments.back(), right.arguments.back());
  for (size_t index = field_count - 1; index-- > 0;) {
    BoundExpression* first = MakeReusable(left.arguments[index], bindings);
    BoundExpression* second = MakeReusable(right.arguments[index], bindings);
    result = MakeJunction(Kind::kOr, {compare(name.substr(0, 1), first, second),
                                      MakeJunction(Kind::kAnd, {compare("=", first, second), result})});
    if (index == 0)
      result = MakeJunction(Kind::kAnd, {compare(name[0] == '<' ? "<=" : ">=", first, second), result});
  }
  return ApplyBindings(bindings, result);
}

BoundExpression* OperatorBinder::MakeDistinctTest(BoundExpression* left, BoundExpression* right,
                                                  int location) {
  if (left->kind == Kind::kRow && right->kind == Kind::kRow) {
    CheckRowLengths(*left, *right, location);
    Expressions terms;
    for (size_t index = 0; index < left->arguments.size(); ++index) {
      terms.push_back(MakeDistinctTest(left->arguments[index], right->arguments[index], location));
    }
    return MakeJunction(Kind::kOr, terms);
  }
  BoundExpression* test = MakeOperator("=", left, right, location);
  test->kind = Kind::kIsDistinct;
  return test;
}

BoundExpression* OperatorBinder::MakeJunction(Kind kind, const Expressions& conditions) {
  if (conditions.size() == 1) return conditions[0];
  Expressions terms;
  for (BoundExpression* condition : conditions) {
    if (condition->kind == kind) {
      terms.insert(terms.end(), condition->arguments.begin(), condition->arguments.end());
    } else {
      terms.push_back(condition);
    }
  }
  return MakeExpression(arena_, kind, oid::kBool, terms);
}

BoundExpression* OperatorBinder::MakeNot(BoundExpression* condition, bool is_negated) {
  return is_negated ? MakeNode(Kind::kNot, oid::kBool, {condition}) : condition;
}

// Returns an expression for `operand` that may occur several times inside ApplyBindings(bindings, ...).
BoundExpression* OperatorBinder::MakeReusable(BoundExpression* operand, Bindings& bindings) {
  if (operand->kind == Kind::kRow) {
    BoundExpression* row = MakeExpression(arena_, Kind::kRow, operand->type, operand->arguments);
    row->field_names = operand->field_names;
    row->is_explicit = operand->is_explicit;
    for (BoundExpression*& field : row->arguments) field = MakeReusable(field, bindings);
    return row;
  }
  int node_count = 0;
  const bool needs_variable = ContainsExpression(*operand, [&](const BoundExpression& node) {
    return ++node_count > kMaxRepeatedNodeCount || node.subquery != nullptr ||
           (node.function != nullptr && node.function->volatility == Volatility::kVolatile);
  });
  if (!needs_variable) return operand;
  BoundExpression* variable = MakeNode(Kind::kVariable, operand->type, {});
  variable->index = statement_.variable_count++;
  variable->location = operand->location;
  bindings.emplace_back(variable->index, operand);
  return variable;
}

BoundExpression* OperatorBinder::ApplyBindings(const Bindings& bindings, BoundExpression* body) {
  for (const auto& [variable, value] : bindings) {
    body = MakeNode(Kind::kLet, body->type, {value, body});
    body->index = variable;
  }
  return body;
}

BoundExpression* OperatorBinder::BindOperator(const ast::Expression& syntax) {
  const int location = syntax.location;
  const std::string_view name = GetUnqualifiedName(syntax.names, location, "operator");
  if (syntax.arguments.size() == 1)
    return MakeOperator(name, nullptr, binder_.expressions.Bind(*syntax.arguments[0]), location);
  const ast::Expression& left_syntax = *syntax.arguments[0];
  const ast::Expression& right_syntax = *syntax.arguments[1];

  if (syntax.kind == Syntax::kIsDistinct &&
      (left_syntax.kind == Syntax::kNull || right_syntax.kind == Syntax::kNull)) {
    BoundExpression* operand =
        binder_.expressions.Bind(right_syntax.kind == Syntax::kNull ? left_syntax : right_syntax);
    return MakeNode(syntax.is_negated ? Kind::kIsNull : Kind::kIsNotNull, oid::kBool,
                    {binder_.types.AcceptAnyType(operand)});
  }
  if (syntax.kind == Syntax::kOperator && left_syntax.kind == Syntax::kRow &&
      right_syntax.kind == Syntax::kScalarSubquery) {
    // The subquery returns its row as one record.
    BoundExpression* left = binder_.expressions.BindRow(left_syntax);
    BoundQuery* query = binder_.queries.WrapQuery(binder_.expressions.BindSubqueryBody(right_syntax));
    CheckSubqueryWidth(*query, left->arguments.size(), location);
    const BoundExpression& shape = *binder_.names.MakeRow({query->outputs.begin(), query->outputs.end()});
    query->outputs = CopyArray<BoundOutput>({{"row", CopyNode(shape)}});
    query->visible_count = 1;
    Bindings bindings;
    BoundExpression* record = MakeReusable(binder_.expressions.MakeScalarSubquery(query), bindings);
    std::vector<BoundOutput> fields;
    for (size_t index = 0; index < shape.arguments.size(); ++index)
      fields.push_back({"", binder_.names.MakeField(record, shape, index)});
    return ApplyBindings(bindings, MakeRowComparison(name, *left, *binder_.names.MakeRow(fields), location));
  }

  const bool compares_rows = IsRowComparison(syntax);
  BoundExpression* left =
      compares_rows ? binder_.expressions.BindRow(left_syntax) : binder_.expressions.Bind(left_syntax);
  BoundExpression* right =
      compares_rows ? binder_.expressions.BindRow(right_syntax) : binder_.expressions.Bind(right_syntax);
  if (syntax.kind == Syntax::kIsDistinct)
    return MakeNot(MakeDistinctTest(left, right, location), syntax.is_negated);
  return syntax.kind == Syntax::kNullIf ? MakeNullIf(syntax, left, right)
                                        : MakeOperator(name, left, right, location);
}

// The result has the type of the left operand of PostgreSQL's equality operator.
BoundExpression* OperatorBinder::MakeNullIf(const ast::Expression& syntax, BoundExpression* left,
                                            BoundExpression* right) {
  if (left->kind == Kind::kRow) ThrowNotSupported("NULLIF of rows");
  const Oid compared_type =
      FindOperator("=", left->type.oid, right->type.oid, syntax.location).argument_types[0];
  if (compared_type != left->type.oid && HaveCrossTypeOperators(left->type.oid, compared_type) &&
      syntax.text != kWideningNullIfPrefix && context_.rules < BindingRules::kWideningNullIf) {
    Bindings bindings;
    left = MakeReusable(left, bindings);
    return ApplyBindings(bindings, MakeNode(Kind::kCase, left->type.GetBase(),
                                            {MakeOperator("=", left, right, syntax.location),
                                             MakeConstant(arena_, left->type, {}), left}));
  }
  BoundExpression* result = MakeOperator("=", left, right, syntax.location);
  result->kind = Kind::kNullIf;
  result->type = result->arguments[0]->type.GetBase();
  return result;
}

BoundExpression* OperatorBinder::BindBetween(const ast::Expression& syntax) {
  const bool is_symmetric = syntax.kind == Syntax::kBetweenSymmetric;
  const bool compares_rows = IsRowComparison(syntax);
  Bindings bindings;
  Expressions operands;
  for (const ast::Expression* argument : syntax.arguments) {
    BoundExpression* operand =
        compares_rows ? binder_.expressions.BindRow(*argument) : binder_.expressions.Bind(*argument);
    operands.push_back(operands.empty() || is_symmetric ? MakeReusable(operand, bindings) : operand);
  }
  const auto compare = [&](std::string_view name, size_t bound_index) {
    // The first comparison may have inferred the type of a parameter.
    if (syntax.arguments[0]->kind == Syntax::kParameter)
      operands[0] = binder_.expressions.Bind(*syntax.arguments[0]);
    return MakeOperator(name, operands[0], operands[bound_index], syntax.location);
  };
  const auto make_range = [&](size_t lower, size_t upper) {
    return syntax.is_negated ? MakeJunction(Kind::kOr, {compare("<", lower), compare(">", upper)})
                             : MakeJunction(Kind::kAnd, {compare(">=", lower), compare("<=", upper)});
  };
  BoundExpression* result = make_range(1, 2);
  if (is_symmetric)
    result = MakeJunction(syntax.is_negated ? Kind::kAnd : Kind::kOr, {result, make_range(2, 1)});
  return ApplyBindings(bindings, result);
}

// The items without columns of this query are converted to one type, if there are several and they have one.
// Each of the others gets its own comparison.
BoundExpression* OperatorBinder::BindInList(const ast::Expression& syntax) {
  const bool compares_rows = IsRowComparison(syntax);
  BoundExpression* operand = compares_rows ? binder_.expressions.BindRow(*syntax.arguments[0])
                                           : binder_.expressions.Bind(*syntax.arguments[0]);
  Expressions items;
  Expressions constants;
  Expressions others;
  std::vector<Oid> types = {operand->type.oid};
  for (const ast::Expression* item_syntax : syntax.arguments.subspan(1)) {
    BoundExpression* item = items.emplace_back(compares_rows ? binder_.expressions.BindRow(*item_syntax)
                                                             : binder_.expressions.Bind(*item_syntax));
    const bool is_constant = !UsesColumn(*item, *scope_, ColumnRole::kInput);
    (is_constant ? constants : others).push_back(item);
    if (is_constant) types.push_back(item->type.oid);
  }
  const Oid common = constants.size() > 1 ? FindCommonType(types) : oid::kInvalid;
  const bool has_list =
      common != oid::kInvalid && common != oid::kRecord && GetArrayType(common) != oid::kInvalid;
  if (!has_list) others = std::move(items);

  Bindings bindings;
  if (others.size() + (has_list ? 1 : 0) > 1) operand = MakeReusable(operand, bindings);
  Expressions terms;
  if (has_list) {
    const ResolvedFunction equality = FindPredicate("=", operand->type.oid, common, syntax.location);
    for (BoundExpression*& item : constants)
      item = binder_.types.Convert(binder_.types.Convert(item, common), equality.argument_types[1]);
    constants.insert(constants.begin(),
                     AllowLateDates(*equality.function, operand->type.oid,
                                    binder_.types.Convert(operand, equality.argument_types[0])));
    BoundExpression* list = MakeExpression(arena_, Kind::kInList, oid::kBool, constants);
    list->function = equality.function;
    terms.push_back(MakeNot(list, syntax.is_negated));
  }
  for (BoundExpression* item : others) {
    terms.push_back(MakeOperator(syntax.is_negated ? "<>" : "=", operand, item, syntax.location));
  }
  return ApplyBindings(bindings, MakeJunction(syntax.is_negated ? Kind::kAnd : Kind::kOr, terms));
}

BoundExpression* OperatorBinder::BindArrayComparison(const ast::Expression& syntax) {
  BoundExpression* operand = binder_.expressions.Bind(*syntax.arguments[0]);
  BoundExpression* array = binder_.expressions.Bind(*syntax.arguments[1]);
  const Oid element = array->type.oid == oid::kUnknown ? oid::kUnknown : GetElementType(array->type.oid);
  if (element == oid::kInvalid) {
    ThrowAt(syntax.location, sqlstate::kWrongObjectType, "op ANY/ALL (array) requires array on right side");
  }
  const ResolvedFunction resolved =
      FindPredicate(GetUnqualifiedName(syntax.names, syntax.location, "operator"), operand->type.oid, element,
                    syntax.location);
  if (const Oid expected = resolved.argument_types[1]; expected != element) {
    if (GetArrayType(expected) == oid::kInvalid) {
      ThrowAt(syntax.location, sqlstate::kUndefinedObject, "could not find array type for data type {}",
              GetTypeName(expected));
    }
    array = AllowLateDates(*resolved.function, array->type.oid,
                           binder_.types.Convert(array, GetArrayType(expected)));
  }
  BoundExpression* result =
      MakeNode(syntax.kind == Syntax::kAnyArray ? Kind::kAnyArray : Kind::kAllArray, oid::kBool,
               {AllowLateDates(*resolved.function, operand->type.oid,
                               binder_.types.Convert(operand, resolved.argument_types[0])),
                array});
  result->function = resolved.function;
  return result;
}

BoundExpression* OperatorBinder::BindSubqueryComparison(const ast::Expression& syntax) {
  BoundQuery* query = binder_.expressions.BindSubqueryBody(syntax);
  Expressions operands;
  if (syntax.arguments[0]->kind == Syntax::kRow) {
    const std::span<BoundExpression*> fields = binder_.expressions.BindRow(*syntax.arguments[0])->arguments;
    operands.assign(fields.begin(), fields.end());
  } else {
    operands.push_back(binder_.expressions.Bind(*syntax.arguments[0]));
  }
  CheckSubqueryWidth(*query, operands.size(), syntax.location);
  std::string_view name = GetUnqualifiedName(syntax.names, syntax.location, "operator");
  const bool is_not_in = syntax.kind == Syntax::kAllSubquery && name == "<>";
  const bool is_any = syntax.kind == Syntax::kAnySubquery || is_not_in;
  if (is_not_in) name = "=";
  if (operands.empty() || (operands.size() > 1 && (!is_any || name != "="))) {
    ThrowNotSupported("comparing a row with ANY or ALL of a subquery, other than by IN or NOT IN,");
  }
  std::vector<const Function*> functions;
  std::vector<Type> output_types;
  std::vector<Oid> written_types;
  for (size_t index = 0; index < operands.size(); ++index) {
    const ResolvedFunction resolved = FindOperator(
        name, operands[index]->type.oid, query->outputs[index].expression->type.oid, syntax.location);
    if (resolved.result_type != oid::kBool) {
      ThrowAt(syntax.location, sqlstate::kDatatypeMismatch,
              "row comparison operator must yield type boolean");
    }
    operands[index] = AllowLateDates(*resolved.function, operands[index]->type.oid,
                                     binder_.types.Convert(operands[index], resolved.argument_types[0]));
    written_types.push_back(query->outputs[index].expression->type.oid);
    output_types.emplace_back(resolved.argument_types[1]);
    functions.push_back(ApplyCollation(statement_, resolved.function,
                                       std::array{operands[index], query->outputs[index].expression}));
  }
  BoundExpression* result =
      MakeExpression(arena_, is_any ? Kind::kAnySubquery : Kind::kAllSubquery, oid::kBool, operands);
  result->subquery = binder_.queries.ConvertOutputs(query, output_types);
  for (size_t index = 0; index < operands.size(); ++index)
    AllowLateDates(*functions[index], written_types[index], result->subquery->outputs[index].expression);
  state_.subquery_syntax.emplace_back(result->subquery, syntax.query);
  result->function = functions[0];
  result->functions = CopyArray(functions).data();
  return MakeNot(result, is_not_in);
}

}  // namespace tusker::sql
