#include "storage/pages/block_cache.h"

#include <cstring>

namespace tusker::storage {

std::shared_ptr<Block> CopyBlock(const char* source) {
  // With its reference counts in the same allocation, a block would take the allocator's 10 KiB size class.
  std::shared_ptr<Block> block = std::make_unique_for_overwrite<Block>();
  std::memcpy(block->bytes, source, sizeof(Block));
  return block;
}

const BlockPointer& GetZeroBlock() {
  static const BlockPointer zero_block = std::make_shared<const Block>();
  return zero_block;
}

BlockPointer BlockCache::Find(const Key& key) {
  const Entries::iterator* const entry = positions_.Find(key);
  if (entry == nullptr) return nullptr;
  MoveToFront(*entry, kProtected);
  return (*entry)->block;
}

void BlockCache::Insert(const Key& key, BlockPointer block, Segment segment) {
  Erase(key);
  segments_[segment].push_front({key, std::move(block), segment});
  *positions_.FindOrAdd(key).first = segments_[segment].begin();
  EnforceLimits();
}

void BlockCache::Erase(const Key& key) {
  const Entries::iterator* const entry = positions_.Find(key);
  if (entry == nullptr) return;
  segments_[(*entry)->segment].erase(*entry);
  positions_.Erase(key);
}

void BlockCache::MoveToFront(Entries::iterator entry, Segment segment) {
  segments_[segment].splice(segments_[segment].begin(), segments_[entry->segment], entry);
  entry->segment = segment;
}

// Protected blocks take at most three quarters of a full cache.
void BlockCache::EnforceLimits() {
  if (segments_[kProbationary].size() + segments_[kProtected].size() <= capacity_) return;
  if (segments_[kProtected].size() > capacity_ * 3 / 4)
    MoveToFront(std::prev(segments_[kProtected].end()), kProbationary);
  Erase(Key(segments_[kProbationary].back().key));
}

}  // namespace tusker::storage
