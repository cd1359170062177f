// Keeps the resize history and the counters in memory, and writes them to the volume in the background.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <mutex>
#include <vector>

#include "io/sync.h"
#include "resizing/history_store.h"

namespace tusker::resizing {

// The const methods are thread-safe, and the others are used on `loop`. None but the constructor waits for
// storage: reads and writes run on a fiber in `fibers` that exists only while there are some.
class HistoryKeeper {
 public:
  // Reads the stored totals. The time since they were saved counts at the size that was saved with them.
  HistoryKeeper(io::EventLoop& loop, io::FiberGroup& fibers, buffer::BufferPool& pool,
                const control::Assignment& assignment, int units);

  // Loads the stored events.
  void Start();
  void AddEvent(int old_units, int new_units, std::string reason);
  // Saves the page counters if they have changed enough since the last save, which was long enough ago.
  void SaveIfDue();

  // The size that the sessions of earlier computes may need.
  int GetStoredUnits() const {
    return static_cast<int>(std::max(inherited_.units, inherited_.resumable_units));
  }
  UsageTotals GetTotals() const;
  // Oldest first.
  std::vector<control::ResizeEvent> GetHistory() const;

 private:
  double GetUnitSeconds(int64_t now_ns) const;
  void StartFiber();
  void LoadEvents();
  void SaveNextEvent();

  io::EventLoop& loop_;
  io::FiberGroup& fibers_;
  buffer::BufferPool& pool_;
  const HistoryOwner owner_;
  UsageTotals inherited_;  // What earlier processes have counted.
  const int64_t start_ns_;

  mutable std::mutex mutex_;
  std::deque<control::ResizeEvent> events_;  // Guarded by mutex_, as are the next three.
  int units_;
  int64_t last_resize_ns_;
  double unit_seconds_ = 0;  // Until last_resize_ns_.

  size_t unsaved_event_count_ = 0;  // At the end of events_.
  UsageTotals saved_;
  bool is_loaded_ = false;
  bool is_save_requested_ = false;
  bool is_running_ = false;
};

}  // namespace tusker::resizing
