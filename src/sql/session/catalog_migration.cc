#include "sql/session/catalog_migration.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <vector>

#include "common/log.h"
#include "common/units.h"
#include "sql/catalog/earlier_definitions.h"
#include "sql/catalog/object_names.h"
#include "sql/catalog/outdated_indexes.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/temporary_schemas.h"
#include "sql/ddl/generated_column_upgrade.h"
#include "sql/ddl/indexes.h"
#include "sql/ddl/schema_change.h"
#include "sql/session/database.h"
#include "sql/session/local_session.h"
#include "sql/table/index_comparison.h"
#include "sql/types/format.h"

namespace tusker::sql {
namespace {

// Well below the agent's timeout for loading a catalog.
constexpr int64_t kAdmissionTimeoutNs = 3 * kSecond;
constexpr int64_t kMaxRetryDelayNs = 60 * kSecond;

constexpr const char* kWholeCatalog = "SCHEMA pg_catalog";

struct PendingWork {
  std::vector<Oid> table_oids;
  std::vector<Oid> routine_oids;
  std::vector<Oid> index_oids;
  std::vector<GeneratedColumnUpgrade> columns;

  bool HasDefinitions() const { return !table_oids.empty() || !routine_oids.empty(); }
};

PendingWork ListPendingWork(const CatalogSnapshot& catalog) {
  PendingWork work;
  for (const auto& [oid, table] : catalog.GetTables()) {
    if (IsTemporarySchema(catalog, table->schema_oid)) continue;
    if (IsEarlierDefinition(*table)) work.table_oids.push_back(oid);
    for (const Index& index : table->indexes) {
      if (IsIndexOutdated(catalog, index)) work.index_oids.push_back(index.oid);
    }
    for (int index = 0; index < std::ssize(table->columns); ++index) {
      if (IsGeneratedColumnOutdated(table->columns[index])) work.columns.push_back({oid, index});
    }
  }
  for (const auto& [oid, routine] : catalog.GetRoutines()) {
    if (IsEarlierDefinition(*routine) && !IsTemporarySchema(catalog, routine->schema_oid))
      work.routine_oids.push_back(oid);
  }
  return work;
}

// A routine's body may rely on its callers to have the table's schema first in their search path.
void SelectSearchPath(LocalSession& session, const CatalogSnapshot& catalog, const Table& table) {
  session.RunAndDiscard(
      fmt::format("RESET search_path; "
                  "SELECT set_config('search_path', concat_ws(', ', {}, "
                  "nullif(current_setting('search_path'), '')), false)",
                  QuoteLiteral(QuoteIdentifier(catalog.FindSchema(table.schema_oid)->name))));
}

// Whether the rows violate a constraint, or an expression fails on them.
bool IsPermanent(const Error& error) {
  constexpr std::string_view kClasses[] = {"0A", "20", "21", "22", "23", "2B", "2F", "3F", "42", "54", "P0"};
  return error.sqlstate == sqlstate::kObjectNotInPrerequisiteState ||
         std::ranges::count(kClasses, error.sqlstate.GetCode().substr(0, 2)) > 0;
}

// The caller has locked the index's table.
void RebuildReproducibleIndex(SchemaChange& change, Oid index_oid) {
  const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
  const auto [table, index] = catalog->FindIndex(index_oid);
  // The built-in functions that an index may call depend on no setting.
  if (CallsRoutine(*catalog, *index) && !CanReproduceEntries(change.GetContext(), *table, *index)) {
    ThrowError(sqlstate::kObjectNotInPrerequisiteState,
               "its entries were computed under other settings, or by another version of a routine");
  }
  RebuildIndex(change, table->oid, index_oid);
}

}  // namespace

void CatalogMigration::Start(io::EventLoop& loop) {
  const PendingWork work = ListPendingWork(*database_.GetCatalog().GetSnapshot());
  if (!work.HasDefinitions() && work.index_oids.empty() && work.columns.empty()) return;
  LogInfo("migrating an earlier release's catalog: {} definitions, {} indexes and {} generated columns",
          work.table_oids.size() + work.routine_oids.size(), work.index_oids.size(), work.columns.size());
  fiber_.Spawn(loop, [this] { MigrateUntilComplete(); });
  const int64_t deadline_ns = io::GetMonotonicNs() + kAdmissionTimeoutNs;
  std::unique_lock lock(mutex_);
  while (!admits_sessions_ && io::GetMonotonicNs() < deadline_ns) changed_.WaitUntil(lock, deadline_ns);
}

void CatalogMigration::Stop() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  changed_.NotifyAll();
  const uint32_t process_id = process_id_;
  lock.unlock();
  if (process_id != 0) database_.TerminateSession(process_id);
  fiber_.Join();
}

const InternalChange* CatalogMigration::FindChange(uint32_t process_id) {
  const std::lock_guard lock(mutex_);
  return process_id == process_id_ ? change_ : nullptr;
}

void CatalogMigration::MigrateUntilComplete() {
  for (int64_t delay_ns = kSecond;; delay_ns = std::min(2 * delay_ns, kMaxRetryDelayNs)) {
    try {
      return Migrate();
    } catch (const Error& error) {
      LogWarning("the catalog's migration was interrupted, and will continue: {}", error.message);
    }
    AdmitSessions();
    std::unique_lock lock(mutex_);
    if (!is_stopping_) changed_.WaitUntil(lock, io::GetMonotonicNs() + delay_ns);
    if (is_stopping_) return;
  }
}

