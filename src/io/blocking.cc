#include "io/blocking.h"

#include <pthread.h>

#include <chrono>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "common/fault_injection.h"
#include "io/fiber_set.h"

namespace tusker::io {
namespace {

constexpr size_t kMaxThreadCount = 32;
constexpr std::chrono::seconds kIdleTimeout(2);

class BlockingPool {
 public:
  void Submit(Task task) {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
    if (tasks_.size() > idle_thread_count_ && thread_count_ < kMaxThreadCount) {
      ++thread_count_;
      std::thread([this] { RunTasks(); }).detach();
    }
    task_added_.notify_one();
  }

 private:
  void RunTasks() {
    pthread_setname_np(pthread_self(), "blocking");
    std::unique_lock lock(mutex_);
    while (true) {
      ++idle_thread_count_;
      const bool has_task = task_added_.wait_for(lock, kIdleTimeout, [&] { return !tasks_.empty(); });
      --idle_thread_count_;
      if (!has_task) break;
      Task task = std::move(tasks_.front());
      tasks_.pop_front();
      lock.unlock();
      task();
      lock.lock();
    }
    --thread_count_;
  }

  std::mutex mutex_;
  std::condition_variable task_added_;
  std::deque<Task> tasks_;
  size_t thread_count_ = 0;
  size_t idle_thread_count_ = 0;
};

BlockingPool& GetPool(BlockingPoolKind kind) {
  static auto* const pools = new BlockingPool[2];
  return pools[static_cast<int>(kind)];
}

}  // namespace

void StartBlocking(std::function<void()> function, BlockingPoolKind kind) {
  if (Fiber::GetCurrent() == nullptr || simulation_hooks != nullptr) return function();
  GetPool(kind).Submit(std::move(function));
}

void RunBlocking(absl::FunctionRef<void()> function, BlockingPoolKind kind) {
  Fiber* const fiber = Fiber::GetCurrent();
  if (fiber == nullptr || simulation_hooks != nullptr) return function();
  GetPool(kind).Submit([function, fiber] {
    function();
    fiber->PostResume();
  });
  fiber->Park();
}

}  // namespace tusker::io
