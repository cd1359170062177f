#pragma once

#include <cstddef>

#include "io/fiber.h"

namespace tusker::sql {

// Keeps a loop over a large value interruptible. After every few microseconds of work it throws if the
// statement was canceled or timed out, and may yield. The caller must hold no latch.
class InterruptionCounter {
 public:
  // A step is the work on about one byte or element.
  void AddSteps(size_t step_count = 1) {
    step_count_ += step_count;
    if (step_count_ < kStepsPerCheck) [[likely]]
      return;
    step_count_ = 0;
    io::InterruptionScope::CheckInterruption();
    io::YieldIfNeeded();
  }

 private:
  static constexpr size_t kStepsPerCheck = 1024;

  size_t step_count_ = 0;
};

}  // namespace tusker::sql
