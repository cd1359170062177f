#include "storage/copy/peer_service.h"

#include "common/checksum.h"
#include "common/status.h"
#include "storage/copy/volume_copy.h"
#include "storage/slices/slice_forwarding.h"

namespace tusker::storage {
namespace {

constexpr size_t kMaxFetchLogBytes = 8 * kMiB;
constexpr size_t kProbedPageCount = 2;

absl::Status CheckCredentials(const StoredVolume& stored, const PeerCredentials& credentials) {
  // What commits under a higher epoch may be missing from the log that the requester follows.
  if (stored.GetRecord().promised_epoch > credentials.epoch)
    return absl::FailedPreconditionError("this node has promised a higher epoch");
  if (stored.HasDivergedFrom(credentials.history))
    return absl::FailedPreconditionError("this node's log has diverged from the requester's");
  return absl::OkStatus();
}

// Returns the end of the matching log. It also learns how much of that is committed, except from a higher
// epoch: this node's own writer must not be served pages beyond its commit point.
Lsn MatchLog(StoredVolume& stored, const PeerCredentials& credentials) {
  const Lsn matching_end = stored.FindMatchingEnd(credentials.history);
  if (credentials.epoch == stored.GetRecord().promised_epoch) {
    stored.RaiseCommitPoint(std::min(matching_end, credentials.commit_point));
  }
  return matching_end;
}

// A requester that cannot read its own map leaf discards it once a peer has supplied one of its pages. A page
// that is built from redo in memory does not show that this node has the others.
absl::Status CheckLeavesIntact(PageStore& store, page::PageId first_page_id,
                               std::span<const page::PageId> page_ids) {
  uint32_t leaf_index = first_page_id / kMapFanout;
  TUSKER_RETURN_IF_ERROR(store.CheckLeafIntact(leaf_index));
  for (const page::PageId page_id : page_ids) {
    if (page_id / kMapFanout == leaf_index) continue;
    leaf_index = page_id / kMapFanout;
    TUSKER_RETURN_IF_ERROR(store.CheckLeafIntact(leaf_index));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<FetchPagesReply> CollectPages(PageService& pages, const FetchPagesRequest& request,
                                             size_t max_page_count) {
  const auto list_pages = [&](size_t max_count) {
    return pages.ListPagesAfter(request.changed_after_lsn, request.first_page_id, max_count);
  };
  // The reply needs only one page after the range. If few have changed, each further one takes a search of
  // other partitions.
  auto page_ids = list_pages(kProbedPageCount);
  if (page_ids.ok() && page_ids->size() == kProbedPageCount && page_ids->back() < request.end_page_id)
    page_ids = list_pages(max_page_count + 1);
  if (!page_ids.ok()) return page_ids.status();
  FetchPagesReply reply{.page_ids = *std::move(page_ids), .next_page_id = kPageIdLimit};
  while (!reply.page_ids.empty() &&
         (reply.page_ids.size() > max_page_count || reply.page_ids.back() >= request.end_page_id)) {
    reply.next_page_id = reply.page_ids.back();
    reply.page_ids.pop_back();
  }
  const auto images = pages.BuildPages(reply.page_ids, pages.GetEndLsn(), CachePolicy::kNoFill);
  reply.images.reserve(images.size() * page::kPageBytes);
  for (size_t index = 0; index < images.size(); ++index) {
    if (!images[index].ok()) {
      if (reply.page_ids[index] == request.first_page_id) return images[index].status();
      reply.next_page_id = reply.page_ids[index];
      reply.page_ids.resize(index);
      break;
    }
    reply.images += (*images[index])->GetView();
  }
  return reply;
}

absl::StatusOr<std::string> TakeCommittedLog(Lsn start_lsn, FetchLogReply& reply) {
  if (reply.frame.empty() || reply.committed.end_lsn <= start_lsn) return "";
  if (ComputeChecksum(reply.frame, start_lsn) != reply.checksum || !IsWellFormedFrame(start_lsn, reply.frame))
    return absl::DataLossError("the log in the reply is damaged");
  reply.frame.resize(std::min<size_t>(reply.frame.size(), reply.committed.end_lsn - start_lsn));
  return std::move(reply.frame);
}

absl::StatusOr<FetchLogReply> ServeFetchLog(NodeContext& context, StoredVolume& stored,
                                            const FetchLogRequest& request) {
  FetchLogReply reply{.first_lsn = stored.FindFirstReadableLsn(), .stored_bytes = stored.GetStoredBytes()};
  // Nothing parks between this check and the read of log that is not committed.
  TUSKER_RETURN_IF_ERROR(CheckCredentials(stored, request.credentials));
  reply.end_lsn = MatchLog(stored, request.credentials);
  reply.committed = stored.GetLog().Summarize(stored.GetPages().GetEndLsn());
  if (const auto& required = stored.GetRecord().required_log;
      request.start_lsn < stored.GetRequiredLsn() && required->is_start_released)
    reply.released = required->start;
  reply.archived_lsn = context.retention.FindArchivedLsn(stored.GetId());
  reply.has_room_for_holds = context.retention.has_room_for_holds;
  if (request.start_lsn < reply.first_lsn || request.max_bytes == 0) return reply;
  TUSKER_ASSIGN_OR_RETURN(const std::vector<SharedBytes> parts,
                          stored.ReadLog(request.start_lsn, reply.end_lsn,
                                         std::min<size_t>(request.max_bytes, kMaxFetchLogBytes)));
  context.background_workers.Run([&] {
    for (const SharedBytes& part : parts) reply.frame += part.view;
    reply.checksum = ComputeChecksum(reply.frame, request.start_lsn);
  });
  return reply;
}

absl::StatusOr<FetchPagesReply> CollectIntactPages(NodeContext& context, PageService& pages,
                                                   const FetchPagesRequest& request) {
  return context.background_workers.Call([&]() -> absl::StatusOr<FetchPagesReply> {
    TUSKER_ASSIGN_OR_RETURN(FetchPagesReply collected,
                            CollectPages(pages, request, context.options.pages_per_transfer));
    TUSKER_RETURN_IF_ERROR(CheckLeavesIntact(pages.GetStore(), request.first_page_id, collected.page_ids));
    return collected;
  });
}

absl::StatusOr<FetchPagesReply> CollectVolumePages(VolumeCopy& volume_copy, FetchPagesRequest request) {
  NodeContext& context = volume_copy.GetContext();
  StoredVolume& stored = volume_copy.GetStored();
  if (stored.HasWholePages()) {
    auto reply = context.background_workers.Call(
        [&] { return CollectPages(stored.GetPages(), request, context.options.pages_per_transfer); });
    if (stored.HasWholePages()) return reply;
  }
  request.credentials = MakeReaderCredentials(stored.GetId(), stored.GetLog().GetHistory());
  return ForwardFetchPages(volume_copy, request);
}

absl::StatusOr<FetchPagesReply> ServeFetchPages(VolumeCopy& volume_copy, const FetchPagesRequest& request) {
  StoredVolume& stored = volume_copy.GetStored();
  TUSKER_RETURN_IF_ERROR(CheckCredentials(stored, request.credentials));
  MatchLog(stored, request.credentials);
  PageService& pages = stored.GetPages();
  if (pages.GetEndLsn() < request.min_lsn) return absl::FailedPreconditionError("this node is behind");
  // Such a requester is a log member, which skips to the released log instead.
  if (!stored.HasWholePages() && request.credentials.epoch != MakeReaderCredentials(0, {}).epoch)
    return absl::FailedPreconditionError("the volume's pages are in its slices");
  auto reply = stored.HasWholePages() ? CollectIntactPages(volume_copy.GetContext(), pages, request)
                                      : ForwardFetchPages(volume_copy, request);
  TUSKER_RETURN_IF_ERROR(CheckCredentials(stored, request.credentials));
  return reply;
}

}  // namespace tusker::storage
