#include "compute/cpu_availability.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <random>
#include <sstream>

#include "common/units.h"

namespace tusker::compute {
namespace {

constexpr char kStatistics[] =
    "cpu  1 1 1 900 900 1\ncpu0 1 2 3 100 10 6\ncpu1 1 2 3 200 20 6\ncpu2 1 2 3 400 40 6\nintr 5 5 5 5 5 5\n";

cpu_set_t MakeCpuSet(int first_index, int cpu_count) {
  cpu_set_t cpus{};
  for (int index = first_index; index < first_index + cpu_count; ++index) CPU_SET(index, &cpus);
  return cpus;
}

TEST(CpuAvailabilityTest, IdleTimeCoversOnlyTheGivenCpus) {
  EXPECT_EQ(ParseIdleTimeNs(kStatistics, MakeCpuSet(1, 2)), 660 * kSecond / sysconf(_SC_CLK_TCK));
  EXPECT_EQ(ParseIdleTimeNs(kStatistics, MakeCpuSet(1, 3)), std::nullopt);
  EXPECT_EQ(ParseIdleTimeNs("", MakeCpuSet(0, 1)), std::nullopt);
}

TEST(CpuAvailabilityTest, ThisKernelsStatisticsAreUnderstood) {
  std::ostringstream statistics;
  statistics << std::ifstream("/proc/stat").rdbuf();
  EXPECT_NE(ParseIdleTimeNs(statistics.view(), MakeCpuSet(0, 1)), std::nullopt);
}

TEST(CpuAvailabilityTest, CorruptStatisticsNeverGiveANegativeTime) {
  constexpr std::string_view kInsertions[] = {"-", " ", "\n", "cpu", "99999999999", "x"};
  std::mt19937_64 random(1);
  for (int round = 0; round < 2000; ++round) {
    std::string text = kStatistics;
    for (int edit = 0; edit < 3; ++edit)
      text.replace(random() % text.size(), random() % 3, kInsertions[random() % std::size(kInsertions)]);
    EXPECT_GE(ParseIdleTimeNs(text, MakeCpuSet(0, 2)).value_or(0), 0) << text;
  }
}

TEST(CpuAvailabilityTest, TheLimitFollowsTheFreeCpus) {
  CpuAvailability availability(MakeCpuSet(0, 16));
  CpuAvailability::Sample sample;
  const auto add_second = [&](double idle_cores, double worker_cores) {
    sample.time_ns += kSecond;
    sample.idle_ns += static_cast<int64_t>(idle_cores * kSecond);
    sample.worker_cpu_ns += static_cast<int64_t>(worker_cores * kSecond);
    availability.AddSample(sample);
    return availability.GetWorkerLimit();
  };
  EXPECT_EQ(add_second(0, 0), 16);
  EXPECT_EQ(add_second(0.5, 8.7), 9);
  EXPECT_EQ(add_second(0.7, 9), 9);
  EXPECT_EQ(add_second(5, 9), 14);
  EXPECT_EQ(add_second(0, 2), 8);
  sample.time_ns += 60 * kSecond;
  EXPECT_EQ(add_second(0, 0), 16);
}

}  // namespace
}  // namespace tusker::compute
