#include "io/scheduler_hints.h"

#include <linux/sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

#include "common/units.h"

namespace tusker::io {
namespace {

constexpr int64_t kShortTimeSliceNs = 200 * kMicrosecond;

// The argument of sched_setattr(2), which glibc declares only from 2.41 on.
struct SchedulerAttributes {
  uint32_t size_bytes = sizeof(SchedulerAttributes);
  uint32_t policy = 0;
  uint64_t flags = 0;
  int32_t nice = 0;
  uint32_t priority = 0;
  uint64_t runtime_ns = 0;
  uint64_t deadline_ns = 0;
  uint64_t period_ns = 0;
};

}  // namespace

void RequestShortTimeSlice() {
  SchedulerAttributes attributes;
  // SCHED_FLAG_RESET_ON_FORK would also take a negative nice value from the threads that this one starts.
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0 ||
      attributes.policy != SCHED_NORMAL || attributes.nice < 0)
    return;
  attributes.flags = SCHED_FLAG_RESET_ON_FORK;
  attributes.runtime_ns = kShortTimeSliceNs;
  syscall(SYS_sched_setattr, 0, &attributes, 0);  // A refusal only costs latency.
}

}  // namespace tusker::io
