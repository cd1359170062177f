#include "sql/system/system_catalog.h"

#include "sql/system/routine_definitions.h"
#include "sql/system/system_functions.h"
#include "sql/system/system_scan.h"
#include "sql/system/table_layouts.h"

namespace tusker::sql {
namespace {

VirtualRowProducer FindProducer(const TableLayout& layout) {
  for (const std::span<const SystemProducer> producers :
       {GetRelationProducers(), GetDatabaseProducers(), GetStatisticsProducers(), GetDependencyProducers(),
        GetRoutineProducers(), GetInformationSchemaProducers()}) {
    for (const SystemProducer& producer : producers) {
      if (producer.table_name != layout.name) continue;
      return [produce = producer.produce, oid = layout.oid](ExecutionContext& context, VirtualRowSink& sink) {
        SystemScan scan(context, *context.functions.GetCatalogSnapshot().FindTable(oid), sink);
        produce(scan);
      };
    }
  }
  return nullptr;
}

void ProduceSequenceRow(Oid sequence_oid, ExecutionContext& context, VirtualRowSink& sink) {
  const Table* sequence = context.functions.GetCatalogSnapshot().FindTable(sequence_oid);
  if (sequence == nullptr) return;
  const SequencePosition position = context.catalog.GetSequencePosition(*sequence);
  sink.AddRow(
      {Value::FromInteger(position.last_value), Value::FromInteger(0), Value::FromBool(position.is_called)});
}

void RegisterTables(Catalog& catalog, Oid schema_oid, std::span<const TableLayout> layouts) {
  for (const TableLayout& layout : layouts) {
    catalog.RegisterVirtualTable({layout.name, layout.columns, FindProducer(layout), schema_oid, layout.oid});
  }
}

}  // namespace

void RegisterSystemCatalog(Catalog& catalog) {
  RegisterTables(catalog, kPgCatalogSchemaOid, GetPgCatalogLayouts());
  RegisterTables(catalog, kPgCatalogSchemaOid, GetStatisticsLayouts());
  RegisterTables(catalog, kInformationSchemaOid, GetInformationSchemaLayouts());
  catalog.GetVirtualTables().SetSequenceRowProducer(ProduceSequenceRow);
  RegisterFunctions(GetSystemFunctions());
  RegisterFunctions(GetRoutineDefinitionFunctions());
}

}  // namespace tusker::sql
