#include "storage/slices/slice_monitor.h"

#include "common/fault_injection.h"
#include "storage/slices/slice_context.h"
#include "storage_protocol/slice_rules.h"

namespace tusker::storage {
namespace {

// Of peer_timeout_ns.
constexpr int64_t kPollIntervalDivisor = 4;
// Of redo_memory_bytes.
constexpr int64_t kMaxLagDivisor = 8;

}  // namespace

void SliceMonitor::UpdateCommittedLog() {
  const Lsn end_lsn = stored_.GetPages().GetEndLsn();
  if (end_lsn == committed_.end_lsn) return;
  LogSummary committed = stored_.GetLog().Summarize(end_lsn, /*includes_slice_map=*/false);
  committed.slice_map = committed.slice_map_lsn == committed_.slice_map_lsn
                            ? std::move(committed_.slice_map)
                            : stored_.GetLog().Summarize(end_lsn).slice_map;
  committed_ = std::move(committed);
}

bool SliceMonitor::SleepForPollInterval() {
  return context_.fibers.Sleep(context_.options.peer_timeout_ns / kPollIntervalDivisor) &&
         !stored_.IsDeleted();
}

void SliceMonitor::PollPeriodically() {
  do {
    if (GetSliceCount() > 0) PollNodes();
  } while (SleepForPollInterval());
}

void SliceMonitor::PollNodes() {
  const std::vector<Member>& nodes = committed_.slice_map->nodes;
  absl::erase_if(nodes_, [&](const auto& entry) { return FindMember(nodes, entry.first) == nullptr; });
  const auto request = std::make_shared<const PollSlicesRequest>(
      PollSlicesRequest{stored_.GetId(), stored_.GetRecord().identity.lineage_id, committed_});
  for (const Member& node : nodes) {
    if (std::exchange(nodes_[node.name].is_poll_pending, true)) continue;
    context_.fibers.Start([self = shared_from_this(), node, request] {
      absl::StatusOr<SliceNodeReport> report = self->context_.slice_log_peers.Call(node.address, *request);
      NodeState& state = self->nodes_[node.name];
      state.epoch = request->committed.GetLastEpoch();
      state.is_poll_pending = state.has_lagging_copy = false;
      state.report.reset();
      if (!report.ok() || report->node_name != node.name) return;
      self->UpdateLag(state, *report, request->committed.end_lsn);
      state.report = *std::move(report);
    });
  }
}

void SliceMonitor::UpdateLag(NodeState& state, const SliceNodeReport& report, Lsn committed_lsn) const {
  const StorageNodeOptions& options = context_.options;
  const int64_t now_ns = context_.fibers.GetNowNs();
  Lsn lsn_sum = 0;
  state.lagging_lsn = committed_lsn;
  for (const SliceCopyReport& copy : report.copies) {
    state.lagging_lsn = std::min(state.lagging_lsn, copy.applied_lsn);
    if (copy.held_lsn != 0) state.has_lagging_copy = true;  // The node applies the timeout to those.
    if (copy.applied_lsn + options.redo_memory_bytes / kMaxLagDivisor < committed_lsn)
      lsn_sum += copy.applied_lsn;
  }
  if (std::exchange(state.lagging_lsn_sum, lsn_sum) != lsn_sum) state.progress_time_ns = now_ns;
  if (lsn_sum != 0 && now_ns - state.progress_time_ns < kSliceProgressTimeoutFactor * options.peer_timeout_ns)
    state.has_lagging_copy = true;
}

void SliceMonitor::ReleasePeriodically() {
  while (SleepForPollInterval()) {
    const SliceStatus status = GetStatus();
    if (!status.map.has_value()) continue;
    if (const std::optional<uint64_t> stored_bytes = SumStoredBytes(status))
      stored_.SetSlicedBytes(*stored_bytes);
    const bool is_premature = IsMutationEnabled("delete_whole_pages_early") && stored_.HasWholePages();
    Lsn release_point = is_premature ? status.commit_point : FindReleasePoint(status);
    for (const SliceNodeReport& report : status.reports) {
      for (const SliceCopyReport& copy : report.copies) {
        if (copy.held_lsn != 0 && copy.held_lsn >= status.required_lsn)
          release_point = std::min(release_point, copy.held_lsn);
      }
    }
    if (release_point != 0) stored_.ReleaseLog(release_point);
    if (status.map->is_serving || is_premature) stored_.DeleteWholePagesIfReleased();
  }
}

SliceStatus SliceMonitor::GetStatus() {
  UpdateCommittedLog();
  SliceStatus status{committed_.slice_map, committed_.slice_map_lsn, committed_.end_lsn,
                     stored_.GetRequiredLsn(), stored_.HasWholePages()};
  for (const auto& [name, node] : nodes_) {
    // Under another map, the node may have deleted a copy since. Another epoch may have abandoned its
    // checkpoint.
    if (node.report.has_value() && node.report->slice_map_lsn == status.slice_map_lsn &&
        node.epoch == committed_.GetLastEpoch())
      status.reports.push_back(*node.report);
  }
  return status;
}

std::optional<Lsn> SliceMonitor::FindLaggingLsn() const {
  std::optional<Lsn> lsn;
  for (const auto& [name, node] : nodes_) {
    if (node.has_lagging_copy) lsn = std::min(node.lagging_lsn, lsn.value_or(node.lagging_lsn));
  }
  return lsn;
}

size_t SliceMonitor::GetSliceCount() {
  UpdateCommittedLog();
  return committed_.slice_map.has_value() ? committed_.slice_map->slices.size() : 0;
}

// Each log member prefers another copy, in its own zone. So the copies cache different pages, and a read that
// the writer repeats on another member reaches another copy.
std::vector<std::string> SliceMonitor::ListCopyAddresses(uint32_t slice_index) const {
  std::vector<Member> holders = committed_.slice_map->ListHolders(slice_index);
  const std::vector<Member>& members = committed_.configuration.members;
  const auto own_index = std::ranges::find(members, context_.options.name, &Member::name) - members.begin();
  std::rotate(holders.begin(), holders.begin() + own_index % int{kMemberCount},
              holders.begin() + kMemberCount);
  std::stable_partition(holders.begin(), holders.end(), [&](const Member& holder) {
    const auto node = nodes_.find(holder.name);
    return node != nodes_.end() && node->second.report.has_value();
  });
  std::vector<std::string> addresses(holders.size());
  std::ranges::transform(holders, addresses.begin(), &Member::address);
  return addresses;
}

void SliceMonitor::RecordFailure(const std::string& address) {
  for (const Member& node : committed_.slice_map->nodes) {
    if (node.address == address) nodes_[node.name].report.reset();
  }
}

}  // namespace tusker::storage
