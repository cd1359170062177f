#include "storage/catalog_fetcher.h"

#include <map>

#include "storage/copy/peer_fetch.h"
#include "storage_protocol/quorum.h"

namespace tusker::storage {
namespace {

constexpr ptrdiff_t kMaxBatchSize = 128;

bool LacksEntry(VolumeCopy& volume_copy) {
  return !volume_copy.GetStored().IsDeleted() &&
         volume_copy.GetStored().GetRecord().catalog_entry.version == 0;
}

struct Answers {
  size_t peer_count = 0;
  size_t holder_count = 0;
  CatalogEntry newest;
};

}  // namespace

void CatalogFetcher::StartFetchIfNeeded(const std::shared_ptr<VolumeCopy>& volume_copy) {
  const VolumeRecord& record = volume_copy->GetStored().GetRecord();
  if (!LacksEntry(*volume_copy) || (!record.is_empty && record.promised_epoch.generation == 0)) return;
  pending_.push_front(volume_copy);
  if (!std::exchange(is_running_, true)) context_.fibers.StartDeferred([this] { RunFetches(); });
}

void CatalogFetcher::RunFetches() {
  for (int failure_count = 0; !pending_.empty() && !context_.fibers.IsStopping();) {
    const auto end = pending_.begin() + std::min(std::ssize(pending_), kMaxBatchSize);
    const Batch batch(pending_.begin(), end);
    pending_.erase(pending_.begin(), end);
    const Batch remaining = FetchEntries(batch);
    pending_.insert(pending_.end(), remaining.begin(), remaining.end());
    failure_count = remaining.size() == batch.size() ? failure_count + 1 : 0;
    if (!remaining.empty()) SleepAfterFailure(context_, std::max(failure_count, 1));
  }
  is_running_ = false;
}

CatalogFetcher::Batch CatalogFetcher::FetchEntries(const Batch& batch) {
  std::map<std::string, NodeStatusRequest> requests_by_address;
  for (const std::weak_ptr<VolumeCopy>& each : batch) {
    const std::shared_ptr<VolumeCopy> volume_copy = each.lock();
    if (volume_copy == nullptr || !LacksEntry(*volume_copy)) continue;
    for (const Member& peer : volume_copy->GetPeers())
      requests_by_address[peer.address].volume_ids.push_back(volume_copy->GetStored().GetId());
  }
  struct Survey {
    std::map<std::string, std::optional<NodeStatus>> replies_by_address;
    io::ConditionVariable changed;
  };
  const auto survey = std::make_shared<Survey>();
  for (const auto& request : requests_by_address) {
    context_.peers.StartCall(request.first, request.second,
                             [survey, address = request.first](std::optional<NodeStatus> status) {
                               survey->replies_by_address[address] = std::move(status);
                               survey->changed.NotifyAll();
                             });
  }
  while (survey->replies_by_address.size() < requests_by_address.size()) survey->changed.Wait();

  std::map<VolumeId, Answers> answers_by_volume;
  for (const auto& [address, request] : requests_by_address) {
    const std::optional<NodeStatus>& status = survey->replies_by_address.at(address);
    if (!status.has_value()) continue;
    for (const VolumeId volume_id : request.volume_ids) ++answers_by_volume[volume_id].peer_count;
    for (const VolumeStatus& volume : status->volumes) {
      // An empty copy knows only the volume's first members.
      if (volume.catalog_entry.version == 0 || FindMember(volume.members, context_.options.name) == nullptr ||
          FindMember(volume.members, status->name) == nullptr)
        continue;
      Answers& answers = answers_by_volume[volume.volume_id];
      ++answers.holder_count;
      if (volume.catalog_entry.version > answers.newest.version) answers.newest = volume.catalog_entry;
    }
  }

  Batch remaining;
  for (const std::weak_ptr<VolumeCopy>& each : batch) {
    const std::shared_ptr<VolumeCopy> volume_copy = each.lock();
    if (context_.fibers.IsStopping() || volume_copy == nullptr || !LacksEntry(*volume_copy)) continue;
    const Answers& answers = answers_by_volume[volume_copy->GetStored().GetId()];
    // A read quorum of holders includes one of the write quorum that has stored a change.
    if (answers.holder_count >= kReadQuorum ||
        (answers.peer_count >= volume_copy->GetPeers().size() && volume_copy->GetTrust() != Trust::kEmpty)) {
      volume_copy->GetStored().SaveCatalogEntry(answers.newest);
    } else {
      remaining.push_back(each);
    }
  }
  return remaining;
}

}  // namespace tusker::storage
