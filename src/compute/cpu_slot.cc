#include "compute/cpu_slot.h"

#include <utility>

#include "compute/cpu_limiter.h"
#include "control/agent_messages.h"
#include "io/fiber.h"
#include "transaction/interruption_count.h"

namespace tusker::compute {
namespace {

// Between two slots.
constexpr int64_t kAllowedCpuTimeNs = 2 * kMillisecond;
// After this long, a statement that is still computing queues again.
constexpr int64_t kSlotNs = 2 * kSecond;
constexpr int64_t kCheckIntervalNs = 10 * kMillisecond;
// Work that has not computed for this long is waiting for something else, such as a lock.
constexpr int64_t kMaxInactiveNs = 500 * kMillisecond;

}  // namespace

CpuSlot::CpuSlot(io::SystemLoop& loop, Callbacks callbacks) : loop_(loop), callbacks_(std::move(callbacks)) {
  loop_.Post([this] { loop_.SetTimeSliceGate([this] { return AdmitTimeSlice(); }); });
}

void CpuSlot::SetRequired(bool is_required) {
  loop_.Post([=, this] {
    is_required_ = is_required;
    if (!is_required) loop_.ResumeTimeSlices();
  });
}

void CpuSlot::Grant() {
  loop_.Post([this] {
    is_requested_ = false;
    loop_.CancelTimer(poll_timer_);
    grant_interruption_count_ = transaction::interruption_count;
    last_slice_ns_ = io::GetMonotonicNs();
    if (std::exchange(grant_ns_, last_slice_ns_) == 0) ReleaseWhenDone();
    loop_.ResumeTimeSlices();
  });
}

bool CpuSlot::AdmitTimeSlice() {
  if (!is_required_) return true;
  last_slice_ns_ = io::GetMonotonicNs();
  if (grant_ns_ != 0) return true;
  if (is_requested_) return false;
  if (GetProcessCpuTimeNs() - release_cpu_time_ns_ < kAllowedCpuTimeNs) return true;
  is_requested_ = true;
  callbacks_.request();
  PollForInterruptions();
  return false;
}

// After an interruption, statements get a time slice each second without a slot, so that the interrupted one
// ends. If they always did, thousands of queued statements would reach their writes at the same time.
void CpuSlot::PollForInterruptions() {
  poll_timer_ = loop_.RunAfter(kSecond, [this] {
    if (transaction::interruption_count != grant_interruption_count_) loop_.ResumeTimeSlices();
    PollForInterruptions();
  });
}

bool CpuSlot::IsStillNeeded() const {
  const int64_t now_ns = io::GetMonotonicNs();
  const int64_t inactive_ns = now_ns - last_slice_ns_;
  if (!is_required_ || now_ns - grant_ns_ >= control::kMaxCpuSlotNs) return false;
  if (inactive_ns < kCheckIntervalNs) return now_ns - grant_ns_ < kSlotNs;
  return callbacks_.has_uncommitted_log() || (inactive_ns < kMaxInactiveNs && now_ns - grant_ns_ < kSlotNs &&
                                              callbacks_.has_waiting_statements());
}

void CpuSlot::ReleaseWhenDone() {
  loop_.RunAfter(kCheckIntervalNs, [this] {
    if (IsStillNeeded()) return ReleaseWhenDone();
    grant_ns_ = 0;
    release_cpu_time_ns_ = GetProcessCpuTimeNs();
    callbacks_.release();
  });
}

}  // namespace tusker::compute
