#include "sql/ddl/column_statistics.h"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "sql/types/compare.h"
#include "sql/types/key.h"

namespace tusker::sql {
namespace {

constexpr size_t kMaxCommonValueCount = 24;
constexpr size_t kMaxHistogramBoundCount = 33;

// Equal samples, which are adjacent once sorted.
struct Group {
  size_t first_sample;
  size_t sample_count;
};

}  // namespace

void ColumnSampler::AddSample(Value value) {
  if (value.IsNull()) {
    ++null_count_;
    return;
  }
  const size_t offset = keys_.size();
  AppendKey(representation_, value, {}, keys_);
  keys_.resize(std::min(keys_.size(), offset + ColumnStatistics::kMaxStatisticBytes));
  samples_.push_back({static_cast<uint32_t>(offset), static_cast<uint32_t>(keys_.size() - offset),
                      HashValue(representation_, value)});
  value_bytes_ += value.GetExternalSize() > 0 ? value.GetExternalSize() : sizeof(int64_t);
}

void ColumnSampler::AddNeighbor(Value value, bool starts_run) {
  AddNeighborHash(value.IsNull() ? 0 : HashValue(representation_, value), starts_run);
}

void ColumnSampler::AddOmittedValue(uint32_t byte_count, bool starts_run, bool is_sampled) {
  AddNeighborHash(previous_hash_ + 1, starts_run);
  if (!is_sampled) return;
  samples_.push_back({.offset = 0, .key_bytes = 0, .hash = ~uint64_t{samples_.size()}});
  value_bytes_ += byte_count;
}

void ColumnSampler::AddNeighborHash(uint64_t hash, bool starts_run) {
  if (!starts_run) {
    ++neighbor_count_;
    change_count_ += hash != previous_hash_;
  }
  previous_hash_ = hash;
}

// The Duj1 estimator of Haas and Stokes, over the rows that are not NULL.
double ColumnSampler::EstimateDistinctCount(double distinct_count, double singleton_count,
                                            double row_count) const {
  const auto sample_count = static_cast<double>(samples_.size());
  double estimate = sample_count * distinct_count /
                    (sample_count - singleton_count + singleton_count * sample_count / row_count);
  if (neighbor_count_ > 0) {
    const double all_row_count = row_count * (sample_count + null_count_) / sample_count;
    estimate = std::min(estimate, 1 + all_row_count * change_count_ / neighbor_count_);
  }
  return std::round(std::clamp(estimate, distinct_count, std::max(row_count, distinct_count)));
}

ColumnStatistics ColumnSampler::Finish(double table_row_count) {
  const auto total_count = static_cast<double>(samples_.size() + null_count_);
  ColumnStatistics statistics;
  if (total_count > 0) statistics.null_fraction = null_count_ / total_count;
  if (samples_.empty()) return statistics;
  statistics.average_bytes = static_cast<double>(value_bytes_) / samples_.size();

  std::sort(samples_.begin(), samples_.end(), [&](const Sample& left, const Sample& right) {
    return std::pair(GetKey(left), left.hash) < std::pair(GetKey(right), right.hash);
  });
  std::vector<Group> groups;
  for (size_t index = 0; index < samples_.size(); ++index) {
    if (index == 0 || samples_[index].hash != samples_[index - 1].hash) groups.push_back({index, 0});
    ++groups.back().sample_count;
  }
  const auto singleton_count =
      std::count_if(groups.begin(), groups.end(), [](const Group& group) { return group.sample_count == 1; });
  const double distinct_count =
      EstimateDistinctCount(groups.size(), singleton_count, table_row_count * (1 - statistics.null_fraction));
  // A column with that many distinct values probably gains more as the table grows.
  statistics.distinct_count =
      distinct_count > 0.1 * table_row_count ? -distinct_count / table_row_count : distinct_count;

  // A value is common if all values fit in the list, or if it is too frequent to be chance.
  const double mean_count = static_cast<double>(samples_.size()) / groups.size();
  const double min_common_count =
      groups.size() <= kMaxCommonValueCount ? 2 : mean_count + 3 * std::sqrt(mean_count);
  std::stable_sort(groups.begin(), groups.end(), [](const Group& left, const Group& right) {
    return left.sample_count > right.sample_count;
  });
  for (const Group& group : groups) {
    if (group.sample_count < min_common_count || statistics.common_values.size() == kMaxCommonValueCount)
      break;
    statistics.common_values.emplace_back(GetKey(samples_[group.first_sample]),
                                          group.sample_count / total_count);
    for (size_t index = 0; index < group.sample_count; ++index)
      samples_[group.first_sample + index].key_bytes = 0;
  }
  std::erase_if(samples_, [](const Sample& sample) { return sample.key_bytes == 0; });

  const size_t bound_count =
      std::min({groups.size() - statistics.common_values.size(), samples_.size(), kMaxHistogramBoundCount});
  for (size_t bound = 0; bound_count > 1 && bound < bound_count; ++bound) {
    statistics.histogram_bounds.emplace_back(
        GetKey(samples_[bound * (samples_.size() - 1) / (bound_count - 1)]));
  }
  return statistics;
}

}  // namespace tusker::sql
