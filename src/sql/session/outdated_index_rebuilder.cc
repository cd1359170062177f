#include "sql/session/outdated_index_rebuilder.h"

#include <algorithm>

#include "common/log.h"
#include "common/units.h"
#include "sql/catalog/object_names.h"
#include "sql/catalog/outdated_indexes.h"
#include "sql/session/database.h"
#include "sql/session/local_session.h"
#include "sql/types/format.h"

namespace tusker::sql {

OutdatedIndexRebuilder::OutdatedIndexRebuilder(Database& database, io::EventLoop& loop)
    : database_(database) {
  std::vector<Oid> index_oids;
  const std::shared_ptr<const CatalogSnapshot> catalog = database.GetCatalog().GetSnapshot();
  for (const auto& [oid, table] : catalog->GetTables()) {
    for (const Index& index : table->indexes) {
      if (IsIndexOutdated(*catalog, index)) index_oids.push_back(index.oid);
    }
  }
  if (!index_oids.empty()) fiber_.Spawn(loop, [this, index_oids] { RebuildIndexes(index_oids); });
}

OutdatedIndexRebuilder::~OutdatedIndexRebuilder() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  stopped_.NotifyAll();
  const uint32_t process_id = process_id_;
  lock.unlock();
  if (process_id != 0) database_.TerminateSession(process_id);
  fiber_.Join();
}

void OutdatedIndexRebuilder::RebuildIndexes(std::vector<Oid> index_oids) {
  constexpr int64_t kMaxRetryDelayNs = 60 * kSecond;
  for (int64_t delay_ns = kSecond;; delay_ns = std::min(2 * delay_ns, kMaxRetryDelayNs)) {
    std::erase_if(index_oids, [this](Oid oid) { return TryRebuildIndex(oid); });
    std::unique_lock lock(mutex_);
    if (index_oids.empty() || is_stopping_) return;
    stopped_.WaitUntil(lock, io::GetMonotonicNs() + delay_ns);
  }
}

bool OutdatedIndexRebuilder::TryRebuildIndex(Oid index_oid) {
  const std::shared_ptr<const CatalogSnapshot> catalog = database_.GetCatalog().GetSnapshot();
  const auto [table, index] = catalog->FindIndex(index_oid);
  if (index == nullptr || !IsIndexOutdated(*catalog, *index)) return true;
  const std::string name = FormatQualifiedName(*catalog, table->schema_oid, index->name);
  try {
    // The parameters override the database's defaults. Other statements queue behind the lock request.
    LocalSession session(database_, "tusker",
                         {{"lock_timeout", "200ms"},
                          {"statement_timeout", "0"},
                          {"default_transaction_read_only", "off"},
                          {"default_transaction_isolation", "read committed"}});
    {
      const std::lock_guard lock(mutex_);
      if (is_stopping_) return false;
      process_id_ = session.GetProcessId();
    }
    // A routine's body may rely on its callers to have the table's schema first in their search path.
    const std::string schema = QuoteLiteral(QuoteIdentifier(catalog->FindSchema(table->schema_oid)->name));
    session.RunAndDiscard(
        fmt::format("SELECT set_config('search_path', concat_ws(', ', {}, "
                    "nullif(current_setting('search_path'), '')), false)",
                    schema));
    session.RunAndDiscard("REINDEX INDEX " + name);
    LogInfo("rebuilt index {}, which an earlier release had built", name);
    return true;
  } catch (const Error& error) {
    LogWarning("could not rebuild index {}, which no query reads until REINDEX succeeds: {}", name,
               error.message);
    // The rows themselves violate the index, or its expression fails on them.
    constexpr std::string_view kPermanentClasses[] = {"0A", "20", "21", "22", "23", "2F", "42", "P0"};
    return std::ranges::count(kPermanentClasses, error.sqlstate.GetCode().substr(0, 2)) > 0;
  }
}

}  // namespace tusker::sql
