#include "buffer/working_set_estimator.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <functional>
#include <mutex>
#include <numeric>
#include <utility>

#include "common/units.h"

namespace tusker::buffer {
namespace {

constexpr double kScoreHalfLifeNs = 5.0 * kSecond;
constexpr double kMinHistogramHalfLifeNs = 3.0 * kSecond;
constexpr double kMaxHistogramHalfLifeNs = 30.0 * kSecond;
constexpr double kHalfLifePerReuseInterval = 0.5;
// The minimum half-life collects enough accesses from a sample of one page in this many. A sparser sample may
// take proportionally longer.
constexpr double kDenseSampleDivisor = 32;
// Accesses within this time of a page's first one belong to the same operation, such as filling a new leaf.
constexpr double kMinReuseGapNs = 0.5 * kSecond;
// Fewer reuses of new pages give no usable rate.
constexpr double kMinReusedWeight = 2;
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

// Returns the decayed `sum` after `elapsed_ns`, over which `added_count` events were spread evenly.
double AdvanceDecayedSum(double sum, double added_count, int64_t elapsed_ns, double half_life_ns) {
  const double half_lives = static_cast<double>(std::max<int64_t>(elapsed_ns, 1)) / half_life_ns;
  const double factor = std::exp2(-half_lives);
  return sum * factor + added_count * (1 - factor) / (half_lives * std::log(2.0));
}

}  // namespace

WorkingSetEstimator::WorkingSetEstimator(size_t expected_frame_count)
    : sample_mask_(std::max<size_t>(std::bit_ceil(2 * expected_frame_count) / kEntryCount, 16) - 1),
      entries_(kEntryCount),
      scanned_pages_(kEntryCount),
      histogram_half_life_ns_(kMinHistogramHalfLifeNs) {}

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
    RecordReuse(entry);
  } else {
    entry.first_access_half_lives = histogram_half_lives_;
    new_pages_.weight += 1;
  }
  rank_histogram_[bin] += 1;
  if (entry.page_id != page::kNoPage) --bucket_counts_[GetBucket(entry.priority)];
  AddToBucket(priority);
  entry = {page_id, sample_number_, priority, entry.first_access_half_lives};
}

void WorkingSetEstimator::RecordReuse(Entry& entry) {
  const double age_half_lives = histogram_half_lives_ - entry.first_access_half_lives;
  if (entry.first_access_half_lives < 0 || age_half_lives * histogram_half_life_ns_ < kMinReuseGapNs) return;
  const double weight = std::exp2(-age_half_lives);
  new_pages_.weight = std::max(new_pages_.weight - weight, 0.0);
  new_pages_.reused_weight += weight;
  entry.first_access_half_lives = -1;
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
  const double elapsed_seconds = static_cast<double>(elapsed_ns) / kSecond;
  const double half_lives = static_cast<double>(elapsed_ns) / histogram_half_life_ns_;
  const double factor = std::exp2(-half_lives);
  for (float& count : rank_histogram_) count = count < 1e-6 ? 0 : static_cast<float>(count * factor);
  histogram_seconds_ =
      AdvanceDecayedSum(histogram_seconds_, elapsed_seconds, elapsed_ns, histogram_half_life_ns_);
  new_pages_ = {
      .weight = new_pages_.weight * factor,
      .weighted_seconds = (new_pages_.weighted_seconds + new_pages_.weight * elapsed_seconds) * factor,
      .reused_weight = new_pages_.reused_weight * factor};
  histogram_half_lives_ += half_lives;
  last_decay_ns_ += elapsed_ns;
}

WorkingSetEstimator::Reuse WorkingSetEstimator::MeasureReuse() const {
  double first_moment = 0;
  double second_moment = 0;
  for (size_t bin = 1; bin < kBinCount; ++bin) {
    first_moment += rank_histogram_[bin] * static_cast<double>(bin);
    second_moment += rank_histogram_[bin] * static_cast<double>(bin * bin);
  }
  if (first_moment < 1) return {};
  const double mean_bin = second_moment / first_moment;
  const double access_count = first_moment / mean_bin;
  return {mean_bin, mean_bin * kRanksPerBin * histogram_seconds_ / access_count};
}

// A page that has not been accessed yet is taken to be as hot as those that have been accessed once. Their
// rate of reuse is thus the least slope of the curve. For cold traffic it is nearly zero.
void WorkingSetEstimator::ExtrapolateToUnseenPages(size_t first_bin, std::vector<double>& miss_counts) const {
  if (new_pages_.reused_weight < kMinReusedWeight) return;
  const double hits_per_bin =
      new_pages_.reused_weight / new_pages_.weighted_seconds * histogram_seconds_ * kRanksPerBin;
  for (size_t bin = first_bin + 1; bin < miss_counts.size(); ++bin) {
    const double miss_count = miss_counts[first_bin] - hits_per_bin * static_cast<double>(bin - first_bin);
    miss_counts[bin] = std::clamp(miss_count, 0.0, miss_counts[bin]);
  }
}

MissRatioCurve WorkingSetEstimator::GetCurve(int64_t now_ns, int64_t access_count) {
  const auto sample_divisor = static_cast<double>(sample_mask_ + 1);
  std::vector<double> misses(kBinCount + 1);

  const std::lock_guard lock(lock_);
  Decay(now_ns);
  const auto added_count =
      static_cast<double>(access_count - std::exchange(last_access_count_, access_count));
  const int64_t elapsed_ns = now_ns - std::exchange(last_curve_ns_, now_ns);
  recent_access_count_ =
      AdvanceDecayedSum(recent_access_count_, added_count, elapsed_ns, kMinHistogramHalfLifeNs);
  histogram_access_count_ =
      AdvanceDecayedSum(histogram_access_count_, added_count, elapsed_ns, histogram_half_life_ns_);

  std::inclusive_scan(rank_histogram_.rbegin(), rank_histogram_.rend(), misses.rbegin(), std::plus(), 0.0);
  const Reuse reuse = MeasureReuse();
  histogram_half_life_ns_ =
      std::clamp(std::min(reuse.interval_seconds * kSecond * kHalfLifePerReuseInterval,
                          kMinHistogramHalfLifeNs * sample_divisor / kDenseSampleDivisor),
                 kMinHistogramHalfLifeNs, kMaxHistogramHalfLifeNs);
  if (histogram_half_life_ns_ > kMinHistogramHalfLifeNs)
    ExtrapolateToUnseenPages(static_cast<size_t>(reuse.mean_bin), misses);

  // The histogram gives the miss ratios, and the last few seconds give the rate.
  const double accesses_per_second = recent_access_count_ * std::log(2.0) * kSecond / kMinHistogramHalfLifeNs;
  for (double& value : misses)
    value =
        std::min(value * sample_divisor / std::max(histogram_access_count_, 1.0), 1.0) * accesses_per_second;
  return {.step_bytes = static_cast<int64_t>(kRanksPerBin * page::kPageBytes * (sample_mask_ + 1)),
          .accesses_per_second = accesses_per_second,
          .misses_per_second = std::move(misses)};
}

}  // namespace tusker::buffer
