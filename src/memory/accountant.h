// The memory budget of a process. Consumers reserve before they allocate.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <functional>
#include <limits>
#include <memory>
#include <mutex>
#include <string_view>
#include <utility>
#include <vector>

#include "io/sync.h"

namespace tusker::memory {

enum class Consumer : uint8_t {
  kBufferPool,
  kLog,
  kTransactions,
  kLocks,
  kSessions,
  kLinks,
  kStacks,
  kParser,
  kPlans,
  kCatalog,
  kOperators,
  kRuntime,  // Measured memory that no reservation covers: allocator slack, page tables, static data.
};
inline constexpr size_t kConsumerCount = static_cast<size_t>(Consumer::kRuntime) + 1;

std::string_view GetConsumerName(Consumer consumer);

class AccountScope;
class Accountant;
class Arbiter;
class SwapFile;

// Bytes charged to one consumer, released on destruction. Not thread-safe. Each change is an atomic operation
// on shared counters, so hot paths grow a reservation in steps of several KiB.
class Reservation {
 public:
  Reservation(Accountant& accountant, Consumer consumer) : accountant_(&accountant), consumer_(consumer) {}
  Reservation(Reservation&& other) noexcept
      : accountant_(other.accountant_),
        consumer_(other.consumer_),
        is_attributed_(other.is_attributed_),
        bytes_(std::exchange(other.bytes_, 0)) {}
  Reservation& operator=(Reservation&& other) noexcept;
  ~Reservation() { Shrink(bytes_); }

  // Succeeds only if the bytes are free now. Never parks. For caches.
  [[nodiscard]] bool TryGrow(int64_t bytes);
  // Also asks caches to give way, and may park for that. False means: spill.
  [[nodiscard]] bool TryGrowOrReclaim(int64_t bytes);
  // Reclaims, asks for a larger size, and parks until the bytes are free. Throws 53200 if they cannot fit at
  // the maximum size, or what the fiber's io::InterruptionScope or RerunScope throws. Hold no latch.
  void Grow(int64_t bytes);
  // Never fails or parks: draws on the fixed reserve under the cap. For small amounts that cannot wait, such
  // as those of a lock holder that is committing.
  void ForceGrow(int64_t bytes);
  void Shrink(int64_t bytes);
  // `source` must have the same accountant and consumer, and must not count toward a statement.
  void TakeBytesFrom(Reservation& source) { bytes_ += std::exchange(source.bytes_, 0); }

  int64_t GetBytes() const { return bytes_; }
  Consumer GetConsumer() const { return consumer_; }

 private:
  Accountant* accountant_;
  Consumer consumer_;
  bool is_attributed_ = false;  // It has grown in an AccountScope.
  int64_t bytes_ = 0;
};

// A cache that can give memory back.
class Reclaimer {
 public:
  // Releases about `bytes` of reservations if it can, and returns how many it released. Runs on the fiber of
  // whoever needs memory, on any thread. It must not wait for memory or for the storage quorum.
  virtual int64_t Reclaim(int64_t bytes) = 0;

 protected:
  ~Reclaimer() = default;
};

// Thread-safe.
class Accountant {
 public:
  static constexpr int64_t kUnlimited = std::numeric_limits<int64_t>::max() / 4;
  // That of a cache which releases only what exceeds its share of the target cap, whatever it is asked for.
  static constexpr int kShareReclaimOrder = 0;
  // The reclaimer order of the buffer pool, which gives way last.
  static constexpr int kBufferPoolReclaimOrder = 1000;
  // The buffer pool keeps this much, whoever else needs memory.
  static constexpr int64_t kMinBufferPoolBytes = int64_t{8} << 20;
  // Kept free under the cap, for ForceGrow and for memory that is not yet measured.
  static constexpr int64_t kFixedReserveBytes = int64_t{2} << 20;

  explicit Accountant(int64_t cap_bytes = kUnlimited);
  ~Accountant();

