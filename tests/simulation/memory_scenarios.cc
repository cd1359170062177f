// Statements with random memory demands, under a size, a maximum and a host that change at random. The checks
// are the claims of src/memory/README.md.
#include <algorithm>
#include <optional>

#include "autoscaler/size_limits.h"
#include "common/error.h"
#include "common/fault_injection.h"
#include "common/units.h"
#include "io/fiber.h"
#include "memory/account.h"
#include "memory/accountant.h"
#include "tests/simulation/memory_consumers.h"
#include "tests/simulation/report.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/scheduler.h"

namespace tusker::simulation {
namespace {

using memory::Accountant;
using memory::AccountScope;
using memory::Consumer;
using memory::Reservation;

constexpr UnitScale kScale;
constexpr int kLargestUnits = 16;
constexpr int64_t kRuntimeBytes = 5 * kMiB;
constexpr int64_t kLoadDurationNs = 8 * kSecond;
constexpr int64_t kDrainTimeoutNs = 120 * kSecond;
constexpr int64_t kMaxSmallStatementNs = kSecond;

int64_t GetCapacityBytes(int units) {
  return kScale.GetMemoryCapBytes(units) - Accountant::kFixedReserveBytes - Accountant::kMinBufferPoolBytes -
         kRuntimeBytes;
}

struct StatementShape {
  int64_t input_bytes = 0;  // Arrives first, and stays through reruns.
  int64_t work_bytes = 0;
  int64_t step_count = 1;
  int64_t hold_ns = 0;  // It keeps all of its memory for this long.
  bool can_rerun = true;
};

class MemoryRun {
 public:
  MemoryRun(uint64_t seed, size_t rerunnable_percent) : MemoryRun(*new Scheduler(seed), rerunnable_percent) {}
  MemoryRun(Scheduler& scheduler, size_t rerunnable_percent)
      : scheduler_(scheduler),
        generator_(scheduler_.GetGenerator()),
        process_(scheduler_.StartProcess("compute")),
        rerunnable_percent_(rerunnable_percent) {}

  void Run() {
    scheduler_.RunOnFiber(process_, [this] {
      runtime_.ForceGrow(kRuntimeBytes);
      accountant_.AddReclaimer(&cache_, Accountant::kBufferPoolReclaimOrder);
      ChangeLimits();
    });
    process_.SpawnFiber([this] { RunSizeController(); });
    for (int64_t count = running_session_count_ = generator_.DrawUniform(20, 80); count > 0; --count) {
      process_.SpawnFiber([this] { RunSession(); });
    }
    // The limits stay the same in the second half, so that no change ends a deadlock.
    while (scheduler_.GetNowNs() < kLoadDurationNs / 2) {
      scheduler_.RunFor(generator_.DrawLogarithmic(10 * kMillisecond, kSecond));
      scheduler_.RunOnFiber(process_, [this] { ChangeLimits(); });
    }
    host_units_ = kLargestUnits;
    scheduler_.RunFor(kLoadDurationNs / 2);
    is_stopping_ = true;
    if (!scheduler_.RunUntil([this] { return running_session_count_ == 0; }, kDrainTimeoutNs))
      ReportViolation("{} sessions still wait for memory", running_session_count_);
    if (accountant_.GetUsedBytes(Consumer::kOperators) + accountant_.GetDemandBytes() != 0)
      ReportViolation("{} bytes are still demanded", accountant_.GetDemandBytes());
  }

