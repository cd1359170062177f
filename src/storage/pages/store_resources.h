#pragma once

#include <atomic>

#include "io/disk.h"
#include "storage/journal/records.h"
#include "storage/pages/block_cache.h"
#include "storage/scheduling/disk_reserve.h"

namespace tusker::storage {

// What the page stores of a node share.
struct StoreResources {
  void CountRead(uint64_t byte_count) {
    ++read_count;
    read_bytes += byte_count;
  }
  void CountWrite(uint64_t byte_count) {
    ++write_count;
    written_bytes += byte_count;
  }
  uint64_t GetReadBlockCount() const { return read_bytes / sizeof(Block); }
  uint64_t GetWrittenBlockCount() const { return written_bytes / sizeof(Block); }

  io::Disk& disk;
  FiberScope& fibers;
  BlockCache& cache;
  const StorageNodeOptions& options;
  std::string directory;
  const DiskReserve* reserve = nullptr;  // Optional.
  std::atomic<uint64_t> read_bytes{0};
  std::atomic<uint64_t> read_count{0};
  std::atomic<uint64_t> written_bytes{0};
  std::atomic<uint64_t> write_count{0};
};

// True for a damaged page, a full disk or a lack of descriptors. After any other error the node must stop.
inline bool IsRecoverableStoreError(const absl::Status& error) {
  return absl::IsDataLoss(error) || absl::IsResourceExhausted(error) || absl::IsCancelled(error);
}

}  // namespace tusker::storage
