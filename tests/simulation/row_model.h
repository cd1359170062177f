// The oracle of isolation: every committed version of every row, as one writer's branch of CommitHistory has
// them.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace tusker::simulation {

// Identifies one write of one row, and determines its bytes. Never reused.
using ValueId = uint64_t;
inline constexpr ValueId kNoRow = 0;
// In a read: the row exists, as a duplicate key shows.
inline constexpr ValueId kAnyRow = UINT64_MAX;

using RowWrites = std::map<size_t, ValueId>;  // By row number.

struct RowRead {
  size_t row_number;
  ValueId value;
};

// A depth counts commits: the state at depth N is the result of the first N.
class RowModel {
 public:
  explicit RowModel(size_t row_count) : versions_(row_count, {{0, kNoRow}}) {}

  size_t GetDepth() const { return depth_; }
  void ApplyCommit(const RowWrites& writes);
  ValueId GetValue(size_t row_number, size_t depth) const;
  // True if the state at one depth within the bounds explains all of `reads`.
  bool HasSnapshot(std::span<const RowRead> reads, size_t min_depth, size_t max_depth) const;
  // Each read, with the depths at which it would be right.
  std::string DescribeReads(std::span<const RowRead> reads) const;

 private:
  std::vector<std::map<size_t, ValueId>> versions_;  // For each row, by depth.
  size_t depth_ = 0;
};

}  // namespace tusker::simulation