  // A few sessions keep the smallest size busy for as long as one statement waits for nearly all of it.
  void RunUnderSteadyLoad() {
    constexpr int64_t kMaxHoldNs = 20 * kSecond;
    constexpr int64_t kMaxSessionCount = 8;
    scheduler_.RunOnFiber(process_, [this] {
      runtime_.ForceGrow(kRuntimeBytes);
      SetCap();
    });
    const int64_t hold_ns = generator_.DrawUniform(4 * kSecond, kMaxHoldNs);
    const int64_t work_bytes = generator_.DrawUniform(4 * kMiB, 8 * kMiB);
    const bool is_one_transaction = generator_.DrawOneIn(2);
    for (int64_t count = generator_.DrawUniform(4, kMaxSessionCount); count > 0; --count) {
      process_.SpawnFiber([=, this] {
        while (!is_stopping_) {
          RunOrReport(is_one_transaction ? 0 : io::GetMonotonicNs(),
                      {.work_bytes = work_bytes,
                       .hold_ns = generator_.DrawUniform(hold_ns / 2, hold_ns),
                       .can_rerun = !generator_.DrawOneIn(8)});
        }
      });
    }
    scheduler_.RunFor(generator_.DrawUniform(kSecond, 20 * kSecond));
    process_.SpawnFiber([this] {
      RunOrReport(io::GetMonotonicNs(),
                  {.work_bytes = GetCapacityBytes(1) - generator_.DrawUniform(128 * kKiB, 2 * kMiB),
                   .can_rerun = generator_.DrawOneIn(2)});
      is_stopping_ = true;
    });
    // At worst, the statements ahead of it and those that have passed it all run one after another.
    const int64_t timeout_ns = 10 * kSecond + 3 * kMaxSessionCount * hold_ns;
    if (!scheduler_.RunUntil([this] { return is_stopping_; }, timeout_ns))
      ReportViolation("a statement has waited for {} s beside statements of {} ms", timeout_ns / kSecond,
                      hold_ns / kMillisecond);
  }

  // An older transaction's state or running statement delays a shrink, to a lower maximum or to the share of
  // a short host. New work goes on at once, also after crashes, and the shrink ends when that memory is free.
  void RunDelayedShrink(bool is_delayed_by_statement, bool is_host_short) {
    max_units_ = kLargestUnits;
    StartWithLimits(/*stored_units=*/0);
    const int low_units = static_cast<int>(generator_.DrawUniform(1, 3));
    const int64_t delaying_bytes = generator_.DrawUniform(90 * kMiB, 180 * kMiB);
    const int64_t start_ns = scheduler_.GetNowNs();
    const auto lower_limit = [&] {
      (is_host_short ? host_max_units_ : max_units_) = low_units;
      scheduler_.RunFor(generator_.DrawUniform(100 * kMillisecond, kSecond));
    };
    MemoryRun* run = this;
    if (is_delayed_by_statement) {
      process_.SpawnFiber(
          [=, this] { RunOrReport(start_ns, {.work_bytes = delaying_bytes, .hold_ns = 30 * kSecond}); });
      scheduler_.RunFor(2 * kSecond);
      lower_limit();
      CheckNewWork(/*max_work_bytes=*/3 * kMiB);
    } else {
      if (!is_host_short) lower_limit();
      AddState(delaying_bytes, start_ns);
      if (is_host_short) lower_limit();
      CheckNewWork(is_host_short ? 3 * kMiB : GetCapacityBytes(low_units) - kMiB);
      for (int64_t crash_count = is_host_short ? 0 : generator_.DrawUniform(0, 2); crash_count > 0;
           --crash_count) {
        scheduler_.Crash(run->process_);
        const int stored_units = run->units_;
        run = new MemoryRun(scheduler_, rerunnable_percent_);
        run->max_units_ = low_units;
        run->StartWithLimits(stored_units);
        scheduler_.RunFor(generator_.DrawLogarithmic(kMillisecond, 10 * kSecond));
        run->AddState(delaying_bytes, /*start_ns=*/std::nullopt);
        run->CheckNewWork(/*max_work_bytes=*/3 * kMiB);
      }
      scheduler_.RunOnFiber(run->process_, [run] { run->state_.Shrink(run->state_.GetBytes()); });
    }
    if (!scheduler_.RunUntil([&] { return run->units_ <= low_units; }, 60 * kSecond))
      ReportViolation("the size stays at {} units, above {}", run->units_, low_units);
  }

  void CheckInterruption() const {}

