// The requests for many pages of one connection.
#pragma once

#include <list>
#include <memory>

#include "storage/server/bulk_read_gate.h"
#include "storage/slices/slice_table.h"
#include "storage/volume_table.h"
#include "storage_protocol/page_batch.h"

namespace tusker::storage {

// Belongs to the connection's thread, which is a background thread. So no single read waits for its work.
class PageBatchQueue : public std::enable_shared_from_this<PageBatchQueue> {
 public:
  PageBatchQueue(NodeContext& context, VolumeTable& volumes, const SliceTable& slices, BulkReadGate& gate,
                 std::weak_ptr<rpc::Channel> channel)
      : context_(context), volumes_(volumes), slices_(slices), gate_(gate), channel_(std::move(channel)) {}

  // Never parks. Returns false if the message is malformed.
  bool AddRequest(const rpc::Message& message);

 private:
  struct QueuedBatch {
    GetPageBatchRequest request;
    uint32_t call_id = 0;
  };
  using Pieces = absl::StatusOr<std::vector<std::string>>;

  void ServeQueuedBatches();
  void ReplyWithPages(const QueuedBatch& batch);
  // Each `page_ids` is a part of those of `request`.
  Pieces ReadWholeVolume(PageService& pages, const GetPageBatchRequest& request,
                         std::span<const page::PageId> page_ids);
  Pieces ReadSlice(PageService& pages, const GetPageBatchRequest& request,
                   std::span<const page::PageId> page_ids);

  NodeContext& context_;
  VolumeTable& volumes_;
  const SliceTable& slices_;
  BulkReadGate& gate_;
  const std::weak_ptr<rpc::Channel> channel_;
  std::list<QueuedBatch> batches_;
  int active_count_ = 0;
};

}  // namespace tusker::storage
