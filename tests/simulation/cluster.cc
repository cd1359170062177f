#include "tests/simulation/cluster.h"

#include <algorithm>

#include "common/check.h"
#include "storage_protocol/copy_comparison.h"
#include "tests/simulation/removal_checker.h"
#include "tests/simulation/report.h"

namespace tusker::simulation {
namespace {

constexpr const char* kClusterKey = "the simulator's cluster key";
constexpr int64_t kPollIntervalNs = 2 * kMillisecond;

}  // namespace

Cluster::Cluster(uint64_t seed, const ClusterOptions& options)
    : options_(options),
      scheduler_(seed),
      network_(scheduler_, options.network),
      unused_disk_(GetGenerator()),
      administrator_(StartProcess("administrator", network_.AddHost())) {}

Cluster& Cluster::Start(uint64_t seed, const ClusterOptions& options) {
  Cluster& cluster = *new Cluster(seed, options);
  for (size_t index = 0; index < storage::kMemberCount; ++index)
    cluster.AddNode(fmt::format("zone-{}", index / 2));
  cluster.CreateVolume(kVolumeId);
  return cluster;
}

void Cluster::CreateVolume(storage::VolumeId volume_id) {
  volume_ids_.push_back(volume_id);
  const storage::CreateVolumeRequest request{volume_id, "simulation", GetMembers("ABCDEF")};
  for (const storage::Member& member : request.members)
    RequireProgress("a new node starts", [&] { return GetNode(member).server != nullptr; });
  for (const storage::Member& member : request.members) {
    RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
      TUSKER_CHECK(channels.Call(member.address, request, kSecond).ok());
    });
  }
}

Process& Cluster::StartProcess(std::string name, HostId host, size_t slow_clock_read_interval) {
  const int64_t drift_ppm = options_.max_clock_drift_ppm * GetGenerator().DrawUniform(-1, 1);
  Process& process = scheduler_.StartProcess(std::move(name), {drift_ppm, slow_clock_read_interval});
  network_.AddProcess(process, host);
  return process;
}

std::vector<storage::Member> Cluster::GetMembers(std::string_view names) {
  std::vector<storage::Member> members;
  for (const char name : names) members.push_back(GetNode(name).member);
  return members;
}

std::optional<storage::VolumeStatus> Cluster::GetStatus(const Node& node, storage::VolumeId volume_id) {
  if (node.server == nullptr || node.has_failed) return std::nullopt;
  storage::NodeStatus status = node.server->GetStatus({.volume_ids = {volume_id}});
  if (status.volumes.empty()) return std::nullopt;
  return std::move(status.volumes.front());
}

bool Cluster::IsTrusted(const Node& node, storage::VolumeId volume_id) {
  const std::optional<storage::VolumeStatus> status = GetStatus(node, volume_id);
  return status.has_value() && status->trust == storage::Trust::kTrusted;
}

Node& Cluster::AddNode(std::string zone) {
  const HostId host = network_.AddHost();
  const std::string name(1, static_cast<char>('A' + nodes_.size()));
  Node& node = nodes_.emplace_back(
      Node{{name, SimulatedNetwork::GetAddress(host), std::move(zone)}, host, SimulatedDisk(GetGenerator())});
  node.has_joined_after_restart =
      std::ranges::any_of(nodes_, [](const Node& other) { return other.boot_count > 1; });
  node.disk.SetMaxLatency(options_.max_disk_latency_ns);
  node.disk.SetReadErrors(options_.has_read_errors);
  StartNode(node);
  return node;
}

