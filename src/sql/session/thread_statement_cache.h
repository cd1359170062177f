// A cache for each thread in front of the plan cache. Its shared_ptrs have reference counts of their own, so
// running a hot statement writes no cache line that another worker uses (journal/statement-path.md).
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>
#include <string>

#include "common/spin_lock.h"
#include "sql/session/prepared_statement.h"
#include "transaction/thread_shard.h"

namespace tusker::sql {

// Thread-safe. Each method but Clear acts on the calling thread's shard. The Find methods return null on a
// miss.
class ThreadStatementCache {
 public:
  std::shared_ptr<PreparedStatement> FindStatement(const std::string& key);
  std::shared_ptr<PreparedStatement> StoreStatement(const std::string& key,
                                                    std::shared_ptr<PreparedStatement> statement);
  // Returns a pointer to the same statement that is cheap for this thread to copy and destroy.
  std::shared_ptr<PreparedStatement> Localize(const std::shared_ptr<PreparedStatement>& statement);

  // The plan of `statement` that this thread used last. It may be out of date.
  std::shared_ptr<const CachedPlan> FindPlan(const PreparedStatement& statement);
  std::shared_ptr<const CachedPlan> StorePlan(const PreparedStatement& statement,
                                              std::shared_ptr<const CachedPlan> plan);

  // Drops the references of all threads.
  void Clear();

 private:
  struct Maps {
    absl::flat_hash_map<std::string, std::shared_ptr<PreparedStatement>> statements_by_key;
    absl::flat_hash_map<uint32_t, std::shared_ptr<PreparedStatement>> statements_by_id;
    absl::flat_hash_map<uint32_t, std::shared_ptr<const CachedPlan>> plans_by_id;
  };
  struct alignas(64) Shard {
    SpinLock lock;
    Maps maps;
  };

  template <typename Map, typename Key>
  typename Map::mapped_type Find(Map Maps::*map, const Key& key);
  template <typename Map, typename Key>
  typename Map::mapped_type Store(Map Maps::*map, const Key& key, typename Map::mapped_type shared);

  std::array<Shard, transaction::kShardCount> shards_;
};

}  // namespace tusker::sql
