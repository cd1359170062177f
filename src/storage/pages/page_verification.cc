#include "storage/pages/page_verification.h"

#include "common/checksum.h"
#include "common/fault_injection.h"
#include "common/status.h"
#include "io/parallel.h"

namespace tusker::storage {
namespace {

constexpr size_t kScrubConcurrency = 4;
constexpr size_t kTransfersPerHashReply = 8;
constexpr size_t kLostPagesPerRepair = 4096;

// The next checkpoint overwrites what is stored of such a page.
bool HasReplacement(PageService& pages, page::PageId page_id) {
  return pages.GetDamagedPages().GetState(page_id).replacement != nullptr;
}

}  // namespace

absl::Status ScrubPages(NodeContext& context, PageService& pages, uint64_t first_page_id,
                        uint64_t end_page_id) {
  for (uint64_t next_page_id = first_page_id;;) {
    TUSKER_RETURN_IF_ERROR(pages.CheckRunning());
    auto page_ids = pages.GetStore().ListPagesAfter(0, next_page_id, context.options.pages_per_transfer);
    if (page_ids.ok()) std::erase_if(*page_ids, [&](page::PageId page_id) { return page_id >= end_page_id; });
    if (!page_ids.ok() || page_ids->empty()) return page_ids.status();
    int64_t read_bytes = 0;
    io::ForEachConcurrently(page_ids->size(), kScrubConcurrency, [&](size_t index) {
      const page::PageId page_id = (*page_ids)[index];
      if (HasReplacement(pages, page_id)) return;
      read_bytes += page::kPageBytes;
      if (absl::IsDataLoss(pages.GetStore().Read(page_id, nullptr).status())) {
        CountRarePath("scrub_found_damage");
        pages.ReportDamage(page_id).IgnoreError();
      }
    });
    next_page_id = uint64_t{page_ids->back()} + 1;
    context.counters.scrubbed_page_count += page_ids->size();
    context.scrub_rate.Pace(read_bytes);
  }
}

absl::StatusOr<PageHashes> HashPages(NodeContext& context, PageService& pages, page::PageId first_page_id) {
  const size_t max_count = kTransfersPerHashReply * context.options.pages_per_transfer;
  const size_t damaged_count = pages.GetDamagedPages().GetDamagedCount();
  PageHashes hashes{.lsn = pages.GetEndLsn(),
                    .next_page_id = kPageIdLimit,
                    .repaired_page_count = pages.GetDamagedPages().GetFoundCount() - damaged_count};
  TUSKER_ASSIGN_OR_RETURN(const std::vector<page::PageId> page_ids,
                          pages.ListPagesAfter(0, first_page_id, max_count));
  if (page_ids.size() == max_count) hashes.next_page_id = uint64_t{page_ids.back()} + 1;
  const auto images = pages.BuildPages(page_ids, hashes.lsn, CachePolicy::kBypass);
  for (size_t index = 0; index < images.size(); ++index) {
    if (!images[index].ok()) return images[index].status();
    const Block& image = **images[index];
    const Lsn page_lsn = page::GetPageLsn(image.bytes);
    if (page_lsn != 0) hashes.pages.push_back({page_ids[index], page_lsn, HashBytes(image.GetView())});
  }
  context.repair_rate.Pace(static_cast<int64_t>(images.size() * page::kPageBytes));
  return hashes;
}

uint64_t ReportLostPages(PageService& pages, uint64_t first_page_id) {
  const auto page_ids = pages.GetStore().ListLostPages(first_page_id, kLostPagesPerRepair);
  if (!page_ids.ok() || page_ids->empty()) return kPageIdLimit;
  for (const page::PageId page_id : *page_ids) {
    if (!HasReplacement(pages, page_id)) pages.ReportDamage(page_id).IgnoreError();
  }
  return uint64_t{page_ids->back()} + 1;
}

}  // namespace tusker::storage