void CatalogMigration::Migrate() {
  LocalSession session(
      database_, "tusker",
      {{"application_name", "catalog migration"}, {"default_transaction_isolation", "read committed"}});
  const absl::Cleanup forget_session = [this] {
    const std::lock_guard lock(mutex_);
    process_id_ = 0;
  };
  {
    const std::lock_guard lock(mutex_);
    if (is_stopping_) return;
    process_id_ = session.GetProcessId();
  }
  StoreDefinitions(session);
  RebuildIndexes(session);
  RepairGeneratedColumns(session);
  LogInfo("the catalog's migration has ended");
}

// All at once, because a view's adapted text depends on the earlier texts of the views that it reads.
void CatalogMigration::StoreDefinitions(LocalSession& session) {
  const PendingWork work = ListPendingWork(*database_.GetCatalog().GetSnapshot());
  if (!work.HasDefinitions()) return;
  RunChange(session, kWholeCatalog, [&](SchemaChange& change) {
    for (const Oid oid : work.table_oids) {
      change.Lock(oid, TableLockMode::kAccessShare);
      if (change.FindTable(oid) != nullptr) change.EditTable(oid, [](Table&) {});
    }
    for (const Oid oid : work.routine_oids) {
      change.Lock(oid, TableLockMode::kExclusive);
      const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
      if (const Routine* routine = catalog->FindRoutine(oid))
        change.GetContext().catalog.PutRoutine(*routine);
    }
  });
}

void CatalogMigration::RebuildIndexes(LocalSession& session) {
  const std::vector<Oid> index_oids = ListPendingWork(*database_.GetCatalog().GetSnapshot()).index_oids;
  if (index_oids.empty()) return AdmitSessions();
  session.RunAndDiscard("BEGIN");
  RunChange(session, kWholeCatalog, [&](SchemaChange& change) {
    const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
    for (const Oid oid : index_oids) {
      if (const Table* table = catalog->FindIndex(oid).table)
        change.Lock(table->oid, TableLockMode::kAccessExclusive);
    }
  });
  AdmitSessions();
  const std::shared_ptr<const CatalogSnapshot> catalog = database_.GetCatalog().GetSnapshot();
  for (size_t position = 0; position < index_oids.size(); ++position) {
    const auto [table, index] = catalog->FindIndex(index_oids[position]);
    if (index == nullptr || !IsIndexOutdated(*catalog, *index)) continue;
    const std::string name = FormatQualifiedName(*catalog, table->schema_oid, index->name);
    LogInfo("rebuilding index {} ({} of {}) under the database's default settings", name, position + 1,
            index_oids.size());
    SelectSearchPath(session, *catalog, *table);
    session.RunAndDiscard("SAVEPOINT rebuild");
    try {
      RunChange(session, "INDEX " + name,
                [&](SchemaChange& change) { RebuildReproducibleIndex(change, index_oids[position]); });
    } catch (const Error& error) {
      if (!IsPermanent(error)) throw;
      LogWarning("could not rebuild index {}, which no query reads until REINDEX succeeds: {}", name,
                 error.message);
      session.RunAndDiscard("ROLLBACK TO rebuild");
    }
    session.RunAndDiscard("RELEASE rebuild");
  }
  session.RunAndDiscard("COMMIT");
}

void CatalogMigration::RepairGeneratedColumns(LocalSession& session) {
  const std::shared_ptr<const CatalogSnapshot> catalog = database_.GetCatalog().GetSnapshot();
  PendingWork work = ListPendingWork(*catalog);
  for (GeneratedColumnUpgrade& upgrade : work.columns) {
    const Table& table = *catalog->FindTable(upgrade.table_oid);
    const std::string table_name = FormatQualifiedName(*catalog, table.schema_oid, table.name);
    const std::string name = table_name + "." + QuoteIdentifier(table.columns[upgrade.column_index].name);
    SelectSearchPath(session, *catalog, table);
    try {
      RunChange(session, "TABLE " + table_name,
                [&](SchemaChange& change) { UpgradeGeneratedColumn(change, upgrade); });
    } catch (const Error& error) {
      if (!IsPermanent(error)) throw;
      LogWarning("could not repair generated column {}, whose stale values tusker_check reports: {}", name,
                 error.message);
      continue;
    }
    LogInfo("verified generated column {} of an earlier release, and repaired {} rows", name,
            upgrade.repaired_count);
    if (upgrade.unexplained_count > 0) {
      LogWarning(
          "generated column {} keeps {} values that its expression does not give under the default settings, "
          "which tusker_check reports",
          name, upgrade.unexplained_count);
    }
  }
}

void CatalogMigration::RunChange(LocalSession& session, const std::string& target,
                                 const InternalChange& change) {
  const auto set_change = [this](const InternalChange* value) {
    const std::lock_guard lock(mutex_);
    change_ = value;
  };
  set_change(&change);
  const absl::Cleanup forget_change = [&] { set_change(nullptr); };
  session.RunAndDiscard("REINDEX " + target);
}

void CatalogMigration::AdmitSessions() {
  const std::lock_guard lock(mutex_);
  admits_sessions_ = true;
  changed_.NotifyAll();
}

}  // namespace tusker::sql
