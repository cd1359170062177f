#pragma once

#include <sys/resource.h>

#include <cstdint>

namespace tusker::io {

// Logs the iterations of a loop that take longer than TUSKER_STALL_LOG_MS milliseconds, with their CPU time
// and context switches, which tell work from blocking and from preemption. It is off without that variable,
// because it costs a system call in every iteration. Turn it on to attribute tail latency
// (journal/onsale-tail.md).
class StallLog {
 public:
  StallLog();

  void StartIteration() {
    if (threshold_ns_ > 0) RecordStart();
  }
  void FinishIteration() const {
    if (threshold_ns_ > 0) LogIfSlow();
  }

 private:
  void RecordStart();
  void LogIfSlow() const;

  int64_t threshold_ns_ = 0;
  int64_t start_ns_ = 0;
  rusage start_usage_{};
};

}  // namespace tusker::io