  // `max_cap_bytes` is the cap at the maximum size. A lower one applies to transactions that begin
  // afterwards.
  void SetCap(int64_t cap_bytes, int64_t max_cap_bytes);
  // Shortens the wait of Grow at the maximum size, for a time in which no other work can release memory.
  // kUnlimited restores it.
  void SetMaxStallNs(int64_t timeout_ns) { max_stall_ns_ = timeout_ns; }
  // The host can never grant a cap above `cap_bytes`, so no work waits for one.
  void SetHostCap(int64_t cap_bytes) { host_cap_bytes_ = cap_bytes; }
  int64_t GetCapBytes() const { return cap_bytes_.load(std::memory_order_relaxed); }
  int64_t GetUsedBytes() const { return used_bytes_.load(std::memory_order_relaxed); }
  int64_t GetUsedBytes(Consumer consumer) const;
  // What TryGrow could get now. Negative if the fixed reserve is in use.
  int64_t GetFreeBytes() const { return GetCapBytes() - kFixedReserveBytes - GetUsedBytes(); }
  // What would be free if the pool gave up all that it can. Small statements need it to be positive.
  int64_t GetHeadroomBytes() const {
    return GetFreeBytes() +
           std::max<int64_t>(GetUsedBytes(Consumer::kBufferPool) - kMinBufferPoolBytes / 2, 0);
  }
  // The sum of the requests that are parked in Grow.
  int64_t GetWaitingBytes() const { return waiting_bytes_.load(std::memory_order_relaxed); }
  // The memory that large statements cannot have now: all other state, and the minimum of the pool.
  int64_t GetFixedBytes() const;
  // What large statements have reserved.
  int64_t GetStatementBytes() const;
  // How much more than GetUsedBytes has been promised to running statements.
  int64_t GetPromisedBytes() const;
  // How much more than GetUsedBytes would let all waiting work go on.
  int64_t GetDemandBytes() const;
  // The cap without which the oldest statement that has waited for long cannot go on, or zero.
  int64_t GetRequiredCapBytes() const;
  // True while some work waits for memory.
  bool IsShort() const;
  // True while a large statement waits for a budget.
  bool HasWaitingStatements() const;
  // How many do.
  int CountWaitingStatements() const;
  // The highest maximum since a transaction began at `start_ns`, as far as the host could grant it.
  int64_t GetMaxCapBytes(int64_t start_ns) const;
  // The largest cap that the calling fiber's transaction can count on. A limit whose excess aborts work or
  // closes a session is a share of this, and not of the present cap.
  int64_t GetReachableCapBytes() const;
  // Call it before ForceGrow adds about `bytes` to the lasting state of a session. Parks like
  // Reservation::Grow, and throws 53200 at once if the sessions' state would leave no room for the statements
  // that remove it. With `counts_cursors`, that state includes the operators and rows of idle cursors.
  void WaitForSessionState(int64_t bytes, bool counts_cursors = false);
  // The cap above the present maximum that waiting work is entitled to by an earlier maximum, or zero.
  int64_t GetEntitledCapBytes() const { return entitled_cap_bytes_.Get(); }

  // Whether new work may take `bytes` for state that no budget covers, such as stacks and open transactions.
  // With `yields_to_waiter`, it must also leave room for the oldest large statement that waits.
  bool HasRoomForNewWork(int64_t bytes, bool yields_to_waiter = true) const;
  // Counts `bytes` as demand for 100 ms, so repeat it while the work waits. Never parks.
  void ReportNewWork(int64_t bytes);
  // A job that may hold locks or a budget cannot get a stack. Counts for 100 ms.
  void ReportStackShortage() { stack_shortage_.Report(1); }
  // New work is admitted only within this cap, so that a short host gets its units back. Or kUnlimited.
  void SetAdmissionCap(int64_t cap_bytes);
  // The cap at max_units. The maximum of SetCap is higher while the database's state delays a shrink.
  void SetConfiguredMaxCap(int64_t cap_bytes) { configured_max_cap_bytes_ = cap_bytes; }
  // The need of a statement that is about to be refused, and would fit that cap without the state. Or zero.
  int64_t GetDisplacedStatementBytes() const { return displaced_statement_bytes_.Get(); }
  // Whether, in the last second, work of a higher maximum than the present one has left state behind.
  bool HasEarlierStateGrown() const;
  // Whether an InheritedStateScope exists, or has ended in the last second.
  bool IsInheritingState() const;
  // State that cannot wait for memory, and that only a maximum above the present one allows: `cap_bytes`.
  void SetEarlierState(int64_t bytes, int64_t cap_bytes);
  int64_t GetEarlierStateCapBytes() const { return earlier_state_cap_bytes_; }
  int64_t GetEarlierStateBytes() const { return earlier_state_bytes_; }
  // For state that has to be loaded in any case. Asks for a larger size, and parks until `bytes` are free.
  // Returns false if the cap has not risen for `timeout_ns`.
  bool WaitForRoom(int64_t bytes, int64_t timeout_ns);
  // While the size can grow, the pool does not give up this much: it holds the working set.
  void SetProtectedPoolBytes(int64_t bytes) { protected_pool_bytes_ = bytes; }
  int64_t GetProtectedPoolBytes() const { return protected_pool_bytes_; }

