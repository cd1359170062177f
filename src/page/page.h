// The header that every page starts with.
//
//   0  uint64 LSN of the last mini-transaction that changed the page
//   8  uint32 checksum, set and verified by storage nodes; meaningless in a compute's memory
//  12  uint8  PageType
//  13  3 bytes reserved, zero
//
// A page that was never written is all zeros, which is a valid kRaw page at LSN 0.
#pragma once

#include <cstddef>
#include <cstdint>

#include "common/encoding.h"

namespace tusker::page {

using PageId = uint32_t;
using Lsn = uint64_t;

inline constexpr PageId kNoPage = 0;
inline constexpr size_t kPageBytes = 8192;
inline constexpr size_t kPageHeaderBytes = 16;
inline constexpr size_t kChecksumOffset = 8;
inline constexpr size_t kTypeOffset = 12;

enum class PageType : uint8_t {
  kRaw = 0,       // The bytes after the header belong to whoever allocated the page.
  kTree = 1,      // page/slotted_page.h
  kPageList = 2,  // A list of page ids: part of the free list, or the directory of an overflow value.
};

// Each `page` below points to kPageBytes bytes.
inline Lsn GetPageLsn(const char* page) { return Load<Lsn>(page); }
inline void SetPageLsn(char* page, Lsn lsn) { Store<Lsn>(page, lsn); }
inline PageType GetPageType(const char* page) { return static_cast<PageType>(page[kTypeOffset]); }

// Covers every other byte of the page, its LSN included, and both ids.
uint32_t ComputePageChecksum(const char* page, uint64_t lineage_id, PageId page_id);
void SetPageChecksum(char* page, uint64_t lineage_id, PageId page_id);
bool VerifyPageChecksum(const char* page, uint64_t lineage_id, PageId page_id);

}  // namespace tusker::page
