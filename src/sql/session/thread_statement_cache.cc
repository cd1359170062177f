#include "sql/session/thread_statement_cache.h"

#include <mutex>

namespace tusker::sql {
namespace {

// A full map starts again empty.
constexpr size_t kMaxEntryCount = 224;
// Longer statements cost enough to run that a shared reference count does not matter.
constexpr size_t kMaxTextBytes = 2048;

bool IsEligible(const PreparedStatement& statement) {
  return !statement.is_private && statement.text.size() <= kMaxTextBytes;
}

}  // namespace

template <typename Map, typename Key>
typename Map::mapped_type ThreadStatementCache::Find(Map Maps::*map, const Key& key) {
  Shard& shard = shards_[transaction::GetThreadShardIndex()];
  const std::lock_guard lock(shard.lock);
  const auto position = (shard.maps.*map).find(key);
  return position != (shard.maps.*map).end() ? position->second : nullptr;
}

template <typename Map, typename Key>
typename Map::mapped_type ThreadStatementCache::Store(Map Maps::*map, const Key& key,
                                                      typename Map::mapped_type shared) {
  struct alignas(64) Owner {
    typename Map::mapped_type pointer;
  };
  const auto owner = std::make_shared<Owner>(std::move(shared));
  typename Map::mapped_type local(owner, owner->pointer.get());
  Map discarded;
  Shard& shard = shards_[transaction::GetThreadShardIndex()];
  const std::lock_guard lock(shard.lock);
  if ((shard.maps.*map).size() >= kMaxEntryCount) discarded.swap(shard.maps.*map);
  (shard.maps.*map)[key] = local;
  return local;
}

std::shared_ptr<PreparedStatement> ThreadStatementCache::FindStatement(const std::string& key) {
  return Find(&Maps::statements_by_key, key);
}

std::shared_ptr<PreparedStatement> ThreadStatementCache::StoreStatement(
    const std::string& key, std::shared_ptr<PreparedStatement> statement) {
  if (!IsEligible(*statement) || key.size() > 2 * kMaxTextBytes) return statement;
  return Store(&Maps::statements_by_key, key, std::move(statement));
}

std::shared_ptr<PreparedStatement> ThreadStatementCache::Localize(
    const std::shared_ptr<PreparedStatement>& statement) {
  if (!IsEligible(*statement)) return statement;
  if (auto local = Find(&Maps::statements_by_id, statement->id)) return local;
  return Store(&Maps::statements_by_id, statement->id, statement);
}

std::shared_ptr<const CachedPlan> ThreadStatementCache::FindPlan(const PreparedStatement& statement) {
  return Find(&Maps::plans_by_id, statement.id);
}

std::shared_ptr<const CachedPlan> ThreadStatementCache::StorePlan(const PreparedStatement& statement,
                                                                  std::shared_ptr<const CachedPlan> plan) {
  return IsEligible(statement) ? Store(&Maps::plans_by_id, statement.id, std::move(plan)) : plan;
}

void ThreadStatementCache::Clear() {
  for (Shard& shard : shards_) {
    Maps discarded;
    const std::lock_guard lock(shard.lock);
    std::swap(discarded, shard.maps);
  }
}

}  // namespace tusker::sql
