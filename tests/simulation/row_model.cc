#include "tests/simulation/row_model.h"

#include <fmt/core.h>

#include <algorithm>

namespace tusker::simulation {

void RowModel::ApplyCommit(const RowWrites& writes) {
  ++depth_;
  for (const auto& [row_number, value] : writes) versions_[row_number][depth_] = value;
}

ValueId RowModel::GetValue(size_t row_number, size_t depth) const {
  return std::prev(versions_[row_number].upper_bound(depth))->second;
}

bool RowModel::HasSnapshot(std::span<const RowRead> reads, size_t min_depth, size_t max_depth) const {
  for (size_t depth = min_depth; depth <= max_depth; ++depth) {
    const auto is_explained = [&](const RowRead& read) {
      const ValueId value = GetValue(read.row_number, depth);
      return read.value == kAnyRow ? value != kNoRow : value == read.value;
    };
    if (std::all_of(reads.begin(), reads.end(), is_explained)) return true;
  }
  return false;
}

std::string RowModel::DescribeReads(std::span<const RowRead> reads) const {
  std::string text;
  for (const RowRead& read : reads) {
    const std::map<size_t, ValueId>& versions = versions_[read.row_number];
    if (versions.size() <= 2 && versions.rbegin()->first <= 1 && versions.rbegin()->second == read.value)
      continue;
    text += fmt::format("\n  row {} read as value {}; its versions (depth: value) are", read.row_number,
                        read.value);
    for (const auto& [depth, value] : versions) text += fmt::format(" {}: {},", depth, value);
    text.pop_back();
  }
  return text;
}

}  // namespace tusker::simulation
