// A whole database in the test's process, on a MemoryVolume.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "io/system_loop.h"
#include "sql/session/database.h"
#include "sql/session/local_session.h"
#include "sql/table/spill_file.h"
#include "transaction/testing/test_engine.h"

namespace tusker::sql {

class TestDatabase {
 public:
  explicit TestDatabase(const transaction::EngineOptions& options = {}, int64_t pool_limit_bytes = 32 * kMiB);

  Database& GetDatabase() { return *database_; }
  transaction::TestEngine& GetEngine() { return engine_; }

  // Loses what is not durable. No session may exist.
  void CrashAndRestart();

 private:
  void OpenCatalog();

  transaction::TestEngine engine_;
  io::LoopThread timer_thread_{"timeouts"};
  SpillSpace spill_space_;
  std::unique_ptr<Catalog> catalog_;
  std::unique_ptr<Database> database_;
};

// Runs a query string, and describes the outcome of its last statement: the rows as "1|a\n2|NULL", the
// command tag if it returns no rows, or "ERROR 42P01".
std::string RunSql(LocalSession& session, std::string_view text, std::string_view copy_data = {});
std::string FormatRows(const LocalResult& result);

}  // namespace tusker::sql
