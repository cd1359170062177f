// Migrates what releases before 0.2.1 have stored, at a writer's first start:
// 1. It stores the definitions that loading has adapted (catalog/earlier_definitions.h), in one transaction.
// 2. It rebuilds the indexes of catalog/outdated_indexes.h under the database's default settings, in one
//    transaction. That locks their tables before any session starts, and leaves the others available.
//    It leaves an index whose entries those settings do not reproduce, since its routine then depends on its
//    callers' settings, and their keys would miss the new entries.
// 3. It computes outdated generated values again (ddl/generated_column_upgrade.h).
// Each step finds its work in the catalog, so the next start continues after a crash.
#pragma once

#include <functional>
#include <mutex>
#include <string>

#include "io/fiber.h"
#include "io/sync.h"
#include "sql/ddl/ddl.h"

namespace tusker::sql {

class Database;
class LocalSession;

// Has a fiber only if the database needs a migration. Thread-safe.
class CatalogMigration {
 public:
  explicit CatalogMigration(Database& database) : database_(database) {}

  // Parks until the tables of step 2 are locked, or for at most a few seconds.
  void Start(io::EventLoop& loop);
  void Stop();

  // Null unless `process_id` is that of the migration's session, and that is in RunChange.
  const InternalChange* FindChange(uint32_t process_id);

 private:
  void MigrateUntilComplete();
  // These throw Error for a failure that another attempt may not have.
  void Migrate();
  void StoreDefinitions(LocalSession& session);
  void RebuildIndexes(LocalSession& session);
  void RepairGeneratedColumns(LocalSession& session);
  // Runs `change` in place of the statement REINDEX `target`, which is what pg_stat_activity shows.
  void RunChange(LocalSession& session, const std::string& target, const InternalChange& change);
  void AdmitSessions();

  Database& database_;
  std::mutex mutex_;  // Guards the members from here to is_stopping_.
  io::ConditionVariable changed_;
  uint32_t process_id_ = 0;
  const InternalChange* change_ = nullptr;
  bool admits_sessions_ = false;
  bool is_stopping_ = false;
  io::FiberGroup fiber_;
};

}  // namespace tusker::sql
