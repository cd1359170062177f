#include "controller/slice_manager.h"

#include "absl/cleanup/cleanup.h"
#include "common/log.h"
#include "common/status.h"
#include "io/fiber.h"
#include "io/parallel.h"
#include "storage_protocol/frame_codec.h"
#include "storage_protocol/slice_rules.h"
#include "storage_protocol/slice_survey.h"

namespace tusker::controller {
namespace {

constexpr int64_t kCallTimeoutNs = kSecond;
constexpr size_t kMaxFiberCount = 16;
constexpr double kRateSmoothing = 0.3;

// Such a node fetches a slice's pages and counts as complete, but takes no log of page::kImageRedoVersion.
// The log members would then keep that log until their disks are full.
bool LacksImageSupport(NodeRegistry& nodes, const NodeRecord& node) {
  if (!nodes.IsUp(node.name)) return false;
  const uint16_t version = nodes.GetChannels().GetChannel(node.address)->GetPeerVersion();
  return version != 0 && version < storage::kCompressionPeerVersion;
}

}  // namespace

std::set<control::DatabaseId> SliceManager::ListSlicedVolumes() const {
  std::set<control::DatabaseId> ids;
  for (const auto& [name, node] : store_.GetNodes()) {
    if (const storage::NodeStatus* status = nodes_.FindStorageStatus(name))
      ids.insert(status->sliced_volume_ids.begin(), status->sliced_volume_ids.end());
  }
  return ids;
}

void SliceManager::DeletePurgedSlices() {
  for (const auto& [name, node] : store_.GetNodes()) {
    const storage::NodeStatus* const status = nodes_.FindStorageStatus(name);
    if (status == nullptr || !nodes_.IsUp(name)) continue;
    for (const control::DatabaseId id : status->sliced_volume_ids) {
      const auto tombstone = store_.GetTombstones().find(id);
      if (tombstone == store_.GetTombstones().end()) continue;
      const storage::DeleteSlicesRequest request{id, tombstone->second.is_abandoned_creation};
      const auto channel = nodes_.GetChannels().GetChannel(node.address);
      // Only a branch has slices before its first writer.
      if (request.keeps_used_copies && (tombstone->second.branch_root_id == 0 ||
                                        channel->GetPeerVersion() < storage::kBranchingPeerVersion))
        continue;
      channel->StartCall(storage::DeleteSlicesRequest::kType, Encode(request), kCallTimeoutNs,
                         [](const absl::StatusOr<std::string_view>&) {});
    }
  }
}

// An earlier release refuses a log with a slice map, and any node may come to hold or write the volume.
const NodeRecord* SliceManager::FindNodeWithoutSlices() const {
  for (const auto& [name, node] : store_.GetNodes()) {
    const storage::NodeStatus* const status = nodes_.FindStorageStatus(name);
    if (node.role == control::NodeRole::kAgent
            ? node.protocol_version < storage::kSlicingPeerVersion
            : node.role == control::NodeRole::kStorage &&
                  (status == nullptr || !status->supports_slices || LacksImageSupport(nodes_, node)))
      return &node;
  }
  return nullptr;
}

std::vector<storage::SliceCandidate> SliceManager::ListCandidates() const {
  std::vector<storage::SliceCandidate> candidates;
  const std::vector<Candidate> storage_nodes = loads_.ListCandidates();
  for (const Candidate& candidate : storage_nodes) {
    const NodeRecord& node = candidate.node;
    candidates.push_back(
        {.node = {node.name, node.address, GetZoneKey(node.zone)},
         .can_take_copies = CanTakeSlices(candidate, storage_nodes) && !LacksImageSupport(nodes_, node),
         .must_leave = membership_.MustLeave(node.name)});
  }
  return candidates;
}

void SliceManager::AdvanceVolumes() {
  DeletePurgedSlices();
  std::map<control::DatabaseId, bool> may_start_by_id;
  for (const control::DatabaseId id : ListSlicedVolumes()) may_start_by_id[id] = false;
  std::map<control::DatabaseId, std::string> obstacles;
  const absl::Cleanup publish_obstacles = [&] { slicing_obstacles_ = std::move(obstacles); };
  if (options_.min_volume_bytes > 0) {
    const NodeRecord* const unsupported_node = FindNodeWithoutSlices();
    for (const auto& [id, record] : store_.GetDatabases()) {
      if (record.state != DatabaseState::kReady || !store_.IsAudited(id) ||
          loads_.GetDemand(record, StorageLoads::Basis::kLasting).stored_bytes < options_.min_volume_bytes)
        continue;
      if (unsupported_node == nullptr) {
        may_start_by_id[id] = true;
      } else {
        obstacles[id] = fmt::format("node {} has not reported that it supports slices of this release",
                                    unsupported_node->name);
      }
    }
  }
  std::erase_if(progress_, [&](const auto& entry) { return store_.FindDatabase(entry.first) == nullptr; });
  if (may_start_by_id.empty()) return;
  const std::vector<storage::SliceCandidate> candidates = ListCandidates();
  const std::vector<std::pair<control::DatabaseId, bool>> volumes(may_start_by_id.begin(),
                                                                  may_start_by_id.end());
  io::ForEachConcurrently(volumes.size(), kMaxFiberCount, [&](size_t index) {
    const absl::Status status = AdvanceVolume(volumes[index].first, volumes[index].second, candidates);
    if (status.ok()) return;
    LogDebug("slices of {:016x}: {}", volumes[index].first, GetStatusMessage(status));
    obstacles.try_emplace(volumes[index].first, GetStatusMessage(status));
  });
  std::set<control::DatabaseId> serving_ids;
  for (const auto& [id, progress] : progress_) {
    if (progress.is_serving) serving_ids.insert(id);
  }
  loads_.SetSlicedIds(std::move(serving_ids));
}

absl::Status SliceManager::AdvanceVolume(control::DatabaseId id, bool may_start,
                                         const std::vector<storage::SliceCandidate>& candidates) {
  const DatabaseRecord* const record = store_.FindDatabase(id);
  if (record == nullptr || record->state == DatabaseState::kPurging) return absl::OkStatus();
  std::vector<std::string> zones;
  for (const storage::Member& member : record->assignment.members) zones.push_back(GetZoneKey(member.zone));
  const auto survey = SurveyVolume(*record);
  if (!survey.has_value()) return absl::UnavailableError("no log member answers");

  const storage::SliceStatus& status = survey->status;
  storage::ChangeSliceMapRequest request{id, status.slice_map_lsn};
  if (status.map.has_value()) {
    UpdateProgress(id, status);
    // A node in a slice map cannot be removed, so etcd has lost its record. Its slices stay while it is up.
    for (const storage::Member& node : status.map->nodes) {
      if (store_.FindNode(node.name) != nullptr) continue;
      TUSKER_RETURN_IF_ERROR(
          store_.PutNode({node.name, control::NodeRole::kStorage, node.zone, node.address}));
      nodes_.PollStorageNode(node.name);
    }
    const auto is_candidate = [&](const storage::Member& node) {
      return std::ranges::any_of(candidates, [&](const auto& each) { return each.node.name == node.name; });
    };
    if (!std::ranges::all_of(status.map->nodes, is_candidate))
      return absl::UnavailableError("a node has been registered during this round");
    request.map = storage::PlanNextSliceMap(id, status, candidates, zones);
    membership_.SetSlicesChanging(id, request.map != *status.map);
    if (request.map == *status.map) return absl::OkStatus();
  } else {
    const auto has_enough_nodes = [&](const std::string& zone) {
      return std::cmp_greater_equal(std::ranges::count_if(candidates,
                                                          [&](const auto& candidate) {
                                                            return candidate.can_take_copies &&
                                                                   candidate.node.zone == zone;
                                                          }),
                                    kMinSliceNodesPerZone);
    };
    if (!may_start) return absl::OkStatus();
    if (const auto zone = std::ranges::find_if_not(zones, has_enough_nodes); zone != zones.end()) {
      return absl::FailedPreconditionError(fmt::format(
          "zone \"{}\" has fewer than {} storage nodes that are up, not draining, and not low on disk space",
          *zone, kMinSliceNodesPerZone));
    }
    TUSKER_ASSIGN_OR_RETURN(request.map,
                            storage::PlanFirstSliceMap(id, options_.slice_count, zones, candidates));
  }
  return nodes_.GetChannels().Call(survey->member.address, request, kCallTimeoutNs).status();
}

std::optional<storage::SliceSurvey> SliceManager::SurveyVolume(const DatabaseRecord& record) {
  std::vector<storage::Member> members = record.ListAllMembers();
  std::erase_if(members, [&](const storage::Member& member) { return !nodes_.IsUp(member.name); });
  return storage::SurveySlices(nodes_.GetChannels(), members, record.assignment.database_id, kCallTimeoutNs);
}

std::set<std::string> SliceManager::ListHolderNames(control::DatabaseId id) const {
  const auto entry = progress_.find(id);
  if (entry != progress_.end()) return entry->second.node_names;
  // No log member has answered this leader yet. A node that has not answered either may hold slices.
  std::set<std::string> names;
  bool is_sliced = false;
  bool has_any_status = false;
  for (const auto& [name, node] : store_.GetNodes()) {
    if (node.role != control::NodeRole::kStorage) continue;
    const storage::NodeStatus* const status = nodes_.FindStorageStatus(name);
    const bool has_slices = status != nullptr && std::ranges::binary_search(status->sliced_volume_ids, id);
    if (has_slices || status == nullptr) names.insert(name);
    is_sliced = is_sliced || has_slices;
    has_any_status = has_any_status || status != nullptr;
  }
  return is_sliced || (!has_any_status && options_.min_volume_bytes > 0) ? names : std::set<std::string>();
}

int SliceManager::CountIncompleteDatabases(const std::string& node_name) const {
  const storage::NodeStatus* const status = nodes_.FindStorageStatus(node_name);
  const auto is_incomplete = [&](const auto& entry) {
    const Progress& progress = entry.second;
    const auto boot = progress.complete_boot_ids.find(node_name);
    return progress.node_names.contains(node_name) &&
           (status == nullptr || boot == progress.complete_boot_ids.end() || boot->second != status->boot_id);
  };
  return static_cast<int>(std::ranges::count_if(progress_, is_incomplete));
}

absl::Status SliceManager::CheckRemoval(const std::string& node_name) const {
  for (const auto& [id, record] : store_.GetDatabases()) {
    if (!ListHolderNames(id).contains(node_name)) continue;
    return absl::FailedPreconditionError(
        fmt::format("node \"{}\" holds slices of database \"{}\"; drain it first", node_name,
                    record.assignment.database_name));
  }
  return absl::OkStatus();
}

std::string SliceManager::FindErasureObstacle(const std::string& node_name) {
  for (const control::DatabaseId id : ListSlicedVolumes()) {
    const DatabaseRecord* const record = store_.FindDatabase(id);
    if (record == nullptr || record->state == DatabaseState::kPurging) continue;
    std::string obstacle =
        fmt::format("database \"{}\" needs its slices on {} until their other copies are up and complete",
                    record->assignment.database_name, node_name);
    const auto survey = SurveyVolume(*record);
    if (!survey.has_value() || !survey->status.map.has_value()) return obstacle;
    const storage::SliceStatus& status = survey->status;
    for (uint32_t index = 0; index < status.map->slices.size(); ++index) {
      const std::vector<std::string>& names = status.map->slices[index].member_names;
      const auto is_complete = [&](const std::string& name) {
        return storage::IsCopyComplete(status, name, index);
      };
      // A node that is down may have a broken disk, and two such nodes must be replaceable.
      const size_t required_count = is_complete(node_name) ? storage::kMemberCount : storage::kWriteQuorum;
      if (status.map->slices[index].HasHolder(node_name) &&
          std::cmp_less(std::ranges::count_if(names, is_complete), required_count))
        return obstacle;
    }
  }
  return "";
}

void SliceManager::UpdateProgress(control::DatabaseId id, const storage::SliceStatus& status) {
  // The nodes have yet to report under a new map.
  if (status.reports.empty() && progress_.contains(id)) return;
  const storage::SliceMap& map = *status.map;
  Progress progress{
      .is_serving = map.is_serving,
      .slice_count = map.slices.size(),

      .min_copy_count = storage::kMemberCount,
      .unreleased_log_bytes = status.required_lsn == 0
                                  ? 0
                                  : status.commit_point - std::min(status.commit_point, status.required_lsn),
      .time_ns = io::GetMonotonicNs()};
  for (const storage::Member& node : map.nodes) progress.node_names.insert(node.name);
  for (const storage::SliceNodeReport& report : status.reports)
    progress.complete_boot_ids[report.node_name] = report.boot_id;
  const uint64_t slice_bytes = status.stored_bytes / map.slices.size();
  for (uint32_t index = 0; index < map.slices.size(); ++index) {
    const storage::SlicePlacement& slice = map.slices[index];
    const auto count_pending_copy = [&](const std::string& name) {
      const storage::SliceCopyReport copy = storage::FindCopyReport(status, name, index);
      ++progress.pending_copy_count;
      progress.complete_boot_ids.erase(name);
      if (copy.checkpoint_lsn == 0)
        progress.remaining_bytes += slice_bytes - std::min(slice_bytes, copy.fetched_bytes);
    };
    size_t copy_count = 0;
    for (const std::string& name : slice.member_names) {
      if (storage::IsCopyComplete(status, name, index)) {
        ++copy_count;
      } else if (nodes_.IsUp(name)) {
        count_pending_copy(name);
      }
    }
    for (const storage::SliceMove& move : slice.moves) count_pending_copy(move.destination_name);
    progress.pending_copy_count += slice.leaving_names.size();
    progress.min_copy_count = std::min(progress.min_copy_count, copy_count);
  }
  const Progress& previous = progress_[id];
  if (progress.remaining_bytes > 0 && progress.remaining_bytes <= previous.remaining_bytes) {
    const double rate = static_cast<double>(previous.remaining_bytes - progress.remaining_bytes) * kSecond /
                        static_cast<double>(progress.time_ns - previous.time_ns);
    progress.bytes_per_second =
        previous.bytes_per_second == 0 ? rate : std::lerp(previous.bytes_per_second, rate, kRateSmoothing);
  }
  progress_[id] = progress;
}

nlohmann::json SliceManager::DescribeSlices(control::DatabaseId id) const {
  const auto entry = progress_.find(id);
  if (entry == progress_.end()) return nullptr;
  const Progress& progress = entry->second;
  const char* state = progress.min_copy_count == storage::kMemberCount ? "current" : "degraded";
  if (progress.pending_copy_count > 0) state = "copying";
  if (!progress.is_serving) state = "slicing";
  nlohmann::json description{{"state", state},
                             {"slice_count", progress.slice_count},
                             {"node_count", progress.node_names.size()},
                             {"min_copy_count", progress.min_copy_count},
                             {"pending_copy_count", progress.pending_copy_count},
                             {"remaining_bytes", progress.remaining_bytes},
                             {"bytes_per_second", static_cast<uint64_t>(progress.bytes_per_second)},
                             {"remaining_seconds", nullptr},
                             {"unreleased_log_bytes", progress.unreleased_log_bytes}};
  if (progress.bytes_per_second >= 1)
    description["remaining_seconds"] = static_cast<uint64_t>(
        std::ceil(static_cast<double>(progress.remaining_bytes) / progress.bytes_per_second));
  return description;
}

std::string SliceManager::GetSlicingObstacle(control::DatabaseId id) const {
  const auto entry = slicing_obstacles_.find(id);
  return entry != slicing_obstacles_.end() && !progress_.contains(id) ? entry->second : "";
}

void SliceManager::AddSamples(std::vector<service::Sample>& samples) const {
  for (const auto& [id, progress] : progress_) {
    const DatabaseRecord* const record = store_.FindDatabase(id);
    if (record == nullptr || record->state != DatabaseState::kReady || !progress.is_serving) continue;
    const std::string& name = record->assignment.database_name;
    samples.push_back({"tusker_controller_min_slice_copies",
                       static_cast<double>(progress.min_copy_count),
                       {{"database", name}}});
    samples.push_back({"tusker_controller_unreleased_log_bytes",
                       static_cast<double>(progress.unreleased_log_bytes),
                       {{"database", name}}});
  }
}

}  // namespace tusker::controller
