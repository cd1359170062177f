#include "sql/executor/window_frame.h"

#include <algorithm>

#include "common/error.h"
#include "sql/functions/function.h"
#include "sql/types/compare.h"
#include "sql/types/format.h"

namespace tusker::sql {
namespace {

// Larger offsets are as good as unbounded, and adding to this one cannot overflow.
constexpr int64_t kMaxOffset = int64_t{1} << 60;

}  // namespace

WindowPartition::WindowPartition(ExecutionState& state, const WindowNode& node)
    : state_(state),
      node_(node),
      arena_(state),
      rows_(state.GetContext().spill_space, state.GetAccountant()),
      start_(rows_, node.start),
      end_(rows_, node.end) {}

void WindowPartition::Open() {
  EvaluateOffset(start_, "starting");
  EvaluateOffset(end_, "ending");
}

void WindowPartition::EvaluateOffset(Edge& edge, std::string_view name) {
  if (edge.plan.offset.compiled == nullptr) return;
  const Value offset = state_.Evaluate(edge.plan.offset, arena_);
  if (offset.IsNull()) ThrowError(sqlstate::kNullValueNotAllowed, "frame {} offset must not be null", name);
  const Oid type = edge.plan.offset.bound->type.oid;
  if (CompareValues(GetRepresentation(type), offset,
                    ParseText(type, "0", state_.GetContext().functions, arena_)) < 0) {
    ThrowError(sqlstate::kInvalidPrecedingOrFollowingSize, "frame {} offset must not be negative", name);
  }
  if (node_.window->frame_mode == FrameMode::kRange) return;
  edge.offset = std::min(offset.GetInteger(), kMaxOffset) *
                (edge.plan.edge->kind == FrameEdgeKind::kPreceding ? -1 : 1);
}

void WindowPartition::Clear() {
  rows_.Clear();
  last_peer_group_index_ = -1;
  peer_group_index_ = -1;
  peers_ = {};
  start_.position = 0;
  end_.position = 0;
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

void WindowPartition::MoveTo(int64_t row_index) {
  row_index_ = row_index;
  if (row_index == peers_.end) {
    ++peer_group_index_;
    peers_ = {row_index, peer_group_index_ == last_peer_group_index_ ? GetRowCount() : row_index + 1};
    while (peers_.end < GetRowCount() && ReadPeerGroupIndex(peer_reader_, peers_.end) == peer_group_index_)
      ++peers_.end;
  }
  MoveEdge(start_, false);
  MoveEdge(end_, true);
}

void WindowPartition::MoveEdge(Edge& edge, bool is_end) {
  const FrameEdgeKind kind = edge.plan.edge->kind;
  const FrameMode mode = node_.window->frame_mode;
  if (kind == FrameEdgeKind::kUnboundedPreceding) {
    edge.position = 0;
  } else if (kind == FrameEdgeKind::kUnboundedFollowing) {
    edge.position = GetRowCount();
  } else if (mode == FrameMode::kRows) {
    edge.position = std::clamp<int64_t>(row_index_ + edge.offset + (is_end ? 1 : 0), 0, GetRowCount());
  } else if (kind == FrameEdgeKind::kCurrentRow) {
    edge.position = is_end ? peers_.end : peers_.begin;
  } else if (mode == FrameMode::kGroups) {
    const int64_t group_index = peer_group_index_ + edge.offset + (is_end ? 1 : 0);
    while (edge.position < GetRowCount() && ReadPeerGroupIndex(edge.reader, edge.position) < group_index)
      ++edge.position;
  } else if (row_index_ == peers_.begin) {
    MoveRangeEdge(edge, is_end);
  }
}

void WindowPartition::MoveRangeEdge(Edge& edge, bool is_end) {
  const KeyColumn& key = node_.order_keys[0];
  const Value& key_slot = state_.GetSlots()[key.column];
  LoadRow(edge.reader, row_index_);
  if (key_slot.IsNull()) {
    edge.position = is_end ? peers_.end : peers_.begin;
    return;
  }
  arena_.Reset();
  const Value limit = state_.Evaluate(edge.plan.range_limit, arena_).CopyTo(arena_);
  // The start passes the rows before the limit, and the end passes all that are not after it.
  const Function* comparison =
      is_end != key.order.is_descending ? edge.plan.edge->range_greater : edge.plan.edge->range_less;
  const Type types[] = {node_.window->order_by[0].expression->type, edge.plan.range_limit.bound->type};
  for (; edge.position < GetRowCount(); ++edge.position) {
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

std::array<RowRange, 3> WindowPartition::GetFrame() const {
  const RowRange frame{start_.position, std::max(start_.position, end_.position)};
  const FrameExclusion exclusion = node_.window->frame_exclusion;
  if (exclusion == FrameExclusion::kNone) return {frame};
  const auto clip = [&](int64_t begin, int64_t end) {
    return RowRange{std::clamp(begin, frame.begin, frame.end), std::clamp(end, frame.begin, frame.end)};
  };
  const RowRange excluded =
      exclusion == FrameExclusion::kCurrentRow ? RowRange{row_index_, row_index_ + 1} : peers_;
  return {clip(frame.begin, excluded.begin),
          exclusion == FrameExclusion::kTies ? clip(row_index_, row_index_ + 1) : RowRange{},
          clip(excluded.end, frame.end)};
}

}  // namespace tusker::sql
