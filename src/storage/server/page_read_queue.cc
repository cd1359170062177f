#include "storage/server/page_read_queue.h"

#include "common/fault_injection.h"
#include "common/status.h"

namespace tusker::storage {
namespace {

// Keeps one slow read from holding up the others of its connection.
constexpr int kMinReaderCount = 2;

}  // namespace

bool PageReadQueue::AddRequest(const rpc::Message& message) {
  const auto request = Decode<GetPageRequest>(message.payload);
  if (!request.has_value() || message.call_id == 0) return false;
  context_.disk_sharing.RecordUse(request->volume_id, context_.fibers.GetNowNs());
  reads_.push_back({*request, message.call_id});
  if (reader_count_ < GetMaxReaderCount())
    context_.fibers.Start([queue = shared_from_this()] { queue->ServeQueuedReads(); });
  return true;
}

int PageReadQueue::GetMaxReaderCount() const {
  const StorageNodeOptions& options = context_.options;
  const int node_limit = context_.disk_sharing.IsShared(context_.fibers.GetNowNs())
                             ? options.max_concurrent_reads_while_shared
                             : options.max_concurrent_reads;
  return std::max(kMinReaderCount, node_limit / std::max(1, context_.reading_connection_count.load()));
}

void PageReadQueue::ServeQueuedReads() {
  if (reader_count_++ == 0) ++context_.reading_connection_count;
  const bool is_log_thread = io::EventLoop::GetCurrent() == &context_.environment.loop;
  while (!reads_.empty() && reader_count_ <= GetMaxReaderCount()) {
    const QueuedRead read = reads_.front();
    reads_.pop_front();
    if (channel_.expired()) continue;
    const auto read_page = [&] { return ReadPage(read.request); };
    const absl::StatusOr<BlockPointer> image =
        is_log_thread ? context_.page_workers.Call(read_page) : read_page();
    const std::shared_ptr<rpc::Channel> channel = channel_.lock();
    if (channel == nullptr) continue;
    if (!image.ok()) {
      channel->ReplyError(read.call_id, image.status());
    } else {
      channel->Reply(read.call_id,
                     page::GetPageLsn((*image)->bytes) == 0 ? std::string_view() : (*image)->GetView());
    }
  }
  if (--reader_count_ == 0) --context_.reading_connection_count;
}

absl::StatusOr<BlockPointer> PageReadQueue::ReadPage(const GetPageRequest& request) {
  const std::shared_ptr<PageService> pages = volumes_.FindPageService(request.volume_id);
  if (pages == nullptr) return MakeCannotServeError();
  if (request.min_lsn <= pages->GetEndLsn()) return pages->ServePage(request, request.min_lsn, {});

  CountRarePath("page_read_needs_log_tail");
  const absl::StatusOr<VolumeCopy::LogTail> tail = context_.fibers.CallOnLogThread([&] {
    const std::shared_ptr<VolumeCopy> volume_copy = volumes_.Find(request.volume_id);
    return volume_copy != nullptr ? volume_copy->GetLogTail(request) : MakeCannotServeError();
  });
  TUSKER_RETURN_IF_ERROR(tail.status());
  return pages->ServePage(request, tail->start_lsn, tail->frames);
}

}  // namespace tusker::storage
