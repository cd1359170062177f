#include "sql/parser/converter.h"

namespace tusker::sql {
namespace {

// libpg_query renumbers LimitOption, so the server's header has the wrong values.
constexpr int kLimitOptionWithTies = 2;

ast::LockingClause ConvertLockingMode(const LockingClause& raw) {
  ast::LockingClause clause;
  static_assert(LCS_FORKEYSHARE == static_cast<int>(RowLockStrength::kKeyShare) &&
                LCS_FORUPDATE == static_cast<int>(RowLockStrength::kUpdate));
  clause.strength = static_cast<RowLockStrength>(raw.strength);
  if (raw.waitPolicy == LockWaitSkip) clause.wait = RowLockWait::kSkipLocked;
  if (raw.waitPolicy == LockWaitError) clause.wait = RowLockWait::kNoWait;
  return clause;
}

JoinKind ConvertJoinKind(JoinType type) {
  if (type == JOIN_LEFT) return JoinKind::kLeft;
  if (type == JOIN_RIGHT) return JoinKind::kRight;
  return type == JOIN_FULL ? JoinKind::kFull : JoinKind::kInner;
}

}  // namespace

std::span<ast::QualifiedName> Converter::ConvertRelationNames(const List* list) {
  return ConvertList<RangeVar>(list, [&](const RangeVar* raw) { return ConvertRelationName(*raw); });
}

std::span<ast::Target> Converter::ConvertTargets(const List* list) {
  return ConvertList<ResTarget>(list, [&](const ResTarget* raw) {
    return ast::Target{ConvertExpression(raw->val), CopyString(raw->name)};
  });
}

void Converter::ConvertAlias(const Alias* raw, ast::FromItem& item) {
  if (raw == nullptr) return;
  item.alias = CopyString(raw->aliasname);
  item.column_aliases = ConvertNames(raw->colnames);
}

void Converter::ConvertFunctionItem(const RangeFunction& raw, ast::FromItem& item) {
  item.kind = ast::FromKind::kFunctions;
  item.is_lateral = raw.lateral;
  item.has_ordinality = raw.ordinality;
  item.calls = ConvertList<List>(raw.functions, [&](const List* call_and_columns) {
    if (GetItems(call_and_columns)[1] != nullptr) RefuseFeature("a column definition list in ROWS FROM");
    return ConvertExpression(GetItems(call_and_columns)[0]);
  });
  item.column_declarations = ConvertList<ColumnDef>(raw.coldeflist, [&](const ColumnDef* column) {
    return ast::ColumnDeclaration{CopyString(column->colname), ConvertTypeName(*column->typeName)};
  });
  ConvertAlias(raw.alias, item);
}

ast::FromItem* Converter::ConvertFromItem(const Node* node) {
  const DepthGuard guard(*this);
  auto* item = arena_.New<ast::FromItem>();
  switch (nodeTag(node)) {
    case T_RangeVar:
      item->table = ConvertRelationName(CastNode<RangeVar>(node));
      ConvertAlias(CastNode<RangeVar>(node).alias, *item);
      break;
    case T_RangeSubselect: {
      const auto& raw = CastNode<RangeSubselect>(node);
      item->kind = ast::FromKind::kSubquery;
      item->is_lateral = raw.lateral;
      item->query = ConvertQuery(raw.subquery);
      ConvertAlias(raw.alias, *item);
      break;
    }
    case T_RangeFunction:
      ConvertFunctionItem(CastNode<RangeFunction>(node), *item);
      break;
    case T_JoinExpr: {
      const auto& raw = CastNode<JoinExpr>(node);
      item->kind = ast::FromKind::kJoin;
      item->join_kind = ConvertJoinKind(raw.jointype);
      item->is_natural = raw.isNatural;
      item->left = ConvertFromItem(raw.larg);
      item->right = ConvertFromItem(raw.rarg);
      item->condition = ConvertExpression(raw.quals);
      item->using_columns = ConvertNames(raw.usingClause);
      if (raw.join_using_alias != nullptr) item->using_alias = CopyString(raw.join_using_alias->aliasname);
      ConvertAlias(raw.alias, *item);
      break;
    }
    case T_RangeTableSample:
      RefuseFeature("TABLESAMPLE");
    default:
      RefuseFeature("XMLTABLE");
  }
  return item;
}

std::span<ast::FromItem*> Converter::ConvertFromList(const List* list) {
  return ConvertList<Node>(list, [&](const Node* node) { return ConvertFromItem(node); });
}

void Converter::ConvertWith(const WithClause* raw, ast::Query& query) {
  if (raw == nullptr) return;
  query.is_recursive = raw->recursive;
  query.ctes = ConvertList<CommonTableExpr>(raw->ctes, [&](const CommonTableExpr* cte) {
    if (cte->search_clause != nullptr || cte->cycle_clause != nullptr) RefuseFeature("SEARCH or CYCLE");
    Materialization materialization = Materialization::kDefault;
    if (cte->ctematerialized == CTEMaterializeAlways) materialization = Materialization::kAlways;
    if (cte->ctematerialized == CTEMaterializeNever) materialization = Materialization::kNever;
    return ast::Cte{CopyString(cte->ctename), ConvertNames(cte->aliascolnames), materialization,
                    ConvertQuery(cte->ctequery), GetLocation(cte->location)};
  });
}

void Converter::ConvertGroupBy(const List* list, ast::Query& query) {
  std::vector<ast::Expression*> keys;
  for (const Node* node : GetItems(list)) {
    if (IsA(node, GroupingSet)) {
      if (CastNode<GroupingSet>(node).kind != GROUPING_SET_EMPTY)
        RefuseFeature("GROUPING SETS, ROLLUP or CUBE");
      query.has_empty_grouping_set = true;
    } else if (IsA(node, RowExpr) && CastNode<RowExpr>(node).row_format == COERCE_IMPLICIT_CAST) {
      // GROUP BY (a, b) is GROUP BY a, b.
      for (const Node* field : GetItems(CastNode<RowExpr>(node).args))
        keys.push_back(ConvertExpression(field));
    } else {
      keys.push_back(ConvertExpression(node));
    }
  }
  query.group_by = CopyArray(keys);
}

ast::Query* Converter::ConvertSelect(const SelectStmt& raw, bool allows_into) {
  const DepthGuard guard(*this);
  if (raw.intoClause != nullptr && !allows_into) {
    ThrowSyntaxError(raw.intoClause->rel->location, "SELECT ... INTO is not allowed here");
  }
  auto* query = arena_.New<ast::Query>();
  ConvertWith(raw.withClause, *query);
  if (raw.op != SETOP_NONE) {
    query->kind = ast::QueryKind::kSetOperation;
    if (raw.op == SETOP_INTERSECT) query->set_operator = SetOperator::kIntersect;
    if (raw.op == SETOP_EXCEPT) query->set_operator = SetOperator::kExcept;
    query->is_all = raw.all;
    query->left = ConvertSelect(*raw.larg, allows_into);
    query->right = ConvertSelect(*raw.rarg, false);
  } else if (raw.valuesLists != nullptr) {
    query->kind = ast::QueryKind::kValues;
    query->rows =
        ConvertList<List>(raw.valuesLists, [&](const List* row) { return ConvertExpressions(row); });
  } else {
    query->is_distinct = raw.distinctClause != nullptr && GetItems(raw.distinctClause)[0] == nullptr;
    if (!query->is_distinct) query->distinct_on = ConvertExpressions(raw.distinctClause);
    query->targets = ConvertTargets(raw.targetList);
    query->from = ConvertFromList(raw.fromClause);
    query->where = ConvertExpression(raw.whereClause);
    ConvertGroupBy(raw.groupClause, *query);
    query->having = ConvertExpression(raw.havingClause);
    query->windows = ConvertList<WindowDef>(raw.windowClause,
                                            [&](const WindowDef* window) { return ConvertWindow(*window); });
  }
  query->order_by = ConvertSortKeys(raw.sortClause);
  query->offset = ConvertExpression(raw.limitOffset);
  query->limit = ConvertExpression(raw.limitCount);
  query->with_ties = static_cast<int>(raw.limitOption) == kLimitOptionWithTies;
  query->locking = ConvertList<LockingClause>(raw.lockingClause, [&](const LockingClause* locking) {
    ast::LockingClause clause = ConvertLockingMode(*locking);
    clause.tables = ConvertRelationNames(locking->lockedRels);
    return clause;
  });
  return query;
}

ast::IndexElement Converter::ConvertIndexElement(const IndexElem* raw) {
  if (raw->opclassopts != nullptr) RefuseFeature("an operator class with options");
  ast::IndexElement element;
  element.column = CopyString(raw->name);
  element.expression = ConvertExpression(raw->expr);
  if (raw->collation != nullptr) element.collation = ConvertNames(raw->collation).back();
  if (raw->opclass != nullptr) element.operator_class = ConvertNames(raw->opclass).back();
  element.is_descending = raw->ordering == SORTBY_DESC;
  element.nulls_first = raw->nulls_ordering == SORTBY_NULLS_DEFAULT
                            ? element.is_descending
                            : raw->nulls_ordering == SORTBY_NULLS_FIRST;
  return element;
}

std::span<ast::IndexElement> Converter::ConvertIndexElements(const List* list) {
  return ConvertList<IndexElem>(list, [&](const IndexElem* raw) { return ConvertIndexElement(raw); });
}

std::span<ast::Assignment> Converter::ConvertAssignments(const List* list) {
  ast::Expression* shared_source = nullptr;  // Of the current SET (a, b) = ..., converted once.
  return ConvertList<ResTarget>(list, [&](const ResTarget* raw) {
    ast::Assignment assignment{.column = CopyString(raw->name), .location = GetLocation(raw->location)};
    assignment.subscripts = ConvertList<Node>(raw->indirection, [&](const Node* step) {
      if (IsA(step, String)) {
        ast::Expression* field = NewExpression(ast::ExpressionKind::kField, raw->location);
        field->text = CopyString(CastNode<String>(step).sval);
        return field;
      }
      if (!IsA(step, A_Indices) || CastNode<A_Indices>(step).is_slice)
        RefuseFeature("assignment to an array slice");
      return ConvertExpression(CastNode<A_Indices>(step).uidx);
    });
    if (raw->val == nullptr || !IsA(raw->val, MultiAssignRef)) {
      assignment.value = ConvertExpression(raw->val);
      return assignment;
    }
    const auto& reference = CastNode<MultiAssignRef>(raw->val);
    if (reference.colno == 1) shared_source = ConvertExpression(reference.source);
    TUSKER_CHECK(shared_source != nullptr);
    const bool is_row_with_star =
        shared_source->kind == ast::ExpressionKind::kRow &&
        std::any_of(shared_source->arguments.begin(), shared_source->arguments.end(),
                    [](const ast::Expression* field) {
                      return field->kind == ast::ExpressionKind::kStar ||
                             (field->kind == ast::ExpressionKind::kField && field->text.empty());
                    });
    if (shared_source->kind == ast::ExpressionKind::kScalarSubquery || is_row_with_star) {
      assignment.value = shared_source;
      assignment.source_index = reference.colno - 1;
      assignment.source_count = reference.ncolumns;
    } else if (shared_source->kind != ast::ExpressionKind::kRow) {
      RefuseFeature("a source other than a subquery or ROW() for a multiple-column UPDATE item");
    } else if (shared_source->arguments.size() != static_cast<size_t>(reference.ncolumns)) {
      ThrowSyntaxError(shared_source->location, "number of columns does not match number of values");
    } else {
      assignment.value = shared_source->arguments[reference.colno - 1];
    }
    return assignment;
  });
}

ast::Query* Converter::NewModification(ast::QueryKind kind, const RangeVar& target, const WithClause* with,
                                       const List* returning) {
  auto* query = arena_.New<ast::Query>();
  query->kind = kind;
  query->target = ConvertFromItem(&CastNode<Node>(&target));
  query->targets = ConvertTargets(returning);
  ConvertWith(with, *query);
  return query;
}

ast::Query* Converter::ConvertInsert(const InsertStmt& raw) {
  ast::Query* query =
      NewModification(ast::QueryKind::kInsert, *raw.relation, raw.withClause, raw.returningList);
  query->assignments = ConvertAssignments(raw.cols);
  if (raw.selectStmt != nullptr) query->source = ConvertQuery(raw.selectStmt);
  if (raw.override == OVERRIDING_USER_VALUE) query->overriding = ast::Overriding::kUserValue;
  if (raw.override == OVERRIDING_SYSTEM_VALUE) query->overriding = ast::Overriding::kSystemValue;
  if (const OnConflictClause* clause = raw.onConflictClause) {
    ast::OnConflict& conflict = *(query->on_conflict = arena_.New<ast::OnConflict>());
    conflict.is_update = clause->action == ONCONFLICT_UPDATE;
    conflict.assignments = ConvertAssignments(clause->targetList);
    conflict.condition = ConvertExpression(clause->whereClause);
    conflict.location = GetLocation(clause->location);
    if (clause->infer != nullptr) {
      conflict.index_elements = ConvertIndexElements(clause->infer->indexElems);
      conflict.index_predicate = ConvertExpression(clause->infer->whereClause);
      conflict.constraint_name = CopyString(clause->infer->conname);
    }
  }
  return query;
}

ast::Query* Converter::ConvertQuery(const Node* node) {
  const DepthGuard guard(*this);
  switch (nodeTag(node)) {
    case T_SelectStmt:
      return ConvertSelect(CastNode<SelectStmt>(node), /*allows_into=*/false);
    case T_InsertStmt:
      return ConvertInsert(CastNode<InsertStmt>(node));
    case T_UpdateStmt: {
      const auto& raw = CastNode<UpdateStmt>(node);
      ast::Query* query =
          NewModification(ast::QueryKind::kUpdate, *raw.relation, raw.withClause, raw.returningList);
      query->assignments = ConvertAssignments(raw.targetList);
      query->from = ConvertFromList(raw.fromClause);
      query->where = ConvertExpression(raw.whereClause);
      return query;
    }
    case T_DeleteStmt: {
      const auto& raw = CastNode<DeleteStmt>(node);
      ast::Query* query =
          NewModification(ast::QueryKind::kDelete, *raw.relation, raw.withClause, raw.returningList);
      query->from = ConvertFromList(raw.usingClause);
      query->where = ConvertExpression(raw.whereClause);
      return query;
    }
    default:
      RefuseFeature("MERGE");
  }
}

}  // namespace tusker::sql
