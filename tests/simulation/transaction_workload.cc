#include "tests/simulation/transaction_workload.h"

#include <utility>

#include "common/fault_injection.h"
#include "tests/simulation/report.h"

namespace tusker::simulation {
namespace {

using transaction::IsolationLevel;
using transaction::RowLockMode;
using transaction::ScanDirection;

constexpr size_t kHotRowCount = 4;
constexpr uint64_t kSessionLockKey = 0;  // Transactions lock it too.
constexpr size_t kMinPoolFrameCount = 40;
constexpr size_t kMaxPoolFrameCount = 96;

void VerifyErrorIsExpected(const Error& error) {
  for (const SqlState expected :
       {sqlstate::kSerializationFailure, sqlstate::kDeadlockDetected, sqlstate::kLockNotAvailable,
        sqlstate::kQueryCanceled, sqlstate::kSystemError, sqlstate::kCrashShutdown,
        sqlstate::kUniqueViolation}) {
    if (error.sqlstate == expected) return;
  }
  ReportViolation("unexpected error: {}", error.message);
}

}  // namespace

TransactionWorkloadOptions DrawTransactionWorkloadOptions(Generator& generator) {
  return {
      .database = {.row_count = generator.DrawFrom<size_t>({8, 48, 160}),
                   .key_padding_bytes = generator.DrawFrom<size_t>({0, 0, 1500}),
                   .max_value_bytes = generator.DrawFrom<size_t>({50, 500, 3000}),
                   .pool_frame_count = generator.DrawFrom<size_t>({kMinPoolFrameCount, kMaxPoolFrameCount}),
                   .engine = {.max_parked_lock_waiters = generator.DrawFrom({0, 512}),
                              .max_memory_row_locks = generator.DrawFrom({1, 256}),
                              .recent_transaction_count = generator.DrawFrom({8, 256}),
                              .purge_delay_ns = generator.DrawFrom({1, 20}) * kMillisecond}},
      .client_count = generator.DrawFrom<size_t>({2, 4, 8}),
      .max_think_time_ns = generator.DrawFrom({2, 15, 15, 40, 40}) * kMillisecond};
}

bool TransactionWorkload::Recover(Writer& writer, CommitId required) {
  Database& database = databases_
                           .try_emplace(writer.index, writer, options_.database, history_, record_,
                                        earlier_transaction_ids_[writer.index])
                           .first->second;
  for (; !writer.IsFenced(); io::SleepFor(writer.options.monitor_interval_ns)) {
    try {
      database.Recover(required);
      return true;
    } catch (const Error& error) {
      VerifyErrorIsExpected(error);
    }
  }
  return false;
}

void TransactionWorkload::StartClients(Writer& writer) {
  Database& database = GetDatabase(writer);
  for (size_t index = 0; index < options_.client_count; ++index) {
    transaction::SessionState& session = sessions_.emplace_back(sessions_.size() + 1);
    writer.process.SpawnFiber([this, &database, &session] { RunClient(database, session); });
  }
  writer.process.SpawnFiber([this, &database] { RunResizer(database); });
}

void TransactionWorkload::VerifyCleanup(Writer& writer) {
  cluster_.GetScheduler().RunOnFiber(writer.process, [&] {
    GetDatabase(writer).VerifyAfterPurge();
    GetDatabase(writer).VerifyNoPageLeaks();
  });
}

void TransactionWorkload::RunResizer(Database& database) {
  Generator& generator = cluster_.GetGenerator();
  while (!database.writer.IsFenced()) {
    io::SleepFor(generator.DrawLogarithmic(4 * kMillisecond, 128 * kMillisecond));
    const size_t frame_count = generator.DrawOneIn(2)
                                   ? kMinPoolFrameCount
                                   : generator.DrawUniform(kMinPoolFrameCount, kMaxPoolFrameCount);
    database.writer.volume->SetLogBufferLimit(generator.DrawLogarithmic(8 * kKiB, kMiB));
    database.Resize(frame_count / Database::kFramesPerChunk * Database::kFramesPerChunk);
  }
}

void TransactionWorkload::RunClient(Database& database, transaction::SessionState& session) {
  Generator& generator = cluster_.GetGenerator();
  Process& process = database.writer.process;
  while (!database.writer.IsFenced()) {
    // Clients wake at multiples of one interval, so that their transactions overlap.
    const int64_t interval_ns = options_.max_think_time_ns;
    io::SleepFor(interval_ns - io::GetMonotonicNs() % interval_ns +
                 generator.DrawLogarithmic(10 * kMicrosecond, interval_ns / 4));
    if (is_suspended_) continue;

    io::TimerId cancel_timer;
    session.ClearInterruption();
    const bool has_session_lock = generator.DrawOneIn(8) && LockWithRetries(database, session);
    if (generator.DrawOneIn(8)) {
      cancel_timer = process.RunAfter(generator.DrawLogarithmic(10 * kMicrosecond, 10 * kMillisecond), [&] {
        database.engine->Interrupt(session, transaction::Interruption::kCancel);
      });
    }
    const IsolationLevel level = generator.DrawOneIn(4)   ? IsolationLevel::kReadCommitted
                                 : generator.DrawOneIn(2) ? IsolationLevel::kSerializable
                                                          : IsolationLevel::kSnapshot;
    CheckedTransaction transaction(database, session, level,
                                   {.lock_timeout_ns = generator.DrawFrom({0, 0, 0, 2}) * kMillisecond,
                                    .is_rerunnable = !generator.DrawOneIn(8)});
    bool is_released = true;
    try {
      if (has_session_lock) {
        transaction.RequireAdvisoryHoldersVisible(kSessionLockKey);
        transaction.Get(0);
        is_released = transaction.ReleaseOutput();
      }
      is_released = is_released && RunTransaction(transaction, session);
    } catch (const Error& error) {
      VerifyErrorIsExpected(error);
    }
    transaction.Abort();
    if (!is_released || !transaction.ReleaseOutput())
      session.ResetDependencyLsn(database.writer.volume->GetCommitPoint());
    database.engine->ReleaseSessionLocks(session);
    process.CancelTimer(cancel_timer);
  }
}

bool TransactionWorkload::LockWithRetries(Database& database, transaction::SessionState& session) {
  try {
    while (!database.writer.IsFenced() && !is_suspended_) {
      if (database.TryLockForSession(session, kSessionLockKey)) return true;
      io::SleepFor(options_.max_think_time_ns);
    }
  } catch (const Error& error) {
    VerifyErrorIsExpected(error);
  }
  return false;
}

// Returns false if output was discarded.
bool TransactionWorkload::RunTransaction(CheckedTransaction& transaction,
                                         transaction::SessionState& session) {
  Generator& generator = cluster_.GetGenerator();
  if (record_.commits.size() == 1 && !generator.DrawOneIn(8)) {
    transaction.Load(0, options_.database.row_count);
    // The first load after the faults still goes on to random statements, which may abandon it.
    if (is_commit_expected_ && std::exchange(has_loaded_after_faults_, true)) {
      transaction.Commit();
      return true;
    }
  }
  const bool is_read_only = generator.DrawOneIn(4);
  const bool is_interactive = generator.DrawOneIn(2);
  for (int64_t count = generator.DrawUniform(1, 6); count > 0; --count) {
    try {
      RunRandomStatement(transaction, is_read_only);
    } catch (const Error& error) {
      VerifyErrorIsExpected(error);
      session.ClearInterruption();
      if (!transaction.RollBackToSavepoint()) throw;
      CountRarePath("simulator.continued_after_error");
    }
    if (!is_interactive) continue;
    if (!transaction.ReleaseOutput()) return false;
    io::SleepFor(generator.DrawLogarithmic(
        10 * kMicrosecond, is_read_only ? 4 * options_.max_think_time_ns : options_.max_think_time_ns / 4));
  }
  if (!generator.DrawOneIn(8)) transaction.Commit();
  return true;
}

// Learns something in a savepoint, gives others time to change it, and then provokes a snapshot advance.
void TransactionWorkload::ReadAroundSavepoint(CheckedTransaction& transaction) {
  Generator& generator = cluster_.GetGenerator();
  transaction.CreateSavepoint();
  if (generator.DrawOneIn(2)) {
    transaction.Scan(0, kHotRowCount, /*uses_index=*/true);
  } else {
    transaction.Insert(generator.DrawIndex(kHotRowCount));
  }
  transaction.RollBackToSavepoint();
  io::SleepFor(generator.DrawUniform(0, 2 * options_.max_think_time_ns));
  transaction.LockRow(generator.DrawIndex(kHotRowCount), RowLockMode::kShare);
  transaction.Scan(0, kHotRowCount, /*uses_index=*/false);
}

void TransactionWorkload::RunRandomStatement(CheckedTransaction& transaction, bool is_read_only) {
  Generator& generator = cluster_.GetGenerator();
  const size_t row_count = options_.database.row_count;
  const size_t row_number = generator.DrawIndex(generator.DrawOneIn(2) ? row_count : kHotRowCount);
  const size_t end_row = std::min<size_t>(row_count, row_number + generator.DrawLogarithmic(2, 32));
  const auto direction = generator.DrawFrom({ScanDirection::kForward, ScanDirection::kBackward});
  switch (generator.DrawIndex(is_read_only ? 4 : 33)) {
    case 0:
    case 1:
      transaction.Get(row_number);
      return;
    case 2:
      return transaction.Scan(row_number, end_row, /*uses_index=*/false, direction, generator.DrawOneIn(4));
    case 3:
      return transaction.Scan(row_number, end_row, /*uses_index=*/true, direction);
    case 4:
      return transaction.Write(row_number, end_row, generator.DrawOneIn(3));
    case 5:
      return transaction.LockRow(row_number, generator.DrawFrom({RowLockMode::kKeyShare, RowLockMode::kShare,
                                                                 RowLockMode::kUpdate}));
    case 6:
    case 7:
      transaction.LockAdvisory(generator.DrawIndex(2));
      return transaction.Scan(0, kHotRowCount, /*uses_index=*/false);
    case 8:
      return transaction.DrawSequenceValue();
    case 9:
      return transaction.ShowTransactionId();
    case 10:
      transaction.CreateSavepoint();
      transaction.Write(row_number, row_number + 1);
      if (generator.DrawOneIn(2)) transaction.RollBackToSavepoint();
      return;
    case 11:
      return generator.DrawOneIn(2) ? transaction.Load(row_number, end_row)
                                    : transaction.UseScratchTree(end_row - row_number);
    case 12:
      transaction.RollBackToSavepoint();
      return;
    case 13:
    case 14:
      return transaction.ScanAndWrite(row_number, end_row, generator.DrawOneIn(3));
    case 15:
      return transaction.ClaimRow(row_number, end_row);
    case 16:
      return transaction.CreateSavepoint();
    case 17:
      if (!transaction.Insert(row_number)) ThrowError(sqlstate::kUniqueViolation, "duplicate key");
      return;
    case 18:
      return transaction.RebuildIndex();
    case 19:
      return ReadAroundSavepoint(transaction);
    case 20:
      transaction.LockRow(row_number, RowLockMode::kUpdate);
      return transaction.Write(row_number, row_number + 1);
    case 21:
    case 22:
    case 23: {
      const bool uses_escrow = !generator.DrawOneIn(8);
      return transaction.AddToCounter(generator.DrawUniform(-3, 3), uses_escrow);
    }
    case 24:
      return transaction.ReadCounter();
    default:
      return transaction.Write(row_number, row_number + 1, generator.DrawOneIn(4));
  }
}

}  // namespace tusker::simulation
