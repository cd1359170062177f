// Directed schedules for the buffer pool, the transactions and the output gate.
#include "tests/simulation/report.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/script.h"
#include "tests/simulation/transaction_workload.h"
#include "volume/read/read_link.h"

namespace tusker::simulation {
namespace {

constexpr size_t kRowCount = 400;  // About twice the pool.
constexpr size_t kPoolFrameCount = 48;
constexpr auto kSnapshot = transaction::IsolationLevel::kSnapshot;

ClusterOptions MakeOptions() {
  ClusterOptions options = MakeSmallClusterOptions();
  options.writer.node_timeout_ns = 5 * kSecond;  // A connection outlives the delays below.
  options.writer.log_chunk_bytes = 16 * kKiB;
  return options;
}

// Starts with an open writer and a loaded table. Each schedule runs on a fiber of the writer.
class EngineScript {
 public:
  explicit EngineScript(uint64_t seed)
      : cluster_(Cluster::Start(seed, MakeOptions())),
        workload_(*new TransactionWorkload(cluster_, {.database = {.row_count = kRowCount,
                                                                   .max_value_bytes = 3000,
                                                                   .pool_frame_count = kPoolFrameCount}})),
        script_(cluster_, workload_),
        writer_(script_.OpenWriter("ABCDEF")),
        database_(workload_.GetDatabase(writer_)) {}

  void Run(void (EngineScript::*schedule)()) {
    cluster_.GetScheduler().RunOnFiber(writer_.process, [&] {
      CommitTransaction([](CheckedTransaction& transaction) { transaction.Load(0, kRowCount); });
      (this->*schedule)();
    });
    script_.Finish();
  }

  void EvictWithoutQuorum() {
    database_.engine->WaitForPurge();
    script_.SetReachable(writer_, "ABC");
    CheckedTransaction transaction(database_, sessions_[0], kSnapshot);
    transaction.Write(0, 1);
    // Each page is used repeatedly, so that it ranks above the changed ones.
    for (size_t index = 0; index < 8 * kRowCount; ++index)
      transaction.Get(kRowCount / 8 + index / 2 % (kRowCount * 7 / 8));
    transaction.Get(0);
  }

  // Replies with old pages are held while those pages are changed and evicted, and arrive during a shrink.
  void DeliverOldPagesDuringShrink() {
    SetRepliesBlocked(true);
    CommitTransaction([](CheckedTransaction& transaction) { transaction.Write(0, kRowCount / 4); });
    CommitTransaction(
        [](CheckedTransaction& transaction) { transaction.Scan(kRowCount / 4, kRowCount, false); });
    database_.Resize(2 * kPoolFrameCount);
    CommitTransaction(
        [](CheckedTransaction& transaction) { transaction.Scan(kRowCount / 4, kRowCount, false); });
    const int64_t earlier_count = GetRarePathCount("late_page_reply_discarded");
    SetRepliesBlocked(false);
    for (size_t frame_count = 2 * kPoolFrameCount; frame_count >= kPoolFrameCount;
         frame_count -= Database::kFramesPerChunk) {
      database_.Resize(frame_count);
      io::SleepFor(kMillisecond);
    }
    if (GetRarePathCount("late_page_reply_discarded") == earlier_count)
      FailRun("no old reply arrived during the shrink");
    CommitTransaction([](CheckedTransaction& transaction) { transaction.Scan(0, kRowCount, false); });
  }

