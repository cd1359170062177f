#include "storage/server/request_handler.h"

#include <fmt/core.h>

#include "common/checksum.h"
#include "common/fault_injection.h"
#include "common/log.h"
#include "common/status.h"
#include "io/parallel.h"
#include "storage/copy/peer_service.h"
#include "storage/migration/migrator.h"
#include "storage/slices/slice_monitor.h"
#include "storage_protocol/quorum.h"

namespace tusker::storage {
namespace {

constexpr int64_t kPingPollIntervalNs = 10 * kMillisecond;
// Idle writers hear of a restart in groups, so that the busy ones, which reconnect unprompted, come first.
constexpr int kWritersPerNotice = 100;

// Every write quorum includes one of any three copies.
constexpr int kMinRebuildSourceCount = 3;

// A page file may be missing only because its directory is not mounted yet, on every node. Parks.
bool CanPeersRebuildCopy(NodeContext& context, const AttachRequest& request) {
  if (request.history.empty()) return false;
  const Lsn required_lsn = std::max(request.commit_point, request.history.back().start_lsn);
  int source_count = 0;
  bool has_complete_source = false;
  io::ForEachConcurrently(request.peers.size(), kMemberCount, [&](size_t index) {
    const Member& peer = request.peers[index];
    const auto state = context.peers.Call(peer.address, InspectRequest{request.fence.volume_id});
    if (!state.ok() || state->node_name != peer.name || state->trust == Trust::kEmpty) return;
    ++source_count;
    if (FindCommonPrefix(state->log.history, state->log.end_lsn, request.history) >= required_lsn)
      has_complete_source = true;
  });
  // An opening has counted the copies itself, and a forced one accepts fewer.
  return has_complete_source && (source_count >= kMinRebuildSourceCount || request.commit_point == 0);
}

}  // namespace

bool RequestHandler::HandleMessage(rpc::Channel& channel, const rpc::Message& message) {
  switch (message.type) {
    case AppendMessage::kType:
      // A copy keeps the channel of an Append or an Attach, and uses it on the log thread.
      return IsLogThread() && HandleAppend(channel, message.payload);
    case AdmitMessage::kType:
      return HandleNotice<AdmitMessage>(message);
    case RetireMessage::kType:
      return HandleNotice<RetireMessage>(message);
    case NodeRestartedMessage::kType:
      return HandleNotice<NodeRestartedMessage>(message);
    case InspectRequest::kType:
      return StartCall<InspectRequest>(channel, message);
    case FenceRequest::kType:
      return StartCall<FenceRequest>(channel, message);
    case AttachRequest::kType:
      return IsLogThread() && StartCall<AttachRequest>(channel, message);
    case FetchLogRequest::kType:
      return StartCall<FetchLogRequest>(channel, message);
    case FetchPagesRequest::kType:
      return StartCall<FetchPagesRequest>(channel, message);
    case CreateVolumeRequest::kType:
      return StartCall<CreateVolumeRequest>(channel, message);
    case SeedVolumeRequest::kType:
      return StartCall<SeedVolumeRequest>(channel, message);
    case AssignArchiveTasksRequest::kType:
      return StartCall<AssignArchiveTasksRequest>(channel, message);
    case DeleteVolumeRequest::kType:
      return StartCall<DeleteVolumeRequest>(channel, message);
    case SaveCatalogEntryRequest::kType:
      return StartCall<SaveCatalogEntryRequest>(channel, message);
    case ExchangeStateMarker::kType:
      return StartCall<ExchangeStateMarker>(channel, message);
    case NodeStatusRequest::kType:
      return StartCall<NodeStatusRequest>(channel, message);
    case ChangeMembersRequest::kType:
      return StartCall<ChangeMembersRequest>(channel, message);
    case ScrubRequest::kType:
      return StartCall<ScrubRequest>(channel, message);
    case PageHashesRequest::kType:
      return StartCall<PageHashesRequest>(channel, message);
    case PollSlicesRequest::kType:
      return StartCall<PollSlicesRequest>(channel, message);
    case FetchSliceLogRequest::kType:
      return StartCall<FetchSliceLogRequest>(channel, message);
    case FetchSlicePagesRequest::kType:
      return StartCall<FetchSlicePagesRequest>(channel, message);
    case SliceStatusRequest::kType:
      return StartCall<SliceStatusRequest>(channel, message);
    case ChangeSliceMapRequest::kType:
      return StartCall<ChangeSliceMapRequest>(channel, message);
    case PrepareSliceRecoveryRequest::kType:
      return StartCall<PrepareSliceRecoveryRequest>(channel, message);
    case DeleteSlicesRequest::kType:
      return StartCall<DeleteSlicesRequest>(channel, message);
    default:
      return false;
  }
}

template <typename Request>
bool RequestHandler::StartCall(rpc::Channel& channel, const rpc::Message& message) {
  std::optional<Request> request = Decode<Request>(message.payload);
  if (!request.has_value() || message.call_id == 0) return false;
  context_.fibers.Start(
      [this, request = *std::move(request), channel = channel.shared_from_this(), call_id = message.call_id] {
        const auto reply = context_.fibers.CallOnLogThread([&] { return Serve(request, *channel); });
        reply.ok() ? channel->Reply(call_id, Encode(*reply)) : channel->ReplyError(call_id, reply.status());
      });
  return true;
}

template <typename Notice>
bool RequestHandler::HandleNotice(const rpc::Message& message) {
  const std::optional<Notice> notice = Decode<Notice>(message.payload);
  if (!notice.has_value()) return false;
  if (IsLogThread()) {
    Handle(*notice);
  } else {
    context_.fibers.StartOn(context_.environment.loop, [this, notice] { Handle(*notice); });
  }
  return true;
}

bool RequestHandler::HandleAppend(rpc::Channel& channel, std::string_view payload) {
  ByteReader reader(payload);
  AppendMessage message;
  ReadEncoded(reader, message);
  const std::string_view bytes = reader.GetRemaining();
  if (!reader.IsValid() || ComputeChecksum(bytes, message.start_lsn) != message.checksum) return false;
  const std::optional<SharedBytes> frame =
      message.is_compressed ? SharedBytes::TakeCompressedFrame(bytes) : SharedBytes::Take(std::string(bytes));
  if (!frame.has_value() || !IsWellFormedFrame(message.start_lsn, frame->view)) return false;
  if (const auto volume_copy = volumes_.Find(message.volume_id))
    volume_copy->Append(message, *frame, channel);
  return true;
}

void RequestHandler::Handle(const AdmitMessage& message) {
  if (const auto volume_copy = volumes_.Find(message.volume_id)) volume_copy->Admit(message);
}

void RequestHandler::Handle(const RetireMessage& message) {
  const auto volume_copy = volumes_.Find(message.volume_id);
  if (volume_copy == nullptr || volume_copy->GetPromisedEpoch() != message.epoch) return;
  CountRarePath("copy_retired");
  context_.fibers.Start([this, volume_id = message.volume_id] { volumes_.Delete(volume_id); });
}

void RequestHandler::Handle(const NodeRestartedMessage& message) {
  context_.fibers.Start([this, message] {
    const VolumeCopies& volume_copies = volumes_.GetVolumeCopies();
    int notified_count = 0;
    for (auto position = volume_copies.begin(); position != volume_copies.end();) {
      const auto [volume_id, volume_copy] = *position;
      const auto channel = volume_copy->GetWriterChannel();
      if (channel != nullptr && FindMember(volume_copy->GetPeers(), message.node_name) != nullptr) {
        channel->Send(message);
        if (++notified_count % kWritersPerNotice == 0 &&
            !context_.fibers.Sleep(context_.options.retry_delay_ns))
          return;
      }
      position = volume_copies.upper_bound(volume_id);
    }
  });
}

absl::StatusOr<std::shared_ptr<VolumeCopy>> RequestHandler::FindVolumeCopy(VolumeId volume_id) const {
  if (auto volume_copy = volumes_.Find(volume_id)) return volume_copy;
  return absl::NotFoundError(fmt::format("node {} has no volume {}", context_.options.name, volume_id));
}

absl::StatusOr<std::shared_ptr<VolumeCopy>> RequestHandler::FindVolumeCopyToFence(
    const FenceRequest& request) {
  if (request.boot_id != context_.boot_id) return absl::FailedPreconditionError("the node has restarted");
  if (!request.empty_copy.has_value()) return FindVolumeCopy(request.volume_id);
  return volumes_.FindOrCreate(request.volume_id, *request.empty_copy, true);
}

absl::StatusOr<CopyState> RequestHandler::GetDurableState(const std::shared_ptr<VolumeCopy>& volume_copy) {
  CopyState state{.node_name = context_.options.name, .boot_id = context_.boot_id};
  if (volume_copy == nullptr) return state;
  StoredVolume& stored = volume_copy->GetStored();
  if (!stored.WaitForMetadata(context_.fibers.GetNowNs() + context_.options.peer_timeout_ns) ||
      stored.IsDeleted()) {
    return absl::UnavailableError("the node cannot write its journal");
  }
  volume_copy->DescribeState(state);
  return state;
}

absl::StatusOr<CopyState> RequestHandler::Serve(const InspectRequest& request, rpc::Channel& /*channel*/) {
  const std::shared_ptr<VolumeCopy> volume_copy = volumes_.Find(request.volume_id);
  TUSKER_ASSIGN_OR_RETURN(CopyState state, GetDurableState(volume_copy));
  if (request.writer_ping_timeout_ns == 0 || state.writer_address.empty()) return state;
  const std::shared_ptr<rpc::Channel> writer = volume_copy->GetWriterChannel();
  writer->SendPing();
  const int64_t deadline_ns = context_.fibers.GetNowNs() + request.writer_ping_timeout_ns;
  while (!writer->IsClosed() && writer->HasUnansweredPing() && context_.fibers.GetNowNs() < deadline_ns &&
         context_.fibers.Sleep(kPingPollIntervalNs)) {
  }
  if (writer->HasUnansweredPing()) state.writer_address.clear();
  return state;
}

absl::StatusOr<CopyState> RequestHandler::Serve(const FenceRequest& request, rpc::Channel& /*channel*/) {
  const auto volume_copy = FindVolumeCopyToFence(request);
  if (!volume_copy.ok()) return volume_copy.status();
  (*volume_copy)->Fence(request.epoch);
  return GetDurableState(*volume_copy);
}

absl::StatusOr<CopyState> RequestHandler::Serve(const AttachRequest& request, rpc::Channel& channel) {
  TUSKER_RETURN_IF_ERROR(key_guard_.CheckKey(request.peers));
  const auto volume_copy = FindVolumeCopyToFence(request.fence);
  if (!volume_copy.ok()) return volume_copy.status();
  if ((*volume_copy)->LacksPageFile() && request.fence.epoch >= (*volume_copy)->GetPromisedEpoch() &&
      !CanPeersRebuildCopy(context_, request)) {
    return absl::UnavailableError(
        "the page file is missing, and too few peers have the volume to rebuild it");
  }
  const bool lacks_page_file =
      (*volume_copy)->LacksPageFile() && request.fence.epoch >= (*volume_copy)->GetPromisedEpoch();
  if ((lacks_page_file || (*volume_copy)->HoldsAbandonedCommits(request)) &&
      !(*volume_copy)->IsShuttingDown()) {
    CountRarePath(lacks_page_file ? "incomplete_copy_deleted" : "diverged_copy_deleted");
    LogError("volume {}: this copy {}, and will be rebuilt", request.fence.volume_id,
             lacks_page_file ? "lacks its pages" : "holds commits that a recovery has abandoned");
    volumes_.Delete(request.fence.volume_id);
  }
  // The writer's next attempt creates an empty copy.
  if ((*volume_copy)->IsShuttingDown()) return absl::UnavailableError("the copy has been deleted");
  if (absl::Status status = (*volume_copy)->Attach(request, channel); !status.ok()) return status;
  return GetDurableState(*volume_copy);
}

absl::StatusOr<FetchLogReply> RequestHandler::Serve(const FetchLogRequest& request,
                                                    rpc::Channel& /*channel*/) {
  const auto volume_copy = FindVolumeCopy(request.credentials.volume_id);
  if (!volume_copy.ok()) return volume_copy.status();
  return ServeFetchLog(context_, (*volume_copy)->GetStored(), request);
}

absl::StatusOr<FetchPagesReply> RequestHandler::Serve(const FetchPagesRequest& request,
                                                      rpc::Channel& /*channel*/) {
  const auto volume_copy = FindVolumeCopy(request.credentials.volume_id);
  if (!volume_copy.ok()) return volume_copy.status();
  (*volume_copy)->RecordActivity();
  return ServeFetchPages(**volume_copy, request);
}

absl::StatusOr<ArchiveReport> RequestHandler::Serve(const AssignArchiveTasksRequest& request,
                                                    rpc::Channel& /*channel*/) {
  return archive_service_.AssignTasks(request);
}

absl::Status RequestHandler::ValidateNewVolume(const CreateVolumeRequest& request, const SeedOrigin& origin) {
  if (absl::Status status = ValidateMembers(request.members); !status.ok()) return status;
  if (origin.slice_map.has_value()) {
    TUSKER_RETURN_IF_ERROR(ValidateSliceMap(*origin.slice_map));
    if (!origin.is_branch) return absl::InvalidArgumentError("slice_map requires is_branch");
  }
  if (FindMember(ListSeedingNodes(request.members, origin), context_.options.name) == nullptr) {
    return absl::InvalidArgumentError(
        fmt::format("node {} is not a member of volume {}", context_.options.name, request.volume_id));
  }
  return key_guard_.CheckKey(request.members);
}

absl::StatusOr<SeedProgress> RequestHandler::Serve(const SeedVolumeRequest& request,
                                                   rpc::Channel& /*channel*/) {
  TUSKER_RETURN_IF_ERROR(ValidateNewVolume(request.volume, request.origin));
  if (request.volume.holds_log) archive_service_.HoldNewVolume(request.volume.volume_id);
  TUSKER_ASSIGN_OR_RETURN(SeedProgress progress, volumes_.SeedVolume(request));
  if (progress.stage != SeedStage::kComplete) return progress;
  TUSKER_RETURN_IF_ERROR(GetDurableState(volumes_.Find(request.volume.volume_id)).status());
  if (request.first_image.has_value())
    progress.first_image = archive_service_.PollFirstImage(*request.first_image);
  return progress;
}

absl::StatusOr<EmptyReply> RequestHandler::Serve(const CreateVolumeRequest& request,
                                                 rpc::Channel& /*channel*/) {
  TUSKER_RETURN_IF_ERROR(ValidateNewVolume(request));
  if (request.holds_log) archive_service_.HoldNewVolume(request.volume_id);
  const VolumeIdentity identity{request.database_name, HashInteger(request.volume_id), request.members};
  const auto volume_copy = volumes_.FindOrCreate(request.volume_id, identity, false);
  if (!volume_copy.ok()) return volume_copy.status();
  const auto state = GetDurableState(*volume_copy);
  if (!state.ok()) return state.status();
  if (state->identity.database_name != request.database_name) {
    return absl::AlreadyExistsError(fmt::format("volume {} belongs to database \"{}\"", request.volume_id,
                                                state->identity.database_name));
  }
  return EmptyReply{};
}

absl::StatusOr<EmptyReply> RequestHandler::Serve(const DeleteVolumeRequest& request,
                                                 rpc::Channel& /*channel*/) {
  volumes_.Delete(request.volume_id);
  return EmptyReply{};
}

absl::StatusOr<EmptyReply> RequestHandler::Serve(const SaveCatalogEntryRequest& request,
                                                 rpc::Channel& /*channel*/) {
  const auto volume_copy = FindVolumeCopy(request.volume_id);
  if (!volume_copy.ok()) return volume_copy.status();
  (*volume_copy)->GetStored().SaveCatalogEntry(request.entry);
  if (const auto state = GetDurableState(*volume_copy); !state.ok()) return state.status();
  return EmptyReply{};
}

absl::StatusOr<StateMarker> RequestHandler::Serve(const ExchangeStateMarker& request,
                                                  rpc::Channel& /*channel*/) {
  return state_marker_.ExchangeMarker(request);
}

absl::StatusOr<EmptyReply> RequestHandler::Serve(const ChangeMembersRequest& request,
                                                 rpc::Channel& /*channel*/) {
  if (absl::Status status = ValidateMembers(request.members); !status.ok()) return status;
  const auto volume_copy = FindVolumeCopy(request.volume_id);
  if (!volume_copy.ok()) return volume_copy.status();
  const auto writer_channel = (*volume_copy)->GetWriterChannel();
  if (writer_channel == nullptr) return absl::UnavailableError("no writer is attached to this node");
  writer_channel->Send(request);
  return EmptyReply{};
}

absl::StatusOr<EmptyReply> RequestHandler::Serve(const ScrubRequest& request, rpc::Channel& /*channel*/) {
  const auto volume_copy = FindVolumeCopy(request.volume_id);
  if (!volume_copy.ok()) return volume_copy.status();
  (*volume_copy)->StartScrub();
  return EmptyReply{};
}

absl::StatusOr<PageHashes> RequestHandler::Serve(const PageHashesRequest& request,
                                                 rpc::Channel& /*channel*/) {
  if (request.slice_index.has_value()) {
    TUSKER_ASSIGN_OR_RETURN(const auto copy, slices_.FindCopy({request.volume_id, *request.slice_index}));
    return copy->ServePageHashes(request.first_page_id);
  }
  const auto volume_copy = FindVolumeCopy(request.volume_id);
  if (!volume_copy.ok()) return volume_copy.status();
  (*volume_copy)->RecordActivity();
  // Such a copy lacks pages without being behind by their LSNs.
  if ((*volume_copy)->GetTrust() == Trust::kEmpty) return absl::DataLossError("the copy is being rebuilt");
  if (SliceMonitor* const monitor = (*volume_copy)->FindSliceMonitor()) {
    SliceStatus status = monitor->GetStatus();
    if (status.map.has_value() && status.map->is_serving)
      return PageHashes{.slice_map = std::move(status.map)};
  }
  return (*volume_copy)->GetStored().GetShard().ComputePageHashes(request.first_page_id);
}

absl::StatusOr<NodeStatus> RequestHandler::Serve(const NodeStatusRequest& request,
                                                 rpc::Channel& /*channel*/) {
  context_.journal->CheckSegments();  // An idle node has no timer of its own.
  context_.disk_probe.StartIfDue(context_.fail);
  // The controller then counts the node as down, and replaces it unless the disk returns.
  if (context_.journal->IsHung() || context_.disk_probe.IsHung())
    return absl::UnavailableError("the node's disk does not complete its writes");
  const io::DiskSpace space = context_.disk_budget.ReadSpace();
  NodeStatus status = GetStatus(request);
  // Otherwise an outage of the archive would lower every database's limit, and so refuse writes.
  status.disk_free_bytes = space.free_bytes + archive_service_.MeasureReleasableBytes();
  status.disk_total_bytes = space.total_bytes;
  status.wall_time_us = context_.environment.GetClock().GetWallTimeUs();
  return status;
}

NodeStatus RequestHandler::GetStatus(const NodeStatusRequest& request) const {
  const Journal& journal = *context_.journal;
  NodeStatus status{.name = context_.options.name, .boot_id = context_.boot_id};
  status.journal_bytes = journal.GetFileBytes();
  status.is_disk_full = context_.IsDiskFull();
  uint64_t unconverted_count = 0;
  uint64_t unconverted_bytes = 0;
  for (const auto& [volume_id, volume_copy] : volumes_.GetVolumeCopies()) {
    ++status.volume_count;
    status.is_disk_full = status.is_disk_full || volume_copy->IsWaitingForDiskSpace();
    status.trusted_volume_count += volume_copy->GetTrust() == Trust::kTrusted ? 1 : 0;
    status.empty_volume_count += volume_copy->GetTrust() == Trust::kEmpty ? 1 : 0;
    status.max_promised_generation =
        std::max(status.max_promised_generation, volume_copy->GetPromisedEpoch().generation);
    status.stored_bytes += volume_copy->GetStored().GetRecord().root.block_count * page::kPageBytes;
    const StoreRoot& root = volume_copy->GetStored().GetRecord().root;
    unconverted_count += root.HasPageFile() ? 1 : 0;
    unconverted_bytes += EstimateUnconvertedBytes(root);
    const LaggingCopy copy{volume_id, volume_copy->GetLagBytes(), volume_copy->IsLagging(),
                           volume_copy->GetWriterChannel() != nullptr};
    if (request.volume_ids.empty() && (copy.is_lagging || !copy.has_writer))
      status.lagging_copies.push_back(copy);
    if (request.includes_all_volumes) status.volumes.push_back(volume_copy->GetStatus());
  }
  for (const VolumeId volume_id : request.volume_ids) {
    const auto volume_copy = volumes_.Find(volume_id);
    if (volume_copy == nullptr || request.includes_all_volumes) continue;
    status.volumes.push_back(volume_copy->GetStatus());
    status.volumes.back().catalog_entry = volume_copy->GetStored().GetRecord().catalog_entry;
  }
  const NodeCounters& counters = context_.counters;
  status.counters = {{"appended_log_bytes_total", counters.appended_log_bytes},
                     {"journal_batches_total", journal.GetBatchCount()},
                     {"shared_log_limit_bytes_per_second", context_.shared_log_limiter.GetBytesPerSecond()},
                     {"journal_written_bytes_total", journal.GetWrittenBytes()},
                     {"copied_forward_bytes_total", counters.copied_forward_bytes},
                     {"checkpoints_total", counters.checkpoint_count},
                     {"served_pages_total", counters.served_page_count},
                     {"forwarded_pages_total", counters.forwarded_page_count},
                     {"batch_pages_total", counters.batch_page_count},
                     {"batch_reply_bytes_total", counters.batch_reply_bytes},
                     {"read_blocks_total", context_.store_resources.GetReadBlockCount()},
                     {"written_blocks_total", context_.store_resources.GetWrittenBlockCount()},
                     {"block_reads_total", context_.store_resources.read_count},
                     {"block_writes_total", context_.store_resources.write_count},
                     {"fetched_log_bytes_total", counters.fetched_log_bytes},
                     {"fetched_pages_total", counters.fetched_page_count},
                     {"repaired_pages_total", counters.repaired_page_count},
                     {"linked_file_bytes_total", counters.linked_file_bytes},
                     {"creation_snapshots", volumes_.GetSnapshots().GetSnapshotCount()},
                     {"scrubbed_pages_total", counters.scrubbed_page_count},
                     {kDataKeyCounterName, context_.options.data_keys.GetCurrentId()},
                     {"files_with_old_key", context_.old_key_paths.size()},
                     {"archives_with_old_key", archive_service_.CountArchivesWithOldKey()},
                     {"unconverted_volumes", unconverted_count},
                     {"unconverted_bytes", unconverted_bytes},
                     {"retained_log_written_bytes_total", context_.retention.written_bytes},
                     {"retained_log_bytes", context_.retention.file_bytes},
                     {"archive_held_volumes", context_.retention.archived_lsns.size()},
                     {"redo_memory_bytes", context_.redo_bytes},
                     {"early_frame_bytes", context_.early_frame_bytes},
                     {"page_cache_reserved_bytes", context_.cache.GetReservedBytes()}};
  std::ranges::move(context_.run_resources.counters.ListValues(), std::back_inserter(status.counters));
  slices_.AddStatus(status);
  return status;
}

}  // namespace tusker::storage
