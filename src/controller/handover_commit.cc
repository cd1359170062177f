#include "controller/handover_commit.h"

#include "common/fault_injection.h"
#include "common/log.h"
#include "common/status.h"
#include "io/parallel.h"

namespace tusker::controller {
namespace {

// The sessions are paused meanwhile.
constexpr int64_t kCommitTimeoutNs = 2 * kSecond;
// A new leader does nothing else meanwhile.
constexpr int64_t kResolutionTimeoutNs = 500 * kMillisecond;
constexpr int64_t kSilentHostTimeoutNs = 100 * kMillisecond;
constexpr size_t kMaxFiberCount = 64;

// Returns whether the agent has given up the generation of `previous`, or nothing if it does not answer.
std::optional<bool> RequestCommit(NodeRegistry& nodes, const DatabaseRecord& previous, uint64_t handover_id,
                                  int64_t timeout_ns) {
  if (IsMutationEnabled("commit_handover_without_agent")) return true;
  const control::Assignment& assignment = previous.assignment;
  const auto reply = nodes.CallAgent(
      previous.host, control::CommitHandover{assignment.database_id, assignment.generation, handover_id},
      timeout_ns);
  return reply.ok() ? std::optional(reply->is_committed) : std::nullopt;
}

bool HasOpenedVolume(NodeRegistry& nodes, const control::Assignment& assignment) {
  bool has_opened = false;
  io::ForEachConcurrently(assignment.members.size(), assignment.members.size(), [&](size_t index) {
    const auto status = nodes.GetChannels().Call(
        assignment.members[index].address, storage::NodeStatusRequest{.volume_ids = {assignment.database_id}},
        kResolutionTimeoutNs);
    if (!status.ok()) return;
    for (const storage::VolumeStatus& volume : status->volumes)
      has_opened |= volume.promised_epoch.generation >= assignment.generation;
  });
  return has_opened;
}

// If etcd refuses, the tentative record stays there, and the next leader reaches the same decision.
absl::Status StoreDecision(StateStore& store, control::DatabaseId id, const Receipt& receipt) {
  const DatabaseRecord* const record = store.FindDatabase(id);
  const absl::Status status = record != nullptr ? store.PutDatabase(*record, receipt) : absl::OkStatus();
  return absl::IsResourceExhausted(status) ? absl::OkStatus() : status;
}

}  // namespace

absl::Status CommitHandover(StateStore& store, NodeRegistry& nodes, const DatabaseRecord& record,
                            const Receipt& receipt, const control::Handover& handover,
                            absl::Status& refusal) {
  const control::DatabaseId id = record.assignment.database_id;
  const DatabaseRecord previous = *store.FindDatabase(id);
  const int64_t term = store.GetTerm();
  bool is_committed = false;
  TUSKER_RETURN_IF_ERROR(store.PutTentativeDatabase({record, receipt, handover.id}, [&] {
    if (handover.id == kSilentHostHandoverId) {
      // An agent that has returned answers before it has registered.
      return is_committed = nodes.GetSilenceNs(previous.host) >= control::kHeartbeatTimeoutNs &&
                            RequestCommit(nodes, previous, handover.id, kSilentHostTimeoutNs).value_or(true);
    }
    return is_committed = RequestCommit(nodes, previous, handover.id, kCommitTimeoutNs).value_or(false);
  }));
  // The sessions do not wait for the second write to etcd.
  const absl::Status publication =
      nodes.PublishDatabase(id, previous.host, is_committed ? handover : control::Handover());
  if (term != store.GetTerm()) return MakeNotLeaderError();
  TUSKER_RETURN_IF_ERROR(StoreDecision(store, id, is_committed ? receipt : Receipt()));
  if (!is_committed) {
    CountRarePath("controller.handover_called_off");
    return absl::AbortedError(fmt::format("host {} has not confirmed the handover", previous.host));
  }
  refusal = publication;
  return absl::OkStatus();
}

void ResolveInterruptedHandovers(StateStore& store, NodeRegistry& nodes) {
  const int64_t term = store.GetTerm();
  const std::vector<TentativeChange> changes = store.TakeTentativeChanges();
  io::ForEachConcurrently(changes.size(), kMaxFiberCount, [&](size_t index) {
    const TentativeChange& change = changes[index];
    const control::Assignment& assignment = change.record.assignment;
    const DatabaseRecord* const stored = store.FindDatabase(assignment.database_id);
    if (term != store.GetTerm() || stored == nullptr) return;
    const DatabaseRecord previous = *stored;
    // Without the agent's answer, only a compute that has opened the volume can have resumed the sessions.
    std::optional<bool> is_committed =
        RequestCommit(nodes, previous, change.handover_id, kResolutionTimeoutNs);
    if (!is_committed.has_value()) is_committed = HasOpenedVolume(nodes, assignment);
    if (term != store.GetTerm()) return;
    CountRarePath(*is_committed ? "controller.interrupted_handover_finished"
                                : "controller.interrupted_handover_called_off");
    LogWarning("{} the interrupted handover of database {}", *is_committed ? "finishing" : "calling off",
               previous.assignment.database_name);
    if (*is_committed) store.ApplyTentativeChange(change);
    // A failure ends the term.
    StoreDecision(store, assignment.database_id, *is_committed ? change.receipt : Receipt()).IgnoreError();
  });
}

}  // namespace tusker::controller
