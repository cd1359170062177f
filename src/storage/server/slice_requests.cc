// RequestHandler's calls about sliced volumes.
#include <fmt/format.h>

#include "common/status.h"
#include "storage/server/request_handler.h"
#include "storage/slices/slice_log_service.h"
#include "storage/slices/slice_monitor.h"
#include "storage_protocol/slice_rules.h"

namespace tusker::storage {

absl::StatusOr<SliceNodeReport> RequestHandler::Serve(const PollSlicesRequest& request,
                                                      rpc::Channel& /*channel*/) {
  TUSKER_RETURN_IF_ERROR(key_guard_.CheckKey(request.committed.configuration.GetAllMembers()));
  if (volumes_.IsSeeding(request.volume_id)) {
    // The branch's writer has started without this node.
    if (request.committed.GetLastEpoch() != Epoch()) volumes_.CancelSeeding(request.volume_id);
    return absl::UnavailableError("the volume's slices are being seeded");
  }
  return slices_.HandlePoll(request);
}

absl::StatusOr<FetchSliceLogReply> RequestHandler::Serve(const FetchSliceLogRequest& request,
                                                         rpc::Channel& /*channel*/) {
  TUSKER_ASSIGN_OR_RETURN(const auto volume_copy, FindVolumeCopy(request.volume_id));
  return ServeSliceLog(context_, volume_copy->GetStored(), request);
}

absl::StatusOr<FetchPagesReply> RequestHandler::Serve(const FetchSlicePagesRequest& request,
                                                      rpc::Channel& /*channel*/) {
  const VolumeId volume_id = request.pages.credentials.volume_id;
  if (request.reads_snapshot)
    return volumes_.GetSnapshots().FetchPages(volume_id, request.slice_index, request.pages);
  TUSKER_ASSIGN_OR_RETURN(const auto copy, slices_.FindCopy({volume_id, request.slice_index}));
  return copy->ServeFetchPages(request.pages);
}

absl::StatusOr<SliceStatus> RequestHandler::Serve(const SliceStatusRequest& request,
                                                  rpc::Channel& /*channel*/) {
  TUSKER_ASSIGN_OR_RETURN(const auto volume_copy, FindVolumeCopy(request.volume_id));
  SliceMonitor* const monitor = volume_copy->FindSliceMonitor();
  SliceStatus status = monitor != nullptr ? monitor->GetStatus() : SliceStatus();
  if (volume_copy->GetWriterChannel() != nullptr) status.writer_epoch = volume_copy->GetPromisedEpoch();
  status.stored_bytes = volume_copy->GetStored().GetStoredBytes();
  return status;
}

absl::StatusOr<EmptyReply> RequestHandler::Serve(const ChangeSliceMapRequest& request,
                                                 rpc::Channel& channel) {
  TUSKER_ASSIGN_OR_RETURN(const SliceStatus status, Serve(SliceStatusRequest{request.volume_id}, channel));
  if (request.replaced_lsn != status.slice_map_lsn) {
    return absl::AbortedError(fmt::format("replaced_lsn is {}, but the slice map ends at LSN {}",
                                          request.replaced_lsn, status.slice_map_lsn));
  }
  TUSKER_RETURN_IF_ERROR(CheckSliceMapChange(status, request.map));
  const auto writer_channel = volumes_.Find(request.volume_id)->GetWriterChannel();
  if (writer_channel == nullptr) return absl::UnavailableError("no writer is attached to this node");
  if (writer_channel->GetPeerVersion() < kSlicingPeerVersion)
    return absl::FailedPreconditionError("the writer's release does not support slices");
  writer_channel->Send(request);
  return EmptyReply{};
}

absl::StatusOr<SliceCheckpoints> RequestHandler::Serve(const PrepareSliceRecoveryRequest& request,
                                                       rpc::Channel& /*channel*/) {
  return slices_.PrepareRecovery(request);
}

absl::StatusOr<EmptyReply> RequestHandler::Serve(const DeleteSlicesRequest& request,
                                                 rpc::Channel& /*channel*/) {
  if (slices_.DeleteSlices(request)) volumes_.GetSnapshots().RemoveSnapshot(request.volume_id);
  return EmptyReply{};
}

}  // namespace tusker::storage
