// Statements with random memory demands, under a size, a maximum and a host that change at random. The checks
// are the claims of src/memory/README.md.
#include <algorithm>
#include <optional>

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
  MemoryRun(uint64_t seed, size_t rerunnable_percent)
      : scheduler_(*new Scheduler(seed)),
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

  void CheckInterruption() const {}

 private:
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
  GreedyCache cache_{accountant_};
  int units_ = 1;
  int max_units_ = 1;
  int host_units_ = 1;
  int64_t running_session_count_ = 0;
  bool is_stopping_ = false;
};

RunBody MakeBody(size_t rerunnable_percent) {
  return [=](uint64_t seed) { (new MemoryRun(seed, rerunnable_percent))->Run(); };
}

}  // namespace

std::vector<Scenario> ListMemoryScenarios() {
  return {
      {"compete_for_memory", "never_rerun_statements", MakeBody(/*rerunnable_percent=*/80)},
      {"compete_for_memory_without_reruns", "unbounded_pinned_memory", MakeBody(/*rerunnable_percent=*/0)},
      {"wait_for_memory_under_steady_load", "overtake_without_limit",
       [](uint64_t seed) { (new MemoryRun(seed, /*rerunnable_percent=*/0))->RunUnderSteadyLoad(); }}};
}

}  // namespace tusker::simulation