 private:
  // A size controller without a hold, whose limits are those of a compute.
  void StartWithLimits(int stored_units) {
    process_.SpawnFiber([this, stored_units] {
      runtime_.ForceGrow(kRuntimeBytes);
      accountant_.AddReclaimer(&cache_, Accountant::kBufferPoolReclaimOrder);
      autoscaler::SizeLimits limits(kScale, units_, max_units_, stored_units);
      for (;; limits.Update({units_, max_units_, host_max_units_}, accountant_)) {
        const int64_t base_bytes =
            Accountant::kFixedReserveBytes + accountant_.GetFixedBytes() + accountant_.GetStatementBytes();
        units_ = std::max(
            {std::min(GetUnits(base_bytes + accountant_.GetDemandBytes()), limits.GetAdmissionUnits()),
             std::min(GetUnits(base_bytes + accountant_.GetPromisedBytes()), units_),
             GetUnits(accountant_.GetEntitledCapBytes())});
        accountant_.SetCap(kScale.GetMemoryCapBytes(units_),
                           kScale.GetMemoryCapBytes(limits.GetCeilingUnits()));
        accountant_.Reclaim(-accountant_.GetFreeBytes());
        cache_.Fill();
        io::SleepFor(generator_.DrawUniform(5, 30) * kMillisecond);
      }
    });
    scheduler_.RunFor(100 * kMillisecond);
  }

  // Statements of a transaction that began at `start_ns` leave the state behind, or else resuming sessions
  // do.
  void AddState(int64_t total_bytes, std::optional<int64_t> start_ns) {
    scheduler_.RunOnFiber(process_, [&] {
      const io::InterruptionScope interruption(this);
      memory::Account account;
      while (state_.GetBytes() < total_bytes) {
        const AccountScope scope(accountant_, account, start_ns.value_or(io::GetMonotonicNs()));
        std::optional<memory::InheritedStateScope> inherited_state;
        if (!start_ns) inherited_state.emplace();
        try {
          Grow(state_,
               std::min(generator_.DrawLogarithmic(16 * kKiB, 8 * kMiB), total_bytes - state_.GetBytes()));
        } catch (const Error& error) {
          ReportViolation("{} bytes of state cannot grow: {}", state_.GetBytes(), error.message);
        }
        AccountScope::EndStatement();
        io::SleepFor(kMillisecond);
      }
    });
    scheduler_.RunFor(kSecond);
  }

  void CheckNewWork(int64_t max_work_bytes) {
    scheduler_.RunOnFiber(process_, [&] {
      // As the transaction gate does.
      const int64_t deadline_ns = io::GetMonotonicNs() + kMaxSmallStatementNs;
      while (!accountant_.HasRoomForNewWork(host_max_units_ == 0 ? kMiB : 0, /*yields_to_waiter=*/false)) {
        if (io::GetMonotonicNs() > deadline_ns)
          ReportViolation("the transaction gate is closed at {} units", units_);
        accountant_.ReportNewWork(kMiB);
        io::SleepFor(kMillisecond);
      }
      for (int count = 0; count < 10; ++count) {
        const int64_t start_ns = io::GetMonotonicNs();
        const int64_t work_bytes =
            count == 0 ? max_work_bytes : generator_.DrawLogarithmic(128 * kKiB, max_work_bytes);
        // A short host grants nothing, so only what the present size holds can run.
        if (host_max_units_ > 0 &&
            kScale.GetMemoryCapBytes(units_) < Accountant::kFixedReserveBytes + accountant_.GetFixedBytes() +
                                                   accountant_.GetStatementBytes() +
                                                   accountant_.GetPromisedBytes() + work_bytes + kMiB)
          continue;
        RunOrReport(start_ns, {.work_bytes = work_bytes});
        if (const int64_t duration_ns = io::GetMonotonicNs() - start_ns; duration_ns > kMaxSmallStatementNs)
          ReportViolation("a statement of {} bytes took {} ms", work_bytes, duration_ns / kMillisecond);
      }
    });
  }

  void ChangeLimits() {
    max_units_ = static_cast<int>(generator_.DrawLogarithmic(1, kLargestUnits));
    host_units_ = static_cast<int>(generator_.DrawUniform(1, kLargestUnits));
    SetCap();
  }

  void SetCap() {
    accountant_.SetCap(kScale.GetMemoryCapBytes(units_), kScale.GetMemoryCapBytes(max_units_));
  }

  static int GetUnits(int64_t cap_bytes) {
    int units = 1;
    while (units < kLargestUnits && kScale.GetMemoryCapBytes(units) < cap_bytes) ++units;
    return units;
  }

