#include "storage/slices/slice_forwarding.h"

#include "common/fault_injection.h"
#include "common/log.h"
#include "common/status.h"
#include "storage/volume_table.h"

namespace tusker::storage {
namespace {

absl::StatusOr<FetchPagesReply> FetchFromSlice(NodeContext& context, SliceMonitor& monitor,
                                               const FetchPagesRequest& request, bool reads_snapshot) {
  const FetchSlicePagesRequest slice_request{GetSliceIndex(request.first_page_id, monitor.GetSliceCount()),
                                             request, reads_snapshot};
  absl::StatusOr<FetchPagesReply> reply;
  for (const std::string& address : monitor.ListCopyAddresses(slice_request.slice_index)) {
    reply = context.peers.Call(address, slice_request);
    if (reply.ok()) return reply;
    if (absl::IsDeadlineExceeded(reply.status())) monitor.RecordFailure(address);
  }
  return absl::UnavailableError(fmt::format("no copy of slice {} supplies its pages: {}",
                                            slice_request.slice_index, GetStatusMessage(reply.status())));
}

}  // namespace

absl::StatusOr<BlockPointer> ForwardPageRead(NodeContext& context, const VolumeTable& volumes,
                                             const GetPageRequest& request) {
  const int64_t last_start_ns = context.fibers.GetNowNs() + context.options.peer_timeout_ns / 3;
  const auto find_monitor = [&]() -> SliceMonitor* {
    const std::shared_ptr<VolumeCopy> volume_copy = volumes.Find(request.volume_id);
    SliceMonitor* const monitor = volume_copy != nullptr ? volume_copy->FindSliceMonitor() : nullptr;
    return monitor != nullptr && monitor->GetSliceCount() > 0 ? monitor : nullptr;
  };
  const std::vector<std::string> addresses = context.fibers.CallOnLogThread([&] {
    SliceMonitor* const monitor = find_monitor();
    if (monitor == nullptr) return std::vector<std::string>();
    return monitor->ListCopyAddresses(GetSliceIndex(request.page_id, monitor->GetSliceCount()));
  });
  ++context.counters.forwarded_page_count;
  for (size_t index = 0; index < addresses.size() && context.fibers.GetNowNs() < last_start_ns; ++index) {
    const auto reply = context.slice_read_peers.Call(addresses[index], GetSlicePageRequest{request});
    if (reply.ok() && reply->image.size() == page::kPageBytes) return CopyBlock(reply->image.data());
    if (!absl::IsDeadlineExceeded(reply.status())) continue;
    context.fibers.CallOnLogThread([&] {
      SliceMonitor* const monitor = find_monitor();
      if (monitor != nullptr) monitor->RecordFailure(addresses[index]);
      return monitor != nullptr;
    });
  }
  return absl::UnavailableError(fmt::format("no copy of its slice has served page {}", request.page_id));
}

absl::StatusOr<FetchPagesReply> ForwardFetchPages(VolumeCopy& volume_copy, const FetchPagesRequest& request,
                                                  bool reads_snapshot) {
  if (volume_copy.FindSliceMonitor() == nullptr) return absl::FailedPreconditionError("this node is behind");
  NodeContext& context = volume_copy.GetContext();
  SliceMonitor& monitor = *volume_copy.FindSliceMonitor();
  CountRarePath("page_fetch_forwarded");
  uint64_t stripe_end = GetStripeEnd(request.first_page_id);
  FetchPagesRequest part = request;
  part.end_page_id = std::min(request.end_page_id, stripe_end);
  TUSKER_ASSIGN_OR_RETURN(FetchPagesReply reply, FetchFromSlice(context, monitor, part, reads_snapshot));
  if (request.end_page_id < stripe_end) reply.next_page_id = std::min(reply.next_page_id, stripe_end);
  // The next changed page may be in another slice. An empty range asks a slice only for its own.
  for (size_t count = 1; count < monitor.GetSliceCount() && stripe_end < reply.next_page_id; ++count) {
    part.end_page_id = part.first_page_id = stripe_end;
    const absl::StatusOr<FetchPagesReply> next = FetchFromSlice(context, monitor, part, reads_snapshot);
    reply.next_page_id = std::min(reply.next_page_id, next.ok() ? next->next_page_id : stripe_end);
    stripe_end += kPagesPerStripe;
  }
  return reply;
}

}  // namespace tusker::storage
