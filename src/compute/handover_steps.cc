#include "compute/handover_steps.h"

#include <utility>

#include "common/fault_injection.h"
#include "common/status.h"
#include "common/units.h"
#include "io/fiber.h"

namespace tusker::compute {
namespace {

// A step in which the gateways or the storage nodes make no progress for this long calls a handover off.
constexpr int64_t kProgressTimeoutNs = 1 * kSecond;
constexpr int64_t kPollIntervalNs = kMillisecond;

absl::Status MakeSilentGatewayError() {
  return absl::AbortedError("a gateway with sessions does not answer");
}

absl::Status ProbeGateways(HandoverParticipant& participant) {
  participant.StartProbes();
  for (const int64_t deadline_ns = io::GetMonotonicNs() + kProgressTimeoutNs; participant.IsProbePending();
       io::SleepFor(kPollIntervalNs)) {
    if (io::GetMonotonicNs() > deadline_ns) return MakeSilentGatewayError();
  }
  return absl::OkStatus();
}

absl::Status WaitUntilDurable(volume::Volume& volume, int64_t timeout_ns = kProgressTimeoutNs) {
  const page::Lsn end_lsn = volume.GetAppendedLsn();
  for (page::Lsn commit_point = volume.GetCommitPoint();
       !volume.WaitForCommitPoint(end_lsn, io::GetMonotonicNs() + timeout_ns);) {
    if (std::exchange(commit_point, volume.GetCommitPoint()) == volume.GetCommitPoint())
      return absl::AbortedError("the database has no write quorum");
  }
  return absl::OkStatus();
}

absl::Status DetachSessions(HandoverParticipant& participant) {
  participant.StartDetaching();
  std::pair<size_t, size_t> last_counts;
  for (int64_t deadline_ns = 0;; io::SleepFor(kPollIntervalNs)) {
    const HandoverParticipant::Progress progress = participant.GetProgress();
    if (progress.link_count == 0) return absl::OkStatus();
    const int64_t now_ns = io::GetMonotonicNs();
    const std::pair counts(progress.link_count, progress.detached_count);
    if (std::exchange(last_counts, counts) != counts) deadline_ns = now_ns + kProgressTimeoutNs;
    if (now_ns <= deadline_ns) continue;
    if (IsMutationEnabled("hand_over_without_late_gateway")) return absl::OkStatus();
    if (progress.has_attached_sessions || now_ns > deadline_ns + kProgressTimeoutNs)
      return MakeSilentGatewayError();
    participant.CloseLinks();
  }
}

absl::Status SaveSessions(HandoverParticipant& participant, volume::Volume& volume) {
  absl::Status status = participant.FinishFile();
  // This also makes the commits durable whose notifications are queued.
  if (status.ok() && !IsMutationEnabled("exit_before_sessions_are_durable"))
    status = WaitUntilDurable(volume);
  if (status.ok()) return status;
  // A successor after a crash would keep the locks of the saved sessions until their timeout.
  participant.InvalidateFile();
  WaitUntilDurable(volume, /*timeout_ns=*/0).IgnoreError();
  return status;
}

}  // namespace

absl::Status RunHandoverSteps(HandoverParticipant& participant, volume::Volume& volume) {
  // These cost the sessions no pause, which without a gateway or a quorum would be bound to fail.
  TUSKER_RETURN_IF_ERROR(ProbeGateways(participant));
  TUSKER_RETURN_IF_ERROR(participant.BeginFile());
  TUSKER_RETURN_IF_ERROR(WaitUntilDurable(volume));

  absl::Status status = participant.PauseSessions();
  if (status.ok()) status = DetachSessions(participant);
  if (status.ok()) status = SaveSessions(participant, volume);
  if (status.ok()) return status;
  CountRarePath("compute.handover_called_off");
  participant.ResumeSessions();
  return status;
}

}  // namespace tusker::compute
