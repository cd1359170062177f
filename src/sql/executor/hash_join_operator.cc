// A hash join of any type. If the build side exceeds the operator budget, both sides are sorted by their key
// bytes and merged instead, which needs no assumption about the distribution of keys.
#include <memory>
#include <optional>
#include <vector>

#include "sql/executor/key_file.h"
#include "sql/executor/key_table.h"
#include "sql/executor/operator.h"
#include "sql/executor/operator_sorter.h"
#include "sql/executor/row_store.h"

namespace tusker::sql {
namespace {

// Evaluates the key of one side. A key with a NULL matches nothing.
class KeyEncoder {
 public:
  KeyEncoder(ExecutionState& state, const HashJoinNode& node) : state_(state), node_(node), arena_(state) {}

  // Returns null for a key with a NULL.
  const EqualityKey* Encode(PlanExpression HashKey::*side) {
    arena_.Reset();
    key_.Clear();
    for (const HashKey& key : node_.keys) {
      const Value value = state_.Evaluate(key.*side, arena_);
      if (value.IsNull()) return nullptr;
      key_.Append(key.representation, value);
    }
    return &key_;
  }

 private:
  ExecutionState& state_;
  const HashJoinNode& node_;
  OperatorArena arena_;
  EqualityKey key_;
};

// Stands for a key with a NULL when rows are sorted. Other keys are whole words.
constexpr std::string_view kNullKey = "N";

std::string_view GetSortKey(const EqualityKey* key) { return key != nullptr ? key->GetBytes() : kNullKey; }

bool KeepsBuildRows(JoinType type) { return type == JoinType::kRight || type == JoinType::kFull; }
bool KeepsProbeRows(JoinType type) {
  return type == JoinType::kLeft || type == JoinType::kFull || type == JoinType::kAnti;
}

// Each source lists the probe rows and, for each, its candidate build rows. A call that
// returns true has loaded a row's slots. If NextProbeRow sets `is_unmatched_build_row`, it has loaded a build
// row that matched nothing instead of a probe row.
class MergeSource {
 public:
  MergeSource(ExecutionState& state, const HashJoinNode& node)
      : state_(state),
        node_(node),
        build_rows_(state),
        probe_rows_(state),
        group_(state.GetContext().spill_space, state.GetAccountant()) {}

  void AddBuildRow(std::string_view key, std::string_view payload) { build_rows_.Add(key, payload); }

  void Start(Operator& probe, KeyEncoder& encoder) {
    build_rows_.Finish();
    std::string payload;
    for (probe.Open(); probe.Next();) {
      const EqualityKey* key = encoder.Encode(&HashKey::probe);
      if (key == nullptr && !KeepsProbeRows(node_.type)) continue;
      EncodeColumns(node_.probe_columns, state_.GetSlots(), payload);
      probe_rows_.Add(GetSortKey(key), payload);
    }
    probe_rows_.Finish();
    has_build_row_ = build_rows_.Next();
  }

  bool NextProbeRow(bool& is_unmatched_build_row) {
    if (!std::exchange(is_probe_row_pending_, false)) has_probe_row_ = probe_rows_.Next();
    // Pass the groups of build rows that come before the probe row.
    while (!has_probe_row_ || !has_group_ || group_key_ < probe_rows_.GetKey()) {
      if (has_group_ && LoadUnmatchedRow()) return is_probe_row_pending_ = is_unmatched_build_row = true;
      if (!LoadGroup()) break;
    }
    if (!has_probe_row_) return false;
    const bool has_candidates = has_group_ && group_key_ == probe_rows_.GetKey() && group_key_ != kNullKey;
    candidate_index_ = has_candidates ? 0 : group_.GetRecordCount();
    DecodeColumns(node_.probe_columns, probe_rows_.GetPayload().data(), state_.GetSlots());
    return true;
  }

  bool NextCandidate() {
    if (candidate_index_ == group_.GetRecordCount()) return false;
    LoadBuildRow(candidate_index_++);
    return true;
  }

  void MarkCandidateMatched() { is_matched_[candidate_index_ - 1] = true; }

 private:
  void LoadBuildRow(uint64_t index) {
    DecodeColumns(node_.build.columns, reader_.Read(index).data(), state_.GetSlots());
  }

  bool LoadUnmatchedRow() {
    if (!KeepsBuildRows(node_.type)) return false;
    while (unmatched_index_ < is_matched_.size() && is_matched_[unmatched_index_]) ++unmatched_index_;
    if (unmatched_index_ == is_matched_.size()) return false;
    LoadBuildRow(unmatched_index_++);
    return true;
  }

  // Reads the build rows with the next key.
  bool LoadGroup() {
    group_.Clear();
    has_group_ = has_build_row_ && (has_probe_row_ || KeepsBuildRows(node_.type));
    if (!has_group_) return false;
    group_key_ = build_rows_.GetKey();
    do {
      state_.CheckInterruption();
      group_.Append(build_rows_.GetPayload());
      has_build_row_ = build_rows_.Next();
    } while (has_build_row_ && build_rows_.GetKey() == group_key_);
    is_matched_.assign(group_.GetRecordCount(), false);
    unmatched_index_ = 0;
    return true;
  }

