// A compute at its maximum size, whose memory fills outside the arbiter's control while statements hold
// budgets. Stacks are limited and charged as in a compute, so a statement with a budget may be unable to run.
#include <deque>
#include <optional>

#include "common/error.h"
#include "compute/fiber_budget.h"
#include "io/fiber.h"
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

constexpr int64_t kCapBytes = 56 * kMiB;
constexpr int64_t kRuntimeBytes = 8 * kMiB;
constexpr int64_t kCapacityBytes =
    kCapBytes - Accountant::kFixedReserveBytes - Accountant::kMinBufferPoolBytes - kRuntimeBytes;
constexpr int64_t kBaseStackCount = 64;
// Shorter than every timeout that ends a wait with an error.
constexpr int64_t kMaxStallNs = 5 * kSecond;

class ExhaustionRun {
 public:
  explicit ExhaustionRun(uint64_t seed)
      : scheduler_(*new Scheduler(seed)),
        generator_(scheduler_.GetGenerator()),
        process_(scheduler_.StartProcess("compute")) {
    scheduler_.RunOnFiber(process_, [this] {
      runtime_.ForceGrow(kRuntimeBytes);
      accountant_.AddReclaimer(&cache_, Accountant::kBufferPoolReclaimOrder);
      stacks_.SetBaseLimit(kBaseStackCount);
    });
    process_.SpawnFiber([this] { RunWorker(); });
  }

  // Every session sends a message above the base window, whose parser needs a budget. After the first have
  // been admitted, forced charges take all of the capacity.
  void RunMessageFlood() {
    accountant_.SetStackChargeBytes(0);  // Admission alone must leave room, as for stacks too deep to trim.
    for (int64_t count = generator_.DrawUniform(300, 400); count > 0; --count)
      StartSession([this](Session& session) { RunMessage(session); });
    scheduler_.RunFor(kMillisecond * 3 / 2);
    Reservation state(accountant_, generator_.DrawOneIn(2) ? Consumer::kRuntime : Consumer::kSessions);
    scheduler_.RunOnFiber(process_,
                          [&] { state.ForceGrow(kCapacityBytes + generator_.DrawUniform(-kMiB, kMiB)); });
    CheckProgress();
  }

  // One statement allocates several times the cap where it can neither wait nor fail.
  void RunOverdraft() {
    for (int count = 0; count < 100; ++count) StartSession([this](Session& session) { RunMessage(session); });
    scheduler_.RunFor(generator_.DrawUniform(kMillisecond, 20 * kMillisecond));
    StartSession([this](Session& session) {
      const bool can_rerun = generator_.DrawOneIn(2);
      try {
        while (true) Overdraw(session, can_rerun);
      } catch (const Error& error) {
        if (error.sqlstate != sqlstate::kOutOfMemory) throw;
      }
    });
    CheckProgress();
  }

  void CheckInterruption() const {}

 private:
  struct Session {
    memory::WaitCallbacks MakeCallbacks() {
      return {[] { return false; }, [event = &woken.emplace()] { event->Set(); }};
    }

    const int64_t start_ns = io::GetMonotonicNs();
    memory::Account account;
    std::optional<AccountScope> scope;  // During a turn.
    std::optional<io::Event> woken;
  };

  void CheckProgress() {
    while (const int64_t count = running_session_count_) {
      if (!scheduler_.RunUntil([&] { return running_session_count_ < count; }, kMaxStallNs)) {
        ReportViolation("none of {} statements ends, with {} stacks and {} bytes free", count,
                        stacks_.GetParkedCount(), accountant_.GetFreeBytes());
      }
    }
  }

  // As compute::Worker treats the jobs of lock holders, and as the size controller reclaims.
  void RunWorker() {
    while (true) {
      const int64_t progress_count = stacks_.GetProgressCount();
      io::SleepFor(kMillisecond);
      if (stacks_.GetProgressCount() == progress_count && !queued_turns_.empty()) {
        if (stacks_.CanOverdraw()) StartTurn();
        process_.SpawnFiber([this] { stacks_.Extend(); });
      }
      StartAdmittedTurns();
      accountant_.Reclaim(-accountant_.GetFreeBytes());
      cache_.Fill();
    }
  }

