// Tells that a run has no entry of a page with one cache miss, instead of a read and a search of its index.
#pragma once

#include <vector>

#include "common/checksum.h"
#include "page/page.h"

namespace tusker::storage {

// A Bloom filter with four bits of one word for each page. About one answer in a hundred is a false positive.
class PageFilter {
 public:
  static int64_t ComputeBytes(uint64_t page_count) {
    return static_cast<int64_t>((page_count / kPagesPerWord + 1) * sizeof(uint64_t));
  }

  PageFilter() = default;
  explicit PageFilter(uint64_t page_count) : words_(ComputeBytes(page_count) / sizeof(uint64_t)) {}

  // Neither may be called on a default-constructed filter.
  void AddPage(page::PageId page_id) {
    const uint64_t hash = HashInteger(page_id);
    words_[GetWordIndex(hash)] |= MakeMask(hash);
  }
  bool MayContain(page::PageId page_id) const {
    const uint64_t hash = HashInteger(page_id);
    return (~words_[GetWordIndex(hash)] & MakeMask(hash)) == 0;
  }

 private:
  static constexpr size_t kPagesPerWord = 5;

  size_t GetWordIndex(uint64_t hash) const { return (hash >> 32) * words_.size() >> 32; }
  static uint64_t MakeMask(uint64_t hash) {
    return uint64_t{1} << (hash & 63) | uint64_t{1} << (hash >> 6 & 63) | uint64_t{1} << (hash >> 12 & 63) |
           uint64_t{1} << (hash >> 18 & 63);
  }

  std::vector<uint64_t> words_;
};

}  // namespace tusker::storage
