#include "storage/server/page_batch_queue.h"

#include "common/fault_injection.h"
#include "common/status.h"
#include "io/parallel.h"

namespace tusker::storage {
namespace {

// Some wait for the disk while another is being encoded.
constexpr int kMaxActiveBatchCount = 8;
constexpr size_t kMaxQueuedBatchCount = 1024;
constexpr size_t kMaxConcurrentParts = 8;
// A reader that does not take its replies gets refusals instead.
constexpr size_t kMaxUnsentBytes = 16 * kMiB;

// Consecutive pages of a request that one service has.
struct BatchPart {
  std::shared_ptr<PageService> pages;  // Null if this node does not store them.
  size_t first_index = 0;
  size_t page_count = 0;
  std::vector<std::string> pieces;  // Empty after a failure.
};

}  // namespace

bool PageBatchQueue::AddRequest(const rpc::Message& message) {
  std::optional<GetPageBatchRequest> request = Decode<GetPageBatchRequest>(message.payload);
  if (!request.has_value() || !request->IsValid() || message.call_id == 0) return false;
  if (batches_.size() == kMaxQueuedBatchCount) {
    channel_.lock()->ReplyError(message.call_id, absl::UnavailableError("too many page batches are queued"));
    return true;
  }
  context_.disk_sharing.RecordUse(request->volume_id, context_.fibers.GetNowNs());
  batches_.push_back({*std::move(request), message.call_id});
  if (active_count_ < kMaxActiveBatchCount)
    context_.fibers.Start([queue = shared_from_this()] { queue->ServeQueuedBatches(); });
  return true;
}

void PageBatchQueue::ServeQueuedBatches() {
  ++active_count_;
  while (!batches_.empty()) {
    const QueuedBatch batch = std::move(batches_.front());
    batches_.pop_front();
    if (!channel_.expired()) ReplyWithPages(batch);
  }
  --active_count_;
}

void PageBatchQueue::ReplyWithPages(const QueuedBatch& batch) {
  const GetPageBatchRequest& request = batch.request;
  const std::span<const page::PageId> page_ids = request.page_ids;
  const std::shared_ptr<PageService> whole_volume = volumes_.FindPageService(request.volume_id);
  const bool is_whole = whole_volume != nullptr && whole_volume->HasPages();
  std::vector<BatchPart> parts;
  for (size_t index = 0; index < page_ids.size(); ++index) {
    auto pages = is_whole ? whole_volume : slices_.FindPageService(request.volume_id, page_ids[index]);
    if (parts.empty() || parts.back().pages != pages) parts.push_back({std::move(pages), index});
    ++parts.back().page_count;
  }
  io::ForEachConcurrently(parts.size(), kMaxConcurrentParts, [&](size_t index) {
    BatchPart& part = parts[index];
    if (part.pages == nullptr) return;
    const auto part_ids = page_ids.subspan(part.first_index, part.page_count);
    Pieces pieces = is_whole ? ReadWholeVolume(*part.pages, request, part_ids)
                             : ReadSlice(*part.pages, request, part_ids);
    if (pieces.ok()) part.pieces = *std::move(pieces);
  });

  GetPageBatchReply reply{std::vector<CompressedPage>(page_ids.size())};
  size_t reply_bytes = 0;
  for (const BatchPart& part : parts) {
    for (size_t index = part.first_index; const std::string& piece : part.pieces) {
      reply.pages[index] = {piece, ComputePieceChecksum(piece, part.pages->GetLineageId(), page_ids[index])};
      reply_bytes += piece.size() + sizeof(CompressedPage);
      ++index;
    }
  }
  const std::shared_ptr<rpc::Channel> channel = channel_.lock();
  if (channel == nullptr) return;
  if (channel->GetUnsentBytes() > kMaxUnsentBytes)
    return channel->ReplyError(batch.call_id, absl::UnavailableError("too many page batches are unsent"));
  std::string payload;
  payload.reserve(reply_bytes);
  AppendEncoded(payload, reply);
  context_.counters.batch_reply_bytes += payload.size();
  channel->Reply(batch.call_id, payload);
  channel->Flush();
}

PageBatchQueue::Pieces PageBatchQueue::ReadWholeVolume(PageService& pages, const GetPageBatchRequest& request,
                                                       std::span<const page::PageId> page_ids) {
  VolumeCopy::LogTail tail{request.min_lsn};
  if (request.min_lsn > pages.GetEndLsn()) {
    CountRarePath("page_batch_needs_log_tail");
    TUSKER_ASSIGN_OR_RETURN(tail, context_.fibers.CallOnLogThread([&] {
      const std::shared_ptr<VolumeCopy> volume_copy = volumes_.Find(request.volume_id);
      return volume_copy != nullptr
                 ? volume_copy->GetLogTail({.epoch = request.epoch, .min_lsn = request.min_lsn})
                 : MakeCannotServeError();
    }));
  }
  return pages.ServePageBatch(request.epoch, page_ids, tail.start_lsn, tail.frames,
                              std::bind_front(&BulkReadGate::RunRead, &gate_));
}

PageBatchQueue::Pieces PageBatchQueue::ReadSlice(PageService& pages, const GetPageBatchRequest& request,
                                                 std::span<const page::PageId> page_ids) {
  CountRarePath("page_batch_read_from_slice");
  TUSKER_RETURN_IF_ERROR(WaitForAppliedLsn(context_, pages, request.min_lsn));
  return pages.ServePageBatch(request.epoch, page_ids, request.min_lsn, {},
                              std::bind_front(&BulkReadGate::RunRead, &gate_));
}

}  // namespace tusker::storage
