#pragma once

#include <atomic>
#include <cstddef>

namespace tusker::sql {

inline constexpr size_t kThreadShardCount = 32;

// Spreads threads over the shards of a structure. Two threads may get the same index, so a shard needs a
// lock, but that lock is rarely contended.
inline size_t GetThreadShardIndex() {
  static std::atomic<size_t> thread_count{0};
  thread_local size_t index = kThreadShardCount;
  if (index == kThreadShardCount) index = thread_count++ % kThreadShardCount;
  return index;
}

}  // namespace tusker::sql
