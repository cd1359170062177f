#include "sql/executor/window_frame.h"

#include <algorithm>
#include <cmath>

#include "common/error.h"
#include "sql/functions/function.h"
#include "sql/types/compare.h"
#include "sql/types/format.h"
#include "sql/types/numeric.h"

namespace tusker::sql {
namespace {

// Larger offsets are as good as unbounded, and adding to this one cannot overflow.
constexpr int64_t kMaxOffset = int64_t{1} << 60;
// Reading a few rows ahead saves switching the slots between the input and the stored rows.
constexpr int64_t kReadAheadCount = 16;

bool IsNotANumber(Oid type, Value value) {
  return type == oid::kNumeric ? GetNumericKind(value) == NumericKind::kNan
                               : type == oid::kFloat8 && std::isnan(value.GetFloat());
}

}  // namespace

WindowPartition::WindowPartition(ExecutionState& state, const WindowNode& node)
    : state_(state),
      node_(node),
      input_(state.MakeOperator(*node.inputs[0])),
      input_row_(state, node.columns),
      arena_(state),
      rows_(state.GetContext().spill_space, state.GetAccountant()),
      start_(rows_, node.start),
      end_(rows_, node.end) {}

void WindowPartition::Open() {
  EvaluateOffset(start_, "starting");
  EvaluateOffset(end_, "ending");
  rows_.Clear();
  is_complete_ = true;
  row_index_ = 0;
  input_row_.Discard();
  input_->Open();
  has_next_partition_ = input_->Next();
}

void WindowPartition::EvaluateOffset(Edge& edge, std::string_view name) {
  if (edge.plan.offset.compiled == nullptr) return;
  const Value offset = state_.Evaluate(edge.plan.offset, arena_);
  if (offset.IsNull()) ThrowError(sqlstate::kNullValueNotAllowed, "frame {} offset must not be null", name);
  const Oid type = edge.plan.offset.bound->type.oid;
  if (CompareValues(GetRepresentation(type), offset,
                    ParseText(type, "0", state_.GetContext().functions, arena_)) < 0 ||
      IsNotANumber(type, offset)) {
    ThrowError(sqlstate::kInvalidPrecedingOrFollowingSize, "frame {} offset must not be negative or NaN",
               name);
  }
  if (node_.window->frame_mode == FrameMode::kRange) return;
  edge.offset = std::min(offset.GetInteger(), kMaxOffset) *
                (edge.plan.edge->kind == FrameEdgeKind::kPreceding ? -1 : 1);
}

void WindowPartition::StartPartition() {
  input_row_.Restore();
  rows_.Clear();
  last_peer_group_index_ = -1;
  peer_group_index_ = -1;
  row_index_ = 0;
  for (Edge* edge : {&start_, &end_}) {
    edge->position = 0;
    edge->peer_begin = -1;
  }
  is_complete_ = false;
  EncodeEqualityKey(node_.partition_keys, state_.GetSlots(), partition_key_);
  AddRow();
  input_row_.Save();
}

bool WindowPartition::ReadInput(int64_t row_index) {
  if (is_complete_) return false;
  input_row_.Restore();
  while (!is_complete_ && GetStoredCount() - kReadAheadCount <= row_index) {
    has_next_partition_ = input_->Next();
    if (has_next_partition_) EncodeEqualityKey(node_.partition_keys, state_.GetSlots(), key_);
    is_complete_ = !has_next_partition_ || key_ != partition_key_;
    if (!is_complete_) AddRow();
  }
  input_row_.Save();
  return row_index < GetStoredCount();
}

void WindowPartition::AddRow() {
  EncodeEqualityKey(node_.order_keys, state_.GetSlots(), key_);
  if (last_peer_group_index_ < 0 || key_ != last_key_) {
    ++last_peer_group_index_;
    last_key_ = key_;
  }
  EncodeColumns(node_.columns, state_.GetSlots(), record_);
  Append<int64_t>(record_, last_peer_group_index_);
  rows_.Append(record_);
}

void WindowPartition::LoadRow(RowStore::Reader& reader, int64_t row_index) {
  state_.CheckInterruption();
  DecodeColumns(node_.columns, reader.Read(row_index).data(), state_.GetSlots());
}

int64_t WindowPartition::ReadPeerGroupIndex(RowStore::Reader& reader, int64_t row_index) {
  state_.CheckInterruption();
  const std::string_view record = reader.Read(row_index);
  return Load<int64_t>(record.data() + record.size() - sizeof(int64_t));
}

bool WindowPartition::Advance() {
  if (!HasRow(++row_index_)) {
    if (!has_next_partition_) return false;
    StartPartition();
  }
  const int64_t peer_group_index = ReadPeerGroupIndex(peer_reader_, row_index_);
  if (std::exchange(peer_group_index_, peer_group_index) != peer_group_index)
    peers_ = {row_index_, row_index_};
  return true;
}

int64_t WindowPartition::GetPeerEnd() {
  if (peers_.end > peers_.begin) return peers_.end;
  if (node_.order_keys.empty()) return peers_.end = GetRowCount();
  peers_.end = row_index_ + 1;
  while (HasRow(peers_.end) && ReadPeerGroupIndex(peer_reader_, peers_.end) == peer_group_index_)
    ++peers_.end;
  return peers_.end;
}

void WindowPartition::MoveEdge(Edge& edge, bool is_end) {
  const FrameEdgeKind kind = edge.plan.edge->kind;
  const FrameMode mode = node_.window->frame_mode;
  if (kind == FrameEdgeKind::kUnboundedPreceding) {
    edge.position = 0;
  } else if (kind == FrameEdgeKind::kUnboundedFollowing) {
    edge.position = GetRowCount();
  } else if (mode == FrameMode::kRows) {
    edge.position = ClampToEnd(std::max<int64_t>(row_index_ + edge.offset + (is_end ? 1 : 0), 0));
  } else if (kind == FrameEdgeKind::kCurrentRow) {
    edge.position = is_end ? GetPeerEnd() : peers_.begin;
  } else if (mode == FrameMode::kGroups) {
    const int64_t group_index = peer_group_index_ + edge.offset + (is_end ? 1 : 0);
    while (HasRow(edge.position) && ReadPeerGroupIndex(edge.reader, edge.position) < group_index)
      ++edge.position;
  } else if (std::exchange(edge.peer_begin, peers_.begin) != peers_.begin) {
    MoveRangeEdge(edge, is_end);
  }
}

void WindowPartition::MoveRangeEdge(Edge& edge, bool is_end) {
  const KeyColumn& key = node_.order_keys[0];
  const Value& key_slot = state_.GetSlots()[key.column];
  LoadRow(edge.reader, row_index_);
  if (key_slot.IsNull()) {
    edge.position = is_end ? GetPeerEnd() : peers_.begin;
    return;
  }
  arena_.Reset();
  Value limit = state_.Evaluate(edge.plan.range_limit, arena_).CopyTo(arena_);
  const bool is_upper_limit = is_end != key.order.is_descending;
  const Oid limit_type = edge.plan.range_limit.bound->type.oid;
  // Infinity minus an infinite offset excludes no number.
  if (IsNotANumber(limit_type, limit) && !IsNotANumber(limit_type, key_slot))
    limit = ParseText(limit_type, is_upper_limit ? "Infinity" : "-Infinity", state_.GetContext().functions,
                      arena_);
  // The start passes the rows before the limit, and the end passes all that are not after it.
  const Function* comparison = is_upper_limit ? edge.plan.edge->range_greater : edge.plan.edge->range_less;
  const Type types[] = {node_.window->order_by[0].expression->type, edge.plan.range_limit.bound->type};
  for (; HasRow(edge.position); ++edge.position) {
    LoadRow(edge.reader, edge.position);
    const Value arguments[] = {key_slot, limit};
    const bool is_passed =
        key_slot.IsNull()
            ? key.order.nulls_first
            : comparison->scalar({state_.GetContext().functions, arena_, types, oid::kBool}, arguments)
                      .IsTrue() != is_end;
    if (!is_passed) break;
  }
}

std::array<RowRange, 3> WindowPartition::GetFrame() {
  MoveEdge(start_, false);
  MoveEdge(end_, true);
  const RowRange frame{start_.position, std::max(start_.position, end_.position)};
  const FrameExclusion exclusion = node_.window->frame_exclusion;
  if (exclusion == FrameExclusion::kNone) return {frame};
  const auto clip = [&](int64_t begin, int64_t end) {
    return RowRange{std::clamp(begin, frame.begin, frame.end), std::clamp(end, frame.begin, frame.end)};
  };
  const RowRange excluded = exclusion == FrameExclusion::kCurrentRow ? RowRange{row_index_, row_index_ + 1}
                                                                     : RowRange{peers_.begin, GetPeerEnd()};
  return {clip(frame.begin, excluded.begin),
          exclusion == FrameExclusion::kTies ? clip(row_index_, row_index_ + 1) : RowRange{},
          clip(excluded.end, frame.end)};
}

}  // namespace tusker::sql
