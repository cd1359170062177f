#include "sql/table/row_writer.h"

#include <algorithm>

#include "btree/tree.h"
#include "common/check.h"
#include "sql/catalog/table_access.h"
#include "sql/expression/execution_context.h"
#include "sql/table/composite_check.h"
#include "sql/table/exclusion.h"
#include "sql/table/row_prefetch.h"
#include "sql/table/violations.h"

namespace tusker::sql {
namespace {

using transaction::ReadProtection;
using transaction::ReadView;
using transaction::RowLockMode;
using transaction::RowStatus;
using transaction::RowView;
using TriggerOrder = TriggerRunner::Order;

// The buffers for rows up to this size are not charged, and are kept between statements.
constexpr size_t kMaxUnchargedBytes = 16 * kKiB;

// Whether an error comes from a conflict, a shortage, an interruption or a fault, and not from the arguments
// of the function that was running.
bool IsCausedByEnvironment(SqlState state) {
  constexpr std::string_view kClasses[] = {"08", "40", "53", "57", "58", "XX"};
  return state == sqlstate::kLockNotAvailable ||
         std::ranges::count(kClasses, state.GetCode().substr(0, 2)) > 0;
}

// Whether two values have the same stored form.
bool IsIdentical(Value left, Value right) {
  if (left.IsNull() || right.IsNull()) return left.IsNull() == right.IsNull();
  if (left.GetExternalSize() > 0 || right.GetExternalSize() > 0) return left.GetBytes() == right.GetBytes();
  return left.GetInteger() == right.GetInteger() && left.GetScale() == right.GetScale();
}

}  // namespace

void RowWriter::Open(ExecutionContext& context, const Table& table, ConstraintEventQueue* events) {
  context_ = &context;
  program_ = &WriteProgram::Get(context, table);
  events_ = events != nullptr ? events : &own_events_;
  if (!table.triggers.empty()) triggers_ = std::make_unique<TriggerRunner>(context);
  row_ids_.Reset();
  failed_row_number_.reset();
  postpones_parent_checks_ = false;
  supplied_columns_ = {};
  conflict_index_ = nullptr;
  missed_indexes_ = {};
  old_values_.resize(table.columns.size());
  if (parent_lookups_.size() < program_->foreign_keys.size()) {
    parent_lookups_.resize(program_->foreign_keys.size());
    deferred_keys_.resize(program_->foreign_keys.size());
  }
}

bool RowWriter::Close() {
  for (ParentLookup& lookup : parent_lookups_) lookup.Close();
  for (std::string& key : deferred_keys_) key.clear();
  own_events_.Clear();
  begun_events_.clear();
  policy_check_ = nullptr;
  triggers_ = nullptr;
  stale_entry_finders_.clear();
  loader_ = nullptr;
  snapshot_ = nullptr;
  arena_.Reset();
  return !reservation_.has_value() && found_row_.GetRow().GetBytes().size() <= kMaxUnchargedBytes;
}

EvaluationState RowWriter::MakeState(std::span<const Value> row) {
  return {context_->functions, &arena_, row.data()};
}

// Computes the generated columns, and checks the constraints that need no other row.
// With `update`, computes only those that it assigns: a stored value may differ from the expression's after a
// change of type or function.
void RowWriter::CompleteRow(std::span<Value> row, const TriggerEvent* update) {
  arena_.Reset();
  EvaluationState state = MakeState(row);
  for (const WriteProgram::GeneratedColumn& generated : program_->generated_columns) {
    if (update != nullptr && !IsAssigned(*program_, *update, generated.column_index)) continue;
    if (generated.calls_routines && std::ranges::count(supplied_columns_, generated.column_index) > 0)
      continue;
    generated.calls.RequireExecution(*context_);
    row[generated.column_index] = generated.expression->Evaluate(state);
  }
  for (const int column : program_->composite_columns)
    RequireCurrentFields(context_->functions, program_->table.columns[column].type_oid, row[column]);
  if (policy_check_) policy_check_(update != nullptr);
  for (const int column : program_->not_null_columns) {
    if (row[column].IsNull()) ThrowNotNullViolation(*context_, program_->table, column, row);
  }
  program_->check_calls.RequireExecution(*context_);
  for (const WriteProgram::Check& check : program_->checks) {
    const Value result = check.expression->Evaluate(state);
    if (!result.IsNull() && !result.GetBool()) {
      ThrowCheckViolation(*context_, program_->table, *check.constraint, row);
    }
  }
}

void RowWriter::EncodeRow(std::span<const Value> row) {
  size_t row_bytes = 0;
  for (const Value value : row) row_bytes += value.GetExternalSize();
  if (row_bytes > kMaxUnchargedBytes) {
    if (!reservation_.has_value()) reservation_.emplace(context_->accountant, memory::Consumer::kOperators);
    const int64_t growth_bytes =
        static_cast<int64_t>(2 * row_bytes) - reservation_->GetBytes();  // RowBuilder copies.
    if (growth_bytes > 0) reservation_->Grow(growth_bytes);
  }
  row_ = program_->EncodeRow(row, row_builder_);
  if (row_bytes <= kMaxUnchargedBytes) return;
  swappable_columns_.Mark(row_builder_.GetColumnBuffer());
  swappable_row_.Mark(row_builder_.GetRowBuffer());
}

void RowWriter::PrepareKey(std::span<const Value> row) {
  if (program_->primary_index == nullptr) return row_ids_.GenerateKey(*context_, key_);
  EvaluationState state = MakeState(row);
  program_->EncodeKey(*program_->primary_index, state, key_);
}

void RowWriter::Insert(std::span<Value> row) {
  CompleteRow(row);
  EncodeRow(row);
  PrepareKey(row);
  const auto prefetch = [&](buffer::BufferPool& pool) { PrefetchForInsert(pool, row); };
  const buffer::MissScope miss_scope(prefetch);
  if (const IndexProgram* index = InsertEntries(row)) {
    ThrowConflict(*index, row);
  }
  CheckInsertedRow(row);
}

void RowWriter::PrefetchForInsert(buffer::BufferPool& pool, std::span<const Value> row) {
  for (const IndexProgram& index : program_->secondary_indexes) PrefetchIndexEntry(pool, index, key_, row);
  for (const Constraint* foreign_key : program_->foreign_keys)
    PrefetchParent(pool, *context_, *foreign_key, row);
}

// Sets entry_ for a row that is being written. Returns false if it has none.
bool RowWriter::EncodeNewEntry(const IndexProgram& index, EvaluationState& state,
                               std::string_view table_key) {
  if (!index.takes_entries) {
    if (index.index->is_unbuilt) return false;
    throw Error(
        sqlstate::kObjectNotInPrerequisiteState,
        fmt::format("unique index \"{}\" has the keys of an earlier release, and could not be rebuilt",
                    index.index->name))
        .WithHint("Run REINDEX with the settings of the table's writers. It names any duplicate to delete.");
  }
  index.predicate_calls.RequireExecution(*context_);
  if (index.predicate != nullptr && !index.predicate->Evaluate(state).IsTrue()) return false;
  index.key_calls.RequireExecution(*context_);
  program_->EncodeUnfilteredEntry(index, state, table_key, entry_);
  return true;
}

// Inserts row_ under key_, and its index entries. Stops at an index that has a duplicate, and returns it.
const IndexProgram* RowWriter::InsertEntries(std::span<const Value> row) {
  if (!context_->transaction.Insert(program_->table.tree_id, key_, row_)) {
    TUSKER_CHECK(program_->primary_index != nullptr);
    return program_->primary_index;
  }
  EvaluationState state = MakeState(row);
  for (const IndexProgram& index : program_->secondary_indexes) {
    if (EncodeNewEntry(index, state, key_) && !InsertEntry(index, entry_)) return &index;
  }
  return nullptr;
}

void RowWriter::ThrowConflict(const IndexProgram& index, std::span<const Value> row) {
  if (index.HasExclusionCheck()) throw Error(exclusion_violation_.value());
  ThrowUniqueViolation(*context_, program_->table, index, row);
}

// `entry` is that of the row under key_.
bool RowWriter::InsertEntry(const IndexProgram& index, const IndexEntry& entry) {
  if (!index.index->is_ready) return true;
  transaction::Transaction& transaction = context_->transaction;
  if (index.HasExclusionCheck() && !index.deferrable_key->is_deferrable) {
    exclusion_violation_ = ExclusionChecker(*context_, *program_, index).InsertEntry(entry);
    if (exclusion_violation_) return false;
  } else if (!entry.must_be_unique) {
    transaction.Put(index.index->tree_id, entry.key, entry.row);
  } else if (!transaction.Insert(index.index->tree_id, entry.key, entry.row)) {
    return false;
  }
  if (index.index->reverse_tree_id != 0)
    transaction.Put(index.index->reverse_tree_id, key_, EncodeReverseEntry(entry.key, old_entry_.builder));
  return true;
}

// For an index with a reverse tree. Erases the entry of a locked row, if it has one.
void RowWriter::EraseRecordedEntry(const IndexProgram& index, std::string_view key) {
  const transaction::TreeId reverse_tree = index.index->reverse_tree_id;
  const std::optional<std::string> entry_key = ReadReverseEntry(context_->transaction, reverse_tree, key);
  if (!entry_key) return;
  EraseEntryKey(index, *entry_key);
  context_->transaction.Erase(reverse_tree, key);
}

void RowWriter::EraseEntryKey(const IndexProgram& index, std::string_view entry_key) {
  if (index.HasExclusionCheck() && !index.deferrable_key->is_deferrable)
    ExclusionChecker(*context_, *program_, index).RecordCheckOfOwnEntry(entry_key);
  context_->transaction.Erase(index.index->tree_id, entry_key);
}

void RowWriter::EraseEntry(const IndexProgram& index, const IndexEntry& entry) {
  transaction::Transaction& transaction = context_->transaction;
  if (entry.must_be_unique && !index.index->is_valid) {
    // A concurrent build may not have reached this row, and the key may belong to a duplicate of it.
    transaction::RowBuffer existing;
    if (!transaction.Get(index.index->tree_id, entry.key, existing,
                         MakeLatestRead(ReadProtection::kRowLock)) ||
        existing.GetRow().GetColumn(kLocatorField) != entry.row.GetColumn(kLocatorField)) {
      return;
    }
  }
  EraseEntryKey(index, entry.key);
}

// Sets old_entry_ to the entry of a locked row. Returns false if it has none.
bool RowWriter::EncodeStoredEntry(const IndexProgram& index, std::string_view key,
                                  std::span<const Value> row) {
  EvaluationState state = MakeState(row);
  const bool has_entry = program_->EncodeEntry(index, state, key, old_entry_);
  if (!index.calls_routines || !index.index->is_valid) return has_entry;
  if (!has_entry) {
    // A routine in the key could write before it fails. Such an index is outdated, and is rebuilt anyway.
    if (!index.does_only_predicate_call_routines) return false;
    // An earlier release built this index. The predicate may have held when the row was written, unless the
    // row's key cannot be computed.
    try {
      program_->EncodeUnfilteredEntry(index, state, key, old_entry_);
    } catch (const Error& error) {
      if (IsCausedByEnvironment(error.sqlstate)) throw;
      return false;
    }
    if (old_entry_.key.size() > btree::kMaxKeyBytes) return false;
  }
  const transaction::TreeId tree = index.index->tree_id;
  if (HasIndexEntry(context_->transaction, tree, old_entry_.key, key)) return true;
  if (!has_entry) return false;
  std::optional<std::string> stored_key =
      stale_entry_finders_.try_emplace(tree, *context_, tree).first->second.FindEntryKey(key);
  if (stored_key) old_entry_.key = std::move(*stored_key);
  return stored_key.has_value();
}

void RowWriter::EraseEntries(std::span<const IndexProgram> indexes, std::string_view key,
                             std::span<const Value> row) {
  for (const IndexProgram& index : indexes) {
    if (index.index->reverse_tree_id != 0) {
      EraseRecordedEntry(index, key);
    } else if (EncodeStoredEntry(index, key, row)) {
      EraseEntry(index, old_entry_);
    }
  }
}

// No query sees the rows of a batch, so no routine may run before Finish has written them.
bool RowWriter::CanBatch() const {
  constexpr int kBeforeRowInsert = trigger_type::kBefore | trigger_type::kRow | trigger_type::kInsert;
  return !program_->CallsRoutines() && std::ranges::none_of(program_->table.indexes, &Index::IsExclusion) &&
         std::ranges::none_of(program_->table.triggers, [](const Trigger& trigger) {
           return (trigger.type & kBeforeRowInsert) == kBeforeRowInsert &&
                  (trigger.mode == 'O' || trigger.mode == 'A');
         });
}

void RowWriter::InsertBatched(std::span<Value> row, int64_t row_number) {
  if (loader_ == nullptr) {
    if (!CanBatch()) return Insert(row);
    std::vector<transaction::TreeId> trees = {program_->table.tree_id};
    for (const IndexProgram& index : program_->secondary_indexes) trees.push_back(index.index->tree_id);
    loader_ = std::make_unique<TreeLoader>(*context_, trees, TreeLoader::Tagging::kTagged,
                                           [this](const auto& duplicate) { ReportDuplicate(duplicate); });
  }
  CompleteRow(row);
  EncodeRow(row);
  PrepareKey(row);
  size_t tree_index = 0;
  loader_->Add(tree_index, key_, row_, row_number);
  EvaluationState state = MakeState(row);
  for (const IndexProgram& index : program_->secondary_indexes) {
    ++tree_index;
    if (index.index->is_ready && EncodeNewEntry(index, state, key_))
      loader_->Add(tree_index, entry_.key, entry_.row, row_number);
  }
  CheckInsertedRow(row);
}

void RowWriter::ReportDuplicate(const TreeLoader::Duplicate& duplicate) {
  failed_row_number_ = duplicate.tag;
  const IndexProgram* index = program_->primary_index;
  RowView row = duplicate.entry.row;
  if (duplicate.tree_index > 0) {
    index = &program_->secondary_indexes[duplicate.tree_index - 1];
    const std::string_view table_key = GetTableKey(duplicate.entry.key, row.GetColumn(kLocatorField));
    TUSKER_CHECK(context_->transaction.Get(program_->table.tree_id, table_key, found_row_,
                                           MakeLatestRead(ReadProtection::kRowLock)));
    row = found_row_.GetRow();
  }
  program_->DecodeRow(row, old_values_);
  ThrowUniqueViolation(*context_, program_->table, *index, old_values_);
}

bool RowWriter::InsertUnlessConflicting(std::span<Value> row, std::span<const Index* const> arbiters) {
  const auto is_arbiter = [&](const IndexProgram& index) {
    if (arbiters.empty())
      return (index.index->is_unique || index.index->IsExclusion()) && index.index->is_valid;
    return std::any_of(arbiters.begin(), arbiters.end(),
                       [&](const Index* arbiter) { return arbiter->oid == index.index->oid; });
  };
  CompleteRow(row);
  EncodeRow(row);
  PrepareKey(row);
  const auto prefetch = [&](buffer::BufferPool& pool) { PrefetchForInsert(pool, row); };
  const buffer::MissScope miss_scope(prefetch);
  while (true) {
    for (const IndexProgram& index : program_->indexes) {
      if (index.deferrable_key != nullptr && index.deferrable_key->is_deferrable &&
          (arbiters.empty() || is_arbiter(index))) {
        ThrowError(sqlstate::kObjectNotInPrerequisiteState,
                   "ON CONFLICT does not support deferrable unique or exclusion constraints as arbiters");
      }
      if (is_arbiter(index) && FindConflict(index, row)) return false;
    }
    const IndexProgram* duplicate = InsertEntries(row);
    if (duplicate == nullptr) break;
    // Another transaction has inserted a conflicting row since the probes.
    if (duplicate != program_->primary_index) {
      EraseEntries({program_->secondary_indexes.data(), duplicate}, key_, row);
      context_->transaction.Erase(program_->table.tree_id, key_);
    }
    if (is_arbiter(*duplicate)) continue;
    for (const IndexProgram& index : program_->indexes) {
      if (!is_arbiter(index)) continue;
      if (FindConflict(index, row)) return false;
      // The error also tells that the arbiter's key is free, so that has to count as read.
      context_->transaction.Get(index.index->tree_id, &index == program_->primary_index ? key_ : entry_.key,
                                found_row_, {.columns = 0, .view = ReadView::kLatest});
    }
    ThrowConflict(*duplicate, row);
  }
  CheckInsertedRow(row);
  return true;
}

bool RowWriter::FindConflict(const IndexProgram& index, std::span<const Value> row) {
  transaction::Transaction& transaction = context_->transaction;
  conflict_index_ = &index;
  if (&index == program_->primary_index) {
    conflict_table_key_ = key_;
    return transaction.FindDuplicate(program_->table.tree_id, key_);
  }
  EvaluationState state = MakeState(row);
  if (index.HasExclusionCheck()) {
    ExclusionChecker checker(*context_, *program_, index);
    if (!EncodeNewEntry(index, state, {})) return false;
    do {
      if (!checker.WaitAndFindConflict(entry_)) return false;
    } while (transaction.AdvanceToLatestVersion(index.index->tree_id, checker.GetConflictKey()));
    // No lock keeps the conflicting entry, so it has to count as read.
    if (transaction.UsesOneSnapshot())
      transaction.Get(index.index->tree_id, checker.GetConflictKey(), found_row_,
                      {.view = ReadView::kCurrent});
    return true;
  }
  if (!EncodeNewEntry(index, state, key_) || !entry_.must_be_unique ||
      !transaction.FindDuplicate(index.index->tree_id, entry_.key, &found_row_)) {
    return false;
  }
  conflict_index_key_ = entry_.key;
  conflict_table_key_ = GetTableKey(entry_.key, found_row_.GetRow().GetColumn(kLocatorField));
  // An index that this transaction has built from the latest rows may name one that its snapshot does not
  // see.
  if (!CanReadIndex(transaction, *index.index))
    transaction.AdvanceToLatestVersion(program_->table.tree_id, conflict_table_key_);
  return true;
}

std::optional<transaction::Entry> RowWriter::LockConflictingRow() {
  transaction::Transaction& transaction = context_->transaction;
  const transaction::TreeId tree = program_->table.tree_id;
  if (transaction.IsWrittenByCurrentStatement(tree, conflict_table_key_)) {
    throw Error(sqlstate::kCardinalityViolation,
                "ON CONFLICT DO UPDATE command cannot affect row a second time")
        .WithHint("Remove the rows of this command that have the same constrained values.");
  }
  const RowStatus status =
      transaction.LockRow(tree, conflict_table_key_, {.view = GetLockView(transaction)}, &found_row_);
  if (conflict_index_->calls_routines) {
    if (!ResolveStaleConflict(status != RowStatus::kNotFound)) return std::nullopt;
  } else if (status == RowStatus::kNotFound) {
    return std::nullopt;
  } else if (conflict_index_ != program_->primary_index) {
    program_->DecodeRow(found_row_.GetRow(), old_values_);
    EvaluationState state = MakeState(old_values_);
    if (!program_->EncodeEntry(*conflict_index_, state, conflict_table_key_, entry_) ||
        entry_.key != conflict_index_key_) {
      return std::nullopt;
    }
  }
  return transaction::Entry{conflict_table_key_, found_row_.GetRow()};
}

// For an index whose keys cannot be computed again. Returns true if the locked row still has the conflicting
// entry. Throws XX002 for an entry without a row, which an older release may have left.
bool RowWriter::ResolveStaleConflict(bool is_row_found) {
  transaction::Transaction& transaction = context_->transaction;
  const transaction::TreeId index_tree = conflict_index_->index->tree_id;
  const auto has_entry = [&] {
    return HasIndexEntry(transaction, index_tree, conflict_index_key_, conflict_table_key_);
  };
  if (is_row_found) return has_entry();
  if (!transaction.Get(program_->table.tree_id, conflict_table_key_, found_row_,
                       {.view = ReadView::kLatest}) &&
      has_entry()) {
    throw Error(sqlstate::kIndexCorrupted,
                fmt::format("index \"{}\" has an entry without a row", conflict_index_->index->name))
        .WithHint("REINDEX it.");
  }
  return false;
}

bool RowWriter::IsAnyChanged(std::span<const int> columns) const {
  return std::any_of(columns.begin(), columns.end(), [&](int column) { return is_changed_[column] != 0; });
}

// Sets the rest of `new_row`, old_values_ and is_changed_, and checks the constraints that need no other row.
void RowWriter::CompleteUpdatedRow(RowView old_row, std::span<Value> new_row,
                                   std::span<const int> assigned_columns) {
  program_->DecodeRow(old_row, old_values_);
  is_changed_.assign(old_values_.size(), 0);
  for (const int column : triggers_ != nullptr ? program_->trigger_assigned_columns : assigned_columns) {
    is_changed_[column] = !IsIdentical(new_row[column], old_values_[column]);
  }
  for (size_t column = 0; column < old_values_.size(); ++column) {
    if (is_changed_[column] == 0) new_row[column] = old_values_[column];
  }
  const TriggerEvent update{trigger_type::kUpdate, assigned_columns};
  CompleteRow(new_row, &update);
  for (const WriteProgram::GeneratedColumn& generated : program_->generated_columns) {
    const int column = generated.column_index;
    is_changed_[column] = !IsIdentical(new_row[column], old_values_[column]);
  }
}

bool RowWriter::CheckIsolatedUpdate(RowView old_row, std::span<Value> new_row,
                                    std::span<const int> assigned_columns) {
  if (triggers_ != nullptr) return false;
  CompleteUpdatedRow(old_row, new_row, assigned_columns);
  return std::none_of(program_->indexes.begin(), program_->indexes.end(),
                      [&](const IndexProgram& index) { return IsAnyChanged(index.input_columns); }) &&
         std::none_of(program_->foreign_keys.begin(), program_->foreign_keys.end(),
                      [&](const Constraint* key) { return IsAnyChanged(key->columns); });
}

bool RowWriter::FireBeforeUpdate(const TriggerEvent& event, RowView old_row, std::span<Value> new_row) {
  program_->DecodeRow(old_row, old_values_);
  for (int column = 0; column < std::ssize(new_row); ++column) {
    if (std::ranges::count(event.assigned_columns, column) == 0) new_row[column] = old_values_[column];
  }
  return triggers_->FireBeforeRow(*program_, event, old_values_, new_row);
}

// A trigger, or a function in a constraint, may have changed the locked row. Writing from `old_row` would
// then leave wrong index entries. As in PostgreSQL, a write of equal values since `start_command` counts too.
void RowWriter::RequireCurrentVersion(std::string_view key, RowView old_row, uint32_t start_command) {
  if (!context_->transaction.HasNestedWrites()) return;
  transaction::RowBuffer current;
  if (!context_->transaction.Get(program_->table.tree_id, key, current,
                                 MakeLatestRead(ReadProtection::kRowLock)) ||
      current.GetRow().GetBytes() != old_row.GetBytes() ||
      context_->transaction.IsWrittenAfterCommand(program_->table.tree_id, key, start_command)) {
    ThrowTriggeredDataChange();
  }
}

bool RowWriter::Update(std::string_view key, RowView old_row, std::span<Value> new_row,
                       std::span<const int> assigned_columns) {
  transaction::Transaction& transaction = context_->transaction;
  const transaction::TreeId tree = program_->table.tree_id;
  const TriggerEvent event{trigger_type::kUpdate, assigned_columns};
  const uint32_t start_command = transaction.GetCommand();
  if (triggers_ != nullptr && !FireBeforeUpdate(event, old_row, new_row)) return false;
  CompleteUpdatedRow(old_row, new_row, assigned_columns);
  RequireCurrentVersion(key, old_row, start_command);
  // A column that stays missing does not look changed to a transaction that wants to advance its snapshot.
  size_t column_count = new_row.size();
  while (column_count > old_row.GetColumnCount() && is_changed_[column_count - 1] == 0) --column_count;
  EncodeRow(new_row.first(column_count));

  const bool changes_unique_column =
      std::any_of(program_->indexes.begin(), program_->indexes.end(), [&](const IndexProgram& index) {
        return index.is_referenceable &&
               std::any_of(index.index->keys.begin(), index.index->keys.end(),
                           [&](const IndexKey& part) { return is_changed_[part.column_index] != 0; });
      });
  key_ = key;
  if (changes_unique_column) {
    transaction.LockRow(tree, key, {.mode = RowLockMode::kUpdate, .view = GetLockView(transaction)});
    if (program_->primary_index != nullptr) PrepareKey(new_row);
  }
  const bool is_moved = key_ != key;
  const auto prefetch = [&](buffer::BufferPool& pool) {
    for (const IndexProgram& index : program_->secondary_indexes) {
      if (!is_moved && !IsAnyChanged(index.input_columns)) continue;
      PrefetchOldEntry(pool, index, key);
      PrefetchIndexEntry(pool, index, key_, new_row);
    }
  };
  const buffer::MissScope miss_scope(prefetch);
  if (is_moved) {
    if (!transaction.Move(tree, key, key_, row_)) {
      ThrowUniqueViolation(*context_, program_->table, *program_->primary_index, new_row);
    }
  } else {
    transaction.Update(tree, key, row_, changes_unique_column);
  }
  for (const IndexProgram& index : program_->secondary_indexes) {
    if (is_moved || IsAnyChanged(index.input_columns)) UpdateEntry(index, key, new_row);
    if (index.deferrable_key != nullptr && IsAnyChanged(index.input_columns)) QueueKeyCheck(index, new_row);
  }
  QueueTriggers(event, TriggerOrder::kBeforeForeignKeys, old_values_, new_row);
  if (changes_unique_column) QueueParentEvents(new_row);
  for (size_t index = 0; index < program_->foreign_keys.size(); ++index) {
    if (IsAnyChanged(program_->foreign_keys[index]->columns)) CheckParent(index, new_row);
  }
  QueueTriggers(event, TriggerOrder::kAfterForeignKeys, old_values_, new_row);
  return true;
}

void RowWriter::UpdateEntry(const IndexProgram& index, std::string_view old_key,
                            std::span<const Value> new_row) {
  EvaluationState new_state = MakeState(new_row);
  const bool has_reverse_tree = index.index->reverse_tree_id != 0;
  if (has_reverse_tree) EraseRecordedEntry(index, old_key);
  const bool had_entry = !has_reverse_tree && EncodeStoredEntry(index, old_key, old_values_);
  const bool has_entry = EncodeNewEntry(index, new_state, key_);
  if (had_entry && has_entry && old_entry_.key == entry_.key &&
      old_entry_.row.GetBytes() == entry_.row.GetBytes()) {
    return;
  }
  if (had_entry) EraseEntry(index, old_entry_);
  if (has_entry && !InsertEntry(index, entry_)) ThrowConflict(index, new_row);
}

bool RowWriter::Delete(std::string_view key, RowView old_row) {
  const uint32_t start_command = context_->transaction.GetCommand();
  arena_.Reset();
  program_->DecodeRow(old_row, old_values_);
  if (triggers_ != nullptr && !triggers_->FireBeforeRow(*program_, {trigger_type::kDelete}, old_values_, {}))
    return false;
  RequireCurrentVersion(key, old_row, start_command);
  context_->transaction.Delete(program_->table.tree_id, key);
  const auto prefetch = [&](buffer::BufferPool& pool) {
    for (const IndexProgram& index : program_->secondary_indexes) PrefetchOldEntry(pool, index, key);
  };
  const buffer::MissScope miss_scope(prefetch);
  EraseEntries(program_->secondary_indexes, key, old_values_);
  QueueTriggers({trigger_type::kDelete}, TriggerOrder::kBeforeForeignKeys, old_values_, {});
  QueueParentEvents({});
  QueueTriggers({trigger_type::kDelete}, TriggerOrder::kAfterForeignKeys, old_values_, {});
  return true;
}

void RowWriter::PrefetchOldEntry(buffer::BufferPool& pool, const IndexProgram& index, std::string_view key) {
  PrefetchIndexEntry(pool, index, key, old_values_);
  const auto position = static_cast<size_t>(&index - program_->secondary_indexes.data());
  if (position < 64) missed_indexes_ = {true, &pool, missed_indexes_.positions | uint64_t{1} << position};
}

void RowWriter::PrefetchMissedIndexes(std::string_view key, RowView row) {
  program_->DecodeRow(row, old_values_);
  for (size_t position = 0; position < std::min<size_t>(program_->secondary_indexes.size(), 64); ++position) {
    if ((missed_indexes_.positions >> position & 1) != 0)
      PrefetchIndexEntry(*missed_indexes_.pool, program_->secondary_indexes[position], key, old_values_);
  }
}

void RowWriter::CheckInsertedRow(std::span<const Value> row) {
  for (const IndexProgram& index : program_->secondary_indexes) {
    if (index.deferrable_key != nullptr) QueueKeyCheck(index, row);
  }
  QueueTriggers({trigger_type::kInsert}, TriggerOrder::kBeforeForeignKeys, {}, row);
  for (size_t index = 0; index < program_->foreign_keys.size(); ++index) CheckParent(index, row);
  QueueTriggers({trigger_type::kInsert}, TriggerOrder::kAfterForeignKeys, {}, row);
}

void RowWriter::QueueTriggers(const TriggerEvent& event, TriggerOrder order, std::span<const Value> old_row,
                              std::span<const Value> new_row) {
  if (triggers_ == nullptr) return;
  triggers_->QueueAfterRow(*program_, event, order, old_row, new_row,
                           [this](std::string_view record) { QueueTriggerCall(record); });
}

void RowWriter::QueueTriggerCall(std::string_view record) {
  events_->Add(*context_, {.kind = ConstraintEvent::Kind::kTriggerCall, .key = record});
}

void RowWriter::BeginStatement(const TriggerEvent& event) {
  if (triggers_ == nullptr) return;
  events_->GetTriggerRunner(*context_).BeginStatement(*program_, event);
  begun_events_.push_back(event);
}

void RowWriter::EndStatement() {
  for (; !begun_events_.empty(); begun_events_.pop_back()) {
    events_->GetTriggerRunner(*context_).QueueAfterStatement(
        *program_, begun_events_.back(), [this](std::string_view record) { QueueTriggerCall(record); });
  }
}

void RowWriter::QueueKeyCheck(const IndexProgram& index, std::span<const Value> row) {
  if (!index.IsKeyConstrained(row)) return;
  EvaluationState state = MakeState(row);
  if (index.predicate != nullptr && !index.predicate->Evaluate(state).IsTrue()) return;
  program_->EncodeKey(index, state, entry_.key);
  const Constraint& constraint = *index.deferrable_key;
  const ConstraintEvent event{ConstraintEvent::Kind::kKeyWritten,
                              program_->table.oid,
                              constraint.oid,
                              entry_.key,
                              {},
                              GetKeyLayout(program_->table, constraint.columns)};
  if (constraint.is_deferrable) return events_->Add(*context_, event);
  DeferEvent(*context_, event);
}

// The parent nearly always exists already. Only a key without one waits for the end of the statement. A
// deferred constraint must not lock the parent yet: transactions that go on to take FOR UPDATE on it would
// deadlock.
void RowWriter::CheckParent(size_t foreign_key_index, std::span<const Value> row) {
  const Constraint& constraint = *program_->foreign_keys[foreign_key_index];
  const std::span<Value> values = arena_.NewArray<Value>(constraint.columns.size());
  const ChildKey child_key = GetChildKey(constraint, row, values);
  if (child_key == ChildKey::kExempt) return;
  const bool is_deferred = IsDeferred(*context_, constraint);
  if (!is_deferred && !postpones_parent_checks_ && child_key == ChildKey::kComplete) {
    ParentLookup& lookup = parent_lookups_[foreign_key_index];
    if (!lookup.IsOpen() || (context_->transaction.HasNestedWrites() && !lookup.IsCurrent(context_->catalog)))
      lookup.Open(*context_, constraint);
    ConvertToParentTypes(program_->table, constraint, lookup.GetParent(), values);
    if (lookup.LockParent(values)) return;
  }
  const ConstraintEvent event{ConstraintEvent::Kind::kChildWritten,
                              program_->table.oid,
                              constraint.oid,
                              EncodeColumns(constraint.columns, row, entry_.builder),
                              {},
                              GetKeyLayout(program_->table, constraint.columns)};
  if (!is_deferred) {
    events_->Add(*context_, event);
  } else if (deferred_keys_[foreign_key_index] != event.key) {
    deferred_keys_[foreign_key_index] = event.key;
    DeferEvent(*context_, event);
  }
}

// `new_row` is empty for a delete.
void RowWriter::QueueParentEvents(std::span<const Value> new_row) {
  // A routine may have added a foreign key since the previous row.
  if (snapshot_ == nullptr || context_->transaction.HasNestedWrites())
    snapshot_ = context_->catalog.GetSnapshot();
  for (const ForeignKeyReference& reference : snapshot_->GetReferences(program_->table.oid)) {
    const std::vector<int>& columns = snapshot_->FindTable(reference.table_oid)
                                          ->FindConstraint(reference.constraint_oid)
                                          ->referenced_columns;
    if (std::any_of(columns.begin(), columns.end(),
                    [&](int column) { return old_values_[column].IsNull(); })) {
      continue;
    }
    ConstraintEvent event{ConstraintEvent::Kind::kParentDeleted,
                          reference.table_oid,
                          reference.constraint_oid,
                          EncodeColumns(columns, old_values_, old_entry_.builder),
                          {},
                          GetKeyLayout(program_->table, columns)};
    if (!new_row.empty()) {
      if (!IsAnyChanged(columns)) continue;
      event.kind = ConstraintEvent::Kind::kParentUpdated;
      event.new_key = EncodeColumns(columns, new_row, entry_.builder);
    }
    events_->Add(*context_, event);
  }
}

std::string_view RowWriter::EncodeColumns(std::span<const int> columns, std::span<const Value> row,
                                          transaction::RowBuilder& builder) const {
  builder.Reset();
  for (const int column : columns) program_->AddColumn(column, row[column], builder);
  return builder.Finish().GetBytes();
}

void RowWriter::Finish() {
  if (loader_ != nullptr) loader_->Finish();
  EndStatement();
  if (!own_events_.IsEmpty()) own_events_.Process(*context_);
}

}  // namespace tusker::sql
