// A hash map in several tables, so that a rehash moves only a fraction of the entries and does not stall the
// loop. Adding or erasing an entry invalidates pointers to others.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <utility>

namespace tusker::storage {

template <typename Key, typename Value>
class ShardedMap {
 public:
  // Returns null if `key` is absent.
  const Value* Find(const Key& key) const {
    const Shard& shard = shards_[GetShardIndex(key)];
    const auto position = shard.find(key);
    return position == shard.end() ? nullptr : &position->second;
  }
  Value* Find(const Key& key) { return const_cast<Value*>(std::as_const(*this).Find(key)); }

  // The second result is true if the value is new.
  std::pair<Value*, bool> FindOrAdd(const Key& key) {
    const auto [position, is_new] = shards_[GetShardIndex(key)].try_emplace(key);
    return {&position->second, is_new};
  }

  void Erase(const Key& key) {
    Shard& shard = shards_[GetShardIndex(key)];
    shard.erase(key);
    if (shard.empty()) shard.rehash(0);
  }

  void Prefetch(const Key& key) const { shards_[GetShardIndex(key)].prefetch(key); }

 private:
  using Shard = absl::flat_hash_map<Key, Value>;
  static constexpr int kShardBits = 5;

  // A table uses the low bits of the hash.
  static size_t GetShardIndex(const Key& key) { return absl::Hash<Key>()(key) >> (64 - kShardBits); }

  std::array<Shard, size_t{1} << kShardBits> shards_;
};

}  // namespace tusker::storage
