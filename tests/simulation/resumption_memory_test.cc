// A session that resumes after a crash, on a host that is short of memory.
#include <gtest/gtest.h>

#include "common/error.h"
#include "common/units.h"
#include "io/fiber.h"
#include "memory/account.h"
#include "memory/accountant.h"
#include "tests/simulation/report.h"
#include "tests/simulation/scheduler.h"
#include "tests/simulation/volume_script.h"

namespace tusker::simulation {
namespace {

// With a delay of over 15 s this is a known issue (see the README), so that case is expected to fail.
TEST(ResumptionMemoryTest, SessionWaitsForTheHostsGrant) {
  const auto body = [](int64_t grant_delay_ns, uint64_t seed) {
    Scheduler scheduler(seed);
    memory::Accountant accountant(64 * kMiB);
    Process& process = scheduler.StartProcess("compute");
    accountant.SetGrantHandler([] {});
    scheduler.RunOnFiber(process, [&] { accountant.SetGrant(16 * kMiB); });
    process.SpawnFiber([&] {
      io::SleepFor(grant_delay_ns);
      accountant.SetGrant(64 * kMiB);
    });
    scheduler.RunOnFiber(process, [&] {
      memory::Account account;
      const memory::AccountScope scope(accountant, account, io::GetMonotonicNs());
      memory::AccountScope::MarkSessionResumption();
      try {
        memory::Reservation(accountant, memory::Consumer::kSessions).Grow(20 * kMiB);
      } catch (const Error& error) {
        FailRun("the session ends: {}", error.message);
      }
    });
  };
  EXPECT_EQ(FindFailure(1, std::bind_front(body, 10 * kSecond)), "");
  EXPECT_NE(FindFailure(1, std::bind_front(body, 30 * kSecond)).find("has had no memory for it"),
            std::string::npos);
}

}  // namespace
}  // namespace tusker::simulation
