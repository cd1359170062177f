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

class SwapRun {
 public:
  // With `cancels_first`, the first statement times out while the second holds the memory that it has given
  // up.
  SwapRun(uint64_t seed, bool cancels_first)
      : scheduler_(seed), generator_(scheduler_.GetGenerator()), cancels_first_(cancels_first) {}

  void Run() {
    accountant_.AddReclaimer(&cache_, Accountant::kBufferPoolReclaimOrder);
    accountant_.SetSwapFileFactory([] { return std::make_unique<SparseSwapFile>(); });
    scheduler_.RunOnFiber(process_, [this] { cache_.Fill(); });
    ends_.resize(cancels_first_ ? 2 : generator_.DrawUniform(2, 24));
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
    if (is_in_pair ? cancels_first_ && index == 0 : generator_.DrawOneIn(5))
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
    buffers.emplace_back(accountant_, kCapacityBytes * 2 / 3);
    first_has_memory_.Set();
    if (index == 0) return WaitForLock(1);
    if (!cancels_first_) return;
    ends_[index].Set();
    io::SleepFor(10 * kSecond);
  }

  void WaitForLock(size_t holder_index) {
    {
      const memory::LockWaitScope lock_wait;
      AccountScope::SwapOutOnRequest(ends_[holder_index]);
      ends_[holder_index].Wait();
    }
    AccountScope::SwapIn();
  }

  Scheduler scheduler_;
  Generator& generator_;
  const bool cancels_first_;
  Process& process_ = scheduler_.StartProcess("compute");
  Accountant accountant_{kCapBytes};
  GreedyCache cache_{accountant_};
  io::Event first_has_memory_;
  std::deque<io::Event> ends_;
  size_t ended_count_ = 0;
};

}  // namespace

std::vector<Scenario> ListSwapScenarios() {
  const auto make_body = [](bool cancels_first) {
    return [=](uint64_t seed) { (new SwapRun(seed, cancels_first))->Run(); };
  };
  return {{"grow_after_lock_waits", "never_swap_statements", make_body(/*cancels_first=*/false)},
          {"cancel_swapped_statement", "continue_with_lost_memory", make_body(/*cancels_first=*/true)}};
}

}  // namespace tusker::simulation
