// Saves a host's usage totals, and delivers them to the controller.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "agent/usage_backup.h"
#include "agent/usage_meter.h"
#include "control/pause_detector.h"
#include "io/environment.h"
#include "rpc/channel.h"

namespace tusker::agent {

// Belongs to the environment's loop, and lives as long. Construct it on a fiber.
class UsageReporter {
 public:
  // `get_controller` returns null while no controller is reachable.
  UsageReporter(const io::Environment& environment, const control::PauseDetector& pause_detector,
                const std::string& host, std::string path, int64_t interval_ns,
                std::function<std::shared_ptr<rpc::Channel>()> get_controller);

  UsageMeter& GetMeter() { return meter_; }
  // For a call of the meter, which first learns of a pause that has just ended.
  UsageMeter::Time GetTime();
  // See UsageMeter::RecordPause.
  bool IsFrozen(control::DatabaseId id);
  // Of totals that the controller has not acknowledged.
  int64_t GetUnreportedNs() const { return environment_.GetClock().GetMonotonicNs() - last_report_ns_; }

  // Parks. The next process reports the totals if this one does not.
  absl::Status SaveTotals();
  // Starts the fibers that save, report and send progress.
  void Start();
  // Call it when a compute has ended. Its usage can no longer be recovered from its own counter.
  void ReportSoon();
  // True until the controller has acknowledged a report that began after the last ReportSoon.
  bool IsReportPending() const { return reported_request_count_ != request_count_; }

 private:
  struct PendingSave {
    absl::Status status;
    io::Event finished;
  };

  UsageMeter::State LoadState() const;
  absl::Status SaveTotalsWithTimeout();
  [[noreturn]] void SavePeriodically();
  [[noreturn]] void ReportPeriodically();
  [[noreturn]] void SendProgressPeriodically();
  absl::Status SaveAndReport();
  absl::Status SendProgress();

  const io::Environment environment_;
  const control::PauseDetector& pause_detector_;
  std::optional<int64_t> pause_start_ns_;  // Of the last pause that the meter knows.
  const std::string path_;
  const int64_t interval_ns_;
  const std::function<std::shared_ptr<rpc::Channel>()> get_controller_;
  UsageMeter meter_;
  UsageBackup backup_;
  int64_t last_report_ns_;
  uint64_t request_count_ = 1;  // The saved totals may not have been acknowledged.
  uint64_t reported_request_count_ = 0;
  // Of the last progress, if it was answered.
  std::weak_ptr<rpc::Channel> progress_channel_;
  int64_t progress_time_ns_ = 0;
  io::FiberMutex progress_mutex_;
  io::FiberMutex save_mutex_;
  std::shared_ptr<PendingSave> pending_save_;
  bool has_save_failed_ = false;
  io::ConditionVariable report_requested_;
};

}  // namespace tusker::agent
