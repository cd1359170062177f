#include "agent/storage_view.h"

#include <algorithm>

#include "io/fiber.h"
#include "storage_protocol/admin.h"
#include "storage_protocol/quorum.h"

namespace tusker::agent {
namespace {

using control::VolumeAccess;

constexpr int64_t kRetryDelayNs = 100 * kMillisecond;
constexpr int64_t kOpenProbeTimeoutNs = 2 * kSecond;
// A database may be this many times as large as the space that is still available. So one alone stops at
// eight ninths of a disk, and its smaller neighbors can go on growing, without any coordination.
constexpr int64_t kShareFactor = 8;

}  // namespace

struct StorageView::Replies {
  std::map<std::string, std::map<storage::VolumeId, storage::Trust>> copies_by_node;
  bool is_finished = false;
  io::ConditionVariable changed;

  VolumeAccess GetAccess(const control::VolumeProbe& volume) const {
    storage::Votes votes;
    for (const storage::Member& member : volume.members) {
      const auto node = copies_by_node.find(member.name);
      if (node == copies_by_node.end()) continue;
      const auto copy = node->second.find(volume.database_id);
      votes.push_back({1, copy != node->second.end() ? copy->second : storage::Trust::kEmpty, 1});
    }
    if (votes.size() < storage::kWriteQuorum) return VolumeAccess::kNone;
    return storage::FindSufficientValue({volume.members}, votes, volume.max_rollback_nodes) != 0
               ? VolumeAccess::kOpenable
               : VolumeAccess::kReachable;
  }
};

control::AccessibleVolumes StorageView::ProbeVolumes(const control::ProbeVolumes& request) {
  const int64_t deadline_ns = io::GetMonotonicNs() + request.timeout_ns;
  std::map<std::string, std::pair<storage::Member, std::vector<storage::VolumeId>>> nodes;
  for (const control::VolumeProbe& volume : request.volumes) {
    for (const storage::Member& member : volume.members) {
      nodes[member.name].first = member;
      nodes[member.name].second.push_back(volume.database_id);
    }
  }
  const auto replies = std::make_shared<Replies>();
  for (auto& entry : nodes) {
    loop_.SpawnFiber([=, this, node = std::move(entry.second)] {
      ProbeNode(node.first, node.second, deadline_ns, *replies);
    });
  }
  control::AccessibleVolumes result;
  do {
    result.database_ids.clear();
    for (const control::VolumeProbe& volume : request.volumes) {
      if (replies->GetAccess(volume) >= request.access) result.database_ids.push_back(volume.database_id);
    }
  } while (result.database_ids.size() < request.volumes.size() && replies->changed.WaitUntil(deadline_ns));
  replies->is_finished = true;
  return result;
}

void StorageView::ProbeNode(const storage::Member& member, const std::vector<storage::VolumeId>& volume_ids,
                            int64_t deadline_ns, Replies& replies) {
  for (; !replies.is_finished && io::GetMonotonicNs() < deadline_ns; io::SleepFor(kRetryDelayNs)) {
    const std::shared_ptr<rpc::Channel> channel = channels_.GetChannel(member.address);
    const auto status = channel->Call(storage::NodeStatusRequest{.volume_ids = volume_ids},
                                      deadline_ns - io::GetMonotonicNs());
    // TCP's backoff would keep this connection silent long after the network has recovered.
    if (absl::IsDeadlineExceeded(status.status())) channel->Close();
    if (!status.ok() || status->name != member.name) continue;
    auto& copies = replies.copies_by_node[member.name];
    for (const storage::VolumeStatus& volume : status->volumes) copies[volume.volume_id] = volume.trust;
    return replies.changed.NotifyAll();
  }
}

bool StorageView::CanOpenVolume(const control::Assignment& assignment) {
  return !ProbeVolumes({{control::MakeVolumeProbe(assignment)}, VolumeAccess::kOpenable, kOpenProbeTimeoutNs})
              .database_ids.empty();
}

void StorageView::SetSpace(const control::StorageSpace& space) {
  available_bytes_ = {space.available_bytes.begin(), space.available_bytes.end()};
}

std::optional<int64_t> StorageView::GetShareBytes(const std::vector<storage::Member>& members) const {
  std::vector<int64_t> sizes;
  for (const storage::Member& member : members) {
    if (const auto entry = available_bytes_.find(member.name); entry != available_bytes_.end())
      sizes.push_back(entry->second);
  }
  if (sizes.size() < storage::kWriteQuorum) return std::nullopt;
  // Two full nodes do not stop commits, so they do not stop growth either.
  std::sort(sizes.rbegin(), sizes.rend());
  return kShareFactor * sizes[storage::kWriteQuorum - 1];
}

}  // namespace tusker::agent
