#include "controller/reconciler.h"

#include "common/fault_injection.h"
#include "common/log.h"
#include "common/status.h"
#include "io/fiber.h"
#include "io/parallel.h"

namespace tusker::controller {
namespace {

using control::ComputeFault;
using control::VolumeAccess;

constexpr int64_t kRepairIntervalNs = 500 * kMillisecond;
constexpr int64_t kDestinationProbeTimeoutNs = 500 * kMillisecond;
// A host keeps its databases through a shorter loss of its storage nodes.
constexpr int64_t kSourceProbeTimeoutNs = 1750 * kMillisecond;
constexpr int64_t kPromptPreparationNs = 50 * kMillisecond;
constexpr int64_t kReplyTimeoutNs = kSecond;
constexpr size_t kMaxProbedHostCount = 8;
constexpr size_t kMaxConcurrentFailoverCount = 64;
constexpr int64_t kMinBackoffNs = 500 * kMillisecond;
constexpr int64_t kMaxBackoffNs = 30 * kSecond;

}  // namespace

const DatabaseRecord* Reconciler::FindAffectedRecord(const std::string& host,
                                                     const ComputeFault& fault) const {
  const DatabaseRecord* const record = store_.FindDatabase(fault.database_id);
  const auto backoff = backoffs_.find(fault.database_id);
  const bool is_affected = record != nullptr && record->state == DatabaseState::kReady &&
                           record->host == host && record->assignment.generation == fault.generation &&
                           !record->is_rebuilding && store_.IsAudited(fault.database_id) &&
                           store_.FindTentativeChange(fault.database_id) == nullptr &&
                           (backoff == backoffs_.end() || io::GetMonotonicNs() >= backoff->second.end_ns);
  return is_affected ? record : nullptr;
}

void Reconciler::StartRepairs() {
  const int64_t now_ns = io::GetMonotonicNs();
  std::erase_if(backoffs_, [&](const auto& entry) { return now_ns > entry.second.end_ns + kMaxBackoffNs; });
  for (const auto& [name, node] : store_.GetNodes()) {
    const std::vector<ComputeFault>& faults = nodes_.GetLastHeartbeat(name).faults;
    if (faults.empty() || !nodes_.IsUp(name) || now_ns < next_repair_times_ns_[name]) continue;
    next_repair_times_ns_[name] = io::kNoDeadline;
    io::EventLoop::GetCurrent()->SpawnFiber([this, host = name, faults] {
      RepairHost(host, faults);
      next_repair_times_ns_[host] = io::GetMonotonicNs() + kRepairIntervalNs;
    });
  }
}

// The source's probe lies between two of the destination's, this one and that of PrepareHost. So storage
// nodes that were down for every host, and return meanwhile, do not look like a fault of the source.
void Reconciler::RepairHost(const std::string& host, std::vector<ComputeFault> faults) {
  std::erase_if(faults,
                [&](const ComputeFault& fault) { return FindAffectedRecord(host, fault) == nullptr; });
  if (faults.empty()) return;
  std::vector<control::VolumeProbe> volumes;
  volumes.reserve(faults.size());
  for (const ComputeFault& fault : faults)
    volumes.push_back(control::MakeVolumeProbe(store_.FindDatabase(fault.database_id)->assignment));
  const std::map<std::string, DatabaseIds> destinations = ProbeOtherHosts(host, volumes);
  const auto lacks_destination = [&](const auto& item) {
    return std::ranges::none_of(destinations,
                                [&](const auto& entry) { return entry.second.contains(item.database_id); });
  };
  std::erase_if(faults, lacks_destination);
  std::erase_if(volumes, lacks_destination);

  if (std::ranges::count(faults, ComputeFault::Kind::kNoQuorum, &ComputeFault::kind) > 0) {
    // If the source reaches the nodes, they are slow or full, and would be so for any host.
    const auto reachable_ids = ProbeSource(host, volumes, kSourceProbeTimeoutNs);
    std::erase_if(faults, [&](const ComputeFault& fault) {
      return fault.kind == ComputeFault::Kind::kNoQuorum &&
             (!reachable_ids || reachable_ids->contains(fault.database_id));
    });
  }
  std::ranges::stable_sort(faults, std::greater(), [&](const ComputeFault& fault) {
    return nodes_.GetComputeSummary(fault.database_id).granted_units;
  });
  io::ForEachConcurrently(faults.size(), kMaxConcurrentFailoverCount, [&](size_t index) {
    const absl::Status status = FailOver(host, faults[index], destinations);
    failover_count_ += status.ok();
    if (!status.ok())
      LogDebug("cannot fail over {:016x}: {}", faults[index].database_id, GetStatusMessage(status));
  });
}

std::map<std::string, Reconciler::DatabaseIds> Reconciler::ProbeOtherHosts(
    const std::string& host, const std::vector<control::VolumeProbe>& volumes) {
  std::vector<std::string> names;
  for (const auto& [name, node] : store_.GetNodes()) {
    if (name != host && hosts_.CanTakeDatabases(node) && nodes_.CanReconcile(name)) names.push_back(name);
  }
  // When the storage nodes themselves have failed, every host reports it. Each round asks other hosts.
  const size_t count = std::min(names.size(), kMaxProbedHostCount);
  const size_t offset = std::exchange(probe_offset_, probe_offset_ + count);
  std::vector<std::string> probed_names;
  for (size_t index = 0; index < count; ++index)
    probed_names.push_back(names[(offset + index) % names.size()]);
  for (const control::VolumeProbe& volume : volumes) {
    const DatabaseRecord& record = *store_.FindDatabase(volume.database_id);
    if (nodes_.IsUp(record.standby.host) && std::ranges::count(probed_names, record.standby.host) == 0)
      probed_names.push_back(record.standby.host);
    if (probed_names.size() < 2 * kMaxProbedHostCount && hosts_.CanReturnToSource(record) &&
        nodes_.CanReconcile(record.move_source_host) &&
        std::ranges::count(probed_names, record.move_source_host) == 0)
      probed_names.push_back(record.move_source_host);
  }
  std::map<std::string, DatabaseIds> destinations;
  io::ForEachConcurrently(probed_names.size(), probed_names.size(), [&](size_t index) {
    const std::string& name = probed_names[index];
    if (auto ids = ProbeHost(name, {volumes, VolumeAccess::kOpenable, kDestinationProbeTimeoutNs}))
      destinations[name] = *std::move(ids);
  });
  return destinations;
}

std::optional<Reconciler::DatabaseIds> Reconciler::ProbeHost(const std::string& host,
                                                             const control::ProbeVolumes& request) {
  const auto reply = nodes_.CallAgent(host, request, request.timeout_ns + kReplyTimeoutNs);
  if (!reply.ok()) return std::nullopt;
  return DatabaseIds(reply->database_ids.begin(), reply->database_ids.end());
}

std::optional<Reconciler::DatabaseIds> Reconciler::ProbeSource(
    const std::string& host, const std::vector<control::VolumeProbe>& volumes, int64_t timeout_ns) {
  // An open volume needs any four nodes. An opening can need more, which another host may reach.
  std::array<control::ProbeVolumes, 2> requests = {
      {{{}, VolumeAccess::kReachable, timeout_ns}, {{}, VolumeAccess::kOpenable, timeout_ns}}};
  for (const control::VolumeProbe& volume : volumes)
    requests[nodes_.GetComputeSummary(volume.database_id).address.empty() ? 1 : 0].volumes.push_back(volume);
  std::optional<DatabaseIds> all_ids = DatabaseIds();
  io::ForEachConcurrently(requests.size(), requests.size(), [&](size_t index) {
    if (requests[index].volumes.empty()) return;
    const std::optional<DatabaseIds> ids = ProbeHost(host, requests[index]);
    if (!ids) return all_ids.reset();
    if (all_ids) all_ids->insert(ids->begin(), ids->end());
  });
  return all_ids;
}

absl::Status Reconciler::FailOver(const std::string& host, const ComputeFault& fault,
                                  const std::map<std::string, DatabaseIds>& destinations) {
  const control::DatabaseId id = fault.database_id;
  const auto check_fault_persists = [&] {
    const bool persists =
        FindAffectedRecord(host, fault) != nullptr &&
        std::ranges::count(nodes_.GetLastHeartbeat(host).faults, id, &ComputeFault::database_id) > 0;
    return persists ? absl::OkStatus() : absl::AbortedError("the fault has ended");
  };
  TUSKER_RETURN_IF_ERROR(check_fault_persists());
  const DatabaseRecord current = *store_.FindDatabase(id);
  const control::Assignment& assignment = current.assignment;
  const auto can_open = [&](const std::string& name) {
    return destinations.contains(name) && destinations.at(name).contains(id);
  };
  const int64_t preparation_start_ns = io::GetMonotonicNs();
  std::string new_host = hosts_.ChooseHost(assignment, can_open).value_or("");
  std::optional<HostChooser::PendingPlacement> placement(std::in_place, hosts_, new_host, assignment);
  absl::Status preparation = new_host.empty()
                                 ? absl::UnavailableError("no other host can open its volume")
                                 : mover_.PrepareHost(new_host, assignment, fault.required_units);
  if (!preparation.ok() && new_host != current.move_source_host && can_open(current.move_source_host) &&
      hosts_.CanReturnToSource(current)) {
    new_host = current.move_source_host;
    placement.emplace(hosts_, new_host, assignment);
    preparation = mover_.PrepareHost(new_host, assignment, fault.required_units);
  }
  TUSKER_RETURN_IF_ERROR(preparation);
  // The destination may have waited for the same storage nodes, to which the compute has yet to reconnect.
  if (fault.kind == ComputeFault::Kind::kNoQuorum &&
      io::GetMonotonicNs() - preparation_start_ns > kPromptPreparationNs) {
    const auto reachable_ids =
        ProbeSource(host, {control::MakeVolumeProbe(assignment)}, kDestinationProbeTimeoutNs);
    if (!reachable_ids || reachable_ids->contains(id)) return absl::AbortedError("the fault may have ended");
  }

  const auto change_host = [&](DatabaseRecord& record) {
    TUSKER_RETURN_IF_ERROR(check_fault_persists());
    CountRarePath(fault.kind == ComputeFault::Kind::kNoQuorum ? "controller.failover_for_storage"
                                                              : "controller.failover_for_host_error");
    LogWarning("database {} fails over from {} to {}: {}", assignment.database_name, host, new_host,
               fault.message);
    hosts_.AvoidHost(host);
    if (fault.kind == ComputeFault::Kind::kCannotRun) {
      Backoff& backoff = backoffs_[id];
      backoff.delay_ns = std::clamp(2 * backoff.delay_ns, kMinBackoffNs, kMaxBackoffNs);
      backoff.end_ns = io::GetMonotonicNs() + backoff.delay_ns;
    }
    record.host = new_host;
    record.assignment.generation = fleet_.MakeGeneration(record);
    return absl::OkStatus();
  };
  return fleet_.UpdateDatabase(
      id, change_host,
      {.database_id = id,
       .units = std::max(nodes_.GetComputeSummary(id).granted_units, fault.required_units),
       .id = fault.handover_id});
}

}  // namespace tusker::controller
