// A transaction whose every result is compared with the model when the output gate releases it.
#pragma once

#include <optional>
#include <vector>

#include "tests/simulation/database.h"

namespace tusker::simulation {

// The statements throw tusker::Error, after which RollBackToSavepoint or Abort must be called.
class CheckedTransaction {
 public:
  CheckedTransaction(Database& database, transaction::SessionState& session,
                     transaction::IsolationLevel level,
                     const transaction::StatementOptions& statement_options = {});

  ValueId Get(size_t row_number);
  void Scan(size_t first_row, size_t end_row, bool uses_index, transaction::ScanDirection direction = {},
            bool is_bulk = false);
  // Each row is updated, or deleted if `deletes`. One that does not exist is inserted.
  void Write(size_t first_row, size_t end_row, bool deletes = false);
  // Inserts the row without reading it first. Returns false for a duplicate key, which is an error in SQL.
  bool Insert(size_t row_number);
  // Updates or deletes the rows that a cursor finds.
  void ScanAndWrite(size_t first_row, size_t end_row, bool deletes);
  // Updates the first row that exists and is not locked.
  void ClaimRow(size_t first_row, size_t end_row);
  // Inserts with InsertSorted, up to the first row that exists.
  void Load(size_t first_row, size_t end_row);
  // Does nothing if the counter would pass a bound.
  void AddToCounter(int64_t amount, bool uses_escrow = true);
  void ReadCounter();
  // Creates a tree, fills it, reads it back, and drops it.
  void UseScratchTree(size_t row_count);
  // Replaces the index's tree, as REINDEX does.
  void RebuildIndex();
  // Later reads must see every commit of the earlier holders of a conflicting mode.
  void LockRow(size_t row_number, transaction::RowLockMode mode);
  // Later reads must see every commit of the lock's earlier holders.
  void LockAdvisory(uint64_t key);
  // For a lock that the session already holds.
  void RequireAdvisoryHoldersVisible(uint64_t key);
  void DrawSequenceValue();
  void ShowTransactionId();
  void CreateSavepoint();
  // Returns false if there is no savepoint.
  bool RollBackToSavepoint();

  void Commit();
  void Abort() { transaction_.Abort(); }
  // Parks until the results so far may reach the client, and checks them. Returns false if they are
  // discarded.
  bool ReleaseOutput();

 private:
  // A statement's results count only if it completes, and a rerun starts them again.
  struct Effects {
    RowWrites writes;
    RowWrites overwritten_values;  // What the first write of each row replaced.
    std::vector<size_t> deleted_rows;
    std::vector<uint64_t> advisory_locks;
    std::vector<std::pair<size_t, transaction::RowLockMode>> row_locks;
    transaction::TreeId new_index_tree = 0;
    int64_t counter_change = 0;
  };
  // Reads that one snapshot must explain.
  struct ReadGroup {
    size_t min_depth;
    std::vector<RowRead> reads;
    size_t delete_depth = 0;  // If nonzero, the delete at this depth also explains them, once it is durable.
  };

  void TraceStep(std::string_view description) const;
  void Execute(const std::string& description, absl::FunctionRef<void()> body);
  // Locks the table first, as SQL does.
  void ExecuteOnTable(const std::string& description, absl::FunctionRef<void()> body);
  transaction::TreeId GetIndexTree() const;
  void RaiseMinDepth(size_t depth);
  void RecordRead(size_t row_number, ValueId value, bool is_latest = false);
  ValueId LockAndRead(size_t row_number, transaction::RowLockMode mode);
  void WriteRow(size_t row_number, bool deletes);
  void RecordWrite(size_t row_number, ValueId old_value, ValueId value);
  void VerifySerialOrder();
  void VerifyOutput();

  Database& database_;
  transaction::Transaction transaction_;
  const transaction::StatementOptions statement_options_;
  const CommitId required_commit_;
  size_t min_depth_;
  Effects effects_;
  std::optional<std::pair<transaction::Savepoint, Effects>> savepoint_;
  std::vector<ReadGroup> read_groups_;  // The first is the transaction's snapshot.
  size_t statement_group_index_ = 0;
  std::vector<int64_t> held_sequence_values_;
  transaction::TransactionId held_id_ = 0;
  bool has_shown_id_ = false;
  std::optional<CommitId> commit_;
};

}  // namespace tusker::simulation
