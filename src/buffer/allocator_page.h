// The layout of the allocator's page and of page lists. Internal to this directory.
//
// The free list is a chain of kPageList pages, each of which lists free pages and is free itself. So neither
// allocating nor freeing a page reads it. An overflow value's directories have the same layout, with data
// after the list, and are freed by linking them into the chain.
#pragma once

#include <cstddef>

#include "buffer/overflow.h"

namespace tusker::buffer {

// In kAllocatorPage.
inline constexpr size_t kAllocatedCountOffset = 16;     // uint32: ids handed out from kFirstAllocatedPage on.
inline constexpr size_t kFreeListHeadOffset = 20;       // PageId
inline constexpr size_t kPendingOverflowOffset = 1024;  // An OverflowReference for each slot.

// In a kPageList page.
inline constexpr size_t kNextListOffset = 16;     // PageId
inline constexpr size_t kListCountOffset = 20;    // uint32
inline constexpr size_t kListEntriesOffset = 24;  // PageId each
inline constexpr size_t kMaxListCount = (page::kPageBytes - kListEntriesOffset) / sizeof(page::PageId);

constexpr size_t GetListEntryOffset(size_t index) {
  return kListEntriesOffset + index * sizeof(page::PageId);
}

}  // namespace tusker::buffer
