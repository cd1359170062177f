#include "storage/copy/repair.h"

#include "common/fault_injection.h"
#include "common/log.h"
#include "storage/copy/peer_fetch.h"
#include "storage/copy/volume_copy.h"
#include "storage/shard/page_repair.h"

namespace tusker::storage {
namespace {

// A volume's repair waits while its repaired pages take this fraction of the redo memory.
constexpr int64_t kRepairMemoryDivisor = 4;

// While space is low, the fold of a repaired partition needs the room that the next one's pages would take.
bool IsNextDamageInAnotherPartition(PageShard& shard) {
  const DamagedPages& damaged_pages = shard.GetPages()->GetDamagedPages();
  const std::vector<page::PageId> replaced_ids = damaged_pages.ListReplacedPages(0, 0, 1);
  if (replaced_ids.empty() || !shard.IsSpaceLow() || shard.GetRoot().runs == nullptr) return false;
  const std::optional<DamagedPages::Range> range = damaged_pages.FindNextRange(0);
  const Partitioning& partitioning = shard.GetRoot().runs->partitioning;
  return range.has_value() && partitioning.GetPartitionIndex(range->first_page_id) >
                                  partitioning.GetPartitionIndex(replaced_ids.front());
}

// Asks each peer once, and first the one that answered last.
class StickyPeers final : public PageSource {
 public:
  explicit StickyPeers(VolumeCopy& volume_copy) : volume_copy_(volume_copy) {}

  std::optional<std::vector<PageImage>> FetchPages(FetchPagesRequest request,
                                                   uint64_t& next_page_id) override {
    const std::vector<Member> peers = volume_copy_.GetPeers();
    const size_t first_index = preferred_index_;
    for (size_t attempt = 0; attempt < peers.size() && !volume_copy_.IsShuttingDown(); ++attempt) {
      const size_t index = (first_index + attempt) % peers.size();
      request.credentials = volume_copy_.MakePeerCredentials();
      auto images = storage::FetchPages(volume_copy_, peers[index], request, next_page_id);
      if (!images.has_value()) continue;
      preferred_index_ = index;
      return images;
    }
    return std::nullopt;
  }

 private:
  VolumeCopy& volume_copy_;
  size_t preferred_index_ = 0;
};

}  // namespace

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
  StickyPeers peers(volume_copy);
  PageRepair repair(volume_copy.GetStored().GetShard());
  // For all partitions together, because a full disk may refuse their checkpoints.
  int64_t remaining_wait_ns = 5 * context.options.peer_timeout_ns;
  for (int failure_count = 0; !volume_copy.IsShuttingDown();) {
    if (remaining_wait_ns > 0 && IsNextDamageInAnotherPartition(volume_copy.GetStored().GetShard())) {
      CountRarePath("repair_waits_at_partition_end");
      volume_copy.StartCheckpoint();
      context.fibers.Sleep(context.options.retry_delay_ns);
      remaining_wait_ns -= context.options.retry_delay_ns;
      continue;
    }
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
    const uint64_t earlier_count = context.counters.repaired_page_count;
    const PageRepair::Round round = repair.RepairNextPages(peers);
    if (round.range_count == 0) break;
    if (round.has_progressed) {
      failure_count = 0;
      // The repaired images wait in memory for a checkpoint.
      volume_copy.Advance();
      if (context.redo_bytes >= context.options.redo_memory_bytes && volume_copy.IsCheckpointing()) {
        const auto page_count = static_cast<int64_t>(context.counters.repaired_page_count - earlier_count);
        const int64_t max_count =
            static_cast<int64_t>(round.range_count) * context.options.pages_per_transfer;
        context.fibers.Sleep(context.options.retry_delay_ns * std::min(page_count, max_count) /
                             context.options.pages_per_transfer);
      }
    } else if (++failure_count > kMaxFailureCount) {
      LogError("volume {}: no peer has an intact copy of page {}", volume_copy.GetStored().GetId(),
               round.last_page_id);
      break;
    } else {
      SleepAfterFailure(context, failure_count);
    }
  }
  volume_copy.RecordActivity();
  volume_copy.StartCheckpoint();
}

}  // namespace tusker::storage
