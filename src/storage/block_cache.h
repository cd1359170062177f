// Blocks of 8 KiB, and the node's cache of those that are stored. Loop thread only.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <list>
#include <memory>

#include "page/page.h"

namespace tusker::storage {

struct alignas(8) Block {
  char bytes[page::kPageBytes];

  std::string_view GetView() const { return {bytes, sizeof bytes}; }
};
using BlockPointer = std::shared_ptr<const Block>;

std::shared_ptr<Block> CopyBlock(const char* source);
const BlockPointer& GetZeroBlock();

// Evicts the least recently used block.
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

  explicit BlockCache(int64_t capacity_bytes) : capacity_(capacity_bytes / sizeof(Block)) {}

  uint64_t AllocateStoreId() { return ++last_store_id_; }

  // Returns null on a miss.
  BlockPointer Find(const Key& key);
  void Insert(const Key& key, BlockPointer block);
  void Erase(const Key& key);

 private:
  using Entries = std::list<std::pair<Key, BlockPointer>>;

  const size_t capacity_;
  uint64_t last_store_id_ = 0;
  Entries entries_;  // Most recently used first.
  absl::flat_hash_map<Key, Entries::iterator> positions_;
};

}  // namespace tusker::storage
