#pragma once

#include <cstddef>
#include <memory>
#include <string>

#include "memory/accountant.h"

namespace tusker::memory {

// Reserves the capacity of one string for the running statement. Empty until that string is long.
class StringReservation {
 public:
  // Raises the capacity of `buffer` to at least `size_bytes`, and keeps its content. Parks and throws like
  // Reservation::Grow. Does nothing for a short string, or outside an interruptible statement.
  void ReserveCapacity(std::string& buffer, size_t size_bytes);

 private:
  std::unique_ptr<Reservation> reservation_;
};

}  // namespace tusker::memory
