#pragma once

#include <algorithm>
#include <cstddef>

#include "io/sync.h"

namespace tusker::io {

// Calls `body(index)` for each index below `count`, on up to `max_fiber_count` fibers of the current loop,
// and parks until all calls have returned.
template <typename Body>
void ForEachConcurrently(size_t count, size_t max_fiber_count, Body body) {
  size_t next_index = 0;
  FiberGroup fibers;
  for (size_t fiber = 0; fiber < std::min(count, max_fiber_count); ++fiber) {
    fibers.Spawn(*EventLoop::GetCurrent(), [&] {
      while (next_index < count) body(next_index++);
    });
  }
  fibers.Join();
}

}  // namespace tusker::io
