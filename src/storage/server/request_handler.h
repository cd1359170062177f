// Decodes the messages that a node receives, except for page reads, and passes them to its volumes on
// the log thread.
#pragma once

#include <memory>

#include "storage/archiving/archive_service.h"
#include "storage/server/key_guard.h"
#include "storage/slices/slice_table.h"
#include "storage_protocol/state_marker_file.h"

namespace tusker::storage {

class RequestHandler {
 public:
  RequestHandler(NodeContext& context, VolumeTable& volumes, SliceTable& slices)
      : context_(context), volumes_(volumes), slices_(slices) {}

  // Call it on the channel's thread. Never parks. Returns false if the message is malformed or of an unknown
  // type.
  bool HandleMessage(rpc::Channel& channel, const rpc::Message& message);

  // Log thread only.
  NodeStatus GetStatus(const NodeStatusRequest& request) const;

 private:
  // Runs the overload of Serve on a fiber, and sends its reply.
  template <typename Request>
  bool StartCall(rpc::Channel& channel, const rpc::Message& message);
  template <typename Notice>
  bool HandleNotice(const rpc::Message& message);

  absl::StatusOr<EmptyReply> Serve(const CreateVolumeRequest& request, rpc::Channel& channel);
  absl::StatusOr<SeedProgress> Serve(const SeedVolumeRequest& request, rpc::Channel& channel);
  absl::StatusOr<ArchiveReport> Serve(const AssignArchiveTasksRequest& request, rpc::Channel& channel);
  absl::StatusOr<EmptyReply> Serve(const DeleteVolumeRequest& request, rpc::Channel& channel);
  absl::StatusOr<EmptyReply> Serve(const SaveCatalogEntryRequest& request, rpc::Channel& channel);
  absl::StatusOr<StateMarker> Serve(const ExchangeStateMarker& request, rpc::Channel& channel);
  absl::StatusOr<NodeStatus> Serve(const NodeStatusRequest& request, rpc::Channel& channel);
  absl::StatusOr<EmptyReply> Serve(const ChangeMembersRequest& request, rpc::Channel& channel);
  absl::StatusOr<EmptyReply> Serve(const ScrubRequest& request, rpc::Channel& channel);
  absl::StatusOr<PageHashes> Serve(const PageHashesRequest& request, rpc::Channel& channel);
  absl::StatusOr<CopyState> Serve(const InspectRequest& request, rpc::Channel& channel);
  absl::StatusOr<CopyState> Serve(const FenceRequest& request, rpc::Channel& channel);
  absl::StatusOr<CopyState> Serve(const AttachRequest& request, rpc::Channel& channel);
  absl::StatusOr<FetchLogReply> Serve(const FetchLogRequest& request, rpc::Channel& channel);
  absl::StatusOr<FetchPagesReply> Serve(const FetchPagesRequest& request, rpc::Channel& channel);
  // These are in slice_requests.cc.
  absl::StatusOr<SliceNodeReport> Serve(const PollSlicesRequest& request, rpc::Channel& channel);
  absl::StatusOr<FetchSliceLogReply> Serve(const FetchSliceLogRequest& request, rpc::Channel& channel);
  absl::StatusOr<FetchPagesReply> Serve(const FetchSlicePagesRequest& request, rpc::Channel& channel);
  absl::StatusOr<SliceStatus> Serve(const SliceStatusRequest& request, rpc::Channel& channel);
  absl::StatusOr<EmptyReply> Serve(const ChangeSliceMapRequest& request, rpc::Channel& channel);
  absl::StatusOr<SliceCheckpoints> Serve(const PrepareSliceRecoveryRequest& request, rpc::Channel& channel);
  absl::StatusOr<EmptyReply> Serve(const DeleteSlicesRequest& request, rpc::Channel& channel);
  void Handle(const AdmitMessage& message);
  void Handle(const RetireMessage& message);
  void Handle(const NodeRestartedMessage& message);

  bool IsLogThread() const { return io::EventLoop::GetCurrent() == &context_.environment.loop; }
  bool HandleAppend(rpc::Channel& channel, std::string_view payload);

  absl::Status ValidateNewVolume(const CreateVolumeRequest& request,
                                 const SeedOrigin& origin = {});  // Parks.
  absl::StatusOr<std::shared_ptr<VolumeCopy>> FindVolumeCopy(VolumeId volume_id) const;
  absl::StatusOr<std::shared_ptr<VolumeCopy>> FindVolumeCopyToFence(const FenceRequest& request);
  // Waits until what it reports is durable. `volume_copy` may be null.
  absl::StatusOr<CopyState> GetDurableState(const std::shared_ptr<VolumeCopy>& volume_copy);

  NodeContext& context_;
  VolumeTable& volumes_;
  SliceTable& slices_;
  KeyGuard key_guard_{context_, volumes_};
  ArchiveService archive_service_{context_, volumes_};
  StateMarkerFile state_marker_{context_.environment.disk, context_.options.data_directory};
};

}  // namespace tusker::storage
