#include "storage/pages/redo_index.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "storage_protocol/log_format.h"

namespace tusker::storage {
namespace {

// Of a page's entries in the table and the set, with the allocator's overhead.
constexpr int64_t kEntryBytes = 96;
constexpr size_t kPrefetchedRecordCount = 32;
constexpr size_t kMaxExaminedPageCount = 64;

}  // namespace

int64_t RedoIndex::PendingPage::GetMemoryBytes() const {
  if (records.empty() && folded_image == nullptr) return 0;
  const bool owns_image = folded_image != nullptr && folded_image != GetZeroBlock();
  return kEntryBytes + records.capacity() * sizeof(Record) + (owns_image ? sizeof(Block) : 0);
}

RedoIndex::PendingPage& RedoIndex::FindOrAddPage(page::PageId page_id) {
  const auto [page, is_new] = pages_.FindOrAdd(page_id);
  if (is_new) page_ids_.insert(page_id);
  return *page;
}

template <typename Change>
void RedoIndex::UpdatePage(page::PageId page_id, Change change) {
  PendingPage* const page = pages_.Find(page_id);
  if (page == nullptr) return;
  charge_.Add(-page->GetMemoryBytes());
  folded_count_ -= page->folded_image != nullptr ? 1 : 0;
  change(*page);
  charge_.Add(page->GetMemoryBytes());
  folded_count_ += page->folded_image != nullptr ? 1 : 0;

  page->body_bytes = 0;
  for (const Record& record : page->records) page->body_bytes += record.body.size();
  if (page->GetMemoryBytes() > 0) return;
  pages_.Erase(page_id);
  page_ids_.erase(page_id);
}

// This precedes the journal write, so the cache misses of a group of records are overlapped.
void RedoIndex::AddFrame(Lsn start_lsn, std::string_view frame) {
  absl::InlinedVector<std::pair<page::PageId, Record>, kPrefetchedRecordCount> group;
  const auto add_group = [&] {
    for (const auto& [page_id, record] : group) AddRecord(page_id, record);
    group.clear();
  };
  FrameReader frame_reader(start_lsn, frame);
  for (LogEntry entry; frame_reader.ReadEntry(entry);) {
    if (entry.kind != EntryKind::kRedo) continue;
    page::RedoReader redo_reader(entry.body);
    for (page::RedoRecord record; redo_reader.ReadRecord(record);) {
      if (group.size() == kPrefetchedRecordCount) add_group();
      pages_.Prefetch(record.page_id);
      group.push_back({record.page_id, {entry.end_lsn, record.previous_lsn, record.body}});
    }
  }
  add_group();
}

void RedoIndex::AddRecord(page::PageId page_id, const Record& record) {
  PendingPage& page = FindOrAddPage(page_id);
  const int64_t old_bytes = page.GetMemoryBytes();
  page.records.push_back(record);
  page.body_bytes += record.body.size();
  charge_.Add(page.GetMemoryBytes() - old_bytes);
  QueueIfFoldable(page_id, page);
}

void RedoIndex::QueueIfFoldable(page::PageId page_id, PendingPage& page) {
  if (page.is_queued || page.records.empty()) return;
  if (std::ssize(page.records) < options_.fold_record_count && page.body_bytes < options_.fold_bytes) return;
  page.is_queued = true;
  fold_queue_.emplace_back(page.records.back().lsn, page_id);
}

void RedoIndex::DropRecordsAfter(Lsn lsn) {
  fold_queue_.clear();
  for (const page::PageId page_id : std::vector(page_ids_.begin(), page_ids_.end())) {
    UpdatePage(page_id, [&](PendingPage& page) {
      while (!page.records.empty() && page.records.back().lsn > lsn) page.records.pop_back();
      page.is_queued = false;
    });
  }
}

bool RedoIndex::DropPages(size_t max_count) {
  for (; max_count > 0 && !page_ids_.empty(); --max_count) {
    UpdatePage(*page_ids_.begin(), [](PendingPage& page) { page = {}; });
  }
  return page_ids_.empty();
}

bool RedoIndex::HasFoldedImage(page::PageId page_id) const {
  const PendingPage* const page = pages_.Find(page_id);
  return page != nullptr && page->folded_image != nullptr;
}

BlockPointer RedoIndex::FindBase(page::PageId page_id, Lsn lsn) const {
  const PendingPage* const page = pages_.Find(page_id);
  if (page == nullptr) return nullptr;
  if (page->folded_image != nullptr) return page->folded_image;
  for (const Record& record : page->records) {
    if (record.lsn > lsn) break;
    if (record.InitializesPage()) return GetZeroBlock();
  }
  return nullptr;
}

BlockPointer RedoIndex::ApplyRecords(page::PageId page_id, BlockPointer base, Lsn lsn,
                                     uint64_t lineage_id) const {
  const PendingPage* const pending_page = pages_.Find(page_id);
  if (pending_page == nullptr) return base;
  const std::vector<Record>& records = pending_page->records;
  const auto find_first_after = [&](Lsn bound) {
    return std::partition_point(records.begin(), records.end(),
                                [&](const Record& record) { return record.lsn <= bound; });
  };
  auto first = find_first_after(page::GetPageLsn(base->bytes));
  const auto end = find_first_after(lsn);
  if (first >= end) return base;
  for (auto record = first; record != end; ++record) {
    if (record->InitializesPage()) first = record;
  }

  for (auto record = first; record != end; ++record) __builtin_prefetch(record->body.data());
  std::shared_ptr<Block> image = CopyBlock(base->bytes);
  for (auto record = first; record != end; ++record) {
    if (page::ApplyRedo(image->bytes, record->GetRedo(page_id), record->lsn) != page::ApplyResult::kApplied) {
      return nullptr;
    }
  }
  page::SetPageChecksum(image->bytes, lineage_id, page_id);
  return image;
}

void RedoIndex::SetFoldedImage(page::PageId page_id, BlockPointer image) {
  const Lsn page_lsn = page::GetPageLsn(image->bytes);
  FindOrAddPage(page_id);
  UpdatePage(page_id, [&](PendingPage& page) {
    std::erase_if(page.records, [&](const Record& record) { return record.lsn <= page_lsn; });
    if (page.records.empty()) page.records = std::vector<Record>();
    page.folded_image = std::move(image);
  });
  QueueIfFoldable(page_id, *pages_.Find(page_id));
}

void RedoIndex::MarkStored(page::PageId page_id, Lsn page_lsn) {
  UpdatePage(page_id, [&](PendingPage& page) {
    std::erase_if(page.records, [&](const Record& record) { return record.lsn <= page_lsn; });
    if (page.folded_image != nullptr && page::GetPageLsn(page.folded_image->bytes) <= page_lsn) {
      page.folded_image = nullptr;
    }
  });
}

std::optional<page::PageId> RedoIndex::TakePageToFold(Lsn lsn) {
  while (HasPageToFold(lsn)) {
    const page::PageId page_id = fold_queue_.front().second;
    fold_queue_.pop_front();
    PendingPage* const page = pages_.Find(page_id);
    if (page != nullptr && std::exchange(page->is_queued, false)) return page_id;
  }
  return std::nullopt;
}

uint64_t RedoIndex::CollectPagesThrough(Lsn lsn, uint64_t first_page_id, size_t max_count,
                                        CheckpointPages& pages) const {
  size_t examined_count = 0;
  for (auto page_id = page_ids_.lower_bound(first_page_id); page_id != page_ids_.end(); ++page_id) {
    if (pages.page_ids.size() == max_count || ++examined_count > kMaxExaminedPageCount) return *page_id;
    const PendingPage& page = *pages_.Find(*page_id);
    if (page.folded_image == GetZeroBlock() && page.records.empty()) {
      pages.unwritten_page_ids.push_back(*page_id);
    } else if (page.folded_image != nullptr || page.records.front().lsn <= lsn) {
      pages.page_ids.push_back(*page_id);
    }
  }
  return kPageIdLimit;
}

std::vector<page::PageId> RedoIndex::ListPagesAfter(Lsn lsn, uint64_t first_page_id, size_t max_count) const {
  std::vector<page::PageId> page_ids;
  if (first_page_id >= kPageIdLimit) return page_ids;
  for (auto page_id = page_ids_.lower_bound(first_page_id);
       page_id != page_ids_.end() && page_ids.size() < max_count; ++page_id) {
    const PendingPage& page = *pages_.Find(*page_id);
    if ((page.folded_image != nullptr && page::GetPageLsn(page.folded_image->bytes) > lsn) ||
        (!page.records.empty() && page.records.back().lsn > lsn)) {
      page_ids.push_back(*page_id);
    }
  }
  return page_ids;
}

}  // namespace tusker::storage
