#include "sql/catalog/sequence_relation.h"

#include "sql/expression/execution_context.h"

namespace tusker::sql {

void DefineSequenceRelation(Table& sequence) {
  sequence.columns = {{.name = "last_value", .type_oid = oid::kInt8, .is_not_null = true},
                      {.name = "log_cnt", .type_oid = oid::kInt8, .is_not_null = true},
                      {.name = "is_called", .type_oid = oid::kBool, .is_not_null = true}};
  sequence.produce_rows = [sequence_oid = sequence.oid](ExecutionContext& context, VirtualRowSink& sink) {
    const Table* current = context.functions.GetCatalogSnapshot().FindTable(sequence_oid);
    if (current == nullptr) return;
    const SequencePosition position = context.catalog.GetSequencePosition(*current);
    sink.AddRow({Value::FromInteger(position.last_value), Value::FromInteger(0),
                 Value::FromBool(position.is_called)});
  };
}

}  // namespace tusker::sql
