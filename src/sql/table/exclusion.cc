#include "sql/table/exclusion.h"

#include "sql/expression/execution_context.h"
#include "sql/table/violations.h"
#include "sql/types/compare.h"
#include "sql/types/range.h"
#include "transaction/cursor.h"

namespace tusker::sql {
namespace {

bool ApplyOperator(ExclusionOperator kind, Representation representation, Value left, Value right) {
  if (kind == ExclusionOperator::kOverlaps) return DoRangesOverlap(RangeView(left), RangeView(right));
  if (kind == ExclusionOperator::kAdjacent) return AreRangesAdjacent(RangeView(left), RangeView(right));
  return (CompareValues(representation, left, right) == 0) == (kind == ExclusionOperator::kEqual);
}

}  // namespace

ExclusionChecker::ExclusionChecker(ExecutionContext& context, const WriteProgram& program,
                                   const IndexProgram& index, const transaction::ReadOptions& read_options)
    : context_(context), program_(program), index_(index), read_options_(read_options) {}

bool ExclusionChecker::DecodeKeys(transaction::RowView entry, std::vector<Value>& keys) const {
  keys.clear();
  for (const IndexKey& key : index_.index->keys) {
    const size_t field = kFirstIncludedField + index_.index->included_columns.size() + keys.size();
    if (entry.IsNull(field)) return false;
    keys.push_back(DecodeStored(index_.keys[keys.size()].representation, entry.GetColumn(field)));
    if (key.exclusion_operator >= ExclusionOperator::kOverlaps && RangeView(keys.back()).is_empty)
      return false;
  }
  return true;
}

bool ExclusionChecker::DoKeysConflict() const {
  for (size_t position = 0; position < keys_.size(); ++position) {
    if (!ApplyOperator(index_.index->keys[position].exclusion_operator, index_.keys[position].representation,
                       keys_[position], other_keys_[position]))
      return false;
  }
  return true;
}

std::optional<Error> ExclusionChecker::FindConflict(std::string_view key, transaction::RowView entry) {
  conflict_key_.clear();
  std::optional<Error> violation;
  VisitConflicts(key, entry, read_options_, [&](std::string_view other_key) {
    lower_key_ = conflict_key_ = other_key;
    upper_key_ = conflict_key_ + '\0';
    violation = MakeExclusionViolation(context_, program_.table, *index_.index, keys_, other_keys_);
    return true;
  });
  return violation;
}

void ExclusionChecker::RecordCheckOfOwnEntry(std::string_view key) {
  transaction::Transaction& transaction = context_.transaction;
  const transaction::TreeId tree = index_.index->tree_id;
  transaction::RowBuffer entry;
  if (transaction.GetIsolationLevel() != transaction::IsolationLevel::kSerializable ||
      !transaction.IsWrittenAfterCommand(tree, key, /*command=*/0) ||
      !transaction.Get(tree, key, entry, MakeLatestRead(transaction::ReadProtection::kRowLock)))
    return;
  VisitConflicts(key, entry.GetRow(), MakeLatestRead(transaction::ReadProtection::kNone),
                 [](std::string_view) { return false; });
}

void ExclusionChecker::VisitConflicts(std::string_view key, transaction::RowView entry,
                                      const transaction::ReadOptions& options,
                                      absl::FunctionRef<bool(std::string_view other_key)> should_stop) {
  lower_key_ = upper_key_ = key;
  prefix_bytes_ = key.size();
  if (!DecodeKeys(entry, keys_)) return;
  const std::vector<IndexKey>& parts = index_.index->keys;
  lower_key_.clear();
  size_t equal_count = 0;
  for (; equal_count < parts.size() && parts[equal_count].exclusion_operator == ExclusionOperator::kEqual;
       ++equal_count)
    AppendKey(index_.keys[equal_count].representation, keys_[equal_count], index_.keys[equal_count].order,
              lower_key_);
  prefix_bytes_ = lower_key_.size();
  upper_key_ = transaction::GetPrefixUpperBound(lower_key_);
  const bool needs_only_neighbors =
      equal_count + 1 == parts.size() && parts.back().exclusion_operator == ExclusionOperator::kOverlaps;
  if (needs_only_neighbors) LimitToOverlappingStarts();
  transaction::Cursor cursor;
  for (const bool is_forward : {true, false}) {
    cursor.Open(context_.transaction, index_.index->tree_id,
                is_forward ? transaction::KeyRange{key, upper_key_} : transaction::KeyRange{lower_key_, key},
                options,
                is_forward ? transaction::ScanDirection::kForward : transaction::ScanDirection::kBackward);
    while (cursor.Next()) {
      if (cursor.GetKey() == key) continue;
      if (DecodeKeys(cursor.GetRow(), other_keys_) && DoKeysConflict()) {
        if (should_stop(cursor.GetKey())) return;
      } else if (needs_only_neighbors) {
        (is_forward ? upper_key_ : lower_key_) = cursor.GetKey();
        break;
      }
    }
  }
  // Only a forward scan lets the next check jump over these deleted entries.
  constexpr uint64_t kMaxBackwardEntryCount = 512;
  if (needs_only_neighbors && cursor.GetEntryCount() > kMaxBackwardEntryCount) {
    cursor.Open(context_.transaction, index_.index->tree_id, {lower_key_, key},
                MakeLatestRead(transaction::ReadProtection::kUnobserved));
    while (cursor.Next()) {
    }
  }
}

// No range that starts above the last key's upper bound overlaps it. lower_key_ has the = keys.
void ExclusionChecker::LimitToOverlappingStarts() {
  const IndexProgram::Key& part = index_.keys.back();
  const RangeView range(keys_.back());
  if (range.upper.value.IsNull() || part.order.is_descending) return;
  memory::Arena arena;
  const Value last_candidate = MakeRange(index_.index->keys.back().type_oid,
                                         {range.upper.value, /*is_inclusive=*/true, /*is_lower=*/true},
                                         /*upper=*/{}, arena);
  std::string limit = lower_key_;
  AppendKey(part.representation, last_candidate, part.order, limit);
  upper_key_ = transaction::GetPrefixUpperBound(limit);
}

// A transaction that removes the lower neighbor may add a range that starts before it and extends past it.
void ExclusionChecker::ExtendPastChangedNeighbors() {
  const auto is_neighbor_changing = [&] {
    return lower_key_.size() > prefix_bytes_ &&
           context_.transaction.FindActiveWriter(index_.index->tree_id, {lower_key_, lower_key_ + '\0'},
                                                 [](auto, auto) { return true; }) != 0;
  };
  if (!is_neighbor_changing()) return;
  const std::string prefix = lower_key_.substr(0, prefix_bytes_);
  const std::string first_neighbor = lower_key_;
  transaction::Cursor cursor;
  cursor.Open(context_.transaction, index_.index->tree_id, {prefix, first_neighbor}, read_options_,
              transaction::ScanDirection::kBackward);
  do {
    lower_key_ = cursor.Next() ? cursor.GetKey() : std::string_view(prefix);
  } while (is_neighbor_changing());
}

transaction::TransactionId ExclusionChecker::FindActiveWriter(bool must_be_committing) {
  if (conflict_key_.empty()) ExtendPastChangedNeighbors();
  return context_.transaction.FindActiveWriter(
      index_.index->tree_id, {lower_key_, upper_key_},
      [&](std::string_view key, const transaction::RowView* entry) {
        return key == conflict_key_ ||
               (entry != nullptr && DecodeKeys(*entry, other_keys_) && DoKeysConflict());
      },
      must_be_committing);
}

std::optional<Error> ExclusionChecker::WaitAndFindConflict(const IndexEntry& entry) {
  while (true) {
    std::optional<Error> violation = FindConflict(entry.key, entry.row);
    const transaction::TransactionId writer = FindActiveWriter();
    if (writer == 0) return violation;
    context_.transaction.WaitForWriter(writer);
  }
}

// Each of two writers stores its entry before it looks, so at least one sees the other. It erases the entry
// before it waits, so that they do not deadlock.
std::optional<Error> ExclusionChecker::InsertEntry(const IndexEntry& entry) {
  while (true) {
    context_.transaction.Put(index_.index->tree_id, entry.key, entry.row);
    // The second search finds a writer that has committed since the first.
    if (!FindConflict(entry.key, entry.row) && FindActiveWriter() == 0 && !FindConflict(entry.key, entry.row))
      return std::nullopt;
    context_.transaction.Erase(index_.index->tree_id, entry.key);
    std::optional<Error> violation = WaitAndFindConflict(entry);
    if (violation && context_.transaction.PrepareToReport(index_.index->tree_id, conflict_key_))
      return violation;
  }
}

transaction::TransactionId ExclusionChecker::FindCommittingWriter(std::string_view index_key) {
  transaction::Cursor cursor;
  cursor.Open(context_.transaction, index_.index->tree_id,
              {index_key, transaction::GetPrefixUpperBound(index_key)}, read_options_);
  while (cursor.Next()) {
    RequireNoConflict(cursor.GetKey(), cursor.GetRow());
    if (const transaction::TransactionId writer = FindActiveWriter(/*must_be_committing=*/true))
      return writer;
  }
  return 0;
}

void ExclusionChecker::CheckStoredEntries(std::string_view index_key) {
  transaction::Cursor cursor;
  cursor.Open(context_.transaction, index_.index->tree_id,
              {index_key, transaction::GetPrefixUpperBound(index_key)}, read_options_);
  while (cursor.Next()) RequireNoConflict(cursor.GetKey(), cursor.GetRow());
}

void ExclusionChecker::RequireNoConflict(std::string_view key, transaction::RowView entry) {
  while (std::optional<Error> violation = FindConflict(key, entry)) {
    if (context_.transaction.PrepareToReport(index_.index->tree_id, conflict_key_))
      throw std::move(*violation);
  }
}

}  // namespace tusker::sql
