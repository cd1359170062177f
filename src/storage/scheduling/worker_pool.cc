#include "storage/scheduling/worker_pool.h"

#include <algorithm>

#include "io/parallel.h"

namespace tusker::storage {

WorkerPool::WorkerPool(io::EventLoop& fallback_loop, int thread_count, const std::string& thread_name) {
  if (thread_count == 0) workers_.emplace_back(fallback_loop);
  for (int index = 0; index < thread_count; ++index)
    workers_.emplace_back(threads_.emplace_back(thread_name).GetLoop());
}

// Ties go to the first thread, so a light load leaves the others asleep and their caches unallocated.
void WorkerPool::Run(absl::FunctionRef<void()> body) {
  Worker& worker = *std::min_element(
      workers_.begin(), workers_.end(),
      [](const Worker& left, const Worker& right) { return left.fiber_count < right.fiber_count; });
  ++worker.fiber_count;
  io::RunOnFiber(worker.loop, body);
  --worker.fiber_count;
}

void WorkerPool::ForEach(size_t count, size_t max_concurrency, absl::FunctionRef<void(size_t)> body) {
  std::atomic<size_t> next_index{0};
  const size_t fiber_count = std::min(count, max_concurrency);
  io::ForEachConcurrently(fiber_count, fiber_count, [&](size_t) {
    Run([&] {
      for (size_t index = next_index++; index < count; index = next_index++) body(index);
    });
  });
}

}  // namespace tusker::storage