  // The commit stays invisible to a snapshot, and a session that takes the row over gets no answer.
  void CancelCommitWithoutQuorum() {
    script_.SetReachable(writer_, "ABC");
    CheckedTransaction update(database_, sessions_[0], kSnapshot);
    update.Write(0, 1);
    update.Commit();
    database_.engine->Interrupt(sessions_[0], transaction::Interruption::kCancel);
    update.Abort();

    CheckedTransaction read(database_, sessions_[1], kSnapshot);
    read.Get(0);
    if (!read.ReleaseOutput()) FailRun("a read was not answered with three nodes up");
    CheckedTransaction takeover(database_, sessions_[2], kSnapshot);
    takeover.LockRow(0, transaction::RowLockMode::kUpdate);
    if (takeover.ReleaseOutput() || update.ReleaseOutput())
      ReportViolation("output was released without a quorum");

    script_.SetReachable(writer_, "ABCDEF");
    writer_.volume->WaitForCommitPoint(sessions_[0].GetDependencyLsn(), io::kNoDeadline);
    if (!update.ReleaseOutput()) FailRun("the commit did not complete after the quorum returned");
  }

  void TakeLockAfterSnapshot() {
    CheckedTransaction late(database_, sessions_[1], kSnapshot);
    late.Get(1);
    CommitTransaction([](CheckedTransaction& transaction) {
      transaction.LockAdvisory(0);
      transaction.Write(0, 1);
    });
    late.LockAdvisory(0);
    late.Get(0);
    late.ReleaseOutput();
  }

  void WriteAfterChangedRead() {
    CheckedTransaction late(database_, sessions_[1], kSnapshot);
    late.Get(0);
    CommitTransaction([](CheckedTransaction& transaction) { transaction.Write(0, 2); });
    WriteSecondRowAndRead(late);
  }

  void WriteAfterReadOfRebuiltIndex() {
    CheckedTransaction late(database_, sessions_[1], kSnapshot);
    late.CreateSavepoint();
    late.Scan(0, 1, /*uses_index=*/true);
    late.RollBackToSavepoint();
    CommitTransaction([](CheckedTransaction& transaction) { transaction.RebuildIndex(); });
    CommitTransaction([](CheckedTransaction& transaction) { transaction.Write(0, 2); });
    WriteSecondRowAndRead(late);
  }

  void WriteAfterCaughtDuplicate() {
    CheckedTransaction late(database_, sessions_[1], kSnapshot);
    late.CreateSavepoint();
    if (late.Insert(0)) ReportViolation("duplicate key: row 0 was inserted again");
    late.RollBackToSavepoint();
    CommitTransaction([](CheckedTransaction& transaction) { transaction.Write(0, 2, /*deletes=*/true); });
    WriteSecondRowAndRead(late);
  }

  void ShareKeyAfterUpdateLock() {
    CheckedTransaction late(database_, sessions_[1], kSnapshot);
    late.Get(1);
    CommitTransaction([](CheckedTransaction& transaction) {
      transaction.LockRow(0, transaction::RowLockMode::kUpdate);
      transaction.Write(0, 1);
    });
    late.LockRow(0, transaction::RowLockMode::kKeyShare);
    late.ReleaseOutput();
  }

  void RetrySessionLockWithoutQuorum() {
    CheckedTransaction holder(database_, sessions_[0], kSnapshot);
    holder.LockAdvisory(0);
    holder.Write(0, 1);
    script_.SetReachable(writer_, "ABC");
    holder.Commit();
    if (database_.TryLockForSession(sessions_[1], 0) || database_.TryLockForSession(sessions_[1], 0)) {
      CheckedTransaction read(database_, sessions_[1], kSnapshot);
      read.RequireAdvisoryHoldersVisible(0);
      read.Get(0);
      read.ReleaseOutput();
    }
    script_.SetReachable(writer_, "ABCDEF");
  }

  void IncrementPastPendingIncrement() {
    CheckedTransaction first(database_, sessions_[1], kSnapshot);
    first.AddToCounter(Database::kMaxCounterValue - 1);
    CheckedTransaction second(database_, sessions_[2], kSnapshot, {.lock_timeout_ns = kMillisecond});
    second.AddToCounter(1);
    try {
      second.AddToCounter(1);
    } catch (const Error& error) {
      if (error.sqlstate != sqlstate::kLockNotAvailable) throw;
    }
    second.Commit();
    first.Commit();
    first.ReleaseOutput();
  }

