#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <utility>
#include <vector>

namespace tusker::bench {

// Latencies from 1 us to over an hour, in buckets at most 3.2% wide. Trivially copyable.
class Histogram {
 public:
  void Add(int64_t latency_ns) {
    const uint64_t latency_us = std::clamp<int64_t>(latency_ns / 1000, 0, UINT32_MAX);
    const int shift = std::max(0, static_cast<int>(std::bit_width(latency_us)) - kPrecisionBits - 1);
    AddToBucket((shift << kPrecisionBits) + (latency_us >> shift), 1);
  }

  void AddToBucket(size_t index, uint32_t count) {
    counts_.at(index) += count;
    total_count_ += count;
  }

  // The index and count of each bucket that is not empty.
  std::vector<std::pair<size_t, uint32_t>> ListBuckets() const {
    std::vector<std::pair<size_t, uint32_t>> buckets;
    for (size_t index = 0; index < counts_.size(); ++index) {
      if (counts_[index] > 0) buckets.emplace_back(index, counts_[index]);
    }
    return buckets;
  }

  void Merge(const Histogram& other) {
    for (size_t index = 0; index < counts_.size(); ++index) counts_[index] += other.counts_[index];
    total_count_ += other.total_count_;
  }

  uint64_t GetCount() const { return total_count_; }

  // The upper bound of the quantile's bucket. Zero if the histogram is empty.
  double GetQuantileMs(double quantile) const {
    auto remaining_count = static_cast<int64_t>(std::ceil(quantile * static_cast<double>(total_count_)));
    for (int index = 0; remaining_count > 0 && index < static_cast<int>(counts_.size()); ++index) {
      remaining_count -= counts_[index];
      if (remaining_count > 0) continue;
      const int shift = std::max(0, (index >> kPrecisionBits) - 1);
      return static_cast<double>(int64_t{index - (shift << kPrecisionBits) + 1} << shift) / 1000;
    }
    return 0;
  }

 private:
  static constexpr int kPrecisionBits = 5;

  std::array<uint32_t, (33 - kPrecisionBits) << kPrecisionBits> counts_{};
  uint64_t total_count_ = 0;
};

}  // namespace tusker::bench
