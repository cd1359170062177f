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
  MoveToFront(position->second, kProtected);
  return position->second->block;
}

void BlockCache::Insert(const Key& key, BlockPointer block, Segment segment) {
  Erase(key);
  segments_[segment].push_front({key, std::move(block), segment});
  positions_.emplace(key, segments_[segment].begin());
  EnforceLimits();
}

void BlockCache::Erase(const Key& key) {
  const auto position = positions_.find(key);
  if (position == positions_.end()) return;
  segments_[position->second->segment].erase(position->second);
  positions_.erase(position);
}

void BlockCache::MoveToFront(Entries::iterator entry, Segment segment) {
  segments_[segment].splice(segments_[segment].begin(), segments_[entry->segment], entry);
  entry->segment = segment;
}

// Protected blocks take at most three quarters of a full cache.
void BlockCache::EnforceLimits() {
  if (positions_.size() <= capacity_) return;
  if (segments_[kProtected].size() > capacity_ * 3 / 4)
    MoveToFront(std::prev(segments_[kProtected].end()), kProbationary);
  Erase(Key(segments_[kProbationary].back().key));
}

}  // namespace tusker::storage
