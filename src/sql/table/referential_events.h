// Foreign key work that waits for the end of the statement or the transaction.
#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

#include "sql/catalog/descriptors.h"
#include "sql/table/record_queue.h"

namespace tusker::sql {

// Checking an event compares the current child and parent rows of its key, so an event whose change was
// rolled back is harmless, and savepoints need not remove any.
struct ReferentialEvent {
  enum class Kind : uint8_t { kParentMissing, kParentDeleted, kParentUpdated };

  Kind kind = Kind::kParentMissing;
  Oid child_table_oid = 0;
  Oid constraint_oid = 0;
  // Stored rows with the constraint's columns, in its order. `new_key` is for kParentUpdated.
  std::string_view key;
  std::string_view new_key;
  TUSKER_FIELDS(kind, child_table_oid, constraint_oid, key, new_key)
};

// The events of one statement. It allocates nothing while it is empty.
class ReferentialEventQueue {
 public:
  bool IsEmpty() const { return records_ == nullptr; }
  void Add(ExecutionContext& context, const ReferentialEvent& event);
  void Clear() { records_ = nullptr; }

  // Runs the actions and checks, and those that they cause in turn. Hands the checks of deferred constraints
  // to the transaction.
  void Process(ExecutionContext& context);

 private:
  std::unique_ptr<RecordQueue> records_;
};

}  // namespace tusker::sql
