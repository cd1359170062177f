#include "storage/pages/block_cache.h"

#include <algorithm>

#include "common/checksum.h"

namespace tusker::storage {
namespace {

// A smaller shard would evict by chance more than by age.
constexpr int64_t kMinShardBytes = 256 * sizeof(Block);
constexpr int64_t kMaxShardCount = 256;

}  // namespace

BlockCache::BlockCache(int64_t capacity_bytes)
    : shards_(std::clamp<int64_t>(capacity_bytes / kMinShardBytes, 1, kMaxShardCount)),
      shard_capacity_(capacity_bytes / sizeof(Block) / shards_.size()) {}

// Abseil's hash depends on addresses, which would make evictions differ between replays of a simulation.
BlockCache::Shard& BlockCache::GetShard(const Key& key) {
  return shards_[HashInteger(HashInteger(key.namespace_id) + key.block_id) % shards_.size()];
}

BlockPointer BlockCache::Find(const Key& key) {
  Shard& shard = GetShard(key);
  const std::lock_guard lock(shard.mutex);
  const auto position = shard.positions.find(key);
  if (position == shard.positions.end()) return nullptr;
  shard.MoveToFront(position->second, kProtected);
  return position->second->block;
}

void BlockCache::Insert(const Key& key, BlockPointer block, Segment segment) {
  Shard& shard = GetShard(key);
  const std::lock_guard lock(shard.mutex);
  shard.Erase(key);
  shard.segments[segment].push_front({key, std::move(block), segment});
  shard.positions[key] = shard.segments[segment].begin();
  const size_t reserved_count = reserved_bytes_ / sizeof(Block) / shards_.size();
  shard.EnforceCapacity(shard_capacity_ - std::min(reserved_count, shard_capacity_ * 3 / 4));
}

BlockPointer BlockCache::Peek(const Key& key) {
  Shard& shard = GetShard(key);
  const std::lock_guard lock(shard.mutex);
  const auto position = shard.positions.find(key);
  return position != shard.positions.end() ? position->second->block : nullptr;
}

void BlockCache::Replace(const Key& key, const BlockPointer& expected, BlockPointer block) {
  Shard& shard = GetShard(key);
  const std::lock_guard lock(shard.mutex);
  const auto position = shard.positions.find(key);
  if (position != shard.positions.end() && position->second->block == expected)
    position->second->block.swap(block);
}

void BlockCache::Erase(const Key& key) {
  Shard& shard = GetShard(key);
  const std::lock_guard lock(shard.mutex);
  shard.Erase(key);
}

void BlockCache::Shard::Erase(Key key) {
  const auto position = positions.find(key);
  if (position == positions.end()) return;
  segments[position->second->segment].erase(position->second);
  positions.erase(position);
}

void BlockCache::Shard::MoveToFront(Entries::iterator entry, Segment segment) {
  segments[segment].splice(segments[segment].begin(), segments[entry->segment], entry);
  entry->segment = segment;
}

// Protected blocks take at most three quarters of a full cache.
void BlockCache::Shard::EnforceCapacity(size_t capacity) {
  while (positions.size() > capacity) {
    if (segments[kProtected].size() > capacity * 3 / 4)
      MoveToFront(std::prev(segments[kProtected].end()), kProbationary);
    Erase(segments[kProbationary].back().key);
  }
}

}  // namespace tusker::storage
