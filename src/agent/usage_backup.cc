#include "agent/usage_backup.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "common/log.h"
#include "control/state_file.h"

namespace tusker::agent {
namespace {

constexpr int64_t kCallTimeoutNs = 20 * kSecond;
// A batch is usually one hour. etcd has those that a failed disk leaves unsaved.
constexpr size_t kMaxUnsavedBatchCount = 24;
// Beyond one for each hour of the retention. A restart or a step of the clock can add a file.
constexpr int64_t kExtraFileCount = 168;

// Calls `send` at least once, with the reports of one message each. Its second argument is true for the last.
template <typename Send>
absl::Status SendInParts(const std::vector<control::UsageReport>& reports, const Send& send) {
  auto first = reports.begin();
  do {
    const auto end = first + std::min<ptrdiff_t>(control::kMaxUsageReportsPerCall, reports.end() - first);
    TUSKER_RETURN_IF_ERROR(send(std::vector(std::exchange(first, end), end), end == reports.end()));
  } while (first != reports.end());
  return absl::OkStatus();
}

}  // namespace

void UsageBackup::StartSynchronization(std::vector<control::UsageReport> closed_totals,
                                       std::shared_ptr<rpc::Channel> controller) {
  if (!closed_totals.empty() && unsaved_batches_.size() < kMaxUnsavedBatchCount)
    unsaved_batches_.push_back(std::move(closed_totals));
  if (controller == nullptr || controller->GetPeerVersion() < control::kUsageBackupPeerVersion ||
      std::exchange(is_running_, true))
    return;
  environment_.loop.SpawnFiber([this, controller = std::move(controller)] {
    const absl::Status status = Synchronize(*controller);
    if (!std::exchange(has_failed_, !status.ok()) && has_failed_)
      LogWarning("cannot synchronize the backup of the usage yet: {}", GetStatusMessage(status));
    is_running_ = false;
  });
}

absl::Status UsageBackup::Synchronize(rpc::Channel& controller) {
  if (!is_listed_) TUSKER_RETURN_IF_ERROR(ListFiles());
  if (sequences_.empty() && unsaved_batches_.empty()) return absl::OkStatus();
  TUSKER_ASSIGN_OR_RETURN(const control::UsageBackupPosition position,
                          controller.Call(control::RestoreUsage{host_}, kCallTimeoutNs));
  while (std::ssize(sequences_) > position.retention_hours + kExtraFileCount) {
    if (const absl::Status status = environment_.disk.Remove(GetPath(*sequences_.begin()));
        !absl::IsNotFound(status))
      TUSKER_RETURN_IF_ERROR(status);
    sequences_.erase(sequences_.begin());
  }
  // A disk that takes no writes can still return its files.
  absl::Status save_status;
  while (save_status.ok() && !unsaved_batches_.empty())
    save_status = SaveFile(controller, position.sequence + 1);
  int64_t previous_sequence = position.sequence;
  for (auto next = sequences_.upper_bound(previous_sequence); next != sequences_.end(); ++next)
    TUSKER_RETURN_IF_ERROR(SendFile(controller, std::exchange(previous_sequence, *next), *next));
  return save_status;
}

absl::Status UsageBackup::ListFiles() {
  TUSKER_RETURN_IF_ERROR(environment_.disk.CreateDirectories(directory_));
  TUSKER_ASSIGN_OR_RETURN(const std::vector<std::string> names, environment_.disk.ListDirectory(directory_));
  for (const std::string& name : names) {
    if (int64_t sequence = 0; absl::SimpleAtoi(name, &sequence)) sequences_.insert(sequence);
  }
  is_listed_ = true;
  return absl::OkStatus();
}

absl::Status UsageBackup::SaveFile(rpc::Channel& controller, int64_t min_sequence) {
  control::UsageReports contents;
  TUSKER_RETURN_IF_ERROR(SendInParts(unsaved_batches_.front(), [&](auto reports, bool) -> absl::Status {
    TUSKER_ASSIGN_OR_RETURN(control::UsageReports reply,
                            controller.Call(control::AddStoredBytes{std::move(reports)}, kCallTimeoutNs));
    std::ranges::move(reply.reports, std::back_inserter(contents.reports));
    return absl::OkStatus();
  }));
  // The time keeps it above the position of any snapshot of etcd, also after this host's disk was replaced.
  const int64_t sequence = std::max({min_sequence, environment_.GetClock().GetWallTimeUs(),
                                     sequences_.empty() ? 0 : *sequences_.rbegin() + 1});
  TUSKER_RETURN_IF_ERROR(
      io::ReplaceFile(environment_.disk, GetPath(sequence), control::EncodeState(contents)));
  sequences_.insert(sequence);
  unsaved_batches_.pop_front();
  return absl::OkStatus();
}

absl::Status UsageBackup::SendFile(rpc::Channel& controller, int64_t previous_sequence, int64_t sequence) {
  auto contents = control::LoadState<control::UsageReports>(GetPath(sequence), environment_.disk);
  if (absl::IsDataLoss(contents.status()) || absl::IsNotFound(contents.status())) {
    LogError("skipping a backup of the usage: {}", GetStatusMessage(contents.status()));
    contents = control::UsageReports();
  }
  TUSKER_RETURN_IF_ERROR(contents.status());
  return SendInParts(contents->reports, [&](auto reports, bool is_last) -> absl::Status {
    const control::RestoreUsage request{host_, previous_sequence, is_last ? sequence : previous_sequence,
                                        std::move(reports)};
    TUSKER_ASSIGN_OR_RETURN(const auto position, controller.Call(request, kCallTimeoutNs));
    return position.sequence == request.sequence ? absl::OkStatus()
                                                 : absl::AbortedError("etcd's position has changed");
  });
}

}  // namespace tusker::agent