  void StartAdmittedTurns() {
    while (!queued_turns_.empty() && stacks_.CanAdmit(/*is_lock_holder=*/true)) StartTurn();
  }

  void StartTurn() {
    stacks_.AddParkedJob();
    queued_turns_.front()->Set();
    queued_turns_.pop_front();
  }

  void BeginTurn(Session& session) {
    io::Event started;
    queued_turns_.push_back(&started);
    StartAdmittedTurns();
    started.Wait();
    session.scope.emplace(accountant_, session.account, session.start_ns);
  }

  void EndTurn(Session& session) {
    session.scope.reset();
    stacks_.RemoveParkedJob();
    StartAdmittedTurns();
  }

  void WaitWithoutStack(Session& session) {
    EndTurn(session);
    session.woken->Wait();
    BeginTurn(session);
  }

  void StartSession(std::function<void(Session&)> run_statement) {
    ++running_session_count_;
    process_.SpawnFiber([this, run_statement = std::move(run_statement)] {
      const io::InterruptionScope interruption(this);
      Session session;
      BeginTurn(session);
      try {
        run_statement(session);
      } catch (const Error& error) {
        ReportViolation("a statement that fits alone failed: {}", error.message);
      }
      AccountScope::EndStatement();
      EndTurn(session);
      --running_session_count_;
    });
  }

  void RunMessage(Session& session) {
    const int64_t input_bytes = generator_.DrawUniform(kKiB, 4 * kKiB);
    while (!session.scope->RequestBudget(input_bytes, 4 * input_bytes, session.MakeCallbacks()))
      WaitWithoutStack(session);
    Reservation reservation(accountant_, Consumer::kParser);
    reservation.Grow(input_bytes);
    EndTurn(session);
    io::SleepFor(generator_.DrawUniform(2 * kMillisecond, 10 * kMillisecond));
    BeginTurn(session);
    reservation.Grow(generator_.DrawLogarithmic(32 * kKiB, 512 * kKiB));
    io::SleepFor(generator_.DrawLogarithmic(10 * kMicrosecond, 10 * kMillisecond));
  }

  // Returns once the statement may run again.
  void Overdraw(Session& session, bool can_rerun) {
    {
      RerunnableRegion region;
      region.can_rerun = can_rerun;
      try {
        Reservation reservation(accountant_, Consumer::kOperators);
        reservation.Grow(kMiB);
        session.scope->CountUnrefusedAllocation(6 * kCapBytes);
        Reservation measured(accountant_, Consumer::kRuntime);
        measured.ForceGrow(6 * kCapBytes);
        reservation.Grow(generator_.DrawLogarithmic(kKiB, kMiB));
        ReportViolation("a reservation was granted {} bytes above the cap", -accountant_.GetFreeBytes());
      } catch (const Rerun&) {
      }
      region.WaitForMemory(session.MakeCallbacks());
    }
    WaitWithoutStack(session);
  }

  Scheduler& scheduler_;
  Generator& generator_;
  Process& process_;
  Accountant accountant_{kCapBytes};
  Reservation runtime_{accountant_, Consumer::kRuntime};
  GreedyCache cache_{accountant_};
  compute::FiberBudget stacks_{accountant_};
  std::deque<io::Event*> queued_turns_;
  int64_t running_session_count_ = 0;
};

}  // namespace

std::vector<Scenario> ListExhaustionScenarios() {
  return {{"exhaust_memory_under_admitted_messages", "admit_without_room_for_stacks",
           [](uint64_t seed) { (new ExhaustionRun(seed))->RunMessageFlood(); }},
          {"allocate_past_the_cap", "wait_for_own_overdraft",
           [](uint64_t seed) { (new ExhaustionRun(seed))->RunOverdraft(); }}};
}

}  // namespace tusker::simulation
