// The statements that the sessions of a database share, by text.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>

#include "memory/accountant.h"
#include "sql/session/prepared_statement.h"
#include "sql/session/statistics_cache.h"
#include "sql/session/thread_statement_cache.h"

namespace tusker::sql {

// A name for a statement. Sessions that give the same name to the same statement share one, so that a
// prepared statement costs a session one pointer.
struct NamedStatement {
  bool IsDeferred() const { return statement->kind == PreparedStatement::Kind::kDeferred; }

  std::string name;
  std::shared_ptr<PreparedStatement> statement;
  bool is_from_sql = false;  // Made by PREPARE.
  uint32_t session_count = 0;
};

// Thread-safe. Keeps Consumer::kPlans near a sixteenth of the memory cap by evicting the statements that were
// used least recently. A statement that a session has prepared stays, and loses only its plans.
class PlanCache final : public memory::Reclaimer {
 public:
  // Longer statements are not shared.
  static constexpr size_t kMaxSharedTextBytes = 64 << 10;

  explicit PlanCache(memory::Accountant& accountant);

  std::shared_ptr<PreparedStatement> Find(const std::string& key);
  // Replaces any statement under `key`.
  void Insert(const std::string& key, std::shared_ptr<PreparedStatement> statement);
  void MarkUsed(PreparedStatement& statement) const {
    const uint32_t epoch = epoch_.load(std::memory_order_relaxed);
    if (statement.last_use_epoch.load(std::memory_order_relaxed) != epoch) {
      statement.last_use_epoch.store(epoch, std::memory_order_relaxed);
    }
  }
  // Call after a plan was added to a statement.
  void EnforceBudget();

  // A plan keeps its whole catalog alive, with the objects that have been dropped since.
  void DropOutdatedPlans(uint64_t catalog_version);

  ThreadStatementCache& GetThreadCache() { return thread_cache_; }
  StatisticsCache& GetStatisticsCache() { return statistics_cache_; }

  // Each result must be passed to ReleaseName once.
  const NamedStatement* AcquireName(std::string_view name, std::shared_ptr<PreparedStatement> statement,
                                    bool is_from_sql);
  void ReleaseName(const NamedStatement* named);

  // The text of every cached statement, by id.
  absl::flat_hash_map<uint32_t, std::string> ListTexts(size_t max_text_bytes);
  // Empty if the statement is not cached. Visits every statement.
  std::string FindText(uint32_t statement_id, size_t max_text_bytes);

  int64_t Reclaim(int64_t bytes) override;

 private:
  struct alignas(64) Shard {
    SpinLock lock;
    absl::flat_hash_map<std::string, std::shared_ptr<PreparedStatement>> statements;
  };
  using NameKey = std::tuple<const PreparedStatement*, std::string_view, bool>;

  Shard& GetShard(const std::string& key);
  int64_t GetUsedBytes() const { return accountant_.GetUsedBytes(memory::Consumer::kPlans); }
  void EvictUntil(int64_t target_bytes);

  memory::Accountant& accountant_;
  std::atomic<uint32_t> epoch_{0};
  std::atomic<uint32_t> addition_count_{0};
  std::atomic<int64_t> used_after_eviction_bytes_{0};
  std::atomic<uint64_t> swept_catalog_version_{0};
  std::array<Shard, 16> shards_;
  ThreadStatementCache thread_cache_;
  StatisticsCache statistics_cache_;

  std::mutex name_mutex_;
  absl::flat_hash_map<NameKey, std::unique_ptr<NamedStatement>> names_;  // Guarded by name_mutex_.
  memory::Reservation name_reservation_;                                 // Guarded by name_mutex_.
};

}  // namespace tusker::sql
