// A statement with its parameters and the state of its execution. Cursors are portals too.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "sql/copy/copy.h"
#include "sql/executor/execution.h"
#include "sql/executor/row_store.h"
#include "sql/parser/literal_scanner.h"
#include "sql/session/object_pool.h"
#include "sql/session/prepared_statement.h"
#include "sql/session/streaming_slot.h"
#include "sql/session/transaction_block.h"
#include "transaction/transaction.h"

namespace tusker::sql {

// The large part of a running query. A portal that waits for a lock does not hold one.
struct Workspace {
  explicit Workspace(memory::Accountant& accountant)
      : arena(accountant, memory::Consumer::kOperators),
        scratch_arena(accountant, memory::Consumer::kOperators) {}

  memory::Arena arena;          // Parameters made from literals, or from the arguments of EXECUTE.
  memory::Arena scratch_arena;  // Only a RoutineCall uses it.
  ScannedStatement scanned;
  bool is_scanned = false;
  StreamingSlot streaming_slot;
  std::optional<Execution> execution;
};

// Empties the workspace and returns it to the pool.
void ReleaseWorkspace(ObjectPool<Workspace>& pool, ObjectPool<Workspace>::Entry* workspace);

// Rows that are kept: those of SHOW and EXPLAIN, and of cursors that scroll or outlive their transaction.
class StoredRows {
 public:
  StoredRows(SpillSpace& space, memory::Accountant& accountant, size_t column_count)
      : store_(space, accountant, /*is_swappable=*/false), reader_(store_), row_(column_count) {}

  void Append(const Value* row);
  // The result is valid until the next call.
  const Value* Read(uint64_t index);
  // The same for rows in their stored form.
  void AppendRecord(std::string_view record) { store_.Append(record); }
  std::string_view ReadRecord(uint64_t index) { return reader_.Read(index); }
  int64_t GetTotalBytes() const { return store_.GetTotalBytes(); }
  // Frees their memory, as far as the disk has room.
  void TrySpill();

  std::optional<Error> error;  // The query has failed with it after the last row.

 private:
  RowStore store_;
  RowStore::Reader reader_;
  std::string record_;
  std::vector<Value> row_;
};

// The rows of a running query that have left the session. To end a deadlock on memory, the query can be
// rerun: it runs again, and goes on if its result begins with the same rows.
struct SentRows {
  uint64_t row_count = 0;
  uint64_t hash = 0;
  bool is_rerun = false;
};

struct Portal {
  enum class State : uint8_t { kReady, kRunning, kDone, kClosed };
  enum class Source : uint8_t { kNone, kRows, kFetch, kCopyIn, kCopyOut };

  Portal(ObjectPool<Workspace>& pool, memory::Accountant& accountant)
      : workspace_pool(pool), arena(accountant, memory::Consumer::kSessions) {}
  ~Portal() { ReleaseExecution(); }

  Workspace& GetWorkspace(bool is_lock_holder);
  // Destroys the execution and the COPY state. Leaves the engine's statement open, for a rerun.
  void ReleaseExecution();
  // For the unnamed portal of a query that has run to its end.
  void ReleaseParameters(memory::Accountant& accountant);
  void SetOwnColumns(std::vector<ResultColumn> own_columns) {
    columns = *arena.New<std::vector<ResultColumn>>(std::move(own_columns));
  }
  ResultShape GetShape() const { return {columns, {formats}}; }

  ObjectPool<Workspace>& workspace_pool;
  std::string_view name;  // In `arena`.
  State state = State::kReady;
  Source source = Source::kNone;
  bool is_waiting_for_lock = false;
  bool is_producing = false;        // Inside Execution::Next, or left by an exception.
  bool describes_rows : 1 = false;  // Simple protocol: a RowDescription precedes the rows.
  bool returns_rows : 1 = false;
  bool counts_rows : 1 = false;  // The command tag has the number of rows sent.
  bool is_holdable : 1 = false;
  bool is_scrollable : 1 = false;
  bool is_declared : 1 = false;                // Made by DECLARE.
  bool is_from_unnamed_statement : 1 = false;  // A named one may share `prepared` with it.
  bool has_terminated_session : 1 = false;     // Its statement ends once the marks of that are durable.
  bool is_exhausted = false;                   // produced_count is final.
  bool is_fetching_backward : 1 = false;
  bool may_have_moved_cursor : 1 = false;  // Of a FETCH or MOVE, until its statement ends.
  bool is_used_by_parse : 1 = false;       // See Session::LockTablesForParse.
  // The running statement may have run its query, and so may have swapped out that query's buffers.
  bool is_used_by_statement : 1 = true;
  int text_offset = 0;  // Of `text` in the query string.
  UndoFrame undo_frame;
  // The number of savepoints that its transaction had made before it. -1 once that transaction has committed.
  int64_t savepoint_serial = 0;

  // What to run: a prepared statement, a statement of a parsed query string, or text that ScanLiterals
  // accepts.
  std::shared_ptr<PreparedStatement> prepared;
  const ast::Statement* syntax = nullptr;
  std::string_view text;

  memory::Arena arena;
  std::string parameter_bytes;  // For short parameters, so that most portals never allocate an arena block.
  absl::InlinedVector<Value, 2> parameters;
  absl::InlinedVector<int16_t, 8> formats;

  transaction::Statement statement;
  transaction::Transaction* transaction = nullptr;  // In which `statement` is open.
  std::shared_ptr<const CachedPlan> plan;
  ObjectPool<Workspace>::Entry* workspace = nullptr;
  std::unique_ptr<StoredRows> stored_rows;
  std::unique_ptr<SentRows> sent_rows;  // Null unless the query may be rerun.
  std::unique_ptr<CopyIn> copy_in;
  std::unique_ptr<CopyOut> copy_out;
  std::span<const ResultColumn> columns;  // In `plan`, or from SetOwnColumns.

  uint64_t produced_count = 0;  // Rows taken from the execution, or stored.
  uint64_t position = 0;        // Of the last row read, from 1. produced_count + 1 is after the last row.
  uint64_t remaining_fetch_count = 0;

  std::string_view command_tag;
  std::optional<uint64_t> row_count;
};

// Moves one row forward or backward and returns that row, or null past either end. May run the query.
const Value* StepPortal(Portal& portal, bool is_backward);
// Moves to row `position`, from 1, and returns it. Only a portal with stored rows can move backward.
const Value* SeekPortal(Portal& portal, uint64_t position);
// For a client that has asked for `requested_count` more rows and does not read them. Frees the portal's
// memory as Execution::SpillRemainingRows does, and returns whether that has completed the statement.
bool SpillPortal(
    Portal& portal, uint64_t requested_count, absl::FunctionRef<bool()> should_stop = [] { return false; });
// For a rerun, which starts from the first row. Leaves the engine's statement open.
void DiscardRows(Portal& portal);
// Throws 08P01 unless the formats of a Bind message fit the result.
void ValidateFormatCount(Formats formats, size_t column_count);
void EndEngineStatement(Portal& portal);
// Releases everything but the statement's text and syntax tree, which the caller may be using.
void ClosePortal(Portal& portal);

}  // namespace tusker::sql