void Cluster::StartNode(Node& node) {
  if (node.process != nullptr) return;
  Trace("starting node {}", node.member.name);
  ++node.boot_count;
  node.process = &StartProcess("node " + node.member.name, node.host);
  node.process->SpawnFiber([this, &node] {
    storage::StorageNodeOptions options = options_.node;
    options.name = node.member.name;
    options.listen_address = node.member.address;
    options.data_directory = "/data";
    options.cluster_key = kClusterKey;
    if (const auto& keys = options_.data_keys_by_boot; !keys.empty())
      options.data_keys = keys[node.HasFirstKeys() ? 0 : 1 + node.boot_count % (keys.size() - 1)];
    node.disk.SetRemovalCheck(RemovalChecker(node.disk, options.data_directory, options.data_keys));
    options.on_failure = [&node](const absl::Status&) { node.has_failed = true; };
    auto server =
        storage::StorageNode::Start({*node.process, network_, node.disk, GetGenerator()}, std::move(options));
    if (server.ok()) {
      node.server = server->release();
    } else {
      Trace("the node did not start: {}", server.status().ToString());
      if (absl::IsResourceExhausted(server.status()))
        FailRun("a full disk stopped node {}", node.member.name);
      node.has_failed = true;
    }
  });
}

void Cluster::CrashNode(Node& node, CrashKind kind) {
  Trace("{} node {}", kind == CrashKind::kPowerLoss ? "cutting the power of" : "killing", node.member.name);
  if (node.process != nullptr) {
    scheduler_.Crash(*node.process);
    network_.RemoveProcess(*node.process, kind == CrashKind::kPowerLoss);
  }
  node.disk.ForgetOpenFiles();
  node.failed_sync_count_at_crash = node.disk.GetFailedSyncCount();
  node.writer_count_at_crash = writers_.size();
  node.process = nullptr;
  node.server = nullptr;
  node.has_failed = false;
  if (kind == CrashKind::kPowerLoss) node.disk.LosePower();
}

volume::QuorumVolumeOptions Cluster::MakeWriterOptions(uint64_t generation, std::string_view names) {
  volume::QuorumVolumeOptions options = options_.writer;
  options.volume_id = kVolumeId;
  options.generation = generation;
  options.members = GetMembers(names);
  options.cluster_key = kClusterKey;
  options.local_zone = "zone-0";
  return options;
}

Writer& Cluster::StartWriter(HostId host, volume::QuorumVolumeOptions options,
                             std::function<void(Writer&)> on_open) {
  const size_t index = writers_.size();
  Trace("starting writer {} of volume {}, generation {}, on host {}", index, options.volume_id,
        options.generation, host);
  Process& process = StartProcess(fmt::format("writer {}", index), host, options_.slow_clock_read_interval);
  Writer& writer = writers_.emplace_back(index, host, process, std::move(options));
  process.SpawnFiber([this, &writer, on_open = std::move(on_open)] {
    auto volume = volume::QuorumVolume::Open({writer.process, network_, unused_disk_, GetGenerator()},
                                             writer.accountant, writer.options);
    if (!volume.ok()) {
      if (!absl::IsAborted(volume.status())) FailRun("the opening failed: {}", volume.status().ToString());
      writer.is_superseded = true;
      return;
    }
    writer.volume = *std::move(volume);
    Trace("opened at LSN {}", writer.volume->GetOpeningLsn());
    on_open(writer);
  });
  return writer;
}

void Cluster::CrashWriter(Writer& writer, CrashKind kind) {
  if (writer.process.HasCrashed()) return;
  Trace("killing writer {}", writer.index);
  scheduler_.Crash(writer.process);
  network_.RemoveProcess(writer.process, kind == CrashKind::kPowerLoss);
}

void Cluster::RunAsAdministrator(absl::FunctionRef<void(const io::Environment&, rpc::ChannelPool&)> body) {
  scheduler_.RunOnFiber(administrator_, [&] {
    const io::Environment environment{administrator_, network_, unused_disk_, GetGenerator()};
    rpc::ChannelPool channels(environment, kClusterKey);
    body(environment, channels);
  });
}

void Cluster::VerifyWriteQuorum(const Writer& writer) const {
  // A successor or a crash may have changed a node while its acknowledgement was under way.
  for (const Writer& other : writers_) {
    const bool is_successor =
        other.index > writer.index || other.options.generation > writer.options.generation;
    if (is_successor && other.options.volume_id == writer.options.volume_id) return;
  }
  const page::Lsn lsn = writer.volume->GetCommitPoint();
  size_t copy_count = 0;
  for (const Node& node : nodes_) {
    const std::optional<storage::VolumeStatus> status = GetStatus(node, writer.options.volume_id);
    const bool has_crashed = node.has_failed || node.writer_count_at_crash > writer.index;
    if ((has_crashed || (status.has_value() && status->flushed_lsn >= lsn)) &&
        ++copy_count == storage::kWriteQuorum)
      return;
  }
  ReportViolation("too few copies: LSN {} is committed, but only {} nodes have flushed it", lsn, copy_count);
}

