// How the agent finds computes that hang, and the faults that it reports to the controller.
#include "agent/agent.h"
#include "common/fault_injection.h"
#include "common/log.h"
#include "control/unreported_usage.h"
#include "io/fiber.h"

namespace tusker::agent {
namespace {

using Kind = control::ComputeFault::Kind;

constexpr int64_t kTickNs = 250 * kMillisecond;
// After this long without an active session, the checks also collect what a scrape needs.
constexpr int64_t kMinIdleNs = 10 * kSecond;
constexpr int64_t kHangTimeoutNs = 2 * kSecond;
// A process that is runnable may only lack a CPU or be paging, and a restart would add to the overload.
constexpr int64_t kRunnableHangTimeoutNs = 15 * kSecond;
// A worker also stalls in a long statement that does not yield, and then for its debt to the CPU limit.
constexpr int64_t kWorkerHangTimeoutNs = 60 * kSecond;
constexpr int64_t kExitTimeoutNs = 10 * kSecond;
// Longer than the wait for a predecessor's read lease.
constexpr int64_t kOpeningTimeoutNs = 1500 * kMillisecond;
// The neighbors have this long to shrink for the sessions of a move.
constexpr int64_t kLoadTimeoutNs = 3 * kSecond;
// And this long for a catalog, which may be loaded while all other computes of the host start too.
constexpr int64_t kCatalogTimeoutNs = 10 * kSecond;
constexpr int kMaxStartAttemptCount = 3;
// For writing one small file. A disk that hangs returns no error.
constexpr int64_t kWriteTimeoutNs = 5 * kSecond;
constexpr int64_t kControllerTimeoutNs = 5 * kSecond;
constexpr char kHungDiskMessage[] = "its host's disk does not complete writes";

}  // namespace

void Agent::CheckComputesPeriodically() {
  while (true) {
    io::SleepFor(kTickNs);
    const int64_t now_ns = io::GetMonotonicNs();
    for (auto& [id, compute] : computes_) {
      DetectStalledLoad(compute);
      if (compute.next_check_ns > now_ns || compute.process->GetPid() == 0) continue;
      compute.next_check_ns = io::kNoDeadline;
      loop_.SpawnFiber([this, id = id, pid = compute.process->GetPid()] {
        // The random part spreads the checks of computes that started together.
        const int64_t idle_delay_ns = control::kIdleCheckIntervalNs -
                                      static_cast<int64_t>(environment_.random.GenerateUint64() % kSecond);
        const int64_t delay_ns = CheckCompute(id, pid) ? idle_delay_ns : 0;
        if (Compute* checked = FindCompute(id)) checked->next_check_ns = io::GetMonotonicNs() + delay_ns;
      });
    }
  }
}

Agent::Compute* Agent::FindRunningCompute(control::DatabaseId id, int pid) {
  Compute* const compute = FindCompute(id);
  return compute != nullptr && compute->process->GetPid() == pid ? compute : nullptr;
}

bool Agent::CheckCompute(control::DatabaseId id, int pid) {
  struct Probe {
    io::Event finished;
    std::optional<control::ComputeDescription> description;
  };
  Compute* compute = FindRunningCompute(id, pid);
  if (compute == nullptr) return false;
  const auto probe = std::make_shared<Probe>();
  const int64_t probe_time_ns = usage_->GetTime().monotonic_ns;
  const std::shared_ptr<rpc::Channel> channel = compute->channel;
  if (channel != nullptr) {
    SendStorageShare(*compute);
    const control::DescribeCompute request{
        .database_id = id,
        .includes_space_usage = compute->report.held_units == 1 && !WasActiveWithin(*compute, kMinIdleNs)};
    channel->StartCall(control::DescribeCompute::kType, Encode(request), 2 * kRunnableHangTimeoutNs,
                       [probe](absl::StatusOr<std::string_view> reply) {
                         if (reply.ok()) probe->description = Decode<control::ComputeDescription>(*reply);
                         probe->finished.Set();
                       });
  }
  const auto is_silent = [&] {
    compute = FindRunningCompute(id, pid);
    return compute != nullptr && compute->channel == channel && !probe->finished.IsSet();
  };
  // Counting ticks leaves out the time for which the agent itself, or its whole machine, was paused.
  for (int64_t silence_ns = 0; is_silent(); silence_ns += kTickNs) {
    if (silence_ns > 0) compute->idle_description.reset();
    if (silence_ns >= kRunnableHangTimeoutNs ||
        (silence_ns >= kHangTimeoutNs && channel != nullptr && !compute->process->IsRunnable())) {
      // A restart closes every session, so it waits until a successor could serve. A standby has
      // no sessions, and no members to probe.
      const bool can_open =
          compute->config.assignment.replica || storage_.CanOpenVolume(compute->config.assignment);
      if (!is_silent()) break;
      compute->is_restart_blocked = !can_open;
      if (can_open) KillHungCompute(*compute, "it does not answer");
    }
    probe->finished.WaitUntil(io::GetMonotonicNs() + kTickNs);
  }
  if (compute == nullptr || !probe->description) return false;
  compute->is_restart_blocked = false;
  usage_->GetMeter().ConfirmRunning(id, probe_time_ns, usage_->GetTime());
  if (probe->description->worker_stall_ns >= kWorkerHangTimeoutNs)
    KillHungCompute(*compute, "a worker hangs");
  // A promotion must not bring back the release that the writer is being upgraded from.
  if (compute->config.assignment.replica && !launcher_.IsRunningProgram(pid, options_.compute_program))
    compute->process->Restart();
  const control::ComputeStatus& status = probe->description->status;
  const int64_t access_count = status.page_hits + status.page_misses;
  const bool is_idle =
      std::exchange(compute->page_access_count, access_count) == access_count && status.units == 1;
  RecordActivity(*compute, *probe->description);
  compute->idle_description.reset();
  if (is_idle && probe->description->space_usage && !WasActiveWithin(*compute, kMinIdleNs))
    compute->idle_description = std::make_unique<control::ComputeDescription>(*std::move(probe->description));
  return is_idle;
}

void Agent::DetectStalledLoad(Compute& compute) {
  const int64_t elapsed_ns = io::GetMonotonicNs() - compute.start_time_ns;
  const std::string& waiting_for = compute.report.waiting_for;
  if (compute.is_load_stalled || waiting_for.empty()) return;
  const HostBudget::Share& share = budget_.GetShare(compute.config.assignment.database_id);
  if ((waiting_for == control::kLoadingSessions && elapsed_ns > kLoadTimeoutNs && share.HasUnmetRequest()) ||
      (waiting_for == control::kLoadingCatalog && elapsed_ns > kCatalogTimeoutNs &&
       share.held_units < share.state_units)) {
    compute.is_load_stalled = true;
    controller_->SendHeartbeatSoon();
  }
}

void Agent::KillHungCompute(Compute& compute, std::string_view reason) {
  if (compute.kill_time_ns || IsMutationEnabled("keep_hung_compute")) return;
  CountRarePath("agent.hung_compute_killed");
  LogWarning("restarting the compute of database {}: {}", compute.config.assignment.database_name, reason);
  compute.kill_time_ns = io::GetMonotonicNs();
  compute.process->Restart();
  ++hung_compute_count_;
}

void Agent::SendStorageShare(const Compute& compute) const {
  if (const auto limit_bytes = storage_.GetShareBytes(compute.config.assignment.members))
    compute.channel->Send(control::StorageShare{*limit_bytes});
}

std::optional<control::ComputeFault> Agent::FindFault(const Compute& compute) {
  const auto make_fault = [&](Kind kind, std::string message) {
    const control::Assignment& assignment = compute.config.assignment;
    return control::ComputeFault{assignment.database_id, assignment.generation, kind, std::move(message)};
  };
  if (compute.start_attempt_count > kMaxStartAttemptCount) {
    return make_fault(Kind::kCannotRun, "its compute cannot start: " +
                                            (compute.start_error.empty() ? compute.process->GetLastFailure()
                                                                         : compute.start_error));
  }
  if (compute.is_configuring && io::GetMonotonicNs() - compute.start_time_ns > kWriteTimeoutNs)
    return make_fault(Kind::kCannotRun, kHungDiskMessage);
  if (compute.kill_time_ns && io::GetMonotonicNs() - *compute.kill_time_ns > kExitTimeoutNs)
    return make_fault(Kind::kCannotRun, "its compute hangs, and has not exited after SIGKILL");
  if (compute.is_load_stalled) {
    control::ComputeFault fault =
        make_fault(Kind::kCannotRun, compute.report.waiting_for == control::kLoadingCatalog
                                         ? control::kNoRoomForCatalog
                                         : "its host has no room for its sessions");
    fault.required_units = compute.report.requested_units;
    return fault;
  }
  const bool is_opening_stalled = !compute.config.assignment.replica && !compute.report.waiting_for.empty() &&
                                  compute.report.waiting_for != control::kLoadingSessions &&
                                  compute.report.waiting_for != control::kLoadingCatalog &&
                                  io::GetMonotonicNs() - compute.start_time_ns > kOpeningTimeoutNs;
  if (compute.report.lacks_quorum || compute.is_restart_blocked || is_opening_stalled)
    return make_fault(Kind::kNoQuorum, "its compute has no write quorum");
  return std::nullopt;
}

bool Agent::IsHung(const PendingUpdate& pending) {
  return pending.start_time_ns && io::GetMonotonicNs() - *pending.start_time_ns > kWriteTimeoutNs;
}

std::string Agent::DescribeError(const PendingUpdate& pending) {
  return IsHung(pending) ? kHungDiskMessage : pending.error;
}

std::vector<control::ComputeFault> Agent::ListFaults() const {
  std::vector<control::ComputeFault> faults;
  for (const auto& [id, compute] : computes_) {
    if (auto fault = FindFault(compute)) faults.push_back(*std::move(fault));
  }
  // A compute that runs is left alone, even if its latest assignment is not on the disk yet, unless it is a
  // standby whose promotion waits for that.
  for (const auto& [id, pending] : pending_updates_) {
    const std::string error = DescribeError(pending);
    if (!pending.assignment || error.empty()) continue;
    if (const auto compute = computes_.find(id);
        compute == computes_.end() ||
        (compute->second.config.assignment.replica && !pending.assignment->replica))
      faults.push_back({id, pending.assignment->generation, Kind::kCannotRun, error});
  }
  return faults;
}

absl::Status Agent::CheckHealth() const {
  for (const control::ComputeFault& fault : ListFaults()) {
    if (fault.kind == Kind::kCannotRun)
      return absl::UnavailableError(fmt::format("database {:016x}: {}", fault.database_id, fault.message));
  }
  const std::optional<int64_t> confirmed_time_ns = controller_->GetConfirmedTimeNs();
  if (!confirmed_time_ns || io::GetMonotonicNs() - *confirmed_time_ns > kControllerTimeoutNs)
    return absl::UnavailableError("no controller answers this agent's heartbeats");
  return absl::OkStatus();
}

std::string Agent::DescribeWait(control::DatabaseId id) {
  if (const Compute* compute = FindCompute(id)) {
    if (!compute->report.waiting_for.empty()) return compute->report.waiting_for;
    if (const auto fault = FindFault(*compute)) return fault->message;
  } else if (const auto pending = pending_updates_.find(id);
             pending != pending_updates_.end() && !DescribeError(pending->second).empty()) {
    return DescribeError(pending->second);
  }
  return "its compute is starting";
}

}  // namespace tusker::agent
