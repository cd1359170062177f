#include "sql/table/foreign_key.h"

#include <algorithm>

#include "common/check.h"
#include "common/checksum.h"
#include "sql/catalog/outdated_indexes.h"
#include "sql/catalog/table_access.h"
#include "sql/expression/execution_context.h"
#include "sql/table/external_sort.h"
#include "sql/table/violations.h"
#include "sql/types/compare.h"
#include "sql/types/text.h"
#include "transaction/cursor.h"

namespace tusker::sql {
namespace {

using transaction::ReadProtection;
using transaction::ReadView;
using transaction::RowLockMode;
using transaction::RowStatus;

bool IsLocked(RowStatus status) { return status == RowStatus::kLocked || status == RowStatus::kChanged; }

// How many leading keys of `index` are among `columns`.
size_t CountMatchingKeys(const Index& index, std::span<const int> columns) {
  const auto other = std::find_if(index.keys.begin(), index.keys.end(), [&](const IndexKey& key) {
    return std::count(columns.begin(), columns.end(), key.column_index) == 0;
  });
  return other - index.keys.begin();
}

bool CoversColumns(const Index& index, std::span<const int> columns) {
  const auto keys = std::span(index.keys).first(CountMatchingKeys(index, columns));
  return std::all_of(columns.begin(), columns.end(), [&](int column) {
    return std::any_of(keys.begin(), keys.end(),
                       [&](const IndexKey& key) { return key.column_index == column; });
  });
}

// Whether the child's column is text or varchar and the parent's is char(n), so that children match with any
// number of trailing spaces.
bool IgnoresChildPadding(const Table& child, const Constraint& constraint, const Table& parent,
                         size_t position) {
  return parent.columns[constraint.referenced_columns[position]].type_oid == oid::kBpchar &&
         child.columns[constraint.columns[position]].type_oid != oid::kBpchar;
}

struct ChildKeyRange {
  std::string lower;
  std::string upper;
  bool is_exact = false;  // Every entry in it is that of a child.
};

// The entries of `index`, which may be null, that can belong to children with `values`.
ChildKeyRange GetChildKeyRange(const Table& child, const Constraint& constraint, const Table& parent,
                               const Index* index, KeyValues values) {
  if (index == nullptr) return {};
  bool is_exact = CoversColumns(*index, constraint.columns);
  std::string prefix;
  for (const IndexKey& key : std::span(index->keys).first(CountMatchingKeys(*index, constraint.columns))) {
    const size_t position =
        std::ranges::find(constraint.columns, key.column_index) - constraint.columns.begin();
    if (!values[position].IsNull() && IgnoresChildPadding(child, constraint, parent, position)) {
      // The next byte of a child's key is its terminator or a space.
      AppendTextPrefixKey(GetComparedBpchar(values[position].GetBytes()), GetKeyOrder(key), prefix);
      if (key.is_descending)
        return {prefix + static_cast<char>(~' '), transaction::GetPrefixUpperBound(prefix)};
      return {prefix, prefix + static_cast<char>(' ' + 1)};
    }
    AppendKey(GetRepresentation(key.type_oid), values[position], GetKeyOrder(key), prefix);
    // The key ignores trailing spaces, which count in a parent of type text.
    if (key.type_oid == oid::kBpchar &&
        parent.columns[constraint.referenced_columns[position]].type_oid != oid::kBpchar)
      is_exact = false;
  }
  return {prefix, transaction::GetPrefixUpperBound(prefix), is_exact};
}

// Whether every child with this key has an entry, as in an index WHERE parent_id IS NOT NULL.
bool IndexesAllChildren(ExecutionContext& context, const WriteProgram& child, const IndexProgram& index,
                        const Constraint& constraint, KeyValues values) {
  if (index.predicate == nullptr) return true;
  std::vector<Value> row(child.table.columns.size());
  for (const int column : index.predicate_columns) {
    const auto position = std::find(constraint.columns.begin(), constraint.columns.end(), column);
    // A predicate could tell equal values of the other representations apart, such as 1.0 and 1.00.
    if (position == constraint.columns.end() || !IsKeyDecodable(child.representations[column])) return false;
    if (IgnoresChildPadding(child.table, constraint,
                            *context.catalog.GetSnapshot()->FindTable(constraint.referenced_table_oid),
                            position - constraint.columns.begin()))
      return false;
    row[column] = values[position - constraint.columns.begin()];
  }
  memory::Arena arena(context.accountant, memory::Consumer::kOperators);
  EvaluationState state{context.functions, &arena, row.data()};
  try {
    return index.predicate->Evaluate(state).IsTrue();
  } catch (const Error&) {
    context.transaction.CheckInterruption();
    return false;  // The predicate need not be defined for a key that no child has.
  }
}

// Prefers an index that starts with the whole foreign key, and then the one with the fewest entries for its
// part.
const Index* ChooseChildIndex(ExecutionContext& context, const WriteProgram& child,
                              const Constraint& constraint, KeyValues values) {
  std::vector<const Index*> candidates;
  for (const IndexProgram& program : child.indexes) {
    const size_t key_count = CountMatchingKeys(*program.index, constraint.columns);
    if (!program.index->is_valid || key_count == 0 ||
        (program.calls_routines && IsIndexOutdated(*context.catalog.GetSnapshot(), *program.index)) ||
        !IndexesAllChildren(context, child, program, constraint, values))
      continue;
    if (CoversColumns(*program.index, constraint.columns)) return program.index;
    candidates.push_back(program.index);
  }
  const auto count_entries = [&](const Index* index) {
    std::string prefix;
    EncodeKeyPrefix(*index, constraint.columns, values, prefix);
    prefix.resize(std::min(prefix.size(), kMaxKeyBytes));
    return context.transaction.GetEngine().EstimateEntryCount(
        index->tree_id, {prefix, transaction::GetPrefixUpperBound(prefix)});
  };
  const auto best = std::min_element(
      candidates.begin(), candidates.end(),
      [&](const Index* left, const Index* right) { return count_entries(left) < count_entries(right); });
  return best == candidates.end() ? nullptr : *best;
}

bool HasKeyValues(const WriteProgram& child, const Constraint& constraint, const Table& parent,
                  transaction::RowView row, KeyValues values) {
  for (size_t position = 0; position < values.size(); ++position) {
    const int column = constraint.columns[position];
    Value value = child.DecodeColumn(row, column);
    if (!value.IsNull() && child.representations[column] == Representation::kPaddedText)
      value = Value::FromBytes(GetComparedBpchar(value.GetBytes()));
    const Representation representation =
        GetRepresentation(parent.columns[constraint.referenced_columns[position]].type_oid);
    if (value.IsNull() != values[position].IsNull() ||
        (!value.IsNull() && CompareValues(representation, value, values[position]) != 0)) {
      return false;
    }
  }
  return true;
}

Error MakeChildError(ExecutionContext& context, const Table& child, const Constraint& constraint,
                     std::string detail) {
  return MakeConstraintError(
      context, sqlstate::kForeignKeyViolation, child, constraint.name,
      fmt::format("insert or update on table \"{}\" violates foreign key constraint \"{}\"", child.name,
                  constraint.name),
      std::move(detail));
}

// A direct-mapped cache of short keys, which spares sorting most repetitions of a popular parent's key.
class RecentKeys {
 public:
  explicit RecentKeys(memory::Accountant& accountant)
      : reservation_(accountant, memory::Consumer::kOperators) {}

