#include "volume/read/bulk_window.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "common/units.h"

namespace tusker::volume {
namespace {

// A bottleneck with an unlimited queue, followed by a delay with exponentially distributed jitter.
struct Path {
  int64_t pages_per_second = 0;
  int64_t min_delay_ns = 0;
  int64_t mean_jitter_ns = 0;

  int64_t GetMeanDelayNs() const { return min_delay_ns + mean_jitter_ns; }
};

class BulkWindowTest : public testing::Test {
 protected:
  static constexpr int64_t kBatchPageCount = 32;

  // Keeps the window full for three seconds, and checks the last one.
  void ExpectFullRateAndShortQueue(const Path& path) {
    RunFor(path, 2 * kSecond);
    const auto [page_count, total_queue_ns] = RunFor(path, kSecond);
    EXPECT_GT(page_count, path.pages_per_second * 9 / 10);
    EXPECT_LT(total_queue_ns / (page_count / kBatchPageCount), path.GetMeanDelayNs() * 3 / 2);
  }

  // Returns the number of pages, and the sum of the times for which their batches have queued.
  std::pair<int64_t, int64_t> RunFor(const Path& path, int64_t duration_ns) {
    int64_t page_count = 0;
    int64_t total_queue_ns = 0;
    for (const int64_t end_ns = now_ns_ + duration_ns; now_ns_ < end_ns; page_count += kBatchPageCount) {
      while ((std::ssize(arrivals_) + 1) * kBatchPageCount <= window_.GetPageCount()) {
        const int64_t queue_ns = std::max<int64_t>(busy_until_ns_ - now_ns_, 0);
        total_queue_ns += queue_ns;
        if (miss_latency_ns_ > 0)
          window_.RecordForegroundLatency(BulkWindow::Foreground::kMiss, miss_latency_ns_ + queue_ns);
        busy_until_ns_ =
            std::max(busy_until_ns_, now_ns_) + kBatchPageCount * kSecond / path.pages_per_second;
        const double jitter_ns =
            std::exponential_distribution()(random_) * static_cast<double>(path.mean_jitter_ns);
        arrivals_.emplace(busy_until_ns_ + path.min_delay_ns + std::llround(jitter_ns),
                          window_.StartBatch(kBatchPageCount, now_ns_));
      }
      const auto arrival = arrivals_.extract(arrivals_.begin());
      now_ns_ = arrival.key();
      window_.FinishBatch(arrival.mapped(), /*is_delivered=*/true, now_ns_);
    }
    return {page_count, total_queue_ns};
  }

  BulkWindow window_;
  std::mt19937_64 random_{1};
  std::multimap<int64_t, BulkWindow::Ticket> arrivals_;
  int64_t miss_latency_ns_ = 0;  // Without a queue. Zero if there are no misses.
  int64_t now_ns_ = 0;
  int64_t busy_until_ns_ = 0;
};

TEST_F(BulkWindowTest, FillsALongPath) { ExpectFullRateAndShortQueue({200'000, 10 * kMillisecond}); }

TEST_F(BulkWindowTest, DoesNotCollapseUnderJitter) {
  ExpectFullRateAndShortQueue({150'000, 2 * kMillisecond, 8 * kMillisecond});
}

TEST_F(BulkWindowTest, FollowsChangesOfTheBandwidthAndOfTheRoundTrip) {
  ExpectFullRateAndShortQueue({300'000, 3 * kMillisecond, kMillisecond});
  ExpectFullRateAndShortQueue({60'000, 3 * kMillisecond, kMillisecond});
  ExpectFullRateAndShortQueue({200'000, 12 * kMillisecond, kMillisecond});
  ExpectFullRateAndShortQueue({200'000, 2 * kMillisecond, kMillisecond});
}

TEST_F(BulkWindowTest, KeepsTheQueueShortForMissesAndRecoversAfterThem) {
  const Path path{100'000, 6 * kMillisecond, kMillisecond};
  miss_latency_ns_ = 2 * kMillisecond;
  for (int count = 0; count < 100; ++count)
    window_.RecordForegroundLatency(BulkWindow::Foreground::kMiss, miss_latency_ns_);
  RunFor(path, kSecond);
  const auto [page_count, total_queue_ns] = RunFor(path, kSecond);
  EXPECT_GT(page_count, path.pages_per_second / 2);
  EXPECT_LT(total_queue_ns / (page_count / kBatchPageCount), miss_latency_ns_ / 2);
  miss_latency_ns_ = 0;
  ExpectFullRateAndShortQueue(path);
}

}  // namespace
}  // namespace tusker::volume
