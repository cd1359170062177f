#include "sql/session/cursor_statements.h"

#include "common/check.h"
#include "io/fiber.h"
#include "sql/session/database.h"
#include "sql/session/portal_runner.h"
#include "sql/session/query_planning.h"
#include "sql/session/statement_rerun.h"

namespace tusker::sql {
namespace {

using Direction = ast::FetchStatement::Direction;

constexpr uint64_t kPastLastRow = INT64_MAX;

uint64_t GetMagnitude(int64_t count) { return count < 0 ? 0 - static_cast<uint64_t>(count) : count; }

void OpenCursor(ActiveSession& session, Portal& cursor, std::shared_ptr<const CachedPlan> plan) {
  StartExecution(session, cursor, std::move(plan), cursor.parameters);
  cursor.state = Portal::State::kRunning;
  if (cursor.is_holdable || cursor.is_scrollable) {
    Database& database = session.data.database;
    cursor.stored_rows = std::make_unique<StoredRows>(database.GetSpillSpace(), database.GetAccountant(),
                                                      cursor.columns.size());
  }
}

// Makes the cursor's statement current. Until its first row, a conflict may rerun it at a newer snapshot.
// Under READ COMMITTED it has no need to, and keeps the snapshot that it was opened with.
void ResumeCursor(Portal& cursor) {
  transaction::Transaction& transaction = *cursor.transaction;
  transaction.ResumeStatement(cursor.statement);
  if (cursor.produced_count > 0 || !transaction.UsesOneSnapshot()) return transaction.ForbidRerun();
  transaction.AllowRerun();
  transaction.ForbidRerun(transaction::RerunBarrier::kVisibleEffect);
}

void StoreRemainingRows(ActiveSession& session, Portal& cursor) {
  const uint64_t position = cursor.position;
  cursor.is_used_by_statement = true;
  ResumeCursor(cursor);
  const RunOutcome outcome = RunWithReruns(
      session, session.block.BeginStatementFrame(), [&] { SeekPortal(cursor, kPastLastRow); },
      [&] { ReopenCursor(session, cursor); });
  TUSKER_CHECK(outcome == RunOutcome::kCompleted);
  cursor.position = position;
  // Nothing reclaims or swaps out these rows, so they stay in memory only while the operators need little.
  const memory::Accountant& accountant = session.data.database.GetAccountant();
  if (cursor.stored_rows != nullptr &&
      accountant.GetUsedBytes(memory::Consumer::kOperators) > accountant.GetOperatorBudgetBytes())
    cursor.stored_rows->TrySpill();
}

// False for an error that tells of the session or the server, and not of the query's rows.
bool CanDeferError(const Error& error) {
  constexpr std::string_view kClasses[] = {"08", "40", "53", "55", "57", "58", "XX"};
  return std::ranges::count(kClasses, error.sqlstate.GetCode().substr(0, 2)) == 0;
}

// As in PostgreSQL, an error of the query is that of the FETCH that reaches it, or else of the COMMIT.
void StoreRowsAndError(ActiveSession& session, Portal& cursor) {
  try {
    return StoreRemainingRows(session, cursor);
  } catch (Error& error) {
    if (!CanDeferError(error)) throw;
    cursor.stored_rows->error = std::move(error);
  }
  cursor.is_producing = false;
  cursor.is_exhausted = true;
  cursor.ReleaseExecution();
  EndEngineStatement(cursor);
}

// Arranges that the next step forward returns row `target`, or nothing if that is before the first row.
void PositionBefore(Portal& fetch, Portal& cursor, int64_t target) {
  const uint64_t position = target <= 0 ? 0 : target - 1;
  if (position != cursor.position) SeekPortal(cursor, position);
  fetch.remaining_fetch_count = target > 0 ? 1 : 0;
}

void PlanFetch(const ast::FetchStatement& statement, Portal& fetch, Portal& cursor) {
  const auto position = static_cast<int64_t>(cursor.position);
  const bool is_stepwise =
      statement.direction == Direction::kForward || statement.direction == Direction::kBackward;
  if (is_stepwise && statement.count != 0) {
    fetch.is_fetching_backward = (statement.direction == Direction::kBackward) != (statement.count < 0);
    fetch.remaining_fetch_count = GetMagnitude(statement.count);
  } else if (statement.direction != Direction::kAbsolute) {
    int64_t target = 0;
    if (__builtin_add_overflow(position, statement.count, &target)) target = kPastLastRow;
    PositionBefore(fetch, cursor, target);
  } else if (statement.count >= 0) {
    PositionBefore(fetch, cursor, statement.count);
  } else {
    SeekPortal(cursor, kPastLastRow);
    PositionBefore(fetch, cursor, static_cast<int64_t>(cursor.produced_count) + 1 + statement.count);
  }
}

// As in PostgreSQL, the cursor moves by the whole count even if the client never resumes `fetch`.
void StoreFetchedRows(ActiveSession& session, Portal& fetch, Portal& cursor) {
  Database& database = session.data.database;
  fetch.stored_rows =
      std::make_unique<StoredRows>(database.GetSpillSpace(), database.GetAccountant(), fetch.columns.size());
  while (const Value* row = FetchRow(fetch, cursor)) {
    fetch.stored_rows->Append(row);
    ++fetch.produced_count;
    session.context.CheckInterrupts();
  }
  ForbidCursorRerun(cursor);
  DetachFetch(fetch);
}

}  // namespace

// Cursors grow in small steps, which would take the memory that CLOSE needs. The first few of a block only
// wait for memory, like the rest of an open transaction's state.
void WaitForCursorMemory(const ActiveSession& session, bool is_holdable) {
  constexpr size_t kMaxUncheckedCursorCount = 8;
  constexpr int64_t kSmallCursorBytes = 16 << 10;
  if (is_holdable || session.named_portals.size() >= kMaxUncheckedCursorCount)
    session.data.database.GetAccountant().WaitForSessionState(kSmallCursorBytes, /*counts_cursors=*/true);
}

void DeclareCursor(ActiveSession& session, Portal& portal) {
  const auto& statement = portal.syntax->As<ast::DeclareCursorStatement>();
  if (!statement.with_hold && !session.IsInTransactionBlock()) {
    ThrowError(sqlstate::kNoActiveSqlTransaction, "DECLARE CURSOR can only be used in transaction blocks");
  }
  WaitForCursorMemory(session, statement.with_hold);
  BeginEngineStatement(session, portal);
  RequireCurrentUtilityParameterTypes(session, portal);
  std::shared_ptr<const CachedPlan> plan =
      BuildPlan(session, *statement.query, GetInnerBindOptions(portal), portal.parameters);
  if (plan->plan.GetStatement().has_modification)
    ThrowNotSupported("a data-modifying statement in DECLARE CURSOR");
  if (plan->plan.GetStatement().has_row_locks &&
      (statement.with_hold || statement.scroll == ast::Choice::kYes)) {
    ThrowNotSupported("a locking clause in a cursor that is declared SCROLL or WITH HOLD");
  }
  EndEngineStatement(portal);

  Portal& cursor = session.CreatePortal(statement.name);
  cursor.is_declared = true;
  cursor.is_holdable = statement.with_hold;
  cursor.is_scrollable = statement.scroll == ast::Choice::kYes;
  cursor.text = cursor.arena.Copy(portal.text.substr(0, PlanCache::kMaxSharedTextBytes));
  if (statement.is_binary) cursor.formats = {1};
  for (const Value parameter : portal.parameters) cursor.parameters.push_back(parameter.CopyTo(cursor.arena));
  BeginEngineStatement(session, cursor, {.is_rerunnable = false});
  OpenCursor(session, cursor, std::move(plan));
  if (!cursor.is_holdable) return;
  if (!session.block.IsExplicit()) return StoreRemainingRows(session, cursor);
  // An open statement keeps the snapshot from advancing, so only one whose effects depend on when it runs
  // waits.
  if (!HasSideEffects(*cursor.plan->plan.GetStatement().query)) StoreRowsAndError(session, cursor);
}

void ReopenCursor(ActiveSession& session, Portal& cursor) {
  const io::InterruptionScope no_interruption;  // A rerun is prepared outside the handler of RerunStatement.
  DiscardRows(cursor);
  cursor.is_producing = true;  // If this throws, the cursor is closed.
  OpenCursor(session, cursor, cursor.plan);
  cursor.is_producing = false;
}

void ForbidCursorRerun(Portal& cursor) {
  if (cursor.statement.IsOpen()) cursor.transaction->ForbidRerun();
}

void FinishHoldableCursors(ActiveSession& session) {
  for (size_t index = 0; index < session.named_portals.size(); ++index) {
    Portal& cursor = *session.named_portals[index];
    if (!cursor.is_holdable || cursor.state == Portal::State::kClosed) continue;
    if (cursor.stored_rows != nullptr && cursor.stored_rows->error) throw Error(*cursor.stored_rows->error);
    if (cursor.statement.IsOpen()) StoreRemainingRows(session, cursor);
  }
}

void StartFetch(ActiveSession& session, Portal& portal) {
  const auto& statement = portal.syntax->As<ast::FetchStatement>();
  Portal& cursor = ResumeFetchedCursor(session, portal);
  // A rerun comes here again, with the transaction set.
  if (cursor.statement.IsOpen() && std::exchange(portal.transaction, cursor.transaction) == nullptr) {
    ResumeCursor(cursor);
    portal.undo_frame = session.block.BeginStatementFrame();
  }
  portal.may_have_moved_cursor = true;
  PlanFetch(statement, portal, cursor);
  if (statement.is_move) {
    uint64_t row_count = 0;
    for (; FetchRow(portal, cursor) != nullptr; ++row_count) session.context.CheckInterrupts();
    portal.row_count = row_count;
    ForbidCursorRerun(cursor);
    return;
  }
  portal.source = Portal::Source::kFetch;
  portal.SetOwnColumns({cursor.columns.begin(), cursor.columns.end()});
  portal.returns_rows = portal.counts_rows = true;
  if (portal.describes_rows && cursor.is_declared) portal.formats = cursor.formats;
  if (&portal == session.running_portal && session.row_limit != 0 &&
      session.row_limit < portal.remaining_fetch_count) {
    StoreFetchedRows(session, portal, cursor);
  }
}

void DetachFetch(Portal& fetch) {
  fetch.source = Portal::Source::kRows;
  fetch.is_exhausted = true;
}

void CloseCursor(ActiveSession& session, std::string_view name) {
  if (!name.empty()) {
    ClosePortal(GetCursor(session, name));
    return;
  }
  for (const auto& portal : session.named_portals) {
    if (portal.get() != session.running_portal) ClosePortal(*portal);
  }
}

Portal& GetCursor(ActiveSession& session, std::string_view name) {
  Portal* cursor = session.FindPortal(name);
  if (cursor == nullptr) ThrowError(sqlstate::kInvalidCursorName, "cursor \"{}\" does not exist", name);
  if (cursor == session.running_portal)
    ThrowError(sqlstate::kInvalidCursorState, "cursor \"{}\" is running", name);
  cursor->is_used_by_statement = true;
  return *cursor;
}

bool IsUnstartedQuery(const Portal& portal) {
  return portal.state == Portal::State::kReady && portal.prepared != nullptr &&
         portal.prepared->returns_rows && portal.syntax == nullptr;
}

void OpenBoundQuery(ActiveSession& session, Portal& portal) {
  BeginEngineStatement(session, portal, {.is_rerunnable = false});
  std::shared_ptr<const CachedPlan> plan = AcquirePortalPlan(session, portal);
  EndEngineStatement(portal);
  if (plan->plan.GetStatement().has_modification) return;
  BeginEngineStatement(session, portal);
  OpenCursor(session, portal, std::move(plan));
}

Portal& ResumeFetchedCursor(ActiveSession& session, Portal& fetch) {
  Portal& cursor = GetCursor(session, fetch.syntax->As<ast::FetchStatement>().name);
  if (IsUnstartedQuery(cursor)) {
    BeginEngineStatement(session, cursor, {.is_rerunnable = false});
    OpenCursor(session, cursor, AcquirePortalPlan(session, cursor));
    if (cursor.plan->plan.GetStatement().has_modification) {
      // The client may never fetch the last row, and a statement's writes are atomic.
      cursor.is_producing = true;
      cursor.workspace->execution->BufferRemainingRows();
      cursor.is_producing = false;
      EndEngineStatement(cursor);
    }
  }
  if (cursor.source != Portal::Source::kRows || !cursor.returns_rows ||
      (fetch.source == Portal::Source::kFetch && !std::equal(cursor.columns.begin(), cursor.columns.end(),
                                                             fetch.columns.begin(), fetch.columns.end()))) {
    ThrowError(sqlstate::kObjectNotInPrerequisiteState, "portal \"{}\" cannot be run", cursor.name);
  }
  if (cursor.statement.IsOpen()) cursor.transaction->ResumeStatement(cursor.statement);
  return cursor;
}

const Value* FetchRow(Portal& fetch, Portal& cursor) {
  if (fetch.remaining_fetch_count == 0) return nullptr;
  const Value* row = StepPortal(cursor, fetch.is_fetching_backward);
  fetch.remaining_fetch_count = row != nullptr ? fetch.remaining_fetch_count - 1 : 0;
  return row;
}

}  // namespace tusker::sql
