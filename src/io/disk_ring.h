// A loop's io_uring. Internal to this directory.
#pragma once

#include <absl/functional/function_ref.h>
#include <liburing.h>

#include <memory>

#include "io/sync.h"
#include "io/system_loop.h"

namespace tusker::io {

class DiskRing final : private SystemLoop::Watcher {
 public:
  // Returns null if the kernel refuses io_uring, or if TUSKER_DISABLE_IO_URING is set.
  static std::unique_ptr<DiskRing> Create(SystemLoop& loop);
  ~DiskRing();

  // Parks the calling fiber until the operation completes. Returns its result, or a negated errno.
  int Execute(absl::FunctionRef<void(io_uring_sqe*)> prepare);

  // Resumes the fibers whose operations have completed. Makes no system call if there are none.
  void PollCompletions() {
    if (io_uring_cq_ready(&ring_) > 0) OnReady(0);
  }

 private:
  DiskRing(SystemLoop& loop, const io_uring& ring);

  void Submit();
  void OnReady(uint32_t epoll_events) override;

  SystemLoop& loop_;
  io_uring ring_;
  unsigned in_flight_count_ = 0;
  bool is_submit_scheduled_ = false;
  ConditionVariable slot_released_;
};

}  // namespace tusker::io
