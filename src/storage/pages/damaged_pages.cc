#include "storage/pages/damaged_pages.h"

#include <algorithm>

namespace tusker::storage {
namespace {

constexpr int64_t kEntryBytes = 64;

// The pages under a damaged map block that were never written all share the zero block.
int64_t GetReplacementBytes(const BlockPointer& image) {
  return kEntryBytes + (image == GetZeroBlock() ? 0 : static_cast<int64_t>(sizeof(Block)));
}

}  // namespace

void DamagedPages::RaiseStoredLsn(Lsn lsn) {
  const std::lock_guard lock(mutex_);
  stored_lsn_ = std::max(stored_lsn_, lsn);
}

bool DamagedPages::Add(page::PageId page_id, Lsn min_lsn) {
  const std::lock_guard lock(mutex_);
  if (is_closed_ || !required_lsns_.try_emplace(page_id, std::max(min_lsn, stored_lsn_)).second) return false;
  ++found_count_;
  ++damaged_count_;
  return true;
}

bool DamagedPages::Replace(page::PageId page_id, BlockPointer image, Lsn included_lsn) {
  const std::lock_guard lock(mutex_);
  const auto required = required_lsns_.find(page_id);
  if (required == required_lsns_.end() || included_lsn < required->second) return false;
  required_lsns_.erase(required);
  --damaged_count_;
  charge_.Add(GetReplacementBytes(image));
  EraseReplacement(page_id, UINT64_MAX);
  replacements_.emplace(page_id, std::move(image));
  return true;
}

void DamagedPages::Close() {
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
  required_lsns_.clear();
  replacements_.clear();
  damaged_count_ = 0;
  charge_.Add(-charge_.GetBytes());
}

void DamagedPages::MarkStored(page::PageId page_id, Lsn page_lsn) {
  const std::lock_guard lock(mutex_);
  damaged_count_ -= required_lsns_.erase(page_id);
  EraseReplacement(page_id, page_lsn);
}

void DamagedPages::EraseReplacement(page::PageId page_id, Lsn max_lsn) {
  const auto replacement = replacements_.find(page_id);
  if (replacement == replacements_.end() || page::GetPageLsn(replacement->second->bytes) > max_lsn) return;
  charge_.Add(-GetReplacementBytes(replacement->second));
  replacements_.erase(replacement);
}

DamagedPages::PageState DamagedPages::GetState(page::PageId page_id) const {
  const std::lock_guard lock(mutex_);
  const auto replacement = replacements_.find(page_id);
  return {required_lsns_.contains(page_id),
          replacement != replacements_.end() ? replacement->second : nullptr};
}

std::optional<DamagedPages::Range> DamagedPages::FindNextRange(uint64_t first_page_id) const {
  const std::lock_guard lock(mutex_);
  if (required_lsns_.empty()) return std::nullopt;
  auto damaged =
      required_lsns_.lower_bound(first_page_id <= required_lsns_.rbegin()->first ? first_page_id : 0);
  Range range{damaged->first, damaged->first};
  for (; damaged != required_lsns_.end() && damaged->first == range.end_page_id; ++damaged) {
    range.min_lsn = std::max(range.min_lsn, damaged->second);
    ++range.end_page_id;
  }
  return range;
}

std::vector<page::PageId> DamagedPages::ListReplacedPages(Lsn min_lsn, uint64_t first_page_id,
                                                          size_t max_count) const {
  std::vector<page::PageId> page_ids;
  if (first_page_id >= kPageIdLimit) return page_ids;
  const std::lock_guard lock(mutex_);
  for (auto entry = replacements_.lower_bound(first_page_id);
       entry != replacements_.end() && page_ids.size() < max_count; ++entry) {
    if (page::GetPageLsn(entry->second->bytes) >= min_lsn) page_ids.push_back(entry->first);
  }
  return page_ids;
}

}  // namespace tusker::storage
