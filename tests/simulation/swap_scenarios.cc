// Statements that cannot be undone, and that each fit alone, grow and wait for each other's locks. All must
// finish, with the contents of their buffers.
#include <deque>
#include <list>
#include <memory>
#include <optional>

#include "common/error.h"
#include "common/units.h"
#include "io/fiber.h"
#include "memory/lost_memory_exception.h"
#include "memory/mapped_region.h"
#include "memory/swap.h"
#include "tests/simulation/memory_consumers.h"
#include "tests/simulation/report.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/scheduler.h"

namespace tusker::simulation {
namespace {

using memory::Accountant;
using memory::AccountScope;
using memory::Consumer;

constexpr int64_t kCapBytes = UnitScale().GetMemoryCapBytes(1);
constexpr int64_t kCapacityBytes =
    kCapBytes - Accountant::kFixedReserveBytes - Accountant::kMinBufferPoolBytes;

// Keeps only the first byte of each record, so that few pages become resident.
class SparseSwapFile final : public memory::SwapFile {
 public:
  void Append(std::string_view record) override { first_bytes_.push_back(record[0]); }
  void Flush() override { io::SleepFor(20 * kMillisecond); }
  std::string_view ReadNext() override { return std::string_view(first_bytes_).substr(read_count_++, 1); }

 private:
  std::string first_bytes_;
  size_t read_count_ = 0;
};

class StampedBuffer {
 public:
  StampedBuffer(Accountant& accountant, int64_t size_bytes)
      : reservation_(accountant, Consumer::kOperators), region_(size_bytes) {
    reservation_.Grow(size_bytes);
    GetStamp() = 1;
    swappable_.Mark({region_.GetData(), static_cast<size_t>(size_bytes)});
  }

  // The first byte that is swapped out.
  char& GetStamp() const { return region_.GetData()[memory::kSystemPageBytes]; }

 private:
  memory::Reservation reservation_;
  memory::MappedRegion region_;
  memory::SwappableBuffer swappable_;
};

// What happens to the first two statements. Only kNone adds more.
enum class Fault : uint8_t {
  kNone,
  kCancel,        // The first times out while the second holds the memory that it has given up.
  kHandledError,  // Likewise, but its lock wait fails, and it has a handler for that.
  kLostCapacity,  // The second fits beside the first when it gets its budget, but not when it is charged.
};

class SwapRun {
 public:
  SwapRun(uint64_t seed, Fault fault)
      : scheduler_(seed), generator_(scheduler_.GetGenerator()), fault_(fault) {}

  void Run() {
    accountant_.AddReclaimer(&cache_, Accountant::kBufferPoolReclaimOrder);
    accountant_.SetSwapFileFactory([] { return std::make_unique<SparseSwapFile>(); });
    scheduler_.RunOnFiber(process_, [this] { cache_.Fill(); });
    ends_.resize(fault_ != Fault::kNone ? 2 : generator_.DrawUniform(2, 24));
    for (size_t index = 0; index < ends_.size(); ++index)
      process_.SpawnFiber([=, this] { RunSession(index); });
    if (!scheduler_.RunUntil([this] { return ended_count_ == ends_.size(); }, 300 * kSecond))
      ReportViolation("{} statements still wait", ends_.size() - ended_count_);
    if (accountant_.GetUsedBytes(Consumer::kOperators) != 0)
      ReportViolation("{} bytes are still charged", accountant_.GetUsedBytes(Consumer::kOperators));
  }

 private:
  struct Timeout {
    void CheckInterruption() const {
      if (io::GetMonotonicNs() >= deadline_ns) ThrowError(sqlstate::kQueryCanceled, "timeout");
    }
    int64_t deadline_ns;
  };

  void RunSession(size_t index) {
    const bool is_in_pair = index < 2;
    if (index > 0) first_has_memory_.Wait();
    if (!is_in_pair) io::SleepFor(generator_.DrawLogarithmic(kMillisecond, 2 * kSecond));
    Timeout timeout{io::kNoDeadline};
    if (is_in_pair ? fault_ == Fault::kCancel && index == 0 : generator_.DrawOneIn(5))
      timeout.deadline_ns = io::GetMonotonicNs() + generator_.DrawUniform(3 * kSecond, 8 * kSecond);
    {
      const io::InterruptionScope interruption(&timeout);
      memory::Account account;
      const AccountScope scope(accountant_, account, io::GetMonotonicNs());
      std::list<StampedBuffer> buffers;
      std::optional<SqlState> error_state;
      try {
        is_in_pair ? RunPairStatement(index, buffers) : RunStatement(index, buffers);
      } catch (const Error& error) {
        error_state = error.sqlstate;  // A handler may ignore it, and go on with the buffers.
      } catch (const memory::LostMemoryException& exception) {
        error_state = exception.error.sqlstate;
        buffers.clear();
      }
      if (error_state && *error_state != sqlstate::kQueryCanceled)
        ReportViolation("a statement failed with {}", error_state->GetCode());
      for (const StampedBuffer& buffer : buffers) {
        if (buffer.GetStamp() != 1) ReportViolation("a buffer has changed");
      }
    }
    ends_[index].Set();
    ++ended_count_;
  }

