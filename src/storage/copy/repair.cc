#include "storage/copy/repair.h"

#include "common/fault_injection.h"
#include "common/log.h"
#include "storage/copy/peer_fetch.h"
#include "storage/copy/volume_copy.h"
#include "storage/pages/page_verification.h"

namespace tusker::storage {
namespace {

// A volume's repair waits while its repaired pages take this fraction of the redo memory.
constexpr int64_t kRepairMemoryDivisor = 4;
// Less damage than this fraction of the disk reserve takes little space, and is repaired without a scrub.
constexpr int64_t kUnorderedRepairDivisor = 4;

// Repairs the start of `range`, as much as one reply covers. Returns false if no peer has its first page.
bool RepairRange(VolumeCopy& volume_copy, const DamagedPages::Range& range, size_t& preferred_peer_index) {
  DamagedPages& damaged_pages = volume_copy.GetStored().GetPages().GetDamagedPages();
  FetchPagesRequest request{
      .min_lsn = range.min_lsn, .first_page_id = range.first_page_id, .end_page_id = range.end_page_id};
  const std::vector<Member> peers = volume_copy.GetPeers();
  const size_t first_peer_index = preferred_peer_index;
  for (size_t attempt = 0; attempt < peers.size() && !volume_copy.IsShuttingDown(); ++attempt) {
    const size_t peer_index = (first_peer_index + attempt) % peers.size();
    request.credentials = volume_copy.MakePeerCredentials();
    uint64_t next_page_id = 0;
    const auto images = FetchPages(volume_copy, peers[peer_index], request, next_page_id);
    if (!images.has_value()) continue;
    preferred_peer_index = peer_index;
    ReplaceDamagedPages(volume_copy.GetContext(), damaged_pages, range, *images, next_page_id);
    volume_copy.GetContext().repair_rate.Pace(images->size() * page::kPageBytes);
    return true;
  }
  return false;
}

// Up to `max_count` distinct ranges from `first_page_id` on, or else from the start.
std::vector<DamagedPages::Range> ListDamagedRanges(const DamagedPages& damaged_pages, uint64_t first_page_id,
                                                   size_t max_count) {
  std::vector<DamagedPages::Range> ranges;
  while (ranges.size() < max_count) {
    const auto range =
        damaged_pages.FindNextRange(ranges.empty() ? first_page_id : ranges.back().end_page_id);
    if (!range.has_value() || (!ranges.empty() && range->first_page_id < ranges.back().end_page_id)) break;
    ranges.push_back(*range);
  }
  return ranges;
}

// A fold returns the space of repaired pages only once its partition has no damage left, and a damaged entry
// is known only once it is read. So while space is low, a repair scrubs and completes one partition at a
// time.
class PartitionOrder {
 public:
  explicit PartitionOrder(VolumeCopy& volume_copy) : volume_copy_(volume_copy) {}

  // Removes the ranges beyond the partition of the first one. If it has scrubbed that partition, `ranges` is
  // outdated, and it returns the page id from which to list them again. Parks.
  std::optional<uint64_t> RestrictRanges(std::vector<DamagedPages::Range>& ranges) {
    StoredVolume& stored = volume_copy_.GetStored();
    NodeContext& context = volume_copy_.GetContext();
    const uint64_t found_bytes = stored.GetPages().GetDamagedPages().GetFoundCount() * page::kPageBytes;
    if (std::cmp_less(found_bytes, context.options.reserve_bytes / kUnorderedRepairDivisor) ||
        !stored.IsSpaceLow() || stored.GetRecord().root.runs == nullptr)
      return std::nullopt;
    const Partitioning partitioning = stored.GetRecord().root.runs->partitioning;
    const uint32_t index = partitioning.GetPartitionIndex(ranges.front().first_page_id);
    const uint64_t first_page_id = partitioning.GetFirstPageId(index);
    const uint64_t end_page_id = partitioning.GetEndPageId(index);
    std::erase_if(ranges,
                  [&](const DamagedPages::Range& range) { return range.first_page_id >= end_page_id; });
    if (!scrubbed_indexes_.insert(index).second) return std::nullopt;
    CountRarePath("repair_scrubs_partition");
    context.background_workers.Run(
        [&] { ScrubPages(context, stored.GetPages(), first_page_id, end_page_id).IgnoreError(); });
    return first_page_id;
  }

