// What the size controller has decided, for readers on any thread.
#pragma once

#include <cstdint>
#include <deque>
#include <mutex>
#include <vector>

#include "control/assignment.h"

namespace tusker::resizing {

// Thread-safe.
class StatusBoard {
 public:
  // Takes the fields about the size; `unit_seconds` is kept here.
  void Publish(control::ComputeStatus status, int64_t now_ns);
  control::ComputeStatus GetStatus(int64_t now_ns) const;

  // Keeps the latest few hundred.
  void AddEvent(control::ResizeEvent event);
  std::vector<control::ResizeEvent> GetHistory() const;

 private:
  double GetUnitSeconds(int64_t now_ns) const;

  mutable std::mutex mutex_;
  control::ComputeStatus status_;
  int64_t publish_time_ns_ = 0;
  std::deque<control::ResizeEvent> history_;
};

}  // namespace tusker::resizing
