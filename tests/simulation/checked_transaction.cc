#include "tests/simulation/checked_transaction.h"

#include <algorithm>

#include "common/check.h"
#include "common/fault_injection.h"
#include "tests/simulation/report.h"
#include "transaction/cursor.h"
#include "transaction/increment.h"
#include "transaction/lock/lock_request.h"

namespace tusker::simulation {
namespace {

using transaction::IsolationLevel;
using transaction::RowBuffer;
using transaction::RowLockMode;
using transaction::RowStatus;
using transaction::RowView;

constexpr transaction::SequenceId kSequenceId = 1;
constexpr uint32_t kTableId = 1;

// New values for consecutive rows.
struct SortedRows {
  SortedRows(Database& database, size_t first_row, size_t end_row) {
    for (size_t row_number = first_row; row_number < end_row; ++row_number) {
      values.push_back(++database.record.last_value);
      const std::string& key = bytes.emplace_back(database.MakeRowKey(row_number));
      entries.push_back({key, RowView(bytes.emplace_back(database.MakeRow(values.back())))});
    }
  }

  std::vector<ValueId> values;
  std::deque<std::string> bytes;
  std::vector<transaction::Entry> entries;
};

}  // namespace

CheckedTransaction::CheckedTransaction(Database& database, transaction::SessionState& session,
                                       IsolationLevel level,
                                       const transaction::StatementOptions& statement_options)
    : database_(database),
      transaction_(*database.engine, session, level),
      statement_options_(statement_options),
      required_commit_(database.history.GetAcknowledged()),
      min_depth_(database.history.GetDepth(required_commit_)),
      read_groups_{{min_depth_}} {
  TraceStep(level == IsolationLevel::kSnapshot       ? "begin"
            : level == IsolationLevel::kSerializable ? "begin serializable"
                                                     : "begin read committed");
}

void CheckedTransaction::TraceStep(std::string_view description) const {
  Trace("session {}: {}", transaction_.GetSession().GetSessionId(), description);
}

void CheckedTransaction::Execute(const std::string& description, absl::FunctionRef<void()> body) {
  min_depth_ = read_groups_[0].min_depth;
  const Effects earlier_effects = effects_;
  const size_t earlier_group_count = read_groups_.size();
  const size_t earlier_read_count = read_groups_[0].reads.size();
  const auto discard_results = [&] {
    effects_ = earlier_effects;
    read_groups_.resize(earlier_group_count);
    read_groups_[0].reads.resize(earlier_read_count);
  };
  try {
    RunStatement(
        transaction_,
        [&] {
          TraceStep(description);
          discard_results();
          if (transaction_.GetIsolationLevel() == IsolationLevel::kReadCommitted) {
            statement_group_index_ = read_groups_.size();
            read_groups_.push_back({min_depth_});
          }
          body();
        },
        statement_options_);
  } catch (const Error& error) {
    TraceStep(error.message);
    discard_results();
    throw;
  }
}

void CheckedTransaction::ExecuteOnTable(const std::string& description, absl::FunctionRef<void()> body) {
  Execute(description, [&] {
    transaction_.LockTable(kTableId, transaction::TableLockMode::kRowExclusive);
    body();
  });
}

transaction::TreeId CheckedTransaction::GetIndexTree() const {
  return effects_.new_index_tree != 0 ? effects_.new_index_tree : database_.index_tree;
}

// Under READ COMMITTED, it applies from the next statement on.
void CheckedTransaction::RaiseMinDepth(size_t depth) {
  read_groups_[0].min_depth = std::max(read_groups_[0].min_depth, depth);
}

void CheckedTransaction::RecordRead(size_t row_number, ValueId value, bool is_latest) {
  if (const auto write = effects_.writes.find(row_number); write != effects_.writes.end()) {
    if (value == kAnyRow ? write->second == kNoRow : write->second != value)
      ReportViolation("own write not read: row {} has value {}, but {} is expected", row_number, value,
                      write->second);
  } else if (is_latest) {
    read_groups_.push_back({min_depth_, {{row_number, value}}});
  } else {
    read_groups_[statement_group_index_].reads.push_back({row_number, value});
  }
}

ValueId CheckedTransaction::Get(size_t row_number) {
  ValueId value = kNoRow;
  ExecuteOnTable(fmt::format("get {}", row_number), [&] {
    RowBuffer row;
    const bool exists = transaction_.Get(database_.table_tree, database_.MakeRowKey(row_number), row);
    value = exists ? database_.ParseRow(row.GetRow()) : kNoRow;
    RecordRead(row_number, value);
  });
  return value;
}

void CheckedTransaction::Scan(size_t first_row, size_t end_row, bool uses_index,
                              transaction::ScanDirection direction, bool is_bulk) {
  const std::string lower =
      uses_index ? database_.MakeIndexKey(first_row, kNoRow) : database_.MakeRowKey(first_row);
  const std::string upper =
      uses_index ? database_.MakeIndexKey(end_row, kNoRow) : database_.MakeRowKey(end_row);
  ExecuteOnTable(fmt::format("scan {} to {}", first_row, end_row), [&] {
    if (uses_index) transaction_.RequireVisible(database_.index_builder);
    std::vector<RowRead> rows;
    transaction::Cursor cursor;
    cursor.Open(transaction_, uses_index ? GetIndexTree() : database_.table_tree, {lower, upper},
                {.is_bulk = is_bulk}, direction);
    while (cursor.Next()) {
      rows.push_back(
          uses_index ? database_.ParseIndexKey(cursor.GetKey())
                     : RowRead{database_.ParseRowKey(cursor.GetKey()), database_.ParseRow(cursor.GetRow())});
    }
    if (direction == transaction::ScanDirection::kBackward) std::reverse(rows.begin(), rows.end());
    auto row = rows.begin();
    for (size_t row_number = first_row; row_number < end_row; ++row_number)
      RecordRead(row_number, row != rows.end() && row->row_number == row_number ? row++->value : kNoRow);
    if (row != rows.end())
      ReportViolation("wrong scan: row {} with value {} is repeated or out of order (uses_index {})",
                      row->row_number, row->value, uses_index);
  });
}

ValueId CheckedTransaction::LockAndRead(size_t row_number, RowLockMode mode) {
  RowBuffer row;
  const RowStatus status =
      transaction_.LockRow(database_.table_tree, database_.MakeRowKey(row_number), {mode}, &row);
  const ValueId value = status != RowStatus::kNotFound ? database_.ParseRow(row.GetRow()) : kNoRow;
  const bool is_read_committed = transaction_.GetIsolationLevel() == IsolationLevel::kReadCommitted;
  // As in PostgreSQL, READ COMMITTED does not follow a deleted row to a new one with the same key. A row that
  // was already absent needs no later delete to explain it.
  if (is_read_committed && value == kNoRow && !effects_.writes.contains(row_number) &&
      database_.model.GetValue(row_number, min_depth_) != kNoRow) {
    const std::vector<size_t>& depths = database_.delete_depths[row_number];
    if (const auto depth = std::upper_bound(depths.begin(), depths.end(), min_depth_);
        depth != depths.end()) {
      read_groups_.push_back({min_depth_, {{row_number, kNoRow}}, *depth});
      return kNoRow;
    }
  }
  if (value != kNoRow) {
    effects_.row_locks.emplace_back(row_number, mode);
    const auto& depths = database_.row_lock_depths[row_number];
    for (size_t other_mode = 0; other_mode < depths.size(); ++other_mode) {
      if (DoModesConflict(transaction::LockKind::kRow, static_cast<uint8_t>(mode), other_mode))
        RaiseMinDepth(depths[other_mode]);
    }
  }
  RecordRead(row_number, value, is_read_committed);
  return value;
}

void CheckedTransaction::WriteRow(size_t row_number, bool deletes) {
  const std::string key = database_.MakeRowKey(row_number);
  const ValueId old_value =
      LockAndRead(row_number, deletes ? RowLockMode::kUpdate : RowLockMode::kNoKeyUpdate);
  const bool exists = old_value != kNoRow;
  RowBuffer row;
  const ValueId value = exists && deletes ? kNoRow : ++database_.record.last_value;
  const std::string bytes = database_.MakeRow(value);
  if (value == kNoRow) {
    transaction_.Delete(database_.table_tree, key);
    effects_.deleted_rows.push_back(row_number);
  } else if (exists) {
    transaction_.Update(database_.table_tree, key, RowView(bytes));
  } else if (!transaction_.Insert(database_.table_tree, key, RowView(bytes), &row)) {
    return RecordRead(row_number, database_.ParseRow(row.GetRow()), true);
  }
  RecordWrite(row_number, old_value, value);
}

void CheckedTransaction::RecordWrite(size_t row_number, ValueId old_value, ValueId value) {
  if (old_value != kNoRow) transaction_.Erase(GetIndexTree(), database_.MakeIndexKey(row_number, old_value));
  if (value != kNoRow) transaction_.Put(GetIndexTree(), database_.MakeIndexKey(row_number, value), {});
  effects_.overwritten_values.try_emplace(row_number, old_value);
  effects_.writes[row_number] = value;
}

void CheckedTransaction::Write(size_t first_row, size_t end_row, bool deletes) {
  ExecuteOnTable(fmt::format("write {} to {}", first_row, end_row), [&] {
    for (size_t row_number = first_row; row_number < end_row; ++row_number) WriteRow(row_number, deletes);
  });
}

bool CheckedTransaction::Insert(size_t row_number) {
  bool is_inserted = false;
  ExecuteOnTable(fmt::format("insert {}", row_number), [&] {
    const ValueId value = ++database_.record.last_value;
    is_inserted = transaction_.Insert(database_.table_tree, database_.MakeRowKey(row_number),
                                      RowView(database_.MakeRow(value)));
    // An error that ends the transaction may report a row that is newer than the snapshot.
    RecordRead(
        row_number, is_inserted ? kNoRow : kAnyRow,
        transaction_.GetIsolationLevel() == IsolationLevel::kReadCommitted || (!is_inserted && !savepoint_));
    if (is_inserted) RecordWrite(row_number, kNoRow, value);
  });
  return is_inserted;
}

void CheckedTransaction::ScanAndWrite(size_t first_row, size_t end_row, bool deletes) {
  ExecuteOnTable(fmt::format("scan and write {} to {}", first_row, end_row), [&] {
    transaction::Cursor cursor;
    cursor.Open(transaction_, database_.table_tree,
                {database_.MakeRowKey(first_row), database_.MakeRowKey(end_row)});
    size_t row_number = first_row;
    for (; cursor.Next(); ++row_number) {
      while (row_number < database_.ParseRowKey(cursor.GetKey())) RecordRead(row_number++, kNoRow);
      RecordRead(row_number, database_.ParseRow(cursor.GetRow()));
      WriteRow(row_number, deletes);
    }
    while (row_number < end_row) RecordRead(row_number++, kNoRow);
  });
}

void CheckedTransaction::ClaimRow(size_t first_row, size_t end_row) {
  ExecuteOnTable(fmt::format("claim one of {} to {}", first_row, end_row), [&] {
    transaction::Cursor cursor;
    cursor.Open(transaction_, database_.table_tree,
                {database_.MakeRowKey(first_row), database_.MakeRowKey(end_row)}, {.is_skip_locked = true});
    while (cursor.Next()) {
      const RowStatus status = transaction_.LockRow(database_.table_tree, cursor.GetKey(),
                                                    {RowLockMode::kUpdate, transaction::WaitPolicy::kSkip});
      if (status != RowStatus::kBusy && status != RowStatus::kNotFound)
        return WriteRow(database_.ParseRowKey(cursor.GetKey()), /*deletes=*/false);
    }
  });
}

void CheckedTransaction::Load(size_t first_row, size_t end_row) {
  ExecuteOnTable(fmt::format("load {} to {}", first_row, end_row), [&] {
    const SortedRows rows(database_, first_row, end_row);
    const size_t inserted_count = transaction_.InsertSorted(database_.table_tree, rows.entries);
    for (size_t index = 0; index < inserted_count; ++index)
      RecordWrite(first_row + index, kNoRow, rows.values[index]);
  });
}

void CheckedTransaction::AddToCounter(int64_t amount, bool uses_escrow) {
  const transaction::TreeId tree = database_.engine->GetCatalogTree();
  const auto evaluate = [&](RowView row, transaction::CounterAmounts& changes) {
    changes.push_back({0, amount});
    const int64_t value = Database::ParseCounterRow(row) + amount;
    return value >= 0 && value <= Database::kMaxCounterValue;
  };
  Execute(fmt::format("add {} to the counter", amount), [&] {
    if (!uses_escrow ||
        !transaction::RowIncrement(transaction_, tree, Database::kCounterKey, /*counter_columns=*/1, evaluate)
             .TryReserve()) {
      RowBuffer row;
      transaction_.LockRow(tree, Database::kCounterKey, {}, &row);
      if (transaction::CounterAmounts changes; !evaluate(row.GetRow(), changes)) return;
      transaction_.Update(
          tree, Database::kCounterKey,
          RowView(Database::MakeCounterRow(Database::ParseCounterRow(row.GetRow()) + amount)));
    }
    effects_.counter_change += amount;
  });
}

void CheckedTransaction::ReadCounter() {
  Execute("read the counter", [&] {
    RowBuffer row;
    transaction_.Get(database_.engine->GetCatalogTree(), Database::kCounterKey, row);
    RecordRead(database_.options.row_count,
               Database::ParseCounterRow(row.GetRow()) - effects_.counter_change);
  });
}

void CheckedTransaction::UseScratchTree(size_t row_count) {
  const SortedRows rows(database_, 0, row_count);
  transaction::TreeId tree = 0;
  Execute("create tree", [&] {
    tree = transaction_.CreateTree();
    transaction_.InsertSorted(tree, rows.entries);
  });
  Execute("scan tree", [&] {
    std::vector<ValueId> values;
    transaction::Cursor cursor;
    for (cursor.Open(transaction_, tree, {}); cursor.Next();)
      values.push_back(database_.ParseRow(cursor.GetRow()));
    if (values != rows.values)
      ReportViolation("own write not read: a new tree has {} of {} rows", values.size(), row_count);
  });
  Execute("drop tree", [&] { transaction_.DropTree(tree); });
}

void CheckedTransaction::RebuildIndex() {
  Execute("rebuild the index", [&] {
    transaction_.LockTable(kTableId, transaction::TableLockMode::kAccessExclusive);
    transaction_.RequireTableWritersVisible(kTableId, database_.table_tree);
    transaction_.DropTree(GetIndexTree());
    effects_.new_index_tree = transaction_.CreateTree();
    transaction::Cursor cursor;
    cursor.Open(transaction_, database_.table_tree, {}, {.view = transaction::ReadView::kLatest});
    while (cursor.Next()) {
      transaction_.Put(
          GetIndexTree(),
          database_.MakeIndexKey(database_.ParseRowKey(cursor.GetKey()), database_.ParseRow(cursor.GetRow())),
          {});
    }
    database_.StoreTreeIds(transaction_, GetIndexTree());
  });
}

void CheckedTransaction::LockRow(size_t row_number, RowLockMode mode) {
  ExecuteOnTable(fmt::format("lock {}", row_number), [&] { LockAndRead(row_number, mode); });
}

void CheckedTransaction::LockAdvisory(uint64_t key) {
  Execute(fmt::format("lock advisory {}", key), [&] { transaction_.LockAdvisory({key}); });
  RequireAdvisoryHoldersVisible(key);
}

void CheckedTransaction::RequireAdvisoryHoldersVisible(uint64_t key) {
  effects_.advisory_locks.push_back(key);
  RaiseMinDepth(database_.advisory_lock_depths[key]);
}

void CheckedTransaction::DrawSequenceValue() {
  held_sequence_values_.push_back(
      database_.engine->GetNextSequenceValue(transaction_.GetSession(), kSequenceId).value_or(0));
}

void CheckedTransaction::ShowTransactionId() {
  if (std::exchange(has_shown_id_, true)) return;
  Execute("show id", [&] { held_id_ = transaction_.GetOrAssignId(); });
}

void CheckedTransaction::CreateSavepoint() { savepoint_.emplace(transaction_.CreateSavepoint(), effects_); }

bool CheckedTransaction::RollBackToSavepoint() {
  if (!savepoint_.has_value()) return false;
  TraceStep("roll back to the savepoint");
  transaction_.RollbackToSavepoint(savepoint_->first);
  effects_ = savepoint_->second;
  return true;
}

void CheckedTransaction::Commit() {
  const uint64_t ledger_number = ++database_.record.last_ledger_number;
  if (transaction_.GetIdIfAssigned() != 0) {
    Execute("insert into the ledger", [&] {
      if (!transaction_.Insert(database_.ledger_tree, Database::MakeLedgerKey(ledger_number), {}))
        ReportViolation("wrong row: ledger number {} already exists", ledger_number);
    });
  }
  const transaction::TransactionId id = transaction_.GetIdIfAssigned();
  const page::Lsn lsn = transaction_.Commit();
  if (lsn == 0) return;
  // The model's order is the log's only if Commit does not park after its append.
  TUSKER_CHECK(lsn == database_.engine->GetNewestCommitLsn());
  for (const auto& [row_number, value] : effects_.overwritten_values) {
    const ValueId latest_value = database_.model.GetValue(row_number, database_.model.GetDepth());
    if (value != latest_value)
      ReportViolation("lost update: row {} had value {}, but a commit replaced value {}", row_number,
                      latest_value, value);
  }
  if (transaction_.GetIsolationLevel() == IsolationLevel::kSerializable) VerifySerialOrder();
  if (effects_.counter_change != 0) {
    const size_t counter_row = database_.options.row_count;
    const int64_t value =
        static_cast<int64_t>(database_.model.GetValue(counter_row, database_.model.GetDepth())) +
        effects_.counter_change;
    if (value < 0 || value > Database::kMaxCounterValue)
      ReportViolation("oversell: a commit made the counter {}", value);
    effects_.writes[counter_row] = value;
  }
  TraceStep(fmt::format("commit at depth {}", database_.model.GetDepth() + 1));
  for (const auto& [row_number, value] : effects_.writes)
    database_.is_serializable_write[row_number] =
        transaction_.GetIsolationLevel() == IsolationLevel::kSerializable;
  commit_ = database_.RecordCommit(ledger_number, lsn, {effects_.writes, id});
  for (const size_t row_number : effects_.deleted_rows)
    database_.delete_depths[row_number].push_back(database_.model.GetDepth());
  for (const uint64_t key : effects_.advisory_locks)
    database_.advisory_lock_depths[key] = database_.model.GetDepth();
  for (const auto& [row_number, mode] : effects_.row_locks)
    database_.row_lock_depths[row_number][static_cast<size_t>(mode)] = database_.model.GetDepth();
  if (effects_.new_index_tree == 0) return;
  database_.index_tree = effects_.new_index_tree;
  database_.index_builder = id;
}

void CheckedTransaction::VerifySerialOrder() {
  if (effects_.writes.empty() && effects_.counter_change == 0) return;
  const size_t depth = database_.model.GetDepth();
  for (const RowRead& read : read_groups_[0].reads) {
    if (database_.is_serializable_write[read.row_number] &&
        !database_.model.HasSnapshot({&read, 1}, depth, depth))
      ReportViolation("not serializable: a commit after depth {} has read{}", depth,
                      database_.model.DescribeReads({&read, 1}));
  }
}

bool CheckedTransaction::ReleaseOutput() {
  compute::OutputGate gate;
  gate.AddRequirements(
      IsMutationEnabled("reply_before_durable") ? 0 : transaction_.GetSession().GetDependencyLsn(),
      /*needs_read_lease=*/true, commit_.has_value());
  if (!database_.WaitForRelease(gate)) return false;
  VerifyOutput();
  return true;
}

void CheckedTransaction::VerifyOutput() {
  TraceStep("output released");
  database_.history.RecordRead(database_.writer, required_commit_);
  const RowModel& model = database_.model;
  const size_t durable_depth = database_.GetDurableDepth();
  for (const ReadGroup& group : read_groups_) {
    if (group.reads.empty() || model.HasSnapshot(group.reads, group.min_depth, durable_depth)) continue;
    if (group.delete_depth > durable_depth)
      ReportViolation("read before durable: the delete at depth {}", group.delete_depth);
    if (group.delete_depth != 0) continue;
    const char* kind = model.HasSnapshot(group.reads, group.min_depth, model.GetDepth())
                           ? "read before durable"
                       : model.HasSnapshot(group.reads, 0, model.GetDepth()) ? "old snapshot"
                                                                             : "inconsistent snapshot";
    ReportViolation("{}: no depth from {} to {} explains these reads:{}", kind, group.min_depth,
                    durable_depth, model.DescribeReads(group.reads));
  }
  for (const int64_t value : std::exchange(held_sequence_values_, {})) {
    if (!database_.record.sequence_values.insert(value).second)
      ReportViolation("reused value: the sequence returned {} twice", value);
  }
  if (const auto id = std::exchange(held_id_, 0);
      id != 0 && !database_.record.transaction_ids.insert(id).second)
    ReportViolation("reused value: transaction id {} was shown twice", id);
  if (!commit_.has_value()) return;
  if (database_.history.GetDepth(*commit_) > durable_depth)
    ReportViolation("acknowledged before durable: commit {}", *commit_);
  CountRarePath("simulator.transaction_acknowledged");
  database_.history.RecordAcknowledgement(database_.writer, *commit_);
}

}  // namespace tusker::simulation
