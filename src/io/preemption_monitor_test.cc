#include "io/preemption_monitor.h"

#include <gtest/gtest.h>

#include "common/units.h"
#include "io/fiber.h"

namespace tusker::io {
namespace {

// A thread that sleeps gets no CPU time, like one that is preempted.
void AppearBusyWithoutCpuTime(MonitoredThread& thread) {
  for (int index = 0; index < 1000; ++index) thread.CountIteration();
  SleepFor(20 * kMillisecond);
}

TEST(PreemptionMonitorTest, MovesOnlyAThreadThatIsAwakeAndRestoresItsAffinity) {
  cpu_set_t expected_cpus;
  ASSERT_EQ(sched_getaffinity(0, sizeof expected_cpus, &expected_cpus), 0);
  if (CPU_COUNT(&expected_cpus) < 2) GTEST_SKIP() << "needs two CPUs";
  {
    MonitoredThread thread;
    for (int round = 0; round < 5; ++round) AppearBusyWithoutCpuTime(thread);
    EXPECT_EQ(thread.GetMigrationCount(), 0);

    thread.MarkAwake();
    for (int round = 0; round < 1000 && thread.GetMigrationCount() == 0; ++round)
      AppearBusyWithoutCpuTime(thread);
    EXPECT_GT(thread.GetMigrationCount(), 0);
  }
  cpu_set_t actual_cpus;
  ASSERT_EQ(sched_getaffinity(0, sizeof actual_cpus, &actual_cpus), 0);
  EXPECT_TRUE(CPU_EQUAL(&actual_cpus, &expected_cpus));
}

}  // namespace
}  // namespace tusker::io
