// The estimator and the policy together, with units of 512 MiB, on traces of the sampled pages' accesses.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>
#include <vector>

#include "autoscaler/demand.h"
#include "autoscaler/policy.h"
#include "buffer/working_set_estimator.h"

namespace tusker::autoscaler {
namespace {

constexpr UnitScale kScale{512 * kMiB};
constexpr int kMaxUnits = 64;
constexpr int64_t kDatabaseGib = 400;
constexpr int kStepsPerSecond = 4;
constexpr int64_t kTreeHeight = 4;

struct Traffic {
  int64_t hot_gib = 0;
  int64_t leaves_per_second = 0;
  uint64_t cold_percent = 1;  // Uniform over the database.
};

struct SizeHistory {
  int min_units = kMaxUnits;
  int max_units = 0;
  int shrink_count = 0;
};

class TracedDatabase {
 public:
  explicit TracedDatabase(int units) : units_(units) {
    static const std::vector<page::PageId> sampled_pages = ListSampledPages();
    sampled_pages_ = &sampled_pages;
  }

  SizeHistory RunTraffic(int seconds, const Traffic& traffic) {
    SizeHistory history;
    for (int step = 0; step < seconds * kStepsPerSecond; ++step) {
      RecordAccesses(traffic);
      working_set_bytes_ = ChooseWorkingSetBytes(estimator_.GetCurve(now_ns_, access_count_), kScale);
      state_ = Decide({}, state_,
                      {.now_ns = now_ns_,
                       .units = units_,
                       .max_units = kMaxUnits,
                       .cache_units = GetCacheUnits(working_set_bytes_, kScale),
                       .max_cache_growth_units =
                           working_set_bytes_ > kScale.GetPoolLimitBytes(units_) ? kMaxUnits : 0})
                   .state;
      history.shrink_count += state_.target_units < units_;
      units_ = state_.target_units;
      history.min_units = std::min(history.min_units, units_);
      history.max_units = std::max(history.max_units, units_);
    }
    fmt::print("T {}GiB {}/s {}% +{}s: ws {:.1f} units {} [{} {}] shrinks {}\n", traffic.hot_gib,
               traffic.leaves_per_second, traffic.cold_percent, seconds, 1.0 * working_set_bytes_ / kGiB,
               units_, history.min_units, history.max_units, history.shrink_count);
    return history;
  }

  int GetUnits() const { return units_; }

 private:
  static constexpr int64_t kPageCount = kDatabaseGib * kGiB / page::kPageBytes;

  std::vector<page::PageId> ListSampledPages() const {
    std::vector<page::PageId> pages;
    for (page::PageId page_id = 1; page_id < kPageCount; ++page_id) {
      if (estimator_.IsSampled(page_id)) pages.push_back(page_id);
    }
    return pages;
  }

  void RecordAccesses(const Traffic& traffic) {
    const int64_t leaf_count = traffic.leaves_per_second / kStepsPerSecond;
    const size_t page_count = sampled_pages_->size();
    const size_t hot_page_count = page_count * traffic.hot_gib / kDatabaseGib;
    now_ns_ += kSecond / kStepsPerSecond;
    access_count_ += leaf_count * kTreeHeight;
    for (size_t count = (leaf_count * page_count + random_() % kPageCount) / kPageCount; count > 0; --count) {
      const size_t candidate_count = random_() % 100 < traffic.cold_percent ? page_count : hot_page_count;
      estimator_.RecordAccess((*sampled_pages_)[random_() % candidate_count], now_ns_);
    }
  }

  buffer::WorkingSetEstimator estimator_{kScale.GetPoolLimitBytes(kMaxUnits) / page::kPageBytes};
  const std::vector<page::PageId>* sampled_pages_;
  std::mt19937_64 random_{1};
  State state_;
  int units_;
  int64_t now_ns_ = 1000 * kSecond;
  int64_t access_count_ = 0;
  int64_t working_set_bytes_ = 0;
};

class LargeHotSetTest : public testing::TestWithParam<Traffic> {
 protected:
  static int GetHotUnits() {
    return static_cast<int>(GetParam().hot_gib * kGiB / kScale.pool_bytes_per_unit);
  }
};

TEST_P(LargeHotSetTest, RestartedComputeKeepsItsPrewarmedPool) {
  TracedDatabase database(GetHotUnits() + 1);
  EXPECT_GE(database.RunTraffic(300, GetParam()).min_units, GetHotUnits());
}

TEST_P(LargeHotSetTest, SizeReachesHotSetStaysAndFollowsItDown) {
  TracedDatabase database(1);
  database.RunTraffic(15, GetParam());
  database.RunTraffic(45, GetParam());
  EXPECT_GE(database.GetUnits(), GetHotUnits());
  database.RunTraffic(240, GetParam());
  const SizeHistory steady = database.RunTraffic(900, GetParam());
  EXPECT_GE(steady.min_units, GetHotUnits());
  EXPECT_LE(steady.max_units, GetHotUnits() * 3 / 2);
  EXPECT_EQ(steady.shrink_count, 0);
  database.RunTraffic(300, {.hot_gib = 1, .leaves_per_second = GetParam().leaves_per_second});
  EXPECT_LE(database.GetUnits(), 4);
}

INSTANTIATE_TEST_SUITE_P(Sizes, LargeHotSetTest,
                         testing::Values(Traffic{4, 10'000}, Traffic{4, 120'000}, Traffic{12, 10'000},
                                         Traffic{12, 40'000, 5}, Traffic{30, 40'000},
                                         Traffic{30, 120'000, 5}),
                         [](const testing::TestParamInfo<Traffic>& test) {
                           return fmt::format("{}GiBAt{}", test.param.hot_gib, test.param.leaves_per_second);
                         });

TEST(LargeDatabaseTest, ColdTrafficCausesNoGrowth) {
  TracedDatabase database(1);
  EXPECT_LE(
      database.RunTraffic(900, {.hot_gib = 1, .leaves_per_second = 40'000, .cold_percent = 20}).max_units, 8);
}

}  // namespace
}  // namespace tusker::autoscaler
