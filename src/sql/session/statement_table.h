// The named prepared statements of one session.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "sql/session/plan_cache.h"

namespace tusker::sql {

// A sorted array of pointers to shared names: 8 bytes for each statement. Call Clear before destruction.
class StatementTable {
 public:
  static constexpr size_t kMaxStatementCount = 65536;
  // PostgreSQL compares only this much of a name.
  static constexpr size_t kMaxNameBytes = 63;

  // Null if there is no such statement.
  const NamedStatement* Find(std::string_view name) const;
  // Throws 26000 instead of returning null, or a deferred statement.
  const NamedStatement& Get(std::string_view name) const;
  std::span<const NamedStatement* const> GetAll() const { return {entries_.get(), count_}; }

  // Replaces a deferred statement. Throws 42P05 if another has the name, and 54000 past kMaxStatementCount.
  void Add(PlanCache& cache, std::string_view name, std::shared_ptr<PreparedStatement> statement,
           bool is_from_sql);
  // Does nothing if there is no such statement.
  void Remove(PlanCache& cache, std::string_view name);
  void Clear(PlanCache& cache);

  size_t GetAllocatedBytes() const { return capacity_ * sizeof(void*); }

 private:
  size_t FindPosition(std::string_view name) const;

  std::unique_ptr<const NamedStatement*[]> entries_;
  uint32_t count_ = 0;
  uint32_t capacity_ = 0;
};

}  // namespace tusker::sql
