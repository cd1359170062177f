#include "storage/shard/page_repair.h"

#include "common/fault_injection.h"
#include "storage/pages/page_verification.h"

namespace tusker::storage {
namespace {

// Less damage than this fraction of the disk reserve takes little space, and is repaired without a scrub.
constexpr int64_t kUnorderedRepairDivisor = 4;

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

}  // namespace

PageRepair::Round PageRepair::RepairNextPages(PageSource& source) {
  const Ranges ranges = ChooseRanges();
  if (ranges.empty()) return {};
  Round round{ranges.size(), ranges.back().first_page_id};
  size_t next_index = 0;
  context_.fetch_helpers.Repeat(static_cast<int>(ranges.size()), [&] {
    if (next_index == ranges.size()) return false;
    if (RepairRange(source, ranges[next_index++])) round.has_progressed = true;
    return true;
  });
  if (!round.has_progressed) next_damaged_page_id_ = uint64_t{round.last_page_id} + 1;
  return round;
}

PageRepair::Ranges PageRepair::ChooseRanges() {
  PageService& pages = *shard_.GetPages();
  while (pages.CheckRunning().ok()) {
    Ranges ranges = ListDamagedRanges(pages.GetDamagedPages(), next_damaged_page_id_,
                                      context_.options.page_fetches_per_volume);
    if (ranges.empty() && next_lost_page_id_ == kPageIdLimit) break;
    // In the order of the pages, each partition is complete early, and its fold returns the space.
    // Otherwise the lost pages come last, since a read error may have passed by then.
    if (ranges.empty() || (ranges.back().end_page_id > next_lost_page_id_ && shard_.IsSpaceLow())) {
      next_lost_page_id_ =
          context_.background_workers.Call([&] { return ReportLostPages(pages, next_lost_page_id_); });
    } else if (RestrictToPartition(ranges)) {
      return ranges;
    }
  }
  return {};
}

// A fold returns the space of repaired pages only once its partition has no damage left, and a damaged entry
// is known only once it is read. So while space is low, a repair scrubs and completes one partition at a
// time.
bool PageRepair::RestrictToPartition(Ranges& ranges) {
  PageService& pages = *shard_.GetPages();
  const uint64_t found_bytes = pages.GetDamagedPages().GetFoundCount() * page::kPageBytes;
  if (!shard_.IsSpaceLow() || shard_.GetRoot().runs == nullptr) return true;
  const Partitioning partitioning = shard_.GetRoot().runs->partitioning;
  const uint32_t index = partitioning.GetPartitionIndex(ranges.front().first_page_id);
  const uint64_t first_page_id = partitioning.GetFirstPageId(index);
  const uint64_t end_page_id = partitioning.GetEndPageId(index);
  std::erase_if(ranges, [&](const DamagedPages::Range& range) { return range.first_page_id >= end_page_id; });
  if (std::cmp_less(found_bytes, context_.options.reserve_bytes / kUnorderedRepairDivisor) ||
      !scrubbed_partition_indexes_.insert(index).second)
    return true;
  CountRarePath("repair_scrubs_partition");
  context_.background_workers.Run(
      [&] { ScrubPages(context_, pages, first_page_id, end_page_id).IgnoreError(); });
  next_damaged_page_id_ = first_page_id;
  return false;
}

bool PageRepair::RepairRange(PageSource& source, const DamagedPages::Range& range) {
  uint64_t next_page_id = 0;
  const auto images = source.FetchPages(
      {.min_lsn = range.min_lsn, .first_page_id = range.first_page_id, .end_page_id = range.end_page_id},
      next_page_id);
  if (!images.has_value()) return false;
  DamagedPages& damaged_pages = shard_.GetPages()->GetDamagedPages();
  auto image = images->begin();
  for (uint64_t page_id = range.first_page_id; page_id < std::min(next_page_id, range.end_page_id);
       ++page_id) {
    const bool is_written = image != images->end() && image->page_id == page_id;
    if (!damaged_pages.Replace(page_id, is_written ? image++->block : GetZeroBlock(), range.min_lsn))
      continue;
    ++context_.counters.repaired_page_count;
    if (is_written) CountRarePath("page_repaired");
  }
  context_.repair_rate.Pace(images->size() * page::kPageBytes);
  return true;
}

}  // namespace tusker::storage