  // The host may grant less than the cap. Charges then stay within `bytes`, which is kUnlimited at first.
  // Each call also answers the pending request, if there is one.
  void SetGrant(int64_t bytes);
  int64_t GetGrantBytes() const { return grant_bytes_.load(std::memory_order_relaxed); }
  // Called, on any thread, when a charge needs more than the grant, and not again before the next SetGrant.
  // It must not park. Set it before the first SetGrant.
  void SetGrantHandler(std::function<void()> handler) { grant_handler_ = std::move(handler); }
  // Returns whether the grant covers `bytes` more, and requests a larger one if not. Never parks.
  bool CheckGrant(int64_t bytes) {
    if (GetGrantBytes() == kUnlimited || GetUsedBytes() + bytes <= GetGrantBytes()) return true;
    RequestGrant();
    return false;
  }
  // As CheckGrant, but parks for about as long as a host with free memory needs to answer.
  bool WaitForGrant(int64_t bytes);

  // How much one sort or hash table should hold before it spills. It falls as soon as a shrink is wanted, so
  // long-running operators read it again as they go.
  int64_t GetOperatorBudgetBytes() const;
  // The cap that a pending shrink is heading for, or kUnlimited.
  void SetTargetCap(int64_t cap_bytes) { target_cap_bytes_ = cap_bytes; }

  // Reclaimers with a lower `order` are asked first. Remove waits for calls in progress.
  void AddReclaimer(Reclaimer* reclaimer, int order);
  void RemoveReclaimer(Reclaimer* reclaimer);
  // Asks the reclaimers whose order is below `end_order`, and returns how many bytes they released.
  int64_t Reclaim(int64_t bytes, int end_order = std::numeric_limits<int>::max());

  // Called, on any thread, when Grow has to wait or ForceGrow draws on the fixed reserve. It must not park.
  // Set it before the first reservation.
  void SetShortageHandler(std::function<void()> handler) { shortage_handler_ = std::move(handler); }

  // Without one, no statement is swapped out. Set it while no statement runs.
  void SetSwapFileFactory(std::function<std::unique_ptr<SwapFile>()> factory) {
    swap_file_factory_ = std::move(factory);
  }

  // What Consumer::kStacks is charged for each statement that waits. Without it, no stack is trimmed.
  void SetStackChargeBytes(int64_t bytes) { stack_charge_bytes_ = bytes; }
  // The part of that charge which waiting statements have given up. New work must not count on it.
  int64_t GetTrimmedStackBytes() const { return trimmed_stack_bytes_.load(std::memory_order_relaxed); }

  // Freed memory is not returned to the system at once, so the process can grow by every byte that is
  // charged, whatever has been released. `handler` is therefore called, by whoever charges, once `bytes` more
  // have been charged. It measures the process, adjusts Consumer::kRuntime, and sets the next interval. It
  // must not park. Set it before other threads reserve.
  void SetMeasureHandler(std::function<void(int64_t pending_bytes)> handler) {
    measure_handler_ = std::move(handler);
  }
  void SetMeasureInterval(int64_t bytes) {
    unmeasured_allowance_bytes_.store(bytes, std::memory_order_relaxed);
  }
  // Counts toward the next measurement, as a charge does. Returns true if it has measured.
  bool CountAllocation(int64_t bytes);
  // Charged memory whose page fault is in progress. A measurement adds it to the resident memory, because the
  // charge would otherwise hide as much unreserved memory until the fault ends.
  void AddFaultingBytes(int64_t change_bytes) { faulting_bytes_ += change_bytes; }
  int64_t GetFaultingBytes() const { return faulting_bytes_; }
  // The last measurement of the process, or zero. Unlike GetUsedBytes, it does not fall when another thread
  // releases memory that stays resident.
  void SetMeasuredBytes(int64_t bytes) { measured_bytes_ = bytes; }
  int64_t GetMeasuredBytes() const { return measured_bytes_; }

 private:
  friend class Account;
  friend class AccountScope;
  friend class Arbiter;
  friend class InheritedStateScope;
  friend class Reservation;
  friend class RerunScope;

  // The largest value that was reported recently. Whoever waits repeats its report. Races lose at most one.
  class RecentMaximum {
   public:
    void Report(int64_t value);
    int64_t Get() const;

   private:
    std::atomic<int64_t> value_{0};
    std::atomic<int64_t> report_ns_{0};
  };
  struct EarlierMaximum {
    int64_t end_ns;
    int64_t cap_bytes;
  };

