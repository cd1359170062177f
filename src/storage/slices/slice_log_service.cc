#include "storage/slices/slice_log_service.h"

#include "common/fault_injection.h"
#include "common/status.h"
#include "storage_protocol/slice_frame.h"

namespace tusker::storage {

absl::StatusOr<FetchSliceLogReply> ServeSliceLog(NodeContext& context, StoredVolume& stored,
                                                 const FetchSliceLogRequest& request) {
  if (!IsValidSliceLogRequest(request))
    return absl::InvalidArgumentError("slice_count or a slice index is invalid");
  const Lsn start_lsn = GetStartLsn(request);
  // If the requester knows of more committed log, another member has it already.
  if (start_lsn >= request.known_end_lsn)
    stored.WaitForCommittedLog(start_lsn + 1,
                               context.fibers.GetNowNs() + context.options.peer_timeout_ns / 2);
  FetchSliceLogReply reply{.first_lsn = stored.FindFirstReadableLsn()};
  const FrameLog& log = stored.GetLog();
  const Lsn end_lsn =
      IsMutationEnabled("send_uncommitted_log_to_slices") ? log.GetEndLsn() : stored.GetPages().GetEndLsn();
  reply.committed = log.Summarize(end_lsn, /*includes_slice_map=*/false);
  if (reply.committed.GetLastEpoch() != request.known_epoch ||
      reply.committed.slice_map_lsn != request.known_slice_map_lsn)
    reply.committed = log.Summarize(end_lsn);
  if (request.positions.empty() || start_lsn < reply.first_lsn || start_lsn >= end_lsn) return reply;
  TUSKER_ASSIGN_OR_RETURN(const std::vector<SharedBytes> parts,
                          stored.ReadLog(start_lsn, end_lsn, GetSliceLogReplyBytes(context.options)));
  context.background_workers.Run([&] {
    std::vector<std::string_view> views(parts.size());
    std::ranges::transform(parts, views.begin(), &SharedBytes::view);
    BuildSliceFrames(request, views, reply);
  });
  return reply;
}

}  // namespace tusker::storage
