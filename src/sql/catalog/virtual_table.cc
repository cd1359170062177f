#include "sql/catalog/virtual_table.h"

#include "common/check.h"

namespace tusker::sql {
namespace {

constexpr Oid kFirstAssignedOid = 14000;

Column ParseColumn(std::string_view declaration) {
  while (declaration.starts_with(' ')) declaration.remove_prefix(1);
  const size_t space = declaration.find(' ');
  TUSKER_CHECK(space != std::string_view::npos);
  std::string_view type_name = declaration.substr(space + 1);
  const bool is_array = type_name.ends_with("[]");
  if (is_array) type_name.remove_suffix(2);
  const TypeInfo* type = FindBuiltinType(type_name);
  TUSKER_CHECK(type != nullptr && (!is_array || type->array != oid::kInvalid));
  return {.name = std::string(declaration.substr(0, space)), .type_oid = is_array ? type->array : type->oid};
}

}  // namespace

void VirtualTableRegistry::Register(VirtualTableDefinition definition) {
  if (definition.oid == 0) definition.oid = kFirstAssignedOid + entries_.size();
  if (!definition.produce_rows) definition.produce_rows = [](ExecutionContext&, VirtualRowSink&) {};
  entries_.push_back({std::move(definition)});
}

Oid VirtualTableRegistry::FindOid(Oid schema_oid, std::string_view name) const {
  for (const Entry& entry : entries_) {
    if (entry.definition.schema_oid == schema_oid && entry.definition.name == name) {
      return entry.definition.oid;
    }
  }
  return 0;
}

const Table* VirtualTableRegistry::Find(Oid oid) const {
  for (const Entry& entry : entries_) {
    if (entry.definition.oid == oid) return GetDescriptor(entry);
  }
  return nullptr;
}

std::vector<const Table*> VirtualTableRegistry::GetAll() const {
  std::vector<const Table*> tables;
  for (const Entry& entry : entries_) tables.push_back(GetDescriptor(entry));
  return tables;
}

const Table* VirtualTableRegistry::GetDescriptor(const Entry& entry) const {
  const std::lock_guard lock(mutex_);
  if (entry.table != nullptr) return entry.table.get();
  auto table = std::make_unique<Table>();
  table->oid = entry.definition.oid;
  table->schema_oid = entry.definition.schema_oid;
  table->name = entry.definition.name;
  table->kind = TableKind::kVirtual;
  table->produce_rows = entry.definition.produce_rows;
  for (std::string_view columns = entry.definition.columns; !columns.empty();) {
    const size_t length = std::min(columns.find(','), columns.size());
    table->columns.push_back(ParseColumn(columns.substr(0, length)));
    columns.remove_prefix(std::min(length + 1, columns.size()));
  }
  entry.table = std::move(table);
  return entry.table.get();
}

}  // namespace tusker::sql
