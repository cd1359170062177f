#include "common/process_metrics.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <limits>
#include <numeric>

#include "common/units.h"

namespace tusker {
namespace {

constexpr size_t kLatencyCount = static_cast<size_t>(Latency::kJournalFlush) + 1;
constexpr size_t kLastBucketIndex = LatencyHistogram::kBucketCount - 1;
constexpr std::string_view kSqlstateAlphabet = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ";

struct alignas(64) Shard {
  struct Histogram {
    std::atomic<uint64_t> sum_us;
    std::array<std::atomic<uint64_t>, LatencyHistogram::kBucketCount> bucket_counts;
  };

  std::atomic<uint64_t> transaction_count;
  std::array<Histogram, kLatencyCount> histograms;
};

constinit std::array<Shard, 32> shards;
constinit std::atomic<size_t> thread_count;
constinit std::array<std::atomic<uint64_t>, kSqlstateAlphabet.size() * kSqlstateAlphabet.size()> error_counts;

Shard& GetThreadShard() {
  constinit thread_local Shard* shard = nullptr;
  if (shard == nullptr) shard = &shards[thread_count++ % shards.size()];
  return *shard;
}

}  // namespace

double LatencyHistogram::GetUpperBoundSeconds(size_t bucket_index) {
  if (bucket_index >= kLastBucketIndex) return std::numeric_limits<double>::infinity();
  return static_cast<double>(kFirstBoundNs << bucket_index) / kSecond;
}

std::optional<double> LatencyHistogram::EstimateQuantileSeconds(double quantile) const {
  double rank = quantile * static_cast<double>(std::reduce(bucket_counts.begin(), bucket_counts.end()));
  for (size_t index = 0; index < bucket_counts.size(); ++index) {
    const auto count = static_cast<double>(bucket_counts[index]);
    if (count > 0 && rank <= count) {
      const double lower_bound = index == 0 ? 0 : GetUpperBoundSeconds(index - 1);
      if (index >= kLastBucketIndex) return lower_bound;
      return lower_bound + (GetUpperBoundSeconds(index) - lower_bound) * rank / count;
    }
    rank -= count;
  }
  return std::nullopt;
}

void RecordLatency(Latency latency, int64_t duration_ns) {
  duration_ns = std::max<int64_t>(duration_ns, 1);
  const auto multiple = static_cast<uint64_t>((duration_ns - 1) / LatencyHistogram::kFirstBoundNs);
  Shard::Histogram& histogram = GetThreadShard().histograms[static_cast<size_t>(latency)];
  histogram.bucket_counts[std::min<size_t>(std::bit_width(multiple), kLastBucketIndex)].fetch_add(
      1, std::memory_order_relaxed);
  histogram.sum_us.fetch_add((duration_ns + kMicrosecond / 2) / kMicrosecond, std::memory_order_relaxed);
}

LatencyHistogram GetLatencyHistogram(Latency latency) {
  LatencyHistogram total{std::vector<uint64_t>(LatencyHistogram::kBucketCount)};
  for (const Shard& shard : shards) {
    const Shard::Histogram& histogram = shard.histograms[static_cast<size_t>(latency)];
    total.sum_us += histogram.sum_us.load(std::memory_order_relaxed);
    for (size_t index = 0; index < LatencyHistogram::kBucketCount; ++index)
      total.bucket_counts[index] += histogram.bucket_counts[index].load(std::memory_order_relaxed);
  }
  return total;
}

void CountTransaction() { GetThreadShard().transaction_count.fetch_add(1, std::memory_order_relaxed); }

uint64_t GetTransactionCount() {
  uint64_t count = 0;
  for (const Shard& shard : shards) count += shard.transaction_count.load(std::memory_order_relaxed);
  return count;
}

void CountClientError(std::string_view sqlstate) {
  if (sqlstate.size() < 2 || sqlstate.find_first_not_of(kSqlstateAlphabet) < 2) return;
  const size_t index =
      kSqlstateAlphabet.find(sqlstate[0]) * kSqlstateAlphabet.size() + kSqlstateAlphabet.find(sqlstate[1]);
  error_counts[index].fetch_add(1, std::memory_order_relaxed);
}

std::vector<std::pair<std::string, uint64_t>> ListClientErrorCounts() {
  std::vector<std::pair<std::string, uint64_t>> counts;
  for (size_t index = 0; index < error_counts.size(); ++index) {
    const uint64_t count = error_counts[index].load(std::memory_order_relaxed);
    if (count == 0) continue;
    counts.emplace_back(std::string{kSqlstateAlphabet[index / kSqlstateAlphabet.size()],
                                    kSqlstateAlphabet[index % kSqlstateAlphabet.size()]},
                        count);
  }
  return counts;
}

}  // namespace tusker