  void CommitWriteSkew() {
    CheckedTransaction first(database_, sessions_[1], transaction::IsolationLevel::kSerializable);
    CheckedTransaction second(database_, sessions_[2], transaction::IsolationLevel::kSerializable);
    first.Get(0);
    second.Get(1);
    first.Write(1, 2);
    second.Write(0, 1);
    first.Commit();
    try {
      second.Commit();
    } catch (const Error& error) {
      if (error.sqlstate != sqlstate::kSerializationFailure) throw;
    }
    first.ReleaseOutput();
  }

 private:
  // The write needs a snapshot advance, which must fail if it would change what was read of the first row.
  static void WriteSecondRowAndRead(CheckedTransaction& transaction) {
    try {
      transaction.Write(1, 2);
      transaction.Get(0);
    } catch (const Error& error) {
      if (error.sqlstate != sqlstate::kSerializationFailure) throw;
    }
    transaction.ReleaseOutput();
  }

  void CommitTransaction(absl::FunctionRef<void(CheckedTransaction&)> body) {
    CheckedTransaction transaction(database_, sessions_[0], kSnapshot);
    body(transaction);
    transaction.Commit();
    if (!transaction.ReleaseOutput())
      FailRun("a commit was not acknowledged\n{}", cluster_.DescribeProcesses());
  }

  // Of the two nodes that the reads of the first partition try first.
  void SetRepliesBlocked(bool is_blocked) {
    std::string names = "ABCDEF";
    std::ranges::sort(names, std::greater(), [&](char name) {
      return volume::ReadTarget(cluster_.GetNode(name).member).GetRoutingRank(0);
    });
    for (const char name : names.substr(0, 2))
      cluster_.GetNetwork().SetBlocked(cluster_.GetNode(name).host, writer_.host, is_blocked);
  }

  Cluster& cluster_;
  TransactionWorkload& workload_;
  Script script_;
  Writer& writer_;
  Database& database_;
  std::array<transaction::SessionState, 3> sessions_{
      transaction::SessionState(1), transaction::SessionState(2), transaction::SessionState(3)};
};

RunBody MakeBody(void (EngineScript::*schedule)()) {
  return [=](uint64_t seed) { EngineScript(seed).Run(schedule); };
}

}  // namespace

std::vector<Scenario> ListEngineScenarios() {
  return {{"evict_without_quorum", "evict_above_commit_point", MakeBody(&EngineScript::EvictWithoutQuorum)},
          {"deliver_old_pages_during_shrink", "", MakeBody(&EngineScript::DeliverOldPagesDuringShrink)},
          {"cancel_commit_without_quorum", "reply_before_durable",
           MakeBody(&EngineScript::CancelCommitWithoutQuorum)},
          {"take_lock_after_snapshot", "ignore_lock_stamps", MakeBody(&EngineScript::TakeLockAfterSnapshot)},
          {"write_after_changed_read", "advance_without_read_check",
           MakeBody(&EngineScript::WriteAfterChangedRead)},
          {"write_after_read_of_rebuilt_index", "advance_past_retired_tree",
           MakeBody(&EngineScript::WriteAfterReadOfRebuiltIndex)},
          {"write_after_caught_duplicate", "duplicate_is_no_read",
           MakeBody(&EngineScript::WriteAfterCaughtDuplicate)},
          {"share_key_after_update_lock", "version_omits_update_lock",
           MakeBody(&EngineScript::ShareKeyAfterUpdateLock)},
          {"retry_session_lock_without_quorum", "keep_discarded_session_lock",
           MakeBody(&EngineScript::RetrySessionLockWithoutQuorum)},
          {"commit_write_skew", "commit_without_validation", MakeBody(&EngineScript::CommitWriteSkew)},
          {"increment_past_pending_increment", "increment_without_escrow",
           MakeBody(&EngineScript::IncrementPastPendingIncrement)}};
}

}  // namespace tusker::simulation
