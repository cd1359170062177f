// The node's cache of pages and of index blocks. Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <list>
#include <mutex>
#include <vector>

#include "storage/pages/block.h"

namespace tusker::storage {

// A segmented LRU. The writer caches the pages that it reads, so a block that has only been read once goes
// first, and a storm of reads does not evict the blocks that the next checkpoint will change again.
class BlockCache {
 public:
  struct Key {
    uint64_t namespace_id = 0;
    uint64_t block_id = 0;

    bool operator==(const Key&) const = default;
    template <typename State>
    friend State AbslHashValue(State state, const Key& key) {
      return State::combine(std::move(state), key.namespace_id, key.block_id);
    }
  };

  enum Segment : uint8_t { kProbationary, kProtected };

  explicit BlockCache(int64_t capacity_bytes);

  uint64_t AllocateNamespaceId() { return ++last_namespace_id_; }

  // Other memory of the page store, which the blocks make room for as they are inserted. They keep a quarter
  // of the capacity in any case.
  std::atomic<int64_t>& GetReservedBytes() { return reserved_bytes_; }

  // Returns null on a miss.
  BlockPointer Find(const Key& key);
  void Insert(const Key& key, BlockPointer block, Segment segment);
  void Erase(const Key& key);
  // Neither changes the order of eviction. Replace does nothing unless the entry still holds `expected`.
  BlockPointer Peek(const Key& key);
  void Replace(const Key& key, const BlockPointer& expected, BlockPointer block);

 private:
  struct Entry {
    Key key;
    BlockPointer block;
    Segment segment;
  };
  using Entries = std::list<Entry>;

  // Its methods need `mutex`.
  struct alignas(64) Shard {
    void MoveToFront(Entries::iterator entry, Segment segment);
    void Erase(Key key);
    void EnforceCapacity(size_t capacity);

    std::mutex mutex;
    std::array<Entries, 2> segments;  // Most recently used first.
    absl::flat_hash_map<Key, Entries::iterator> positions;
  };

  Shard& GetShard(const Key& key);

  std::vector<Shard> shards_;
  const size_t shard_capacity_;
  std::atomic<int64_t> reserved_bytes_{0};
  std::atomic<uint64_t> last_namespace_id_{0};
};

}  // namespace tusker::storage
