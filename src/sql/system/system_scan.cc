#include "sql/system/system_scan.h"

#include "common/check.h"
#include "sql/catalog/temporary_schemas.h"
#include "sql/types/array.h"

namespace tusker::sql {

SystemScan::SystemScan(ExecutionContext& execution_context, const Table& system_table, VirtualRowSink& sink)
    : context(execution_context),
      formatter(context.functions),
      catalog(formatter.GetCatalog()),
      checker(context.functions.GetLatestCatalogSnapshot(), context.functions),
      database_name(context.functions.GetDatabaseName()),
      owner_name(context.functions.GetOwnerName()),
      table_(system_table),
      sink_(sink),
      arena_(context.accountant, memory::Consumer::kOperators) {
  for (const Column& column : table_.columns) {
    const bool is_zero = table_.schema_oid == kPgCatalogSchemaOid && !table_.name.starts_with("pg_stat") &&
                         GetTypeCategory(column.type_oid) != 'D' &&
                         GetRepresentation(column.type_oid) == Representation::kInteger;
    default_row_.push_back(is_zero ? Value::FromInteger(0) : Value());
  }
}

void SystemScan::AddRow(std::initializer_list<SystemField> fields) {
  row_ = default_row_;
  // Fields are usually listed in the order of their columns, so each search continues the last one.
  size_t index = 0;
  for (const SystemField& field : fields) {
    for (size_t step_count = 0; table_.columns[index].name != field.name; index = (index + 1) % row_.size()) {
      TUSKER_CHECK(++step_count < row_.size());
    }
    row_[index] = field.value;
  }
  sink_.AddRow(row_);
  arena_.Reset();
  context.functions.CheckInterrupts();
}

Value SystemScan::MakeTextArray(std::span<const std::string> elements, Oid element_type) {
  std::vector<Value> values;
  for (const std::string& element : elements) values.push_back(Value::FromBytes(element));
  return values.empty() ? Value() : MakeArray(element_type, values, arena_);
}

Value SystemScan::MakeColumnNumberArray(std::span<const int> column_indexes) {
  std::vector<Value> values;
  for (const int index : column_indexes) values.push_back(Value::FromInteger(index + 1));
  return values.empty() ? Value() : MakeArray(oid::kInt2, values, arena_);
}

Value SystemScan::MakeIntegerVector(Oid element_type, std::span<const int64_t> elements) {
  std::vector<Value> values;
  for (const int64_t element : elements) values.push_back(Value::FromInteger(element));
  return MakeVector(element_type, values, arena_);
}

void SystemScan::VisitTables(absl::FunctionRef<void(const Table&)> visit, bool includes_system) const {
  if (sink_.relation_oid) {
    const Table* table = catalog.FindTable(*sink_.relation_oid);
    if (table == nullptr) table = catalog.FindIndex(*sink_.relation_oid).table;
    if (table != nullptr && table->kind != TableKind::kDomain &&
        (includes_system || table->kind != TableKind::kVirtual))
      visit(*table);
    return;
  }
  if (includes_system) catalog.GetVirtualTables().VisitAll(visit);
  for (const auto& [oid, table] : catalog.GetTables()) {
    if (table->kind != TableKind::kDomain) visit(*table);
  }
}

void SystemScan::VisitDomains(absl::FunctionRef<void(const Table&)> visit) const {
  for (const auto& [oid, table] : catalog.GetTables()) {
    if (table->kind == TableKind::kDomain) visit(*table);
  }
}

void SystemScan::VisitVisibleTables(PrivilegeMask privileges, absl::FunctionRef<void(const Table&)> visit,
                                    bool includes_system) const {
  VisitTables(
      [&](const Table& table) {
        if (table.IsType() || IsForeignTemporarySchema(catalog, table.schema_oid, context.functions)) return;
        if (checker.OwnsTable(table) ||
            (checker.GetPrivileges(GetSecuredKind(table), table.oid) & privileges) != 0)
          visit(table);
      },
      includes_system);
}

}  // namespace tusker::sql
