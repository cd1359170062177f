// The page reads of one connection. A backlog waits here, and not in front of other connections' reads.
#pragma once

#include <list>
#include <memory>

#include "storage/volume_table.h"

namespace tusker::storage {

// Belongs to the connection's thread. If that is the log thread, page threads build the pages.
class PageReadQueue : public std::enable_shared_from_this<PageReadQueue> {
 public:
  PageReadQueue(NodeContext& context, VolumeTable& volumes, std::weak_ptr<rpc::Channel> channel)
      : context_(context), volumes_(volumes), channel_(std::move(channel)) {}

  // Never parks. Returns false if the message is malformed.
  bool AddRequest(const rpc::Message& message);

 private:
  struct QueuedRead {
    GetPageRequest request;
    uint32_t call_id = 0;
  };

  int GetMaxReaderCount() const;
  void ServeQueuedReads();
  absl::StatusOr<BlockPointer> ReadPage(const GetPageRequest& request);

  NodeContext& context_;
  VolumeTable& volumes_;
  const std::weak_ptr<rpc::Channel> channel_;
  std::list<QueuedRead> reads_;  // Each writer bounds its own reads in flight.
  int reader_count_ = 0;
};

}  // namespace tusker::storage
