// Bounds the fibers that one kind of per-volume work takes on a node. Each fiber's stack needs two of the
// 65,530 memory mappings of a process. Log thread only.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <list>

#include "storage/scheduling/fiber_scope.h"

namespace tusker::storage {

// A task that waits for its turn has no fiber. So a task must not wait for another of the same queue.
class TaskQueue {
 public:
  TaskQueue(FiberScope& fibers, int max_fiber_count) : fibers_(fibers), free_count_(max_fiber_count) {}

  // Starts `body` as FiberScope::StartDeferred does, or once a fiber is free. It passes other tasks while
  // `is_urgent`, which is optional, returns true.
  void Start(io::Task body, std::function<bool()> is_urgent = {});
  bool HasWaitingTasks() const { return !waiting_tasks_.empty(); }

 private:
  struct WaitingTask {
    io::Task body;
    std::function<bool()> is_urgent;
  };

  void StartNextTask();

  FiberScope& fibers_;
  int free_count_;
  bool is_oldest_next_ = false;
  std::list<WaitingTask> waiting_tasks_;
};

// The further fibers on which running tasks overlap their round trips.
class HelperFibers {
 public:
  explicit HelperFibers(int max_fiber_count) : free_count_(max_fiber_count) {}

  // Calls `run_step` until it returns false, on the calling fiber and on the helpers that are or become free,
  // at most `max_concurrency` at once. Never waits for a helper to become free.
  void Repeat(int max_concurrency, absl::FunctionRef<bool()> run_step);

 private:
  int free_count_;
};

}  // namespace tusker::storage
