#pragma once

#include <mutex>
#include <vector>

#include "io/fiber.h"
#include "io/sync.h"
#include "sql/types/type.h"

namespace tusker::sql {

class Database;

// Rebuilds the indexes of catalog/outdated_indexes.h after a compute's start. It has a fiber only if there
// are any.
class OutdatedIndexRebuilder {
 public:
  OutdatedIndexRebuilder(Database& database, io::EventLoop& loop);
  ~OutdatedIndexRebuilder();

 private:
  void RebuildIndexes(std::vector<Oid> index_oids);
  // Returns false if a later attempt may succeed.
  bool TryRebuildIndex(Oid index_oid);

  Database& database_;
  std::mutex mutex_;  // Guards the members from here to is_stopping_.
  io::ConditionVariable stopped_;
  uint32_t process_id_ = 0;  // Of the session that runs REINDEX.
  bool is_stopping_ = false;
  io::FiberGroup fiber_;
};

}  // namespace tusker::sql
