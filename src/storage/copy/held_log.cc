#include "storage/copy/held_log.h"

#include "common/fault_injection.h"
#include "storage/copy/volume_copy.h"

namespace tusker::storage {
namespace {

constexpr int kMaxHeldLogFailureCount = 3;  // In a row. The rebuild of the copy waits for these attempts.
constexpr int kMinHolderCount = 3;          // One of them survives the loss of a zone.

// The lowest LSN from which one of `sources` keeps log for the archive.
Lsn FindHeldLogStart(const std::vector<Source>& sources) {
  Lsn lsn = UINT64_MAX;
  for (const Source& source : sources)
    lsn = std::min(lsn, std::max(source.range.archived_lsn.value_or(UINT64_MAX), source.range.first_lsn));
  return lsn;
}

}  // namespace

void CopyHeldLog(VolumeCopy& volume_copy, std::vector<Source> sources, Lsn end_lsn) {
  NodeContext& context = volume_copy.GetContext();
  StoredVolume& stored = volume_copy.GetStored();
  RetainedLog& retained_log = stored.GetRetainedLog();
  Lsn lsn = FindHeldLogStart(sources);
  if (lsn >= end_lsn || lsn < stored.GetLog().GetEndLsn() || context.options.retention.max_bytes == 0) return;
  // The pages come first.
  uint64_t page_bytes = 0;
  for (const Source& source : sources)
    page_bytes = std::max(page_bytes, source.range.stored_bytes.value_or(0));
  const uint64_t missing_bytes = page_bytes - std::min(page_bytes, stored.GetStoredBytes());
  if (!sources[0].range.released.has_value() &&
      context.disk_budget.GetAvailableBytes() < end_lsn - lsn + missing_bytes)
    return;
  // The controller may not have told a newcomer yet.
  if (!context.retention.FindArchivedLsn(stored.GetId()).has_value())
    context.retention.archived_lsns[stored.GetId()] = lsn;
  if (const RetainedLog::Range range = retained_log.GetRange(); range.Contains(lsn)) lsn = range.end_lsn;
  absl::Status status;
  for (int failure_count = 0; status.ok() && failure_count < kMaxHeldLogFailureCount;) {
    lsn = std::max(
        {lsn, FindHeldLogStart(sources), context.retention.FindArchivedLsn(stored.GetId()).value_or(0)});
    if (lsn >= end_lsn || !context.retention.has_room_for_holds || volume_copy.IsShuttingDown()) break;
    std::string frame;
    for (const Source& source : sources) {
      if (frame.empty() && source.HasLogAt(lsn))
        frame = FetchLog(volume_copy, source.peer, lsn, context.options.fetch_log_bytes);
    }
    if (frame.empty()) {
      ++failure_count;
      sources = FindSources(volume_copy, lsn);
      continue;
    }
    failure_count = 0;
    CountRarePath("held_log_fetched");
    frame.resize(std::min<size_t>(frame.size(), end_lsn - lsn));
    const int64_t frame_bytes = std::ssize(frame);
    status =
        retained_log.Append(std::exchange(lsn, lsn + frame_bytes), {SharedBytes::Take(std::move(frame))});
    context.repair_rate.Pace(frame_bytes);
    context.request_maintenance();
  }
  status.Update(retained_log.Sync());
  if (!status.ok() && !IsRecoverableStoreError(status)) context.fail(status);
}

bool IsRetainedLogRedundant(VolumeCopy& volume_copy) {
  StoredVolume& stored = volume_copy.GetStored();
  const RetainedLog::Range range = stored.GetRetainedLog().GetRange();
  const std::optional<Lsn> archived_lsn = volume_copy.GetContext().retention.FindArchivedLsn(stored.GetId());
  const Lsn lsn = std::max(range.first_lsn, archived_lsn.value_or(UINT64_MAX));
  if (lsn >= range.end_lsn) return true;
  return HasMatchingSources(volume_copy, lsn, kMinHolderCount, [&](const Source& source) {
    const FetchLogReply& reply = source.range;
    return reply.has_room_for_holds.value_or(false) && reply.archived_lsn.has_value() &&
           reply.first_lsn <= std::max(lsn, *reply.archived_lsn) && reply.end_lsn >= range.end_lsn;
  });
}

}  // namespace tusker::storage
