#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "io/fiber.h"
#include "io/sync.h"
#include "sql/binder/bound_statement.h"
#include "sql/catalog/catalog_snapshot.h"
#include "sql/ddl/generated_column_upgrade.h"
#include "sql/ddl/index_upgrade.h"
#include "sql/session/settings.h"

namespace tusker::sql {

class Database;

// Upgrades the indexes of catalog/outdated_indexes.h after a compute's start. It looks for settings that
// reproduce an index's entries: first the database's defaults, and then those of the sessions that use the
// table. It also upgrades the outdated generated columns. It has a fiber only if there is such work.
// Thread-safe.
class OutdatedIndexRebuilder {
 public:
  explicit OutdatedIndexRebuilder(Database& database) : database_(database) {}

  void Start(io::EventLoop& loop);
  void Stop();

  // For a statement that is being planned. Never parks.
  void RecordCaller(const BoundStatement& statement, const Settings& settings, SearchPath search_path);
  // Null unless `process_id` is that of the rebuilder's own session.
  IndexUpgrade* FindUpgrade(uint32_t process_id);
  // Only for that session. Null while it upgrades an index.
  GeneratedColumnUpgrade* FindColumnUpgrade() { return column_upgrade_; }

 private:
  struct PendingIndex {
    std::vector<std::string> setting_queries;  // Each one applies a candidate's settings.
    size_t rejected_count = 0;                 // Of the first elements of setting_queries.
    std::optional<IndexAgreement> agreement;   // Under the next candidate, if it has been compared.
  };
  enum class Outcome : uint8_t { kFinished, kWrongSettings, kInterrupted };

  void UpgradeIndexes();
  // Tries the index's remaining candidates. Returns false if it has to be called again after a delay.
  bool TryCandidates(std::unique_lock<std::mutex>& lock, Oid index_oid);
  Outcome TryUpgrade(const std::string& setting_query);
  // Returns false if it has to be called again after a delay.
  bool TryColumnUpgrade(GeneratedColumnUpgrade& upgrade);
  // Runs `statement` in a new session after `setting_query`. Returns false if the rebuilder is stopping.
  bool RunInOwnSession(const std::string& setting_query, const std::string& statement);

  Database& database_;
  std::atomic<bool> has_pending_indexes_{false};
  std::mutex mutex_;  // Guards the members from here to is_stopping_.
  io::ConditionVariable changed_;
  std::map<Oid, PendingIndex> pending_indexes_;  // Only the fiber removes elements.
  uint32_t process_id_ = 0;                      // Of the session that runs REINDEX.
  bool has_new_candidates_ = false;
  bool is_stopping_ = false;
  // Only for the fiber and its session.
  IndexUpgrade upgrade_;
  std::vector<GeneratedColumnUpgrade> pending_columns_;
  GeneratedColumnUpgrade* column_upgrade_ = nullptr;
  io::FiberGroup fiber_;
};

}  // namespace tusker::sql
