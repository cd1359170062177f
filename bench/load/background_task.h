#pragma once

#include <atomic>
#include <functional>
#include <future>

namespace tusker::bench {

// Runs a function on a thread of its own, beside a load. The destructor asks it to stop, and waits.
class BackgroundTask {
 public:
  explicit BackgroundTask(std::function<void(const std::atomic<bool>& is_stopping)> run)
      : result_(std::async(std::launch::async, std::move(run), std::cref(is_stopping_))) {}
  ~BackgroundTask() { RequestStop(); }

  bool HasFinished() const { return result_.wait_for(std::chrono::seconds(0)) == std::future_status::ready; }
  void RequestStop() { is_stopping_ = true; }
  // Throws what the function threw.
  void Join() {
    RequestStop();
    result_.get();
  }

 private:
  std::atomic<bool> is_stopping_{false};
  std::future<void> result_;
};

}  // namespace tusker::bench
