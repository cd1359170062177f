#include "memory/string_reservation.h"

#include "common/units.h"
#include "io/fiber.h"
#include "io/fiber_local.h"
#include "memory/account.h"

namespace tusker::memory {
namespace {

// Also the step in which a capacity grows.
constexpr size_t kMaxUnreservedBytes = 8 * kKiB;

}  // namespace

void StringReservation::ReserveCapacity(std::string& buffer, size_t size_bytes) {
  if (size_bytes <= kMaxUnreservedBytes || size_bytes <= buffer.capacity()) return;
  AccountScope* const scope = io::GetAccountScope();
  if (scope == nullptr || !io::InterruptionScope::IsInterruptible()) return;
  if (reservation_ == nullptr)
    reservation_ = std::make_unique<Reservation>(scope->GetAccountant(), Consumer::kOperators);
  const size_t capacity_bytes = (size_bytes / kMaxUnreservedBytes + 1) * kMaxUnreservedBytes - 1;
  // Growing in place would hold the old capacity beside the new one, and could double it.
  buffer.shrink_to_fit();
  if (const int64_t bytes = static_cast<int64_t>(capacity_bytes) - reservation_->GetBytes(); bytes > 0)
    reservation_->Grow(bytes);
  std::string larger_buffer;
  larger_buffer.reserve(capacity_bytes);
  larger_buffer.append(buffer).swap(buffer);
}

}  // namespace tusker::memory
