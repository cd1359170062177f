#include "resizing/size_controller.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "autoscaler/demand.h"
#include "common/error.h"
#include "common/log.h"
#include "io/delayed_network.h"
#include "io/fiber.h"
#include "volume/volume.h"

namespace tusker::resizing {
namespace {

using memory::Accountant;
using memory::Consumer;

constexpr int64_t kMinDecisionIntervalNs = 10 * kMillisecond;
constexpr int64_t kBusyIntervalNs = 100 * kMillisecond;
constexpr int64_t kIdleIntervalNs = kSecond;
// The wall clock may jump, so a sleep toward a schedule is cut into pieces.
constexpr int64_t kMaxScheduleSleepNs = 60 * kSecond;
constexpr int64_t kShrinkRetryIntervalNs = 100 * kMillisecond;
constexpr int64_t kReleaseIntervalNs = 5 * kSecond;
constexpr int64_t kBlockedReleaseIntervalNs = 200 * kMillisecond;
constexpr int64_t kHostMaxLifetimeNs = 3 * kSecond;
constexpr int64_t kDemandReportIntervalNs = 500 * kMillisecond;
// Several of the intervals in which a replica reports.
constexpr int64_t kReplicaDemandLifetimeNs = kSecond;
// Sessions that resume later make the size grow again.
constexpr int64_t kResumptionHoldNs = 2 * kSecond;
// For logins and statements beside the state that has been loaded.
constexpr int64_t kStateRoomBytes = 2 * kMiB;
// For each core. With a full bucket it stays within 10% of 5 s.
constexpr double kToleratedBurstNs = 0.15 * kSecond;
constexpr int64_t kMaxRepaymentNs = 300 * kMillisecond;
constexpr int64_t kPlanShareDivisor = 24;
// At the smallest sizes, the delayed streams to six storage nodes must fit the accountant's fixed reserve.
constexpr int64_t kDelayedStreamShareDivisor = 512;
constexpr int64_t kMinLogBufferBytes = 2 * kMiB;

// Three sixteenths of the memory that each unit adds beside the pool.
int64_t GetLogBufferBytes(int units, const UnitScale& scale) {
  return kMinLogBufferBytes + units * (scale.pool_bytes_per_unit / 4) * 3 / 16;
}

}  // namespace

SizeController::SizeController(io::EventLoop& loop, buffer::BufferPool& pool, Accountant& accountant,
                               ResizeHost& host, const control::ComputeConfig& config)
    : loop_(loop),
      pool_(pool),
      accountant_(accountant),
      host_(host),
      scale_{config.assignment.pool_bytes_per_unit},
      history_(loop, fibers_, pool, config.assignment, config.initial_units),
      assignment_(config.assignment),
      memory_monitor_(accountant),
      grant_trimmer_(accountant, memory_monitor_, host),
      sampler_(pool, accountant, host, scale_),
      prewarmer_(loop, fibers_, pool, accountant),
      unestimated_units_(std::max(config.initial_units, config.handover.units)),
      units_(config.initial_units),
      target_units_(units_),
      next_units_(units_),
      limits_(scale_, units_, assignment_.max_units, history_.GetStoredUnits()),
      requested_units_(units_),
      granted_units_(units_),
      min_units_(assignment_.min_units) {
  ApplyLimits();
  host_.SetCpuCores(UnitScale::GetCpuCores(units_));
  memory_monitor_.Measure();
  PublishStatus();
  accountant_.SetShortageHandler([this] { NotifyShortage(); });
  pool_.SetEvictionHandler([this] { NotifyActivity(); });
}

SizeController::~SizeController() {
  UpdateMailbox([](Mailbox& mailbox) { mailbox.is_stopping = true; });
  fibers_.Join();
  pool_.SetEvictionHandler(nullptr);
  accountant_.SetShortageHandler(nullptr);
}

void SizeController::Start() {
  fibers_.Spawn(loop_, [this] { RunDecisions(); });
}

void SizeController::NotifyShortage() {
  if (has_shortage_.load(std::memory_order_relaxed) || has_shortage_.exchange(true)) return;
  const std::lock_guard lock(mutex_);
  wake_up_.NotifyAll();
}

void SizeController::AddReplicaDemand(const control::CacheDemand& demand) {
  {
    const std::lock_guard lock(mutex_);
    const int64_t now_ns = GetNowNs();
    if (demand.working_set_bytes < replica_demand_.working_set_bytes &&
        now_ns - replica_demand_ns_ < kReplicaDemandLifetimeNs / 2)
      return;
    replica_demand_ = demand;
    replica_demand_ns_ = now_ns;
  }
  if (autoscaler::GetCacheUnits(demand.working_set_bytes, scale_) > 1) NotifyActivity();
}

void SizeController::WakeFromSleep() {
  if (!is_sleeping_.exchange(false)) return;
  const std::lock_guard lock(mutex_);
  wake_up_.NotifyAll();
}

void SizeController::RunDecisions() {
  sampler_.Reset(GetNowNs());
  history_.Start();
  prewarmer_.StartPrewarm();
  while (true) {
    ReadMailbox();
    if (is_stopping_) break;
    const int64_t now_ns = GetNowNs();
    const ScheduleState schedules = schedule_evaluator_.Evaluate(
        assignment_, loop_.GetClock().GetWallTimeUs(), prewarmer_.GetBytesPerSecond());
    const int min_units =
        std::min(std::max(assignment_.min_units, schedules.min_units), assignment_.max_units);
    const bool is_out_of_bounds = target_units_ < min_units || target_units_ > assignment_.max_units;
    // The step below is skipped just after a sleep, so a lower minimum must prevent the next sleep.
    if (std::exchange(min_units_, min_units) > min_units) is_settled_ = false;
    if (now_ns - policy_.last_step_ns >= kMinDecisionIntervalNs || is_out_of_bounds || is_host_short_) {
      RunAutoscaler(now_ns, schedules);
    }
    MoveTowardTarget();
    grant_trimmer_.Review(
        now_ns, policy_.last_busy_ns,
        std::max(units_, next_units_) <= assignment_.min_units && schedules.active_schedules.empty() ? units_
                                                                                                     : 0);
    if (target_units_ < units_)
      accountant_.Reclaim(Accountant::kUnlimited, Accountant::kShareReclaimOrder + 1);
    if (accountant_.GetFreeBytes() < 0) accountant_.Reclaim(-accountant_.GetFreeBytes());
    StopInactivePrewarms(schedules);
    StartScheduledPrewarms(schedules);
    PublishStatus();
    WaitForNextDecision(schedules);
  }
  prewarmer_.CancelPrewarm();
  StopInactivePrewarms({});
  shrink_retry_.NotifyAll();
}

void SizeController::ReadMailbox() {
  const std::lock_guard lock(mutex_);
  has_mail_ = false;
  if (mailbox_.assignment) assignment_ = *std::exchange(mailbox_.assignment, std::nullopt);
  if (mailbox_.granted_units) {
    // An answer to an older request may be higher than the present one.
    granted_units_ =
        std::clamp(*std::exchange(mailbox_.granted_units, std::nullopt), units_, requested_units_);
    grant_shortage_ = mailbox_.shortage;
  }
  host_shortage_ = mailbox_.host_shortage;
  loading_units_ = mailbox_.loading_units;
  if (std::exchange(is_loading_catalog_, mailbox_.is_loading_catalog) || is_loading_catalog_)
    resumption_end_ns_ = GetNowNs() + kResumptionHoldNs;
  if (loading_units_ > 0) resumption_end_ns_ = 0;  // A move has saved them.
  if (const auto request = std::exchange(mailbox_.shrink_request, std::nullopt)) {
    is_host_short_ = true;
    kept_units_ = request->kept_units;
    grant_trimmer_.RecordShortage(GetNowNs());
    grant_trimmer_.RequestLimit(request->max_memory_bytes);
    host_max_units_ = request->max_units;
    host_max_expiry_ns_ = host_max_units_ > 0 ? GetNowNs() + kHostMaxLifetimeNs : 0;
  }
  is_stopping_ = mailbox_.is_stopping;
}

void SizeController::RunAutoscaler(int64_t now_ns, const ScheduleState& schedules) {
  has_shortage_ = false;
  // Memory that is merely cached must not keep the database large, or stay with an idle one. Under load, a
  // release makes the workers map and fault in their stacks and buffers again, so it needs that reason.
  const autoscaler::Inputs& previous = last_sample_.inputs;
  const bool is_sized_by_memory =
      previous.memory_units > std::max({min_units_, units_ * 3 / 4, std::min(previous.cache_units, units_)});
  // The workers' caches have no reclaimer, so without growth only this frees them for a waiter.
  const bool is_blocked =
      accountant_.IsShort() && (units_ >= assignment_.max_units || !grant_shortage_.empty());
  if ((previous.is_idle || is_sized_by_memory || is_blocked) &&
      now_ns - last_release_ns_ >= (is_blocked ? kBlockedReleaseIntervalNs : kReleaseIntervalNs)) {
    last_release_ns_ = now_ns;
    TrimPlans(units_);
    host_.ReleaseIdleMemory();
    memory_monitor_.Purge();
  } else {
    if (is_blocked && !is_loading_catalog_) host_.SpillPausedStatement();
    memory_monitor_.Measure();
  }
  // A waiter needs a larger size if the plans do not give way to it.
  if (accountant_.IsShort() && !is_blocked && now_ns - last_plan_trim_ns_ >= kBusyIntervalNs &&
      sampler_.GetMemoryUnits(/*pool_bytes=*/0, accountant_.GetDemandBytes()) <= units_) {
    last_plan_trim_ns_ = now_ns;
    TrimPlans(units_);
  }

  last_sample_ = sampler_.TakeSample(now_ns);
  accountant_.SetProtectedPoolBytes(
      std::min(last_sample_.working_set_bytes, scale_.GetPoolLimitBytes(units_)));
  AddUnestimatedCacheDemand(now_ns, last_sample_);
  autoscaler::Inputs& inputs = last_sample_.inputs;
  inputs.units = units_;
  inputs.min_units = min_units_;
  inputs.max_units = assignment_.max_units;
  inputs.is_host_short = std::exchange(is_host_short_, false);
  inputs.kept_units = kept_units_;
  const autoscaler::Settings settings{.cpu_utilization = assignment_.cpu_percent / 100.0,
                                      .hold_ns = assignment_.hold_seconds * kSecond,
                                      .refill_seconds_per_unit = autoscaler::GetRefillSecondsPerUnit(scale_)};
  inputs.request_count = request_count_.exchange(0, std::memory_order_relaxed);
  // The burst's first statement began up to one step before the burst was noticed.
  if (autoscaler::MayJobHaveEnded(settings, policy_, inputs))
    inputs.sessions = host_.MeasureSessionLoad(now_ns - policy_.burst_start_ns + kIdleIntervalNs);
  autoscaler::Decision decision = autoscaler::Decide(settings, std::move(policy_), inputs);
  policy_ = std::move(decision.state);
  is_settled_ = decision.is_settled;
  is_step_urgent_ = decision.is_step_urgent;
  const bool is_scheduled =
      policy_.target_units > target_units_ && policy_.target_units == schedules.min_units;
  if (is_scheduled)
    policy_.reason = fmt::format("a schedule raises the minimum to {} units", schedules.min_units);
  target_units_ = policy_.target_units;
  reason_ = policy_.reason;
  ReportUnitDemand(now_ns, decision.spare);

  history_.SaveIfDue();
  // A maximum that is lowered between two peaks must not truncate the list.
  const int listed_units = std::max(assignment_.max_units, kMinExpectedUnits);
  prewarmer_.SaveIfDue(now_ns, scale_.GetPoolLimitBytes(listed_units) / page::kPageBytes);
}

void SizeController::AddUnestimatedCacheDemand(int64_t now_ns, LoadSample& sample) {
  autoscaler::Inputs& inputs = sample.inputs;
  // The estimator has seen neither the previous process's accesses nor a schedule's prewarming, so it counts
  // the first access to each of those pages as a miss at any size.
  const int inherited_units =
      std::min({units_, unestimated_units_, prewarmer_.IsLoading() ? units_ : sample.filled_units});
  if (inherited_units > inputs.cache_units && inherited_units > assignment_.min_units && !is_host_short_ &&
      (sample.has_unpredicted_hits || prewarmer_.IsLoading())) {
    inputs.cache_units = inherited_units;
    inputs.is_idle = false;
  }

  const std::lock_guard lock(mutex_);
  if (now_ns - replica_demand_ns_ >= kReplicaDemandLifetimeNs) return;
  sample.working_set_bytes = std::max(sample.working_set_bytes, replica_demand_.working_set_bytes);
  const int replica_units = autoscaler::GetCacheUnits(replica_demand_.working_set_bytes, scale_);
  inputs.cache_units = std::max(inputs.cache_units, replica_units);
  inputs.max_cache_growth_units = std::max(inputs.max_cache_growth_units, replica_demand_.max_growth_units);
  inputs.core_units = std::max(inputs.core_units, replica_units);
  inputs.is_cache_used |= replica_units > 1;
  inputs.is_idle &= replica_units == 1;
}

void SizeController::ReportUnitDemand(int64_t now_ns, const autoscaler::SpareUnits& spare) {
  // The first unit is not part of the host's budget, so most idle databases send nothing.
  if (std::max(units_, target_units_) == 1) return;
  const control::UnitDemand demand{
      .needed_units = std::min(spare.needed_units, units_),
      .warm_units = spare.warm_units,
      .last_needed_ns = spare.needed_units < units_ ? spare.last_needed_ns : 0,
      .grows_for_cache = spare.grows_for_cache && accountant_.GetWaitingBytes() == 0};
  // The reason for a growth must arrive before the request for it.
  const bool is_urgent = demand.grows_for_cache != reported_demand_.grows_for_cache || is_settled_;
  if (demand == reported_demand_ || (!is_urgent && now_ns - last_demand_report_ns_ < kDemandReportIntervalNs))
    return;
  reported_demand_ = demand;
  last_demand_report_ns_ = now_ns;
  host_.ReportUnitDemand(demand);
}

void SizeController::UpdateLimits() {
  if (units_ <= host_max_units_) host_max_expiry_ns_ = 0;
  limits_.Update({.units = units_,
                  .max_units = assignment_.max_units,
                  .host_max_units = GetNowNs() < host_max_expiry_ns_ ? host_max_units_ : 0,
                  .loading_units = loading_units_,
                  .is_loading_catalog = is_loading_catalog_},
                 accountant_);
}

int SizeController::GetRequiredUnits() const {
  const int units = autoscaler::GetMemoryUnits(accountant_.GetRequiredCapBytes(), scale_);
  if (units > units_) return units;
  // The load of sessions is no statement, but waits like one.
  return loading_units_ > 0 && units_ < limits_.GetCeilingUnits() && accountant_.GetWaitingBytes() > 0 &&
                 sampler_.GetMemoryUnits(/*pool_bytes=*/0, accountant_.GetDemandBytes()) > units_
             ? units_ + 1
             : 0;
}

int SizeController::GetStateUnits() const {
  // A move whose destination has no room fails over instead.
  const bool is_resuming =
      loading_units_ == 0 && (accountant_.IsInheritingState() || GetNowNs() < resumption_end_ns_);
  if (!is_loading_catalog_ && !is_resuming) return 0;
  const int needed_units =
      sampler_.GetMemoryUnits(/*pool_bytes=*/0, accountant_.GetDemandBytes() + kStateRoomBytes);
  // New work in that time gets no more than the previous compute had.
  const int units =
      std::min(needed_units, is_loading_catalog_ ? limits_.GetCeilingUnits() : history_.GetStoredUnits());
  const bool lacks_grant = !host_shortage_.empty() && accountant_.IsInheritingState();
  return lacks_grant || units > std::min(assignment_.min_units, units_) ? units : 0;
}

int SizeController::ChooseNextUnits() {
  // Running work keeps whatever size it uses.
  const int inherited_units = GetNowNs() < resumption_end_ns_ ? history_.GetStoredUnits() : loading_units_;
  const int running_units = sampler_.GetMemoryUnits(/*pool_bytes=*/0, accountant_.GetPromisedBytes());
  const int waiting_units =
      std::max(sampler_.GetMemoryUnits(/*pool_bytes=*/0, accountant_.GetDemandBytes()), GetRequiredUnits());
  return std::max({std::min(std::max(target_units_, waiting_units), limits_.GetAdmissionUnits()),
                   std::min(std::max(running_units, inherited_units), units_), state_units_,
                   autoscaler::GetMemoryUnits(accountant_.GetEntitledCapBytes(), scale_)});
}

void SizeController::MoveTowardTarget() {
  // The allocator's free pages are no reason for a delay.
  if (target_units_ < units_ && sampler_.GetMemoryUnits(/*pool_bytes=*/0, /*added_bytes=*/0) > target_units_)
    memory_monitor_.Purge();
  UpdateLimits();
  if (const int units = GetStateUnits(); units != std::exchange(state_units_, units))
    host_.ReportStateUnits(units);
  const int old_next_units = std::exchange(next_units_, ChooseNextUnits());
  memory_delay_ = next_units_ > target_units_ ? DescribeMemoryShortage(target_units_) : "";
  if (next_units_ != old_next_units) shrink_retry_.NotifyAll();

  if (const int units = std::min(granted_units_, next_units_); units > units_) {
    ApplySize(units);
    prewarmer_.StartPrewarm();
  }
  ApplyLimits();
  const int required_units = GetRequiredUnits();
  if (const int requested_units = std::max({units_, next_units_, target_units_, required_units});
      requested_units != requested_units_ || required_units != required_units_) {
    requested_units_ = requested_units;
    required_units_ = required_units;
    granted_units_ = units_;
    host_.RequestUnits(units_, requested_units, required_units);
  }
  if (next_units_ < units_ && !std::exchange(is_shrink_running_, true)) {
    prewarmer_.CancelPrewarm();
    fibers_.Spawn(loop_, [this] { RunShrinks(); });
  }
}

void SizeController::StartScheduledPrewarms(const ScheduleState& schedules) {
  if (units_ < min_units_ || is_loading_catalog_) return;
  for (const control::Schedule* schedule : schedules.active_schedules) {
    if (schedule->GetPrewarmSql().empty() || prewarm_stop_sources_.contains(schedule->id)) continue;
    const std::stop_token stop_token = prewarm_stop_sources_[schedule->id].get_token();
    RecordPrewarmOutcome({schedule->id, "running"});
    unestimated_units_ = std::max(unestimated_units_, schedule->units);
    fibers_.Spawn(loop_, [this, id = schedule->id, schedule = *schedule, stop_token] {
      const int64_t start_ns = GetNowNs();
      try {
        prewarmer_.MeasureWarming([&] { host_.RunPrewarmSql(schedule, stop_token); });
        if (stop_token.stop_requested()) return;
        RecordPrewarmOutcome({id, "succeeded"});
        LogInfo("prewarmed for schedule {} in {} ms", id, (GetNowNs() - start_ns) / kMillisecond);
      } catch (const Error& error) {
        if (stop_token.stop_requested()) return;
        RecordPrewarmOutcome({id, "failed", fmt::format("{:.1000}", error.message)});
        LogWarning("the prewarm statements of schedule {} failed: {}", id, error.message);
      }
    });
  }
}

void SizeController::RecordPrewarmOutcome(const control::PrewarmOutcome& outcome) {
  const std::lock_guard lock(status_mutex_);
  prewarm_outcomes_[outcome.schedule_id] = outcome;
}

void SizeController::StopInactivePrewarms(const ScheduleState& schedules) {
  for (auto entry = prewarm_stop_sources_.begin(); entry != prewarm_stop_sources_.end();) {
    if (std::ranges::count(schedules.active_schedules, entry->first, &control::Schedule::id) > 0) {
      ++entry;
    } else {
      entry->second.request_stop();
      const std::lock_guard lock(status_mutex_);
      prewarm_outcomes_.erase(entry->first);
      entry = prewarm_stop_sources_.erase(entry);
    }
  }
}

void SizeController::WaitForNextDecision(const ScheduleState& schedules) {
  const int64_t now_ns = GetNowNs();
  int64_t schedule_deadline_ns = io::kNoDeadline;
  if (schedules.next_change_us) {
    const int64_t delay_us = *schedules.next_change_us - loop_.GetClock().GetWallTimeUs();
    schedule_deadline_ns = now_ns + std::min(delay_us, kMaxScheduleSleepNs / kMicrosecond) * kMicrosecond;
  }
  const bool may_sleep = is_settled_ && state_units_ == 0 && units_ == target_units_ &&
                         last_release_ns_ > policy_.last_busy_ns && grant_trimmer_.IsSettled();
  const int64_t interval_ns = last_sample_.inputs.is_idle && units_ <= target_units_ && !is_step_urgent_
                                  ? kIdleIntervalNs
                                  : kBusyIntervalNs;

  std::unique_lock lock(mutex_);
  if (may_sleep) {
    is_sleeping_ = true;
    while (is_sleeping_ && !has_mail_ && !has_shortage_ && wake_up_.WaitUntil(lock, schedule_deadline_ns)) {
    }
    is_sleeping_ = false;
    // The time asleep would dilute the first measurement.
    policy_.last_step_ns = GetNowNs();
    policy_.average_cpu_cores = 0;
    sampler_.Reset(policy_.last_step_ns);
  }
  const int64_t deadline_ns =
      std::min(policy_.last_step_ns + (may_sleep ? kBusyIntervalNs : interval_ns), schedule_deadline_ns);
  const auto get_deadline_ns = [&] {
    return has_shortage_ ? std::min(deadline_ns, policy_.last_step_ns + kMinDecisionIntervalNs) : deadline_ns;
  };
  while (!has_mail_ && wake_up_.WaitUntil(lock, get_deadline_ns())) {
  }
}

void SizeController::RunShrinks() {
  while (next_units_ < units_ && !is_stopping_) {
    shrink_delay_ = TryShrink(next_units_);
    PublishStatus();
    if (!shrink_delay_.empty()) shrink_retry_.WaitUntil(GetNowNs() + kShrinkRetryIntervalNs);
  }
  shrink_delay_.clear();
  is_shrink_running_ = false;
  PublishStatus();
}

// A burst is a small part of 5 s at its own size, but not at a much smaller one. A pause at that size could
// last seconds, so the process instead runs at the lower limit for a moment while it still reports the larger
// size.
void SizeController::RepayCpuBurst(int units) {
  const double excess_ns = static_cast<double>(host_.GetCpuCounters().spent_burst_ns) -
                           kToleratedBurstNs * UnitScale::GetCpuCores(units);
  if (excess_ns <= 0) return;
  const int64_t deadline_ns =
      GetNowNs() +
      std::min(static_cast<int64_t>(excess_ns / UnitScale::GetCpuCores(units_ - units)), kMaxRepaymentNs);
  host_.SetCpuCores(UnitScale::GetCpuCores(units));
  while (next_units_ <= units && !is_stopping_ && shrink_retry_.WaitUntil(deadline_ns)) {
  }
}

std::string SizeController::TryShrink(int units) {
  const buffer::ShrinkResult result = pool_.ShrinkToLimit();
  if (next_units_ > units) return {};
  if (result.status == buffer::ShrinkResult::Status::kAwaitingQuorum) {
    return fmt::format("the log of up to {} modified pages is not yet durable on a quorum of storage nodes",
                       result.uncommitted_page_count);
  }
  if (result.status == buffer::ShrinkResult::Status::kPagesLatched) {
    return "pages in the memory to be released are being modified or read from storage";
  }

  TrimPlans(units);
  const auto get_excess_bytes = [&] {
    return accountant_.GetUsedBytes() + Accountant::kFixedReserveBytes - scale_.GetMemoryCapBytes(units);
  };
  memory_monitor_.Measure();
  if (get_excess_bytes() > 0) {
    host_.ReleaseIdleMemory();
    memory_monitor_.Purge();
    accountant_.Reclaim(get_excess_bytes(), Accountant::kBufferPoolReclaimOrder);
    memory_monitor_.Purge();
    accountant_.Reclaim(get_excess_bytes());
  }
  if (next_units_ > units) return {};
  if (get_excess_bytes() <= 0) RepayCpuBurst(units);
  const absl::Cleanup restore_cpu = [this] { host_.SetCpuCores(UnitScale::GetCpuCores(units_)); };
  if (get_excess_bytes() > 0) accountant_.Reclaim(get_excess_bytes());
  if (next_units_ > units) return {};
  // Lowered before the last check, so that no reservation can slip in between.
  accountant_.SetCap(scale_.GetMemoryCapBytes(units), scale_.GetMemoryCapBytes(limits_.GetCeilingUnits()));
  memory_monitor_.Measure();
  if (get_excess_bytes() > 0) {
    ApplyLimits();
    return DescribeMemoryShortage(units);
  }
  ApplySize(units);
  granted_units_ = units;
  requested_units_ = std::max(units, required_units_);
  host_.RequestUnits(units, requested_units_, required_units_);
  return {};
}

void SizeController::TrimPlans(int units) {
  const int64_t excess_bytes =
      accountant_.GetUsedBytes(Consumer::kPlans) - scale_.GetMemoryCapBytes(units) / kPlanShareDivisor;
  const bool is_pinned =
      excess_bytes > 0 &&
      accountant_.Reclaim(excess_bytes, Accountant::kBufferPoolReclaimOrder) < excess_bytes;
  sampler_.SetPinnedPlanBytes(is_pinned ? accountant_.GetUsedBytes(Consumer::kPlans) : 0);
}

std::string SizeController::DescribeMemoryShortage(int units) const {
  Consumer largest = Consumer::kRuntime;
  for (size_t index = 0; index < memory::kConsumerCount; ++index) {
    const auto consumer = static_cast<Consumer>(index);
    if (consumer != Consumer::kBufferPool &&
        accountant_.GetUsedBytes(consumer) > accountant_.GetUsedBytes(largest)) {
      largest = consumer;
    }
  }
  return fmt::format(
      "memory in use does not fit the {} MiB cap of {} units: {} MiB for {}, {} MiB more requested",
      scale_.GetMemoryCapBytes(units) / kMiB, units, accountant_.GetUsedBytes(largest) / kMiB,
      memory::GetConsumerName(largest), accountant_.GetDemandBytes() / kMiB);
}

void SizeController::ApplySize(int units) {
  std::string reason = units > target_units_ ? reason_ + "; " + memory_delay_ : reason_;
  if (units < std::min(units_, target_units_))
    reason = fmt::format("the host is short, and this database's share is {} units", host_max_units_);
  LogDebug("resized from {} to {} units: {}", units_, units, reason);
  history_.AddEvent(units_, units, reason);
  const bool is_growth = units > std::exchange(units_, units);
  if (!is_growth) unestimated_units_ = 0;
  // A reader of the status must never see a cap below what the process may already use.
  if (is_growth) PublishStatus();
  host_.SetCpuCores(UnitScale::GetCpuCores(units));
  ApplyLimits();
}

void SizeController::ApplyLimits() {
  const int lower_units = std::min(units_, next_units_);
  accountant_.SetCap(scale_.GetMemoryCapBytes(units_), scale_.GetMemoryCapBytes(limits_.GetCeilingUnits()));
  accountant_.SetTargetCap(scale_.GetMemoryCapBytes(target_units_));
  pool_.SetLimit(scale_.GetPoolLimitBytes(lower_units));
  pool_.GetVolume().SetLogBufferLimit(GetLogBufferBytes(lower_units, scale_));
  io::LimitDelayedBytes(scale_.GetMemoryCapBytes(lower_units) / kDelayedStreamShareDivisor);
  pool_.GetVolume().SetCpuLimit(UnitScale::GetCpuCores(units_));
}

void SizeController::PublishStatus() {
  control::ComputeStatus status{.units = units_,
                                .target_units = target_units_,
                                .min_units = min_units_,
                                .max_units = assignment_.max_units,
                                .resize_state = "stable",
                                .resize_reason = reason_,
                                .buffer_pool_limit_bytes = scale_.GetPoolLimitBytes(units_),
                                .working_set_bytes = last_sample_.working_set_bytes,
                                .memory_cap_bytes = scale_.GetMemoryCapBytes(units_)};
  std::string delay;
  if (units_ < target_units_) {
    status.resize_state = "growing";
    delay = grant_shortage_;
  } else if (units_ > target_units_) {
    status.resize_state = "shrinking";
    delay = next_units_ < units_ ? shrink_delay_ : memory_delay_;
  }
  if (!host_shortage_.empty()) delay = host_shortage_;
  if (!delay.empty()) {
    status.resize_state = "delayed";
    status.resize_reason = std::move(delay);
  }
  const std::lock_guard lock(status_mutex_);
  status_ = std::move(status);
}

control::ComputeStatus SizeController::GetStatus() {
  const buffer::PoolStatistics pool = pool_.GetStatistics();
  const int64_t used_bytes = accountant_.GetUsedBytes();
  std::unique_lock lock(status_mutex_);
  control::ComputeStatus status = status_;
  for (const auto& [id, outcome] : prewarm_outcomes_) status.prewarm_outcomes.push_back(outcome);
  lock.unlock();
  status.unit_seconds = history_.GetTotals().unit_seconds;
  status.buffer_pool_bytes = pool.resident_bytes;
  status.memory_used_bytes = used_bytes;
  status.session_count = host_.GetSessionCount();
  status.page_hits = pool.hit_count;
  status.page_misses = pool.miss_count;
  return status;
}

}  // namespace tusker::resizing
