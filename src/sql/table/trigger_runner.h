// Fires the triggers of one statement, on its own table and on those that its referential actions change.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <span>

#include "sql/expression/execution_context.h"
#include "sql/parser/routine_kinds.h"
#include "sql/table/write_program.h"

namespace tusker::sql {

// A kind of change to one table.
struct TriggerEvent {
  uint8_t type;                           // One of trigger_type's bits for events.
  std::span<const int> assigned_columns;  // For UPDATE OF.
};

// A generated column counts as assigned if one of its inputs is, or if a trigger may assign one.
bool IsAssigned(const WriteProgram& program, const TriggerEvent& event, int column_index);

// A row has one value for each column of the table, or is empty if the event has no such row.
class TriggerRunner {
 public:
  explicit TriggerRunner(ExecutionContext& context);

  // Fires the BEFORE STATEMENT triggers, unless the statement has already had this event on the table.
  void BeginStatement(const WriteProgram& program, const TriggerEvent& event);
  // Returns false if a trigger cancels the change. Otherwise `new_row` has the triggers' values, which are
  // valid until the next call for an event of the same type.
  bool FireBeforeRow(const WriteProgram& program, const TriggerEvent& event, std::span<const Value> old_row,
                     std::span<Value> new_row);
  // PostgreSQL fires a row's AFTER triggers by name, and enforces foreign keys through triggers too.
  enum class Order : uint8_t { kBeforeForeignKeys, kAfterForeignKeys };
  // Passes each call of an AFTER ROW trigger with that `order` to `queue`, as a record for FireQueued.
  void QueueAfterRow(const WriteProgram& program, const TriggerEvent& event, Order order,
                     std::span<const Value> old_row, std::span<const Value> new_row,
                     absl::FunctionRef<void(std::string_view record)> queue);
  // Likewise for AFTER STATEMENT triggers. It cancels the calls that were queued for this table and event
  // before, and have not yet been fired.
  void QueueAfterStatement(const WriteProgram& program, const TriggerEvent& event,
                           absl::FunctionRef<void(std::string_view record)> queue);
  void FireQueued(std::string_view record);

 private:
  bool IsConditionTrue(const WriteProgram& program, const TriggerCall& call);

  ExecutionContext& context_;
  memory::Arena scratch_arena_;
  // ON CONFLICT DO UPDATE uses the result of the INSERT triggers while the UPDATE triggers run.
  memory::Arena insert_arena_;
  memory::Arena update_arena_;
  // By table and event type, from BeginStatement on: the number of QueueAfterStatement calls.
  std::map<std::pair<Oid, uint8_t>, uint64_t> end_counts_;
};

}  // namespace tusker::sql
