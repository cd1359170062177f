#include "sql/session/outdated_index_rebuilder.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "common/log.h"
#include "common/scoped_assignment.h"
#include "common/units.h"
#include "sql/catalog/object_names.h"
#include "sql/catalog/outdated_indexes.h"
#include "sql/catalog/temporary_schemas.h"
#include "sql/session/database.h"
#include "sql/session/local_session.h"
#include "sql/types/format.h"

namespace tusker::sql {
namespace {

constexpr size_t kMaxCandidateCount = 32;

// A routine's body may rely on its callers to have the table's schema first in their search path.
std::string MakeDefaultQuery(std::string_view schema_name) {
  return fmt::format(
      "SELECT set_config('search_path', concat_ws(', ', {}, nullif(current_setting('search_path'), '')), "
      "false)",
      QuoteLiteral(QuoteIdentifier(schema_name)));
}

// Has the settings that change how a routine's body resolves names and converts values.
std::string MakeCallerQuery(const CatalogSnapshot& catalog, const Settings& settings,
                            SearchPath search_path) {
  std::vector<std::string> schema_names;
  for (const Oid oid : search_path) {
    if (!IsTemporarySchema(catalog, oid))
      schema_names.push_back(QuoteIdentifier(catalog.FindSchema(oid)->name));
  }
  std::string query = fmt::format("SELECT set_config('search_path', {}, false)",
                                  QuoteLiteral(fmt::format("{}", fmt::join(schema_names, ", "))));
  for (const std::string_view name :
       {"timezone", "datestyle", "intervalstyle", "extra_float_digits", "bytea_output"})
    query += fmt::format(", set_config('{}', {}, false)", name, QuoteLiteral(*settings.Find(name)));
  return query;
}

// Whether the rows violate the index, or its expression fails on them.
bool IsPermanent(const Error& error) {
  constexpr std::string_view kClasses[] = {"0A", "20", "21", "22", "23", "2B", "2F", "3F", "42", "54", "P0"};
  return std::ranges::count(kClasses, error.sqlstate.GetCode().substr(0, 2)) > 0;
}

}  // namespace

void OutdatedIndexRebuilder::Start(io::EventLoop& loop) {
  const std::shared_ptr<const CatalogSnapshot> catalog = database_.GetCatalog().GetSnapshot();
  for (const auto& [oid, table] : catalog->GetTables()) {
    for (const Index& index : table->indexes) {
      if (!IsIndexOutdated(*catalog, index)) continue;
      pending_indexes_[index.oid].setting_queries = {
          MakeDefaultQuery(catalog->FindSchema(table->schema_oid)->name), ""};
    }
    if (IsTemporarySchema(*catalog, table->schema_oid)) continue;
    for (int index = 0; index < std::ssize(table->columns); ++index) {
      if (IsGeneratedColumnOutdated(table->columns[index])) pending_columns_.push_back({oid, index});
    }
  }
  has_pending_indexes_ = !pending_indexes_.empty();
  if (has_pending_indexes_ || !pending_columns_.empty()) fiber_.Spawn(loop, [this] { UpgradeIndexes(); });
}

void OutdatedIndexRebuilder::Stop() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  changed_.NotifyAll();
  const uint32_t process_id = process_id_;
  lock.unlock();
  if (process_id != 0) database_.TerminateSession(process_id);
  fiber_.Join();
}

void OutdatedIndexRebuilder::RecordCaller(const BoundStatement& statement, const Settings& settings,
                                          SearchPath search_path) {
  if (!has_pending_indexes_.load(std::memory_order_relaxed)) return;
  const std::lock_guard lock(mutex_);
  for (const BoundRelation& relation : statement.relations) {
    for (const Index& index : relation.table->indexes) {
      const auto pending = pending_indexes_.find(index.oid);
      if (pending == pending_indexes_.end()) continue;
      std::vector<std::string>& queries = pending->second.setting_queries;
      if (queries.size() == kMaxCandidateCount) continue;
      std::string query = MakeCallerQuery(*statement.catalog, settings, search_path);
      if (std::ranges::count(queries, query) > 0) continue;
      queries.push_back(std::move(query));
      has_new_candidates_ = true;
      changed_.NotifyAll();
    }
  }
}

IndexUpgrade* OutdatedIndexRebuilder::FindUpgrade(uint32_t process_id) {
  const std::lock_guard lock(mutex_);
  return process_id == process_id_ ? &upgrade_ : nullptr;
}

void OutdatedIndexRebuilder::UpgradeIndexes() {
  constexpr int64_t kMaxRetryDelayNs = 60 * kSecond;
  std::unique_lock lock(mutex_);
  for (int64_t delay_ns = kSecond; !is_stopping_;) {
    has_new_candidates_ = false;
    bool needs_retry = false;
    for (auto next = pending_indexes_.begin(); next != pending_indexes_.end() && !is_stopping_;)
      needs_retry |= !TryCandidates(lock, (next++)->first);
    has_pending_indexes_ = !pending_indexes_.empty();
    lock.unlock();
    for (auto column = pending_columns_.begin(); column != pending_columns_.end();)
      column = TryColumnUpgrade(*column) ? pending_columns_.erase(column) : column + 1;
    lock.lock();
    needs_retry |= !pending_columns_.empty();
    if ((!has_pending_indexes_ && !needs_retry) || is_stopping_) return;
    if (!needs_retry) {
      changed_.Wait(lock, [this] { return has_new_candidates_ || is_stopping_; });
    } else if (!has_new_candidates_) {
      changed_.WaitUntil(lock, io::GetMonotonicNs() + delay_ns);
      delay_ns = std::min(2 * delay_ns, kMaxRetryDelayNs);
    }
  }
}

