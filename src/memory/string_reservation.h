#pragma once

#include <cstddef>
#include <memory>
#include <string>

#include "memory/accountant.h"

namespace tusker::memory {

// Reserves the capacity of one string for the running statement. Empty until that string is long.
class StringReservation {
 public:
  StringReservation();
  StringReservation(StringReservation&& other) noexcept;
  StringReservation& operator=(StringReservation&& other) noexcept;
  ~StringReservation();

  // Raises the capacity of `buffer` to at least `size_bytes`, and keeps its content. Parks and throws like
  // Reservation::Grow. Does nothing for a short string, or outside an interruptible statement.
  void ReserveCapacity(std::string& buffer, size_t size_bytes);

 private:
  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace tusker::memory
