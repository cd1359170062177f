// The threads that run the cryptography of a server's TLS handshakes, and the order in which they do.
#pragma once

#include <atomic>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "common/overload_queue.h"
#include "io/event_loop.h"

namespace tusker::io {

// Thread-safe. Each connection has at most one step here, and those of closed ones leave without delay.
class TlsHandshakePool {
 public:
  struct Step {
    Task run;
    std::shared_ptr<const std::atomic<bool>> is_abandoned;  // The step is then dropped.
  };

  explicit TlsHandshakePool(size_t max_thread_count) : max_thread_count_(max_thread_count) {}
  // Drops the steps that have not started.
  ~TlsHandshakePool();

  // `is_continuation`: the handshake's signature has been computed, so this step passes the new handshakes.
  void Submit(Step step, bool is_continuation);
  TimeoutEstimator& GetTimeoutEstimator() { return timeout_estimator_; }

 private:
  void RunSteps();

  const size_t max_thread_count_;
  TimeoutEstimator timeout_estimator_;
  std::condition_variable step_submitted_;
  std::mutex mutex_;  // Guards the rest.
  ListQueue<Step> continuations_;
  OverloadQueue<ListQueue<Step>> first_steps_{timeout_estimator_};
  std::vector<std::thread> threads_;  // Started on first use.
  bool is_stopping_ = false;
};

}  // namespace tusker::io
