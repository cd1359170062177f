#include "storage/testing/local_nodes.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <future>

#include "common/check.h"
#include "common/log.h"
#include "io/fiber.h"
#include "io/parallel.h"
#include "rpc/server.h"

namespace tusker::storage {
namespace {

// A bound socket that does not listen lets only other SO_REUSEADDR sockets share its port.
int ReservePort(uint16_t& port) {
  const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const int is_enabled = 1;
  setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t length = sizeof address;
  TUSKER_CHECK(bind(descriptor, reinterpret_cast<sockaddr*>(&address), length) == 0);
  TUSKER_CHECK(getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &length) == 0);
  port = ntohs(address.sin_port);
  return descriptor;
}

}  // namespace

StorageNodeOptions MakeSmallNodeOptions() {
  return {.page_thread_count = 2,
          .background_thread_count = 2,
          .journal = {.segment_bytes = 256 * kKiB,
                      .target_bytes = 2 * kMiB,
                      .max_batch_bytes = 64 * kKiB,
                      .trim_delay_ns = 20 * kMillisecond},
          .retention = {.max_bytes = 256 * kKiB, .file_bytes = 64 * kKiB, .waits_for_holds = false},
          .redo_memory_bytes = 4 * kMiB,
          .early_frame_bytes = kMiB,
          .page_cache_bytes = 512 * kKiB,
          .checkpoint_bytes = 512 * kKiB,
          .pages_per_transfer = 16,
          .max_history_length = 3,
          .fetch_log_bytes = 32 * kKiB,
          .scrub_interval_ns = 0,
          .retry_delay_ns = 5 * kMillisecond,
          .idle_timeout_ns = 100 * kMillisecond};
}

TemporaryDirectory::TemporaryDirectory()
    : path_(std::filesystem::temp_directory_path() / "tusker-storage-XXXXXX") {
  TUSKER_CHECK(mkdtemp(path_.data()) != nullptr);
}

TemporaryDirectory::~TemporaryDirectory() { std::filesystem::remove_all(path_); }

void FlipBit(const std::string& path, uint64_t byte_offset) {
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  const int byte = file.seekg(static_cast<std::streamoff>(byte_offset)).get();
  file.seekp(static_cast<std::streamoff>(byte_offset)).put(static_cast<char>(byte ^ 0x10)).flush();
  TUSKER_CHECK(file.good());
}

LocalNodes::LocalNodes(size_t node_count, StorageNodeOptions options) : options_(std::move(options)) {
  for (size_t index = 0; index < node_count; ++index) {
    Node& node = *nodes_.emplace_back(std::make_unique<Node>());
    uint16_t port = 0;
    node.reserved_socket = ReservePort(port);
    node.member = {fmt::format("storage-{}", index), fmt::format("127.0.0.1:{}", port),
                   fmt::format("zone-{}", index / 2 % 3)};
    StartNode(index);
  }
}

LocalNodes::~LocalNodes() {
  for (size_t index = 0; index < nodes_.size(); ++index) {
    StopNode(index);
    close(nodes_[index]->reserved_socket);
  }
}

void LocalNodes::StartNode(size_t index) {
  Node& node = *nodes_[index];
  StorageNodeOptions options = options_;
  options.name = node.member.name;
  options.listen_address = node.member.address;
  options.data_directory = GetDirectory(index);
  options.cluster_key = kClusterKey;
  io::RunOnFiber(node.thread.GetLoop(), [&] {
    auto started = StorageNode::Start(io::MakeSystemEnvironment(node.thread.GetLoop()), options);
    if (!started.ok()) LogError("{}", started.status().ToString());
    TUSKER_CHECK(started.ok());
    node.node = *std::move(started);
  });
}

void LocalNodes::StopNode(size_t index) {
  Node& node = *nodes_[index];
  ResumeNode(index);
  io::RunOnFiber(node.thread.GetLoop(), [&] {
    if (node.node != nullptr) node.node->Stop();
    node.node = nullptr;
  });
}

void LocalNodes::WipeNode(size_t index) { std::filesystem::remove_all(GetDirectory(index)); }

void LocalNodes::PauseNode(size_t index) {
  nodes_[index]->thread.GetLoop().Post(
      [resumed = nodes_[index]->resumed.emplace().get_future()] { resumed.wait(); });
}

void LocalNodes::ResumeNode(size_t index) {
  if (auto resumed = std::exchange(nodes_[index]->resumed, std::nullopt)) resumed->set_value();
}

std::string LocalNodes::GetDirectory(size_t index) const {
  return directory_.GetPath() + "/" + nodes_[index]->member.name;
}

std::vector<Member> LocalNodes::GetMembers(const std::vector<size_t>& indexes) const {
  std::vector<Member> members;
  for (const size_t index : indexes) members.push_back(GetMember(index));
  return members;
}

void LocalNodes::CreateVolume(VolumeId volume_id, size_t count) {
  constexpr size_t kConcurrency = 128;
  io::EventLoop& loop = client_thread_.GetLoop();
  io::RunOnFiber(loop, [&] {
    rpc::ChannelPool channels(io::MakeSystemEnvironment(loop), kClusterKey);
    const std::vector<Member> members = GetMembers();
    const int64_t deadline_ns = io::GetMonotonicNs() + 300 * kSecond;
    io::ForEachConcurrently(count * kMemberCount, kConcurrency, [&](size_t index) {
      const CreateVolumeRequest request{volume_id + index / kMemberCount, "test", members};
      // A node answers kUnavailable while its disk is slow, and the call is idempotent.
      absl::Status status = absl::UnavailableError("not sent");
      while (absl::IsUnavailable(status) && io::GetMonotonicNs() < deadline_ns) {
        status = channels.Call(members[index % kMemberCount].address, request, 60 * kSecond).status();
      }
      if (!status.ok()) LogError("cannot create volume {}: {}", request.volume_id, status.ToString());
      TUSKER_CHECK(status.ok());
    });
  });
}

std::optional<VolumeStatus> LocalNodes::GetVolumeStatus(size_t index, VolumeId volume_id) {
  const auto status = Call(index, NodeStatusRequest{.volume_ids = {volume_id}});
  if (!status.ok() || status->volumes.empty()) return std::nullopt;
  return status->volumes.front();
}

absl::StatusOr<CopyComparison> LocalNodes::CompareCopies(const std::vector<size_t>& indexes,
                                                         VolumeId volume_id) {
  absl::StatusOr<CopyComparison> comparison;
  io::RunOnFiber(client_thread_.GetLoop(), [&] {
    rpc::ChannelPool channels(io::MakeSystemEnvironment(client_thread_.GetLoop()), kClusterKey);
    comparison = storage::CompareCopies(channels, GetMembers(indexes), volume_id);
  });
  return comparison;
}

uint64_t LocalNodes::GetCounter(size_t index, std::string_view name) {
  const auto status = Call(index, NodeStatusRequest{});
  TUSKER_CHECK(status.ok());
  for (const auto& [counter_name, value] : status->counters) {
    if (counter_name == name) return value;
  }
  TUSKER_UNREACHABLE();
}

}  // namespace tusker::storage
