#include "storage/pages/redo_index.h"

#include <algorithm>

#include "storage/pages/page_id_list.h"
#include "storage_protocol/log_format.h"

namespace tusker::storage {
namespace {

// Of a page's entries in the hash table and the lists, with their unused capacity.
constexpr int64_t kBytesPerPage = 40;
// The hash table slots of this many pages are prefetched before the first of them is used.
constexpr size_t kLookupBatchSize = 32;
// A checkpoint visits records in the order of their pages, which is random in memory. So it first walks the
// chains of this many pages in turns, which overlaps their cache misses.
constexpr size_t kInterleavedChainCount = 32;

}  // namespace

std::vector<LoggedRecord> RedoIndex::Snapshot::CollectRecordsAfter(Lsn lsn) const {
  std::vector<LoggedRecord> records;
  for (const auto& [table, last_node] : chains_) {
    for (const Node* node = last_node; node != nullptr; node = node->previous) {
      LoggedRecord record{.lsn = table->start_lsn + node->lsn_offset};
      if (record.lsn <= lsn) break;
      page::RedoReader({node->record, node->record_bytes}).ReadRecord(record.redo);
      records.push_back(record);
      if (record.redo.InitializesPage()) lsn = record.lsn;
    }
  }
  std::ranges::reverse(records);
  return records;
}

void RedoIndex::QueueFrames(std::vector<SharedBytes> frames) {
  const std::lock_guard lock(queue_mutex_);
  std::ranges::move(frames, std::back_inserter(queue_));
}

// The lock is released after each frame, so that reads of other threads go on.
void RedoIndex::IndexThrough(Lsn lsn) {
  while (indexed_lsn_ < lsn) {
    const std::lock_guard lock(mutex_);
    std::unique_lock queue_lock(queue_mutex_);
    if (queue_.empty()) return;
    const SharedBytes frame = std::move(queue_.front());
    queue_.pop_front();
    queue_lock.unlock();
    IndexFrame(frame);
  }
}

void RedoIndex::IndexFrame(const SharedBytes& frame) {
  if (active_ == nullptr) (active_ = std::make_shared<Table>())->start_lsn = indexed_lsn_;
  Table& table = *active_;
  table.frames.push_back(frame.owner);
  int64_t added_bytes = sizeof frame.owner;
  struct ParsedRecord {
    page::PageId page_id;
    bool initializes_page;
    Node node;
  };
  std::array<ParsedRecord, kLookupBatchSize> batch;
  size_t batch_size = 0;
  const auto index_batch = [&] {
    for (ParsedRecord& record : std::span(batch).first(std::exchange(batch_size, 0))) {
      const auto [last_node, is_new] = table.last_nodes.FindOrAdd(record.page_id);
      if (is_new) table.unsorted_page_ids.push_back(record.page_id);
      record.node.previous = is_new || record.initializes_page ? nullptr : *last_node;
      *last_node = &table.nodes.emplace_back(record.node);
      added_bytes += static_cast<int64_t>(sizeof(Node)) + (is_new ? kBytesPerPage : 0);
    }
  };
  FrameReader frame_reader(indexed_lsn_, frame.view);
  for (LogEntry entry; frame_reader.ReadEntry(entry);) {
    if (entry.kind != EntryKind::kRedo) continue;
    page::RedoReader reader(entry.body);
    std::string_view remaining = entry.body;
    for (page::RedoRecord record; reader.ReadRecord(record); remaining = reader.GetRemaining()) {
      table.last_nodes.Prefetch(record.page_id);
      batch[batch_size++] = {record.page_id,
                             record.InitializesPage(),
                             {nullptr, remaining.data(), remaining.size() - reader.GetRemaining().size(),
                              entry.end_lsn - table.start_lsn}};
      if (batch_size == batch.size()) index_batch();
    }
  }
  index_batch();
  table.charged_bytes += added_bytes;
  charge_.Add(added_bytes);
  table.end_lsn = indexed_lsn_ = frame_reader.GetLsn();
}

void RedoIndex::Reset(Lsn start_lsn) {
  // Declared first, so that they are freed after the locks are released.
  std::array<std::shared_ptr<Table>, 2> tables;
  std::deque<SharedBytes> frames;
  const std::lock_guard lock(mutex_);
  const std::lock_guard queue_lock(queue_mutex_);
  tables = {std::move(active_), std::move(frozen_)};
  frames.swap(queue_);
  indexed_lsn_ = start_lsn;
  charge_.Add(-charge_.GetBytes());
}

std::pair<std::shared_ptr<const RedoIndex::Table>, const RedoIndex::Node*> RedoIndex::FindChain(
    const std::shared_ptr<Table>& table, page::PageId page_id) {
  const Node* const* const last_node = table != nullptr ? table->last_nodes.Find(page_id) : nullptr;
  if (last_node == nullptr) return {};
  return {table, *last_node};
}

RedoIndex::Snapshot RedoIndex::TakeSnapshot(page::PageId page_id) const {
  Snapshot snapshot;
  const std::lock_guard lock(mutex_);
  snapshot.chains_ = {FindChain(active_, page_id), FindChain(frozen_, page_id)};
  return snapshot;
}

std::vector<page::PageId> RedoIndex::ListPagesAfter(Lsn lsn, uint64_t first_page_id, size_t max_count) const {
  if (first_page_id >= kPageIdLimit) return {};
  const auto list_pages = [&](const std::shared_ptr<Table>& table) {
    std::vector<page::PageId> page_ids;
    if (table == nullptr) return page_ids;
    SortPageIds(*table);
    const std::lock_guard lock(mutex_);
    for (auto page_id = std::ranges::lower_bound(table->sorted_page_ids, first_page_id);
         page_id != table->sorted_page_ids.end() && page_ids.size() < max_count; ++page_id) {
      if (table->start_lsn + (*table->last_nodes.Find(*page_id))->lsn_offset > lsn)
        page_ids.push_back(*page_id);
    }
    return page_ids;
  };
  const std::lock_guard sort_lock(sort_mutex_);
  std::unique_lock lock(mutex_);
  const std::array tables{active_, frozen_};
  lock.unlock();
  return MergePageIds(list_pages(tables[0]), list_pages(tables[1]), max_count);
}

void RedoIndex::SortPageIds(Table& table) const {
  std::unique_lock lock(mutex_);
  std::vector<page::PageId> page_ids = std::exchange(table.unsorted_page_ids, {});
  lock.unlock();
  if (page_ids.empty()) return;
  std::ranges::sort(page_ids);
  table.sorted_page_ids = MergePageIds(table.sorted_page_ids, page_ids);
}

Lsn RedoIndex::Freeze() {
  const std::lock_guard lock(mutex_);
  if (frozen_ == nullptr) frozen_ = std::move(active_);
  return frozen_ != nullptr ? frozen_->end_lsn : indexed_lsn_.load();
}

std::shared_ptr<RedoIndex::Table> RedoIndex::GetFrozenTable() const {
  const std::lock_guard lock(mutex_);
  return frozen_;
}

std::vector<page::PageId> RedoIndex::ListFrozenPages() const {
  const std::shared_ptr<Table> table = GetFrozenTable();
  if (table == nullptr) return {};
  const std::lock_guard sort_lock(sort_mutex_);
  SortPageIds(*table);
  table->sorted_nodes.clear();
  table->sorted_nodes.reserve(table->sorted_page_ids.size());
  const std::vector<page::PageId>& page_ids = table->sorted_page_ids;
  for (size_t index = 0; index < page_ids.size(); ++index) {
    if (index + kLookupBatchSize < page_ids.size())
      table->last_nodes.Prefetch(page_ids[index + kLookupBatchSize]);
    table->sorted_nodes.push_back(*table->last_nodes.Find(page_ids[index]));
  }
  return page_ids;
}

// These are loads, because prefetch instructions had little effect here. They are independent, and so
// overlap.
void RedoIndex::PrefetchChains(std::span<const Node* const> last_nodes) {
  const auto load_byte = [](const char* address) { (void)*static_cast<const volatile char*>(address); };
  std::array<const Node*, kInterleavedChainCount> nodes{};
  for (size_t chain_count = std::ranges::copy(last_nodes, nodes.begin()).out - nodes.begin();
       chain_count > 0;) {
    size_t remaining_count = 0;
    for (const Node* const node : std::span(nodes).first(chain_count)) {
      load_byte(node->record);
      load_byte(node->record + node->record_bytes - 1);
      nodes[remaining_count] = node->previous;
      remaining_count += node->previous != nullptr ? 1 : 0;
    }
    chain_count = remaining_count;
  }
}

RedoIndex::Snapshot RedoIndex::TakeFrozenSnapshot(page::PageId page_id) const {
  Snapshot snapshot;
  const std::shared_ptr<Table> table = GetFrozenTable();
  if (table == nullptr) return snapshot;
  const std::vector<const Node*>& nodes = table->sorted_nodes;
  const size_t index =
      std::ranges::lower_bound(table->sorted_page_ids, page_id) - table->sorted_page_ids.begin();
  if (index >= nodes.size() || table->sorted_page_ids[index] != page_id) return snapshot;
  if (index % kInterleavedChainCount == 0)
    PrefetchChains(std::span(nodes).subspan(index, std::min(kInterleavedChainCount, nodes.size() - index)));
  snapshot.chains_[0] = {table, nodes[index]};
  return snapshot;
}

void RedoIndex::DropFrozenRecords() {
  std::shared_ptr<Table> table;  // Freed after the lock is released.
  const std::lock_guard lock(mutex_);
  table = std::move(frozen_);
  if (table != nullptr) charge_.Add(-table->charged_bytes);
}

}  // namespace tusker::storage
