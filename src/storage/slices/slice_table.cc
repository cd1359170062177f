#include "storage/slices/slice_table.h"

#include "common/check.h"
#include "common/fault_injection.h"
#include "common/log.h"
#include "common/status.h"
#include "io/parallel.h"

namespace tusker::storage {
namespace {

constexpr size_t kConcurrentRecordCount = 16;
// Of peer_timeout_ns.
constexpr int64_t kOpenTimeoutFactor = 4;

}  // namespace

absl::StatusOr<RootsByStore> SliceTable::ReadRecords() {
  io::Disk& disk = context_.node.environment.disk;
  const std::string directory = GetSlicesDirectory(context_.node.options.data_directory);
  const absl::StatusOr<std::vector<std::string>> names = disk.ListDirectory(directory);
  RootsByStore roots;
  if (absl::IsNotFound(names.status())) return roots;
  TUSKER_RETURN_IF_ERROR(names.status());
  for (const std::string& name : *names) {
    const std::optional<SliceId> id = SliceId::ParseFileName(name);
    if (!id.has_value()) continue;
    StoredSlices& slices = unstarted_slices_[id->volume_id];
    slices.indexes.push_back(id->slice_index);
    auto record =
        DecodeSliceRecord(*id, io::ReadFile(disk, fmt::format("{}/{}", directory, name)).value_or(""));
    if (absl::IsFailedPrecondition(record.status())) return record.status();
    roots[id->GetStoreId()] = record.ok() ? record->root : StoreRoot();
    if (!record.ok()) {
      LogError("{}/{} is unreadable", directory, name);
    } else if (!slices.volume.has_value() || record->known_log.IsNewerThan(slices.volume->known_log)) {
      slices.volume = SlicedVolume{id->volume_id, record->lineage_id, std::move(record->known_log)};
    }
  }
  // The previous process may have ended between the renaming or removal of a record and its sync.
  TUSKER_RETURN_IF_ERROR(disk.SyncDirectory(directory));
  return roots;
}

void SliceTable::Start() {
  for (auto& [volume_id, slices] : absl::btree_map<VolumeId, StoredSlices>(unstarted_slices_)) {
    if (slices.volume.has_value()) StartFollower(*std::move(slices.volume));
  }
}

void SliceTable::StartFollower(SlicedVolume volume) {
  const VolumeId volume_id = volume.volume_id;
  const std::vector<uint32_t> stored_indexes = std::move(unstarted_slices_[volume_id].indexes);
  unstarted_slices_.erase(volume_id);
  const auto follower = followers_[volume_id] = std::make_shared<SliceFollower>(context_, std::move(volume));
  follower->Start(stored_indexes, [this, volume_id] { followers_.erase(volume_id); });
}

void SliceTable::Interrupt() {
  for (const auto& [volume_id, follower] : followers_) follower->RequestReviews();
}

absl::StatusOr<SliceNodeReport> SliceTable::HandlePoll(const PollSlicesRequest& request) {
  if (!followers_.contains(request.volume_id)) {
    if (!request.committed.HasValidSliceMap())
      return absl::InvalidArgumentError("the log has no valid slice map");
    StartFollower({request.volume_id, request.lineage_id, request.committed});
  }
  const auto position = followers_.find(request.volume_id);
  if (position == followers_.end()) return absl::NotFoundError("the slice map does not name this node");
  position->second->AdoptLog(request.committed);
  return position->second->MakeReport();
}

SliceCheckpoints SliceTable::PrepareRecovery(const PrepareSliceRecoveryRequest& request) {
  const auto position = followers_.find(request.volume_id);
  if (position == followers_.end()) return {};
  const std::shared_ptr<SliceFollower> follower = position->second;  // It may end during the call.
  return follower->PrepareRecovery(request.history);
}

absl::StatusOr<std::shared_ptr<SliceCopy>> SliceTable::FindCopy(const SliceId& id) const {
  if (const auto position = followers_.find(id.volume_id); position != followers_.end()) {
    if (auto copy = position->second->FindCopy(id.slice_index)) return copy;
  }
  return absl::DataLossError(
      fmt::format("this node has no copy of slice {} of volume {}", id.slice_index, id.volume_id));
}

std::optional<uint64_t> SliceTable::FindCompleteMask(VolumeId volume_id) const {
  const auto position = followers_.find(volume_id);
  if (position == followers_.end()) return std::nullopt;
  uint64_t mask = 0;
  for (const SliceCopyReport& copy : position->second->MakeReport().copies)
    mask |= copy.checkpoint_lsn != 0 ? uint64_t{1} << copy.slice_index : 0;
  return mask;
}

absl::Status SliceTable::AddSeededCopies(VolumeId volume_id, const SliceRecords& records) {
  if (records.empty()) return absl::OkStatus();
  TUSKER_CHECK(!followers_.contains(volume_id));
  NodeContext& node = context_.node;
  const std::string directory = GetSlicesDirectory(node.options.data_directory);
  absl::Status status;
  uint64_t mask = 0;
  node.background_workers.Run([&] {
    io::ForEachConcurrently(records.size(), kConcurrentRecordCount, [&](size_t index) {
      const SliceId id{volume_id, records[index].first};
      mask |= uint64_t{1} << id.slice_index;
      if (!status.ok() || node.fibers.IsStopping()) return;
      status.Update(io::ReplaceFile(node.environment.disk, directory + "/" + id.GetFileName(),
                                    EncodeSliceRecord(id, records[index].second)));
    });
  });
  if (!status.ok() && !IsRecoverableStoreError(status)) node.fail(status);
  if (node.fibers.IsStopping()) return absl::CancelledError("the node is stopping");
  // A copy without a record removes its files, and takes its pages from its peers.
  const SliceRecord& record = records.front().second;
  StartFollower({volume_id, record.lineage_id, record.known_log});
  const int64_t deadline_ns = node.fibers.GetNowNs() + kOpenTimeoutFactor * node.options.peer_timeout_ns;
  while (status.ok() && (FindCompleteMask(volume_id).value_or(mask) & mask) != mask &&
         node.fibers.GetNowNs() < deadline_ns && node.fibers.Sleep(node.options.retry_delay_ns / 4)) {
  }
  return status;
}

bool SliceTable::DeleteSlices(const DeleteSlicesRequest& request) {
  NodeContext& node = context_.node;
  while (followers_.contains(request.volume_id)) {
    SliceFollower& follower = *followers_.at(request.volume_id);
    if (request.keeps_used_copies && follower.HasSeenWriter()) return false;
    follower.StartPurge();
    if (!node.fibers.Sleep(node.options.retry_delay_ns)) return false;
  }
  return true;
}

void SliceTable::AddStatus(NodeStatus& status) const {
  uint64_t stored_bytes = 0;
  for (const auto& [volume_id, follower] : followers_) {
    status.sliced_volume_ids.push_back(volume_id);
    for (const SliceCopyReport& copy : follower->MakeReport().copies) stored_bytes += copy.stored_bytes;
  }
  status.stored_bytes += stored_bytes;
  status.supports_slices = true;
  status.counters.insert(status.counters.end(), {{"slice_copies", context_.copy_count},
                                                 {"slice_stored_bytes", stored_bytes},
                                                 {"slice_redo_memory_bytes", context_.redo_bytes}});
}

absl::StatusOr<BlockPointer> SliceTable::ReadPage(const GetPageRequest& request, bool waits_for_log) const {
  const std::shared_ptr<PageService> pages =
      context_.services.FindService(request.volume_id, request.page_id);
  if (pages == nullptr) return MakeCannotServeError();
  const Lsn min_lsn = IsMutationEnabled("read_slice_without_waiting") ? pages->GetEndLsn() : request.min_lsn;
  if (!waits_for_log && pages->GetEndLsn() < min_lsn) return MakeCannotServeError();
  TUSKER_RETURN_IF_ERROR(WaitForAppliedLsn(context_.node, *pages, min_lsn));
  return pages->ServePage(request, min_lsn, {});
}

void SliceTable::ScrubSlices(ShardFilter is_selected) {
  for (const auto& [volume_id, follower] : decltype(followers_)(followers_)) {
    for (uint32_t index = 0; index < kMaxSliceCount; ++index) {
      if (const std::shared_ptr<SliceCopy> copy = follower->FindCopy(index);
          copy != nullptr && is_selected(copy->GetStoreId()))
        copy->Scrub();
    }
  }
}

}  // namespace tusker::storage
