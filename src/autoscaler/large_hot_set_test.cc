// The estimator and the policy together, on traces of the accesses to the sampled pages.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

#include "autoscaler/demand.h"
#include "autoscaler/policy.h"
#include "buffer/working_set_estimator.h"

namespace tusker::autoscaler {
namespace {

constexpr int kMaxUnits = 64;
constexpr int kStepsPerSecond = 2;

// Uniform accesses to a range of the database.
struct Stream {
  int64_t offset_mib = 0;
  int64_t size_mib = 0;
  double reuse_seconds = 1;
};

struct Traffic {
  std::vector<Stream> streams;
  int accesses_per_leaf = 4;  // With those to inner nodes and other pages that are always cached.
};

struct SizeHistory {
  int min_units = kMaxUnits;
  int max_units = 0;
  int shrink_count = 0;
  double mean_working_set_mib = 0;
};

class TracedDatabase {
 public:
  TracedDatabase(int64_t unit_mib, int64_t database_mib) : scale_{unit_mib * kMiB} {
    for (page::PageId page_id = 1; page_id < database_mib * kPagesPerMib; ++page_id) {
      if (estimator_.IsSampled(page_id)) sampled_pages_.push_back(page_id);
    }
  }

  SizeHistory RunTraffic(int seconds, const Traffic& traffic) {
    SizeHistory history;
    for (int step = 0; step < seconds * kStepsPerSecond; ++step) {
      RecordAccesses(traffic);
      const buffer::MissRatioCurve curve = estimator_.GetCurve(now_ns_, access_count_);
      const int64_t working_set_bytes = ChooseWorkingSetBytes(curve, scale_);
      state_ = Decide({.refill_seconds_per_unit = GetRefillSecondsPerUnit(scale_)}, state_,
                      {.now_ns = now_ns_,
                       .units = units_,
                       .max_units = kMaxUnits,
                       .cache_units = GetCacheUnits(working_set_bytes, scale_),
                       .max_cache_growth_units =
                           working_set_bytes > scale_.GetPoolLimitBytes(units_) ? kMaxUnits : 0,
                       .core_units = GetCoreUnits(curve, scale_, working_set_bytes),
                       .is_cache_used = !traffic.streams.empty()})
                   .state;
      history.shrink_count += state_.target_units < units_;
      units_ = state_.target_units;
      history.min_units = std::min(history.min_units, units_);
      history.max_units = std::max(history.max_units, units_);
      history.mean_working_set_mib +=
          static_cast<double>(working_set_bytes) / kMiB / seconds / kStepsPerSecond;
    }
    return history;
  }

  int GetUnits() const { return units_; }

 private:
  static constexpr int64_t kPagesPerMib = kMiB / page::kPageBytes;

  void RecordAccesses(const Traffic& traffic) {
    std::vector<page::PageId> pages;
    for (const Stream& stream : traffic.streams) {
      const auto first = std::ranges::lower_bound(sampled_pages_, stream.offset_mib * kPagesPerMib);
      const int64_t page_count =
          std::ranges::lower_bound(sampled_pages_, (stream.offset_mib + stream.size_mib) * kPagesPerMib) -
          first;
      const double accesses_per_page = 1 / stream.reuse_seconds / kStepsPerSecond;
      access_count_ += std::llround(accesses_per_page * static_cast<double>(stream.size_mib * kPagesPerMib *
                                                                            traffic.accesses_per_leaf));
      for (int count =
               std::poisson_distribution(accesses_per_page * static_cast<double>(page_count))(random_);
           count > 0; --count)
        pages.push_back(first[static_cast<int64_t>(random_() % page_count)]);
    }
    std::ranges::shuffle(pages, random_);
    constexpr int64_t kStepNs = kSecond / kStepsPerSecond;
    for (int64_t index = 0; index < std::ssize(pages); ++index)
      estimator_.RecordAccess(pages[index], now_ns_ + kStepNs * index / std::ssize(pages));
    now_ns_ += kStepNs;
  }

