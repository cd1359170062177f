#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "memory/swappable_buffer.h"
#include "sql/table/constraint_events.h"
#include "sql/table/foreign_key.h"
#include "sql/table/stale_entry_finder.h"
#include "sql/table/tree_loader.h"
#include "sql/table/write_program.h"

namespace tusker::sql {

// The implementation of TableWriter, which documents the methods. It can be opened again, and then reuses its
// buffers.
class RowWriter {
 public:
  // The writers of one statement and its referential actions share `events`, which its owner's Finish
  // processes.
  void Open(ExecutionContext& context, const Table& table, ConstraintEventQueue* events = nullptr);
  // Never parks or throws. Returns false if the buffers have grown too large to keep.
  bool Close();

  void BeginStatement(const TriggerEvent& event);
  void EndStatement();
  ConstraintEventQueue& GetEvents() const { return *events_; }
  bool CallsRoutines() const { return program_->CallsRoutines(); }
  void SetPolicyCheck(std::function<void(bool is_update)> check) { policy_check_ = std::move(check); }
  void PostponeParentChecks() { postpones_parent_checks_ = true; }
  void SetSuppliedColumns(std::span<const int> columns) {
    if (triggers_ == nullptr) supplied_columns_ = columns;
  }
  bool FireBeforeInsert(std::span<Value> row) {
    return triggers_ == nullptr || triggers_->FireBeforeRow(*program_, {trigger_type::kInsert}, {}, row);
  }
  void Insert(std::span<Value> row);
  void InsertBatched(std::span<Value> row, int64_t row_number);
  std::optional<int64_t> GetFailedRowNumber() const { return failed_row_number_; }
  bool InsertUnlessConflicting(std::span<Value> row, std::span<const Index* const> arbiters);
  std::optional<transaction::Entry> LockConflictingRow();
  bool Update(std::string_view key, transaction::RowView old_row, std::span<Value> new_row,
              std::span<const int> assigned_columns);
  bool CheckIsolatedUpdate(transaction::RowView old_row, std::span<Value> new_row,
                           std::span<const int> assigned_columns);
  bool Delete(std::string_view key, transaction::RowView old_row);
  bool TakeIndexMiss() { return std::exchange(missed_indexes_.is_new, false); }
  void PrefetchMissedIndexes(std::string_view key, transaction::RowView row);
  void Finish();
  std::string_view GetWrittenKey() const { return key_; }

 private:
  EvaluationState MakeState(std::span<const Value> row);
  void CompleteRow(std::span<Value> row, const TriggerEvent* update = nullptr);
  void CompleteUpdatedRow(transaction::RowView old_row, std::span<Value> new_row,
                          std::span<const int> assigned_columns);
  bool FireBeforeUpdate(const TriggerEvent& event, transaction::RowView old_row, std::span<Value> new_row);
  void RequireCurrentVersion(std::string_view key, transaction::RowView old_row, uint32_t start_command);
  void EncodeRow(std::span<const Value> row);
  void PrefetchForInsert(buffer::BufferPool& pool, std::span<const Value> row);
  void PrefetchOldEntry(buffer::BufferPool& pool, const IndexProgram& index, std::string_view key);
  void PrepareKey(std::span<const Value> row);
  bool FindConflict(const IndexProgram& index, std::span<const Value> row);
  bool EncodeNewEntry(const IndexProgram& index, EvaluationState& state, std::string_view table_key);
  const IndexProgram* InsertEntries(std::span<const Value> row);
  bool InsertEntry(const IndexProgram& index, const IndexEntry& entry);
  void EraseRecordedEntry(const IndexProgram& index, std::string_view key);
  void EraseEntryKey(const IndexProgram& index, std::string_view entry_key);
  void EraseEntry(const IndexProgram& index, const IndexEntry& entry);
  bool EncodeStoredEntry(const IndexProgram& index, std::string_view key, std::span<const Value> row);
  bool ResolveStaleConflict(bool is_row_found);
  void EraseEntries(std::span<const IndexProgram> indexes, std::string_view key, std::span<const Value> row);
  void UpdateEntry(const IndexProgram& index, std::string_view old_key, std::span<const Value> new_row);
  bool IsAnyChanged(std::span<const int> columns) const;
  // After InsertEntry has returned false.
  [[noreturn]] void ThrowConflict(const IndexProgram& index, std::span<const Value> row);
  [[noreturn]] void ReportDuplicate(const TreeLoader::Duplicate& duplicate);

  void CheckInsertedRow(std::span<const Value> row);
  void QueueTriggers(const TriggerEvent& event, TriggerRunner::Order order, std::span<const Value> old_row,
                     std::span<const Value> new_row);
  void QueueTriggerCall(std::string_view record);
  bool CanBatch() const;
  void CheckParent(size_t foreign_key_index, std::span<const Value> row);
  void QueueKeyCheck(const IndexProgram& index, std::span<const Value> row);
  void QueueParentEvents(std::span<const Value> new_row);
  std::string_view EncodeColumns(std::span<const int> columns, std::span<const Value> row,
                                 transaction::RowBuilder& builder) const;

  ExecutionContext* context_ = nullptr;
  const WriteProgram* program_ = nullptr;
  std::shared_ptr<const CatalogSnapshot> snapshot_;  // Set when the foreign keys to this table are needed.
  std::optional<memory::Reservation> reservation_;   // Set only for long rows.

  memory::Arena arena_;  // For one row.
  RowIdGenerator row_ids_;
  std::string key_;
  transaction::RowBuilder row_builder_;
  memory::SwappableBuffer swappable_columns_;  // The buffers of row_builder_, for long rows.
  memory::SwappableBuffer swappable_row_;
  transaction::RowView row_;
  IndexEntry entry_;
  IndexEntry old_entry_;
  transaction::RowBuffer found_row_;
  std::map<transaction::TreeId, StaleEntryFinder> stale_entry_finders_;
  std::vector<Value> old_values_;
  std::vector<uint8_t> is_changed_;  // By column, during Update.
  struct MissedIndexes {
    bool is_new = false;
    buffer::BufferPool* pool = nullptr;
    uint64_t positions = 0;  // A bit for each of the first 64 secondary indexes.
  } missed_indexes_;

  const IndexProgram* conflict_index_ = nullptr;
  std::string conflict_index_key_;
  std::string conflict_table_key_;
  std::optional<Error> exclusion_violation_;

  std::unique_ptr<TreeLoader> loader_;  // For the table's tree, then those of the secondary indexes.
  std::optional<int64_t> failed_row_number_;

  std::vector<ParentLookup> parent_lookups_;  // At least one for each foreign key.
  std::vector<std::string> deferred_keys_;    // Likewise: the key of this statement's last deferred check.
  bool postpones_parent_checks_ = false;
  std::span<const int> supplied_columns_;
  std::function<void(bool is_update)> policy_check_;
  ConstraintEventQueue own_events_;
  ConstraintEventQueue* events_ = nullptr;
  std::vector<TriggerEvent> begun_events_;   // Their AFTER STATEMENT triggers are not yet queued.
  std::unique_ptr<TriggerRunner> triggers_;  // For row triggers. Null if the table has no trigger.
};

}  // namespace tusker::sql
