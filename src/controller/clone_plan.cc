#include "controller/clone_plan.h"

#include <fmt/core.h>

#include "common/status.h"
#include "io/fiber.h"
#include "io/parallel.h"
#include "storage_protocol/quorum.h"

namespace tusker::controller {
namespace {

using storage::CopyState;
using LogPosition = std::pair<storage::Epoch, storage::Lsn>;

constexpr int64_t kCallTimeoutNs = 2 * kSecond;
constexpr int64_t kPlanTimeoutNs = 10 * kSecond;
constexpr int64_t kPollIntervalNs = 20 * kMillisecond;

std::vector<CopyState> InspectCopies(NodeRegistry& nodes, const std::vector<storage::Member>& members,
                                     storage::VolumeId volume_id) {
  std::vector<CopyState> states;
  io::ForEachConcurrently(members.size(), members.size(), [&](size_t index) {
    const storage::Member& member = members[index];
    if (!nodes.IsUp(member.name)) return;
    auto state = nodes.GetChannels().Call(member.address, storage::InspectRequest{volume_id}, kCallTimeoutNs);
    if (state.ok() && state->node_name == member.name && state->trust != storage::Trust::kEmpty)
      states.push_back(*std::move(state));
  });
  return states;
}

bool IntersectsEveryWriteQuorum(const std::vector<CopyState>& states,
                                const std::vector<storage::Member>& members) {
  return !states.empty() && members.size() - states.size() < storage::kWriteQuorum;
}

// The nodes hear of a commit after its client does, so their commit points are too low. But the highest log
// of sufficient copies has every commit. Returns nothing if `states` are not sufficient.
std::optional<LogPosition> FindHighestLogEnd(const std::vector<CopyState>& states, int max_rollback_nodes) {
  if (states.empty()) return std::nullopt;
  const auto get_end = [](const CopyState& state) {
    return LogPosition(state.log.GetLastEpoch(), state.log.end_lsn);
  };
  const CopyState& highest = *std::ranges::max_element(states, {}, get_end);
  const storage::Configuration& configuration = highest.log.configuration;
  storage::Votes votes;
  for (const CopyState& state : states)
    votes.push_back({storage::GetSetMask(configuration, state.node_name), state.trust, 1});
  if (storage::FindSufficientValue(configuration, votes, max_rollback_nodes) == 0) return std::nullopt;
  return get_end(highest);
}

// A later writer may have cut the required tail, but only a part that was never acknowledged.
const CopyState* FindCommittedCopy(const std::vector<CopyState>& states, const LogPosition& required) {
  const auto copy = std::ranges::find_if(states, [&](const CopyState& state) {
    return LogPosition(storage::GetEpochAt(state.log.history, state.commit_point), state.commit_point) >=
           required;
  });
  return copy != states.end() ? &*copy : nullptr;
}

uint64_t FetchStoredBytes(NodeRegistry& nodes, const storage::Member& member, storage::VolumeId volume_id) {
  const auto status = nodes.GetChannels().Call(
      member.address, storage::NodeStatusRequest{.volume_ids = {volume_id}}, kCallTimeoutNs);
  return status.ok() && !status->volumes.empty() ? status->volumes[0].stored_bytes : 0;
}

// `states` receives those of all complete copies that have answered.
absl::StatusOr<CopyState> WaitForCurrentCopy(NodeRegistry& nodes, const DatabaseRecord& source,
                                             std::vector<CopyState>& states) {
  const storage::VolumeId volume_id = source.assignment.database_id;
  const std::vector<storage::Member> members = source.ListAllMembers();
  std::optional<LogPosition> required;
  for (const int64_t deadline_ns = io::GetMonotonicNs() + kPlanTimeoutNs; io::GetMonotonicNs() < deadline_ns;
       io::SleepFor(kPollIntervalNs)) {
    states = InspectCopies(nodes, members, volume_id);
    if (!required.has_value()) required = FindHighestLogEnd(states, source.assignment.max_rollback_nodes);
    if (!required.has_value()) continue;
    if (const CopyState* state = FindCommittedCopy(states, *required)) return *state;
  }
  return absl::FailedPreconditionError(
      fmt::format("the last commit of database \"{}\" is unknown: {}", source.assignment.database_name,
                  required.has_value() ? "its writer has not committed the end of its log"
                                       : "too few of its storage nodes answer"));
}

storage::SliceMap RemoveMoves(storage::SliceMap map) {
  for (storage::SlicePlacement& slice : map.slices) slice = {slice.member_names};
  std::erase_if(map.nodes, [&](const storage::Member& node) { return map.GetMemberMask(node.name) == 0; });
  return map;
}

bool HasPageFiles(const storage::NodeStatus& status) {
  return std::ranges::any_of(status.counters, [](const auto& counter) {
    return counter.first == "unconverted_volumes" && counter.second > 0;
  });
}

// Returns an empty string if `origin` can be branched. `states` are those of the source's complete copies.
std::string FindBranchObstacle(const StateStore& store, NodeRegistry& nodes, const DatabaseRecord& source,
                               const storage::SeedOrigin& origin, const std::vector<CopyState>& states) {
  if (source.assignment.opening_max_rollback_nodes.has_value() || source.is_rebuilding)
    return "the source is being recovered";
  const std::vector<storage::Member>& members = source.assignment.members;
  const std::vector<storage::Member> seeding_nodes = storage::ListSeedingNodes(members, origin);
  std::vector<std::pair<std::string, uint64_t>> slice_masks;
  // Any node may come to hold a slice of the branch.
  for (const auto& [name, node] : store.GetNodes()) {
    const storage::NodeStatus* const status = nodes.FindStorageStatus(name);
    if (node.role != control::NodeRole::kStorage || !nodes.IsUp(name)) continue;
    const bool takes_part = FindMember(seeding_nodes, name) != nullptr;
    const uint16_t version = nodes.GetChannels().GetChannel(node.address)->GetPeerVersion();
    if (version != 0 && version < storage::kBranchingPeerVersion)
      return fmt::format("storage node {} runs an earlier release", name);
    if (takes_part && status != nullptr && HasPageFiles(*status))
      return fmt::format("storage node {} is converting its page files", name);
    if (version != 0 &&
        (FindMember(members, name) == nullptr || std::ranges::count(states, name, &CopyState::node_name) > 0))
      slice_masks.emplace_back(name, UINT64_MAX);
  }
  if (storage::HasSeedingQuorums(members, origin, slice_masks)) return "";
  return fmt::format("fewer than {} copies of the source are complete and answer", storage::kWriteQuorum);
}

}  // namespace

absl::StatusOr<archive::Position> FindVolumeEnd(NodeRegistry& nodes, const DatabaseRecord& source) {
  std::vector<CopyState> states;
  TUSKER_ASSIGN_OR_RETURN(const CopyState state, WaitForCurrentCopy(nodes, source, states));
  return archive::GetPosition(state.log.history, state.commit_point);
}

absl::StatusOr<archive::Position> ReadVolumeEnd(NodeRegistry& nodes, const DatabaseRecord& source) {
  const std::vector<CopyState> states =
      InspectCopies(nodes, source.ListAllMembers(), source.assignment.database_id);
  const std::optional<LogPosition> required = FindHighestLogEnd(states, source.assignment.max_rollback_nodes);
  if (!required.has_value()) return absl::UnavailableError("too few of its storage nodes answer");
  const CopyState* const state = FindCommittedCopy(states, *required);
  if (state == nullptr) return absl::FailedPreconditionError("its storage nodes do not know the last commit");
  return archive::GetPosition(state->log.history, state->commit_point);
}

archive::Position ReadHighestCommitPoint(NodeRegistry& nodes, const DatabaseRecord& source) {
  archive::Position position;
  for (const CopyState& state : InspectCopies(nodes, source.ListAllMembers(), source.assignment.database_id))
    position = std::max(position, archive::GetPosition(state.log.history, state.commit_point));
  return position;
}

std::optional<storage::EpochStart> ReadLastOpening(NodeRegistry& nodes, const DatabaseRecord& source) {
  const std::vector<storage::Member> members = source.ListAllMembers();
  const std::vector<CopyState> states = InspectCopies(nodes, members, source.assignment.database_id);
  if (!IntersectsEveryWriteQuorum(states, members)) return std::nullopt;
  const storage::History& history = std::ranges::max_element(states, {}, [](const CopyState& state) {
                                      return state.log.GetLastEpoch();
                                    })->log.history;
  return history.empty() ? storage::EpochStart() : history.back();
}

Abandonment FindAbandonment(NodeRegistry& nodes, const DatabaseRecord& source,
                            const archive::Position& position) {
  if (source.recovery_history.has_value() && archive::IsAbandoned(position, *source.recovery_history))
    return Abandonment::kCertain;
  const std::vector<storage::Member> members = source.ListAllMembers();
  const std::vector<CopyState> states = InspectCopies(nodes, members, source.assignment.database_id);
  if (std::ranges::any_of(
          states, [&](const CopyState& state) { return archive::IsAbandoned(position, state.log.history); }))
    return Abandonment::kCertain;
  return source.IsRecoveryOutcomeUnknown() && !IntersectsEveryWriteQuorum(states, members)
             ? Abandonment::kUnknown
             : Abandonment::kNone;
}

size_t CountPossibleCopies(const StateStore& store, NodeRegistry& nodes, const DatabaseRecord& source) {
  const storage::InspectRequest request{source.assignment.database_id};
  return std::ranges::count_if(source.ListAllMembers(), [&](const storage::Member& member) {
    if (store.FindNode(member.name) == nullptr) return false;
    if (!nodes.IsUp(member.name)) return true;
    const auto state = nodes.GetChannels().Call(member.address, request, kCallTimeoutNs);
    return !state.ok() || state->node_name != member.name || state->exists;
  });
}

absl::StatusOr<SeedPlan> PlanClone(const StateStore& store, NodeRegistry& nodes, const DatabaseRecord& source,
                                   bool prefers_branch) {
  std::vector<CopyState> states;
  TUSKER_ASSIGN_OR_RETURN(const CopyState state, WaitForCurrentCopy(nodes, source, states));
  storage::SeedOrigin origin{source.assignment.database_id, state.identity.lineage_id,
                             storage::FindRedoVersion(state.log.history), state.commit_point,
                             source.ListAllMembers()};
  origin.history = state.log.history;
  SeedPlan plan{source.assignment, origin,
                FetchStoredBytes(nodes, *FindMember(origin.members, state.node_name), origin.volume_id)};
  if (!prefers_branch) return plan;
  origin.is_branch = true;
  if (state.log.HasValidSliceMap() && state.log.slice_map->is_serving) {
    origin.slice_map = RemoveMoves(*state.log.slice_map);
    origin.sliced_bytes = plan.estimated_bytes;
  }
  plan.branch_obstacle = FindBranchObstacle(store, nodes, source, origin, states);
  if (!plan.branch_obstacle.empty()) return plan;
  plan.origin = std::move(origin);
  plan.branch_root_id = source.GetSharingGroup();
  return plan;
}

}  // namespace tusker::controller
