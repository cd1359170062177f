#include "tests/simulation/fault_injector.h"

#include <algorithm>

#include "common/fault_injection.h"
#include "tests/simulation/report.h"

namespace tusker::simulation {
namespace {

constexpr int kMaxDamagedCount = 3;
constexpr int kMaxRollbackCount = 2;
constexpr size_t kMaxNodeCount = 14;
constexpr int64_t kReconcileIntervalNs = 10 * kMillisecond;

bool HoldsData(const Node& node) {
  if (node.server == nullptr) return false;
  const storage::NodeStatus status = node.server->GetStatus({});
  return status.trusted_volume_count > 0 || !status.sliced_volume_ids.empty();
}

}  // namespace

FaultInjector::FaultInjector(Cluster& cluster, std::vector<ControlPlane*> control_planes,
                             SliceController* slices)
    : cluster_(cluster),
      control_planes_(std::move(control_planes)),
      slices_(slices),
      target_(control_planes_.front()),
      generator_(cluster.GetGenerator()),
      max_fault_duration_ns_(generator_.DrawFrom({20, 150, 600}) * kMillisecond) {
  const std::pair<const char*, Fault> all_faults[] = {
      {"fault.crash_nodes", &FaultInjector::CrashNodes},
      {"fault.pause_nodes", &FaultInjector::PauseNodes},
      {"fault.pause_writer", &FaultInjector::PauseWriter},
      {"fault.crash_writer", &FaultInjector::CrashWriter},
      {"fault.start_competing_writer", &FaultInjector::StartCompetingWriter},
      {"fault.leave_divergent_tails", &FaultInjector::LeaveDivergentTails},
      {"fault.return_nodes_to_old_writer", &FaultInjector::ReturnNodesToOldWriter},
      {"fault.partition_hosts", &FaultInjector::PartitionHosts},
      {"fault.block_links", &FaultInjector::BlockLinks},
      {"fault.delay_host", &FaultInjector::DelayHost},
      {"fault.reset_connections", &FaultInjector::ResetConnections},
      {"fault.slow_disk", &FaultInjector::SlowDisk},
      {"fault.fill_disks", &FaultInjector::FillDisks},
      {"fault.fail_sync", &FaultInjector::FailSync},
      {"fault.wipe_disk", &FaultInjector::WipeDisk},
      {"fault.roll_back_disks", &FaultInjector::RollBackDisks},
      {"fault.flip_journal_bit", &FaultInjector::FlipJournalBit},
      {"fault.flip_page_bits", &FaultInjector::FlipPageBits},
      {"fault.flip_retained_log_bit", &FaultInjector::FlipRetainedLogBit},
      {"fault.change_members", &FaultInjector::ChangeMembers},
      {"fault.destroy_three_nodes", &FaultInjector::DestroyThreeNodes},
      {"fault.suspend_workload", &FaultInjector::SuspendWorkload}};
  // A run that leaves most kinds out reaches deep combinations of the rest.
  while (faults_.empty()) {
    for (const auto& fault : all_faults)
      faults_.insert(faults_.end(), generator_.DrawFrom({0, 0, 0, 1, 1, 4}), fault);
  }
  if (slices_ != nullptr) {
    faults_.insert(faults_.end(), generator_.DrawFrom({0, 1, 4}),
                   {"fault.drain_slices", &FaultInjector::DrainSlices});
    faults_.insert(faults_.end(), generator_.DrawFrom({0, 0, 1}),
                   {"fault.flip_slice_record_bit", &FaultInjector::FlipSliceRecordBit});
  }
  for (Node& node : cluster.GetNodes()) GetDamage(node).snapshot = node.disk.TakeSnapshot();
}

void FaultInjector::InjectFault() {
  target_ = control_planes_[generator_.DrawIndex(control_planes_.size())];
  UpdateDamage();
  TakeSnapshot(DrawNode());
  const auto& [name, fault] = faults_[generator_.DrawIndex(faults_.size())];
  CountRarePath(name);
  (this->*fault)();
}

void FaultInjector::RunFor(int64_t duration_ns, bool stops_at_event) {
  Scheduler& scheduler = cluster_.GetScheduler();
  const int64_t end_ns = scheduler.GetNowNs() + duration_ns;
  const int64_t event_count =
      stops_at_event ? GetTotalRarePathCount() + generator_.DrawLogarithmic(1, 8) : INT64_MAX;
  while (scheduler.GetNowNs() < end_ns) {
    int64_t next_ns = std::min(end_ns, scheduler.GetNowNs() + kReconcileIntervalNs);
    if (!fault_ends_.empty()) next_ns = std::min(next_ns, fault_ends_.begin()->first);
    if (scheduler.RunUntil([&] { return GetTotalRarePathCount() >= event_count; },
                           next_ns - scheduler.GetNowNs()))
      return;
    while (!fault_ends_.empty() && fault_ends_.begin()->first <= scheduler.GetNowNs())
      fault_ends_.extract(fault_ends_.begin()).mapped()();
    for (Node& node : cluster_.GetNodes()) {
      if (node.has_failed) CrashAndRestart(node, CrashKind::kProcess, DrawDurationNs());
    }
    for (ControlPlane* control_plane : control_planes_) control_plane->Reconcile();
  }
}

void FaultInjector::EndAllFaults() {
  Trace("ending all faults");
  for (Node& node : cluster_.GetNodes()) {
    node.disk.SetSyncFailure(false);
    // A process that has seen a disk error may not have stopped yet.
    if (node.has_failed || node.disk.GetFailedSyncCount() > node.failed_sync_count_at_crash)
      CrashAndRestart(node, CrashKind::kProcess, 0);
  }
  for (Node& node : cluster_.GetNodes()) {
    // A node without data takes none until it has the keys of its peers.
    if (!cluster_.GetOptions().data_keys_by_boot.empty() && node.HasFirstKeys() && !HoldsData(node))
      CrashAndRestart(node, CrashKind::kProcess, 0);
  }
  while (!fault_ends_.empty()) fault_ends_.extract(fault_ends_.begin()).mapped()();
}

bool FaultInjector::IsRepaired(const Node& node) const {
  bool has_copy = false;
  for (const ControlPlane* control_plane : control_planes_) {
    const std::optional<storage::VolumeStatus> status = control_plane->GetStatus(node);
    const std::string names = control_plane->GetMemberNames() + control_plane->GetNextMemberNames();
    if (!status.has_value() && names.find(node.member.name) == std::string::npos) continue;
    if (!status.has_value() || status->trust != storage::Trust::kTrusted) return false;
    has_copy = true;
  }
  return slices_ != nullptr ? node.server != nullptr && slices_->AreCopiesRebuilt(node) : has_copy;
}

void FaultInjector::UpdateDamage() {
  for (const Node& node : cluster_.GetNodes()) {
    Damage& damage = GetDamage(node);
    if (damage.repair_boot_count == 0 || node.boot_count < damage.repair_boot_count || !IsRepaired(node))
      continue;
    damage.repair_boot_count = 0;
    damage.may_be_old = false;
  }
}

int FaultInjector::CountPossibleRollbacks(const ControlPlane& control_plane) {
  UpdateDamage();
  int count = 0;
  for (const Node& node : cluster_.GetNodes()) {
    const std::optional<storage::VolumeStatus> status = control_plane.GetStatus(node);
    count +=
        GetDamage(node).may_be_old && status.has_value() && status->trust != storage::Trust::kEmpty ? 1 : 0;
  }
  return count;
}

bool FaultInjector::CanDamage(Node& node, bool may_be_old) {
  int damaged_count = 1;
  int rollback_count = may_be_old ? 1 : 0;
  for (const auto& [name, damage] : damage_) {
    if (name == node.member.name[0]) continue;
    damaged_count += damage.IsDamaged() ? 1 : 0;
    rollback_count += damage.may_be_old ? 1 : 0;
  }
  return damaged_count <= kMaxDamagedCount && rollback_count <= kMaxRollbackCount;
}

Node& FaultInjector::DrawNode() {
  std::string names = target_->GetMemberNames() + target_->GetNextMemberNames();
  for (const Node& node : cluster_.GetNodes()) {
    if (slices_ != nullptr && !GetDamage(node).is_lost) names += node.member.name;
  }
  return cluster_.GetNode(names[generator_.DrawIndex(names.size())]);
}

std::vector<Node*> FaultInjector::DrawNodes() {
  return DrawNodes(generator_.DrawFrom({1, 1, 1, 2, 2, 3, 4, 6}));
}

std::vector<Node*> FaultInjector::DrawNodes(size_t count) {
  std::vector<Node*> nodes;
  while (nodes.size() < count) {
    Node* const node = &DrawNode();
    if (std::find(nodes.begin(), nodes.end(), node) == nodes.end()) nodes.push_back(node);
  }
  return nodes;
}

HostId FaultInjector::DrawHost() { return generator_.DrawOneIn(2) ? DrawWriter().host : DrawNode().host; }

Writer& FaultInjector::DrawWriter() {
  std::vector<Writer*> writers;
  for (Writer& writer : cluster_.GetWriters()) {
    if (!writer.process.HasCrashed() && writer.options.volume_id == target_->GetWriter().options.volume_id)
      writers.push_back(&writer);
  }
  return writers.empty() ? target_->GetWriter() : *writers[generator_.DrawIndex(writers.size())];
}

int64_t FaultInjector::DrawDurationNs() {
  return generator_.DrawLogarithmic(max_fault_duration_ns_ / 32, max_fault_duration_ns_);
}

void FaultInjector::ScheduleEnd(int64_t delay_ns, io::Task end) {
  fault_ends_.emplace(cluster_.GetScheduler().GetNowNs() + delay_ns, std::move(end));
}

void FaultInjector::CrashAndRestart(Node& node, CrashKind kind, int64_t delay_ns) {
  cluster_.CrashNode(node, kind);
  ScheduleEnd(delay_ns, [this, &node] {
    if (!GetDamage(node).is_lost) cluster_.StartNode(node);
  });
}

void FaultInjector::Block(const std::vector<std::pair<HostId, HostId>>& links) {
  for (const auto& [source, target] : links) {
    Trace("blocking host {} -> host {}", source, target);
    cluster_.GetNetwork().SetBlocked(source, target, true);
  }
  ScheduleEnd(DrawDurationNs(), [this, links] {
    Trace("unblocking {} links", links.size());
    for (const auto& [source, target] : links) cluster_.GetNetwork().SetBlocked(source, target, false);
  });
}

void FaultInjector::RestrictWriter(const Writer& writer, const std::vector<Node*>& reachable_nodes) {
  std::string names;
  for (const Node* node : reachable_nodes) names += node->member.name;
  Trace("writer {} reaches \"{}\"", writer.index, names);
  for (const Node& node : cluster_.GetNodes())
    cluster_.GetNetwork().SetBlocked(writer.host, node.host,
                                     names.find(node.member.name) == std::string::npos);
}

void FaultInjector::ScheduleUnblocking(std::vector<HostId> hosts) {
  ScheduleEnd(GetStepTimeoutNs(), [this, hosts = std::move(hosts)] {
    for (const HostId host : hosts) {
      for (const Node& node : cluster_.GetNodes()) cluster_.GetNetwork().SetBlocked(host, node.host, false);
    }
  });
}

// Long enough for an opening.
int64_t FaultInjector::GetStepTimeoutNs() const {
  return 2 * cluster_.GetOptions().writer.lease_ns + 20 * kMillisecond;
}

void FaultInjector::WaitForAcknowledgement() {
  const CommitHistory& history = target_->GetWorkload().GetHistory();
  const CommitId first_new_commit = history.GetNextId();
  cluster_.GetScheduler().RunUntil([&] { return history.GetAcknowledged() >= first_new_commit; },
                                   GetStepTimeoutNs());
}

void FaultInjector::TakeSnapshot(Node& node) {
  if (!GetDamage(node).IsDamaged()) GetDamage(node).snapshot = node.disk.TakeSnapshot();
}

void FaultInjector::CrashNodes() {
  const CrashKind kind = generator_.DrawOneIn(3) ? CrashKind::kProcess : CrashKind::kPowerLoss;
  for (Node* node : DrawNodes()) CrashAndRestart(*node, kind, DrawDurationNs());
  if (generator_.DrawOneIn(4)) cluster_.CrashWriter(target_->GetWriter());
}

void FaultInjector::PauseNodes() {
  for (Node* node : DrawNodes()) {
    if (node->process == nullptr) continue;
    Trace("pausing node {}", node->member.name);
    node->process->SetPaused(true);
    ScheduleEnd(DrawDurationNs(), [process = node->process] { process->SetPaused(false); });
  }
}

void FaultInjector::PauseWriter() {
  Process& process = DrawWriter().process;
  Trace("pausing {}", process.GetName());
  process.SetPaused(true);
  ScheduleEnd(DrawDurationNs(), [&process] { process.SetPaused(false); });
  if (generator_.DrawOneIn(2)) target_->FailOver();
}

void FaultInjector::CrashWriter() {
  Writer& writer = DrawWriter();
  if (generator_.DrawOneIn(2)) return target_->RestartWriter(writer);
  cluster_.CrashWriter(writer);
  target_->Reconcile();
}

// The old writer is cut off from some nodes, so that it does not learn of its successor at once.
void FaultInjector::StartCompetingWriter() {
  const HostId old_host = target_->GetWriter().host;
  target_->FailOver();
  std::vector<std::pair<HostId, HostId>> links;
  const std::vector<Node*> old_side = DrawNodes();
  for (Node& node : cluster_.GetNodes()) {
    const bool is_on_old_side = std::find(old_side.begin(), old_side.end(), &node) != old_side.end();
    const HostId host = is_on_old_side ? target_->GetWriter().host : old_host;
    links.insert(links.end(), {{host, node.host}, {node.host, host}});
  }
  if (!generator_.DrawOneIn(4)) Block(links);
}

// Writers follow each other quickly. Each opens on one set of nodes, writes to another, and ends when it has
// just opened or acknowledged. Disks may go back to how they were before it.
void FaultInjector::LeaveDivergentTails() {
  SimulatedNetwork& network = cluster_.GetNetwork();
  const CommitHistory& history = target_->GetWorkload().GetHistory();

  std::vector<HostId> hosts;
  for (int64_t count = generator_.DrawUniform(1, 4); count > 0; --count) {
    Writer& writer = target_->GetWriter();
    hosts.push_back(writer.host);
    UpdateDamage();
    const std::vector<Node*> rolled_back_nodes = DrawNodes(generator_.DrawFrom({0, 0, 1, 2}));
    for (Node* node : rolled_back_nodes) TakeSnapshot(*node);
    if (!history.HasOpened(writer)) {
      RestrictWriter(writer, DrawNodes(generator_.DrawFrom({3, 4, 4, 4})));
      cluster_.GetScheduler().RunUntil([&] { return history.HasOpened(writer); }, GetStepTimeoutNs());
    }
    if (!generator_.DrawOneIn(4)) {
      RestrictWriter(writer, DrawNodes(generator_.DrawFrom({1, 2, 3, 4, 4})));
      WaitForAcknowledgement();
    }
    if (!generator_.DrawOneIn(3)) cluster_.CrashWriter(writer);
    for (const Node& node : cluster_.GetNodes()) network.ResetConnections(writer.host, node.host);
    for (Node* node : rolled_back_nodes) RestoreSnapshot(*node);
    generator_.DrawOneIn(4) ? target_->RestartWriter(writer) : target_->FailOver();
    for (Node* node : rolled_back_nodes) cluster_.StartNode(*node);
  }
  hosts.push_back(target_->GetWriter().host);
  RestrictWriter(target_->GetWriter(), DrawNodes(storage::kWriteQuorum));
  ScheduleUnblocking(std::move(hosts));
}

// A successor fences some nodes. One or two of those forget their promises and go back to the old writer.
void FaultInjector::ReturnNodesToOldWriter() {
  Scheduler& scheduler = cluster_.GetScheduler();
  Writer& old_writer = target_->GetWriter();
  const std::vector<Node*> nodes = DrawNodes(storage::kMemberCount);
  const auto new_side_end = nodes.begin() + generator_.DrawUniform(3, 4);
  const std::vector<Node*> returning_nodes(nodes.begin(),
                                           nodes.begin() + generator_.DrawUniform(1, kMaxRollbackCount));
  std::vector<Node*> old_side(new_side_end, nodes.end());
  RestrictWriter(old_writer, old_side);
  for (Node* node : returning_nodes) TakeSnapshot(*node);
  // Otherwise the fenced nodes would tell the old writer.
  for (auto node = nodes.begin(); node != new_side_end; ++node)
    cluster_.GetNetwork().ResetConnections(old_writer.host, (*node)->host);
  target_->FailOver();
  Writer& new_writer = target_->GetWriter();
  RestrictWriter(new_writer, {nodes.begin(), new_side_end});
  scheduler.RunFor(generator_.DrawLogarithmic(2 * kMillisecond, GetStepTimeoutNs()));

  RestrictWriter(new_writer, {});
  for (Node* node : returning_nodes) {
    RestoreSnapshot(*node);
    cluster_.StartNode(*node);
    old_side.push_back(node);
  }
  RestrictWriter(old_writer, old_side);
  WaitForAcknowledgement();
  if (generator_.DrawOneIn(2)) cluster_.CrashWriter(old_writer);
  RestrictWriter(new_writer, DrawNodes());
  ScheduleUnblocking({old_writer.host, new_writer.host});
}

void FaultInjector::PartitionHosts() {
  std::vector<HostId> side;
  for (const Node* node : DrawNodes()) side.push_back(node->host);
  if (generator_.DrawOneIn(2)) side.push_back(DrawWriter().host);
  const int64_t directions = generator_.DrawUniform(1, 3);
  std::vector<std::pair<HostId, HostId>> links;
  for (HostId other = 0; other < cluster_.GetNetwork().GetHostCount(); ++other) {
    if (std::find(side.begin(), side.end(), other) != side.end()) continue;
    for (const HostId host : side) {
      if ((directions & 1) != 0) links.emplace_back(host, other);
      if ((directions & 2) != 0) links.emplace_back(other, host);
    }
  }
  Block(links);
}

void FaultInjector::BlockLinks() {
  const HostId host = DrawHost();
  const bool blocks_output = generator_.DrawOneIn(2);
  std::vector<std::pair<HostId, HostId>> links;
  for (const Node* node : DrawNodes())
    links.push_back(blocks_output ? std::pair(host, node->host) : std::pair(node->host, host));
  Block(links);
}

void FaultInjector::DelayHost() {
  const HostId host = DrawHost();
  Trace("delaying host {}", host);
  cluster_.GetNetwork().SetExtraDelay(host, generator_.DrawLogarithmic(kMillisecond, 128 * kMillisecond));
  ScheduleEnd(DrawDurationNs(), [this, host] { cluster_.GetNetwork().SetExtraDelay(host, 0); });
}

void FaultInjector::ResetConnections() {
  const HostId host = DrawHost();
  for (const Node* node : DrawNodes()) cluster_.GetNetwork().ResetConnections(host, node->host);
}

void FaultInjector::SlowDisk() {
  Node& node = DrawNode();
  Trace("slowing the disk of node {}", node.member.name);
  node.disk.SetMaxLatency(generator_.DrawLogarithmic(2 * kMillisecond, 128 * kMillisecond));
  ScheduleEnd(DrawDurationNs(),
              [this, &node] { node.disk.SetMaxLatency(cluster_.GetOptions().max_disk_latency_ns); });
}

void FaultInjector::FillDisks() {
  for (Node* node : DrawNodes()) {
    Trace("filling the disk of node {}", node->member.name);
    node->disk.SetFull(true);
    ScheduleEnd(DrawDurationNs(), [node] { node->disk.SetFull(false); });
  }
}

void FaultInjector::FailSync() {
  for (Node* node : DrawNodes()) node->disk.SetSyncFailure(true);
}

void FaultInjector::WipeDisk() {
  Node& node = DrawNode();
  if (!CanDamage(node, false)) return;
  Trace("wiping node {}", node.member.name);
  CrashAndRestart(node, CrashKind::kPowerLoss, DrawDurationNs());
  node.disk.Wipe();
  Damage& damage = GetDamage(node);
  damage.has_damaged_pages = damage.may_be_old = false;
  damage.repair_boot_count = node.boot_count + 1;
}

void FaultInjector::RestoreSnapshot(Node& node) {
  Damage& damage = GetDamage(node);
  if (!damage.snapshot.has_value() || !CanDamage(node, true)) return;
  Trace("rolling back node {}", node.member.name);
  CrashAndRestart(node, CrashKind::kPowerLoss, DrawDurationNs() / 8);
  node.disk.Restore(*damage.snapshot);
  damage.has_damaged_pages = false;
  damage.may_be_old = true;
  damage.repair_boot_count = node.boot_count + 1;
}

void FaultInjector::RollBackDisks() {
  for (Node* node : DrawNodes(generator_.DrawUniform(1, kMaxRollbackCount))) RestoreSnapshot(*node);
}

// Damage to the final batch cannot be told from a torn write, so it counts as a rollback.
void FaultInjector::FlipJournalBit() {
  Node& node = DrawNode();
  if (!CanDamage(node, true) || !node.disk.FlipRandomBit("/journal/")) return;
  Trace("damaged the journal of node {}", node.member.name);
  GetDamage(node).may_be_old = true;
  GetDamage(node).repair_boot_count = node.boot_count + 1;
  if (!generator_.DrawOneIn(4)) CrashAndRestart(node, CrashKind::kProcess, DrawDurationNs());
}

void FaultInjector::FlipPageBits() {
  Node& node = DrawNode();
  if (!CanDamage(node, false)) return;
  Trace("damaging the pages of node {}", node.member.name);
  for (int64_t count = generator_.DrawUniform(1, 4); count > 0; --count)
    GetDamage(node).has_damaged_pages |= node.disk.FlipRandomBit("/pages/");
}

// Unless the volume is sliced, no promise depends on the retained log, so any number of nodes may lose it.
void FaultInjector::FlipRetainedLogBit() {
  if (slices_ == nullptr) {
    for (Node& node : cluster_.GetNodes()) node.disk.FlipRandomBit("/retained/");
  } else if (Node& node = DrawNode(); CanDamage(node, false)) {
    GetDamage(node).has_damaged_pages |= node.disk.FlipRandomBit("/retained/");
  }
}

void FaultInjector::FlipSliceRecordBit() {
  if (Node& node = DrawNode(); CanDamage(node, false))
    GetDamage(node).has_damaged_pages |= node.disk.FlipRandomBit("/slices/");
}

void FaultInjector::DrainSlices() {
  const Node& node = DrawNode();
  Trace("moving the slices off node {}", node.member.name);
  slices_->SetMustLeave(node.member.name[0], true);
  ScheduleEnd(4 * DrawDurationNs(),
              [this, &node] { slices_->SetMustLeave(node.member.name[0], GetDamage(node).is_lost); });
}

void FaultInjector::ChangeMembers() {
  if (cluster_.GetNodes().size() < kMaxNodeCount)
    target_->StartMembershipChange(generator_.DrawFrom({1, 1, 2, 2, 3}));
}

void FaultInjector::DestroyThreeNodes() {
  const bool has_damage =
      std::any_of(damage_.begin(), damage_.end(), [](const auto& entry) { return entry.second.IsDamaged(); });
  if (has_damage || control_planes_.size() > 1 || !target_->GetNextMemberNames().empty() ||
      cluster_.GetNodes().size() > storage::kMemberCount + 3)
    return;
  const std::string names = target_->GetMemberNames();
  const std::string lost_names = (names + names).substr(generator_.DrawIndex(names.size()), 3);
  for (const char name : lost_names) {
    damage_[name].is_lost = true;
    cluster_.CrashNode(cluster_.GetNode(name), CrashKind::kPowerLoss);
  }
  EndAllFaults();
  CountRarePath("simulator.volume_rebuilt");
  target_->Rebuild(lost_names);
  for (const char name : target_->GetMemberNames()) {
    if (names.find(name) == std::string::npos) damage_[name].repair_boot_count = 1;
  }
  if (slices_ == nullptr) return;
  for (const char name : lost_names) slices_->SetMustLeave(name, true);
  cluster_.RequireProgress("the lost nodes' slices are replaced", [&] { return slices_->IsSettled(); });
}

void FaultInjector::SuspendWorkload() {
  Workload& workload = target_->GetWorkload();
  workload.SetSuspended(true);
  ScheduleEnd(DrawDurationNs(), [&workload] { workload.SetSuspended(false); });
}

}  // namespace tusker::simulation
