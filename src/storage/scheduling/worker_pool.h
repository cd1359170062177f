// The threads of one role in a storage node.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <deque>
#include <memory>
#include <string>

#include "io/system_loop.h"

namespace tusker::storage {

// Thread-safe. Its fibers must have ended before it is destroyed.
class WorkerPool {
 public:
  // With a `thread_count` of zero, as in the simulator, the work runs on fibers of `fallback_loop`.
  WorkerPool(io::EventLoop& fallback_loop, int thread_count, const std::string& thread_name);

  // Runs `body` on a fiber of the least busy thread, and parks until it returns.
  void Run(absl::FunctionRef<void()> body);
  template <typename Body>
  auto Call(Body body) {
    decltype(body()) result;
    Run([&] { result = body(); });
    return result;
  }
  // Calls `body(index)` for each index below `count`, at most `max_concurrency` at once. Parks.
  void ForEach(size_t count, size_t max_concurrency, absl::FunctionRef<void(size_t)> body);

  // For work that stays on one thread, such as a connection. Consecutive keys get different ones.
  io::EventLoop& GetLoop(uint64_t key) { return workers_[key % workers_.size()].loop; }

 private:
  struct Worker {
    explicit Worker(io::EventLoop& worker_loop) : loop(worker_loop) {}

    io::EventLoop& loop;
    std::atomic<int> fiber_count{0};
  };

  std::deque<io::LoopThread> threads_;
  std::deque<Worker> workers_;
};

}  // namespace tusker::storage
