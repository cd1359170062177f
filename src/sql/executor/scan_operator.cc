// Reads stored tables, through their own tree or a secondary index.
#include "btree/prefetch.h"
#include "buffer/miss_scope.h"
#include "sql/executor/operator.h"
#include "sql/executor/operator_sorter.h"
#include "sql/planner/cost_model.h"
#include "sql/planner/key_ranges.h"
#include "sql/table/key_codec.h"
#include "transaction/cursor.h"

namespace tusker::sql {
namespace {

// A scan's read-ahead doubles with each miss, so that one which a LIMIT ends early reads few pages in vain.
constexpr int kFirstReadAheadCount = 4;
constexpr int kMaxReadAheadCount = 64;
// Peeked rows are not filtered, so they are shown only while the filter accepts over a third of the recent
// rows. A rejected row costs one point.
constexpr int kAcceptedRowScore = 2;
constexpr int kMaxAcceptanceScore = 64;

// The parts that point lookups and range scans share.
class ScanOperator : public Operator {
 protected:
  ScanOperator(ExecutionState& state, const ScanNode& node)
      : Operator(state),
        node_(node),
        ranges_(node, state.GetEvaluationState(), state.GetAccountant()),
        arena_(state),
        is_secondary_(node.IsSecondary()),
        is_counting_(node.table_columns == 0 && node.index_key_loads.empty() &&
                     node.table_key_loads.empty() && node.included_loads.empty() &&
                     node.filter.compiled == nullptr && node.key_column == kNoColumn &&
                     node.version_column == kNoColumn) {}
  ~ScanOperator() = default;

  transaction::TreeId GetTree() const {
    return is_secondary_ ? node_.index->tree_id : node_.from->table->tree_id;
  }

  transaction::ReadOptions GetReadOptions(bool is_for_index) const {
    return {.columns = is_for_index ? transaction::kAllColumns : node_.table_columns,
            .scope = is_for_index ? transaction::ReadScope::kColumns : GetReadScope(node_.version_column),
            .is_skip_locked = node_.from->lock_wait == RowLockWait::kSkipLocked,
            .is_bulk = node_.is_bulk,
            .reserves_buffer = true};
  }

  // Loads the slots from an entry of GetTree(). Returns false if the filter rejects it.
  [[gnu::always_inline]] bool Accept(std::string_view key, std::string_view row_bytes,
                                     std::string_view version) {
    state_.AddReadCost(cost::kScanRow);
    if (is_counting_) return true;
    if (is_secondary_) return AcceptIndexEntry(key, row_bytes);
    const transaction::RowView row(row_bytes);
    SetTableKey(key);
    SetVersion(version);
    if (node_.filter.compiled != nullptr) {
      arena_.Reset();
      LoadFields(node_.filter_loads, row, slots_);
      if (!state_.Evaluate(node_.filter, arena_).IsTrue()) return false;
    }
    LoadFields(node_.output_loads, row, slots_);
    return true;
  }

  // Call it after a range without entries.
  [[gnu::noinline]] void SkipEmptyRanges() {
    state_.AddReadCost(cost::kSeek);
    transaction::Cursor cursor;
    cursor.Open(state_.GetTransaction(), GetTree(), ranges_.GetRemainingKeys(), GetReadOptions(is_secondary_),
                GetDirection());
    ranges_.SkipTo(cursor.Next() ? std::optional(cursor.GetKey()) : std::nullopt);
  }

  transaction::ScanDirection GetDirection() const {
    return node_.is_backward ? transaction::ScanDirection::kBackward : transaction::ScanDirection::kForward;
  }

  void SetTableKey(std::string_view key) {
    if (node_.key_column != kNoColumn) slots_[node_.key_column] = Value::FromBytes(key);
  }

  void SetVersion(std::string_view version) {
    if (node_.version_column != kNoColumn) slots_[node_.version_column] = Value::FromBytes(version);
  }

  int TakeReadAheadCount() {
    return std::exchange(read_ahead_count_, std::min(2 * read_ahead_count_, kMaxReadAheadCount));
  }

  void PrefetchNextRanges(buffer::BufferPool& pool, int range_count) const {
    std::string key;
    for (int index = 0; index < range_count && ranges_.PeekLower(index, key); ++index)
      btree::PrefetchPath(btree::Tree(pool, GetTree()), key);
  }

  void PrefetchRow(buffer::BufferPool& pool, std::string_view index_key, transaction::RowView entry) const {
    btree::PrefetchPath(btree::Tree(pool, node_.from->table->tree_id),
                        GetTableKey(index_key, entry.GetColumn(kLocatorField)));
  }