  // Returns false only if `key` has been inserted before.
  bool Insert(std::string_view key) {
    if (++insert_count_ == kSlotCount / 16 && reservation_.TryGrow(kSlotCount * sizeof(Slot)))
      slots_.resize(kSlotCount);
    Slot slot{};
    if (slots_.empty() || key.size() >= slot.size()) return true;
    key.copy(slot.data(), key.size());
    slot.back() = static_cast<char>(key.size());
    return std::exchange(slots_[HashBytes(key) % kSlotCount], slot) != slot;
  }

 private:
  using Slot = std::array<char, 16>;
  static constexpr size_t kSlotCount = 1 << 16;

  memory::Reservation reservation_;
  std::vector<Slot> slots_;
  size_t insert_count_ = 0;
};

// Reports which keys exist in a tree, for keys that arrive in ascending order.
class SortedKeyProbe {
 public:
  SortedKeyProbe(transaction::Transaction& transaction, transaction::TreeId tree)
      : transaction_(transaction), tree_(tree) {}

  bool Contains(std::string_view key) {
    for (int step = 0; is_positioned_ && cursor_.GetKey() < key; ++step) {
      is_positioned_ = step < kMaxStepCount && cursor_.Next();
    }
    if (!is_positioned_) {
      cursor_.Open(transaction_, tree_, {.lower = key}, MakeLatestRead(ReadProtection::kConstraint));
      is_positioned_ = cursor_.Next();
    }
    return is_positioned_ && cursor_.GetKey() == key;
  }

