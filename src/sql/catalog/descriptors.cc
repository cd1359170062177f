#include "sql/catalog/descriptors.h"

#include <algorithm>

#include "common/error.h"

namespace tusker::sql {

bool IsSystemColumnName(std::string_view name) {
  return name == "tableoid" || name == "ctid" || name == "xmin" || name == "xmax" || name == "cmin" ||
         name == "cmax";
}

const ViewDependency* ViewDefinition::FindDependency(Oid table_oid) const {
  for (const ViewDependency& dependency : dependencies) {
    if (dependency.table_oid == table_oid) return &dependency;
  }
  return nullptr;
}

size_t Table::EstimateMemoryBytes() const {
  size_t bytes = 2 * (sizeof(Table) + indexes.size() * sizeof(Index)) + comment.size();
  for (const Column& column : columns) {
    bytes += sizeof column + column.default_expression.size() + column.generation_expression.size() +
             column.comment.size() + (column.missing_value.has_value() ? column.missing_value->size() : 0);
  }
  for (const Constraint& constraint : constraints)
    bytes += 2 * (sizeof constraint + constraint.check_expression.size());
  for (const Trigger& trigger : triggers) bytes += 2 * (sizeof trigger + trigger.condition.size());
  for (const Policy& policy : policies)
    bytes += sizeof policy + policy.using_query.size() + policy.check_query.size();
  return bytes + (view.has_value() ? view->query.size() : 0);
}

std::vector<uint32_t> Index::ListOwnTrees() const {
  if (is_primary) return {};
  return reverse_tree_id == 0 ? std::vector{tree_id} : std::vector{tree_id, reverse_tree_id};
}

Index Index::GetDeclaredForm() const {
  Index copy = *this;
  if (IsExclusion()) std::ranges::sort(copy.keys, {}, &IndexKey::declared_position);
  return copy;
}

int Table::FindColumn(std::string_view column_name) const {
  for (size_t index = 0; index < columns.size(); ++index) {
    if (!columns[index].is_dropped && columns[index].name == column_name) return static_cast<int>(index);
  }
  return -1;
}

int Table::GetColumnIndex(std::string_view column_name) const {
  const int index = FindColumn(column_name);
  if (index >= 0) return index;
  ThrowError(sqlstate::kUndefinedColumn, "column \"{}\" of relation \"{}\" does not exist", column_name,
             name);
}

const Constraint* Table::FindOwningConstraint(Oid index_oid) const {
  for (const Constraint& constraint : constraints) {
    if (constraint.kind != ConstraintKind::kForeignKey && constraint.index_oid == index_oid)
      return &constraint;
  }
  return nullptr;
}

const Index* Table::FindIndex(Oid index_oid) const {
  for (const Index& index : indexes) {
    if (index.oid == index_oid) return &index;
  }
  return nullptr;
}

const Constraint* Table::FindConstraint(Oid constraint_oid) const {
  for (const Constraint& constraint : constraints) {
    if (constraint.oid == constraint_oid) return &constraint;
  }
  return nullptr;
}

const Constraint* Table::FindConstraint(std::string_view constraint_name) const {
  for (const Constraint& constraint : constraints) {
    if (constraint.name == constraint_name) return &constraint;
  }
  return nullptr;
}

}  // namespace tusker::sql