  bool FetchesRows() const {
    return is_secondary_ && (IsFetchedBeforeFilter() || !node_.output_loads.empty());
  }

  const ScanNode& node_;
  KeyRanges ranges_;
  int read_ahead_count_ = kFirstReadAheadCount;

 private:
  bool IsFetchedBeforeFilter() const {
    return !node_.filter_loads.empty() || node_.version_column != kNoColumn;
  }

  bool AcceptIndexEntry(std::string_view key, std::string_view entry_bytes) {
    arena_.Reset();
    const transaction::RowView entry(entry_bytes);
    const std::string_view table_key = GetTableKey(key, entry.GetColumn(kLocatorField));
    SetTableKey(table_key);
    LoadKey(node_.index_key_loads, key);
    LoadKey(node_.table_key_loads, table_key);
    LoadFields(node_.included_loads, entry, slots_);
    const bool is_fetched_first = IsFetchedBeforeFilter();
    if (is_fetched_first && !Fetch(table_key, node_.filter_loads)) return false;
    if (!state_.Test(node_.filter, arena_)) return false;
    if (is_fetched_first) {
      LoadFields(node_.output_loads, table_row_.GetRow(), slots_);
    } else if (!node_.output_loads.empty() && !Fetch(table_key, node_.output_loads)) {
      return false;
    }
    return true;
  }

  bool Fetch(std::string_view table_key, std::span<const FieldLoad> loads) {
    state_.AddReadCost(cost::kLookup);
    if (!state_.GetTransaction().Get(node_.from->table->tree_id, table_key, table_row_,
                                     GetReadOptions(false))) {
      return false;
    }
    SetVersion(table_row_.GetVersion());
    LoadFields(loads, table_row_.GetRow(), slots_);
    return true;
  }

  void LoadKey(std::span<const KeyColumn> parts, std::string_view key) {
    for (const KeyColumn& part : parts) {
      if (part.column == kNoColumn) {
        SkipKey(part.representation, part.order, key);
      } else {
        slots_[part.column] = DecodeKey(part.representation, part.order, key, arena_);
      }
    }
  }

  OperatorArena arena_;
  const bool is_secondary_;
  const bool is_counting_;  // Nothing of an entry is needed.
  transaction::RowBuffer table_row_;
};

class PointScanOperator final : public ScanOperator {
 public:
  PointScanOperator(ExecutionState& state, const ScanNode& node) : ScanOperator(state, node) {}

  void Open() override { ranges_.Open(); }

  bool Next() override {
    const auto prefetch = [this](buffer::BufferPool& pool) { PrefetchNextRanges(pool, kMaxReadAheadCount); };
    const buffer::MissScope miss_scope(prefetch);
    while (ranges_.Next()) {
      state_.CheckInterruption();
      const std::string_view key = ranges_.GetLower();
      if (key.size() > kMaxKeyBytes) continue;
      state_.AddReadCost(cost::kLookup);
      if (node_.skips_read) {
        SetTableKey(key);
        return true;
      }
      if (state_.GetTransaction().Get(GetTree(), key, entry_, GetReadOptions(node_.IsSecondary()))) {
        if (Accept(key, entry_.GetRow().GetBytes(), entry_.GetVersion())) return true;
      } else if (ranges_.ShouldSkip()) {
        SkipEmptyRanges();
      }
    }
    return false;
  }

 private:
  transaction::RowBuffer entry_;
};

class RangeScanOperator : public ScanOperator {
 public:
  RangeScanOperator(ExecutionState& state, const ScanNode& node) : ScanOperator(state, node) {}

  virtual ~RangeScanOperator() = default;

  void Open() override {
    ranges_.Open();
    is_in_range_ = is_range_empty_ = false;
  }

  bool Next() override {
    while (is_in_range_ || OpenNextRange()) {
      while (is_range_empty_ ? MoveToFirstEntry() : cursor_.Next()) {
        is_range_empty_ = false;
        if (FetchesRows() ? FetchAndAccept()
                          : Accept(cursor_.GetKey(), cursor_.GetRow().GetBytes(), cursor_.GetVersion())) {
          acceptance_score_ = std::min(acceptance_score_ + kAcceptedRowScore, kMaxAcceptanceScore);
          return true;
        }
        acceptance_score_ -= acceptance_score_ > 0;
      }
      is_in_range_ = false;
    }
    return false;
  }

  void PeekTableRows(transaction::Cursor::EntryVisitor visit) override {
    if (!node_.IsSecondary() && acceptance_score_ >= kMaxAcceptanceScore / 2)
      cursor_.PeekEntries(TakeReadAheadCount(), visit, /*is_settled_only=*/true);
  }