 private:
  static constexpr int kMaxStepCount = 32;  // About the cost of a descent.

  transaction::Transaction& transaction_;
  transaction::TreeId tree_;
  transaction::Cursor cursor_;
  bool is_positioned_ = false;
};

}  // namespace

void EncodeKeyPrefix(const Index& index, std::span<const int> columns, KeyValues values, std::string& key) {
  key.clear();
  for (const IndexKey& part : index.keys) {
    const auto column = std::find(columns.begin(), columns.end(), part.column_index);
    if (column == columns.end()) return;
    AppendKey(GetRepresentation(part.type_oid), values[column - columns.begin()], GetKeyOrder(part), key);
  }
}

const Table* LockRelatedTable(ExecutionContext& context, Oid table_oid, transaction::TableLockMode mode,
                              std::shared_ptr<const CatalogSnapshot>& snapshot) {
  context.transaction.LockTable(table_oid, mode);
  snapshot = context.catalog.GetSnapshot();
  const Table* table = snapshot->FindTable(table_oid);
  if (table != nullptr) RequireReadable(context.catalog, *table);
  return table;
}

void ParentLookup::Open(ExecutionContext& context, const Constraint& constraint) {
  transaction_ = &context.transaction;
  constraint_ = &constraint;
  found_key_.clear();
  const Table* parent = LockRelatedTable(context, constraint.referenced_table_oid,
                                         transaction::TableLockMode::kRowShare, snapshot_);
  index_ = parent != nullptr ? parent->FindIndex(constraint.index_oid) : nullptr;
  // Dropping the parent or its index drops the constraint. The caller's lock on the child keeps other
  // transactions from that, but not a routine that the statement calls.
  if (index_ == nullptr)
    ThrowError(sqlstate::kObjectInUse, "constraint \"{}\" was dropped while a statement was using it",
               constraint.name);
  parent_ = parent;
}

void ParentLookup::Close() {
  parent_ = nullptr;
  snapshot_ = nullptr;
}

bool ParentLookup::LockParent(KeyValues values) {
  EncodeKeyPrefix(*index_, constraint_->referenced_columns, values, key_);
  if (key_ == found_key_ && !transaction_->HasNestedWrites()) return true;  // A trigger may have deleted it.
  if (key_.size() > kMaxKeyBytes) return false;
  const transaction::RowLockOptions options{.mode = RowLockMode::kKeyShare,
                                            .view = GetLockView(*transaction_)};
  while (!LockKey(options)) {
    // An index that is newer than the snapshot names rows that the snapshot does not see.
    const bool has_advanced = table_key_.empty()
                                  ? transaction_->AdvanceToLatestVersion(index_->tree_id, key_)
                                  : transaction_->AdvanceToLatestVersion(parent_->tree_id, table_key_);
    if (has_advanced) continue;
    // Nor does such an index hold the keys that only the snapshot has.
    if (options.view == ReadView::kLatest || transaction_->IsVisible(index_->builder_transaction_id))
      return false;
    transaction_->RequireVisible(index_->builder_transaction_id);
  }
  // The row may have got this key before it was unique, and so without a conflict with the lock.
  if (!CanReadIndex(*transaction_, *index_) && !table_key_.empty())
    transaction_->AdvanceToLatestVersion(parent_->tree_id, table_key_);
  found_key_.swap(key_);
  return true;
}

bool ParentLookup::LockLatestParent(KeyValues values) {
  EncodeKeyPrefix(*index_, constraint_->referenced_columns, values, key_);
  return key_.size() <= kMaxKeyBytes &&
         LockKey({.mode = RowLockMode::kKeyShare, .view = ReadView::kLatest, .honors_stamp = false});
}

bool ParentLookup::LockKey(const transaction::RowLockOptions& options) {
  table_key_.clear();
  return index_->is_primary ? IsLocked(transaction_->LockRow(parent_->tree_id, key_, options))
                            : LockThroughIndex(options);
}

bool ParentLookup::LockThroughIndex(const transaction::RowLockOptions& options) {
  const ReadView view = CanReadIndex(*transaction_, *index_) ? options.view : ReadView::kLatest;
  // The row's key may change while the lock is awaited, so the entry must still name the row afterwards.
  // The caller looks a missing key up again, in a snapshot that sees the index.
  const transaction::ReadOptions read_options{.view = view, .protection = ReadProtection::kRowLock};
  for (bool is_locked = false; transaction_->Get(index_->tree_id, key_, entry_, read_options);) {
    const std::string_view table_key = GetTableKey(key_, entry_.GetRow().GetColumn(kLocatorField));
    if (table_key == table_key_) return is_locked;
    table_key_ = table_key;
    is_locked = IsLocked(transaction_->LockRow(parent_->tree_id, table_key_, options));
  }
  return false;
}

void LockChildRows(ExecutionContext& context, const WriteProgram& child, const Constraint& constraint,
                   KeyValues values, RowLockMode mode,
                   absl::FunctionRef<bool(std::string_view key, transaction::RowView row)> visit) {
  transaction::Transaction& transaction = context.transaction;
  const Index* index = ChooseChildIndex(context, child, constraint, values);
  const bool is_secondary = index != nullptr && !index->is_primary;
  const std::shared_ptr<const CatalogSnapshot> catalog = context.catalog.GetSnapshot();
  const Table& parent = *catalog->FindTable(constraint.referenced_table_oid);
  const ChildKeyRange keys = GetChildKeyRange(child.table, constraint, parent, index, values);
  if (keys.lower.size() > kMaxKeyBytes) return;
  const bool finds_other_rows = is_secondary && !keys.is_exact;
  const bool needs_snapshot = mode != RowLockMode::kKeyShare && transaction.UsesOneSnapshot();
  const transaction::TreeId table_tree = child.table.tree_id;
  transaction::RowBuffer row;
  transaction::ColumnMask columns = is_secondary ? transaction::kAllColumns : 0;
  for (const int column : constraint.columns) columns |= transaction::GetColumnBit(column);

  // Returns false if a child has changed since the cursor's snapshot. It may live on under another key.
  const auto scan_children = [&] {
    bool is_complete = true;
    transaction::Cursor cursor;
    cursor.Open(transaction, is_secondary ? index->tree_id : table_tree, {keys.lower, keys.upper},
                MakeLatestRead(ReadProtection::kRowLock, columns));
    while (cursor.Next()) {
      if (!is_secondary && !HasKeyValues(child, constraint, parent, cursor.GetRow(), values)) continue;
      const std::string_view key =
          is_secondary ? GetTableKey(cursor.GetKey(), cursor.GetRow().GetColumn(kLocatorField))
                       : cursor.GetKey();
      // The children of other parents must not be locked. A row that is gone takes the path below.
      if (finds_other_rows &&
          transaction.Get(table_tree, key, row, MakeLatestRead(ReadProtection::kRowLock)) &&
          !HasKeyValues(child, constraint, parent, row.GetRow(), values))
        continue;
      // FOR SHARE, unlike FOR KEY SHARE, waits for an update that may point the row at another parent.
      const transaction::RowLockOptions options{.mode = std::max(mode, RowLockMode::kShare),
                                                .view = ReadView::kLatest,
                                                .honors_stamp = needs_snapshot};
      if (!IsLocked(transaction.LockRow(table_tree, key, options, &row)) ||
          !HasKeyValues(child, constraint, parent, row.GetRow(), values)) {
        is_complete = false;
        continue;
      }
      // A child that was moved to this key left no stamp on its parent.
      if (needs_snapshot) transaction.AdvanceToLatestVersion(table_tree, key);
      if (needs_snapshot &&
          !IsLocked(transaction.LockRow(table_tree, key, {.mode = mode, .view = ReadView::kCurrent}, &row))) {
        ThrowError(sqlstate::kSerializationFailure, "could not serialize access due to concurrent update");
      }
      if (!visit(key, row.GetRow())) return true;
    }
    return is_complete;
  };
  while (!scan_children()) transaction.CheckInterruption();
}

void AdvancePastRemovedChildren(ExecutionContext& context, const WriteProgram& child,
                                const Constraint& constraint, KeyValues values) {
  transaction::Transaction& transaction = context.transaction;
  if (!transaction.UsesOneSnapshot()) return;
  const Index* index = ChooseChildIndex(context, child, constraint, values);
  if (index != nullptr && !CanReadIndex(transaction, *index)) index = nullptr;
  const std::shared_ptr<const CatalogSnapshot> catalog = context.catalog.GetSnapshot();
  const Table& parent = *catalog->FindTable(constraint.referenced_table_oid);
  const ChildKeyRange keys = GetChildKeyRange(child.table, constraint, parent, index, values);
  if (keys.lower.size() > kMaxKeyBytes) return;
  const auto advance_past_rows = [&](transaction::KeyRange range) {
    transaction.AdvancePastChangedEntries(child.table.tree_id, range, [&](auto, transaction::RowView row) {
      return HasKeyValues(child, constraint, parent, row, values);
    });
  };
  if (index == nullptr || index->is_primary) return advance_past_rows({keys.lower, keys.upper});
  transaction.VisitChangedEntries(
      index->tree_id, {keys.lower, keys.upper}, [&](std::string_view key, const transaction::RowView* entry) {
        if (entry == nullptr) return true;
        const std::string table_key(GetTableKey(key, entry->GetColumn(kLocatorField)));
        advance_past_rows({table_key, table_key + '\0'});
        return true;
      });
}

ChildKey GetChildKey(const Constraint& constraint, std::span<const Value> row, std::span<Value> values) {
  size_t null_count = 0;
  for (size_t position = 0; position < values.size(); ++position) {
    values[position] = row[constraint.columns[position]];
    null_count += values[position].IsNull();
  }
  if (null_count == 0) return ChildKey::kComplete;
  return constraint.is_match_full && null_count < values.size() ? ChildKey::kPartial : ChildKey::kExempt;
}

void ConvertToParentTypes(const Table& child, const Constraint& constraint, const Table& parent,
                          std::span<Value> values) {
  for (size_t position = 0; position < values.size(); ++position) {
    if (child.columns[constraint.columns[position]].type_oid == oid::kBpchar && !values[position].IsNull() &&
        parent.columns[constraint.referenced_columns[position]].type_oid != oid::kBpchar)
      values[position] = Value::FromBytes(GetComparedBpchar(values[position].GetBytes()));
  }
}

Error MakePartialKeyError(ExecutionContext& context, const Table& child, const Constraint& constraint) {
  return MakeChildError(context, child, constraint,
                        "MATCH FULL does not allow mixing of null and nonnull key values.");
}

Error MakeMissingParentError(ExecutionContext& context, const Table& child, const Constraint& constraint,
                             const Table& parent, KeyValues values) {
  return MakeChildError(context, child, constraint,
                        fmt::format("{} is not present in table \"{}\".",
                                    DescribeKey(context, child, constraint.columns, values), parent.name));
}

Error MakeStillReferencedError(ExecutionContext& context, const Table& child, const Constraint& constraint,
                               const Table& parent, KeyValues values) {
  return MakeConstraintError(
      context, sqlstate::kForeignKeyViolation, child, constraint.name,
      fmt::format("update or delete on table \"{}\" violates foreign key constraint \"{}\" on table \"{}\"",
                  parent.name, constraint.name, child.name),
      fmt::format("{} is still referenced from table \"{}\".",
                  DescribeKey(context, parent, constraint.referenced_columns, values), child.name));
}

void ValidateForeignKey(ExecutionContext& context, const Table& child, const Constraint& constraint) {
  transaction::Transaction& transaction = context.transaction;
  std::shared_ptr<const CatalogSnapshot> snapshot;
  const Table& parent = *LockRelatedTable(context, constraint.referenced_table_oid,
                                          transaction::TableLockMode::kRowShare, snapshot);
  const Index& index = *parent.FindIndex(constraint.index_oid);
  const WriteProgram& program = WriteProgram::Get(context, child);
  std::vector<Value> row(child.columns.size());
  std::vector<Value> values(constraint.columns.size());

  // Sorted keys probe the parent's index sequentially.
  ExternalSorter sorter(context.spill_space, context.accountant, [&] { transaction.CheckInterruption(); });
  std::string key;
  std::string previous_key;
  RecentKeys recent_keys(context.accountant);
  transaction::RowBuilder payload;
  transaction::Cursor cursor;
  cursor.Open(transaction, child.tree_id, {},
              {.view = ReadView::kLatest, .protection = ReadProtection::kConstraint, .is_bulk = true});
  while (cursor.Next()) {
    for (const int column : constraint.columns) row[column] = program.DecodeColumn(cursor.GetRow(), column);
    const ChildKey child_key = GetChildKey(constraint, row, values);
    if (child_key == ChildKey::kPartial) throw MakePartialKeyError(context, child, constraint);
    if (child_key == ChildKey::kExempt) continue;
    ConvertToParentTypes(child, constraint, parent, values);
    EncodeKeyPrefix(index, constraint.referenced_columns, values, key);
    if (key == previous_key || !recent_keys.Insert(key)) continue;
    payload.Reset();
    for (const int column : constraint.columns) program.AddColumn(column, row[column], payload);
    sorter.Add(key, payload.Finish().GetBytes());
    previous_key.swap(key);
  }
  sorter.Finish();

  SortedKeyProbe probe(transaction, index.tree_id);
  while (sorter.Next()) {
    if (sorter.GetKey().size() <= kMaxKeyBytes && probe.Contains(sorter.GetKey())) continue;
    const transaction::RowView stored(sorter.GetPayload());
    for (size_t position = 0; position < values.size(); ++position) {
      values[position] =
          DecodeStored(program.representations[constraint.columns[position]], stored.GetColumn(position));
    }
    ConvertToParentTypes(child, constraint, parent, values);
    // During VALIDATE CONSTRAINT, the child and its parent may both have been deleted since the scan.
    LockChildRows(context, program, constraint, values, RowLockMode::kKeyShare, [&](auto, auto) {
      transaction::RowBuffer entry;
      if (sorter.GetKey().size() <= kMaxKeyBytes &&
          transaction.Get(index.tree_id, sorter.GetKey(), entry,
                          MakeLatestRead(ReadProtection::kConstraint))) {
        return false;
      }
      throw MakeMissingParentError(context, child, constraint, parent, values);
    });
  }
}

}  // namespace tusker::sql
