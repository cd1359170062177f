// One partition of a window, and the frame of its current row.
#pragma once

#include <array>
#include <cstdint>
#include <limits>

#include "sql/executor/operator.h"
#include "sql/executor/row_store.h"

namespace tusker::sql {

// The rows [begin, end) of a partition.
struct RowRange {
  int64_t begin = 0;
  int64_t end = 0;
};

// Reads rows from the node's input only as far as they are asked for. Every method may overwrite the slots.
class WindowPartition {
 public:
  WindowPartition(ExecutionState& state, const WindowNode& node);

  // Opens the input, and starts before its first row.
  void Open();
  // Moves to the next row, in this partition or the next. Returns false at the end of the input.
  bool Advance();
  int64_t GetRowIndex() const { return row_index_; }

  bool HasRow(int64_t row_index) { return row_index < GetStoredCount() || ReadInput(row_index); }
  int64_t GetRowCount() { return ClampToEnd(std::numeric_limits<int64_t>::max()); }
  RowStore& GetRows() { return rows_; }
  // Writes a row that exists to the slots. Its values last until the next use of `reader`.
  void LoadRow(RowStore::Reader& reader, int64_t row_index);

  int64_t GetPeerGroupIndex() const { return peer_group_index_; }
  int64_t GetPeerBegin() const { return peers_.begin; }
  int64_t GetPeerEnd();
  // The frame, as ascending ranges around what the EXCLUDE clause removes. Without one, only the first has
  // rows.
  std::array<RowRange, 3> GetFrame();

 private:
  // An edge only moves forward.
  struct Edge {
    Edge(RowStore& rows, const FrameEdge& frame_edge) : plan(frame_edge), reader(rows) {}

    const FrameEdge& plan;
    RowStore::Reader reader;
    int64_t offset = 0;  // Negative for PRECEDING.
    int64_t position = 0;
    int64_t peer_begin = -1;  // RANGE: the peer group for which `position` was found.
  };

  int64_t GetStoredCount() const { return static_cast<int64_t>(rows_.GetRecordCount()); }
  int64_t ClampToEnd(int64_t position) { return HasRow(position - 1) ? position : GetStoredCount(); }
  bool ReadInput(int64_t row_index);
  void StartPartition();
  void AddRow();
  void EvaluateOffset(Edge& edge, std::string_view name);
  int64_t ReadPeerGroupIndex(RowStore::Reader& reader, int64_t row_index);
  void MoveEdge(Edge& edge, bool is_end);
  void MoveRangeEdge(Edge& edge, bool is_end);

  ExecutionState& state_;
  const WindowNode& node_;
  Operator* const input_;
  SlotBackup input_row_;
  bool is_complete_ = true;          // All rows of the partition are stored.
  bool has_next_partition_ = false;  // The input is at its first row.
  EqualityKey partition_key_;
  OperatorArena arena_;
  RowStore rows_;  // Each is the columns, then its peer group's index.
  std::string record_;
  EqualityKey key_;
  EqualityKey last_key_;
  int64_t last_peer_group_index_ = -1;

  RowStore::Reader peer_reader_{rows_};
  int64_t row_index_ = 0;
  RowRange peers_;  // The end is found on demand, and equals the beginning until then.
  int64_t peer_group_index_ = -1;
  Edge start_;
  Edge end_;
};

}  // namespace tusker::sql
