#include <algorithm>
#include <map>

#include "sql/binder/definition_rewriter.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/syntax_walker.h"
#include "sql/types/array.h"

namespace tusker::sql {
namespace {

class DependencyCollector {
 public:
  explicit DependencyCollector(const BoundDefinition& definition)
      : definition_(definition), bindings_(definition.bindings) {}

  std::vector<ViewDependency> Collect();

 private:
  ViewDependency& AddObject(Oid oid) {
    return dependencies_.try_emplace(oid, ViewDependency{oid, kMaxColumnCount}).first->second;
  }
  void AddUserObject(Oid oid) {
    if (oid >= kFirstUserObjectOid) AddObject(GetTypeObjectOid(oid));  // It changes only the OIDs of types.
  }
  void AddColumn(const Table& table, int index) { AddObject(table.oid).used_columns.push_back(index); }
  void AddColumn(ItemColumn column);
  void AddAllColumns(const ast::FromItem* item);
  void AddItem(const ast::FromItem& item);
  void AddLiteral(const NameBindings::Conversion& conversion);
  void AddModification(const ast::Query& query);

  const BoundDefinition& definition_;
  const NameBindings& bindings_;
  std::map<Oid, ViewDependency> dependencies_;
};

// A join's merged columns are used in any case, and each other column is one of a side.
void DependencyCollector::AddColumn(ItemColumn column) {
  while (column.item->kind == ast::FromKind::kJoin) {
    const ast::FromItem& join = *column.item;
    const size_t merged_count = bindings_.items.at(&join).merged_count;
    if (column.position < merged_count) return;
    std::vector<ItemColumn> inputs;
    for (const ast::FromItem* side : {join.left, join.right}) {
      const std::vector<std::string_view>& names = bindings_.items.at(side).column_names;
      for (uint32_t position = 0; position < names.size(); ++position) {
        if (!bindings_.IsMerged(join, names[position])) inputs.push_back({side, position});
      }
    }
    column = inputs.at(column.position - merged_count);
  }
  for (const auto& [table, column_count] : bindings_.items.at(column.item).ranges) {
    if (column.position < column_count) {
      if (table != nullptr) AddColumn(*table, GetFieldColumnIndex(*table, column.position));
      return;
    }
    column.position -= column_count;
  }
}

void DependencyCollector::AddAllColumns(const ast::FromItem* item) {
  for (uint32_t position = 0; position < bindings_.items.at(item).column_names.size(); ++position)
    AddColumn({item, position});
}

void DependencyCollector::AddItem(const ast::FromItem& item) {
  const auto bound = bindings_.items.find(&item);
  if (bound == bindings_.items.end()) return;
  for (const NameBindings::ColumnRange& range : bound->second.ranges) {
    if (range.table == nullptr) continue;
    ViewDependency& dependency = AddObject(range.table->oid);
    // A later release may add columns to a system table without rewriting the definition.
    if (range.table->kind == TableKind::kVirtual)
      dependency.column_count = static_cast<int>(range.table->columns.size());
  }
  for (const ast::ColumnDeclaration& column : item.column_declarations)
    AddUserObject(BindTypeName(column.type, definition_.context).GetDeclared().oid);
  if (item.kind != ast::FromKind::kJoin) return;
  for (const ast::FromItem* side : {item.left, item.right}) {
    const std::vector<std::string_view>& names = bindings_.items.at(side).column_names;
    for (uint32_t position = 0; position < names.size(); ++position) {
      if (bindings_.IsMerged(item, names[position])) AddColumn({side, position});
    }
  }
}

void DependencyCollector::AddLiteral(const NameBindings::Conversion& conversion) {
  const Oid type = conversion.target_type;
  AddUserObject(type);
  const Oid element_type = IsArrayType(type) ? GetElementType(type) : type;
  if (conversion.value.IsNull() || !IsOidAliasType(element_type) || element_type == oid::kRegrole) return;
  if (element_type == type) return AddUserObject(conversion.value.GetInteger());
  for (const Value element : ArrayView(conversion.value).GetElements(definition_.arena)) {
    if (!element.IsNull()) AddUserObject(element.GetInteger());
  }
}

void DependencyCollector::AddModification(const ast::Query& query) {
  if (query.target == nullptr || !bindings_.items.contains(query.target)) return;
  const Table& table = *bindings_.items.at(query.target).ranges[0].table;
  const auto add_assignments = [&](std::span<const ast::Assignment> assignments) {
    for (const ast::Assignment& assignment : assignments)
      AddColumn(table, table.GetColumnIndex(assignment.column));
  };
  add_assignments(query.assignments);
  if (query.kind == ast::QueryKind::kInsert && query.assignments.empty()) {
    for (uint32_t position = 0; position < bindings_.inserted_column_counts.at(&query); ++position)
      AddColumn({query.target, position});
  }
  if (query.on_conflict == nullptr) return;
  add_assignments(query.on_conflict->assignments);
  for (const ast::IndexElement& element : query.on_conflict->index_elements) {
    if (const int index = table.FindColumn(element.column); index >= 0) AddColumn(table, index);
  }
  if (const Constraint* constraint = table.FindConstraint(query.on_conflict->constraint_name))
    AddObject(constraint->index_oid);
}

std::vector<ViewDependency> DependencyCollector::Collect() {
  SyntaxWalker walker;
  walker.visit_query = [&](ast::Query& query) { AddModification(query); };
  walker.visit_item = [&](ast::FromItem& item) { AddItem(item); };
  walker.visit_expression = [&](ast::Expression& node) {
    if (node.kind == ast::ExpressionKind::kCast)
      AddUserObject(BindTypeName(*node.type, definition_.context).GetDeclared().oid);
  };
  definition_.Walk(walker);
  for (const auto& [node, column] : bindings_.columns) AddColumn(column);
  for (const auto& [node, column] : bindings_.fields) AddColumn(*column.table, column.index);
  for (const auto& [node, columns] : bindings_.stars) {
    for (const ItemColumn column : columns) AddColumn(column);
  }
  for (const auto& [node, item] : bindings_.whole_rows) {
    if (item->kind == ast::FromKind::kJoin && !item->alias.empty()) AddAllColumns(item);
  }
  for (const auto& [node, table] : bindings_.expanded_rows) {
    for (int index = 0; index < std::ssize(table->columns); ++index) {
      if (!table->columns[index].is_dropped) AddColumn(*table, index);
    }
  }
  for (const auto& [node, oid] : bindings_.routine_oids) AddObject(oid);
  for (const auto& [node, conversion] : bindings_.conversions) AddLiteral(conversion);
  for (const Oid oid : bindings_.grouped_table_oids) AddObject(oid).needs_primary_key = true;

  std::vector<ViewDependency> dependencies;
  for (auto& [oid, dependency] : dependencies_) {
    std::vector<int>& columns = dependency.used_columns;
    std::ranges::sort(columns);
    columns.erase(std::unique(columns.begin(), columns.end()), columns.end());
    dependencies.push_back(std::move(dependency));
  }
  return dependencies;
}

}  // namespace

std::vector<ViewDependency> ListDependencies(const BoundDefinition& definition) {
  return DependencyCollector(definition).Collect();
}

}  // namespace tusker::sql
