#include "sql/binder/from_binder.h"

#include "io/fiber.h"
#include "sql/binder/collation.h"
#include "sql/binder/routine_binder.h"
#include "sql/binder/statement_binder.h"
#include "sql/catalog/privileges.h"
#include "sql/parser/parser.h"

namespace tusker::sql {
namespace {

constexpr size_t kMaxFromItemCount = 1000;
constexpr size_t kMaxJoinColumnCount = 32767;

void ApplyColumnAliases(VisibleRelation& relation, ast::NameList aliases, memory::Arena& arena) {
  if (aliases.size() > relation.columns.size()) {
    ThrowError(sqlstate::kInvalidColumnReference,
               "table \"{}\" has {} columns available but {} columns specified", relation.name,
               relation.columns.size(), aliases.size());
  }
  for (size_t index = 0; index < aliases.size(); ++index)
    relation.columns[index].name = arena.Copy(aliases[index]);
}

size_t FindJoinColumn(const VisibleRelation& relation, std::string_view name, std::string_view side) {
  const auto has_name = [&](const VisibleColumn& column) { return column.name == name; };
  const auto count = std::count_if(relation.columns.begin(), relation.columns.end(), has_name);
  if (count == 0) {
    ThrowError(sqlstate::kUndefinedColumn,
               "column \"{}\" specified in USING clause does not exist in {} table", name, side);
  }
  if (count > 1) {
    ThrowError(sqlstate::kAmbiguousColumn, "common column name \"{}\" appears more than once in {} table",
               name, side);
  }
  return std::find_if(relation.columns.begin(), relation.columns.end(), has_name) - relation.columns.begin();
}

bool IsSetFunctionName(std::string_view name) {
  const std::vector<const Function*> overloads = FindFunctions(name);
  return !overloads.empty() && overloads[0]->kind == FunctionKind::kSetReturning;
}

}  // namespace

const Table& FromBinder::GetTable(const ast::QualifiedName& name) {
  if (!name.database.empty() && name.database != context_.functions.GetDatabaseName()) {
    ThrowNotSupported("a cross-database reference");
  }
  return RunAtLocation(name.location, [&]() -> const Table& {
    return context_.catalog->GetTable(name.schema, name.name, context_.search_path);
  });
}

BoundFrom* FromBinder::NewFrom(FromKind kind, std::string_view alias) {
  return arena_.New<BoundFrom>(BoundFrom{.kind = kind,
                                         .alias = arena_.Copy(alias),
                                         .first_column = static_cast<ColumnId>(statement_.columns.size())});
}

BoundFrom* FromBinder::MakeTableItem(const Table& table, std::string_view alias) {
  BoundFrom* item = NewFrom(FromKind::kTable, alias.empty() ? table.name : alias);
  item->table = &table;
  for (const Column& column : table.columns) {
    ColumnOrigin& origin = origins_[AddColumn(column.name, column.GetType(), ColumnRole::kInput, item)];
    statement_.columns.back().has_ascii_collation = column.HasAsciiCollation();
    statement_.columns.back().has_type_collation = column.collation_oid == 0;
    origin.table_oid = table.oid;
    origin.column_number = static_cast<int16_t>(++item->column_count);
  }
  return item;
}

// `name` must live as long as the statement. `output` is what the column copies, or null.
void FromBinder::AddOutputColumn(BoundFrom& item, std::string_view name, Type type,
                                 const BoundOutput* output) {
  const ColumnId id = AddColumn(name, type, ColumnRole::kInput, &item);
  TUSKER_CHECK(id == item.first_column + item.column_count);
  ++item.column_count;
  if (output == nullptr) return;
  statement_.columns[id].has_ascii_collation = HasAsciiCollation(statement_, {&output->expression, 1});
  origins_[id].table_oid = output->table_oid;
  origins_[id].column_number = output->column_number;
  origins_[id].record_shape = binder_.names.FindRecordShape(*output->expression);
}

BoundFrom* FromBinder::MakeSubqueryItem(BoundQuery* query, std::string_view alias) {
  BoundFrom* item = NewFrom(FromKind::kSubquery, alias);
  item->query = query;
  for (const BoundOutput& output : query->outputs.first(query->visible_count)) {
    AddOutputColumn(*item, output.name, output.expression->type, &output);
  }
  return item;
}

BoundFrom* FromBinder::MakeJoin(BoundFrom* left, BoundFrom* right) {
  if (left == nullptr) return right;
  BoundFrom* join = NewFrom(FromKind::kJoin, "");
  join->left = left;
  join->right = right;
  return join;
}

VisibleRelation FromBinder::MakeVisible(BoundFrom& item, ast::NameList column_aliases,
                                        memory::Arena* column_arena) {
  size_t column_count = item.column_count;
  const Table* table = item.kind == FromKind::kTable ? item.table : nullptr;
  // A view does not see columns that were added after it.
  if (const Table* view = state_.GetBoundView(); view != nullptr && item.table != nullptr) {
    for (const ViewDependency& dependency : view->view->dependencies) {
      if (dependency.table_oid == item.table->oid)
        column_count = std::min<size_t>(column_count, dependency.column_count);
    }
  }
  const std::span<VisibleColumn> columns =
      (column_arena != nullptr ? *column_arena : arena_).NewArray<VisibleColumn>(column_count);
  size_t visible_count = 0;
  for (uint32_t index = 0; index < column_count; ++index) {
    if (table != nullptr && table->columns[index].is_dropped) continue;
    const ColumnId id = item.first_column + index;
    columns[visible_count++] = {table != nullptr ? table->columns[index].name : statement_.columns[id].name,
                                id};
  }
  VisibleRelation relation{
      .name = item.alias, .columns = columns.first(visible_count), .from = &item, .row_type = item.table};
  relation.has_alias = item.table == nullptr || item.alias != item.table->name;
  ApplyColumnAliases(relation, column_aliases, arena_);
  return relation;
}

void FromBinder::RecordItem(const ast::FromItem& syntax, VisibleRelation& relation,
                            std::vector<NameBindings::ColumnRange> ranges) {
  if (context_.bindings == nullptr) return;
  if (ranges.empty()) ranges.push_back({relation.row_type, relation.columns.size()});
  NameBindings::Item& item = context_.bindings->items[&syntax];
  item = {.name = relation.name, .ranges = std::move(ranges)};
  relation.syntax = &syntax;
  for (uint32_t position = 0; position < relation.columns.size(); ++position) {
    VisibleColumn& column = relation.columns[position];
    item.column_names.push_back(column.name);
    item.merged_count += syntax.kind == ast::FromKind::kJoin && column.source.item == nullptr;
    if (column.source.item == nullptr || !syntax.alias.empty()) column.source = {&syntax, position};
  }
}

std::vector<NameBindings::ColumnRange> FromBinder::ExpandCompositeColumns(VisibleRelation& functions) {
  std::vector<NameBindings::ColumnRange> ranges;
  std::vector<VisibleColumn> columns;
  for (const BoundSetCall& call : functions.from->calls) {
    const RowShape fields = call.function != nullptr && call.function->routine != nullptr
                                ? call.function->routine->result_fields
                                : RowShape();
    const Oid type = fields.empty() && call.column_count == 1 ? statement_.columns[call.first_column].type.oid
                                                              : oid::kInvalid;
    if (const BoundExpression* shape =
            IsCompositeType(type) ? binder_.names.FindCompositeShape(type) : nullptr) {
      for (size_t index = 0; index < shape->arguments.size(); ++index)
        columns.push_back(
            {.name = shape->field_names[index],
             .merged = binder_.names.MakeField(MakeReference(call.first_column), *shape, index)});
      ranges.push_back({binder_.names.FindRowTable(*shape), shape->arguments.size()});
      continue;
    }
    std::ranges::copy(
        functions.columns.subspan(call.first_column - functions.from->first_column, call.column_count),
        std::back_inserter(columns));
    ranges.push_back(
        {fields.empty() ? nullptr : context_.catalog->FindTable(fields[0].table_oid), call.column_count});
  }
  if (functions.from->has_ordinality) {
    columns.push_back(functions.columns.back());
    ranges.push_back({nullptr, 1});
  }
  functions.columns = CopyArray(columns);
  return ranges;
}

// Two tables of different schemas may have the same name, if neither has an alias.
void FromBinder::CheckNameConflicts(const Namespace& left, const Namespace& right) {
  for (const VisibleRelation& added : right) {
    for (const VisibleRelation& existing : left) {
      if (added.name.empty() || added.name != existing.name) continue;
      if (!added.has_alias && !existing.has_alias && added.from->table != existing.from->table) continue;
      ThrowError(sqlstate::kDuplicateAlias, "table name \"{}\" specified more than once", added.name);
    }
  }
}

// The result's `table` is the view, although its kind is kSubquery.
BoundFrom* FromBinder::BindView(const Table& view) {
  if (std::count(state_.views.begin(), state_.views.end(), &view) > 0) {
    ThrowError(sqlstate::kInvalidObjectDefinition, "infinite recursion detected in rules for relation \"{}\"",
               view.name);
  }
  BoundQuery* query = nullptr;
  {
    const ScopedAssignment search_path(context_.search_path, SearchPath());
    const ScopedAssignment bindings(context_.bindings, nullptr);
    const ScopeGuard guard(*this, /*sees_outer_names=*/false);
    state_.views.push_back(&view);
    query =
        binder_.queries.BindQuery(*ParseQuery(view.view->query, state_.syntax_arena, context_.accountant));
    state_.views.pop_back();
  }
  if (query->visible_count != view.columns.size()) {
    ThrowError(sqlstate::kInvalidObjectDefinition,
               "the definition of view \"{}\" no longer matches its columns", view.name);
  }
  for (size_t index = 0; index < view.columns.size(); ++index) {
    query->outputs[index].name = view.columns[index].name;
    query->outputs[index].table_oid = view.oid;
    query->outputs[index].column_number = static_cast<int16_t>(index + 1);
  }
  BoundFrom* item = MakeSubqueryItem(query, view.name);
  item->table = &view;
  return item;
}

BoundFrom* FromBinder::BindNamedItem(const ast::FromItem& syntax, Namespace& names) {
  BoundFrom* item = syntax.table.schema.empty() ? binder_.ctes.BindCteReference(syntax) : nullptr;
  if (item == nullptr) {
    const Table& table = GetTable(syntax.table);
    AddRelation(table, kAccessShareLock);
    RequirePrivileges(table, privilege::kSelect);
    item = table.kind == TableKind::kView ? BindView(table) : MakeTableItem(table, "");
  }
  binder_.names.ReserveWitness(*item);
  if (item->kind == FromKind::kTable) binder_.policies.RestrictRows(*item, PolicyCommand::kSelect);
  if (!syntax.alias.empty()) item->alias = arena_.Copy(syntax.alias);
  RecordItem(syntax, names.emplace_back(MakeVisible(*item, syntax.column_aliases)));
  return item;
}

BoundFrom* FromBinder::BindFunctions(const ast::FromItem& syntax, Namespace& names) {
  const ScopedAssignment lateral(scope_->is_lateral_active, true);
  const ScopedAssignment clause(scope_->clause, Clause::kFromFunction);
  // All arguments are bound first, because the item's column ids must be consecutive.
  std::vector<ResolvedCall> calls;  // Without a function, for a scalar expression.
  std::vector<std::string_view> call_names;
  for (const ast::Expression* written_call : syntax.calls) {
    const ast::Expression* call = &binder_.calls.DropVoidParameters(*written_call);
    const std::string_view name = InferColumnName(*call);
    const bool is_plain_call = call->kind == ast::ExpressionKind::kCall && call->call == nullptr;
    // PostgreSQL's grammar expands this before it looks for functions.
    const bool is_multiple_unnest = name == "unnest" && call->names.size() == 1 && call->arguments.size() > 1;
    std::optional<ResolvedCall> resolved =
        is_plain_call && !is_multiple_unnest ? binder_.routines.ResolveCall(*call, &syntax) : std::nullopt;
    if (resolved && resolved->resolved.function->kind == FunctionKind::kSetReturning) {
      calls.push_back(std::move(*resolved));
    } else if (!is_plain_call || !IsSetFunctionName(name)) {
      calls.push_back(
          {{}, {binder_.types.ApplyRowType(binder_.types.ResolveUnknown(binder_.expressions.Bind(*call)))}});
    } else if (binder_.operators.GetUnqualifiedName(call->names, call->location, "function") == "unnest" &&
               call->arguments.size() > 1) {
      for (BoundExpression* array : binder_.expressions.BindAll(call->arguments))
        calls.push_back(binder_.calls.ResolveCall(name, {array}, call->location));
    } else {
      calls.push_back(
          binder_.calls.ResolveCall(name, binder_.calls.BindCallArguments(name, *call), call->location));
    }
    call_names.resize(calls.size(), arena_.Copy(name));
  }

  BoundFrom* item = NewFrom(FromKind::kFunctions, syntax.alias.empty() ? call_names[0] : syntax.alias);
  item->calls = arena_.NewArray<BoundSetCall>(calls.size());
  for (size_t index = 0; index < calls.size(); ++index) {
    const ResolvedCall& call = calls[index];
    const Function* function = call.resolved.function;
    item->calls[index] =
        function != nullptr
            ? binder_.calls.AddSetCallColumns(call, ColumnRole::kInput, item)
            : BoundSetCall{nullptr, CopyArray(call.arguments),
                           AddColumn(call_names[index], call.arguments[0]->type, ColumnRole::kInput, item)};
    if (function == nullptr && !context_.IgnoresRoutineCollations())
      statement_.columns[item->calls[index].first_column].has_ascii_collation =
          HasAsciiCollation(statement_, call.arguments);
    const bool has_named_columns = function != nullptr && !function->output_columns.empty();
    if (calls.size() == 1 && !has_named_columns) statement_.columns[item->first_column].name = item->alias;
    for (const BoundExpression* argument : call.arguments) item->is_lateral |= UsesColumn(*argument, *scope_);
  }
  item->has_ordinality = syntax.has_ordinality;
  if (item->has_ordinality) AddColumn("ordinality", oid::kInt8, ColumnRole::kInput, item);
  item->column_count = static_cast<uint32_t>(statement_.columns.size() - item->first_column);
  VisibleRelation& relation = names.emplace_back(MakeVisible(*item));
  std::vector<NameBindings::ColumnRange> ranges = ExpandCompositeColumns(relation);
  ApplyColumnAliases(relation, syntax.column_aliases, arena_);
  RecordItem(syntax, relation, std::move(ranges));
  binder_.set_functions.AddCandidate(*item);
  return item;
}

// Sets the condition of USING or NATURAL. Returns the merged columns, then the rest of each side.
std::vector<VisibleColumn> FromBinder::MergeJoinColumns(const ast::FromItem& syntax,
                                                        const VisibleRelation& left,
                                                        const VisibleRelation& right, BoundFrom& join) {
  std::vector<std::string_view> names(syntax.using_columns.begin(), syntax.using_columns.end());
  for (const VisibleColumn& column : syntax.is_natural ? left.columns : std::span<VisibleColumn>()) {
    const auto has_name = [&](const VisibleColumn& other) { return other.name == column.name; };
    if (std::any_of(right.columns.begin(), right.columns.end(), has_name)) names.push_back(column.name);
  }
  std::vector<VisibleColumn> columns;
  Expressions conditions;
  for (auto name = names.begin(); name != names.end(); ++name) {
    if (std::find(names.begin(), name, *name) != name) {
      ThrowError(sqlstate::kDuplicateColumn, "column name \"{}\" appears more than once in USING clause",
                 *name);
    }
    const VisibleColumn& left_column = left.columns[FindJoinColumn(left, *name, "left")];
    Expressions sides = {binder_.names.UseColumn(left_column, -1),
                         binder_.names.UseColumn(right.columns[FindJoinColumn(right, *name, "right")], -1)};
    Expressions converted = sides;
    const Type type = binder_.types.ConvertToCommonType(converted, "JOIN/USING");
    conditions.push_back(binder_.operators.MakeOperator("=", sides[0], sides[1], -1));
    const bool prefers_right =
        join.join_kind == JoinKind::kRight ||
        (join.join_kind == JoinKind::kInner && converted[0] != sides[0] && converted[1] == sides[1]);
    BoundExpression* merged = join.join_kind == JoinKind::kFull
                                  ? MakeExpression(arena_, Kind::kCoalesce, type, converted)
                                  : converted[prefers_right ? 1 : 0];
    columns.push_back(
        {.name = left_column.name, .merged = binder_.types.Convert(merged, type, CastContext::kExplicit)});
  }
  join.condition = MakeConjunction(arena_, conditions);
  for (const VisibleRelation* side : {&left, &right}) {
    std::copy_if(side->columns.begin(), side->columns.end(), std::back_inserter(columns),
                 [&](const VisibleColumn& column) {
                   return std::count(names.begin(), names.end(), column.name) == 0;
                 });
  }
  if (columns.size() > kMaxJoinColumnCount) {
    ThrowError(sqlstate::kProgramLimitExceeded, "joins can have at most {} columns", kMaxJoinColumnCount);
  }
  return columns;
}

BoundFrom* FromBinder::BindJoin(const ast::FromItem& syntax, Namespace& names) {
  const bool is_left_nullable = syntax.join_kind == JoinKind::kRight || syntax.join_kind == JoinKind::kFull;
  const bool is_right_nullable = syntax.join_kind == JoinKind::kLeft || syntax.join_kind == JoinKind::kFull;
  const auto bind_side = [&](const ast::FromItem& side, Namespace& side_names, bool is_nullable) {
    const ScopedAssignment depth(scope_->nullable_side_depth,
                                 scope_->nullable_side_depth + (is_nullable ? 1 : 0));
    return BindFromItem(side, side_names);
  };
  Namespace inputs;
  BoundFrom* left = bind_side(*syntax.left, inputs, is_left_nullable);
  const size_t left_count = inputs.size();
  const size_t outer_count = scope_->relations.size();
  for (VisibleRelation relation : inputs) {
    relation.is_lateral_only = true;
    relation.allows_lateral = !is_left_nullable;
    scope_->relations.push_back(relation);
  }
  Namespace right_names;
  BoundFrom* join = MakeJoin(left, bind_side(*syntax.right, right_names, is_right_nullable));
  join->join_kind = syntax.join_kind;
  scope_->relations.resize(outer_count);
  CheckNameConflicts(inputs, right_names);
  inputs.insert(inputs.end(), right_names.begin(), right_names.end());

  // The last relation of a side has all of that side's columns.
  VisibleRelation result{.name = arena_.Copy(syntax.alias), .has_alias = true};
  result.columns = CopyArray(MergeJoinColumns(syntax, inputs[left_count - 1], inputs.back(), *join));
  if (syntax.condition != nullptr) {
    const ScopedAssignment relations(scope_->relations, inputs);
    join->condition = binder_.expressions.BindCondition(Clause::kJoinCondition, syntax.condition, "JOIN/ON");
  }
  for (size_t index = 0; index < inputs.size() && syntax.alias.empty(); ++index) {
    if (inputs[index].name.empty()) continue;
    VisibleRelation& relation = names.emplace_back(inputs[index]);
    relation.shows_columns = false;
    relation.is_nullable |= index < left_count ? is_left_nullable : is_right_nullable;
  }
  if (!syntax.using_alias.empty() && syntax.alias.empty()) {
    const VisibleRelation merged{.name = arena_.Copy(syntax.using_alias),
                                 .columns = result.columns.first(syntax.using_columns.size()),
                                 .has_alias = true,
                                 .shows_columns = false,
                                 .syntax = &syntax};
    CheckNameConflicts(names, {merged});
    names.push_back(merged);
  }
  ApplyColumnAliases(result, syntax.column_aliases, arena_);
  RecordItem(syntax, names.emplace_back(result));
  return join;
}

// Appends the names that the item defines to `names`, which is empty.
BoundFrom* FromBinder::BindFromItem(const ast::FromItem& syntax, Namespace& names) {
  io::CheckStackDepth();
  context_.functions.CheckInterrupts();
  switch (syntax.kind) {
    case ast::FromKind::kTable:
      return BindNamedItem(syntax, names);
    case ast::FromKind::kFunctions:
      if (syntax.column_declarations.empty() ||
          !binder_.routines.FindCalledRoutines(*syntax.calls[0]).empty())
        return BindFunctions(syntax, names);
      break;
    case ast::FromKind::kJoin:
      return BindJoin(syntax, names);
    case ast::FromKind::kSubquery:
      break;
  }
  const bool is_function = syntax.kind == ast::FromKind::kFunctions;
  const ScopedAssignment lateral(scope_->is_lateral_active, syntax.is_lateral || is_function);
  BoundFrom* item = MakeSubqueryItem(
      is_function ? binder_.json_records.BindJsonRecords(syntax) : binder_.queries.BindQuery(*syntax.query),
      syntax.alias);
  if (is_function && syntax.alias.empty()) item->alias = item->query->from->alias;
  binder_.names.ReserveWitness(*item);
  for (const ColumnId id : item->query->outer_columns)
    item->is_lateral |= origins_[id].depth == scope_->depth;
  RecordItem(syntax, names.emplace_back(MakeVisible(*item, syntax.column_aliases)));
  return item;
}

// `leftmost` is the target of UPDATE or DELETE, which is already in the scope.
BoundFrom* FromBinder::BindFromList(std::span<ast::FromItem* const> items, BoundFrom* leftmost) {
  if (items.size() > kMaxFromItemCount) {
    ThrowError(sqlstate::kStatementTooComplex, "FROM can have at most {} items", kMaxFromItemCount);
  }
  Namespace& relations = scope_->relations;
  for (VisibleRelation& target : relations) {
    target.is_lateral_only = true;
    target.allows_lateral = false;
  }
  BoundFrom* from = leftmost;
  for (const ast::FromItem* item : items) {
    Namespace names;
    from = MakeJoin(from, BindFromItem(*item, names));
    CheckNameConflicts(relations, names);
    for (const VisibleRelation& relation : names) relations.emplace_back(relation).is_lateral_only = true;
  }
  for (VisibleRelation& relation : relations) relation.is_lateral_only = false;
  return from;
}

}  // namespace tusker::sql