  // Follows the demand without a hold, so that the size changes as often as possible.
  void RunSizeController() {
    while (true) {
      const int64_t base_bytes =
          Accountant::kFixedReserveBytes + accountant_.GetFixedBytes() + accountant_.GetStatementBytes();
      const int demand_units =
          std::max(std::min(GetUnits(base_bytes + accountant_.GetDemandBytes()), max_units_),
                   GetUnits(accountant_.GetEntitledCapBytes()));
      units_ = std::max(std::min(demand_units, host_units_),
                        std::min(GetUnits(base_bytes + accountant_.GetPromisedBytes()), units_));
      if (units_ > max_units_) CountRarePath("simulator.size_above_maximum");
      SetCap();
      accountant_.Reclaim(-accountant_.GetFreeBytes());
      cache_.Fill();
      io::SleepFor(generator_.DrawUniform(5, 30) * kMillisecond);
    }
  }

  void RunSession() {
    const io::InterruptionScope interruption(this);
    memory::Account account;
    while (!is_stopping_) {
      const int64_t start_ns = io::GetMonotonicNs();
      const int max_units = max_units_;
      for (int64_t count = generator_.DrawUniform(1, 3); count > 0; --count) {
        io::SleepFor(generator_.DrawLogarithmic(kMillisecond, 200 * kMillisecond));
        const StatementShape shape = DrawStatement(max_units);
        const int64_t statement_start_ns = io::GetMonotonicNs();
        try {
          RunStatement(account, start_ns, shape);
        } catch (const Error& error) {
          ReportViolation("a statement of {} + {} bytes under a maximum of {} units failed: {}",
                          shape.input_bytes, shape.work_bytes, max_units, error.message);
        }
        const int64_t duration_ns = io::GetMonotonicNs() - statement_start_ns;
        if (shape.work_bytes <= AccountScope::kMaxSmallBytes && duration_ns > kMaxSmallStatementNs)
          ReportViolation("a small statement took {} ms", duration_ns / kMillisecond);
      }
    }
    --running_session_count_;
  }

  void RunOrReport(int64_t start_ns, const StatementShape& shape) {
    const io::InterruptionScope interruption(this);
    memory::Account account;
    try {
      RunStatement(account, start_ns, shape);
    } catch (const Error& error) {
      ReportViolation("a statement of {} bytes failed: {}", shape.work_bytes, error.message);
    }
  }

  StatementShape DrawStatement(int max_units) {
    const int64_t capacity_bytes = GetCapacityBytes(max_units);
    // What other statements may pin, beyond the part of the pool's minimum that makes up for it.
    const int64_t pinnable_bytes = std::max<int64_t>(kScale.GetMemoryCapBytes(max_units) / 16 - 4 * kMiB, 0);
    StatementShape shape{.step_count = generator_.DrawUniform(1, 12)};
    shape.can_rerun = generator_.DrawIndex(100) < rerunnable_percent_;
    if (generator_.DrawOneIn(2)) {
      shape.work_bytes = generator_.DrawUniform(kKiB, AccountScope::kMaxSmallBytes);
      return shape;
    }
    const bool is_upload = generator_.DrawOneIn(4);
    const int64_t max_bytes = capacity_bytes - kMiB - (shape.can_rerun && !is_upload ? 0 : pinnable_bytes);
    const int64_t total_bytes = generator_.DrawOneIn(2) ? generator_.DrawUniform(max_bytes / 2, max_bytes)
                                                        : generator_.DrawLogarithmic(256 * kKiB, max_bytes);
    shape.input_bytes = is_upload ? total_bytes / generator_.DrawUniform(2, 40) : 0;
    shape.work_bytes = total_bytes - shape.input_bytes;
    return shape;
  }

