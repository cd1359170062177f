// Changes to latched nodes that several structure modifications share. Internal to this directory.
#pragma once

#include <algorithm>
#include <string_view>

#include "btree/node.h"
#include "btree/path.h"
#include "buffer/mini_transaction.h"

namespace tusker::btree {

// `slot` and `exists` are the result of the search for the key.
inline bool HasRoomInLeaf(const Node& leaf, size_t slot, bool exists, size_t key_bytes, size_t value_bytes) {
  return Node::GetStoredBytes(key_bytes, value_bytes) <=
         leaf.GetFreeBytes() + (exists ? leaf.GetStoredCellBytes(slot) : 0);
}

inline bool IsLastLeaf(const Path& path) {
  return std::all_of(path.begin(), path.end() - 1,
                     [](const PathStep& step) { return step.slot + 1 == step.cell_count; });
}

inline std::string_view EncodeChild(const page::PageId& child) {
  return {reinterpret_cast<const char*>(&child), sizeof child};
}

inline void InsertChild(buffer::MiniTransaction& mini_transaction, const buffer::LatchedPage& parent,
                        size_t slot, std::string_view separator, page::PageId child) {
  mini_transaction.Apply(parent, page::Operation::InsertCell(slot, separator, EncodeChild(child)));
}

// Inserts the cells of `source` in [`first_slot`, `end_slot`) at `destination_slot`.
inline void CopyCells(buffer::MiniTransaction& mini_transaction, const buffer::LatchedPage& destination,
                      size_t destination_slot, const Node& source, size_t first_slot, size_t end_slot) {
  for (size_t slot = first_slot; slot < end_slot; ++slot) {
    const page::Cell cell = source.GetCell(slot);
    mini_transaction.Apply(destination, page::Operation::InsertCell(destination_slot++, cell.key, cell.value,
                                                                    cell.has_overflow));
  }
}

// Copies the cells of `source` from `first_slot` on to the end of `destination`.
inline void AppendCells(buffer::MiniTransaction& mini_transaction, const buffer::LatchedPage& destination,
                        const Node& source, size_t first_slot) {
  CopyCells(mini_transaction, destination, Node(destination.data).GetCellCount(), source, first_slot,
            source.GetCellCount());
}

// Also changes the node, so that every optimistic reader that still has it starts again.
inline void FreeNode(buffer::MiniTransaction& mini_transaction, const buffer::LatchedPage& node) {
  mini_transaction.Apply(node, page::Operation::Format(page::PageType::kRaw));
  mini_transaction.FreePage(node.page_id);
}

}  // namespace tusker::btree
