// Work on constraints that waits for the end of the statement or the transaction.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "sql/catalog/descriptors.h"
#include "sql/table/record_queue.h"
#include "sql/table/trigger_runner.h"

namespace tusker::sql {

// Checking an event compares the current rows of its key.
struct ConstraintEvent {
  enum class Kind : uint8_t { kChildWritten, kParentDeleted, kParentUpdated, kKeyWritten, kTriggerCall };

  Kind kind = Kind::kChildWritten;
  Oid table_oid = 0;  // The constraint's.
  Oid constraint_oid = 0;
  // Stored rows with the constraint's columns, in its order. `new_key` is for kParentUpdated. For
  // kKeyWritten, `key` is an index key, and for kTriggerCall a record for TriggerRunner::FireQueued.
  std::string_view key;
  std::string_view new_key;
  uint64_t key_layout = 0;  // GetKeyLayout when the event was made.
  TUSKER_FIELDS(kind, table_oid, constraint_oid, key, new_key, key_layout)
};

// Changes with the representation of one of `columns`. ALTER TABLE then checks all rows itself.
uint64_t GetKeyLayout(const Table& table, std::span<const int> columns);

// Whether the checks of `constraint` wait for the commit, by its definition or by SET CONSTRAINTS.
bool IsDeferred(ExecutionContext& context, const Constraint& constraint);
// Hands the event of a deferred constraint to the transaction.
void DeferEvent(ExecutionContext& context, const ConstraintEvent& event);

// The events of one statement. It allocates nothing while it is empty.
class ConstraintEventQueue {
 public:
  bool IsEmpty() const { return records_ == nullptr; }
  TriggerRunner& GetTriggerRunner(ExecutionContext& context);
  void Add(ExecutionContext& context, const ConstraintEvent& event);
  void Clear() {
    records_ = nullptr;
    triggers_ = nullptr;
  }

  // Runs the actions, checks and AFTER triggers in order, and then those that they cause in turn. Hands
  // the checks of deferred constraints to the transaction.
  void Process(ExecutionContext& context);

 private:
  std::unique_ptr<RecordQueue> records_;
  std::unique_ptr<TriggerRunner> triggers_;
};

}  // namespace tusker::sql
