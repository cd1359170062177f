// One partition of a window, and the frame of its current row.
#pragma once

#include <array>
#include <cstdint>

#include "sql/executor/operator.h"
#include "sql/executor/row_store.h"

namespace tusker::sql {

// The rows [begin, end) of a partition.
struct RowRange {
  int64_t begin = 0;
  int64_t end = 0;
};

class WindowPartition {
 public:
  WindowPartition(ExecutionState& state, const WindowNode& node);

  // Evaluates the frame's offsets.
  void Open();
  void Clear();
  // Appends the row that is in the slots.
  void AddRow();

  int64_t GetRowCount() const { return static_cast<int64_t>(rows_.GetRecordCount()); }
  RowStore& GetRows() { return rows_; }
  // Writes a row to the slots. Its values last until the next use of `reader`.
  void LoadRow(RowStore::Reader& reader, int64_t row_index);

  // Call it for each row in turn, starting at 0. Overwrites the slots.
  void MoveTo(int64_t row_index);
  RowRange GetPeers() const { return peers_; }
  int64_t GetPeerGroupIndex() const { return peer_group_index_; }
  // The frame, as ascending ranges around what the EXCLUDE clause removes. Without one, only the first has
  // rows.
  std::array<RowRange, 3> GetFrame() const;

 private:
  // An edge only moves forward.
  struct Edge {
    Edge(RowStore& rows, const FrameEdge& frame_edge) : plan(frame_edge), reader(rows) {}

    const FrameEdge& plan;
    RowStore::Reader reader;
    int64_t offset = 0;  // Negative for PRECEDING.
    int64_t position = 0;
  };

  void EvaluateOffset(Edge& edge, std::string_view name);
  int64_t ReadPeerGroupIndex(RowStore::Reader& reader, int64_t row_index);
  void MoveEdge(Edge& edge, bool is_end);
  void MoveRangeEdge(Edge& edge, bool is_end);

  ExecutionState& state_;
  const WindowNode& node_;
  OperatorArena arena_;
  RowStore rows_;  // Each is the columns, then its peer group's index.
  std::string record_;
  EqualityKey key_;
  EqualityKey last_key_;
  int64_t last_peer_group_index_ = -1;

  RowStore::Reader peer_reader_{rows_};
  int64_t row_index_ = 0;
  RowRange peers_;
  int64_t peer_group_index_ = -1;
  Edge start_;
  Edge end_;
};

}  // namespace tusker::sql
