#include "sql/binder/target_binder.h"

#include "sql/binder/statement_binder.h"
#include "sql/catalog/privileges.h"
#include "sql/parser/parser.h"

namespace tusker::sql {
namespace {

void CheckModifiable(const Table& table) {
  if (table.kind == TableKind::kView) ThrowNotSupported("modifying a view of a view");
  if (table.kind == TableKind::kSequence) {
    ThrowError(sqlstate::kWrongObjectType, "cannot change sequence \"{}\"", table.name);
  }
  if (table.kind == TableKind::kVirtual) {
    ThrowError(sqlstate::kInsufficientPrivilege, "permission denied for table {}", table.name);
  }
}

bool IsSingleTableSelect(const ast::Query& query) {
  return query.kind == ast::QueryKind::kSelect && query.from.size() == 1 &&
         query.from[0]->kind == ast::FromKind::kTable && query.ctes.empty() && !query.is_distinct &&
         query.distinct_on.empty() && query.group_by.empty() && !query.has_empty_grouping_set &&
         query.having == nullptr && query.limit == nullptr && query.offset == nullptr;
}

[[noreturn]] void ThrowNotUpdatable(const Table& view) {
  throw Error(sqlstate::kObjectNotInPrerequisiteState, fmt::format("cannot modify view \"{}\"", view.name))
      .WithDetail("Only a view that selects rows of a single table is automatically updatable.");
}

}  // namespace

// Returns the index in the stored table of the column that `name` assigns to.
uint32_t TargetBinder::GetTargetColumn(const ModificationTarget& target, std::string_view name,
                                       int location) {
  for (const VisibleColumn& column : target.relation.columns) {
    if (column.name != name) continue;
    if (column.merged == nullptr) return column.id - target.item->first_column;
    ThrowAt(location, sqlstate::kFeatureNotSupported,
            "cannot assign to computed column \"{}\" of view \"{}\"", name, target.named_table->name);
  }
  ThrowAt(location, sqlstate::kUndefinedColumn, "column \"{}\" of relation \"{}\" does not exist", name,
          target.named_table->name);
}

// Binds the view's select list and WHERE in the current scope, which has no relation yet.
void TargetBinder::BindTargetView(const ast::Query& syntax, ModificationTarget& target) {
  const Table& view = *target.named_table;
  const ast::Query& definition = *ParseQuery(view.view->query, state_.syntax_arena, context_.accountant);
  if (!IsSingleTableSelect(definition)) ThrowNotUpdatable(view);
  if (syntax.on_conflict != nullptr) ThrowNotSupported("ON CONFLICT on a view");
  const ScopedAssignment search_path(context_.search_path, SearchPath());
  const ScopedAssignment parent(scope_->parent, nullptr);
  const ScopedAssignment ctes(scope_->ctes, {});
  const ast::FromItem& source = *definition.from[0];
  const Table& table = binder_.from_items.GetTable(source.table);
  CheckModifiable(table);
  AddRelation(table, kRowExclusiveLock);

  state_.views.push_back(&view);
  target.item = binder_.from_items.MakeTableItem(table, source.alias);
  const ScopedAssignment relations(scope_->relations,
                                   {binder_.from_items.MakeVisible(*target.item, source.column_aliases)});
  scope_->named_windows = definition.windows;
  binder_.queries.BindTargets(definition.targets, Clause::kSelectList);
  if (syntax.kind != ast::QueryKind::kInsert)
    target.condition = binder_.expressions.BindCondition(Clause::kWhere, definition.where, "WHERE");
  state_.views.pop_back();
  if (scope_->non_scalar_call_count > 0 || !scope_->aggregates.empty()) ThrowNotUpdatable(view);

  const std::vector<BoundOutput> outputs = std::exchange(scope_->outputs, {});
  TUSKER_CHECK(outputs.size() == view.columns.size());
  target.relation = {.name = arena_.Copy(syntax.target->alias.empty() ? view.name : syntax.target->alias),
                     .columns = arena_.NewArray<VisibleColumn>(outputs.size()),
                     .has_alias = true};
  for (size_t index = 0; index < outputs.size(); ++index) {
    BoundExpression* value = binder_.types.ResolveUnknown(outputs[index].expression);
    // Each reference to the column shares `value`.
    if (IsVolatile(*value) ||
        ContainsExpression(*value, [](const auto& node) { return node.subquery != nullptr; })) {
      ThrowNotSupported("modifying a view whose columns have a subquery or a volatile function");
    }
    target.relation.columns[index] = {view.columns[index].name, value->index,
                                      value->kind == Kind::kColumn ? nullptr : value};
  }
  for (uint32_t index = 0; index < target.item->column_count; ++index) {
    const ColumnId id = target.item->first_column + index;
    if (std::exchange(statement_.columns[id].is_referenced, false)) target.view_inputs.push_back(id);
  }
}

void TargetBinder::AuthorizeModification(const ModificationTarget& target, BoundModification& modification) {
  const bool is_insert = modification.kind == ModificationKind::kInsert;
  PrivilegeMask privileges = is_insert                                        ? privilege::kInsert
                             : modification.kind == ModificationKind::kUpdate ? privilege::kUpdate
                                                                              : privilege::kDelete;
  if (const BoundOnConflict* on_conflict = modification.on_conflict)
    privileges |= (on_conflict->has_target ? privilege::kSelect : 0) |
                  (on_conflict->is_update ? privilege::kUpdate : 0);
  for (uint32_t index = 0; index < target.item->column_count && (!is_insert || modification.has_returning);
       ++index) {
    if (statement_.columns[target.item->first_column + index].is_referenced) privileges |= privilege::kSelect;
  }
  if (target.item->key_column.has_value()) privileges |= privilege::kSelect;
  for (const ColumnId id : target.view_inputs) statement_.columns[id].is_referenced = true;
  RequirePrivileges(*target.named_table, privileges);
  const ScopedAssignment views(state_.views, state_.views);
  if (target.named_table != target.item->table) {
    state_.views.push_back(target.named_table);
    RequirePrivileges(*target.item->table, privileges);
  }
  binder_.policies.RestrictModification(modification, (privileges & privilege::kSelect) != 0);
}

TargetBinder::ModificationTarget TargetBinder::BindModificationTarget(const ast::Query& syntax) {
  ModificationTarget target{.named_table = &binder_.from_items.GetTable(syntax.target->table)};
  AddRelation(*target.named_table, kRowExclusiveLock);
  if (target.named_table->kind == TableKind::kView && context_.bindings == nullptr) {
    BindTargetView(syntax, target);
  } else {
    if (context_.bindings == nullptr) CheckModifiable(*target.named_table);
    target.item = binder_.from_items.MakeTableItem(*target.named_table, syntax.target->alias);
    target.relation = binder_.from_items.MakeVisible(*target.item);
  }
  binder_.from_items.RecordItem(*syntax.target, target.relation);
  return target;
}

}  // namespace tusker::sql
