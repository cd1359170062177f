#include "controller/copy_health.h"

#include <algorithm>

#include "common/units.h"
#include "io/parallel.h"

namespace tusker::controller {
namespace {

constexpr int64_t kStatusTimeoutNs = 500 * kMillisecond;

// One for each member that is up, with the member's name.
std::vector<std::pair<std::string, storage::LaggingCopy>> ListReports(const NodeRegistry& nodes,
                                                                      const control::Assignment& assignment) {
  std::vector<std::pair<std::string, storage::LaggingCopy>> reports;
  for (const storage::Member& member : assignment.members) {
    const storage::NodeStatus* const status = nodes.FindStorageStatus(member.name);
    if (!nodes.IsUp(member.name)) continue;
    reports.emplace_back(member.name, storage::LaggingCopy{.has_writer = true});
    if (status == nullptr) continue;
    const auto copies = std::ranges::equal_range(status->lagging_copies, assignment.database_id, {},
                                                 &storage::LaggingCopy::volume_id);
    if (!copies.empty()) reports.back().second = copies.front();
  }
  return reports;
}

const char* GetStateName(const storage::VolumeStatus& copy, storage::Lsn lag_bytes, bool is_stalled) {
  if (copy.trust == storage::Trust::kEmpty) return "rebuilding";
  // A node of release 0.1.0 does not set `is_lagging`, and a copy that is cut off from the writer cannot.
  const bool is_lagging = copy.is_lagging || copy.is_catching_up || copy.trust != storage::Trust::kTrusted ||
                          ((lag_bytes > 0 || is_stalled) && !copy.has_writer);
  return is_lagging ? "lagging" : "current";
}

}  // namespace

std::vector<std::string> ListCurrentCopies(const NodeRegistry& nodes, const control::Assignment& assignment) {
  const auto reports = ListReports(nodes, assignment);
  const bool has_writer =
      std::ranges::any_of(reports, [](const auto& report) { return report.second.has_writer; });
  std::vector<std::string> names;
  for (const auto& [name, copy] : reports) {
    if (!copy.is_lagging && copy.has_writer == has_writer) names.push_back(name);
  }
  return names;
}

void AddCopyLagSamples(const NodeRegistry& nodes, const control::Assignment& assignment,
                       std::vector<service::Sample>& samples) {
  for (const auto& [node_name, copy] : ListReports(nodes, assignment)) {
    if (!copy.is_lagging) continue;
    samples.push_back({"tusker_controller_copy_lag_bytes",
                       static_cast<double>(copy.lag_bytes),
                       {{"database", assignment.database_name}, {"node", node_name}}});
  }
}

nlohmann::json DescribeCopies(NodeRegistry& nodes, const control::Assignment& assignment, bool is_stalled) {
  const std::vector<storage::Member>& members = assignment.members;
  std::vector<absl::StatusOr<storage::NodeStatus>> replies(members.size());
  storage::Lsn commit_point = 0;
  io::ForEachConcurrently(members.size(), members.size(), [&](size_t index) {
    if (!nodes.IsUp(members[index].name)) return;
    auto& reply = replies[index];
    reply = nodes.GetChannels().Call(members[index].address,
                                     storage::NodeStatusRequest{.volume_ids = {assignment.database_id}},
                                     kStatusTimeoutNs);
    if (!reply.ok()) return;
    reply->volumes.resize(1);  // The default describes a wiped node, on which the copy does not exist yet.
    commit_point = std::max(commit_point, reply->volumes[0].commit_point);
  });

  nlohmann::json copies = nlohmann::json::array();
  for (size_t index = 0; index < members.size(); ++index) {
    nlohmann::json& description = copies.emplace_back(
        nlohmann::json{{"node", members[index].name}, {"state", "down"}, {"lag_bytes", nullptr}});
    if (!replies[index].ok()) continue;
    const storage::VolumeStatus& copy = replies[index]->volumes[0];
    const storage::Lsn lag_bytes = commit_point - std::min(commit_point, copy.flushed_lsn);
    description.update({{"state", GetStateName(copy, lag_bytes, is_stalled)}, {"lag_bytes", lag_bytes}});
  }
  return copies;
}

}  // namespace tusker::controller
