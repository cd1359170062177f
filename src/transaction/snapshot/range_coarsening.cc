#include "transaction/snapshot/range_coarsening.h"

#include <algorithm>
#include <span>
#include <tuple>

#include "transaction/cursor.h"

namespace tusker::transaction {
namespace {

constexpr size_t kMaxMergedBoundBytes = 64;

std::string GetUpperBound(const RecordedRead& read) {
  return read.is_single_key ? read.lower + '\0' : read.upper;
}

auto GetExtent(const RecordedRead& read) {
  return std::tie(read.tree, read.lower, read.upper, read.is_single_key, read.is_merged);
}

// `first` does not start after `second`.
RecordedRead MergeReads(const RecordedRead& first, const RecordedRead& second) {
  const std::string first_upper = GetUpperBound(first);
  const std::string second_upper = GetUpperBound(second);
  std::string upper = first_upper.empty() || second_upper.empty() ? "" : std::max(first_upper, second_upper);
  if (upper.size() > kMaxMergedBoundBytes) upper = GetPrefixUpperBound(upper.substr(0, kMaxMergedBoundBytes));
  return {first.tree,
          first.lower.substr(0, kMaxMergedBoundBytes),
          std::move(upper),
          first.columns | second.columns,
          /*is_single_key=*/false,
          std::max(first.scope, second.scope),
          /*is_merged=*/true};
}

void MergeRepeatedReads(std::vector<RecordedRead>& reads) {
  std::vector<RecordedRead> distinct_reads;
  for (RecordedRead& read : reads) {
    if (!distinct_reads.empty() && GetExtent(distinct_reads.back()) == GetExtent(read)) {
      distinct_reads.back().columns |= read.columns;
      distinct_reads.back().scope = std::max(distinct_reads.back().scope, read.scope);
    } else {
      distinct_reads.push_back(std::move(read));
    }
  }
  reads = std::move(distinct_reads);
}

}  // namespace

void CoarsenReads(std::vector<RecordedRead>& reads, size_t header_bytes, size_t target_bytes,
                  absl::FunctionRef<void(const RecordedRead&)> save) {
  while (true) {
    std::ranges::sort(reads, {}, GetExtent);
    MergeRepeatedReads(reads);
    size_t total_bytes = 0;
    size_t largest_bytes = 0;
    std::span<RecordedRead> largest;
    for (auto begin = reads.begin(), end = begin; begin != reads.end(); begin = end) {
      size_t tree_bytes = 0;
      for (; end != reads.end() && end->tree == begin->tree; ++end)
        tree_bytes += header_bytes + end->lower.size() + end->upper.size();
      total_bytes += tree_bytes;
      if (end - begin < 2 || tree_bytes <= largest_bytes) continue;
      largest_bytes = tree_bytes;
      largest = {begin, end};
    }
    if (total_bytes <= target_bytes || largest.empty()) return;
    // The next iteration removes one of each pair as a repetition.
    for (size_t index = 0; index + 1 < largest.size(); index += 2) {
      for (const RecordedRead& read : largest.subspan(index, 2)) {
        if (!read.is_merged) save(read);
      }
      largest[index] = largest[index + 1] = MergeReads(largest[index], largest[index + 1]);
    }
  }
}

}  // namespace tusker::transaction
