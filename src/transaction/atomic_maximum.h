#pragma once

#include <atomic>
#include <type_traits>

namespace tusker::transaction {

// Sets `target` to max(target, value). Does not write if that changes nothing.
template <typename T>
void RaiseAtomic(std::atomic<T>& target, std::type_identity_t<T> value) {
  T current = target.load();
  while (current < value && !target.compare_exchange_weak(current, value)) {
  }
}

}  // namespace tusker::transaction
