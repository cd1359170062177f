#include "tests/simulation/slice_controller.h"

#include <fmt/format.h>

#include "io/fiber.h"
#include "storage_protocol/slice_rules.h"
#include "storage_protocol/slice_survey.h"
#include "tests/simulation/report.h"

namespace tusker::simulation {
namespace {

constexpr int64_t kRoundIntervalNs = 30 * kMillisecond;

}  // namespace

SliceController::SliceController(Cluster& cluster, size_t slice_count, std::string node_names)
    : cluster_(cluster), slice_count_(slice_count), node_names_(std::move(node_names)) {
  cluster.RunAsAdministrator([this](const io::Environment& environment, rpc::ChannelPool&) {
    environment.loop.SpawnFiber([this, environment] {
      rpc::ChannelPool channels(environment, cluster_.MakeWriterOptions(0).cluster_key);
      for (;; io::SleepFor(kRoundIntervalNs)) RunRound(channels);
    });
  });
}

void SliceController::SetMustLeave(char name, bool must_leave) {
  leaving_names_.erase(name);
  if (must_leave) leaving_names_.insert(name);
}

std::vector<storage::SliceCandidate> SliceController::ListCandidates() const {
  std::vector<storage::SliceCandidate> candidates;
  for (const Node& node : cluster_.GetNodes()) {
    if (node_names_.empty() || node_names_.find(node.member.name) != std::string::npos)
      candidates.push_back({.node = node.member,
                            .can_take_copies = true,
                            .must_leave = leaving_names_.contains(node.member.name[0])});
  }
  return candidates;
}

void SliceController::RunRound(rpc::ChannelPool& channels) {
  std::vector<storage::Member> members;
  for (const Node& node : cluster_.GetNodes()) {
    const std::optional<storage::VolumeStatus> copy = Cluster::GetStatus(node);
    if (!copy.has_value()) continue;
    members.push_back(node.member);
    max_commit_point_ = std::max(max_commit_point_, copy->commit_point);
  }
  std::map<char, Boot> boots = boots_;
  for (const Node& node : cluster_.GetNodes()) {
    if (Boot& boot = boots[node.member.name[0]]; boot.boot_count != node.boot_count)
      boot = {node.boot_count, max_commit_point_};
  }
  const auto survey = storage::SurveySlices(channels, members, kVolumeId, kRoundIntervalNs);
  if (!survey.has_value() || survey->status.slice_map_lsn < status_.slice_map_lsn) return;
  if (survey->status.slice_map_lsn > status_.slice_map_lsn) {
    --allowed_change_count_;
    for (const storage::SlicePlacement& slice : survey->status.map->slices)
      Trace("a slice of the map at LSN {} is on {}", survey->status.slice_map_lsn,
            fmt::join(slice.ListHolderNames(), ""));
  }
  status_ = survey->status;
  boots_ = std::move(boots);
  if (!HasAllowedChanges()) return;
  const std::vector<std::string> zones{"zone-0", "zone-0", "zone-1", "zone-1", "zone-2", "zone-2"};
  const absl::StatusOr<storage::SliceMap> map =
      status_.map.has_value() ? storage::PlanNextSliceMap(kVolumeId, status_, ListCandidates())
                              : storage::PlanFirstSliceMap(kVolumeId, slice_count_, zones, ListCandidates());
  if (!map.ok() || *map == status_.map) return;
  const storage::ChangeSliceMapRequest request{kVolumeId, status_.slice_map_lsn, *map};
  channels.Call(survey->member.address, request, kRoundIntervalNs).IgnoreError();
}

bool SliceController::AreCopiesRebuilt(const Node& node) const {
  if (!status_.map.has_value()) return true;
  const auto boot = boots_.find(node.member.name[0]);
  const auto report =
      std::ranges::find(status_.reports, node.member.name, &storage::SliceNodeReport::node_name);
  const bool is_report_current =
      node.server != nullptr && boot != boots_.end() && boot->second.boot_count == node.boot_count &&
      report != status_.reports.end() && report->boot_id == node.server->GetStatus({}).boot_id;
  for (uint32_t index = 0; index < slice_count_; ++index) {
    if (status_.map->slices[index].HasHolder(node.member.name) &&
        (!is_report_current || storage::FindCopyReport(status_, node.member.name, index).checkpoint_lsn <
                                   std::max<page::Lsn>(1, boot->second.commit_point)))
      return false;
  }
  return true;
}

bool SliceController::IsSettled() const {
  const auto has_only_members = [](const storage::SlicePlacement& slice) {
    return slice.moves.empty() && slice.leaving_names.empty();
  };
  return status_.map.has_value() && status_.map->is_serving &&
         std::ranges::all_of(status_.map->slices, has_only_members) &&
         std::ranges::all_of(
             status_.map->nodes,
             [&](const storage::Member& node) { return AreCopiesRebuilt(cluster_.GetNode(node)); }) &&
         storage::PlanNextSliceMap(kVolumeId, status_, ListCandidates()) == status_.map;
}

}  // namespace tusker::simulation