void Cluster::RequireCatchUp(const Writer& writer, const Node& node) {
  page::Lsn commit_point = writer.volume->GetCommitPoint();
  RequireProgress("node " + node.member.name + " catches up under load", [&] {
    const page::Lsn required_lsn = std::exchange(commit_point, writer.volume->GetCommitPoint());
    const std::optional<storage::VolumeStatus> status = GetStatus(node, writer.options.volume_id);
    return status.has_value() && !status->is_lagging && status->flushed_lsn >= required_lsn;
  });
}

void Cluster::VerifyCopies(Writer& writer, const std::vector<storage::Member>& members) {
  const storage::VolumeId volume_id = writer.options.volume_id;
  const page::Lsn lsn = writer.volume->GetCommitPoint();
  RequireProgress("every member becomes trusted and catches up", [&] {
    return std::all_of(members.begin(), members.end(), [&](const storage::Member& member) {
      return IsTrusted(GetNode(member), volume_id) &&
             GetStatus(GetNode(member), volume_id)->flushed_lsn >= lsn;
    });
  });
  RunAsAdministrator([&](const io::Environment&, rpc::ChannelPool& channels) {
    const auto comparison = storage::CompareCopies(channels, members, volume_id);
    if (!comparison.ok())
      FailRun("the copies cannot be read: {}\n{}", comparison.status().ToString(), DescribeProcesses());
    if (comparison->differing_page_count != 0)
      ReportViolation("the copies differ: {}", comparison->first_difference);
  });
}

void Cluster::RequireProgress(std::string_view expectation, absl::FunctionRef<bool()> is_done) {
  for (const int64_t start_ns = scheduler_.GetNowNs(); !is_done(); scheduler_.RunFor(kPollIntervalNs)) {
    if (scheduler_.GetNowNs() - start_ns > kProgressTimeoutNs)
      FailRun("no progress; expected that {}\n{}", expectation, DescribeProcesses());
  }
}

std::string Cluster::DescribeCopy(const Node& node, storage::VolumeId volume_id) {
  constexpr const char* kTrustNames[] = {"empty", "suspect", "trusted"};
  const std::optional<storage::VolumeStatus> status = GetStatus(node, volume_id);
  if (!status.has_value()) return node.server == nullptr || node.has_failed ? "down" : "no copy";
  std::string names;
  for (const storage::Member& member : status->members) names += member.name;
  return fmt::format(
      "{}, generation {}, flushed_lsn {}, commit_point {}, members {}, is_catching_up {}, damaged_page_count "
      "{}",
      kTrustNames[static_cast<int>(status->trust)], status->promised_epoch.generation, status->flushed_lsn,
      status->commit_point, names, status->is_catching_up, status->damaged_page_count);
}

std::string Cluster::DescribeProcesses() {
  std::string text;
  for (const storage::VolumeId volume_id : volume_ids_) {
    for (const Node& node : nodes_)
      text += fmt::format("  volume {}, node {}: {}\n", volume_id, node.member.name,
                          DescribeCopy(node, volume_id));
  }
  for (const Writer& writer : writers_) {
    if (!writer.IsRunning()) continue;
    const volume::Volume* const volume = writer.volume.get();
    const std::string state =
        volume == nullptr
            ? "opening"
            : fmt::format("appended_lsn {}, commit_point {}, quorum_state {}", volume->GetAppendedLsn(),
                          volume->GetCommitPoint(), static_cast<int>(volume->GetQuorumState()));
    text += fmt::format("  volume {}, writer {}: generation {}, {}\n", writer.options.volume_id, writer.index,
                        writer.options.generation, state);
  }
  return text;
}

}  // namespace tusker::simulation
