#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <span>

#include "common/error.h"
#include "sql/expression/execution_context.h"
#include "sql/planner/plan.h"
#include "sql/types/output_settings.h"
#include "sql/types/value.h"

namespace tusker::sql {

class ExecutionState;

// Whether `error` may wait until the client has read the rows before it. A cancel request and a timeout must
// end the running statement, even if its client does not read.
inline bool CanDeferError(const Error& error) { return !error.sqlstate.GetCode().starts_with("57"); }

// One run of a plan. It holds no latch between calls and belongs to no fiber, so a portal can suspend it. A
// small plan runs without allocating, in about 6 KiB inside this object.
//
// The caller has locked the plan's relations and begun a statement in the transaction. The plan, the context
// and the parameters with their bytes outlive the execution. After an exception, only destruction is allowed;
// to rerun a statement, construct a new execution. Destroy it before the transaction ends.
class Execution {
 public:
  Execution(const Plan& plan, ExecutionContext& context, std::span<const Value> parameters);
  Execution(const Execution&) = delete;
  Execution& operator=(const Execution&) = delete;
  ~Execution();

  // Returns the next row, one value per Plan::GetOutputs(), or null at the end. The row is valid until the
  // next call. The call that returns null completes the statement: it runs data-modifying CTEs that were not
  // read to their end, and foreign key checks. A modification without RETURNING needs one call.
  const Value* Next();
  // The settings under which the last row of Next was computed. Null if the session's still apply.
  const OutputSettings* FindRowSettings() const;

  // Completes the statement now, and keeps the remaining rows, spilled if need be, for Next. After that the
  // execution no longer uses the transaction. For a portal that suspends a statement with modifications, and
  // for cursors WITH HOLD. With `defers_error`, Next throws an error of the query after the rows before it.
  void BufferRemainingRows(bool defers_error = false);
  // Moves the remaining rows to a temporary file, as far as the disk has room, and returns whether that has
  // completed the statement. The client has asked for the next `requested_count`. It reads more only for a
  // few seconds, and if nobody could tell. Invalidates the last row, and defers an error of the query. May be
  // repeated. It ends early once `should_stop` returns true.
  bool SpillRemainingRows(uint64_t requested_count, absl::FunctionRef<bool()> should_stop);

  // For the command tag: the rows that the outermost modification has changed, or that a query has returned.
  uint64_t GetRowCount() const;

 private:
  static constexpr size_t kInlineBytes = 6144;

  ExecutionState* state_;  // In inline_memory_.
  alignas(16) char inline_memory_[kInlineBytes];
};

}  // namespace tusker::sql