 private:
  VolumeCopy& volume_copy_;
  absl::btree_set<uint32_t> scrubbed_indexes_;
};

}  // namespace

void ReplaceDamagedPages(NodeContext& context, DamagedPages& damaged_pages, const DamagedPages::Range& range,
                         const std::vector<PageImage>& images, uint64_t next_page_id) {
  auto image = images.begin();
  for (uint64_t page_id = range.first_page_id; page_id < std::min(next_page_id, range.end_page_id);
       ++page_id) {
    const bool is_written = image != images.end() && image->page_id == page_id;
    if (!damaged_pages.Replace(page_id, is_written ? image++->block : GetZeroBlock(), range.min_lsn))
      continue;
    ++context.counters.repaired_page_count;
    if (is_written) CountRarePath("page_repaired");
  }
}

void RepairRequiredLog(VolumeCopy& volume_copy) {
  NodeContext& context = volume_copy.GetContext();
  StoredVolume& stored = volume_copy.GetStored();
  if (!stored.GetRecord().required_log.has_value()) return;
  const Lsn end_lsn = stored.GetRecord().checkpoint.end_lsn;
  for (Lsn lsn = 0;
       (lsn = std::max(lsn, stored.GetRequiredLsn())) < end_lsn && !volume_copy.IsShuttingDown();) {
    if (const auto entries = stored.GetRetainedLog().Read(lsn, context.options.fetch_log_bytes);
        entries.ok()) {
      lsn += entries->size();
      context.scrub_rate.Pace(std::ssize(*entries));
      continue;
    }
    std::string frame;
    for (const Member& peer : volume_copy.GetPeers()) {
      if (frame.empty()) frame = FetchLog(volume_copy, peer, lsn, context.options.fetch_log_bytes);
    }
    if (lsn < stored.GetRequiredLsn()) continue;
    if (frame.empty()) {
      LogError("volume {}: no peer supplies the unreadable log at LSN {}", stored.GetId(), lsn);
      context.fibers.Sleep(context.options.peer_timeout_ns);
      return;
    }
    frame.resize(std::min<size_t>(frame.size(), end_lsn - lsn));
    const Lsn start_lsn = std::exchange(lsn, lsn + frame.size());
    CountRarePath("required_log_repaired");
    const std::lock_guard store_lock(stored.GetStoreMutex());
    const absl::Status status =
        stored.GetRetainedLog().Replace(start_lsn, SharedBytes::Take(std::move(frame)));
    if (!status.ok()) return IsRecoverableStoreError(status) ? void() : context.fail(status);
  }
}

void RepairDamagedPages(VolumeCopy& volume_copy) {
  NodeContext& context = volume_copy.GetContext();
  PageService& pages = volume_copy.GetStored().GetPages();
  if (volume_copy.GetStored().TakeUnreadableLogFlag()) RepairRequiredLog(volume_copy);
  size_t preferred_peer_index = 0;
  uint64_t next_lost_page_id = 0;
  // Going round keeps one page that no peer has from blocking the others.
  uint64_t next_damaged_page_id = 0;
  PartitionOrder partition_order(volume_copy);
  for (int failure_count = 0; !volume_copy.IsShuttingDown();) {
    // Repaired images stay in memory until a checkpoint has stored them, which a full disk can delay for
    // long. One that fails for damage has stored all that it can, and needs further repairs.
    if (pages.GetDamagedPages().GetMemoryBytes() >=
            context.options.redo_memory_bytes / kRepairMemoryDivisor &&
        !volume_copy.TakeDamagedCheckpointFlag()) {
      CountRarePath("repair_waits_for_checkpoint");
      volume_copy.StartCheckpoint();
      context.fibers.Sleep(context.options.retry_delay_ns);
      continue;
    }
    std::vector<DamagedPages::Range> ranges = ListDamagedRanges(pages.GetDamagedPages(), next_damaged_page_id,
                                                                context.options.page_fetches_per_volume);
    if (ranges.empty() && next_lost_page_id == kPageIdLimit) break;
    // In the order of the pages, each partition is complete early, and its fold returns the space.
    // Otherwise the lost pages come last, since a read error may have passed by then.
    if (ranges.empty() ||
        (ranges.back().end_page_id > next_lost_page_id && volume_copy.GetStored().IsSpaceLow())) {
      next_lost_page_id =
          context.background_workers.Call([&] { return ReportLostPages(pages, next_lost_page_id); });
      continue;
    }
    if (const std::optional<uint64_t> first_page_id = partition_order.RestrictRanges(ranges)) {
      next_damaged_page_id = *first_page_id;
      continue;
    }
    const page::PageId page_id = ranges.back().first_page_id;
    const uint64_t earlier_count = context.counters.repaired_page_count;
    bool has_progressed = false;
    size_t next_index = 0;
    context.fetch_helpers.Repeat(static_cast<int>(ranges.size()), [&] {
      if (next_index == ranges.size()) return false;
      if (RepairRange(volume_copy, ranges[next_index++], preferred_peer_index)) has_progressed = true;
      return true;
    });
    if (has_progressed) {
      failure_count = 0;
      // The repaired images wait in memory for a checkpoint.
      volume_copy.Advance();
      if (context.redo_bytes >= context.options.redo_memory_bytes && volume_copy.IsCheckpointing()) {
        const auto page_count = static_cast<int64_t>(context.counters.repaired_page_count - earlier_count);
        const int64_t max_count = std::ssize(ranges) * context.options.pages_per_transfer;
        context.fibers.Sleep(context.options.retry_delay_ns * std::min(page_count, max_count) /
                             context.options.pages_per_transfer);
      }
    } else if (++failure_count > kMaxFailureCount) {
      LogError("volume {}: no peer has an intact copy of page {}", volume_copy.GetStored().GetId(), page_id);
      break;
    } else {
      next_damaged_page_id = uint64_t{page_id} + 1;
      SleepAfterFailure(context, failure_count);
    }
  }
  volume_copy.RecordActivity();
  volume_copy.StartCheckpoint();
}

}  // namespace tusker::storage