  const UnitScale scale_;
  buffer::WorkingSetEstimator estimator_{scale_.GetPoolLimitBytes(kMaxUnits) / page::kPageBytes};
  std::vector<page::PageId> sampled_pages_;
  std::mt19937_64 random_{1};
  State state_;
  int units_ = 1;
  int64_t now_ns_ = 1000 * kSecond;
  int64_t access_count_ = 0;
};

struct HotSet {
  int64_t unit_mib;
  int64_t size_mib;
};

class LargeHotSetTest : public testing::TestWithParam<std::tuple<HotSet, int>> {};

TEST_P(LargeHotSetTest, EstimateIsWithin15PercentAndSizeIsStable) {
  const auto [hot_set, reuse_seconds] = GetParam();
  const int64_t database_mib = 8 * hot_set.size_mib;
  // A hundredth of the accesses are uniform over the database.
  const Traffic traffic{
      {{0, hot_set.size_mib, 1.0 * reuse_seconds}, {0, database_mib, 800.0 * reuse_seconds}}};
  TracedDatabase database(hot_set.unit_mib, database_mib);
  database.RunTraffic(5 + 4 * reuse_seconds, traffic);
  const SizeHistory steady = database.RunTraffic(std::min(60 * reuse_seconds, 600), traffic);
  const auto size_mib = static_cast<double>(hot_set.size_mib);
  EXPECT_NEAR(steady.mean_working_set_mib, size_mib, 0.15 * size_mib);
  EXPECT_GE(steady.min_units * hot_set.unit_mib, 0.9 * size_mib);
  EXPECT_LE(steady.max_units * hot_set.unit_mib, 1.45 * size_mib);
  EXPECT_EQ(steady.shrink_count, 0);
  database.RunTraffic(180, {});
  EXPECT_EQ(database.GetUnits(), 1);
}

INSTANTIATE_TEST_SUITE_P(Sizes, LargeHotSetTest,
                         testing::Combine(testing::Values(HotSet{16, 100}, HotSet{16, 600}, HotSet{64, 1024},
                                                          HotSet{160, 8192}, HotSet{512, 20480}),
                                          testing::Values(1, 10, 40, 120)),
                         [](const auto& test) {
                           return fmt::format("{}MiBEvery{}s", std::get<0>(test.param).size_mib,
                                              std::get<1>(test.param));
                         });

// Customers, orders and tickets.
Traffic MakePresaleTraffic(double rate_fraction) {
  return {{{0, 4000, 7 / rate_fraction}, {4000, 1000, 12 / rate_fraction}, {5000, 3200, 40 / rate_fraction}},
          /*accesses_per_leaf=*/16};
}

TEST(WaveTest, RarelyUsedPartCountsAndOnlyCoreIsHeldThroughPause) {
  TracedDatabase database(160, 16384);
  database.RunTraffic(120, MakePresaleTraffic(1));
  EXPECT_NEAR(database.RunTraffic(40, MakePresaleTraffic(1)).mean_working_set_mib, 8200, 0.15 * 8200);
  EXPECT_GE(database.RunTraffic(240, MakePresaleTraffic(0.01)).min_units, 5000 / 160);
  EXPECT_LE(database.GetUnits(), 41);
  database.RunTraffic(5, MakePresaleTraffic(1));
  EXPECT_GE(database.GetUnits(), 0.85 * 8200 / 160);
}

TEST(WaveTest, UniformWorkingSetIsHeldWhole) {
  TracedDatabase database(64, 1024);
  database.RunTraffic(200, {{{0, 1024, 40}}});
  EXPECT_GE(database.RunTraffic(60, {}).min_units, 1024 / 64);
}

TEST(WaveTest, WorkingSetIsKnownAgainWithinSecondsAfterAnHour) {
  TracedDatabase database(512, 32768);
  const Traffic traffic{{{0, 20480, 40}}};
  database.RunTraffic(200, traffic);
  database.RunTraffic(3600, {});
  ASSERT_EQ(database.GetUnits(), 1);
  database.RunTraffic(8, traffic);
  EXPECT_NEAR(database.GetUnits(), 42, 4);
}

TEST(LargeDatabaseTest, AbandonedWorkingSetDoesNotLingerBesideOtherLoad) {
  TracedDatabase database(16, 1024);
  database.RunTraffic(30, {{{0, 300, 1}}});
  database.RunTraffic(25, {{{400, 2, 0.01}}});
  EXPECT_LE(database.RunTraffic(60, {{{400, 2, 0.01}}}).mean_working_set_mib, 8);
}

TEST(LargeDatabaseTest, ColdTrafficCausesNoGrowth) {
  TracedDatabase database(512, 100 * 1024);
  EXPECT_LE(database.RunTraffic(900, {{{0, 1024, 4}, {0, 100 * 1024, 1600}}}).max_units, 4);
}

}  // namespace
}  // namespace tusker::autoscaler
