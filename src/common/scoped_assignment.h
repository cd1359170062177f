#pragma once

#include <type_traits>
#include <utility>

namespace tusker {

// Assigns to a variable until the end of the block.
template <typename T>
class ScopedAssignment {
 public:
  ScopedAssignment(T& variable, std::type_identity_t<T> value)
      : variable_(variable), saved_(std::exchange(variable, std::move(value))) {}
  ScopedAssignment(const ScopedAssignment&) = delete;
  ScopedAssignment& operator=(const ScopedAssignment&) = delete;
  ~ScopedAssignment() { variable_ = std::move(saved_); }

 private:
  T& variable_;
  T saved_;
};

}  // namespace tusker
