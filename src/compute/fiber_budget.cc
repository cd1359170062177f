#include "compute/fiber_budget.h"

#include <algorithm>

#include "common/error.h"

namespace tusker::compute {

FiberBudget::FiberBudget(memory::Accountant& accountant)
    : accountant_(accountant), reservation_(accountant, memory::Consumer::kStacks) {}

void FiberBudget::AddParkedJob() {
  const std::lock_guard lock(mutex_);
  if (++parked_count_ * kStackChargeBytes > reservation_.GetBytes()) {
    reservation_.ForceGrow(4 * kStackChargeBytes);
  }
}

void FiberBudget::RemoveParkedJob() {
  const std::lock_guard lock(mutex_);
  ++progress_count_;
  const int64_t parked_count = --parked_count_;
  if (extension_ > 0 && parked_count + 4 * kStepCount < base_limit_ + extension_) extension_ -= kStepCount;
  if ((parked_count + 8) * kStackChargeBytes <= reservation_.GetBytes()) {
    reservation_.Shrink(4 * kStackChargeBytes);
  }
}

void FiberBudget::Extend() {
  if (is_extending_.exchange(true)) return;
  try {
    // Only proves that the room exists: AddParkedJob charges the stacks.
    memory::Reservation room(accountant_, memory::Consumer::kStacks);
    room.Grow(kStepCount * kStackChargeBytes);
    extension_ += kStepCount;
  } catch (const Error&) {
    // At the maximum size, new jobs wait for old ones to end.
  }
  is_extending_ = false;
}

}  // namespace tusker::compute
