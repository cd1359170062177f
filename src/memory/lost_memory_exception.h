#pragma once

#include <exception>
#include <utility>

#include "common/error.h"

namespace tusker::memory {

// Ends a statement that has failed without getting its swapped memory back. Its buffers are now zero, so this
// is no Error, which many handlers ignore or defer. Catch it only where the whole request fails.
class LostMemoryException final : public std::exception {
 public:
  // NOLINTNEXTLINE(bugprone-throw-keyword-missing): it initializes a member.
  explicit LostMemoryException(Error cause) : error(std::move(cause)) {}

  const char* what() const noexcept override { return error.message.c_str(); }

  Error error;  // What the client gets.
};

}  // namespace tusker::memory
