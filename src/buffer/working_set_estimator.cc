#include "buffer/working_set_estimator.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <mutex>
#include <numeric>
#include <utility>

#include "common/units.h"

namespace tusker::buffer {
namespace {

constexpr double kScoreHalfLifeNs = 5.0 * kSecond;
constexpr double kHistogramHalfLifeNs = 3.0 * kSecond;
constexpr int64_t kDecayIntervalNs = 100 * kMillisecond;
constexpr double kBucketsPerDoubling = 16;
// A page also hits while it is in S3-FIFO's small queue, a tenth of the pool, whatever its score.
constexpr size_t kSmallQueueDivisor = 10;

}  // namespace

WorkingSetEstimator::WorkingSetEstimator(size_t expected_frame_count)
    : sample_mask_(std::max<size_t>(std::bit_ceil(2 * expected_frame_count) / kEntryCount, 16) - 1),
      entries_(kEntryCount) {}

WorkingSetEstimator::Entry& WorkingSetEstimator::FindEntryOrVictim(page::PageId page_id) {
  // Neighboring ids share a set, so that a small database touches little of the table.
  const size_t set_index = page_id / (sample_mask_ + 1) % (kEntryCount / kWayCount);
  Entry* const set = &entries_[set_index * kWayCount];
  Entry* victim = set;
  for (Entry* entry = set; entry != set + kWayCount; ++entry) {
    if (entry->page_id == page_id || entry->page_id == page::kNoPage) return *entry;
    if (entry->priority < victim->priority) victim = entry;
  }
  return *victim;
}

size_t WorkingSetEstimator::GetBucket(double priority) const {
  return std::max<int64_t>(static_cast<int64_t>(priority * kBucketsPerDoubling) - first_bucket_, 0);
}

void WorkingSetEstimator::AddToBucket(double priority) {
  if (const size_t bucket = GetBucket(priority); bucket >= kBucketCount) {
    const size_t shift = bucket - kBucketCount * 3 / 4;
    for (size_t index = 1; index < kBucketCount; ++index) {
      bucket_counts_[index > shift ? index - shift : 0] += std::exchange(bucket_counts_[index], 0);
    }
    first_bucket_ += static_cast<int64_t>(shift);
    top_bucket_ = 0;
  }
  ++bucket_counts_[GetBucket(priority)];
  top_bucket_ = std::max(top_bucket_, GetBucket(priority));
}

size_t WorkingSetEstimator::GetRank(double priority) const {
  const size_t bucket = GetBucket(priority);
  return std::accumulate(bucket_counts_.begin() + bucket + 1, bucket_counts_.begin() + top_bucket_ + 1,
                         size_t{bucket_counts_[bucket]} / 2);
}

void WorkingSetEstimator::RecordAccess(page::PageId page_id, int64_t now_ns) {
  const double now = static_cast<double>(now_ns) / kScoreHalfLifeNs;
  const std::lock_guard lock(lock_);
  if (now_ns - last_decay_ns_ > kDecayIntervalNs) Decay(now_ns);
  ++sample_number_;
  Entry& entry = FindEntryOrVictim(page_id);
  size_t bin = kBinCount;
  double priority = now;
  if (entry.page_id == page_id) {
    const size_t recency_rank = size_t{sample_number_ - entry.last_sample_number} * kSmallQueueDivisor;
    bin = std::min(std::min(GetRank(entry.priority), recency_rank) / kRanksPerBin, kBinCount);
    priority += std::log2(1 + std::exp2(entry.priority - now));
  }
  rank_histogram_[bin] += 1;
  distinct_count_ += entry.page_id != page_id ||
                     static_cast<int32_t>(entry.last_sample_number - second_start_sample_number_) <= 0;
  if (entry.page_id != page::kNoPage) --bucket_counts_[GetBucket(entry.priority)];
  AddToBucket(priority);
  entry = {page_id, sample_number_, priority};
}

void WorkingSetEstimator::Decay(int64_t now_ns) {
  const int64_t elapsed_ns = std::max<int64_t>(now_ns - last_decay_ns_, 0);
  const double factor = std::exp2(-static_cast<double>(elapsed_ns) / kHistogramHalfLifeNs);
  for (float& count : rank_histogram_) count = count < 1e-6 ? 0 : static_cast<float>(count * factor);
  last_decay_ns_ += elapsed_ns;
  if (now_ns - second_start_ns_ >= kSecond) {
    previous_distinct_count_ = std::exchange(distinct_count_, 0);
    second_start_ns_ = now_ns;
    second_start_sample_number_ = sample_number_;
  }
}

MissRatioCurve WorkingSetEstimator::GetCurve(int64_t now_ns, int64_t access_count) {
  const auto sample_divisor = static_cast<int64_t>(sample_mask_ + 1);
  MissRatioCurve curve;
  curve.step_bytes = static_cast<int64_t>(kRanksPerBin * page::kPageBytes) * sample_divisor;
  curve.misses_per_second.resize(kBinCount + 1);

  const std::lock_guard lock(lock_);
  Decay(now_ns);
  // The accesses since the last call are taken to be spread evenly over that time.
  const double half_lives =
      static_cast<double>(std::max<int64_t>(now_ns - last_curve_ns_, 1)) / kHistogramHalfLifeNs;
  const double factor = std::exp2(-half_lives);
  const double mean_weight = (1 - factor) / (half_lives * std::log(2.0));
  weighted_access_count_ =
      weighted_access_count_ * factor + static_cast<double>(access_count - last_access_count_) * mean_weight;
  last_access_count_ = access_count;
  last_curve_ns_ = now_ns;

  const double window_seconds = kHistogramHalfLifeNs / kSecond / std::log(2.0);
  curve.accesses_per_second = weighted_access_count_ / window_seconds;
  curve.distinct_page_count = previous_distinct_count_ * sample_divisor;
  double miss_count = 0;
  for (size_t bin = kBinCount + 1; bin-- > 0;) {
    miss_count += rank_histogram_[bin];
    curve.misses_per_second[bin] = std::min(miss_count * static_cast<double>(sample_divisor) / window_seconds,
                                            curve.accesses_per_second);
  }
  return curve;
}

}  // namespace tusker::buffer
