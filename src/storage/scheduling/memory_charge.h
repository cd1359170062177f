#pragma once

#include <atomic>
#include <cstdint>

namespace tusker::storage {

// Bytes that count toward a total of the node, which must outlive the charge. Thread-safe.
class MemoryCharge {
 public:
  explicit MemoryCharge(std::atomic<int64_t>& total_bytes) : total_bytes_(total_bytes) {}
  MemoryCharge(const MemoryCharge&) = delete;
  MemoryCharge& operator=(const MemoryCharge&) = delete;
  ~MemoryCharge() { total_bytes_ -= bytes_; }

  void Add(int64_t bytes) {
    bytes_ += bytes;
    total_bytes_ += bytes;
  }
  int64_t GetBytes() const { return bytes_; }

 private:
  std::atomic<int64_t>& total_bytes_;
  std::atomic<int64_t> bytes_{0};
};

}  // namespace tusker::storage
