// The host's permission for a database of one unit to run long statements.
#pragma once

#include <cstdint>
#include <functional>

#include "io/system_loop.h"

namespace tusker::compute {

// A host has more databases than their first units could all use at once. So beyond a small allowance, the
// time slices of long statements wait for one of the host's CPU slots. Short statements never wait. A slot is
// kept until its log has committed, so slow storage nodes also slow the admission of work. Belongs to the
// loop of the only worker that such a database has, and lives as long.
class CpuSlot {
 public:
  struct Callbacks {
    std::function<void()> request;  // Grant answers.
    std::function<void()> release;
    std::function<bool()> has_waiting_statements;
    std::function<bool()> has_uncommitted_log;
  };

  // Installs the time slice gate of `loop`.
  CpuSlot(io::SystemLoop& loop, Callbacks callbacks);

  // Both are thread-safe. A larger size has its CPU from the host's budget, and needs no slot.
  void SetRequired(bool is_required);
  void Grant();

 private:
  bool AdmitTimeSlice();
  bool IsStillNeeded() const;
  void ReleaseWhenDone();
  void PollForInterruptions();

  io::SystemLoop& loop_;
  const Callbacks callbacks_;
  bool is_required_ = false;
  bool is_requested_ = false;
  int64_t grant_ns_ = 0;  // Zero while it holds no slot.
  int64_t last_slice_ns_ = 0;
  int64_t release_cpu_time_ns_ = 0;
  io::TimerId poll_timer_;
  uint64_t grant_interruption_count_ = 0;
};

}  // namespace tusker::compute