  ExecutionState& state_;
  const HashJoinNode& node_;
  OperatorSorter build_rows_;
  OperatorSorter probe_rows_;
  bool has_build_row_ = false;
  bool has_probe_row_ = false;
  bool is_probe_row_pending_ = false;

  RowStore group_;
  RowStore::Reader reader_{group_};
  std::string group_key_;
  bool has_group_ = false;
  std::vector<bool> is_matched_;
  uint64_t candidate_index_ = 0;
  uint64_t unmatched_index_ = 0;
};

// For a join that is opened once for each probe row, and so must keep its build side searchable.
class FileSource {
 public:
  FileSource(ExecutionState& state, const HashJoinNode& node, Operator& probe, KeyEncoder& encoder)
      : node_(node), slots_(state.GetSlots()), probe_(probe), encoder_(encoder), file_(state) {}

  void AddBuildRow(std::string_view key, std::string_view payload) { file_.Add(key, payload); }
  void Finish() { file_.Finish(); }

  bool NextProbeRow(bool& /*is_unmatched_build_row*/) {
    if (!probe_.Next()) return false;
    file_.Seek(GetSortKey(encoder_.Encode(&HashKey::probe)));
    return true;
  }

  bool NextCandidate() {
    if (!file_.Next()) return false;
    DecodeColumns(node_.build.columns, file_.GetPayload().data(), slots_);
    return true;
  }

  void MarkCandidateMatched() {}

 private:
  const HashJoinNode& node_;
  Value* const slots_;
  Operator& probe_;
  KeyEncoder& encoder_;
  KeyFile file_;
};

class HashSource {
 public:
  HashSource(ExecutionState& state, const HashJoinNode& node, Operator& probe, KeyEncoder& encoder)
      : node_(node),
        slots_(state.GetSlots()),
        probe_(probe),
        encoder_(encoder),
        table_(state.GetAccountant(), sizeof(RowList)) {}

  void Clear() {
    table_.Clear();
    null_key_rows_ = {};
  }
  bool IsOverBudget() { return table_.IsOverBudget(); }

  void AddBuildRow(const EqualityKey* key, std::string_view payload) {
    bool is_new = false;
    RowList& list = key != nullptr ? GetList(table_.FindOrInsert(*key, is_new)) : null_key_rows_;
    auto* row = new (table_.GetArena().Allocate(sizeof(Row) + payload.size()))
        Row{nullptr, static_cast<uint32_t>(payload.size()), false};
    std::copy(payload.begin(), payload.end(), row->GetPayload());
    (list.first == nullptr ? list.first : list.last->next) = row;
    list.last = row;
  }

  template <typename Source>
  void MoveTo(Source& source) {
    VisitRows([&](std::string_view key, Row& row) {
      source.AddBuildRow(key, {row.GetPayload(), row.payload_bytes});
    });
    Clear();
  }

  void Start() {
    is_probing_ = table_.GetFirst() != nullptr || KeepsProbeRows(node_.type);
    if (is_probing_) probe_.Open();
    unmatched_entry_ = KeepsBuildRows(node_.type) ? table_.GetFirst() : nullptr;
    if (KeepsBuildRows(node_.type))
      VisitRows([](std::string_view /*key*/, Row& row) { row.is_matched = false; });
    has_unread_null_key_rows_ = null_key_rows_.first != nullptr;
    next_row_ = nullptr;
  }

  bool NextProbeRow(bool& is_unmatched_build_row) {
    if (is_probing_) {
      next_row_ = nullptr;
      is_probing_ = probe_.Next();
      if (is_probing_) {
        const EqualityKey* key = encoder_.Encode(&HashKey::probe);
        KeyTable::Entry* entry = key != nullptr ? table_.Find(*key) : nullptr;
        if (entry != nullptr) next_row_ = GetList(entry).first;
        return true;
      }
    }
    return is_unmatched_build_row = LoadUnmatchedRow();
  }

  bool NextCandidate() {
    if (next_row_ == nullptr) return false;
    row_ = std::exchange(next_row_, next_row_->next);
    DecodeColumns(node_.build.columns, row_->GetPayload(), slots_);
    return true;
  }

  void MarkCandidateMatched() { row_->is_matched = true; }

 private:
  // The payload follows it in memory.
  struct Row {
    Row* next;
    uint32_t payload_bytes;
    bool is_matched;

    char* GetPayload() { return reinterpret_cast<char*>(this + 1); }
  };
  struct RowList {
    Row* first;
    Row* last;
  };

  static RowList& GetList(KeyTable::Entry* entry) { return *reinterpret_cast<RowList*>(entry->GetValue()); }

  template <typename Visit>
  void VisitRows(Visit visit) {
    const auto visit_list = [&](std::string_view key, const RowList& list) {
      for (Row* row = list.first; row != nullptr; row = row->next) {
        visit(key, *row);
        io::YieldIfNeeded();
      }
    };
    for (KeyTable::Entry* entry = table_.GetFirst(); entry != nullptr; entry = entry->next) {
      visit_list(entry->GetKeyBytes(), GetList(entry));
    }
    visit_list(kNullKey, null_key_rows_);
  }

