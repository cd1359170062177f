#include "compute/fiber_budget.h"

#include <algorithm>
#include <fstream>

#include "common/error.h"
#include "common/fault_injection.h"
#include "common/units.h"
#include "io/fiber.h"
#include "memory/account.h"

namespace tusker::compute {
namespace {

constexpr int64_t kMaxOverdrawnStackCount = 1024;
constexpr int64_t kStallNs = 100 * kMillisecond;
constexpr int64_t kStackShareDivisor = 16;

// A stack and its guard are two mappings, and a process that reaches vm.max_map_count cannot even allocate.
// An eighth is left for the allocator and the background fibers.
int64_t GetMaxStackCount() {
  int64_t max_map_count = 0;
  if (!(std::ifstream("/proc/sys/vm/max_map_count") >> max_map_count)) max_map_count = 65530;
  return std::max(max_map_count * 7 / 8 / 2 - kMaxOverdrawnStackCount, kMaxOverdrawnStackCount);
}

// A pool below its minimum leaves free memory that the arbiter does not grant, so statements could not use
// it.
int64_t GetUsableHeadroomBytes(const memory::Accountant& accountant) {
  const int64_t pool_bytes = accountant.GetUsedBytes(memory::Consumer::kBufferPool);
  const int64_t missing_bytes = pool_bytes > 0 ? memory::Accountant::kMinBufferPoolBytes / 2 - pool_bytes : 0;
  return accountant.GetHeadroomBytes() - std::max<int64_t>(missing_bytes, 0);
}

}  // namespace

FiberBudget::FiberBudget(memory::Accountant& accountant)
    : accountant_(accountant),
      max_stack_count_(GetMaxStackCount()),
      reservation_(accountant, memory::Consumer::kStacks) {
  accountant.SetStackChargeBytes(kStackChargeBytes);
}

void FiberBudget::AddParkedJob() {
  const std::lock_guard lock(mutex_);
  if (++parked_count_ * kStackChargeBytes > reservation_.GetBytes()) {
    reservation_.ForceGrow(4 * kStackChargeBytes);
    UpdateHeadroom();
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
  if (headroom_ != Headroom::kForAll) UpdateHeadroom();
}

void FiberBudget::UpdateHeadroom() {
  if (IsMutationEnabled("admit_without_room_for_stacks")) return;
  const int64_t kept_bytes = std::min(kMiB, accountant_.GetCapBytes() / kStackShareDivisor);
  const int64_t bytes = GetUsableHeadroomBytes(accountant_) - accountant_.GetTrimmedStackBytes();
  headroom_ = bytes < kept_bytes           ? Headroom::kForNone
              : bytes < kept_bytes * 3 / 2 ? Headroom::kForHolders
                                           : Headroom::kForAll;
}

void FiberBudget::Extend() {
  UpdateHeadroom();
  if (base_limit_ + extension_ >= max_stack_count_) return;
  // Each of the jobs may also reserve what a small statement can.
  constexpr int64_t kStepBytes = kStepCount * (kStackChargeBytes + memory::AccountScope::kMaxSmallBytes);
  // While jobs still end, the load is only too high, and stacks in the place of hot pages would make that
  // worse.
  const int64_t now_ns = io::GetMonotonicNs();
  if (seen_progress_count_.exchange(progress_count_) != progress_count_) seen_progress_ns_ = now_ns;
  const bool exceeds_share = extension_ * kStackChargeBytes > accountant_.GetCapBytes() / kStackShareDivisor;
  const bool spares_working_set = exceeds_share && now_ns - seen_progress_ns_ < kStallNs;
  if (!accountant_.HasRoomForNewWork(
          kStepBytes + (spares_working_set ? accountant_.GetProtectedPoolBytes() : 0),
          /*yields_to_waiter=*/exceeds_share))
    return accountant_.ReportNewWork(kStepBytes +
                                     (spares_working_set ? memory::Accountant::kMinBufferPoolBytes : 0));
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

bool FiberBudget::CanOverdraw() {
  UpdateHeadroom();
  const bool has_room =
      parked_count_ < max_stack_count_ + kMaxOverdrawnStackCount && headroom_ != Headroom::kForNone;
  if (!has_room) accountant_.ReportStackShortage();
  // The size controller has yet to reclaim what forced charges have overdrawn.
  return has_room && accountant_.GetFreeBytes() >= -kMiB;
}

bool FiberBudget::CanStartAwaitedJob() const {
  return parked_count_ < max_stack_count_ + kMaxOverdrawnStackCount + kHolderReserveCount &&
         GetUsableHeadroomBytes(accountant_) >=
             2 * (kStackChargeBytes + memory::AccountScope::kMaxSmallBytes);
}

}  // namespace tusker::compute
