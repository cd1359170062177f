#include "memory/string_reservation.h"

#include "common/units.h"
#include "io/fiber.h"
#include "io/fiber_local.h"
#include "memory/account.h"
#include "memory/swappable_buffer.h"

namespace tusker::memory {
namespace {

// Also the step in which a capacity grows.
constexpr size_t kMaxUnreservedBytes = 8 * kKiB;

}  // namespace

struct StringReservation::State {
  Reservation reservation;
  SwappableBuffer swappable_buffer;
};

StringReservation::StringReservation() = default;
StringReservation::~StringReservation() = default;

StringReservation::StringReservation(StringReservation&& other) noexcept { *this = std::move(other); }

// The string moves too, so the mark would point to its old address.
StringReservation& StringReservation::operator=(StringReservation&& other) noexcept {
  state_ = std::move(other.state_);
  if (state_ != nullptr) state_->swappable_buffer.unlink();
  return *this;
}

void StringReservation::ReserveCapacity(std::string& buffer, size_t size_bytes) {
  if (size_bytes <= kMaxUnreservedBytes || size_bytes <= buffer.capacity()) return;
  AccountScope* const scope = io::GetAccountScope();
  if (scope == nullptr || !io::InterruptionScope::IsInterruptible()) return;
  if (state_ == nullptr) state_.reset(new State{{scope->GetAccountant(), Consumer::kOperators}, {}});
  Reservation& reservation = state_->reservation;
  const size_t capacity_bytes = (size_bytes / kMaxUnreservedBytes + 1) * kMaxUnreservedBytes - 1;
  // Growing in place would hold the old capacity beside the new one, and could double it.
  buffer.shrink_to_fit();
  if (const int64_t bytes = static_cast<int64_t>(capacity_bytes) - reservation.GetBytes(); bytes > 0)
    reservation.Grow(bytes);
  std::string larger_buffer;
  larger_buffer.reserve(capacity_bytes);
  larger_buffer.append(buffer).swap(buffer);
  state_->swappable_buffer.Mark(buffer);
}

}  // namespace tusker::memory
