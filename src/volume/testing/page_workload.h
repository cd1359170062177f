// Random writes to the pages of a volume, with a model of what they must read back as. Not thread-safe.
#pragma once

#include <random>
#include <string>
#include <vector>

#include "volume/volume.h"

namespace tusker::volume {

// Parks or blocks.
absl::StatusOr<std::string> ReadPageAndWait(Volume& volume, page::PageId page_id, page::Lsn min_lsn);

class PageWorkload {
 public:
  // Uses `page_count` pages whose ids are `stride` apart.
  PageWorkload(uint64_t seed, size_t page_count, page::PageId stride = 1);

  void Reseed(uint64_t seed) { generator_.seed(seed); }
  // Appends `count` mini-transactions, and returns the last LSN.
  page::Lsn Append(Volume& volume, size_t count);
  // Also waits for them. Returns false after `timeout_ns`.
  bool Commit(Volume& volume, size_t count, int64_t timeout_ns);
  // Returns a description of the first page that differs from the model, or nothing.
  std::string FindMismatch(Volume& volume) const;
  // The same, with one bulk read.
  std::string FindMismatchInBulk(Volume& volume) const;

 private:
  std::string DescribeMismatch(size_t index, absl::StatusOr<std::string> image) const;
  page::PageId GetPageId(size_t index) const { return 1 + index * stride_; }

  std::mt19937_64 generator_;
  page::PageId stride_;
  std::vector<std::string> pages_;
};

}  // namespace tusker::volume
