#pragma once

#include <atomic>
#include <utility>

namespace tusker::sql {

// Lets a query send rows although it may yet wait with its stack, and a rerun would not repeat those rows.
// Only an error could then free that stack, so a process has no more slots than fit the smallest pinned share
// (memory/README.md).
class StreamingSlot {
 public:
  StreamingSlot() = default;
  StreamingSlot(const StreamingSlot&) = delete;
  StreamingSlot& operator=(const StreamingSlot&) = delete;
  ~StreamingSlot() { Release(); }

  bool TryAcquire() {
    for (int count = held_count_.load(); !is_held_ && count < kMaxHeldCount;)
      is_held_ = held_count_.compare_exchange_weak(count, count + 1);
    return is_held_;
  }
  void Release() {
    if (std::exchange(is_held_, false)) --held_count_;
  }

 private:
  static constexpr int kMaxHeldCount = 4;
  static inline std::atomic<int> held_count_{0};

  bool is_held_ = false;
};

}  // namespace tusker::sql
