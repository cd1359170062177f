#include "sql/session/temporary_schema_reaper.h"

#include <algorithm>

#include "common/log.h"
#include "io/fiber.h"
#include "sql/catalog/temporary_schemas.h"
#include "sql/session/database.h"
#include "sql/session/local_session.h"
#include "transaction/engine.h"

namespace tusker::sql {

TemporarySchemaReaper::TemporarySchemaReaper(Database& database, io::EventLoop& loop)
    : database_(database), loop_(loop) {
  const std::shared_ptr<const CatalogSnapshot> catalog = database.GetCatalog().GetSnapshot();
  for (const auto& [oid, schema] : catalog->GetSchemas()) {
    if (IsTemporarySchema(*catalog, oid)) ScheduleDrop(schema->name, kAdoptionTimeoutNs);
  }
}

TemporarySchemaReaper::~TemporarySchemaReaper() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
    changed_.NotifyAll();
  }
  fiber_.Join();
}

void TemporarySchemaReaper::ScheduleDrop(std::string schema_name, int64_t delay_ns) {
  if (database_.GetEngine().IsReplica()) return;
  const std::lock_guard lock(mutex_);
  due_times_ns_[std::move(schema_name)] = io::GetMonotonicNs() + delay_ns;
  changed_.NotifyAll();
  if (!std::exchange(is_running_, true)) fiber_.Spawn(loop_, [this] { DropScheduledSchemas(); });
}

bool TemporarySchemaReaper::Adopt(const std::string& schema_name) {
  {
    const std::lock_guard lock(mutex_);
    if (dropping_name_ == schema_name || due_times_ns_.erase(schema_name) == 0) return false;
  }
  return database_.GetCatalog().GetSnapshot()->FindSchema(schema_name) != nullptr;
}

void TemporarySchemaReaper::EndAdoption() {
  const std::lock_guard lock(mutex_);
  for (auto& [schema_name, due_time_ns] : due_times_ns_) due_time_ns = 0;
  changed_.NotifyAll();
}

void TemporarySchemaReaper::WaitUntilIdle() {
  std::unique_lock lock(mutex_);
  while (is_running_) changed_.Wait(lock);
}

void TemporarySchemaReaper::DropScheduledSchemas() {
  constexpr int64_t kRetryDelayNs = 5 * kSecond;
  std::unique_lock lock(mutex_);
  while (!is_stopping_ && !due_times_ns_.empty()) {
    const auto next =
        std::ranges::min_element(due_times_ns_, {}, [](const auto& entry) { return entry.second; });
    if (next->second > io::GetMonotonicNs()) {
      changed_.WaitUntil(lock, next->second);
      continue;
    }
    const std::string name = dropping_name_ = due_times_ns_.extract(next).key();
    lock.unlock();
    const bool is_dropped = TryDropSchema(name);
    lock.lock();
    dropping_name_.clear();
    if (!is_dropped) due_times_ns_[name] = io::GetMonotonicNs() + kRetryDelayNs;
  }
  is_running_ = false;
  changed_.NotifyAll();
}

bool TemporarySchemaReaper::TryDropSchema(const std::string& schema_name) {
  try {
    // The parameters override the database's defaults. The timeout lets the destructor end the fiber.
    // Only a transaction with an id sees a schema whose creation is not yet durable.
    LocalSession(database_, "tusker",
                 {{"lock_timeout", "1s"}, {"default_transaction_isolation", "read committed"}})
        .RunAndDiscard(
            fmt::format("SELECT pg_current_xact_id(); DROP SCHEMA IF EXISTS {} CASCADE", schema_name));
    return true;
  } catch (const Error& error) {
    LogWarning("could not drop temporary schema {}, and will try again: {}", schema_name, error.message);
    return false;
  }
}

}  // namespace tusker::sql
