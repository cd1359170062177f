#include <charconv>
#include <cstring>

#include "io/fiber.h"
#include "sql/parser/deparser.h"
#include "sql/parser/parser.h"
// PostgreSQL's headers come last.
#include "sql/parser/converter.h"

namespace tusker::sql {
namespace {

using Kind = ast::ExpressionKind;

FrameEdgeKind GetFrameEdgeKind(int options, int unbounded_preceding, int preceding, int following,
                               int unbounded_following) {
  if ((options & unbounded_preceding) != 0) return FrameEdgeKind::kUnboundedPreceding;
  if ((options & preceding) != 0) return FrameEdgeKind::kPreceding;
  if ((options & following) != 0) return FrameEdgeKind::kFollowing;
  if ((options & unbounded_following) != 0) return FrameEdgeKind::kUnboundedFollowing;
  return FrameEdgeKind::kCurrentRow;
}

}  // namespace

Converter::DepthGuard::DepthGuard(Converter& converter) : depth_(converter.depth_) {
  if (depth_ >= kMaxNestingDepth) {
    ThrowError(sqlstate::kStatementTooComplex, "statement is nested more than {} levels deep",
               kMaxNestingDepth);
  }
  io::CheckStackDepth();
  ++depth_;
}

void Converter::ThrowSyntaxError(int location, std::string message) const {
  Error error(sqlstate::kSyntaxError, std::move(message));
  error.query_offset = GetLocation(location);
  throw std::move(error);
}

ast::NameList Converter::ConvertNames(const List* list) {
  return ConvertList<Node>(list, [&](const Node* name) {
    return IsA(name, String) ? CopyString(CastNode<String>(name).sval) : std::string_view("*");
  });
}

ast::QualifiedName Converter::ConvertQualifiedName(ast::NameList names, int location) {
  if (names.empty() || names.size() > 3) {
    ThrowSyntaxError(location, "improper qualified name (too many dotted names)");
  }
  return {.database = names.size() == 3 ? names[0] : "",
          .schema = names.size() >= 2 ? names[names.size() - 2] : "",
          .name = names.back(),
          .location = GetLocation(location)};
}

ast::QualifiedName Converter::ConvertRelationName(const RangeVar& raw) {
  return {CopyString(raw.catalogname), CopyString(raw.schemaname), CopyString(raw.relname),
          GetLocation(raw.location)};
}

ast::TypeName Converter::ConvertTypeName(const TypeName& raw) {
  if (raw.setof || raw.pct_type) RefuseFeature("SETOF or %TYPE");
  ast::TypeName type;
  type.name = ConvertQualifiedName(ConvertNames(raw.names), raw.location);
  type.is_array = raw.arrayBounds != nullptr;
  type.dimension_count = type.is_array ? raw.arrayBounds->length : 0;
  type.modifiers = ConvertList<Node>(raw.typmods, [&](const Node* node) -> int32_t {
    if (IsA(node, A_Const) && !CastNode<A_Const>(node).isnull) {
      const auto& value = CastNode<A_Const>(node).val;
      if (IsA(&value, Integer)) return value.ival.ival;
      int32_t number = 0;
      const std::string_view text = IsA(&value, String) ? value.sval.sval : "";
      const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
      if (error == std::errc() && end == text.data() + text.size()) return number;
    } else if (!IsA(node, ColumnRef)) {
      ThrowSyntaxError(raw.location, "type modifiers must be simple constants or identifiers");
    }
    ThrowError(sqlstate::kInvalidTextRepresentation, "type modifiers must be integers");
  });
  return type;
}

ast::ExpressionList Converter::ConvertExpressions(const List* list) {
  return ConvertList<Node>(list, [&](const Node* node) { return ConvertExpression(node); });
}

ast::Expression* Converter::NewExpression(Kind kind, int location,
                                          std::initializer_list<const Node*> arguments) {
  auto* expression = arena_.New<ast::Expression>();
  expression->kind = kind;
  expression->location = GetLocation(location);
  expression->arguments = arena_.NewArray<ast::Expression*>(arguments.size());
  size_t index = 0;
  for (const Node* argument : arguments) expression->arguments[index++] = ConvertExpression(argument);
  return expression;
}

ast::Expression* Converter::WrapExpression(Kind kind, int location, ast::Expression* argument) {
  ast::Expression* expression = NewExpression(kind, location, {nullptr});
  expression->arguments[0] = argument;
  return expression;
}

ast::Expression* Converter::ConvertConstant(const A_Const& raw) {
  ast::Expression* constant = NewExpression(Kind::kNull, raw.location);
  if (raw.isnull) return constant;
  switch (nodeTag(&raw.val)) {
    case T_Integer:
      constant->kind = Kind::kInteger;
      constant->integer = raw.val.ival.ival;
      break;
    case T_Boolean:
      constant->kind = Kind::kBoolean;
      constant->integer = raw.val.boolval.boolval ? 1 : 0;
      break;
    case T_Float:
      constant->kind = Kind::kNumber;
      constant->text = CopyString(raw.val.fval.fval);
      break;
    case T_String:
      constant->kind = Kind::kString;
      constant->text = CopyString(raw.val.sval.sval);
      break;
    default: {  // A bit string, whose text starts with b or x.
      ast::Expression* digits = NewExpression(Kind::kString, -1);
      digits->text = CopyString(raw.val.bsval.bsval);
      constant->kind = Kind::kCast;
      constant->arguments = CopyArray<ast::Expression*>({digits});
      constant->type = arena_.New<ast::TypeName>(ast::TypeName{.name = {.name = "bit"}});
    }
  }
  return constant;
}

ast::Expression* Converter::ConvertColumn(const ColumnRef& raw) {
  ast::Expression* column = NewExpression(Kind::kColumn, raw.location);
  column->names = ConvertNames(raw.fields);
  if (IsA(GetItems(raw.fields).back(), A_Star)) {
    column->kind = Kind::kStar;
    column->names = column->names.first(column->names.size() - 1);
  }
  return column;
}

ast::Expression* Converter::ConvertOperatorWithList(Kind kind, const A_Expr& raw, bool is_negated) {
  const auto items = GetItems(reinterpret_cast<const List*>(raw.rexpr));
  ast::Expression* expression = NewExpression(kind, raw.location);
  expression->is_negated = is_negated;
  expression->arguments = arena_.NewArray<ast::Expression*>(items.size() + 1);
  expression->arguments[0] = ConvertExpression(raw.lexpr);
  for (size_t index = 0; index < items.size(); ++index) {
    expression->arguments[index + 1] = ConvertExpression(items[index]);
  }
  return expression;
}

ast::Expression* Converter::ConvertOperator(const A_Expr& raw) {
  Kind kind = Kind::kOperator;
  switch (raw.kind) {
    case AEXPR_IN:
      return ConvertOperatorWithList(Kind::kIn, raw, GetItems<String>(raw.name)[0]->sval[0] != '=');
    case AEXPR_BETWEEN:
    case AEXPR_NOT_BETWEEN:
      return ConvertOperatorWithList(Kind::kBetween, raw, raw.kind == AEXPR_NOT_BETWEEN);
    case AEXPR_BETWEEN_SYM:
    case AEXPR_NOT_BETWEEN_SYM:
      return ConvertOperatorWithList(Kind::kBetweenSymmetric, raw, raw.kind == AEXPR_NOT_BETWEEN_SYM);
    case AEXPR_OP_ANY:
      kind = Kind::kAnyArray;
      break;
    case AEXPR_OP_ALL:
      kind = Kind::kAllArray;
      break;
    case AEXPR_DISTINCT:
    case AEXPR_NOT_DISTINCT:
      kind = Kind::kIsDistinct;
      break;
    case AEXPR_NULLIF:
      kind = Kind::kNullIf;
      break;
    default:
      break;
  }
  ast::Expression* expression = raw.lexpr == nullptr
                                    ? NewExpression(kind, raw.location, {raw.rexpr})
                                    : NewExpression(kind, raw.location, {raw.lexpr, raw.rexpr});
  expression->names = ConvertNames(raw.name);
  expression->is_negated = raw.kind == AEXPR_NOT_DISTINCT;
  if (kind == Kind::kNullIf && text_.substr(0, raw.location).ends_with(kWideningNullIfPrefix))
    expression->text = kWideningNullIfPrefix;
  return expression;
}

std::span<ast::SortKey> Converter::ConvertSortKeys(const List* list) {
  return ConvertList<SortBy>(list, [&](const SortBy* raw) {
    bool is_descending = raw->sortby_dir == SORTBY_DESC;
    if (raw->sortby_dir == SORTBY_USING) {
      const std::string_view name = GetItems<String>(raw->useOp).back()->sval;
      if (name != "<" && name != ">") RefuseFeature("ORDER BY USING with an operator other than < or >");
      is_descending = name == ">";
    }
    const bool nulls_first =
        raw->sortby_nulls == SORTBY_NULLS_DEFAULT ? is_descending : raw->sortby_nulls == SORTBY_NULLS_FIRST;
    return ast::SortKey{ConvertExpression(raw->node), is_descending, nulls_first};
  });
}

ast::Window Converter::ConvertWindow(const WindowDef& raw) {
  const int options = raw.frameOptions;
  ast::Window window;
  window.name = CopyString(raw.name);
  window.base_name = CopyString(raw.refname);
  window.partition_by = ConvertExpressions(raw.partitionClause);
  window.order_by = ConvertSortKeys(raw.orderClause);
  window.location = GetLocation(raw.location);
  window.has_frame = (options & FRAMEOPTION_NONDEFAULT) != 0;
  if ((options & FRAMEOPTION_ROWS) != 0) window.frame_mode = FrameMode::kRows;
  if ((options & FRAMEOPTION_GROUPS) != 0) window.frame_mode = FrameMode::kGroups;
  window.frame_start = {
      GetFrameEdgeKind(options, FRAMEOPTION_START_UNBOUNDED_PRECEDING, FRAMEOPTION_START_OFFSET_PRECEDING,
                       FRAMEOPTION_START_OFFSET_FOLLOWING, FRAMEOPTION_START_UNBOUNDED_FOLLOWING),
      ConvertExpression(raw.startOffset)};
  window.frame_end = {
      GetFrameEdgeKind(options, FRAMEOPTION_END_UNBOUNDED_PRECEDING, FRAMEOPTION_END_OFFSET_PRECEDING,
                       FRAMEOPTION_END_OFFSET_FOLLOWING, FRAMEOPTION_END_UNBOUNDED_FOLLOWING),
      ConvertExpression(raw.endOffset)};
  if ((options & FRAMEOPTION_EXCLUDE_CURRENT_ROW) != 0) window.frame_exclusion = FrameExclusion::kCurrentRow;
  if ((options & FRAMEOPTION_EXCLUDE_GROUP) != 0) window.frame_exclusion = FrameExclusion::kGroup;
  if ((options & FRAMEOPTION_EXCLUDE_TIES) != 0) window.frame_exclusion = FrameExclusion::kTies;
  return window;
}

// pg_dump writes f(a, b, c) as f(a, VARIADIC ARRAY[b, c]).
ast::ExpressionList Converter::SpreadVariadicArgument(ast::ExpressionList arguments) {
  const ast::ExpressionList elements = arguments.back()->arguments;
  const auto is_array = [](const ast::Expression* expression) { return expression->kind == Kind::kArray; };
  if (!is_array(arguments.back()) || elements.empty() ||
      std::any_of(elements.begin(), elements.end(), is_array)) {
    RefuseFeature("VARIADIC with anything but ARRAY[elements]");
  }
  const ast::ExpressionList spread =
      arena_.NewArray<ast::Expression*>(arguments.size() - 1 + elements.size());
  std::copy(elements.begin(), elements.end(),
            std::copy(arguments.begin(), arguments.end() - 1, spread.begin()));
  return spread;
}

ast::Expression* Converter::ConvertCall(const FuncCall& raw) {
  ast::Expression* call = NewExpression(Kind::kCall, raw.location);
  call->names = ConvertNames(raw.funcname);
  if (const std::string_view before = text_.substr(0, std::max(raw.location, 0)); before.ends_with("*/")) {
    const size_t end = before.size() - 2;
    const size_t start = before.substr(0, end).find_last_not_of("0123456789") + 1;
    if (before.substr(0, start).ends_with(kRoutineOidPrefix))
      call->text = arena_.Copy(before.substr(start, end - start));
  }
  call->arguments = ConvertExpressions(raw.args);
  if (raw.func_variadic) {
    call->variadic_position = static_cast<uint8_t>(std::min<size_t>(call->arguments.size(), UINT8_MAX));
    call->arguments = SpreadVariadicArgument(call->arguments);
  }
  call->call = nullptr;
  if (raw.agg_star || raw.agg_distinct || raw.agg_order != nullptr || raw.agg_filter != nullptr ||
      raw.over != nullptr) {
    call->call = arena_.New<ast::CallOptions>(
        ast::CallOptions{raw.agg_star, raw.agg_distinct, raw.agg_within_group, ConvertSortKeys(raw.agg_order),
                         ConvertExpression(raw.agg_filter),
                         raw.over == nullptr ? nullptr : arena_.New<ast::Window>(ConvertWindow(*raw.over))});
  }
  return call;
}

ast::Expression* Converter::ConvertCase(const CaseExpr& raw) {
  std::vector<ast::Expression*> arguments;
  if (raw.arg != nullptr) arguments.push_back(ConvertExpression(&CastNode<Node>(raw.arg)));
  for (const CaseWhen* when : GetItems<CaseWhen>(raw.args)) {
    arguments.push_back(ConvertExpression(&CastNode<Node>(when->expr)));
    arguments.push_back(ConvertExpression(&CastNode<Node>(when->result)));
  }
  arguments.push_back(raw.defresult == nullptr ? NewExpression(Kind::kNull, -1)
                                               : ConvertExpression(&CastNode<Node>(raw.defresult)));
  ast::Expression* expression =
      NewExpression(raw.arg == nullptr ? Kind::kCase : Kind::kSimpleCase, raw.location);
  expression->arguments = CopyArray(arguments);
  return expression;
}

ast::Expression* Converter::ConvertSubquery(const SubLink& raw) {
  ast::Expression* expression = nullptr;
  if (raw.subLinkType == ANY_SUBLINK || raw.subLinkType == ALL_SUBLINK) {
    const Kind kind = raw.subLinkType == ANY_SUBLINK ? Kind::kAnySubquery : Kind::kAllSubquery;
    expression = NewExpression(kind, raw.location, {raw.testexpr});
    expression->names =
        raw.operName != nullptr ? ConvertNames(raw.operName) : CopyArray<std::string_view>({"="});
  } else if (raw.subLinkType == EXISTS_SUBLINK) {
    expression = NewExpression(Kind::kExists, raw.location);
  } else {
    const Kind kind = raw.subLinkType == ARRAY_SUBLINK ? Kind::kArraySubquery : Kind::kScalarSubquery;
    expression = NewExpression(kind, raw.location);
  }
  expression->query = ConvertQuery(raw.subselect);
  return expression;
}

ast::Expression* Converter::ConvertSubscripts(ast::Expression* array,
                                              std::span<const Node* const> subscripts) {
  bool is_slice = false;
  for (const Node* node : subscripts) is_slice |= CastNode<A_Indices>(node).is_slice;
  std::vector<ast::Expression*> arguments = {array};
  for (const Node* node : subscripts) {
    const auto& indices = CastNode<A_Indices>(node);
    if (indices.is_slice) {
      arguments.push_back(ConvertExpression(indices.lidx));
    } else if (is_slice) {  // Beside a slice, [n] means [1:n].
      arguments.push_back(NewExpression(Kind::kInteger, -1));
      arguments.back()->integer = 1;
    }
    arguments.push_back(ConvertExpression(indices.uidx));
  }
  ast::Expression* expression = NewExpression(is_slice ? Kind::kSlice : Kind::kSubscript, array->location);
  expression->arguments = CopyArray(arguments);
  return expression;
}

ast::Expression* Converter::ConvertIndirection(const A_Indirection& raw) {
  constexpr size_t kMaxStepCount = 32;  // Each step nests the result without passing a DepthGuard.
  ast::Expression* result = ConvertExpression(raw.arg);
  auto steps = GetItems(raw.indirection);
  if (steps.size() > kMaxStepCount) {
    ThrowError(sqlstate::kProgramLimitExceeded, "more than {} subscripts and field selections",
               kMaxStepCount);
  }
  while (!steps.empty()) {
    size_t subscript_count = 0;
    while (subscript_count < steps.size() && IsA(steps[subscript_count], A_Indices)) ++subscript_count;
    if (subscript_count > 0) {
      result = ConvertSubscripts(result, steps.first(subscript_count));
      steps = steps.subspan(subscript_count);
      continue;
    }
    result = WrapExpression(Kind::kField, result->location, result);
    if (IsA(steps[0], String)) result->text = CopyString(CastNode<String>(steps[0]).sval);
    steps = steps.subspan(1);
  }
  return result;
}

ast::Expression* Converter::ConvertValueFunction(const SQLValueFunction& raw) {
  // In the order of SQLValueFunctionOp. The repeated names are the forms with a precision.
  static constexpr std::string_view kNames[] = {
      "current_date", "current_time", "current_time",   "current_timestamp", "current_timestamp",
      "localtime",    "localtime",    "localtimestamp", "localtimestamp",    "current_role",
      "current_user", "user",         "session_user",   "current_catalog",   "current_schema"};
  static_assert(std::size(kNames) == SVFOP_CURRENT_SCHEMA + 1);
  ast::Expression* expression = NewExpression(Kind::kValueFunction, raw.location);
  expression->text = kNames[raw.op];
  expression->integer = raw.typmod;
  return expression;
}

ast::Expression* Converter::ConvertExpression(const Node* node) {
  if (node == nullptr) return nullptr;
  const DepthGuard guard(*this);
  const auto convert_list = [&](Kind kind, int location, const List* arguments) {
    ast::Expression* expression = NewExpression(kind, location);
    expression->arguments = ConvertExpressions(arguments);
    return expression;
  };
  switch (nodeTag(node)) {
    case T_A_Const:
      return ConvertConstant(CastNode<A_Const>(node));
    case T_ColumnRef:
      return ConvertColumn(CastNode<ColumnRef>(node));
    case T_A_Expr:
      return ConvertOperator(CastNode<A_Expr>(node));
    case T_FuncCall:
      return ConvertCall(CastNode<FuncCall>(node));
    case T_CaseExpr:
      return ConvertCase(CastNode<CaseExpr>(node));
    case T_SubLink:
      return ConvertSubquery(CastNode<SubLink>(node));
    case T_A_Indirection:
      return ConvertIndirection(CastNode<A_Indirection>(node));
    case T_SQLValueFunction:
      return ConvertValueFunction(CastNode<SQLValueFunction>(node));
    case T_SetToDefault:
      return NewExpression(Kind::kDefault, CastNode<SetToDefault>(node).location);
    case T_ParamRef: {
      ast::Expression* parameter = NewExpression(Kind::kParameter, CastNode<ParamRef>(node).location);
      parameter->integer = CastNode<ParamRef>(node).number;
      return parameter;
    }
    case T_BoolExpr: {
      const auto& raw = CastNode<BoolExpr>(node);
      const Kind kind = raw.boolop == AND_EXPR ? Kind::kAnd : raw.boolop == OR_EXPR ? Kind::kOr : Kind::kNot;
      return convert_list(kind, raw.location, raw.args);
    }
    case T_NullTest: {
      const auto& raw = CastNode<NullTest>(node);
      ast::Expression* test = NewExpression(Kind::kIsNull, raw.location, {&CastNode<Node>(raw.arg)});
      test->is_negated = raw.nulltesttype == IS_NOT_NULL;
      return test;
    }
    case T_BooleanTest: {
      const auto& raw = CastNode<BooleanTest>(node);
      static_assert(IS_TRUE == 0 && IS_NOT_FALSE == 3 && IS_NOT_UNKNOWN == 5);
      constexpr Kind kKinds[] = {Kind::kIsTrue, Kind::kIsFalse, Kind::kIsUnknown};
      ast::Expression* test =
          NewExpression(kKinds[raw.booltesttype / 2], raw.location, {&CastNode<Node>(raw.arg)});
      test->is_negated = raw.booltesttype % 2 == 1;
      return test;
    }
    case T_TypeCast: {
      const auto& raw = CastNode<TypeCast>(node);
      ast::Expression* cast = NewExpression(Kind::kCast, raw.location, {raw.arg});
      cast->type = arena_.New<ast::TypeName>(ConvertTypeName(*raw.typeName));
      return cast;
    }
    case T_CollateClause: {
      const auto& raw = CastNode<CollateClause>(node);
      ast::Expression* collate = NewExpression(Kind::kCollate, raw.location, {raw.arg});
      collate->names = ConvertNames(raw.collname);
      return collate;
    }
    case T_NamedArgExpr: {
      const auto& raw = CastNode<NamedArgExpr>(node);
      ast::Expression* argument =
          NewExpression(Kind::kNamedArgument, raw.location, {&CastNode<Node>(raw.arg)});
      argument->text = CopyString(raw.name);
      return argument;
    }
    case T_CoalesceExpr: {
      const auto& raw = CastNode<CoalesceExpr>(node);
      return convert_list(Kind::kCoalesce, raw.location, raw.args);
    }
    case T_MinMaxExpr: {
      const auto& raw = CastNode<MinMaxExpr>(node);
      return convert_list(raw.op == IS_GREATEST ? Kind::kGreatest : Kind::kLeast, raw.location, raw.args);
    }
    case T_A_ArrayExpr:
      return convert_list(Kind::kArray, CastNode<A_ArrayExpr>(node).location,
                          CastNode<A_ArrayExpr>(node).elements);
    case T_RowExpr:
      return convert_list(Kind::kRow, CastNode<RowExpr>(node).location, CastNode<RowExpr>(node).args);
    case T_GroupingFunc:
      RefuseFeature("GROUPING");
    case T_CurrentOfExpr:
      RefuseFeature("WHERE CURRENT OF");
    case T_XmlExpr:
    case T_XmlSerialize:
      RefuseFeature("XML");
    default:
      RefuseFeature("this kind of expression");
  }
}

}  // namespace tusker::sql
