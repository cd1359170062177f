// A buffer pool and a transaction engine in one writer, with a table, its index and the table's model.
#pragma once

#include <array>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "buffer/buffer_pool.h"
#include "compute/output_gate.h"
#include "tests/simulation/commit_history.h"
#include "tests/simulation/row_model.h"
#include "transaction/transaction.h"

namespace tusker::simulation {

struct DatabaseOptions {
  size_t row_count = 64;
  size_t key_padding_bytes = 0;  // Long keys make deep trees of few rows.
  size_t max_value_bytes = 2000;
  size_t pool_frame_count = 64;
  transaction::EngineOptions engine;
};

// What outlives the writers.
struct DatabaseRecord {
  struct Commit {
    RowWrites writes;
    transaction::TransactionId transaction_id = 0;
  };

  std::vector<Commit> commits{1};  // By CommitId.
  ValueId last_value = kNoRow;
  uint64_t last_ledger_number = 0;
  std::map<uint64_t, CommitId> ledger;  // Of every transaction that has appended a commit record.
  // These have reached a client.
  std::set<int64_t> sequence_values;
  std::set<transaction::TransactionId> transaction_ids;
};

// Each transaction that writes also inserts its number into the ledger tree, which shows a successor which
// commits have survived. The index has one entry for each row, whose key holds the row's value id.
class Database final : private volume::VolumeListener {
 public:
  static constexpr size_t kFramesPerChunk = 8;
  // An entry of the catalog tree with one counter column. The model has its value as the row after the last.
  static constexpr std::string_view kCounterKey = "counter";
  static constexpr int64_t kMaxCounterValue = 6;

  // `earlier_transaction_ids` are those that had reached a client when the writer started.
  Database(Writer& owner, const DatabaseOptions& database_options, CommitHistory& commit_history,
           DatabaseRecord& database_record, std::set<transaction::TransactionId> earlier_transaction_ids);

  // Finds the surviving commits, and compares every tree with them. Throws if storage is unreachable,
  // and may then be called again.
  void Recover(CommitId required);
  // No transaction may be open.
  void VerifyAfterPurge();
  // Drops the trees, after which the database is unusable, and requires that their pages become free.
  void VerifyNoPageLeaks();

  std::string MakeRowKey(size_t row_number) const;
  std::string MakeIndexKey(size_t row_number, ValueId value) const;
  static std::string MakeLedgerKey(uint64_t ledger_number);
  std::string MakeRow(ValueId value) const;
  static std::string MakeCounterRow(int64_t value);
  static int64_t ParseCounterRow(transaction::RowView row);
  // These verify every byte.
  size_t ParseRowKey(std::string_view key) const;
  ValueId ParseRow(transaction::RowView row) const;
  RowRead ParseIndexKey(std::string_view key) const;

  void StoreTreeIds(transaction::Transaction& transaction, transaction::TreeId new_index_tree) const;
  // Call it directly after Transaction::Commit.
  CommitId RecordCommit(uint64_t ledger_number, page::Lsn lsn, DatabaseRecord::Commit commit);
  size_t GetDurableDepth() const;
  // Holds output as the compute does. Returns false if the gate discards it, or the writer is fenced.
  bool WaitForRelease(compute::OutputGate gate);
  // Takes a session-level advisory lock in a transaction of its own, and holds the reply. Returns false if
  // the reply is discarded, after doing what the session layer then does. Throws like a statement.
  bool TryLockForSession(transaction::SessionState& session, uint64_t key);
  // Parks.
  void Resize(size_t frame_count);

  Writer& writer;
  const DatabaseOptions& options;
  CommitHistory& history;
  DatabaseRecord& record;
  buffer::BufferPool pool;
  std::unique_ptr<transaction::Engine> engine;
  transaction::TreeId table_tree = 0;
  transaction::TreeId index_tree = 0;
  transaction::TransactionId index_builder = transaction::kFrozenTransactionId;
  transaction::TreeId ledger_tree = 0;
  RowModel model;
  std::vector<CommitId> path;  // This writer's branch, by depth.
  // For each advisory lock, the depth of the last commit that held it.
  std::map<uint64_t, size_t> advisory_lock_depths;
  // The same for each row and RowLockMode.
  std::map<size_t, std::array<size_t, 4>> row_lock_depths;
  // For each row, the depths of the commits that deleted it, even if they then inserted the key again.
  std::map<size_t, std::vector<size_t>> delete_depths;
  std::map<size_t, bool> is_serializable_write;  // For the newest version of each row.

 private:
  void OnCommitPoint(page::Lsn /*commit_point*/) override { volume_changed_.NotifyAll(); }
  void OnQuorumState(volume::QuorumState /*state*/) override { volume_changed_.NotifyAll(); }
  void OnReadLease() override { volume_changed_.NotifyAll(); }

  void OpenTrees(transaction::SessionState& session);
  CommitId FindHead(transaction::Transaction& transaction);
  void VerifyRows(transaction::Transaction& transaction);
  void VerifyTransactionStatuses();

  io::ConditionVariable volume_changed_;
  const std::set<transaction::TransactionId> earlier_transaction_ids_;
};

// Runs `body` as one statement, with reruns and stackless lock waits, as the session layer does.
void RunStatement(transaction::Transaction& transaction, absl::FunctionRef<void()> body,
                  const transaction::StatementOptions& options = {});

}  // namespace tusker::simulation
