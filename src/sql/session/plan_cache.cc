#include "sql/session/plan_cache.h"

#include <algorithm>
#include <vector>

#include "common/units.h"

namespace tusker::sql {
namespace {

constexpr int64_t kMaxBudgetBytes = 64 * kMiB;
// Recency is counted in epochs of this many additions, so that a hit rarely writes to a shared statement.
constexpr uint32_t kAdditionsPerEpoch = 16;
constexpr int64_t kNameBytes = 192;

}  // namespace

PlanCache::PlanCache(memory::Accountant& accountant)
    : accountant_(accountant), name_reservation_(accountant, memory::Consumer::kSessions) {}

PlanCache::Shard& PlanCache::GetShard(const std::string& key) {
  return shards_[std::hash<std::string>()(key) % shards_.size()];
}

std::shared_ptr<PreparedStatement> PlanCache::Find(const std::string& key) {
  std::shared_ptr<PreparedStatement> statement = thread_cache_.FindStatement(key);
  if (statement == nullptr) {
    Shard& shard = GetShard(key);
    std::unique_lock lock(shard.lock);
    const auto position = shard.statements.find(key);
    if (position == shard.statements.end()) return nullptr;
    statement = position->second;
    lock.unlock();
    statement = thread_cache_.StoreStatement(key, std::move(statement));
  }
  MarkUsed(*statement);
  return statement;
}

void PlanCache::Insert(const std::string& key, std::shared_ptr<PreparedStatement> statement) {
  MarkUsed(*statement);
  {
    Shard& shard = GetShard(key);
    const std::lock_guard lock(shard.lock);
    shard.statements[key].swap(statement);
  }
  if (statement != nullptr) thread_cache_.Clear();
  EnforceBudget();
}

void PlanCache::EnforceBudget() {
  if (++addition_count_ % kAdditionsPerEpoch == 0) ++epoch_;
  const int64_t budget_bytes = std::min(accountant_.GetCapBytes() / 16, kMaxBudgetBytes);
  const int64_t used_bytes = GetUsedBytes();
  if (used_bytes < used_after_eviction_bytes_) used_after_eviction_bytes_ = used_bytes;
  // The second condition spaces evictions when sessions pin more than the budget.
  if (used_bytes > budget_bytes && used_bytes > used_after_eviction_bytes_ + budget_bytes / 4) {
    used_after_eviction_bytes_ = used_bytes;
    EvictUntil(budget_bytes * 3 / 4);
  }
}

void PlanCache::DropOutdatedPlans(uint64_t catalog_version) {
  if (swept_catalog_version_.exchange(catalog_version) == catalog_version) return;
  for (Shard& shard : shards_) {
    std::vector<std::shared_ptr<PreparedStatement>> statements;
    {
      const std::lock_guard lock(shard.lock);
      for (const auto& [key, statement] : shard.statements) statements.push_back(statement);
    }
    for (const auto& statement : statements) statement->DropPlans(catalog_version);
  }
}

int64_t PlanCache::Reclaim(int64_t bytes) {
  const int64_t used_bytes = GetUsedBytes();
  // Planning the hot statements again would cost more than their memory is worth.
  const int64_t floor_bytes = std::min(accountant_.GetCapBytes() / 64, kMaxBudgetBytes / 4);
  if (used_bytes > floor_bytes) EvictUntil(std::max(floor_bytes, used_bytes - bytes));
  return std::max<int64_t>(0, used_bytes - GetUsedBytes());
}

void PlanCache::EvictUntil(int64_t target_bytes) {
  thread_cache_.Clear();
  std::vector<uint32_t> epochs;
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.lock);
    for (const auto& [key, statement] : shard.statements) epochs.push_back(statement->last_use_epoch);
  }
  std::sort(epochs.begin(), epochs.end());
  // Evicts the oldest eighth at a time.
  for (size_t step = 1; step <= 8 && !epochs.empty() && GetUsedBytes() > target_bytes; ++step) {
    const uint32_t cutoff_epoch = epochs[(epochs.size() - 1) * step / 8];
    for (Shard& shard : shards_) {
      std::vector<std::shared_ptr<PreparedStatement>> victims;
      {
        const std::lock_guard lock(shard.lock);
        absl::erase_if(shard.statements, [&](const auto& entry) {
          if (entry.second->last_use_epoch > cutoff_epoch) return false;
          victims.push_back(entry.second);
          return entry.second.use_count() == 2;
        });
      }
      for (const auto& victim : victims) victim->DropPlans();
    }
  }
  if (GetUsedBytes() > target_bytes) statistics_cache_.Clear();
  used_after_eviction_bytes_ = GetUsedBytes();
}

const NamedStatement* PlanCache::AcquireName(std::string_view name,
                                             std::shared_ptr<PreparedStatement> statement, bool is_from_sql) {
  const std::lock_guard lock(name_mutex_);
  auto position = names_.find(NameKey(statement.get(), name, is_from_sql));
  if (position == names_.end()) {
    auto named = std::make_unique<NamedStatement>(std::string(name), std::move(statement), is_from_sql);
    const NameKey key(named->statement.get(), named->name, is_from_sql);
    position = names_.emplace(key, std::move(named)).first;
    name_reservation_.ForceGrow(kNameBytes);
  }
  ++position->second->session_count;
  return position->second.get();
}

void PlanCache::ReleaseName(const NamedStatement* named) {
  const std::lock_guard lock(name_mutex_);
  const auto position = names_.find(NameKey(named->statement.get(), named->name, named->is_from_sql));
  if (--position->second->session_count > 0) return;
  names_.erase(position);
  name_reservation_.Shrink(kNameBytes);
  if (names_.size() < names_.capacity() / 8) names_.rehash(0);
}

absl::flat_hash_map<uint32_t, std::string> PlanCache::ListTexts(size_t max_text_bytes) {
  absl::flat_hash_map<uint32_t, std::string> texts;
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.lock);
    for (const auto& [key, statement] : shard.statements) {
      texts[statement->id] = statement->text.substr(0, max_text_bytes);
    }
  }
  return texts;
}

std::string PlanCache::FindText(uint32_t statement_id, size_t max_text_bytes) {
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.lock);
    for (const auto& [key, statement] : shard.statements) {
      if (statement->id == statement_id) return std::string(statement->text.substr(0, max_text_bytes));
    }
  }
  return {};
}

}  // namespace tusker::sql
