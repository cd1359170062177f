// Decodes the messages that a node receives, and passes them to its volumes. Loop thread only.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "storage/scheduling/sharing_detector.h"
#include "storage/volume_table.h"

namespace tusker::storage {

class RequestHandler {
 public:
  RequestHandler(NodeContext& context, VolumeTable& volumes) : context_(context), volumes_(volumes) {}

  // Never parks. Returns false if the message is malformed or of an unknown type.
  bool HandleMessage(rpc::Channel& channel, const rpc::Message& message);

  NodeStatus GetStatus(const NodeStatusRequest& request) const;

 private:
  struct QueuedRead {
    GetPageRequest request;
    std::weak_ptr<rpc::Channel> channel;
    uint32_t call_id = 0;
  };

  struct ReadQueue {
    std::deque<QueuedRead> reads;  // Each writer bounds its own reads in flight.
    int reader_count = 0;
  };

  // Runs the overload of Serve on a fiber, and sends its reply.
  template <typename Request>
  bool StartCall(rpc::Channel& channel, const rpc::Message& message);
  template <typename Notice>
  bool HandleNotice(const rpc::Message& message);

  absl::StatusOr<EmptyReply> Serve(const CreateVolumeRequest& request, rpc::Channel& channel);
  absl::StatusOr<EmptyReply> Serve(const DeleteVolumeRequest& request, rpc::Channel& channel);
  absl::StatusOr<EmptyReply> Serve(const SaveCatalogEntryRequest& request, rpc::Channel& channel);
  absl::StatusOr<NodeStatus> Serve(const NodeStatusRequest& request, rpc::Channel& channel);
  absl::StatusOr<EmptyReply> Serve(const ChangeMembersRequest& request, rpc::Channel& channel);
  absl::StatusOr<EmptyReply> Serve(const ScrubRequest& request, rpc::Channel& channel);
  absl::StatusOr<PageHashes> Serve(const PageHashesRequest& request, rpc::Channel& channel);
  absl::StatusOr<ReplicaState> Serve(const InspectRequest& request, rpc::Channel& channel);
  absl::StatusOr<ReplicaState> Serve(const FenceRequest& request, rpc::Channel& channel);
  absl::StatusOr<ReplicaState> Serve(const AttachRequest& request, rpc::Channel& channel);
  absl::StatusOr<FetchLogReply> Serve(const FetchLogRequest& request, rpc::Channel& channel);
  absl::StatusOr<FetchPagesReply> Serve(const FetchPagesRequest& request, rpc::Channel& channel);
  void Handle(const AdmitMessage& message);
  void Handle(const RetireMessage& message);
  void Handle(const NodeRestartedMessage& message);

  bool HandleAppend(rpc::Channel& channel, std::string_view payload);
  bool QueueRead(rpc::Channel& channel, const rpc::Message& message);
  int GetMaxReaderCount() const;
  void ServeQueuedReads(VolumeId volume_id, ReadQueue& queue);

  absl::StatusOr<std::shared_ptr<Replica>> FindReplica(VolumeId volume_id) const;
  absl::StatusOr<std::shared_ptr<Replica>> FindReplicaToFence(const FenceRequest& request);
  // Waits until what it reports is durable. `replica` may be null.
  absl::StatusOr<ReplicaState> GetDurableState(const std::shared_ptr<Replica>& replica);

  NodeContext& context_;
  VolumeTable& volumes_;
  std::map<VolumeId, ReadQueue> read_queues_;  // Of the volumes that have readers.
  Semaphore read_slots_{context_.options.max_concurrent_reads};
  // Short, so that the occasional queries of idle databases do not slow the reads of a busy one.
  SharingDetector disk_sharing_{20 * kMillisecond};
};

}  // namespace tusker::storage
