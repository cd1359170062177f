#include "storage/scheduling/task_queue.h"

#include <algorithm>

namespace tusker::storage {

void TaskQueue::Start(io::Task body, std::function<bool()> is_urgent) {
  waiting_tasks_.push_back({std::move(body), std::move(is_urgent)});
  StartNextTask();
}

void TaskQueue::StartNextTask() {
  if (free_count_ == 0 || waiting_tasks_.empty()) return;
  auto next = std::ranges::find_if(waiting_tasks_, [&](const WaitingTask& task) {
    return is_oldest_next_ || (task.is_urgent && task.is_urgent());
  });
  if (next == waiting_tasks_.end()) next = waiting_tasks_.begin();
  is_oldest_next_ = next != waiting_tasks_.begin();  // So urgent tasks cannot starve it.
  --free_count_;
  fibers_.StartDeferred([this, body = std::move(next->body)]() mutable {
    body();
    ++free_count_;
    StartNextTask();
  });
  waiting_tasks_.erase(next);
}

void HelperFibers::Repeat(int max_concurrency, absl::FunctionRef<bool()> run_step) {
  io::FiberGroup helpers;
  int fiber_count = 1;
  do {
    for (; fiber_count < max_concurrency && free_count_ > 0; ++fiber_count) {
      --free_count_;
      helpers.Spawn(*io::EventLoop::GetCurrent(), [this, run_step] {
        while (run_step()) {
        }
        ++free_count_;
      });
    }
  } while (run_step());
  helpers.Join();
}

}  // namespace tusker::storage
