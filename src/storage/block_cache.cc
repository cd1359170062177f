#include "storage/block_cache.h"

#include <cstring>

namespace tusker::storage {

std::shared_ptr<Block> CopyBlock(const char* source) {
  auto block = std::make_shared_for_overwrite<Block>();
  std::memcpy(block->bytes, source, sizeof(Block));
  return block;
}

const BlockPointer& GetZeroBlock() {
  static const BlockPointer zero_block = std::make_shared<const Block>();
  return zero_block;
}

BlockPointer BlockCache::Find(const Key& key) {
  const auto position = positions_.find(key);
  if (position == positions_.end()) return nullptr;
  entries_.splice(entries_.begin(), entries_, position->second);
  return position->second->second;
}

void BlockCache::Insert(const Key& key, BlockPointer block) {
  Erase(key);
  entries_.emplace_front(key, std::move(block));
  positions_.emplace(key, entries_.begin());
  if (entries_.size() > capacity_) Erase(Key(entries_.back().first));
}

void BlockCache::Erase(const Key& key) {
  const auto position = positions_.find(key);
  if (position == positions_.end()) return;
  entries_.erase(position->second);
  positions_.erase(position);
}

}  // namespace tusker::storage