  void RunStatement(size_t index, std::list<StampedBuffer>& buffers) {
    int64_t remaining_bytes = generator_.DrawUniform(2 * kMiB, kCapacityBytes - 2 * kMiB);
    // Only later statements hold its lock, so the locks alone have no cycle.
    bool needs_lock = index + 1 < ends_.size() && generator_.DrawOneIn(2);
    for (int step_count = static_cast<int>(generator_.DrawUniform(1, 4)); step_count > 0; --step_count) {
      const int64_t bytes =
          remaining_bytes / generator_.DrawUniform(1, step_count + 1) / step_count + 64 * kKiB;
      remaining_bytes = std::max<int64_t>(remaining_bytes - bytes, 0);
      buffers.emplace_back(accountant_, bytes);
      if (accountant_.GetFreeBytes() < 0)
        ReportViolation("{} bytes exceed the cap", -accountant_.GetFreeBytes());
      io::SleepFor(generator_.DrawLogarithmic(kMillisecond, kSecond));
      if (std::exchange(needs_lock, false))
        WaitForLock(index + 1 + generator_.DrawIndex(ends_.size() - index - 1));
    }
  }

  // The first two statements do not fit together, and the first waits for the second one's lock.
  void RunPairStatement(size_t index, std::list<StampedBuffer>& buffers) {
    const bool loses_capacity = fault_ == Fault::kLostCapacity && index == 1;
    if (loses_capacity) {
      accountant_.SetMeasureHandler([this](int64_t) {
        if (residual_.GetBytes() == 0) residual_.ForceGrow(kCapacityBytes / 4);
      });
      accountant_.SetMeasureInterval(0);
    }
    buffers.emplace_back(accountant_, loses_capacity ? kCapacityBytes * 3 / 10 : kCapacityBytes * 2 / 3);
    first_has_memory_.Set();
    if (index == 0) return fault_ == Fault::kHandledError ? HandleLockTimeout() : WaitForLock(1);
    if (fault_ == Fault::kNone) return;
    ends_[index].Set();
    io::SleepFor(10 * kSecond);
  }

  void HandleLockTimeout() {
    const auto is_handled = [](SqlState state) { return state == sqlstate::kLockNotAvailable; };
    try {
      const memory::ErrorHandlerScope handler(is_handled);
      WaitForLock(1, std::make_exception_ptr(Error(sqlstate::kLockNotAvailable, "lock timeout")));
    } catch (const Error& error) {
      if (is_handled(error.sqlstate)) return;
    }
    ReportViolation("the handler has not run");
  }

  void WaitForLock(size_t holder_index, const std::exception_ptr& exception = nullptr) {
    {
      const memory::LockWaitScope lock_wait;
      AccountScope::SwapOutOnRequest(ends_[holder_index]);
      ends_[holder_index].Wait();
    }
    AccountScope::SwapIn(exception);
  }

