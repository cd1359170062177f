// Counters and latency histograms of the whole process. Thread-safe. Recording takes no lock and allocates
// nothing.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/codec.h"

namespace tusker {

struct LatencyHistogram {
  static constexpr size_t kBucketCount = 19;
  static constexpr int64_t kFirstBoundNs = 62'500;

  // Each bound is twice the previous one, and the last is infinite.
  static double GetUpperBoundSeconds(size_t bucket_index);
  // Interpolates within a bucket, as Prometheus does. No value if the histogram is empty.
  std::optional<double> EstimateQuantileSeconds(double quantile) const;

  std::vector<uint64_t> bucket_counts;  // Not cumulative.
  uint64_t sum_us = 0;
  TUSKER_FIELDS(bucket_counts, sum_us)
};

enum class Latency : uint8_t { kStatement, kCommit, kPageRead, kJournalFlush };

void RecordLatency(Latency latency, int64_t duration_ns);
LatencyHistogram GetLatencyHistogram(Latency latency);

void CountTransaction();
uint64_t GetTransactionCount();

void CountClientError(std::string_view sqlstate);
// By the first two characters of the SQLSTATE. Omits the classes without errors.
std::vector<std::pair<std::string, uint64_t>> ListClientErrorCounts();

}  // namespace tusker
