#include "transaction/thread_shard.h"

#include <algorithm>
#include <array>
#include <mutex>

namespace tusker::transaction {
namespace {

constinit std::mutex shard_mutex;
constinit std::array<int, kShardCount> thread_counts{};  // Guarded by shard_mutex.
constinit thread_local size_t thread_shard_index = kShardCount;

struct ShardAssignment {
  ShardAssignment() {
    const std::lock_guard lock(shard_mutex);
    thread_shard_index = std::min_element(thread_counts.begin(), thread_counts.end()) - thread_counts.begin();
    ++thread_counts[thread_shard_index];
  }
  ~ShardAssignment() {
    const std::lock_guard lock(shard_mutex);
    --thread_counts[thread_shard_index];
  }
};

}  // namespace

size_t GetThreadShardIndex() {
  if (thread_shard_index == kShardCount) [[unlikely]] {
    thread_local const ShardAssignment assignment;
  }
  return thread_shard_index;
}

}  // namespace tusker::transaction