  Scheduler scheduler_;
  Generator& generator_;
  const Fault fault_;
  Process& process_ = scheduler_.StartProcess("compute");
  Accountant accountant_{kCapBytes};
  GreedyCache cache_{accountant_};
  memory::Reservation residual_{accountant_, Consumer::kRuntime};
  io::Event first_has_memory_;
  std::deque<io::Event> ends_;
  size_t ended_count_ = 0;
};

struct NoInterruption {
  void CheckInterruption() const {}
};

// A lock's holder fits, but must leave the memory to the waiter that pins most. That one lacks the memory of
// a statement that waits for the lock, and that can swap out nothing.
void RunBlockedLeader(uint64_t seed) {
  constexpr int kLockWaiterIndex = 0;
  constexpr int kLockHolderIndex = 1;
  constexpr int kLeaderIndex = 2;
  constexpr int kStatementCount = 20;
  Scheduler& scheduler = *new Scheduler(seed);
  Accountant& accountant = *new Accountant(kCapBytes);
  Process& process = scheduler.StartProcess("compute");
  io::Event lock_released;
  int ended_count = 0;
  const auto run_statement = [&](int index) {
    memory::Reservation reservation(accountant, Consumer::kOperators);
    if (index == kLockWaiterIndex) {
      reservation.Grow(kCapacityBytes / 2);
      io::SleepFor(1500 * kMillisecond);
      const memory::LockWaitScope lock_wait;
      return lock_released.Wait();
    }
    reservation.Grow(index == kLeaderIndex ? 256 * kKiB : 16 * kKiB);
    io::SleepFor(50 * kMillisecond);
    reservation.Grow(index == kLeaderIndex ? kCapacityBytes * 3 / 4 : kCapacityBytes / 8);
    if (index == kLockHolderIndex) lock_released.Set();
  };
  for (int index = 0; index < kStatementCount; ++index) {
    process.SpawnFiber([&, index] {
      io::SleepFor(index * kMillisecond);
      const NoInterruption source;
      const io::InterruptionScope interruption(&source);
      memory::Account account;
      const AccountScope scope(accountant, account, io::GetMonotonicNs());
      try {
        run_statement(index);
      } catch (const Error& error) {
        ReportViolation("a statement failed with {}", error.sqlstate.GetCode());
      }
      ++ended_count;
    });
  }
  if (!scheduler.RunUntil([&] { return ended_count == kStatementCount; }, 120 * kSecond))
    ReportViolation("only {} statements have ended", ended_count);
}

// Queries that have sent rows wait with their stacks, which leave no room for any of them. Most are rerun
// after the timeout. The timeouts of the others end before those have unwound.
void RunSlowUnwinding(uint64_t seed) {
  constexpr int kRerunnableCount = 100;
  constexpr int kUnrepeatableCount = 4;
  class RegionWithSentRows final : public memory::RerunScope {
   public:
    explicit RegionWithSentRows(bool is_repeatable) : is_repeatable_(is_repeatable) {}

   private:
    bool CanRerun() const override { return false; }
    bool CanRerunAfterOutput() const override { return is_repeatable_; }
    void ThrowRerun() const override { throw Rerun{}; }

    const bool is_repeatable_;
  };
  Scheduler& scheduler = *new Scheduler(seed);
  Accountant& accountant = *new Accountant(kCapBytes);
  Process& process = scheduler.StartProcess("compute");
  int ended_count = 0;
  for (int index = 0; index < kRerunnableCount + kUnrepeatableCount; ++index) {
    process.SpawnFiber([&, index] {
      const NoInterruption source;
      const io::InterruptionScope interruption(&source);
      memory::Account account;
      const AccountScope scope(accountant, account, io::GetMonotonicNs());
      memory::Reservation stack(accountant, Consumer::kStacks);
      stack.ForceGrow(200 * kKiB);
      io::SleepFor(kMillisecond + std::max(index + 1 - kRerunnableCount, 0) * 100 * kMillisecond);
      bool is_undone = false;
      try {
        const RegionWithSentRows region(index < kRerunnableCount);
        memory::Reservation(accountant, Consumer::kOperators).Grow(kCapacityBytes * 3 / 4);
      } catch (const Rerun&) {
        is_undone = true;
      } catch (const Error& error) {
        ReportViolation("a query failed with {}", error.sqlstate.GetCode());
      }
      if (is_undone) io::SleepFor(kSecond);
      ++ended_count;
    });
  }
  if (!scheduler.RunUntil([&] { return ended_count == kRerunnableCount + kUnrepeatableCount; },
                          300 * kSecond))
    ReportViolation("only {} queries have ended", ended_count);
}

}  // namespace

std::vector<Scenario> ListSwapScenarios() {
  const auto make_body = [](Fault fault) {
    return [=](uint64_t seed) { (new SwapRun(seed, fault))->Run(); };
  };
  return {
      {"grow_after_lock_waits", "never_swap_statements", make_body(Fault::kNone)},
      {"cancel_swapped_statement", "continue_with_lost_memory", make_body(Fault::kCancel)},
      {"handle_error_of_swapped_statement", "skip_handlers_while_swapped", make_body(Fault::kHandledError)},
      {"lose_capacity_after_grant", "keep_budget_without_memory", make_body(Fault::kLostCapacity)},
      {"unwind_victims_slowly", "refuse_before_victims_unwind", RunSlowUnwinding},
      {"hold_lock_behind_blocked_leader", "wait_for_blocked_leader", RunBlockedLeader}};
}

}  // namespace tusker::simulation
