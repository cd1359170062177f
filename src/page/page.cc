#include "page/page.h"

#include "common/checksum.h"

namespace tusker::page {

uint32_t ComputePageChecksum(const char* page, uint64_t lineage_id, PageId page_id) {
  const uint64_t seed = HashInteger(HashInteger(HashInteger(lineage_id) + page_id) + GetPageLsn(page));
  return ComputeChecksum({page + kTypeOffset, kPageBytes - kTypeOffset}, seed);
}

void SetPageChecksum(char* page, uint64_t lineage_id, PageId page_id) {
  Store<uint32_t>(page + kChecksumOffset, ComputePageChecksum(page, lineage_id, page_id));
}

bool VerifyPageChecksum(const char* page, uint64_t lineage_id, PageId page_id) {
  return Load<uint32_t>(page + kChecksumOffset) == ComputePageChecksum(page, lineage_id, page_id);
}

}  // namespace tusker::page
