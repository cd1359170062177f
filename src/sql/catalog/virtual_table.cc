#include "sql/catalog/virtual_table.h"

#include <algorithm>

#include "common/check.h"
#include "common/checksum.h"

namespace tusker::sql {
namespace {

// Users' views store the OIDs of the tables that they read, so an OID must not depend on which other tables
// exist.
Oid ChooseOid(std::string_view name) {
  constexpr Oid kFirstListedOid = 14077;
  constexpr std::string_view kListedNames[] = {"tusker_status",          "tusker_resize_history",
                                               "tusker_memory",          "tusker_miss_ratio_curve",
                                               "pg_stat_activity",       "pg_locks",
                                               "tusker_transactions",    "pg_settings",
                                               "pg_prepared_statements", "pg_cursors"};
  const std::string_view* listed = std::ranges::find(kListedNames, name);
  return listed != std::end(kListedNames) ? kFirstListedOid + (listed - kListedNames)
                                          : 14100 + HashBytes(name) % 2000;
}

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

Table MakeDescriptor(const VirtualTableDefinition& definition) {
  Table table{.oid = definition.oid,
              .schema_oid = definition.schema_oid,
              .name = std::string(definition.name),
              .kind = TableKind::kVirtual,
              .produce_rows = definition.produce_rows};
  for (std::string_view columns = definition.columns; !columns.empty();) {
    const size_t length = std::min(columns.find(','), columns.size());
    table.columns.push_back(ParseColumn(columns.substr(0, length)));
    columns.remove_prefix(std::min(length + 1, columns.size()));
  }
  return table;
}

}  // namespace

void VirtualTableRegistry::Register(VirtualTableDefinition definition) {
  if (definition.oid == 0) definition.oid = ChooseOid(definition.name);
  for (const Entry& entry : entries_)
    TUSKER_CHECK(entry.definition.oid != definition.oid || entry.definition.name == definition.name);
  if (!definition.produce_rows) definition.produce_rows = [](ExecutionContext&, VirtualRowSink&) {};
  entries_.push_back({std::move(definition)});
}

void VirtualTableRegistry::DefineSequenceRelation(Table& sequence) const {
  sequence.columns = {{.name = "last_value", .type_oid = oid::kInt8, .is_not_null = true},
                      {.name = "log_cnt", .type_oid = oid::kInt8, .is_not_null = true},
                      {.name = "is_called", .type_oid = oid::kBool, .is_not_null = true}};
  sequence.produce_rows = [this, oid = sequence.oid](ExecutionContext& context, VirtualRowSink& sink) {
    produce_sequence_row_(oid, context, sink);
  };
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

void VirtualTableRegistry::VisitAll(absl::FunctionRef<void(const Table&)> visit) const {
  for (const Entry& entry : entries_) visit(MakeDescriptor(entry.definition));
}

const Table* VirtualTableRegistry::GetDescriptor(const Entry& entry) const {
  const std::lock_guard lock(mutex_);
  if (entry.table == nullptr) entry.table = std::make_unique<Table>(MakeDescriptor(entry.definition));
  return entry.table.get();
}

bool IsRelationColumn(const Table& table, size_t column_index) {
  constexpr std::pair<std::string_view, std::string_view> kColumns[] = {
      {"pg_class", "oid"},      {"pg_attribute", "attrelid"}, {"pg_attrdef", "adrelid"},
      {"pg_index", "indrelid"}, {"pg_index", "indexrelid"},   {"pg_constraint", "conrelid"}};
  const std::pair<std::string_view, std::string_view> column(table.name, table.columns[column_index].name);
  return table.kind == TableKind::kVirtual &&
         std::find(std::begin(kColumns), std::end(kColumns), column) != std::end(kColumns);
}

}  // namespace tusker::sql
