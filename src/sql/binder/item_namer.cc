#include "sql/binder/item_namer.h"

#include <fmt/format.h>

#include <algorithm>

#include "io/fiber.h"
#include "sql/catalog/identifiers.h"
#include "sql/catalog/routine.h"

namespace tusker::sql {

using ItemKind = ast::FromKind;

ItemNamer::ItemNamer(const NameBindings& bindings, const CatalogSnapshot& source,
                     const CatalogSnapshot& target, NameSet reserved_names, memory::Arena& arena)
    : bindings_(bindings),
      source_(source),
      target_(target),
      reserved_names_(std::move(reserved_names)),
      arena_(arena) {
  for (const auto& [star, columns] : bindings.stars) {
    for (const ItemColumn column : columns) expanded_items_.insert(column.item);
  }
  for (const auto& [reference, item] : bindings.whole_rows) whole_row_items_.insert(item);
  for (const auto& [syntax, item] : bindings.items) {
    for (const NamedColumn& column : ListColumns(item))
      column_names_.insert({column.name, column.default_name});
  }
}

std::string_view ItemNamer::MakeUniqueName(std::string_view base, const NameSet& used_names) const {
  constexpr size_t kMaxBaseBytes = kMaxIdentifierBytes - 10;
  std::string name(base);
  for (int number = 1;
       used_names.contains(name) || reserved_names_.contains(name) || column_names_.contains(name); ++number)
    name = fmt::format("{}_{}", TruncateUtf8(base, kMaxBaseBytes), number);
  return arena_.Copy(name);
}

void ItemNamer::EnterQuery(ast::Query& query, bool uses_current_names) {
  levels_.emplace_back();
  if (query.on_conflict != nullptr && visible_names_.insert("excluded").second)
    levels_.back().emplace_back("excluded");
  if (bindings_.items.contains(query.target)) NameItem(*query.target, /*is_target=*/true);
  for (ast::FromItem* item : query.from) {
    if (bindings_.items.contains(item))
      NameItem(*item, /*is_target=*/uses_current_names,
               uses_current_names);  // An unused WINDOW is not bound.
  }
}

void ItemNamer::LeaveQuery() {
  for (const std::string_view name : levels_.back()) visible_names_.erase(name);
  levels_.pop_back();
}

std::string_view ItemNamer::GetQualifier(const ast::FromItem* item) {
  const NamedItem& named = items_.at(item);
  if (item->kind == ItemKind::kJoin && item->alias.empty()) named.syntax->using_alias = named.name;
  return named.name;
}

std::string_view ItemNamer::GetColumnName(ItemColumn column) const {
  return items_.at(column.item).bound_column_names[column.position];
}

bool ItemNamer::HasNewColumns(const ast::FromItem* item) const {
  return std::ranges::count(items_.at(item).columns, -1, &NamedColumn::bound_position) > 0;
}

std::string_view ItemNamer::ChooseItemName(const ast::FromItem& item, const NameBindings::Item& bound,
                                           bool uses_current_name) {
  std::string_view name = bound.name.empty() ? item.using_alias : bound.name;
  if (uses_current_name) name = target_.FindTable(bound.ranges[0].table->oid)->name;
  if (name.empty() && bound.merged_count == 0) return name;
  if (name.empty() || visible_names_.contains(name) ||
      (whole_row_items_.contains(&item) && target_column_names_.contains(name))) {
    name = MakeUniqueName(name.empty() ? "merged" : name, visible_names_);
  }
  visible_names_.insert(name);
  return levels_.back().emplace_back(name);
}

std::vector<ItemNamer::NamedColumn> ItemNamer::ListColumns(const NameBindings::Item& bound) const {
  std::vector<NamedColumn> columns;
  int position = 0;
  for (const auto& [table, column_count] : bound.ranges) {
    const int end_position = position + static_cast<int>(column_count);
    const Table* current = table != nullptr ? target_.FindTable(table->oid) : nullptr;
    for (size_t index = 0; current != nullptr && index < current->columns.size(); ++index) {
      const Column& column = current->columns[index];
      const bool is_bound = position < end_position && !table->columns[index].is_dropped;
      if (!column.is_dropped)
        columns.push_back(
            {is_bound ? bound.column_names[position] : column.name, column.name, is_bound ? position : -1});
      position += is_bound ? 1 : 0;
    }
    for (; position < end_position; ++position)
      columns.push_back({bound.column_names[position], bound.column_names[position], position});
  }
  return columns;
}

// Also turns NATURAL into USING, which a new column cannot extend.
std::vector<ItemNamer::NamedColumn> ItemNamer::ListJoinColumns(ast::FromItem& join,
                                                               const NameBindings::Item& bound) {
  if (join.is_natural) {
    auto& names = *arena_.New<std::vector<std::string_view>>();
    for (const std::string_view name : bindings_.items.at(join.left).column_names) {
      if (bindings_.IsMerged(join, name)) names.push_back(name);
    }
    join.using_columns = names;
    join.is_natural = false;
    if (names.empty() && join.join_kind != JoinKind::kInner)
      join.condition =
          arena_.New<ast::Expression>(ast::Expression{.kind = ast::ExpressionKind::kBoolean, .integer = 1});
  }
  std::vector<NamedColumn> columns;
  int position = 0;
  const auto add_column = [&](std::string_view default_name, int bound_position) {
    const bool keeps_name = bound_position >= 0 && !join.alias.empty();
    columns.push_back(
        {keeps_name ? bound.column_names[bound_position] : default_name, default_name, bound_position});
  };
  for (const std::string_view name : join.using_columns) add_column(name, position++);
  for (const ast::FromItem* side : {join.left, join.right}) {
    std::vector<int> positions;  // In the join, of each bound column of the side. -1 if it is merged.
    for (const std::string_view name : bindings_.items.at(side).column_names)
      positions.push_back(bindings_.IsMerged(join, name) ? -1 : position++);
    for (const NamedColumn& column : items_.at(side).columns) {
      if (column.bound_position < 0 || positions[column.bound_position] >= 0)
        add_column(column.name, column.bound_position < 0 ? -1 : positions[column.bound_position]);
    }
  }
  return columns;
}

// Nothing can name a column whose name occurs twice, so one of them is renamed only for the expansion of a *.
void ItemNamer::ResolveNameConflicts(const ast::FromItem& item, std::vector<NamedColumn>& columns) const {
  NameSet names;
  for (NamedColumn& column : columns) {
    if (column.bound_position < 0 || names.insert(column.name).second || !expanded_items_.contains(&item))
      continue;
    names.insert(column.name = MakeUniqueName(column.name, names));
  }
  for (NamedColumn& column : columns) {
    if (column.bound_position >= 0) continue;
    if (names.contains(column.name) || reserved_names_.contains(column.name))
      column.name = MakeUniqueName(column.name, names);
    names.insert(column.name);
  }
}

bool ItemNamer::IsCallRenamed(const ast::Expression* call) const {
  if (call->kind == ast::ExpressionKind::kCast) return true;  // Its name may be that of an enum or of a call.
  const auto routine_oid = bindings_.routine_oids.find(call);
  if (routine_oid == bindings_.routine_oids.end()) return false;
  const Routine& before = *source_.FindRoutine(routine_oid->second);
  const Routine& after = *target_.FindRoutine(routine_oid->second);
  return before.name != after.name ||
         !std::ranges::equal(before.parameters, after.parameters, [](const auto& left, const auto& right) {
           return left.name == right.name && left.mode == right.mode;
         });
}

void ItemNamer::SetAliases(ast::FromItem& item, const NameBindings::Item& bound,
                           const NamedItem& named) const {
  // A column that is no table's has no default name here, so it keeps the alias that it has.
  size_t alias_count =
      item.kind == ItemKind::kJoin || bound.ranges[0].table != nullptr ? 0 : item.column_aliases.size();
  for (size_t position = 0; position < named.columns.size(); ++position) {
    const NamedColumn& column = named.columns[position];
    if (column.name != column.default_name) alias_count = std::max(alias_count, position + 1);
  }
  bool needs_alias = alias_count > 0 || !item.alias.empty() || named.name != bound.name;
  if (item.kind == ItemKind::kFunctions) {
    // A function names the item, and the function, its parameters or the item name its columns.
    const bool is_renamed =
        named.name != bound.name ||
        std::ranges::any_of(item.calls, [&](const ast::Expression* call) { return IsCallRenamed(call); });
    needs_alias |= is_renamed;
    if (item.column_declarations.empty() &&
        (is_renamed || (bound.ranges.size() > 1 && !item.column_aliases.empty()))) {
      alias_count = named.columns.size();
    }
  } else if (const Table* table = bound.ranges[0].table) {
    const Table& current = *target_.FindTable(table->oid);
    item.table = {.schema = target_.FindSchema(current.schema_oid)->name, .name = current.name};
    needs_alias |= named.name != current.name;
  }
  if (needs_alias) item.alias = named.name;
  item.column_aliases = arena_.NewArray<std::string_view>(alias_count);
  for (size_t position = 0; position < alias_count; ++position)
    item.column_aliases[position] = named.columns[position].name;
}

// The target of a data modification can have no column aliases, so its columns take their current names.
void ItemNamer::NameItem(ast::FromItem& item, bool is_target, bool uses_current_name) {
  io::CheckStackDepth();
  const NameBindings::Item& bound = bindings_.items.at(&item);
  const bool is_join = item.kind == ItemKind::kJoin;
  if (is_join) {
    NameItem(*item.left, false);
    NameItem(*item.right, false);
  }
  NamedItem& named = items_[&item] = {.syntax = &item,
                                      .columns = is_join ? ListJoinColumns(item, bound) : ListColumns(bound)};
  for (NamedColumn& column : is_target ? std::span(named.columns) : std::span<NamedColumn>())
    target_column_names_.insert(column.name = column.default_name);
  named.name = ChooseItemName(item, bound, uses_current_name);
  if (is_join && item.alias.empty()) {
    if (!item.using_alias.empty()) item.using_alias = named.name;
  } else {
    if (!is_target) ResolveNameConflicts(item, named.columns);
    if (uses_current_name) item.alias = {};
    SetAliases(item, bound, named);
  }
  named.bound_column_names = bound.column_names;
  for (const NamedColumn& column : named.columns) {
    if (column.bound_position >= 0) named.bound_column_names[column.bound_position] = column.name;
  }
}

}  // namespace tusker::sql
