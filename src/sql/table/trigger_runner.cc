#include "sql/table/trigger_runner.h"

#include <algorithm>

#include "common/check.h"
#include "sql/types/compare.h"
#include "sql/types/record.h"

namespace tusker::sql {
namespace {

using trigger_type::kBefore;
using trigger_type::kRow;

struct QueuedCall {
  Oid table_oid = 0;
  Oid trigger_oid = 0;
  uint8_t event = 0;
  std::string_view old_row;  // Empty for NULL.
  std::string_view new_row;
  uint64_t end_count = 0;  // Of a statement trigger: see TriggerRunner::end_counts_.
  TUSKER_FIELDS(table_oid, trigger_oid, event, old_row, new_row, end_count)
};

std::string EncodeCall(const TriggerCall& call, uint64_t end_count = 0) {
  const auto get_bytes = [](Value row) { return row.IsNull() ? std::string_view("") : row.GetBytes(); };
  return Encode(QueuedCall{call.table.oid, call.trigger.oid, call.event, get_bytes(call.old_row),
                           get_bytes(call.new_row), end_count});
}

// `timing` is a combination of kBefore and kRow.
bool DoesFire(const WriteProgram& program, const Trigger& trigger, uint8_t timing,
              const TriggerEvent& event) {
  return (trigger.type & (kBefore | kRow | event.type)) == (timing | event.type) &&
         (trigger.mode == 'O' || trigger.mode == 'A') &&
         (event.type != trigger_type::kUpdate || trigger.columns.empty() ||
          std::ranges::any_of(trigger.columns,
                              [&](int column) { return IsAssigned(program, event, column); }));
}

bool DoesAnyFire(const WriteProgram& program, uint8_t timing, const TriggerEvent& event) {
  return std::ranges::any_of(program.table.triggers, [&](const Trigger& trigger) {
    return DoesFire(program, trigger, timing, event);
  });
}

Value PackRow(const Table& table, std::span<const Value> row, memory::Arena& arena) {
  if (row.empty()) return Value::Null();
  const std::span<RecordField> fields = arena.NewArray<RecordField>(row.size());
  size_t field_count = 0;
  for (size_t index = 0; index < row.size(); ++index) {
    const Column& column = table.columns[index];
    if (!column.is_dropped) fields[field_count++] = {column.name, column.type_oid, row[index]};
  }
  return MakeRecord(fields.first(field_count), arena);
}

void UnpackRow(const Table& table, Value record, std::span<Value> row) {
  RecordReader reader(record);
  for (size_t index = 0; index < row.size(); ++index) {
    RecordField field;
    TUSKER_CHECK(table.columns[index].is_dropped ||
                 (reader.ReadField(field) && field.type == table.columns[index].type_oid));
    row[index] = field.value;
  }
}

}  // namespace

bool IsAssigned(const WriteProgram& program, const TriggerEvent& event, int column_index) {
  const auto is_listed = [&](int column) { return std::ranges::count(event.assigned_columns, column) > 0; };
  const auto is_before_row_update = [](const Trigger& trigger) {
    constexpr int kBeforeRowUpdate = kBefore | kRow | trigger_type::kUpdate;
    return (trigger.type & kBeforeRowUpdate) == kBeforeRowUpdate;
  };
  const auto generated = std::ranges::find(program.generated_columns, column_index,
                                           &WriteProgram::GeneratedColumn::column_index);
  return is_listed(column_index) || (generated != program.generated_columns.end() &&
                                     (std::ranges::any_of(generated->input_columns, is_listed) ||
                                      std::ranges::any_of(program.table.triggers, is_before_row_update)));
}

TriggerRunner::TriggerRunner(ExecutionContext& context)
    : context_(context),
      scratch_arena_(context.accountant, memory::Consumer::kOperators),
      insert_arena_(context.accountant, memory::Consumer::kOperators),
      update_arena_(context.accountant, memory::Consumer::kOperators) {}

bool TriggerRunner::IsConditionTrue(const WriteProgram& program, const TriggerCall& call) {
  const size_t trigger_index = &call.trigger - call.table.triggers.data();
  const CompiledExpression* condition = program.trigger_conditions[trigger_index];
  program.trigger_calls[trigger_index].RequireExecution(context_);
  const Value rows[] = {call.old_row, call.new_row};
  EvaluationState state{context_.functions, &scratch_arena_, nullptr, rows};
  return condition == nullptr || condition->Evaluate(state).IsTrue();
}

void TriggerRunner::BeginStatement(const WriteProgram& program, const TriggerEvent& event) {
  if (!end_counts_.try_emplace({program.table.oid, event.type}).second) return;
  for (const Trigger& trigger : program.table.triggers) {
    const TriggerCall call{program.table, trigger, event.type};
    if (DoesFire(program, trigger, kBefore, event) && IsConditionTrue(program, call))
      context_.functions.CallTrigger(call, scratch_arena_);
  }
}

void TriggerRunner::QueueAfterStatement(const WriteProgram& program, const TriggerEvent& event,
                                        absl::FunctionRef<void(std::string_view record)> queue) {
  const uint64_t end_count = ++end_counts_[{program.table.oid, event.type}];
  for (const Trigger& trigger : program.table.triggers) {
    const TriggerCall call{program.table, trigger, event.type};
    if (DoesFire(program, trigger, /*timing=*/0, event) && IsConditionTrue(program, call))
      queue(EncodeCall(call, end_count));
  }
}

bool TriggerRunner::FireBeforeRow(const WriteProgram& program, const TriggerEvent& event,
                                  std::span<const Value> old_row, std::span<Value> new_row) {
  const Table& table = program.table;
  if (!DoesAnyFire(program, kBefore | kRow, event)) return true;
  memory::Arena& arena = event.type == trigger_type::kInsert ? insert_arena_ : update_arena_;
  arena.Reset();
  scratch_arena_.Reset();
  for (const WriteProgram::GeneratedColumn& generated : program.generated_columns) {
    if (!new_row.empty())
      new_row[generated.column_index] = Value::Null();  // It is computed after the triggers.
  }
  const Value old_record = PackRow(table, old_row, arena);
  Value new_record = PackRow(table, new_row, arena);
  for (const Trigger& trigger : table.triggers) {
    const TriggerCall call{table, trigger, event.type, old_record, new_record};
    if (!DoesFire(program, trigger, kBefore | kRow, event) || !IsConditionTrue(program, call)) continue;
    const Value result = context_.functions.CallTrigger(call, arena);
    if (result.IsNull()) return false;
    if (!new_row.empty()) new_record = result;
  }
  if (new_row.empty()) return true;
  // A trigger may return any record with the base types of the columns.
  std::vector<std::pair<size_t, Value>> checked_values;
  for (size_t index = 0; index < new_row.size(); ++index) {
    if (table.columns[index].domain_oid != 0 && table.columns[index].generation_expression.empty())
      checked_values.emplace_back(index, new_row[index]);
  }
  UnpackRow(table, new_record, new_row);
  for (const auto& [index, value] : checked_values) {
    const Column& column = table.columns[index];
    if (!AreValuesIdentical(column.type_oid, value, new_row[index]))
      context_.functions.CheckDomain(column.domain_oid, new_row[index]);
  }
  return true;
}

void TriggerRunner::QueueAfterRow(const WriteProgram& program, const TriggerEvent& event, Order order,
                                  std::span<const Value> old_row, std::span<const Value> new_row,
                                  absl::FunctionRef<void(std::string_view record)> queue) {
  const Table& table = program.table;
  const auto is_due = [&](const Trigger& trigger) {
    return DoesFire(program, trigger, kRow, event) &&
           (trigger.name < "RI_ConstraintTrigger") == (order == Order::kBeforeForeignKeys);
  };
  if (std::ranges::none_of(table.triggers, is_due)) return;
  scratch_arena_.Reset();
  const Value old_record = PackRow(table, old_row, scratch_arena_);
  const Value new_record = PackRow(table, new_row, scratch_arena_);
  for (const Trigger& trigger : table.triggers) {
    const TriggerCall call{table, trigger, event.type, old_record, new_record};
    if (is_due(trigger) && IsConditionTrue(program, call)) queue(EncodeCall(call));
  }
}

// An earlier trigger may have dropped the table or the trigger.
void TriggerRunner::FireQueued(std::string_view record) {
  context_.functions.CheckInterrupts();
  scratch_arena_.Reset();
  const QueuedCall queued = Decode<QueuedCall>(record).value();
  if (queued.end_count != 0 && queued.end_count != end_counts_[{queued.table_oid, queued.event}]) return;
  const std::shared_ptr<const CatalogSnapshot> catalog = context_.catalog.GetSnapshot();
  const Table* table = catalog->FindTable(queued.table_oid);
  if (table == nullptr) return;
  const auto trigger = std::ranges::find(table->triggers, queued.trigger_oid, &Trigger::oid);
  if (trigger == table->triggers.end()) return;
  const auto get_row = [](std::string_view bytes) {
    return bytes.empty() ? Value::Null() : Value::FromBytes(bytes);
  };
  context_.functions.CallTrigger(
      {*table, *trigger, queued.event, get_row(queued.old_row), get_row(queued.new_row)}, scratch_arena_);
}

}  // namespace tusker::sql
