// The page reads of one connection. A backlog waits here, and not in front of other connections' reads.
#pragma once

#include <list>
#include <memory>

#include "storage/slices/slice_table.h"
#include "storage/volume_table.h"

namespace tusker::storage {

// Belongs to the connection's thread. If that is the log thread, page threads build the pages.
class PageReadQueue : public std::enable_shared_from_this<PageReadQueue> {
 public:
  PageReadQueue(NodeContext& context, VolumeTable& volumes, const SliceTable& slices,
                std::weak_ptr<rpc::Channel> channel)
      : context_(context), volumes_(volumes), slices_(slices), channel_(std::move(channel)) {}

  // Never parks. Returns false if the message is malformed.
  bool AddRequest(const rpc::Message& message);

 private:
  struct QueuedRead {
    GetPageRequest request;
    uint32_t call_id = 0;
    bool is_forwarded = false;  // It came as a GetSlicePageRequest.
  };

  int GetMaxReaderCount() const;
  void ServeQueuedReads();
  // Returns null if the read must wait for a slice.
  absl::StatusOr<BlockPointer> ReadPage(const QueuedRead& read);
  // Such a read uses no disk while it waits, so it does not count in `reader_count_`.
  void StartWaitingRead(const QueuedRead& read);
  void ReplyWithPage(const QueuedRead& read, absl::FunctionRef<absl::StatusOr<BlockPointer>()> read_page);

  NodeContext& context_;
  VolumeTable& volumes_;
  const SliceTable& slices_;
  const std::weak_ptr<rpc::Channel> channel_;
  std::list<QueuedRead> reads_;  // Each writer bounds its own reads in flight.
  int reader_count_ = 0;
  int waiting_read_count_ = 0;
};

}  // namespace tusker::storage
