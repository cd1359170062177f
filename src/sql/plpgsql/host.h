// What a running program needs from its session.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "common/error.h"
#include "sql/binder/variables.h"
#include "sql/expression/execution_context.h"

namespace tusker::sql::plpgsql {

struct Program;

class RowSink {
 public:
  // Called before the rows of a statement that returns any. A second call means that the statement is being
  // rerun, and discards the rows so far. `columns` is valid only until the last AddRow.
  virtual void Start(RowShape columns) = 0;
  // Returns false if no further row is needed.
  virtual bool AddRow(const Value* row) = 0;
  // For CALL, before Start: see RoutineSignature::output_argument_indexes.
  virtual void SetOutputArguments(std::span<const int> /*indexes*/) {}

 protected:
  ~RowSink() = default;
};

struct StatementRequest {
  std::string_view text;
  StatementVariables variables;
  std::span<const Value> values;  // Parallel to the variables.
  bool is_dynamic = false;        // `text` may have any number of statements, and may never occur again.
  bool allows_transaction_control = true;  // False for EXECUTE.
};

struct StatementResult {
  uint64_t row_count = 0;
  bool returns_rows = false;
  bool is_query = false;  // SELECT, INSERT, UPDATE or DELETE.
  bool is_modification = false;
};

// One for each call of a routine.
class Host {
 public:
  // Valid until the next EndTransaction.
  virtual ExecutionContext& GetContext() = 0;
  // Both are empty when the call begins, and belong to it until it ends.
  virtual memory::Arena& GetVariableArena() = 0;
  virtual memory::Arena& GetScratchArena() = 0;

  // Returns `program` with its body, which is compiled under the settings and the role that are now in
  // effect.
  virtual const Program& LoadBody(const Program& program) = 0;
  // Reruns the statement where a snapshot advance needs that.
  virtual StatementResult Execute(const StatementRequest& request, RowSink& sink) = 0;
  // Takes ACCESS SHARE on the table, so that its columns stay as they are.
  virtual void LockRowType(Oid table_oid) = 0;
  // Throws RerunStatement for the outermost statement. Returns if that cannot be rerun.
  virtual void TryRerunOutermost() = 0;
  // If `body` throws an error that `is_handled` accepts, rolls back what it has done and returns the error.
  virtual std::optional<Error> RunSubtransaction(absl::FunctionRef<void()> body,
                                                 absl::FunctionRef<bool(SqlState)> is_handled) = 0;
  // Begins the next transaction too. Throws 2D000 where transaction control is not allowed.
  virtual void EndTransaction(bool is_commit, bool is_chained) = 0;
  // `severity` is DEBUG, LOG, INFO, NOTICE or WARNING.
  virtual void SendNotice(std::string_view severity, const Error& notice) = 0;

  // Set in the body of a FOR loop over the rows of a write, which a rollback would undo under the loop.
  bool is_in_modifying_loop = false;

 protected:
  ~Host() = default;
};

}  // namespace tusker::sql::plpgsql
