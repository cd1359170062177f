// State that every statement touches is split by thread, so that threads share no cache line.
#pragma once

#include <cstddef>

namespace tusker::transaction {

// Part of the volume format: each shard has an undo log.
inline constexpr size_t kShardCount = 32;

// The lowest index that no other live thread has. Threads beyond kShardCount share one, so shards are locked.
size_t GetThreadShardIndex();

}  // namespace tusker::transaction