  bool LoadUnmatchedRow() {
    while (true) {
      while (next_row_ != nullptr && next_row_->is_matched) next_row_ = next_row_->next;
      if (NextCandidate()) return true;
      if (unmatched_entry_ != nullptr) {
        next_row_ = GetList(std::exchange(unmatched_entry_, unmatched_entry_->next)).first;
      } else if (std::exchange(has_unread_null_key_rows_, false)) {
        next_row_ = null_key_rows_.first;
      } else {
        return false;
      }
      io::YieldIfNeeded();
    }
  }

  const HashJoinNode& node_;
  Value* const slots_;
  Operator& probe_;
  KeyEncoder& encoder_;
  KeyTable table_;
  RowList null_key_rows_{};
  bool has_unread_null_key_rows_ = false;
  bool is_probing_ = false;
  Row* row_ = nullptr;
  Row* next_row_ = nullptr;
  KeyTable::Entry* unmatched_entry_ = nullptr;
};

class HashJoinOperator final : public Operator {
 public:
  HashJoinOperator(ExecutionState& state, const HashJoinNode& node)
      : Operator(state),
        node_(node),
        probe_(state.MakeOperator(*node.inputs[0])),
        build_(state.MakeOperator(*node.inputs[1])),
        encoder_(state, node),
        correlation_(node.build.tracked_columns),
        arena_(state),
        hash_(state, node, *probe_, encoder_) {}

  void Open() override {
    if (correlation_.HasChanged(slots_) || merge_ != nullptr) Build();
    if (file_ != nullptr) {
      probe_->Open();
    } else if (merge_ != nullptr) {
      merge_->Start(*probe_, encoder_);
    } else {
      hash_.Start();
    }
    has_probe_row_ = false;
  }

  bool Next() override {
    if (file_ != nullptr) return Join(*file_);
    return merge_ != nullptr ? Join(*merge_) : Join(hash_);
  }

 private:
  void Build() {
    hash_.Clear();
    merge_.reset();
    file_.reset();
    build_->Open();
    while (const std::optional<const EqualityKey*> key = ReadBuildRow()) {
      hash_.AddBuildRow(*key, payload_);
      if (!hash_.IsOverBudget()) continue;
      if (!node_.is_lookup) return Spill(*(merge_ = std::make_unique<MergeSource>(state_, node_)));
      Spill(*(file_ = std::make_unique<FileSource>(state_, node_, *probe_, encoder_)));
      return file_->Finish();
    }
  }

  // Sets payload_, and returns the row's key.
  std::optional<const EqualityKey*> ReadBuildRow() {
    while (build_->Next()) {
      const EqualityKey* key = encoder_.Encode(&HashKey::build);
      if (key == nullptr && !KeepsBuildRows(node_.type)) continue;
      EncodeColumns(node_.build.columns, slots_, payload_);
      return key;
    }
    return std::nullopt;
  }

  template <typename Source>
  void Spill(Source& source) {
    hash_.MoveTo(source);
    while (const std::optional<const EqualityKey*> key = ReadBuildRow())
      source.AddBuildRow(GetSortKey(*key), payload_);
  }

  template <typename Source>
  bool Join(Source& source) {
    while (true) {
      if (!has_probe_row_) {
        state_.CheckInterruption();
        bool is_unmatched_build_row = false;
        if (!source.NextProbeRow(is_unmatched_build_row)) return false;
        if (is_unmatched_build_row) {
          SetToNull(node_.probe_columns, slots_);
          return true;
        }
        has_probe_row_ = true;
        is_probe_row_matched_ = false;
      }
      if (FindMatch(source)) {
        is_probe_row_matched_ = true;
        has_probe_row_ = node_.type != JoinType::kSemi && node_.type != JoinType::kAnti;
        if (node_.type != JoinType::kAnti) return true;
        continue;
      }
      has_probe_row_ = false;
      if (!is_probe_row_matched_ && KeepsProbeRows(node_.type)) {
        SetToNull(node_.build.columns, slots_);
        return true;
      }
    }
  }

  template <typename Source>
  bool FindMatch(Source& source) {
    while (source.NextCandidate()) {
      if (is_probe_row_matched_ || node_.condition.compiled != nullptr) state_.CheckInterruption();
      arena_.Reset();
      if (!state_.Test(node_.condition, arena_)) continue;
      if (KeepsBuildRows(node_.type)) source.MarkCandidateMatched();
      return true;
    }
    return false;
  }

  const HashJoinNode& node_;
  Operator* const probe_;
  Operator* const build_;
  KeyEncoder encoder_;
  CorrelationTracker correlation_;
  OperatorArena arena_;
  std::string payload_;
  HashSource hash_;
  std::unique_ptr<MergeSource> merge_;
  std::unique_ptr<FileSource> file_;
  bool has_probe_row_ = false;
  bool is_probe_row_matched_ = false;
};

}  // namespace

Operator* MakeHashJoinOperator(ExecutionState& state, const HashJoinNode& node) {
  return state.New<HashJoinOperator>(state, node);
}

}  // namespace tusker::sql