  // As in a compute, the scope ends for each wait without a fiber, and while the client sends.
  void RunStatement(memory::Account& account, int64_t start_ns, const StatementShape& shape) {
    std::optional<AccountScope> scope(std::in_place, accountant_, account, start_ns);
    std::optional<io::Event> woken;
    const auto make_callbacks = [&] {
      return memory::WaitCallbacks{[] { return false; }, [event = &woken.emplace()] { event->Set(); }};
    };
    const auto wait_outside_scope = [&](const auto& wait) {
      scope.reset();
      wait();
      scope.emplace(accountant_, account, start_ns);
    };

    Reservation input(accountant_, Consumer::kOperators);
    if (shape.input_bytes > 0) {
      while (!scope->RequestBudget(shape.input_bytes, 4 * shape.input_bytes, make_callbacks()))
        wait_outside_scope([&] { woken->Wait(); });
      Grow(input, shape.input_bytes);
      wait_outside_scope([&] { io::SleepFor(generator_.DrawLogarithmic(kMillisecond, 50 * kMillisecond)); });
    }
    while (!TryRunSteps(shape, make_callbacks())) wait_outside_scope([&] { woken->Wait(); });
    input.Shrink(input.GetBytes());
    AccountScope::EndStatement();
  }

  bool TryRunSteps(const StatementShape& shape, memory::WaitCallbacks callbacks) {
    RerunnableRegion region;
    region.can_rerun = shape.can_rerun;
    try {
      Reservation work(accountant_, Consumer::kOperators);
      for (int64_t step = 0; step < shape.step_count; ++step) {
        Grow(work, shape.work_bytes / shape.step_count);
        io::SleepFor(generator_.DrawLogarithmic(10 * kMicrosecond, 10 * kMillisecond));
      }
      if (shape.hold_ns > 0) io::SleepFor(shape.hold_ns);
      return true;
    } catch (const Rerun&) {
    }
    region.WaitForMemory(std::move(callbacks));
    return false;
  }

  void Grow(Reservation& reservation, int64_t bytes) {
    reservation.Grow(bytes);
    if (accountant_.GetFreeBytes() < 0)
      ReportViolation("{} bytes exceed the cap", -accountant_.GetFreeBytes());
  }

  Scheduler& scheduler_;
  Generator& generator_;
  Process& process_;
  const size_t rerunnable_percent_;
  Accountant accountant_;
  Reservation runtime_{accountant_, Consumer::kRuntime};
  Reservation state_{accountant_, Consumer::kSessions};
  GreedyCache cache_{accountant_};
  int units_ = 1;
  int max_units_ = 1;
  int host_units_ = 1;
  int host_max_units_ = 0;  // For SizeLimits.
  int64_t running_session_count_ = 0;
  bool is_stopping_ = false;
};

RunBody MakeBody(size_t rerunnable_percent) {
  return [=](uint64_t seed) { (new MemoryRun(seed, rerunnable_percent))->Run(); };
}

RunBody MakeDelayedShrinkBody(bool is_delayed_by_statement, bool is_host_short) {
  return [=](uint64_t seed) {
    (new MemoryRun(seed, /*rerunnable_percent=*/0))->RunDelayedShrink(is_delayed_by_statement, is_host_short);
  };
}

}  // namespace

std::vector<Scenario> ListMemoryScenarios() {
  return {
      {"compete_for_memory", "never_rerun_statements", MakeBody(/*rerunnable_percent=*/80)},
      {"compete_for_memory_without_reruns", "unbounded_pinned_memory", MakeBody(/*rerunnable_percent=*/0)},
      {"lower_maximum_below_state", "charge_earlier_state_to_new_work",
       MakeDelayedShrinkBody(/*is_delayed_by_statement=*/false, /*is_host_short=*/false)},
      {"lower_maximum_below_statement", "charge_earlier_budgets_to_new_work",
       MakeDelayedShrinkBody(/*is_delayed_by_statement=*/true, /*is_host_short=*/false)},
      {"reclaim_units_of_state", "",
       MakeDelayedShrinkBody(/*is_delayed_by_statement=*/false, /*is_host_short=*/true)},
      {"reclaim_units_of_statement", "",
       MakeDelayedShrinkBody(/*is_delayed_by_statement=*/true, /*is_host_short=*/true)},
      {"wait_for_memory_under_steady_load", "overtake_without_limit",
       [](uint64_t seed) { (new MemoryRun(seed, /*rerunnable_percent=*/0))->RunUnderSteadyLoad(); }}};
}

}  // namespace tusker::simulation
