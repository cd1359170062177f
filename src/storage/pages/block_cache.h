// Blocks of 8 KiB, and the node's cache of those that are stored. Loop thread only.
#pragma once

#include <array>
#include <cstdint>
#include <list>
#include <memory>

#include "page/page.h"
#include "storage/pages/sharded_map.h"

namespace tusker::storage {

struct alignas(8) Block {
  char bytes[page::kPageBytes];

  std::string_view GetView() const { return {bytes, sizeof bytes}; }
};
using BlockPointer = std::shared_ptr<const Block>;

std::shared_ptr<Block> CopyBlock(const char* source);
const BlockPointer& GetZeroBlock();

// A segmented LRU. The writer caches the pages that it reads, so a block that has only been read once goes
// first, and a storm of reads does not evict the blocks that the next checkpoint will change again.
class BlockCache {
 public:
  struct Key {
    uint64_t store_id = 0;
    uint64_t block_id = 0;

    bool operator==(const Key&) const = default;
    template <typename State>
    friend State AbslHashValue(State state, const Key& key) {
      return State::combine(std::move(state), key.store_id, key.block_id);
    }
  };

  enum Segment : uint8_t { kProbationary, kProtected };

  explicit BlockCache(int64_t capacity_bytes) : capacity_(capacity_bytes / sizeof(Block)) {}

  uint64_t AllocateStoreId() { return ++last_store_id_; }

  // Returns null on a miss.
  BlockPointer Find(const Key& key);
  void Insert(const Key& key, BlockPointer block, Segment segment);
  void Erase(const Key& key);

 private:
  struct Entry {
    Key key;
    BlockPointer block;
    Segment segment;
  };
  using Entries = std::list<Entry>;

  void MoveToFront(Entries::iterator entry, Segment segment);
  void EnforceLimits();

  const size_t capacity_;
  uint64_t last_store_id_ = 0;
  std::array<Entries, 2> segments_;  // Most recently used first.
  ShardedMap<Key, Entries::iterator> positions_;
};

}  // namespace tusker::storage
