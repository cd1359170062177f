// Real storage nodes and writers, on simulated machines.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "rpc/server.h"
#include "storage/storage_node.h"
#include "tests/simulation/scheduler.h"
#include "tests/simulation/simulated_disk.h"
#include "tests/simulation/simulated_network.h"
#include "volume/quorum_volume.h"

namespace tusker::simulation {

inline constexpr storage::VolumeId kVolumeId = 1;
// For anything that must happen once faults have stopped: 100 of the writer's node timeouts.
inline constexpr int64_t kProgressTimeoutNs = 10 * kSecond;

struct ClusterOptions {
  storage::StorageNodeOptions node;
  volume::QuorumVolumeOptions writer;
  NetworkOptions network;
  int64_t max_disk_latency_ns = 500 * kMicrosecond;
  int64_t max_clock_drift_ppm = 0;
  bool has_read_errors = false;         // See SimulatedDisk.
  size_t slow_clock_read_interval = 0;  // Of writers. See ProcessOptions.
  // A node starts with the first, unless another has already left it, and then cycles through the others.
  std::vector<DataKeys> data_keys_by_boot;
};

// Sizes at which a few KiB of log cause checkpoints and recycling, and a twentieth of the real timeouts.
ClusterOptions MakeSmallClusterOptions();
// Those, with each size and limit varied.
ClusterOptions DrawClusterOptions(Generator& generator);
// Sizes at which a few pages cause merges.
storage::RunOptions MakeSmallRunOptions();
storage::RunOptions DrawRunOptions(Generator& generator);

enum class CrashKind : uint8_t { kProcess, kPowerLoss };

struct Node {
  // See ClusterOptions::data_keys_by_boot.
  bool HasFirstKeys() const { return boot_count == 1 && !has_joined_after_restart; }

  storage::Member member;
  HostId host;
  SimulatedDisk disk;
  Process* process = nullptr;              // Null while the node is down.
  storage::StorageNode* server = nullptr;  // Null until it has recovered. A crash leaks it.
  bool has_failed = false;                 // It stopped after a disk error, and waits for CrashNode.
  int boot_count = 0;
  bool has_joined_after_restart = false;
  int64_t failed_sync_count_at_crash = 0;
  size_t writer_count_at_crash = 0;  // How many writers had been started when it last crashed.
};

struct Writer {
  Writer(size_t writer_index, HostId host_id, Process& owner, volume::QuorumVolumeOptions volume_options)
      : index(writer_index), host(host_id), process(owner), options(std::move(volume_options)) {}

  bool IsRunning() const { return !process.HasCrashed() && !is_superseded; }
  bool IsFenced() const {
    return is_superseded || (volume != nullptr && volume->GetQuorumState() == volume::QuorumState::kFenced);
  }

  size_t index;
  HostId host;
  Process& process;
  volume::QuorumVolumeOptions options;
  memory::Accountant accountant;
  std::unique_ptr<volume::QuorumVolume> volume;  // Null until it has opened.
  bool is_superseded = false;                    // The opening found a higher generation.
};

// Call it from outside every process, except for the getters. It is never destroyed.
class Cluster {
 public:
  // Starts six nodes, A to F, and creates volume kVolumeId on them.
  static Cluster& Start(uint64_t seed, const ClusterOptions& options = MakeSmallClusterOptions());

  Scheduler& GetScheduler() { return scheduler_; }
  Generator& GetGenerator() { return scheduler_.GetGenerator(); }
  SimulatedNetwork& GetNetwork() { return network_; }
  const ClusterOptions& GetOptions() const { return options_; }
  std::deque<Node>& GetNodes() { return nodes_; }
  std::deque<Writer>& GetWriters() { return writers_; }
  Node& GetNode(char name) { return nodes_.at(name - 'A'); }
  Node& GetNode(const storage::Member& member) { return GetNode(member.name[0]); }
  std::vector<storage::Member> GetMembers(std::string_view names);
  // Returns nothing if the node is down or lacks the volume.
  static std::optional<storage::VolumeStatus> GetStatus(const Node& node,
                                                        storage::VolumeId volume_id = kVolumeId);
  static bool IsTrusted(const Node& node, storage::VolumeId volume_id = kVolumeId);

  // On nodes A to F, which must be up.
  void CreateVolume(storage::VolumeId volume_id);
  // Starts a node without volumes, named by the next letter.
  Node& AddNode(std::string zone);
  // Returns at once. Does nothing if the node is up.
  void StartNode(Node& node);
  // Does nothing to a node that is down, except for the power loss.
  void CrashNode(Node& node, CrashKind kind);

  // For a writer of `generation` that is told the members `names`.
  volume::QuorumVolumeOptions MakeWriterOptions(uint64_t generation, std::string_view names = "ABCDEF");
  // Returns at once. `on_open` runs on a fiber of the writer.
  Writer& StartWriter(HostId host, volume::QuorumVolumeOptions options, std::function<void(Writer&)> on_open);
  void CrashWriter(Writer& writer, CrashKind kind = CrashKind::kProcess);

  // Runs `body` to its end on a fiber of an administrator's process, which no fault affects.
  void RunAsAdministrator(absl::FunctionRef<void(const io::Environment&, rpc::ChannelPool&)> body);
  // Requires that four nodes have flushed the writer's log through its commit point. May run in any process.
  void VerifyWriteQuorum(const Writer& writer) const;
  // Waits until the copy on `node` does not lag, and has all that `writer` had committed a moment before.
  void RequireCatchUp(const Writer& writer, const Node& node);
  // Waits until each of `members` is trusted and has the writer's log, and requires that their pages are
  // equal.
  void VerifyCopies(Writer& writer, const std::vector<storage::Member>& members);
  // Reports a lack of progress, with the state of every process, unless `is_done` within kProgressTimeoutNs.
  void RequireProgress(std::string_view expectation, absl::FunctionRef<bool()> is_done);
  std::string DescribeProcesses();

 private:
  Cluster(uint64_t seed, const ClusterOptions& options);

  static std::string DescribeCopy(const Node& node, storage::VolumeId volume_id);
  Process& StartProcess(std::string name, HostId host, size_t slow_clock_read_interval = 0);

  const ClusterOptions options_;
  Scheduler scheduler_;
  SimulatedNetwork network_;
  SimulatedDisk unused_disk_;  // Writers have no files.
  Process& administrator_;
  std::deque<Node> nodes_;
  std::deque<Writer> writers_;
  std::vector<storage::VolumeId> volume_ids_;
};

}  // namespace tusker::simulation