  Arbiter& GetArbiter() const { return *arbiter_; }
  // What charges must stay within.
  int64_t GetLimitBytes() const { return std::min(GetCapBytes() - kFixedReserveBytes, GetGrantBytes()); }
  int64_t GetAdmissionCapBytes() const { return std::min(GetCapBytes(), admission_cap_bytes_.load()); }
  // The host has asked for a size below the present one.
  bool IsHostReclaiming() const {
    return admission_cap_bytes_ < std::min(GetCapBytes(), max_cap_bytes_.load());
  }
  int64_t GetMinPoolBytes() const;
  // The part of GetFixedBytes that would stay without other work.
  int64_t GetPermanentBytes() const;
  bool HasStackShortage() const { return stack_shortage_.Get() > 0; }
  bool IsAwaitingGrant() const { return grant_request_ns_ != 0; }
  void RequestCap(int64_t cap_bytes, int64_t max_cap_bytes);
  // Call it in each iteration of a wait. Throws 53200 if the calling fiber resumes a session, and such waits
  // have lasted too long.
  void CheckResumptionTimeout();
  void RecordStateGrowth(int64_t start_ns);
  void ReportShortage(int64_t missing_bytes);

  void RequestGrant();
  bool TryCharge(Consumer consumer, int64_t bytes);
  bool TryChargeOrReclaim(Consumer consumer, int64_t bytes, bool spares_working_set);
  void WaitAndCharge(Consumer consumer, int64_t bytes, int64_t held_bytes, AccountScope* scope);
  void ForceCharge(Consumer consumer, int64_t bytes);
  void Release(Consumer consumer, int64_t bytes);

  std::atomic<int64_t> cap_bytes_;
  std::atomic<int64_t> max_cap_bytes_;
  std::atomic<int64_t> host_cap_bytes_{kUnlimited};
  std::atomic<int64_t> max_stall_ns_{kUnlimited};
  std::atomic<int64_t> waiting_bytes_{0};
  std::atomic<int64_t> target_cap_bytes_{kUnlimited};
  std::atomic<int64_t> admission_cap_bytes_{kUnlimited};
  std::atomic<int64_t> maximum_lowered_ns_{-1};
  std::atomic<int64_t> earlier_growth_end_ns_{0};
  std::atomic<int> inheriting_count_{0};
  std::atomic<int64_t> inheriting_end_ns_{0};
  // Since when sessions that resume have waited without growth, and when one last did.
  std::atomic<int64_t> resumption_stall_start_ns_{0};
  std::atomic<int64_t> resumption_wait_ns_{0};
  std::atomic<int64_t> admission_lowered_ns_{0};
  std::atomic<int64_t> configured_max_cap_bytes_{0};
  std::atomic<int64_t> earlier_state_bytes_{0};
  std::atomic<int64_t> earlier_state_cap_bytes_{0};
  std::atomic<int64_t> protected_pool_bytes_{0};
  std::atomic<int64_t> faulting_bytes_{0};
  std::atomic<int64_t> measured_bytes_{0};
  std::atomic<int64_t> stack_charge_bytes_{0};
  std::atomic<int64_t> trimmed_stack_bytes_{0};
  RecentMaximum new_work_bytes_;
  RecentMaximum stack_shortage_;
  RecentMaximum entitled_cap_bytes_;
  RecentMaximum displaced_statement_bytes_;
  const std::unique_ptr<Arbiter> arbiter_;
  std::atomic<int64_t> grant_bytes_{kUnlimited};
  std::atomic<int64_t> grant_request_ns_{0};  // When the pending request was made, or zero.
  std::function<void()> grant_handler_;
  std::function<void()> shortage_handler_;
  std::function<void(int64_t)> measure_handler_;
  std::function<std::unique_ptr<SwapFile>()> swap_file_factory_;

  alignas(64) std::atomic<int64_t> used_bytes_{0};
  std::atomic<int64_t> unmeasured_allowance_bytes_{kUnlimited};
  std::array<std::atomic<int64_t>, kConsumerCount> consumer_bytes_{};

  mutable std::mutex maximum_mutex_;
  std::vector<EarlierMaximum> earlier_maximums_;  // Times ascend and caps descend. Guarded by maximum_mutex_.

  std::mutex wait_mutex_;
  io::ConditionVariable memory_released_;

  io::FiberMutex reclaimer_mutex_;
  std::vector<std::pair<int, Reclaimer*>> reclaimers_;  // Guarded by reclaimer_mutex_.
};

}  // namespace tusker::memory
