#include "controller/handover_commit.h"

#include "common/fault_injection.h"
#include "common/log.h"
#include "common/status.h"
#include "controller/volume_writer.h"
#include "io/parallel.h"

namespace tusker::controller {
namespace {

// The sessions are paused meanwhile.
constexpr int64_t kCommitTimeoutNs = 2 * kSecond;
// A new leader does nothing else meanwhile.
constexpr int64_t kResolutionTimeoutNs = 500 * kMillisecond;
constexpr size_t kMaxFiberCount = 64;

// Returns whether the agent has given up the generation of `record`, or nothing if it does not answer.
std::optional<bool> RequestCommit(NodeRegistry& nodes, const DatabaseRecord& record, uint64_t handover_id,
                                  std::optional<control::Successor> successor, int64_t timeout_ns) {
  if (IsMutationEnabled("commit_handover_without_agent")) return true;
  const control::Assignment& assignment = record.assignment;
  const auto reply = nodes.CallAgent(record.host,
                                     control::CommitHandover{assignment.database_id, assignment.generation,
                                                             handover_id, std::move(successor)},
                                     timeout_ns);
  return reply.ok() ? std::optional(reply->is_committed) : std::nullopt;
}

std::optional<control::Successor> MakeSuccessor(NodeRegistry& nodes, const DatabaseRecord& previous,
                                                const DatabaseRecord& record,
                                                const control::Handover& handover) {
  // The agent would forward the assignment to the new host.
  if (record.is_assignment_withheld) return std::nullopt;
  const control::Route route = nodes.MakeRoute(record);
  return control::Successor{
      route.agent_address, {previous.assignment.generation, record.assignment, handover}, Encode(route)};
}

// If etcd refuses, the tentative record stays there, and the next leader reaches the same decision.
absl::Status StoreDecision(StateStore& store, control::DatabaseId id, const Receipt& receipt) {
  const DatabaseRecord* const record = store.FindDatabase(id);
  const absl::Status status = record != nullptr ? store.PutDatabase(*record, receipt) : absl::OkStatus();
  return absl::IsResourceExhausted(status) ? absl::OkStatus() : status;
}

// Returns whether `change` must take effect, or nothing if that cannot be told yet. An earlier leader may
// have published it without the old agent's answer, so that answer alone never calls it off.
std::optional<bool> FindDecision(NodeRegistry& nodes, const DatabaseRecord& previous,
                                 const TentativeChange& change) {
  const auto may_answer = [&](const std::string& host) {
    return nodes.GetSilenceNs(host) < control::kHeartbeatTimeoutNs;
  };
  const bool is_agent_silent = !may_answer(previous.host);
  std::optional<bool> is_committed;
  std::optional<bool> lacks_assignment;
  VolumeWriter writer;
  const std::function<void()> queries[] = {
      [&] {
        if (is_agent_silent) return;
        is_committed = RequestCommit(nodes, previous, change.handover_id,
                                     MakeSuccessor(nodes, previous, change.record, {}), kResolutionTimeoutNs);
      },
      [&] {
        // An id that no agent issues changes nothing, and is refused only by one that has the generation.
        if (may_answer(change.record.host))
          lacks_assignment =
              RequestCommit(nodes, change.record, kSilentHostHandoverId, {}, kResolutionTimeoutNs);
      },
      [&] {
        writer = FindVolumeWriter(nodes, change.record.assignment, kResolutionTimeoutNs,
                                  is_agent_silent ? kResolutionTimeoutNs : 0);
      }};
  io::ForEachConcurrently(std::size(queries), std::size(queries), [&](size_t index) { queries[index](); });
  if (is_committed.value_or(false) || !lacks_assignment.value_or(true) ||
      writer.epoch.generation >= change.record.assignment.generation)
    return true;
  // An agent ends its compute before it commits, and one that has handed over exits within a second.
  const bool has_resumed = is_agent_silent && !writer.address.empty() &&
                           writer.epoch.generation == previous.assignment.generation &&
                           !IsMutationEnabled("wait_for_silent_agent");
  if (writer.is_known &&
      (is_committed.has_value() || has_resumed || change.handover_id == kSilentHostHandoverId))
    return false;
  return std::nullopt;
}

}  // namespace

absl::Status FinishHandover(StateStore& store, NodeRegistry& nodes, control::DatabaseId id,
                            const control::Handover& handover, absl::Status& refusal) {
  const int64_t term = store.GetTerm();
  const std::string previous_host = store.FindDatabase(id)->host;
  const Receipt receipt = store.FindTentativeChange(id)->receipt;
  store.ApplyTentativeChange(id);
  // The sessions do not wait for the second write to etcd.
  refusal = nodes.PublishDatabase(id, previous_host, handover);
  return term == store.GetTerm() ? StoreDecision(store, id, receipt) : MakeNotLeaderError();
}

absl::Status CallOffHandover(StateStore& store, NodeRegistry& nodes, control::DatabaseId id) {
  CountRarePath("controller.handover_called_off");
  const int64_t term = store.GetTerm();
  const std::string host = store.FindDatabase(id)->host;
  if (const std::string& destination = store.FindTentativeChange(id)->record.host; destination != host)
    nodes.WithdrawAssignment(id, destination);
  store.DiscardTentativeChange(id);
  nodes.PublishDatabase(id, host).IgnoreError();
  return term == store.GetTerm() ? StoreDecision(store, id, {}) : MakeNotLeaderError();
}

absl::Status CommitHandover(StateStore& store, NodeRegistry& nodes, control::DatabaseId id,
                            const control::Handover& handover, absl::Status& refusal) {
  const int64_t term = store.GetTerm();
  const DatabaseRecord previous = *store.FindDatabase(id);
  const std::optional<bool> is_committed = RequestCommit(
      nodes, previous, handover.id,
      MakeSuccessor(nodes, previous, store.FindTentativeChange(id)->record, handover), kCommitTimeoutNs);
  if (term != store.GetTerm()) return MakeNotLeaderError();
  if (is_committed.value_or(false)) return FinishHandover(store, nodes, id, handover, refusal);
  // An agent that has not answered may still commit.
  if (is_committed.has_value()) TUSKER_RETURN_IF_ERROR(CallOffHandover(store, nodes, id));
  return absl::AbortedError(fmt::format("host {} has not confirmed the handover", previous.host));
}

void ResolveInterruptedHandovers(StateStore& store, NodeRegistry& nodes, Fleet& fleet,
                                 const std::optional<std::string>& host) {
  const int64_t term = store.GetTerm();
  if (term == 0) return;
  std::vector<std::pair<DatabaseRecord, TentativeChange>> changes;
  for (const auto& [id, change] : store.GetTentativeChanges()) {
    const DatabaseRecord& previous = *store.FindDatabase(id);
    if (!host || host == previous.host || host == change.record.host) changes.emplace_back(previous, change);
  }
  io::ForEachConcurrently(changes.size(), kMaxFiberCount, [&](size_t index) {
    const DatabaseRecord& previous = changes[index].first;
    const TentativeChange& change = changes[index].second;
    const control::DatabaseId id = previous.assignment.database_id;
    const auto is_undecided = [&] {
      const TentativeChange* const current = store.FindTentativeChange(id);
      return term == store.GetTerm() && current != nullptr &&
             current->record.assignment.generation == change.record.assignment.generation;
    };
    const std::optional<bool> takes_effect =
        is_undecided() ? FindDecision(nodes, previous, change) : std::nullopt;
    if (!takes_effect.has_value() || !is_undecided()) return;
    const auto lock = fleet.LockName(previous.assignment.database_name);
    if (!is_undecided()) return;
    CountRarePath(*takes_effect ? "controller.interrupted_handover_finished"
                                : "controller.interrupted_handover_called_off");
    LogWarning("{} the interrupted handover of database {}", *takes_effect ? "finishing" : "calling off",
               previous.assignment.database_name);
    // A failure ends the term, and an agent that refuses reports a fault.
    absl::Status refusal;
    (*takes_effect ? FinishHandover(store, nodes, id, {}, refusal) : CallOffHandover(store, nodes, id))
        .IgnoreError();
  });
}

}  // namespace tusker::controller
