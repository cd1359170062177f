#include "resizing/allocation_guard.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include <functional>
#include <string>

#include "common/error.h"
#include "common/units.h"
#include "io/fiber.h"
#include "io/system_loop.h"
#include "memory/account.h"

namespace tusker::resizing {
namespace {

struct CanceledStatement {
  void CheckInterruption() const { ThrowError(sqlstate::kQueryCanceled, "canceled"); }
};

// Runs `body` in a canceled statement.
bool IsInterrupted(const std::function<void()>& body) {
  memory::Accountant accountant;
  SetGuardedAccountant(&accountant);
  bool is_interrupted = false;
  io::LoopThread thread("worker");
  io::RunOnFiber(thread.GetLoop(), [&] {
    memory::Account account;
    const memory::AccountScope scope(accountant, account, /*start_ns=*/0);
    const CanceledStatement statement;
    const io::InterruptionScope interruption(&statement);
    try {
      body();
    } catch (const Error&) {
      is_interrupted = true;
    }
  });
  SetGuardedAccountant(nullptr);
  return is_interrupted;
}

void AllocateWithCleanup() {
  const std::string text(100, 'x');
  GuardAllocation(kMiB + text.size());
}

TEST(AllocationGuardTest, LargeAllocationIsInterrupted) { EXPECT_TRUE(IsInterrupted(AllocateWithCleanup)); }

TEST(AllocationGuardTest, DoesNotThrowThroughNoexceptFunction) {
  EXPECT_FALSE(IsInterrupted([]() noexcept { AllocateWithCleanup(); }));
  const std::function<void()> indirect_call = AllocateWithCleanup;
  EXPECT_FALSE(IsInterrupted([&]() noexcept {
    const std::string text(100, 'x');
    indirect_call();
  }));
}

TEST(AllocationGuardTest, DoesNotThrowFromDestructor) {
  EXPECT_FALSE(IsInterrupted([] { const absl::Cleanup allocate = [] { AllocateWithCleanup(); }; }));
}

}  // namespace
}  // namespace tusker::resizing
