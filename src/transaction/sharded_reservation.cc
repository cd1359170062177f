#include "transaction/sharded_reservation.h"

#include <algorithm>

namespace tusker::transaction {

void ShardedReservation::WaitForRoom() {
  if (!has_grown_.load(std::memory_order_relaxed)) return;
  has_grown_.store(false, std::memory_order_relaxed);
  memory::Reservation probe(accountant_, consumer_);
  probe.Grow(4 * kBatchBytes);
}

void ShardedReservation::Flush(int64_t bytes) {
  const std::lock_guard lock(mutex_);
  flushed_bytes_ += bytes;
  const int64_t missing_bytes = std::max<int64_t>(flushed_bytes_, 0) - reservation_.GetBytes();
  if (missing_bytes > 0) {
    reservation_.ForceGrow(missing_bytes);
    has_grown_.store(true, std::memory_order_relaxed);
  } else {
    reservation_.Shrink(-missing_bytes);
  }
}

}  // namespace tusker::transaction
