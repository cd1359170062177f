#include "resizing/sql_objects.h"

#include <algorithm>
#include <cmath>

#include "btree/cursor.h"
#include "common/error.h"
#include "resizing/size_controller.h"
#include "sql/catalog/catalog_function_context.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/virtual_table.h"
#include "sql/functions/function.h"
#include "transaction/transaction.h"

namespace tusker::resizing {
namespace {

using sql::Value;

// From 1970 to 2000, where timestamps start.
constexpr int64_t kTimestampEpochUs = 946'684'800'000'000;

SizeController* function_controller = nullptr;

void AddStatusRow(SizeController& controller, sql::VirtualRowSink& sink) {
  const control::ComputeStatus status = controller.GetStatus();
  const UsageTotals totals = controller.GetHistoryKeeper().GetTotals();
  sink.AddRow({Value::FromInteger(status.units), Value::FromInteger(status.target_units),
               Value::FromInteger(status.min_units), Value::FromInteger(status.max_units),
               Value::FromBytes(status.resize_state), Value::FromBytes(status.resize_reason),
               Value::FromInteger(status.buffer_pool_bytes),
               Value::FromInteger(status.buffer_pool_limit_bytes),
               Value::FromInteger(status.working_set_bytes), Value::FromInteger(status.memory_used_bytes),
               Value::FromInteger(status.memory_cap_bytes), Value::FromInteger(status.session_count),
               Value::FromInteger(totals.page_hits), Value::FromInteger(totals.page_misses),
               Value::FromFloat(status.unit_seconds)});
}

void AddHistoryRows(SizeController& controller, sql::VirtualRowSink& sink) {
  for (const control::ResizeEvent& event : controller.GetHistoryKeeper().GetHistory()) {
    sink.AddRow({Value::FromInteger(event.time_us - kTimestampEpochUs), Value::FromInteger(event.old_units),
                 Value::FromInteger(event.new_units), Value::FromBytes(event.reason)});
  }
}

void AddMemoryRows(SizeController& controller, sql::VirtualRowSink& sink) {
  for (size_t index = 0; index < memory::kConsumerCount; ++index) {
    const auto consumer = static_cast<memory::Consumer>(index);
    sink.AddRow({Value::FromBytes(memory::GetConsumerName(consumer)),
                 Value::FromInteger(controller.GetAccountant().GetUsedBytes(consumer))});
  }
}

void AddCurveRows(SizeController& controller, sql::VirtualRowSink& sink) {
  const buffer::MissRatioCurve curve = controller.GetPool().GetMissRatioCurve();
  const int max_units = controller.GetStatus().max_units;
  for (int units = 1; units <= max_units; ++units) {
    const int64_t pool_bytes = controller.GetScale().GetPoolLimitBytes(units);
    sink.AddRow({Value::FromInteger(units), Value::FromInteger(pool_bytes),
                 Value::FromFloat(curve.GetMissRatio(pool_bytes)),
                 Value::FromFloat(curve.GetMissesPerSecond(pool_bytes))});
  }
}

// Returns the number of leaves. Stops when more would displace the first ones.
int64_t PrewarmTree(sql::FunctionContext& context, buffer::BufferPool& pool, page::PageId root_page) {
  const int64_t max_leaf_count = pool.GetStatistics().limit_bytes / static_cast<int64_t>(page::kPageBytes);
  btree::Cursor cursor(btree::Tree(pool, root_page), buffer::AccessHint::kScan);
  int64_t leaf_count = 0;
  for (bool is_valid = cursor.SeekToFirst(); is_valid && leaf_count < max_leaf_count;
       is_valid = cursor.NextLeaf()) {
    context.CheckInterrupts();
    ++leaf_count;
  }
  return leaf_count;
}

Value PrewarmRelation(const sql::FunctionCall& call, const Value* arguments) {
  sql::CatalogTransaction& catalog =
      static_cast<sql::CatalogFunctionContext&>(call.context).GetCatalogTransaction();
  const auto oid = static_cast<sql::Oid>(arguments[0].GetInteger());
  // The relation is checked before the lock is requested, and again once it is held.
  for (bool is_locked = false;; is_locked = true) {
    const std::shared_ptr<const sql::CatalogSnapshot> snapshot = catalog.GetSnapshot();
    const auto [indexed_table, index] = snapshot->FindIndex(oid);
    const sql::Table* table = index != nullptr ? indexed_table : snapshot->FindTable(oid);
    if (table == nullptr) ThrowError(sqlstate::kUndefinedTable, "relation with OID {} does not exist", oid);
    if (table->kind != sql::TableKind::kTable)
      ThrowError(sqlstate::kWrongObjectType, R"("{}" is not a table or an index)", table->name);
    sql::PrivilegeChecker(*snapshot, call.context).RequireAll(*table, sql::privilege::kSelect);
    if (is_locked) {
      return Value::FromInteger(PrewarmTree(call.context, function_controller->GetPool(),
                                            index != nullptr ? index->tree_id : table->tree_id));
    }
    catalog.GetTransaction().LockTable(table->oid, transaction::TableLockMode::kAccessShare);
  }
}

constexpr sql::Function kFunctions[] = {
    sql::DefineScalar("tusker_prewarm", {sql::oid::kRegclass}, sql::oid::kInt8, PrewarmRelation).Volatile(),
};

}  // namespace

void RegisterResizingTables(SizeController* controller, sql::VirtualTableRegistry& registry) {
  const auto add_table = [&](std::string_view name, std::string_view columns,
                             void (*add_rows)(SizeController&, sql::VirtualRowSink&)) {
    registry.Register(
        {name, columns, [controller, add_rows](sql::ExecutionContext&, sql::VirtualRowSink& sink) {
           if (controller != nullptr) add_rows(*controller, sink);
         }});
  };
  add_table(
      "tusker_status",
      "units int4, target_units int4, min_units int4, max_units int4, resize_state text, "
      "resize_reason text, buffer_pool_bytes int8, buffer_pool_limit_bytes int8, working_set_bytes int8, "
      "memory_used_bytes int8, memory_cap_bytes int8, session_count int8, page_hits int8, "
      "page_misses int8, unit_seconds float8",
      AddStatusRow);
  add_table("tusker_resize_history", "resized_at timestamptz, old_units int4, new_units int4, reason text",
            AddHistoryRows);
  add_table("tusker_memory", "consumer text, used_bytes int8", AddMemoryRows);
  add_table("tusker_miss_ratio_curve",
            "units int4, buffer_pool_bytes int8, miss_ratio float8, misses_per_second float8", AddCurveRows);
}

void RegisterResizingObjects(SizeController& controller, sql::VirtualTableRegistry& registry) {
  RegisterResizingTables(&controller, registry);
  function_controller = &controller;
  sql::RegisterFunctions(kFunctions);
}

}  // namespace tusker::resizing
