// Saves the hot page list, and loads its pages when the pool has grown.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>

#include "buffer/buffer_pool.h"
#include "io/sync.h"
#include "memory/accountant.h"

namespace tusker::resizing {

// Used on one loop. Its work runs on a fiber in `fibers` that exists only while there is some.
class Prewarmer {
 public:
  Prewarmer(io::EventLoop& loop, io::FiberGroup& fibers, buffer::BufferPool& pool,
            memory::Accountant& accountant)
      : loop_(loop), fibers_(fibers), pool_(pool), accountant_(accountant) {}

  // Fills unused frames from the list, at a lower priority than misses.
  void StartPrewarm();
  bool IsLoading() const { return is_prewarm_requested_; }
  void CancelPrewarm() { is_prewarm_requested_ = false; }
  // Runs `warm`, and takes the pages that the pool reads meanwhile as a sample of the warming rate.
  void MeasureWarming(absl::FunctionRef<void()> warm);
  // Of the latest warming that was large enough to measure. Zero before that.
  int64_t GetBytesPerSecond() const { return bytes_per_second_; }
  // Saves the list if enough pages have been loaded or become hot since the last save, which was long enough
  // ago.
  void SaveIfDue(int64_t now_ns, size_t max_page_count);
  // The same without the interval, and with the `max_page_count` of the last SaveIfDue. Parks until the list
  // is in the log, or until the deadline.
  void SaveNow(int64_t deadline_ns);

 private:
  // Returns false if too few pages have been loaded or become hot.
  bool RequestSaveIfChanged();
  void StartFiber();
  void Prewarm();
  void Save();

  io::EventLoop& loop_;
  io::FiberGroup& fibers_;
  buffer::BufferPool& pool_;
  memory::Accountant& accountant_;
  bool is_running_ = false;
  bool is_prewarm_requested_ = false;
  uint64_t prewarm_request_count_ = 0;
  int64_t bytes_per_second_ = 0;
  bool is_save_requested_ = false;
  size_t max_page_count_ = 0;
  size_t saved_since_decay_count_ = 0;
  int64_t last_save_ns_ = 0;
  int64_t last_growth_ns_ = 0;
  int64_t saved_new_hot_page_count_ = 0;
  // The fewest since the last save, of the pages that queries have loaded or used.
  int64_t min_used_page_count_ = 0;
};

}  // namespace tusker::resizing
