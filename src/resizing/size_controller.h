// The implementation of Resizer.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <stop_token>
#include <string>

#include "autoscaler/policy.h"
#include "autoscaler/size_limits.h"
#include "control/agent_messages.h"
#include "control/replica_messages.h"
#include "io/sync.h"
#include "resizing/grant_trimmer.h"
#include "resizing/history_keeper.h"
#include "resizing/load_sampler.h"
#include "resizing/memory_monitor.h"
#include "resizing/prewarmer.h"
#include "resizing/resizer.h"
#include "resizing/schedules.h"

namespace tusker::resizing {

// Structures that depend on the maximum size allow for this one too, since the maximum can be raised.
inline constexpr int kMinExpectedUnits = 64;

// The public methods are thread-safe. One fiber decides and grows, and never waits for storage. A second one
// exists while a shrink is pending.
class SizeController {
 public:
  // What other threads have left for the deciding fiber.
  struct Mailbox {
    std::optional<control::Assignment> assignment;
    std::optional<int> granted_units;
    std::string shortage;
    std::string host_shortage;
    std::optional<control::ShrinkRequest> shrink_request;
    int loading_units = 0;
    bool is_loading_catalog = false;
    bool is_stopping = false;
  };

  SizeController(io::EventLoop& loop, buffer::BufferPool& pool, memory::Accountant& accountant,
                 ResizeHost& host, const control::ComputeConfig& config);
  ~SizeController();

  void Start();

  template <typename Update>
  void UpdateMailbox(Update&& update) {
    const std::lock_guard lock(mutex_);
    update(mailbox_);
    has_mail_ = true;
    wake_up_.NotifyAll();
  }
  // Asks for a decision now, or as soon as a measurement makes sense.
  void NotifyShortage();
  void RecordRequest() {
    // The count saturates, so that busy workers only read it.
    if (request_count_.load(std::memory_order_relaxed) < kMaxRequestCount)
      request_count_.fetch_add(1, std::memory_order_relaxed);
    NotifyActivity();
  }
  void NotifyActivity() {
    if (is_sleeping_.load(std::memory_order_relaxed)) WakeFromSleep();
  }

  void AddReplicaDemand(const control::CacheDemand& demand);

  void SaveHotPages(int64_t deadline_ns) {
    io::RunOnFiber(loop_, [&] { prewarmer_.SaveNow(deadline_ns); });
  }
  control::ComputeStatus GetStatus();
  const HistoryKeeper& GetHistoryKeeper() const { return history_; }
  buffer::BufferPool& GetPool() const { return pool_; }
  memory::Accountant& GetAccountant() const { return accountant_; }
  UnitScale GetScale() const { return scale_; }

 private:
  void WakeFromSleep();
  void RunDecisions();
  void ReadMailbox();
  void RunAutoscaler(int64_t now_ns, const ScheduleState& schedules);
  // Raises the sample's demand for cache by what the pool's own estimate does not show. The database is then
  // not idle, because it would sleep through the end of that demand.
  void AddUnestimatedCacheDemand(int64_t now_ns, LoadSample& sample);
  void ReportUnitDemand(int64_t now_ns, const autoscaler::SpareUnits& spare);
  void UpdateLimits();
  // See control::ComputeReport::required_units.
  int GetRequiredUnits() const;
  // See control::ComputeReport::state_units.
  int GetStateUnits() const;
  int ChooseNextUnits();
  void MoveTowardTarget();
  void StartScheduledPrewarms(const ScheduleState& schedules);
  void RecordPrewarmOutcome(const control::PrewarmOutcome& outcome);
  void StopInactivePrewarms(const ScheduleState& schedules);
  void WaitForNextDecision(const ScheduleState& schedules);

  void RunShrinks();
  // Returns why the shrink is delayed, or nothing if it is done or was cancelled.
  std::string TryShrink(int units);
  // Parks until the CPU time that the present size has used in advance is paid for.
  void RepayCpuBurst(int units);
  // Keeps the plans of a past peak from displacing the pool of `units`.
  void TrimPlans(int units);
  std::string DescribeMemoryShortage(int units) const;

  void ApplySize(int units);
  void ApplyLimits();
  void PublishStatus();
  int64_t GetNowNs() const { return loop_.GetClock().GetMonotonicNs(); }

  io::EventLoop& loop_;
  buffer::BufferPool& pool_;
  memory::Accountant& accountant_;
  ResizeHost& host_;
  const UnitScale scale_;
  io::FiberGroup fibers_;
  HistoryKeeper history_;

  std::mutex status_mutex_;
  control::ComputeStatus status_;  // The fields about the size. Guarded by status_mutex_.

  std::mutex mutex_;
  io::ConditionVariable wake_up_;
  Mailbox mailbox_;        // Guarded by mutex_.
  bool has_mail_ = false;  // Guarded by mutex_.
  // The largest that a replica has reported recently, and when. Guarded by mutex_.
  control::CacheDemand replica_demand_;
  int64_t replica_demand_ns_ = 0;
  std::atomic<bool> has_shortage_{false};
  alignas(64) std::atomic<bool> is_sleeping_{false};
  static constexpr int kMaxRequestCount = 256;
  std::atomic<int> request_count_{0};  // Since the autoscaler's last step.

  // The rest is used only on the loop.
  alignas(64) control::Assignment assignment_;
  MemoryMonitor memory_monitor_;
  GrantTrimmer grant_trimmer_;
  LoadSampler sampler_;
  Prewarmer prewarmer_;
  ScheduleEvaluator schedule_evaluator_;
  autoscaler::State policy_;
  LoadSample last_sample_;
  bool is_settled_ = false;
  bool is_step_urgent_ = false;
  bool is_host_short_ = false;
  int kept_units_ = 0;  // Of the last control::ShrinkRequest.
  control::UnitDemand reported_demand_;
  int64_t last_demand_report_ns_ = 0;
  bool is_stopping_ = false;
  int loading_units_ = 0;  // See Resizer::SetLoadingUnits.
  bool is_loading_catalog_ = false;
  // Until then, the size that the previous compute had is kept for the sessions that resume.
  int64_t resumption_end_ns_ = 0;
  int64_t last_release_ns_ = 0;
  int64_t last_plan_trim_ns_ = 0;
  std::map<uint64_t, std::stop_source> prewarm_stop_sources_;     // By the id of an active schedule.
  std::map<uint64_t, control::PrewarmOutcome> prewarm_outcomes_;  // Likewise. Guarded by status_mutex_.

  // The size of the previous compute or of a schedule, whose cache may be in use. Zero after the next shrink.
  int unestimated_units_;
  int units_;
  int target_units_;  // The policy's choice.
  int next_units_;    // The size being moved to: the target, or more while running work needs the memory.
  autoscaler::SizeLimits limits_;
  int requested_units_;
  int required_units_ = 0;  // As last reported.
  int state_units_ = 0;     // Likewise.
  int granted_units_;
  int min_units_;  // With schedules.
  std::string reason_ = "initial size";
  // The share of a host that is short. It lapses unless the agent repeats it.
  int host_max_units_ = 0;
  int64_t host_max_expiry_ns_ = 0;
  std::string grant_shortage_;
  std::string host_shortage_;  // Why work waits for memory or CPU below the limits of the size.
  std::string memory_delay_;   // Why next_units_ is above the target.
  std::string shrink_delay_;
  bool is_shrink_running_ = false;
  io::ConditionVariable shrink_retry_;
};

}  // namespace tusker::resizing
