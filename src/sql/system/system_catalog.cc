#include "sql/system/system_catalog.h"

#include "sql/system/routine_definitions.h"
#include "sql/system/system_functions.h"
#include "sql/system/system_scan.h"
#include "sql/system/table_layouts.h"

namespace tusker::sql {
namespace {

SystemProducer::Function FindProducer(const TableLayout& layout) {
  for (const std::span<const SystemProducer> producers :
       {GetRelationProducers(), GetDatabaseProducers(), GetStatisticsProducers(), GetDependencyProducers(),
        GetRoutineProducers(), GetRoleProducers(), GetInformationSchemaProducers()}) {
    for (const SystemProducer& producer : producers) {
      if (producer.table_name == layout.name) return producer.produce;
    }
  }
  return nullptr;
}

void ProduceSequenceRow(Oid sequence_oid, ExecutionContext& context, VirtualRowSink& sink) {
  const Table* sequence = context.functions.GetCatalogSnapshot().FindTable(sequence_oid);
  if (sequence == nullptr) return;
  const SequencePosition position = context.functions.ReadSequencePosition(*sequence);
  sink.AddRow(
      {Value::FromInteger(position.last_value), Value::FromInteger(0), Value::FromBool(position.is_called)});
}

void RegisterTables(Catalog& catalog, Oid schema_oid, std::span<const TableLayout> layouts) {
  for (const TableLayout& layout : layouts) {
    RegisterSystemTable(catalog, schema_oid, layout, FindProducer(layout));
  }
}

}  // namespace

void RegisterSystemTable(Catalog& catalog, Oid schema_oid, const TableLayout& layout,
                         SystemProducer::Function produce) {
  const auto produce_rows = [produce, oid = layout.oid](ExecutionContext& context, VirtualRowSink& sink) {
    if (produce == nullptr) return;
    context.catalog.RunSystemScan([&] {
      SystemScan scan(context, *context.functions.GetCatalogSnapshot().FindTable(oid), sink);
      produce(scan);
    });
  };
  catalog.RegisterVirtualTable({layout.name, layout.columns, produce_rows, schema_oid, layout.oid});
}

void RegisterSystemCatalog(Catalog& catalog) {
  RegisterTables(catalog, kPgCatalogSchemaOid, GetPgCatalogLayouts());
  RegisterTables(catalog, kPgCatalogSchemaOid, GetStatisticsLayouts());
  RegisterTables(catalog, kInformationSchemaOid, GetInformationSchemaLayouts());
  catalog.GetVirtualTables().SetSequenceRowProducer(ProduceSequenceRow);
  RegisterFunctions(GetSystemFunctions());
  RegisterFunctions(GetPrivilegeFunctions());
  RegisterFunctions(GetRoutineDefinitionFunctions());
}

}  // namespace tusker::sql
