#include "storage/server/page_read_queue.h"

#include "common/fault_injection.h"
#include "common/status.h"
#include "storage/slices/slice_forwarding.h"

namespace tusker::storage {
namespace {

// Keeps one slow read from holding up the others of its connection.
constexpr int kMinReaderCount = 2;
// Each has a fiber. This is the largest window of a writer's connection.
constexpr int kMaxWaitingReadCount = 256;

}  // namespace

bool PageReadQueue::AddRequest(const rpc::Message& message) {
  const auto request = Decode<GetPageRequest>(message.payload);
  if (!request.has_value() || message.call_id == 0) return false;
  context_.disk_sharing.RecordUse(request->volume_id, context_.fibers.GetNowNs());
  reads_.push_back({*request, message.call_id, message.type == GetSlicePageRequest::kType});
  if (reader_count_ < GetMaxReaderCount())
    context_.fibers.Start([queue = shared_from_this()] { queue->ServeQueuedReads(); });
  return true;
}

int PageReadQueue::GetMaxReaderCount() const {
  const StorageNodeOptions& options = context_.options;
  // The disk serves requests in order, so this leaves a share of it to the folds that make misses cheaper.
  const bool has_overdue_fold = context_.run_resources.counters.overdue_fold_count > 0;
  const int node_limit = context_.disk_sharing.IsShared(context_.fibers.GetNowNs())
                             ? options.max_concurrent_reads_while_shared
                             : options.max_concurrent_reads / (has_overdue_fold ? 2 : 1);
  return std::max(kMinReaderCount, node_limit / std::max(1, context_.reading_connection_count.load()));
}

void PageReadQueue::ServeQueuedReads() {
  if (reader_count_++ == 0) ++context_.reading_connection_count;
  while (!reads_.empty() && reader_count_ <= GetMaxReaderCount()) {
    const QueuedRead read = reads_.front();
    reads_.pop_front();
    if (channel_.expired()) continue;
    ReplyWithPage(read, [&] { return ReadPage(read); });
  }
  if (--reader_count_ == 0) --context_.reading_connection_count;
}

void PageReadQueue::ReplyWithPage(const QueuedRead& read,
                                  absl::FunctionRef<absl::StatusOr<BlockPointer>()> read_page) {
  const bool is_log_thread = io::EventLoop::GetCurrent() == &context_.environment.loop;
  const absl::StatusOr<BlockPointer> image =
      is_log_thread ? context_.page_workers.Call(read_page) : read_page();
  const std::shared_ptr<rpc::Channel> channel = channel_.lock();
  if (channel == nullptr) return;
  if (!image.ok()) return channel->ReplyError(read.call_id, image.status());
  if (*image == nullptr) return StartWaitingRead(read);
  if (read.is_forwarded)
    return channel->Reply(read.call_id, Encode(SlicePage{std::string((*image)->GetView())}));
  channel->Reply(read.call_id,
                 page::GetPageLsn((*image)->bytes) == 0 ? std::string_view() : (*image)->GetView());
}

void PageReadQueue::StartWaitingRead(const QueuedRead& read) {
  if (waiting_read_count_ == kMaxWaitingReadCount)
    return ReplyWithPage(read,
                         [] { return absl::UnavailableError("too many reads are waiting for slices"); });
  ++waiting_read_count_;
  context_.fibers.Start([this, queue = shared_from_this(), read] {
    ReplyWithPage(read, [&] {
      const bool is_log_member = volumes_.FindPageService(read.request.volume_id) != nullptr;
      return is_log_member && !read.is_forwarded ? ForwardPageRead(context_, volumes_, read.request)
                                                 : slices_.ReadPage(read.request, /*waits_for_log=*/true);
    });
    --waiting_read_count_;
  });
}

absl::StatusOr<BlockPointer> PageReadQueue::ReadPage(const QueuedRead& read) {
  const GetPageRequest& request = read.request;
  const std::shared_ptr<PageService> pages = volumes_.FindPageService(request.volume_id);
  if (read.is_forwarded || pages == nullptr || !pages->HasPages())
    return slices_.ReadPage(request, /*waits_for_log=*/false).value_or(nullptr);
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
