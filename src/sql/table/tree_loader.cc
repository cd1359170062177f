#include "sql/table/tree_loader.h"

#include <algorithm>

#include "common/check.h"
#include "sql/expression/execution_context.h"

namespace tusker::sql {
namespace {

constexpr size_t kBatchBytes = 128 * kKiB;
constexpr int64_t kReservationStepBytes = 16 * kKiB;
constexpr size_t kTagBytes = 5;

}  // namespace

TreeLoader::TreeLoader(ExecutionContext& context, const std::vector<transaction::TreeId>& trees,
                       Tagging tagging, std::function<void(const Duplicate&)> report_duplicate)
    : transaction_(context.transaction),
      report_duplicate_(std::move(report_duplicate)),
      tag_bytes_(tagging == Tagging::kTagged ? kTagBytes : 0),
      reservation_(context.accountant, memory::Consumer::kOperators),
      sorter_(context.spill_space, context.accountant, [this] { transaction_.CheckInterruption(); }) {
  for (const transaction::TreeId tree : trees) batches_.push_back({tree});
}

void TreeLoader::Add(size_t tree_index, std::string_view key, transaction::RowView row, uint64_t tag) {
  Batch& batch = batches_[tree_index];
  if (!batch.uses_sorter && key <= batch.last_key) SwitchToSorter(tree_index);
  if (batch.uses_sorter) return AddToSorter(tree_index, key, row.GetBytes(), tag);
  batch.last_key = key;
  AddToBatch(batch, key, row.GetBytes(), tag);
}

void TreeLoader::AddToSorter(size_t tree_index, std::string_view key, std::string_view row, uint64_t tag) {
  if (batches_.size() == 1 && tag_bytes_ == 0) return sorter_.Add(key, row);
  sort_key_.clear();
  if (batches_.size() > 1) AppendVarint(sort_key_, tree_index);
  char tag_bytes[sizeof tag];
  StoreBigEndian<uint64_t>(tag_bytes, tag);
  sorter_.Add(sort_key_.append(key).append(std::end(tag_bytes) - tag_bytes_, tag_bytes_), row);
}

// The batched entries move too, so that unordered input finds its tree still empty, and fills whole pages.
void TreeLoader::SwitchToSorter(size_t tree_index) {
  const size_t end_index = tree_index == 0 ? batches_.size() : tree_index + 1;
  for (size_t index = tree_index; index < end_index; ++index) {
    Batch& batch = batches_[index];
    ListEntries(batch);
    for (size_t position = 0; position < entries_.size(); ++position) {
      AddToSorter(index, entries_[position].key, entries_[position].row.GetBytes(),
                  batch.items[position].tag);
    }
    batch = {.tree = batch.tree, .uses_sorter = true};
  }
}

void TreeLoader::AddToBatch(Batch& batch, std::string_view key, std::string_view row, uint64_t tag) {
  batched_bytes_ += key.size() + row.size() + sizeof(Item) + sizeof(transaction::Entry);
  // Buffers double as they grow, except for a long row.
  const auto needed_bytes = static_cast<int64_t>(batched_bytes_ + std::min(batched_bytes_, 2 * kBatchBytes));
  if (needed_bytes > reservation_.GetBytes())
    reservation_.Grow(needed_bytes + kReservationStepBytes - reservation_.GetBytes());
  if (row.size() > kBatchBytes) batch.bytes.reserve(batch.bytes.size() + key.size() + row.size());
  batch.items.push_back({static_cast<uint32_t>(key.size()), static_cast<uint32_t>(row.size()), tag});
  batch.bytes.append(key).append(row);
  if (batched_bytes_ >= kBatchBytes) FlushBatches();
}

void TreeLoader::ListEntries(const Batch& batch) {
  entries_.clear();
  const char* key = batch.bytes.data();
  for (const Item& item : batch.items) {
    entries_.push_back({{key, item.key_bytes}, transaction::RowView({key + item.key_bytes, item.row_bytes})});
    key += item.key_bytes + item.row_bytes;
  }
}

void TreeLoader::FlushBatches() {
  for (size_t index = 0; index < batches_.size(); ++index) {
    Batch& batch = batches_[index];
    ListEntries(batch);
    if (!entries_.empty()) transaction_.GetEngine().RequireSpace();
    const size_t inserted_count = transaction_.InsertSorted(batch.tree, entries_);
    if (inserted_count < entries_.size()) {
      report_duplicate_({index, entries_[inserted_count], batch.items[inserted_count].tag});
      TUSKER_UNREACHABLE();
    }
    batch.bytes.clear();
    if (batch.bytes.capacity() > 2 * kBatchBytes) batch.bytes.shrink_to_fit();
    batch.items.clear();
  }
  batched_bytes_ = 0;
}

void TreeLoader::Finish() {
  FlushBatches();
  sorter_.Finish();
  for (Batch* previous = nullptr; sorter_.Next();) {
    ByteReader reader(sorter_.GetKey());
    Batch& batch = batches_[batches_.size() > 1 ? reader.ReadVarint() : 0];
    const std::string_view key = reader.ReadBytes(reader.GetRemaining().size() - tag_bytes_);
    uint64_t tag = 0;
    while (!reader.IsAtEnd()) tag = tag << 8 | reader.Read<uint8_t>();
    if (previous != &batch) {
      FlushBatches();
      if (previous != nullptr) *previous = {previous->tree};
      previous = &batch;
    }
    // The engine finds a duplicate only in the tree, not within one batch.
    if (!batch.items.empty()) {
      const Item& last = batch.items.back();
      const std::string_view last_key(
          batch.bytes.data() + batch.bytes.size() - last.row_bytes - last.key_bytes, last.key_bytes);
      if (last_key.back() == key.back() && last_key == key) FlushBatches();
    }
    AddToBatch(batch, key, sorter_.GetPayload(), tag);
  }
  FlushBatches();
}

}  // namespace tusker::sql
