#pragma once

#include <atomic>
#include <memory>
#include <utility>

namespace tusker::volume {

// Cancels the tasks and reply handlers that an object has handed to its loop. End it on that loop.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;
  ~Lifetime() { End(); }

  void End() { is_alive_->store(false, std::memory_order_relaxed); }
  bool HasEnded() const { return !is_alive_->load(std::memory_order_relaxed); }

  // Returns a callable that calls `callback` unless the lifetime has ended. Thread-safe.
  template <typename Callback>
  auto Guard(Callback callback) const {
    return [is_alive = is_alive_, callback = std::move(callback)](auto&&... arguments) mutable {
      if (is_alive->load(std::memory_order_relaxed))
        callback(std::forward<decltype(arguments)>(arguments)...);
    };
  }

 private:
  const std::shared_ptr<std::atomic<bool>> is_alive_ = std::make_shared<std::atomic<bool>>(true);
};

}  // namespace tusker::volume