 protected:
  bool MoveToFirstEntry() {
    const auto prefetch = [this](buffer::BufferPool& pool) {
      PrefetchNextRanges(pool, TakeReadAheadCount());
    };
    const buffer::MissScope miss_scope(prefetch);
    return cursor_.Next();
  }

  bool FetchAndAccept() {
    const auto prefetch = [this](buffer::BufferPool& pool) {
      cursor_.PeekEntries(TakeReadAheadCount(), [&](std::string_view key, transaction::RowView entry) {
        PrefetchRow(pool, key, entry);
      });
    };
    const buffer::MissScope miss_scope(prefetch);
    return Accept(cursor_.GetKey(), cursor_.GetRow().GetBytes(), cursor_.GetVersion());
  }

  bool OpenNextRange() {
    if (std::exchange(is_range_empty_, true) && ranges_.ShouldSkip()) SkipEmptyRanges();
    if (!ranges_.Next()) return false;
    state_.AddReadCost(cost::kSeek);
    state_.CheckInterruption();
    cursor_.Open(state_.GetTransaction(), GetTree(), {ranges_.GetLower(), ranges_.GetUpper()},
                 GetReadOptions(node_.IsSecondary()), GetDirection());
    return is_in_range_ = true;
  }

  transaction::Cursor cursor_;
  int acceptance_score_ = 0;
  bool is_in_range_ = false;
  bool is_range_empty_ = false;  // The range that was opened last has given no entry.
};

// Fetches the rows of many index entries in the table's order, so that each page is visited once.
class SortedFetchOperator final : public RangeScanOperator {
 public:
  SortedFetchOperator(ExecutionState& state, const ScanNode& node)
      : RangeScanOperator(state, node), entries_(state) {}

  void Open() override {
    RangeScanOperator::Open();
    entries_.Clear();
    unread_batch_ = {};
    has_sorted_entries_ = true;
    while (OpenNextRange()) {
      while (is_range_empty_ ? MoveToFirstEntry() : cursor_.Next()) {
        is_range_empty_ = false;
        payload_.clear();
        AppendLengthPrefixed(payload_, cursor_.GetKey());
        payload_ += cursor_.GetRow().GetBytes();
        entries_.Add(GetTableKey(cursor_.GetKey(), cursor_.GetRow().GetColumn(kLocatorField)), payload_);
      }
    }
    entries_.Finish();
  }

  bool Next() override {
    const auto prefetch = [this](buffer::BufferPool& pool) {
      for (std::string_view batch = unread_batch_; !batch.empty();) {
        const auto [key, entry] = TakeEntry(batch);
        PrefetchRow(pool, key, transaction::RowView(entry));
      }
    };
    const buffer::MissScope miss_scope(prefetch);
    while (!unread_batch_.empty() || ReadBatch()) {
      state_.CheckInterruption();
      const auto [key, entry] = TakeEntry(unread_batch_);
      if (Accept(key, entry, /*version=*/{})) return true;
    }
    return false;
  }

 private:
  static constexpr size_t kMaxBatchBytes = 4 * kKiB;  // Small enough not to be charged.

  // The sorter shows one entry at a time, and read-ahead needs several.
  bool ReadBatch() {
    batch_.clear();
    for (int count = 0; has_sorted_entries_ && count < kMaxReadAheadCount && batch_.size() < kMaxBatchBytes;
         ++count) {
      has_sorted_entries_ = entries_.Next();
      if (has_sorted_entries_) AppendLengthPrefixed(batch_, entries_.GetPayload());
    }
    unread_batch_ = batch_;
    return !batch_.empty();
  }

  static std::pair<std::string_view, std::string_view> TakeEntry(std::string_view& batch) {
    ByteReader batch_reader(batch);
    ByteReader reader(batch_reader.ReadLengthPrefixed());
    batch = batch_reader.GetRemaining();
    const std::string_view key = reader.ReadLengthPrefixed();
    return {key, reader.GetRemaining()};
  }

  OperatorSorter entries_;
  bool has_sorted_entries_ = false;
  std::string batch_;
  std::string_view unread_batch_;
  std::string payload_;
};

}  // namespace

Operator* MakeScanOperator(ExecutionState& state, const ScanNode& node) {
  if (node.is_point) return state.New<PointScanOperator>(state, node);
  if (node.sorts_table_keys) return state.New<SortedFetchOperator>(state, node);
  return state.New<RangeScanOperator>(state, node);
}

}  // namespace tusker::sql
