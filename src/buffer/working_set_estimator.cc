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
// The clock of the scores advances by at most this for each sampled access beyond the first bin, so a
// half-life lasts for at least 512 of those.
constexpr auto kMaxScoreStepNs = static_cast<int64_t>(kScoreHalfLifeNs / 512);
constexpr double kHistogramHalfLifeNs = 3.0 * kSecond;
constexpr int64_t kDecayIntervalNs = 100 * kMillisecond;
constexpr double kBucketsPerDoubling = 16;
// A page also hits while it is in S3-FIFO's small queue, a tenth of the pool, whatever its score.
constexpr size_t kSmallQueueDivisor = 10;
// A scan of a page repeats an earlier one if it follows within these bounds. A shorter gap belongs to the
// same operation. Two scans are common, as in a load and its index build, so only the third counts.
constexpr uint32_t kMinScanGapMs = 20;
constexpr uint32_t kMaxScanGapMs = 10'000;
constexpr uint32_t kRepeatedScanCount = 3;
constexpr uint32_t kScanTimeMask = (1U << 30) - 1;

}  // namespace

WorkingSetEstimator::WorkingSetEstimator(size_t expected_frame_count)
    : sample_mask_(std::max<size_t>(std::bit_ceil(2 * expected_frame_count) / kEntryCount, 16) - 1),
      entries_(kEntryCount),
      scanned_pages_(kEntryCount) {}

WorkingSetEstimator::Entry& WorkingSetEstimator::FindEntryOrVictim(page::PageId page_id) {
  Entry* const set = &entries_[GetSetIndex(page_id) * kWayCount];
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
  const std::lock_guard lock(lock_);
  if (now_ns - last_decay_ns_ > kDecayIntervalNs) Decay(now_ns);
  ++sample_number_;
  Entry& entry = FindEntryOrVictim(page_id);
  size_t bin = kBinCount;
  double priority = score_time_;
  if (entry.page_id == page_id) {
    const size_t recency_rank = size_t{sample_number_ - entry.last_sample_number} * kSmallQueueDivisor;
    bin = std::min(std::min(GetRank(entry.priority), recency_rank) / kRanksPerBin, kBinCount);
    priority += std::log2(1 + std::exp2(entry.priority - score_time_));
  }
  rank_histogram_[bin] += 1;
  if (bin > 0 && now_ns > last_score_step_ns_) {
    const int64_t step_ns = std::min(now_ns - std::exchange(last_score_step_ns_, now_ns), kMaxScoreStepNs);
    score_time_ += static_cast<double>(step_ns) / kScoreHalfLifeNs;
  }
  if (entry.page_id != page::kNoPage) --bucket_counts_[GetBucket(entry.priority)];
  AddToBucket(priority);
  entry = {page_id, sample_number_, priority};
}

int64_t WorkingSetEstimator::RecordScanAccess(page::PageId page_id, int64_t now_ns) {
  const uint32_t now_ms = static_cast<uint32_t>(now_ns / kMillisecond) & kScanTimeMask;
  {
    const std::lock_guard lock(lock_);
    const auto get_age_ms = [&](const ScannedPage& page) {
      return (now_ms - page.last_scan_ms) & kScanTimeMask;
    };
    ScannedPage* const set = &scanned_pages_[GetSetIndex(page_id) * kWayCount];
    ScannedPage* page = std::find_if(set, set + kWayCount, [&](const ScannedPage& candidate) {
      return candidate.page_id == page_id || candidate.page_id == page::kNoPage;
    });
    if (page == set + kWayCount) {
      page = std::max_element(set, set + kWayCount, [&](const ScannedPage& left, const ScannedPage& right) {
        return get_age_ms(left) < get_age_ms(right);
      });
    }
    const uint32_t gap_ms = page->page_id == page_id ? get_age_ms(*page) : UINT32_MAX;
    const uint32_t earlier_count = gap_ms <= kMaxScanGapMs ? page->scan_count : 0;
    *page = {page_id, now_ms, std::min(earlier_count + (gap_ms < kMinScanGapMs ? 0 : 1), kRepeatedScanCount)};
    if (gap_ms < kMinScanGapMs || page->scan_count < kRepeatedScanCount) return 0;
  }
  RecordAccess(page_id, now_ns);
  return static_cast<int64_t>(sample_mask_ + 1);
}

void WorkingSetEstimator::Decay(int64_t now_ns) {
  const int64_t elapsed_ns = std::max<int64_t>(now_ns - last_decay_ns_, 0);
  const double factor = std::exp2(-static_cast<double>(elapsed_ns) / kHistogramHalfLifeNs);
  for (float& count : rank_histogram_) count = count < 1e-6 ? 0 : static_cast<float>(count * factor);
  last_decay_ns_ += elapsed_ns;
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
  double miss_count = 0;
  for (size_t bin = kBinCount + 1; bin-- > 0;) {
    miss_count += rank_histogram_[bin];
    curve.misses_per_second[bin] = std::min(miss_count * static_cast<double>(sample_divisor) / window_seconds,
                                            curve.accesses_per_second);
  }
  return curve;
}

}  // namespace tusker::buffer
