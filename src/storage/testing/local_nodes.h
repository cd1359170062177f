// Storage nodes in the test's own process: each on its own thread, with real sockets and a temporary
// directory.
#pragma once

#include <future>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/system_loop.h"
#include "rpc/channel.h"
#include "storage/storage_node.h"
#include "storage_protocol/copy_comparison.h"

namespace tusker::storage {

// Sizes at which a few MiB of log cause checkpoints, recycling and page copies.
StorageNodeOptions MakeSmallNodeOptions();

// A directory under TMPDIR that is removed on destruction.
class TemporaryDirectory {
 public:
  TemporaryDirectory();
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory();

  const std::string& GetPath() const { return path_; }

 private:
  std::string path_;
};

// Inverts one bit of a file.
void FlipBit(const std::string& path, uint64_t byte_offset);

// Call it from a thread that is not a loop's.
class LocalNodes {
 public:
  static constexpr const char* kClusterKey = "a cluster key for tests";

  LocalNodes(size_t node_count, StorageNodeOptions options);
  ~LocalNodes();

  // Stopping saves nothing, like a crash. A node keeps its address across restarts.
  void StartNode(size_t index);
  void StopNode(size_t index);
  // The node must be stopped.
  void WipeNode(size_t index);
  // Blocks the node's thread until ResumeNode.
  void PauseNode(size_t index);
  void ResumeNode(size_t index);

  std::string GetDirectory(size_t index) const;
  Member GetMember(size_t index) const { return nodes_[index]->member; }
  std::vector<Member> GetMembers(const std::vector<size_t>& indexes = {0, 1, 2, 3, 4, 5}) const;

  // Creates `count` volumes with consecutive ids on the first six nodes.
  void CreateVolume(VolumeId volume_id, size_t count = 1);
  // Returns nothing if the node does not have the volume.
  std::optional<VolumeStatus> GetVolumeStatus(size_t index, VolumeId volume_id);
  uint64_t GetCounter(size_t index, std::string_view name);
  absl::StatusOr<CopyComparison> CompareCopies(const std::vector<size_t>& indexes, VolumeId volume_id);

  template <typename Request>
  absl::StatusOr<typename Request::Reply> Call(size_t index, const Request& request) {
    absl::StatusOr<typename Request::Reply> reply;
    io::RunOnFiber(client_thread_.GetLoop(), [&] {
      const io::Environment environment = io::MakeSystemEnvironment(client_thread_.GetLoop());
      reply = rpc::Channel::Connect(environment, GetMember(index).address, kClusterKey, {})
                  ->Call(request, 60 * kSecond);
    });
    return reply;
  }

 private:
  struct Node {
    Member member;
    int reserved_socket = -1;  // Keeps other programs off the port while the node is stopped.
    std::optional<std::promise<void>> resumed;
    std::unique_ptr<StorageNode> node;
    io::LoopThread thread{"storage"};
  };

  const StorageNodeOptions options_;
  const TemporaryDirectory directory_;
  std::vector<std::unique_ptr<Node>> nodes_;
  io::LoopThread client_thread_{"admin"};
};

}  // namespace tusker::storage
