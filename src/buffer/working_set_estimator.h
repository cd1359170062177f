// Estimates the miss-ratio curve from the accesses to a fixed sample of the pages.
#pragma once

#include <array>
#include <cstdint>

#include "buffer/miss_ratio_curve.h"
#include "common/spin_lock.h"
#include "memory/mapped_region.h"
#include "page/page.h"

namespace tusker::buffer {

// Each sampled page has a score: its accesses, each weighted by a factor that halves every few seconds. A
// pool that keeps the pages with the highest scores hits an access if the page's rank is within its size, so
// one histogram of ranks gives the misses at every size. Takes at most 200 KiB. Thread-safe.
//
// Scores decay more slowly while few pages are accessed, so the ranks survive a pause of any length, and show
// a returning working set at its first accesses. See journal/slow-reuse-and-waves.md.
class WorkingSetEstimator {
 public:
  // The curve ends at twice `expected_frame_count` or more.
  explicit WorkingSetEstimator(size_t expected_frame_count);

  bool IsSampled(page::PageId page_id) const { return ((HashPageId(page_id) >> 32) & sample_mask_) == 0; }
  // For sampled pages only.
  void RecordAccess(page::PageId page_id, int64_t now_ns);
  // For an access of a scan. Counts it only if the page has been scanned repeatedly, and returns how many
  // accesses to all pages it then stands for.
  int64_t RecordScanAccess(page::PageId page_id, int64_t now_ns);

  // `access_count` is the cumulative number of accesses to all pages, sampled or not.
  MissRatioCurve GetCurve(int64_t now_ns, int64_t access_count);

 private:
  static constexpr size_t kEntryCount = 8192;
  static constexpr size_t kWayCount = 16;
  static constexpr size_t kRanksPerBin = 16;
  static constexpr size_t kBinCount = kEntryCount / kRanksPerBin;
  static constexpr int64_t kBucketCount = 1024;

  struct Entry {
    page::PageId page_id;
    uint32_t last_sample_number;
    // The score's base-2 logarithm plus score_time_, which does not change between accesses.
    double priority;
  };

  struct ScannedPage {
    page::PageId page_id;
    uint32_t last_scan_ms : 30;
    uint32_t scan_count : 2;
  };

  static uint64_t HashPageId(page::PageId page_id) {
    const uint64_t product = page_id * 0x9e3779b97f4a7c15;
    return (product ^ (product >> 29)) * 0xbf58476d1ce4e5b9;
  }
  // Neighboring ids share a set, so that a small database touches little of the table.
  size_t GetSetIndex(page::PageId page_id) const {
    return page_id / (sample_mask_ + 1) % (kEntryCount / kWayCount);
  }
  Entry& FindEntryOrVictim(page::PageId page_id);
  size_t GetBucket(double priority) const;
  void AddToBucket(double priority);
  size_t GetRank(double priority) const;
  void Decay(int64_t now_ns);

  const uint64_t sample_mask_;
  alignas(64) SpinLock lock_;  // Guards everything below.
  memory::MappedArray<Entry> entries_;
  // Apart from entries_, so that one large scan displaces no score.
  memory::MappedArray<ScannedPage> scanned_pages_;
  uint32_t sample_number_ = 0;
  double score_time_ = 0;  // In half-lives of a score.
  int64_t last_score_step_ns_ = 0;
  // The number of entries by priority. Bucket 0 also has all the lower ones.
  std::array<uint16_t, kBucketCount> bucket_counts_{};
  int64_t first_bucket_ = 0;
  size_t top_bucket_ = 0;
  // Decayed sums. The last bin has the accesses that miss at every size.
  std::array<float, kBinCount + 1> rank_histogram_{};
  double weighted_access_count_ = 0;
  int64_t last_access_count_ = 0;
  int64_t last_decay_ns_ = 0;
  int64_t last_curve_ns_ = 0;
};

}  // namespace tusker::buffer
