#include "sql/executor/key_set.h"

#include <algorithm>

#include "common/checksum.h"
#include "common/encoding.h"

namespace tusker::sql {
namespace {

constexpr size_t kBlockBytes = 8 * kKiB;

}  // namespace

void KeySet::Add(const EqualityKey& key) {
  if (sorter_ != nullptr) return AddToSorter(key.GetBytes());
  bool is_new = false;
  table_.FindOrInsert(key, is_new);
  if (!is_new || !table_.IsOverBudget()) return;
  sorter_ = std::make_unique<OperatorSorter>(state_);
  for (KeyTable::Entry* entry = table_.GetFirst(); entry != nullptr; entry = entry->next) {
    state_.CheckInterruption();
    AddToSorter(entry->GetKeyBytes());
  }
  table_.Clear();
}

void KeySet::AddToSorter(std::string_view key) {
  sort_key_.clear();
  AppendBigEndian<uint64_t>(sort_key_, HashBytes(key));
  sort_key_ += key;
  sorter_->Add(sort_key_, {});
}

void KeySet::Finish() {
  if (sorter_ == nullptr) return;
  file_ = std::make_unique<SpillFile>(state_.GetContext().spill_space, state_.GetAccountant());
  size_t block_bytes = kBlockBytes;
  uint64_t previous_hash = 0;
  sort_key_.clear();
  for (sorter_->Finish(); sorter_->Next();) {
    state_.CheckInterruption();
    if (sorter_->GetKey() == sort_key_) continue;
    sort_key_ = sorter_->GetKey();
    const auto hash = LoadBigEndian<uint64_t>(sort_key_.data());
    if (blocks_.empty() || (block_bytes >= kBlockBytes && hash != previous_hash)) {
      const uint64_t offset = file_->Flush();
      if (!blocks_.empty()) blocks_.back().extent.end_offset = offset;
      blocks_.push_back({hash, {offset, offset}});
      block_bytes = 0;
    }
    file_->Append(std::string_view(sort_key_).substr(sizeof hash), {});
    block_bytes += sort_key_.size();
    previous_hash = hash;
  }
  blocks_.back().extent.end_offset = file_->Flush();
  sorter_.reset();
}

bool KeySet::Contains(const EqualityKey& key) {
  if (file_ == nullptr) return table_.Find(key) != nullptr;
  const uint64_t hash = HashBytes(key.GetBytes());
  const auto next_block = std::partition_point(blocks_.begin(), blocks_.end(),
                                               [&](const Block& block) { return block.first_hash <= hash; });
  if (next_block == blocks_.begin()) return false;
  for (SpillReader reader(*file_, std::prev(next_block)->extent); reader.Next();) {
    if (reader.GetKey() == key.GetBytes()) return true;
  }
  return false;
}

}  // namespace tusker::sql
