#include "agent/usage_reporter.h"

#include "common/log.h"
#include "control/state_file.h"
#include "io/fiber.h"

namespace tusker::agent {
namespace {

constexpr int64_t kCallTimeoutNs = 20 * kSecond;
// Each report has the totals of every database, and a drain ends many computes a second.
constexpr int64_t kMinReportIntervalNs = kSecond;
constexpr int64_t kSaveTimeoutNs = 5 * kSecond;
constexpr int64_t kProgressIntervalNs = kSecond;
// After a longer pause, any database may have failed over.
constexpr int64_t kMaxProgressGapNs = 2 * kSecond;
// A save writes every counter, so its interval grows with their number.
constexpr size_t kSavedCountersPerSecond = 200;

}  // namespace

UsageReporter::UsageReporter(const io::Environment& environment, const control::PauseDetector& pause_detector,
                             const std::string& host, std::string path, int64_t interval_ns,
                             std::function<std::shared_ptr<rpc::Channel>()> get_controller)
    : environment_(environment),
      pause_detector_(pause_detector),
      path_(std::move(path)),
      interval_ns_(interval_ns),
      get_controller_(std::move(get_controller)),
      meter_(LoadState()),
      backup_(environment, host, path_ + "-backup"),
      last_report_ns_(environment.GetClock().GetMonotonicNs()) {}

UsageMeter::Time UsageReporter::GetTime() {
  UsageMeter::Time now{environment_.GetClock().GetWallTimeUs(), environment_.GetClock().GetMonotonicNs()};
  const std::optional<int64_t> start_ns = pause_detector_.GetPauseStartNs();
  if (start_ns && std::exchange(pause_start_ns_, start_ns) != start_ns) {
    now = GetTime();  // The pause may have come after the first reading.
    meter_.RecordPause(*start_ns, now);
  }
  return now;
}

bool UsageReporter::IsFrozen(control::DatabaseId id) {
  GetTime();  // Records a pause.
  return meter_.IsFrozen(id);
}

UsageMeter::State UsageReporter::LoadState() const {
  absl::StatusOr<UsageMeter::State> state = control::LoadState<UsageMeter::State>(path_, environment_.disk);
  if (state.ok()) return *std::move(state);
  if (!absl::IsNotFound(state.status()))
    LogError("usage that was not yet reported is lost: {}", GetStatusMessage(state.status()));
  UsageMeter::State fresh{.meter_id = environment_.random.GenerateUint64() | 1,
                          .time_us = environment_.GetClock().GetWallTimeUs()};
  // If this fails, so will the next save, which is logged.
  io::ReplaceFile(environment_.disk, path_, control::EncodeState(fresh)).IgnoreError();
  return fresh;
}

void UsageReporter::ReportSoon() {
  ++request_count_;
  report_requested_.NotifyAll();
}

void UsageReporter::Start() {
  environment_.loop.SpawnFiber([this] { SavePeriodically(); });
  environment_.loop.SpawnFiber([this] { ReportPeriodically(); });
  environment_.loop.SpawnFiber([this] { SendProgressPeriodically(); });
}

void UsageReporter::SavePeriodically() {
  while (true) {
    io::SleepFor(std::min(interval_ns_, kSecond * static_cast<int64_t>(1 + meter_.GetCounterCount() /
                                                                               kSavedCountersPerSecond)));
    if (meter_.GetCounterCount() != 0) SaveTotals().IgnoreError();  // A report saves too, and logs the error.
  }
}

void UsageReporter::SendProgressPeriodically() {
  while (true) {
    io::SleepFor(kProgressIntervalNs);
    if (meter_.HasProgress()) SendProgress().IgnoreError();  // The next one is then complete.
  }
}

absl::Status UsageReporter::SendProgress() {
  const std::lock_guard lock(progress_mutex_);
  const std::shared_ptr<rpc::Channel> controller = get_controller_();
  if (controller == nullptr) return absl::UnavailableError("no controller is reachable");
  const UsageMeter::Time now = GetTime();
  const bool is_complete = std::exchange(progress_channel_, {}).lock() != controller ||
                           now.monotonic_ns - progress_time_ns_ > kMaxProgressGapNs;
  const control::ReportUsage request{.progress = meter_.TakeProgress(now, is_complete)};
  TUSKER_ASSIGN_OR_RETURN(const control::UsageReply reply, controller->Call(request, kCallTimeoutNs));
  meter_.ConfirmProgress(reply.ends);
  progress_channel_ = controller;
  progress_time_ns_ = now.monotonic_ns;
  return absl::OkStatus();
}

void UsageReporter::ReportPeriodically() {
  for (bool has_failed = false;;) {
    const int64_t next_time_ns = io::GetMonotonicNs() + interval_ns_;
    io::SleepFor(kMinReportIntervalNs);
    if (!IsReportPending()) report_requested_.WaitUntil(next_time_ns);
    const uint64_t request_count = request_count_;
    const absl::Status status = SaveAndReport();
    if (status.ok()) reported_request_count_ = request_count;
    if (!std::exchange(has_failed, !status.ok()) && has_failed)
      LogWarning("cannot report usage yet: {}", GetStatusMessage(status));
  }
}

absl::Status UsageReporter::SaveTotals() {
  const std::lock_guard lock(save_mutex_);
  return io::ReplaceFile(environment_.disk, path_, control::EncodeState(meter_.GetState(GetTime())));
}

absl::Status UsageReporter::SaveTotalsWithTimeout() {
  // One that hangs is not started again.
  if (pending_save_ == nullptr || pending_save_->finished.IsSet()) {
    pending_save_ = std::make_shared<PendingSave>();
    environment_.loop.StartFiber([this, save = pending_save_] {
      save->status = SaveTotals();
      save->finished.Set();
    });
  }
  if (pending_save_->finished.WaitUntil(io::GetMonotonicNs() + kSaveTimeoutNs)) return pending_save_->status;
  return absl::DeadlineExceededError("the disk does not answer");
}

absl::Status UsageReporter::SaveAndReport() {
  const UsageMeter::Time now = GetTime();
  // A reported total cannot fall, so the time after a failover is taken back first.
  const absl::Status progress_status = meter_.HasProgress() ? SendProgress() : absl::OkStatus();
  // Before parking again: a frozen counter can add a whole pause, of which the controller has not yet heard.
  const UsageMeter::State state = meter_.TakeSnapshot(GetTime());
  // The computes of a host whose disk has failed still serve, and the controller then has the only copy.
  const absl::Status save_status = SaveTotalsWithTimeout();
  if (!std::exchange(has_save_failed_, !save_status.ok()) && has_save_failed_)
    LogWarning("reporting usage without saving it: {}", GetStatusMessage(save_status));
  TUSKER_RETURN_IF_ERROR(progress_status);
  for (auto first = state.totals.begin(); first != state.totals.end();) {
    const auto end =
        first + std::min<ptrdiff_t>(control::kMaxUsageReportsPerCall, state.totals.end() - first);
    const std::shared_ptr<rpc::Channel> controller = get_controller_();
    if (controller == nullptr) return absl::UnavailableError("no controller is reachable");
    const control::ReportUsage request{{std::exchange(first, end), end}};
    TUSKER_RETURN_IF_ERROR(controller->Call(request, kCallTimeoutNs).status());
  }
  backup_.StartSynchronization(meter_.ForgetClosedHours(state), get_controller_());
  last_report_ns_ = now.monotonic_ns;
  return absl::OkStatus();
}

}  // namespace tusker::agent
