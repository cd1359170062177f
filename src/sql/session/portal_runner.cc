#include "sql/session/portal_runner.h"

#include "common/checksum.h"
#include "io/fiber.h"
#include "io/wait_event.h"
#include "sql/catalog/temporary_schemas.h"
#include "sql/parser/parser.h"
#include "sql/planner/plan_node.h"
#include "sql/session/cursor_statements.h"
#include "sql/session/database.h"
#include "sql/session/query_planning.h"
#include "sql/session/replica_eligibility.h"
#include "sql/session/sandbox.h"
#include "sql/session/statement_rerun.h"
#include "sql/session/utility_statements.h"
#include "sql/types/scratch_memory.h"

namespace tusker::sql {
namespace {

// Returns false if the text has no plan in the cache's terms.
bool StartTemplateQuery(ActiveSession& session, Portal& portal) {
  Workspace& workspace = portal.GetWorkspace(session.IsLockHolder());
  if (!std::exchange(workspace.is_scanned, false) && !ScanLiterals(portal.text, workspace.scanned))
    return false;
  auto [plan, parameters] = AcquireTemplatePlan(session, portal.text, workspace.scanned, workspace.arena);
  if (plan == nullptr) return false;
  StartExecution(session, portal, std::move(plan), parameters);
  return true;
}

void StartPortal(ActiveSession& session, Portal& portal) {
  if (portal.syntax != nullptr && portal.syntax->kind != ast::StatementKind::kQuery) {
    if (session.data.database.GetEngine().IsReplica()) ThrowNeedsWriter();
    portal.command_tag = portal.syntax->command_tag;
    StartUtilityStatement(session, portal);
    return;
  }
  BeginEngineStatement(session, portal);
  if (portal.prepared != nullptr && portal.prepared->uses_template && StartTemplateQuery(session, portal)) {
    RequireSameColumns(*portal.prepared, *portal.plan);
    return;
  }
  if (portal.prepared != nullptr) {
    StartExecution(session, portal, AcquirePortalPlan(session, portal), portal.parameters);
    return;
  }
  // Errors of the cache's own parse have offsets into this statement, not into the query string.
  portal.text_offset = static_cast<int>(portal.text.data() - session.script->text.data());
  if (StartTemplateQuery(session, portal)) return;
  if (portal.syntax == nullptr) {
    EndEngineStatement(portal);
    portal.syntax = ParseStatements(portal.text, portal.arena, &session.data.database.GetAccountant())[0];
    StartPortal(session, portal);
    return;
  }
  portal.text_offset = 0;
  StartExecution(session, portal, BuildPlan(session, *portal.syntax->As<ast::QueryStatement>().query, {}),
                 {});
}

bool SpillRequestedRows(const ActiveSession& session, Portal& portal, uint64_t requested_count) {
  // Notices stay in memory until the rows before them have been sent.
  constexpr size_t kMaxNoticeBytes = kMiB;
  SessionClient& client = session.data.client;
  const size_t output_limit = client.GetOutputMark() + kMaxNoticeBytes;
  return SpillPortal(portal, requested_count, [&] { return client.GetOutputMark() > output_limit; });
}

// A query that may yet meet a conflict computes the rows that have been asked for while it can still be
// rerun. Returns whether that has completed its statement.
bool SpillRowsBeforeOutput(const ActiveSession& session, Portal& portal, uint64_t requested_count) {
  if (requested_count == 0 || portal.source != Portal::Source::kRows || !portal.statement.IsOpen() ||
      !portal.transaction->UsesOneSnapshot() ||
      !portal.transaction->FindRerunFrame(transaction::RerunReason::kConflict)) {
    return false;
  }
  const BoundStatement& statement = portal.plan->plan.GetStatement();
  if (statement.has_modification || !(statement.has_row_locks || CallsVolatileRoutine(*statement.query)))
    return false;
  return SpillRequestedRows(session, portal, requested_count);
}

uint64_t CountRequestedRows(const ActiveSession& session) {
  return session.row_limit == 0 ? UINT64_MAX : session.row_limit - session.sent_row_count;
}

// Returns false if the query cannot be rerun once the output from `output_mark` on has left.
bool RecordSentRows(const ActiveSession& session, Portal& portal, size_t output_mark) {
  if (portal.source == Portal::Source::kCopyOut) return true;  // SendCopyData has recorded them.
  if (portal.source != Portal::Source::kRows || portal.stored_rows != nullptr || session.row_limit != 0 ||
      portal.produced_count != session.sent_row_count) {
    return false;
  }
  if (portal.sent_rows == nullptr) portal.sent_rows = std::make_unique<SentRows>();
  const std::optional<uint64_t> hash = session.data.client.HashRows(output_mark, portal.sent_rows->hash);
  *portal.sent_rows = {session.sent_row_count, hash.value_or(0)};
  return hash.has_value();
}

bool IsRerunAfterOutput(const Portal& portal) {
  return portal.sent_rows != nullptr && portal.sent_rows->is_rerun;
}

// The client has those rows, and the row description and notices before them.
void SkipSentRows(ActiveSession& session, Portal& portal, size_t output_mark) {
  SessionClient& client = session.data.client;
  SentRows repeated;
  for (std::string message; repeated.row_count < portal.sent_rows->row_count; ++repeated.row_count) {
    if (portal.source == Portal::Source::kCopyOut) {
      message.clear();
      if (!portal.copy_out->ReadMessage(message)) break;
      repeated.hash = HashBytes(message, repeated.hash);
    } else {
      const Value* const row = StepPortal(portal, /*is_backward=*/false);
      if (row == nullptr) break;
      client.SendRow(portal.GetShape(), row, session.context);
      ++session.sent_row_count;
      repeated.hash = client.HashRows(output_mark, repeated.hash).value_or(0);
    }
    client.DiscardOutput(output_mark);
  }
  if (repeated.row_count == portal.sent_rows->row_count && repeated.hash == portal.sent_rows->hash) return;
  client.DiscardOutput(output_mark);
  throw Error(sqlstate::kDeadlockDetected, "deadlock detected")
      .WithDetail(
          "The query was run again to end a deadlock on memory, and did not repeat the rows that it had "
          "sent.")
      .WithHint("Retry the transaction, or raise max_units.");
}

bool ReadsVirtualTable(const BoundStatement& statement) {
  return std::ranges::any_of(statement.relations, [](const BoundRelation& relation) {
    return relation.table->kind == TableKind::kVirtual;
  });
}

// True before the first output of a query that needs a StreamingSlot.
bool NeedsStreamingSlot(const ActiveSession& session, const Portal& portal) {
  if (CountRequestedRows(session) == 0 ||
      !portal.transaction->FindRerunFrame(transaction::RerunReason::kMemoryWait))
    return false;
  const BoundStatement* statement = portal.source == Portal::Source::kCopyOut ? portal.copy_out->FindQuery()
                                    : portal.source == Portal::Source::kRows && portal.plan != nullptr
                                        ? &portal.plan->plan.GetStatement()
                                        : nullptr;
  if (statement == nullptr || statement->has_modification) return false;
  const bool checks_sent_rows = portal.source == Portal::Source::kCopyOut || session.row_limit == 0;
  return statement->has_row_locks || (CallsWaitingFunction(*statement->query) &&
                                      (!checks_sent_rows || CallsUnrepeatableFunction(*statement->query) ||
                                       ReadsVirtualTable(*statement)));
}

// Called before output of an unfinished statement leaves the session.
void PrepareToPause(const ActiveSession& session, Portal& portal, size_t output_mark) {
  if (SpillRowsBeforeOutput(session, portal, CountRequestedRows(session))) EndEngineStatement(portal);
  if (!portal.statement.IsOpen()) return;
  const bool needs_slot = NeedsStreamingSlot(session, portal);
  if (needs_slot && !portal.GetWorkspace(session.IsLockHolder()).streaming_slot.TryAcquire()) {
    if (portal.source == Portal::Source::kCopyOut) {
      portal.copy_out->SpillRemainingMessages();
    } else if (SpillRequestedRows(session, portal, CountRequestedRows(session))) {
      return EndEngineStatement(portal);
    }
  }
  if (portal.source == Portal::Source::kCopyOut && IsRerunAfterOutput(portal))
    portal.copy_out->SpillRemainingMessages();
  // A client that sets a row limit may never ask for the rest.
  const bool must_stay_rerunnable =
      session.row_limit == 0 && (IsRerunAfterOutput(portal) || !memory::AccountScope::TryPinStatement());
  if (portal.source == Portal::Source::kRows &&
      (portal.plan->plan.GetStatement().has_modification || must_stay_rerunnable)) {
    // Finishing first keeps the statement atomic, and able to rerun until it is complete.
    portal.workspace->execution->BufferRemainingRows(
        /*defers_error=*/!portal.plan->plan.GetStatement().has_modification);
    EndEngineStatement(portal);
  } else if (!needs_slot && RecordSentRows(session, portal, output_mark)) {
    portal.transaction->ForbidRerun(transaction::RerunBarrier::kSentRows);
  } else {
    portal.transaction->ForbidRerun();
  }
}

// A statement that may meet a conflict stays rerunnable for its own share of output, however much of the
// client's buffer earlier statements have taken.
bool CanExceedOutputLimit(const Portal& portal, size_t own_output_bytes) {
  constexpr size_t kRerunnableOutputBytes = 64 * kKiB;
  return own_output_bytes < kRerunnableOutputBytes && portal.source == Portal::Source::kRows &&
         portal.statement.IsOpen() &&
         (portal.plan->plan.GetStatement().has_row_locks || portal.plan->plan.GetTree().calls_routines);
}

// Returns false if the client's buffer is full.
bool SendRow(ActiveSession& session, const Portal& portal, const ResultShape& shape, const Value* row) {
  const bool is_from_execution = portal.source == Portal::Source::kRows && portal.stored_rows == nullptr;
  const OutputSettings* settings =
      is_from_execution ? portal.workspace->execution->FindRowSettings() : nullptr;
  if (settings == nullptr) return session.data.client.SendRow(shape, row, session.context);
  OutputContext context(session.context, *settings);
  return session.data.client.SendRow(shape, row, context);
}

Progress SendRows(ActiveSession& session, Portal& portal, size_t output_mark) {
  SessionClient& client = session.data.client;
  const ResultShape shape = portal.GetShape();
  Portal* cursor = portal.source == Portal::Source::kFetch ? &ResumeFetchedCursor(session, portal) : nullptr;
  while (const Value* row =
             cursor != nullptr ? FetchRow(portal, *cursor) : StepPortal(portal, /*is_backward=*/false)) {
    const bool has_room = SendRow(session, portal, shape, row) ||
                          CanExceedOutputLimit(portal, client.GetOutputMark() - output_mark);
    const bool is_at_limit = ++session.sent_row_count == session.row_limit;
    if (is_at_limit || !has_room) {
      PrepareToPause(session, portal, output_mark);
      if (cursor != nullptr) {
        SpillRowsBeforeOutput(session, *cursor,
                              std::min(portal.remaining_fetch_count, CountRequestedRows(session)));
        ForbidCursorRerun(*cursor);
        if (is_at_limit) DetachFetch(portal);  // StartFetch stores the rows if the count exceeds the limit.
      }
      return is_at_limit ? Progress::kDone : Progress::kOutputFull;
    }
    if (portal.stored_rows != nullptr || cursor != nullptr) session.context.CheckInterrupts();
  }
  if (cursor != nullptr) {
    ForbidCursorRerun(*cursor);
    DetachFetch(portal);
  }
  if (portal.returns_rows && portal.counts_rows) portal.row_count = uint64_t{session.sent_row_count};
  portal.state = Portal::State::kDone;
  return Progress::kDone;
}

Progress SendCopyData(ActiveSession& session, Portal& portal, size_t output_mark) {
  std::string message;
  SentRows sent = portal.sent_rows != nullptr ? *portal.sent_rows : SentRows();
  for (; portal.copy_out->ReadMessage(message); message.clear()) {
    ++sent.row_count;
    sent.hash = HashBytes(message, sent.hash);
    if (session.data.client.SendCopyData(message)) continue;
    PrepareToPause(session, portal, output_mark);
    // Not earlier, because a rerun from there discards these messages.
    portal.sent_rows = std::make_unique<SentRows>(SentRows{sent.row_count, sent.hash});
    return Progress::kOutputFull;
  }
  session.data.client.SendCopyDone();
  portal.row_count = portal.copy_out->GetRowCount();
  portal.source = Portal::Source::kNone;
  return Progress::kDone;
}

// Continues a paused statement into a temporary file. It stays paused, so that it can still be canceled.
void SpillResult(ActiveSession& session, Portal& portal) {
  if (portal.source == Portal::Source::kCopyOut) return portal.copy_out->SpillRemainingMessages();
  if (portal.source == Portal::Source::kFetch) {
    SpillPortal(ResumeFetchedCursor(session, portal),
                portal.is_fetching_backward ? 0 : portal.remaining_fetch_count);
  } else if (portal.source == Portal::Source::kRows) {
    if (SpillPortal(portal, CountRequestedRows(session))) EndEngineStatement(portal);
  }
}

Progress ContinuePortal(ActiveSession& session, Portal& portal, size_t output_mark) {
  const bool is_paused = portal.state == Portal::State::kRunning &&
                         (session.sent_row_count > 0 || portal.source == Portal::Source::kCopyOut);
  if (portal.state == Portal::State::kReady) {
    StartPortal(session, portal);
    if (portal.state == Portal::State::kClosed)
      return Progress::kDone;  // By its own statement, such as COMMIT.
    portal.state = Portal::State::kRunning;
    ValidateFormatCount(portal.GetShape().formats,
                        portal.returns_rows ? portal.columns.size() : portal.formats.size());
    if (portal.describes_rows && portal.returns_rows)
      session.data.client.SendRowDescription(portal.GetShape());
    if (IsRerunAfterOutput(portal)) SkipSentRows(session, portal, output_mark);
  } else if (portal.statement.IsOpen()) {
    portal.transaction->ResumeStatement(portal.statement);
    // A query that Bind has opened can still be rerun, which must keep what other statements have changed
    // since.
    if (portal.source == Portal::Source::kRows && !portal.is_declared && portal.produced_count == 0) {
      portal.transaction->AllowRerun();
      portal.undo_frame = session.block.BeginStatementFrame();
    } else if (portal.source == Portal::Source::kRows && portal.sent_rows == nullptr) {
      portal.transaction->ForbidRerun();  // FETCH may have allowed it.
    }
  }
  if (is_paused && session.data.client.ShouldSpillResult()) {
    SpillResult(session, portal);
    // The disk may have no room for the whole result, and a cursor computes only the requested rows.
    memory::AccountScope::SwapOutPausedStatement();
    return Progress::kOutputFull;
  }
  switch (portal.source) {
    case Portal::Source::kRows:
    case Portal::Source::kFetch:
      return SendRows(session, portal, output_mark);
    case Portal::Source::kCopyIn:
      return Progress::kAwaitingCopyData;
    case Portal::Source::kCopyOut:
      if (SendCopyData(session, portal, output_mark) == Progress::kOutputFull) return Progress::kOutputFull;
      break;
    case Portal::Source::kNone:
      break;
  }
  portal.ReleaseExecution();
  EndEngineStatement(portal);
  portal.state = Portal::State::kDone;
  return Progress::kDone;
}

void PinCatalogIfListed(ActiveSession& session, const CachedPlan& plan) {
  if (session.block.IsExplicit() && session.block.GetScope().transaction.UsesOneSnapshot() &&
      ReadsVirtualTable(plan.plan.GetStatement())) {
    session.block.GetScope().catalog.PinListedSnapshot();
  }
}

// True if the portal continues a query that cannot be rerun.
bool ResumesQuery(const Portal& portal) {
  if (portal.syntax != nullptr && portal.syntax->kind == ast::StatementKind::kFetch) return true;
  return portal.state == Portal::State::kRunning && portal.statement.IsOpen() &&
         (portal.produced_count > 0 || portal.source == Portal::Source::kCopyOut);
}

void ResetForRerun(ActiveSession& session, Portal& portal) {
  DiscardRows(portal);
  if (portal.syntax != nullptr && portal.syntax->kind == ast::StatementKind::kFetch)
    ReopenCursor(session, GetCursor(session, portal.syntax->As<ast::FetchStatement>().name));
  if (portal.sent_rows != nullptr) portal.sent_rows->is_rerun = true;
  portal.state = Portal::State::kReady;
  session.sent_row_count = 0;
}

void RequireWritableIfModifying(ActiveSession& session, const CachedPlan& plan) {
  const BoundStatement& statement = plan.plan.GetStatement();
  if (!(statement.has_modification || statement.has_row_locks) || !session.block.IsReadOnly()) return;
  const auto is_permanent_target = [&](const BoundRelation& relation) {
    return relation.lock_mode > 1 && !IsTemporarySchema(*statement.catalog, relation.table->schema_oid);
  };
  if (std::ranges::none_of(statement.relations, is_permanent_target)) return;
  if (statement.has_modification) {
    session.block.RequireWritable(plan.command_tag.substr(0, plan.command_tag.find(' ')));
  } else {
    session.block.RequireWritable("SELECT FOR UPDATE");
  }
}

}  // namespace

Progress RunPortal(ActiveSession& session) {
  Portal& portal = *session.running_portal;
  SessionClient& client = session.data.client;
  if (std::exchange(portal.is_waiting_for_lock, false)) portal.transaction->FinishLockWait();
  if (ResumesQuery(portal) && !client.ShouldSpillResult() &&
      !memory::AccountScope::AdmitResumption([&] { return MakeWaitCallbacks(session.data); })) {
    return Progress::kWaitingForLock;
  }
  const io::InterruptionScope interruption(&session.data.engine_state);
  memory::AccountScope::SwapInPausedStatement();
  const size_t output_mark = client.GetOutputMark();
  const ScratchMemoryScope scratch_memory(session.data.database.GetAccountant());
  StatementRerunScope rerun_scope(portal);
  // An interruption also ends a wait for memory.
  if (portal.state == Portal::State::kReady && portal.statement.IsOpen()) session.context.CheckInterrupts();
  Progress progress = Progress::kDone;
  const RunOutcome outcome = RunWithReruns(
      session, portal.undo_frame, [&] { progress = ContinuePortal(session, portal, output_mark); },
      [&] { ResetForRerun(session, portal); });
  if (outcome == RunOutcome::kCompleted) return progress;
  if (outcome == RunOutcome::kAwaitsMemory) {
    rerun_scope.WaitForMemory(MakeWaitCallbacks(session.data));  // The client treats it as a wait for a lock.
  } else {
    portal.is_waiting_for_lock = true;
    io::SetStacklessWaitEvent(io::WaitEvent::kLock);
    portal.transaction->NotifyWhenLockWaitEnds([&client] { client.WakeAfterLockWait(); });
  }
  return Progress::kWaitingForLock;
}

void BeginEngineStatement(ActiveSession& session, Portal& portal, transaction::StatementOptions options) {
  // The portal of a routine's statement runs in a NestedStatement.
  if (portal.statement.IsOpen() || (session.routine_call != nullptr && &portal != session.running_portal))
    return;
  TransactionScope& scope = session.block.GetScope();
  options.lock_timeout_ns = session.data.settings->lock_timeout_ns;
  options.is_in_transaction_block = session.block.IsExplicit();
  portal.transaction = &scope.transaction;
  portal.undo_frame = session.block.BeginStatementFrame();
  scope.transaction.BeginStatement(portal.statement, options);
}

void RequirePlanAllowed(ActiveSession& session, const CachedPlan& plan) {
  if (session.data.database.GetEngine().IsReplica()) RequireReplicaCanRun(session, plan);
  RequireWritableIfModifying(session, plan);
  RequireEvaluationAllowed(session);
}

void StartExecution(ActiveSession& session, Portal& portal, std::shared_ptr<const CachedPlan> plan,
                    std::span<const Value> parameters) {
  RequirePlanAllowed(session, *plan);
  if (session.block.IsReadOnly()) PinCatalogIfListed(session, *plan);
  portal.plan = std::move(plan);
  portal.source = Portal::Source::kRows;
  portal.columns = portal.plan->columns;
  portal.returns_rows = portal.plan->plan.ReturnsRows();
  portal.command_tag = portal.plan->command_tag;
  portal.counts_rows = true;
  portal.GetWorkspace(session.IsLockHolder())
      .execution.emplace(portal.plan->plan, session.block.GetScope().context, parameters);
}

BindOptions GetInnerBindOptions(const Portal& portal) {
  if (portal.prepared != nullptr && portal.prepared->variables != nullptr)
    return {.variables = portal.prepared->variables};
  if (portal.prepared == nullptr || portal.prepared->parameter_types.empty()) return {};
  return {.allows_parameters = true, .parameter_types = portal.prepared->parameter_types};
}

}  // namespace tusker::sql
