#include "sql/binder/query_binder.h"

#include "io/fiber.h"
#include "sql/binder/collation.h"
#include "sql/binder/statement_binder.h"
#include "sql/catalog/privileges.h"

namespace tusker::sql {
namespace {

constexpr size_t kMaxOutputCount = 1664;
constexpr size_t kMaxWindowCount = 1000;

std::string_view GetClauseName(RowLockStrength strength) {
  static constexpr std::string_view kNames[] = {"", "FOR KEY SHARE", "FOR SHARE", "FOR NO KEY UPDATE",
                                                "FOR UPDATE"};
  return kNames[static_cast<size_t>(strength)];
}

}  // namespace

void QueryBinder::CheckOutputCount(size_t output_count) {
  if (output_count > kMaxOutputCount) {
    ThrowError(sqlstate::kTooManyColumns, "target lists can have at most {} entries", kMaxOutputCount);
  }
}

void QueryBinder::BindTargets(std::span<const ast::Target> targets, Clause clause) {
  const ScopedAssignment assignment(scope_->clause, clause);
  std::vector<BoundOutput>& outputs = scope_->outputs;
  for (const ast::Target& target : targets) {
    if (!binder_.names.ExpandStar(*target.expression, outputs)) {
      scope_->select_item = target.expression;
      BoundExpression* expression = binder_.expressions.Bind(*target.expression);
      std::string_view name = target.alias;
      if (name.empty() && target.expression->kind == ast::ExpressionKind::kScalarSubquery) {
        name = expression->subquery->outputs[0].name;  // It may come from a *.
      }
      outputs.push_back({arena_.Copy(name.empty() ? InferColumnName(*target.expression) : name), expression});
    }
    CheckOutputCount(outputs.size());
  }
  for (BoundOutput& output : outputs) {
    if (output.expression->kind != Kind::kColumn) continue;
    output.table_oid = origins_[output.expression->index].table_oid;
    output.column_number = origins_[output.expression->index].column_number;
  }
}

// For a query whose FROM is one item that the user did not write.
void QueryBinder::SelectAllColumns(BoundQuery& query) {
  scope_->relations.push_back(binder_.from_items.MakeVisible(*query.from));
  for (const VisibleColumn& column : scope_->relations.back().columns) {
    const ColumnOrigin& origin = origins_[column.id];
    scope_->outputs.push_back(
        {column.name, MakeReference(column.id), origin.table_oid, origin.column_number});
  }
  query.visible_count = query.from->column_count;
}

// An item of ORDER BY, GROUP BY or DISTINCT ON is the name of an output, its position, or an expression.
uint32_t QueryBinder::FindOrAddOutput(const ast::Expression& syntax, Clause clause,
                                      std::string_view construct, const BoundQuery& query) {
  std::vector<BoundOutput>& outputs = scope_->outputs;
  std::optional<uint32_t> match;
  if (syntax.kind == ast::ExpressionKind::kColumn && syntax.names.size() == 1) {
    const std::string_view name = syntax.names[0];
    const bool is_input = clause == Clause::kGroupBy &&
                          binder_.names.FindColumnInScope(*scope_, name, syntax.location) != nullptr;
    for (uint32_t index = 0; index < query.visible_count && !is_input; ++index) {
      if (outputs[index].name != name) continue;
      if (match && !IsEquivalent(outputs[*match].expression, outputs[index].expression)) {
        ThrowAt(syntax.location, sqlstate::kAmbiguousColumn, "{} \"{}\" is ambiguous", construct, name);
      }
      match = match.value_or(index);
    }
    if (match && context_.bindings != nullptr) context_.bindings->output_indexes[&syntax] = *match;
  } else if (syntax.kind == ast::ExpressionKind::kInteger) {
    if (syntax.integer < 1 || syntax.integer > query.visible_count) {
      ThrowAt(syntax.location, sqlstate::kInvalidColumnReference, "{} position {} is not in select list",
              construct, syntax.integer);
    }
    match = static_cast<uint32_t>(syntax.integer - 1);
  } else if (syntax.kind <= ast::ExpressionKind::kString) {
    ThrowAt(syntax.location, sqlstate::kSyntaxError, "non-integer constant in {}", construct);
  }
  if (!match) {
    BoundExpression* expression = binder_.expressions.BindIn(clause, syntax);
    match = 0;
    while (*match < outputs.size() && !IsEquivalent(outputs[*match].expression, expression)) ++*match;
    if (*match == outputs.size()) outputs.push_back({"?column?", expression});
    CheckOutputCount(outputs.size());
  }
  BoundExpression*& expression = outputs[*match].expression;
  expression = binder_.types.ResolveUnknown(expression);
  binder_.types.CheckComparable(*expression, construct == "ORDER BY" ? "ordering" : "equality");
  return *match;
}

std::vector<BoundOutputKey> QueryBinder::BindOrderBy(const ast::Query& syntax, const BoundQuery& query) {
  std::vector<BoundOutputKey> keys;
  for (const ast::SortKey& key : syntax.order_by) {
    const uint32_t index = FindOrAddOutput(*key.expression, Clause::kOrderBy, "ORDER BY", query);
    const auto is_same_output = [&](const BoundOutputKey& other) { return other.output_index == index; };
    if (std::none_of(keys.begin(), keys.end(), is_same_output))
      keys.push_back({index, key.is_descending, key.nulls_first});
  }
  if (syntax.kind == ast::QueryKind::kSetOperation && scope_->outputs.size() > query.visible_count) {
    ThrowAt(scope_->outputs.back().expression->location, sqlstate::kFeatureNotSupported,
            "invalid UNION/INTERSECT/EXCEPT ORDER BY clause");
  }
  return keys;
}

void QueryBinder::BindDistinct(const ast::Query& syntax, std::vector<BoundOutputKey>& order_by,
                               BoundQuery& query) {
  std::vector<BoundOutput>& outputs = scope_->outputs;
  query.is_distinct = syntax.is_distinct;
  if (query.is_distinct) {
    if (outputs.size() > query.visible_count) {
      ThrowAt(outputs.back().expression->location, sqlstate::kInvalidColumnReference,
              "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
    }
    if (outputs.empty()) ThrowError(sqlstate::kSyntaxError, "SELECT DISTINCT must have at least one column");
    for (BoundOutput& output : outputs)
      binder_.types.CheckComparable(*(output.expression = binder_.types.ResolveUnknown(output.expression)),
                                    "equality");
  }
  std::vector<uint32_t> missing;  // Keys of DISTINCT ON that are not yet in the prefix of `order_by`.
  for (const ast::Expression* key : syntax.distinct_on) {
    const uint32_t index = FindOrAddOutput(*key, Clause::kOrderBy, "DISTINCT ON", query);
    if (std::count(missing.begin(), missing.end(), index) == 0) missing.push_back(index);
  }
  query.distinct_on_count = static_cast<uint32_t>(missing.size());
  for (const BoundOutputKey& key : order_by) {
    if (!missing.empty() && std::erase(missing, key.output_index) == 0) {
      ThrowAt(syntax.distinct_on[0]->location, sqlstate::kInvalidColumnReference,
              "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
    }
  }
  for (const uint32_t index : missing) order_by.push_back({index});
}

void QueryBinder::BindLimit(const ast::Query& syntax, BoundQuery& query) {
  if (syntax.offset != nullptr)
    query.offset =
        binder_.types.ConvertToCount(binder_.expressions.BindIn(Clause::kLimit, *syntax.offset), "OFFSET");
  if (syntax.limit != nullptr)
    query.limit =
        binder_.types.ConvertToCount(binder_.expressions.BindIn(Clause::kLimit, *syntax.limit), "LIMIT");
  query.with_ties = syntax.with_ties;
  if (query.with_ties && syntax.limit != nullptr && syntax.limit->kind == ast::ExpressionKind::kNull) {
    ThrowError(sqlstate::kInvalidRowCountInLimitClause,
               "row count cannot be null in FETCH FIRST ... WITH TIES clause");
  }
}

void QueryBinder::CheckLockable(const BoundQuery& query, const ast::LockingClause& clause) {
  std::string_view obstacle;
  if (!query.set_calls.empty()) obstacle = "set-returning functions in the target list";
  if (!query.windows.empty()) obstacle = "window functions";
  if (query.is_grouped) obstacle = query.group_keys.empty() ? "aggregate functions" : "GROUP BY clause";
  if (query.is_distinct || query.distinct_on_count > 0) obstacle = "DISTINCT clause";
  if (query.from != nullptr && query.from->kind == FromKind::kSetOperation)
    obstacle = "UNION/INTERSECT/EXCEPT";
  if (obstacle.empty()) return;
  ThrowError(sqlstate::kFeatureNotSupported, "{} is not allowed with {}", GetClauseName(clause.strength),
             obstacle);
}

// Locks the tables under `item`, which is in the FROM of `query`.
void QueryBinder::LockItem(BoundQuery& query, BoundFrom* item, const ast::LockingClause& clause,
                           bool is_nullable) {
  if (item == nullptr || context_.bindings != nullptr) return;
  io::CheckStackDepth();
  if (item->kind == FromKind::kJoin) {
    const JoinKind kind = item->join_kind;
    LockItem(query, item->left, clause, is_nullable || kind == JoinKind::kRight || kind == JoinKind::kFull);
    LockItem(query, item->right, clause, is_nullable || kind == JoinKind::kLeft || kind == JoinKind::kFull);
  } else if (item->kind == FromKind::kSubquery) {
    CheckLockable(*item->query, clause);
    const ScopedAssignment views(state_.views, state_.views);
    if (item->table != nullptr) {
      RequirePrivileges(*item->table, privilege::kUpdate);
      state_.views.push_back(item->table);
    }
    LockItem(*item->query, item->query->from, clause, is_nullable);
  } else if (item->kind == FromKind::kTable) {
    if (is_nullable) {
      ThrowError(sqlstate::kFeatureNotSupported, "{} cannot be applied to the nullable side of an outer join",
                 GetClauseName(clause.strength));
    }
    if (item->table->kind != TableKind::kTable) {
      ThrowError(sqlstate::kWrongObjectType, "cannot lock rows in relation \"{}\"", item->table->name);
    }
    item->lock_strength = std::max(item->lock_strength, clause.strength);
    item->lock_wait = std::max(item->lock_wait, clause.wait);
    query.has_row_locks = statement_.has_row_locks = true;
    AddRelation(*item->table, kRowShareLock);
    RequirePrivileges(*item->table, privilege::kUpdate);
    binder_.policies.RestrictRows(*item, PolicyCommand::kUpdate);
  }
}

void QueryBinder::BindLocking(const ast::Query& syntax, BoundQuery& query) {
  for (const ast::LockingClause& clause : syntax.locking) {
    const std::string_view clause_name = GetClauseName(clause.strength);
    if (syntax.kind == ast::QueryKind::kValues) {
      ThrowError(sqlstate::kFeatureNotSupported, "{} cannot be applied to VALUES", clause_name);
    }
    CheckLockable(query, clause);
    query.has_locking_clause = true;
    if (clause.tables.empty()) LockItem(query, query.from, clause, /*is_nullable=*/false);
    for (const ast::QualifiedName& name : clause.tables) {
      if (!name.schema.empty()) {
        ThrowAt(name.location, sqlstate::kSyntaxError, "{} must specify unqualified relation names",
                clause_name);
      }
      const auto relation =
          std::find_if(scope_->relations.begin(), scope_->relations.end(),
                       [&](const VisibleRelation& candidate) { return candidate.name == name.name; });
      if (relation == scope_->relations.end()) {
        ThrowAt(name.location, sqlstate::kUndefinedTable,
                "relation \"{}\" in {} clause not found in FROM clause", name.name, clause_name);
      }
      BoundFrom* item = relation->from;
      if (item == nullptr || (item->kind != FromKind::kTable && item->kind != FromKind::kSubquery)) {
        ThrowAt(name.location, sqlstate::kFeatureNotSupported,
                "{} cannot be applied to a join, function or WITH query", clause_name);
      }
      if (context_.bindings != nullptr) context_.bindings->locked_items[&name] = relation->syntax;
      LockItem(query, item, clause, relation->is_nullable);
    }
  }
}

void QueryBinder::BindValues(const ast::Query& syntax, BoundQuery& query) {
  const ScopedAssignment clause(scope_->clause, Clause::kValues);
  Expressions values;
  size_t column_count = 0;
  for (const ast::ExpressionList row_syntax : syntax.rows) {
    const Expressions row = binder_.expressions.BindExpandingStars(row_syntax);
    if (std::count(row.begin(), row.end(), nullptr) > 0) {
      ThrowAt(row_syntax[0]->location, sqlstate::kSyntaxError, "DEFAULT is not allowed in this context");
    }
    if (values.empty()) column_count = row.size();
    if (row.size() != column_count) {
      ThrowAt(row_syntax[0]->location, sqlstate::kSyntaxError, "VALUES lists must all be the same length");
    }
    values.insert(values.end(), row.begin(), row.end());
  }
  CheckOutputCount(column_count);
  BoundFrom& item = *(query.from = binder_.from_items.NewFrom(FromKind::kValues, "*VALUES*"));
  item.row_count = static_cast<uint32_t>(syntax.rows.size());
  item.values = CopyArray(values);
  values.resize(item.row_count);
  for (size_t column = 0; column < column_count; ++column) {
    for (size_t row = 0; row < item.row_count; ++row) values[row] = item.values[row * column_count + column];
    const Type type = binder_.types.ConvertToCommonType(values, "VALUES");
    for (size_t row = 0; row < item.row_count; ++row) item.values[row * column_count + column] = values[row];
    binder_.from_items.AddOutputColumn(item, arena_.Copy(fmt::format("column{}", column + 1)), type, nullptr);
    statement_.columns[item.first_column + column].has_ascii_collation =
        HasAsciiCollation(statement_, values);
    origins_[item.first_column + column].record_shape = binder_.names.FindCommonRowShape(values);
  }
  SelectAllColumns(query);
}

void QueryBinder::BindSelect(const ast::Query& syntax, BoundQuery& query) {
  if (syntax.windows.size() > kMaxWindowCount) {
    ThrowError(sqlstate::kStatementTooComplex, "WINDOW can have at most {} definitions", kMaxWindowCount);
  }
  scope_->named_windows = syntax.windows;
  for (size_t index = 0; index < syntax.windows.size(); ++index) {
    const ast::Window& window = syntax.windows[index];
    for (const ast::Window& earlier : syntax.windows.first(index)) {
      if (earlier.name != window.name) continue;
      ThrowAt(window.location, sqlstate::kWindowingError, "window \"{}\" is already defined", window.name);
    }
  }
  query.from = binder_.from_items.BindFromList(syntax.from);
  BindTargets(syntax.targets, Clause::kSelectList);
  query.visible_count = static_cast<uint32_t>(scope_->outputs.size());
  query.where = binder_.expressions.BindCondition(Clause::kWhere, syntax.where, "WHERE");
  query.having = binder_.expressions.BindCondition(Clause::kHaving, syntax.having, "HAVING");
}

// Moves what the scope has collected into `query`.
void QueryBinder::FinishQuery(BoundQuery& query, bool keeps_unknown) {
  for (size_t index = 0; index < scope_->outputs.size(); ++index) {
    BoundExpression*& expression = scope_->outputs[index].expression;
    if (!keeps_unknown || index >= query.visible_count) expression = binder_.types.ResolveUnknown(expression);
  }
  query.ctes = CopyArray(scope_->bound_ctes);
  query.outputs = CopyArray(scope_->outputs);
  query.aggregates = CopyArray(scope_->aggregates);
  query.set_calls = CopyArray(scope_->set_calls);
  query.windows = arena_.NewArray<BoundWindow>(scope_->windows.size());
  for (size_t index = 0; index < query.windows.size(); ++index) {
    query.windows[index] = scope_->windows[index].window;
    query.windows[index].calls = CopyArray(scope_->windows[index].calls);
  }
  query.is_grouped |= !query.aggregates.empty() || query.having != nullptr;
  if (query.is_grouped) binder_.grouping.ApplyGrouping(query);
  if (scope_->depth == 0) return;

  std::vector<ColumnId> outer_columns;
  const auto add_column = [&](ColumnId id) {
    if (origins_[id].depth < scope_->depth) outer_columns.push_back(id);
  };
  const auto add_query = [&](const BoundQuery* nested) {
    if (nested != nullptr)
      std::for_each(nested->outer_columns.begin(), nested->outer_columns.end(), add_column);
  };
  VisitQueryExpressions(query, [&](BoundExpression*& expression) { VisitColumns(*expression, add_column); });
  VisitNestedQueries(query, [&](BoundQuery& nested) { add_query(&nested); });
  VisitFromItems(query.from, [&](BoundFrom& item) {
    if (item.kind != FromKind::kCte) return;
    add_query(item.cte->query);
    add_query(item.cte->recursive_query);
  });
  std::sort(outer_columns.begin(), outer_columns.end());
  outer_columns.erase(std::unique(outer_columns.begin(), outer_columns.end()), outer_columns.end());
  query.outer_columns = CopyArray(outer_columns);
}

BoundQuery* QueryBinder::BindQuery(const ast::Query& syntax, const QueryOptions& options) {
  const ScopeGuard guard(*this);
  BoundQuery& query = *arena_.New<BoundQuery>();
  binder_.ctes.BindWith(syntax);
  if (syntax.IsModification()) {
    binder_.modifications.BindModification(syntax, query);
  } else {
    if (syntax.kind == ast::QueryKind::kSelect) BindSelect(syntax, query);
    if (syntax.kind == ast::QueryKind::kValues) BindValues(syntax, query);
    if (syntax.kind == ast::QueryKind::kSetOperation)
      binder_.ctes.BindSetOperation(syntax, options.cte, query);
    std::vector<BoundOutputKey> order_by = BindOrderBy(syntax, query);
    binder_.grouping.BindGroupBy(syntax, query);
    BindDistinct(syntax, order_by, query);
    query.order_by = CopyArray(order_by);
    query.defers_set_calls =
        !scope_->set_calls.empty() && !syntax.order_by.empty() && !query.is_distinct &&
        std::none_of(order_by.begin(), order_by.end(), [&](const BoundOutputKey& key) {
          return UsesColumn(*scope_->outputs[key.output_index].expression, *scope_, ColumnRole::kSetCall);
        });
    BindLimit(syntax, query);
  }
  FinishQuery(query, options.keeps_unknown);
  BindLocking(syntax, query);
  return &query;
}

// Returns SELECT * FROM (query). No output of `query` may be unknown.
BoundQuery* QueryBinder::WrapQuery(BoundQuery* query) {
  const ScopeGuard guard(*this);
  auto* wrapper = arena_.New<BoundQuery>();
  wrapper->from = binder_.from_items.MakeSubqueryItem(query, "*SELECT*");
  SelectAllColumns(*wrapper);
  wrapper->outputs = CopyArray(scope_->outputs);
  wrapper->outer_columns = query->outer_columns;
  return wrapper;
}

// Converts the visible outputs implicitly. A conversion must not affect what is sorted or made distinct.
BoundQuery* QueryBinder::ConvertOutputs(BoundQuery* query, std::span<const Type> types) {
  bool needs_cast = false;
  for (size_t index = 0; index < types.size(); ++index) {
    BoundExpression*& expression = query->outputs[index].expression;
    if (expression->type.oid == oid::kUnknown)
      expression = binder_.types.ConvertUnknown(*expression, types[index].oid);
    needs_cast |= expression->type.oid != types[index].oid;
  }
  if (needs_cast && (query->is_distinct || !query->order_by.empty())) query = WrapQuery(query);
  for (size_t index = 0; index < types.size(); ++index) {
    query->outputs[index].expression =
        binder_.types.Convert(query->outputs[index].expression, types[index].oid);
  }
  return query;
}

}  // namespace tusker::sql
