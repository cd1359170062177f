// The unit of a page file: a page's image, a delta block, or a block of the page map or the free space map.
#pragma once

#include <cstring>
#include <memory>
#include <string_view>

#include "page/page.h"

namespace tusker::storage {

struct alignas(8) Block {
  char bytes[page::kPageBytes];

  std::string_view GetView() const { return {bytes, sizeof bytes}; }
};
using BlockPointer = std::shared_ptr<const Block>;

inline std::shared_ptr<Block> CopyBlock(const char* source) {
  // With its reference counts in the same allocation, a block would take the allocator's 10 KiB size class.
  std::shared_ptr<Block> block = std::make_unique_for_overwrite<Block>();
  std::memcpy(block->bytes, source, sizeof(Block));
  return block;
}

// The rest of the block is uninitialized.
inline BlockPointer CopyToBlock(std::string_view bytes) {
  std::shared_ptr<Block> block = std::make_unique_for_overwrite<Block>();
  bytes.copy(block->bytes, sizeof(Block));
  return block;
}

inline BlockPointer GetZeroBlock() {
  static constexpr Block kZeroBlock{};
  return {BlockPointer(), &kZeroBlock};  // Without an owner, threads share no reference count.
}

}  // namespace tusker::storage