bool OutdatedIndexRebuilder::TryCandidates(std::unique_lock<std::mutex>& lock, Oid index_oid) {
  PendingIndex& pending = pending_indexes_.at(index_oid);
  for (; pending.rejected_count < pending.setting_queries.size(); ++pending.rejected_count) {
    const std::string setting_query = pending.setting_queries[pending.rejected_count];
    upgrade_ = {index_oid, std::exchange(pending.agreement, std::nullopt)};
    lock.unlock();
    const Outcome outcome = TryUpgrade(setting_query);
    lock.lock();
    if (outcome == Outcome::kInterrupted) {
      pending.agreement = upgrade_.agreement;
      return false;
    }
    if (outcome == Outcome::kFinished) {
      pending_indexes_.erase(index_oid);
      return true;
    }
  }
  return true;
}

OutdatedIndexRebuilder::Outcome OutdatedIndexRebuilder::TryUpgrade(const std::string& setting_query) {
  const std::shared_ptr<const CatalogSnapshot> catalog = database_.GetCatalog().GetSnapshot();
  const auto [table, index] = catalog->FindIndex(upgrade_.index_oid);
  if (index == nullptr || !IsIndexOutdated(*catalog, *index)) return Outcome::kFinished;
  const std::string name = FormatQualifiedName(*catalog, table->schema_oid, index->name);
  std::string reason = "its entries were computed under other settings, or by another version of a routine";
  try {
    if (!RunInOwnSession(setting_query, "REINDEX INDEX " + name)) return Outcome::kInterrupted;
    if (upgrade_.agreement != IndexAgreement::kNone) {
      LogInfo("{} index {}, which an earlier release had built",
              upgrade_.agreement == IndexAgreement::kCurrentEntries ? "verified" : "rebuilt", name);
      return Outcome::kFinished;
    }
  } catch (const Error& error) {
    if (!IsPermanent(error) || upgrade_.agreement) {
      LogWarning("could not rebuild index {}, which no query reads until REINDEX succeeds: {}", name,
                 error.message);
      return IsPermanent(error) ? Outcome::kFinished : Outcome::kInterrupted;
    }
    reason = error.message;
  }
  LogWarning(
      "could not verify index {}, which no query reads until it is verified under the settings of a session "
      "that uses its table, or REINDEX succeeds: {}",
      name, reason);
  return Outcome::kWrongSettings;
}

bool OutdatedIndexRebuilder::TryColumnUpgrade(GeneratedColumnUpgrade& upgrade) {
  const std::shared_ptr<const CatalogSnapshot> catalog = database_.GetCatalog().GetSnapshot();
  const Table* table = catalog->FindTable(upgrade.table_oid);
  if (table == nullptr || !IsGeneratedColumnOutdated(table->columns[upgrade.column_index])) return true;
  const std::string table_name = FormatQualifiedName(*catalog, table->schema_oid, table->name);
  const std::string name = table_name + "." + QuoteIdentifier(table->columns[upgrade.column_index].name);
  const ScopedAssignment column_upgrade(column_upgrade_, &upgrade);
  try {
    if (!RunInOwnSession(MakeDefaultQuery(catalog->FindSchema(table->schema_oid)->name),
                         "REINDEX TABLE " + table_name))
      return false;
  } catch (const Error& error) {
    LogWarning("could not repair generated column {}, whose stale values tusker_check reports: {}", name,
               error.message);
    return IsPermanent(error);
  }
  LogInfo("verified generated column {} of an earlier release, and repaired {} rows", name,
          upgrade.repaired_count);
  if (upgrade.unexplained_count > 0) {
    LogWarning(
        "generated column {} keeps {} values that its expression does not give under the default settings, "
        "which tusker_check reports",
        name, upgrade.unexplained_count);
  }
  return true;
}

bool OutdatedIndexRebuilder::RunInOwnSession(const std::string& setting_query, const std::string& statement) {
  // The parameters override the database's defaults. Other statements queue behind the lock request.
  LocalSession session(database_, "tusker",
                       {{"lock_timeout", "200ms"}, {"default_transaction_isolation", "read committed"}});
  const absl::Cleanup forget_session = [this] {
    const std::lock_guard lock(mutex_);
    process_id_ = 0;
  };
  {
    const std::lock_guard lock(mutex_);
    if (is_stopping_) return false;
    process_id_ = session.GetProcessId();
  }
  session.RunAndDiscard(setting_query);
  session.RunAndDiscard(statement);
  return true;
}

}  // namespace tusker::sql
