#include "sql/session/testing/test_database.h"

#include <filesystem>

#include "sql/system/system_catalog.h"

namespace tusker::sql {

TestDatabase::TestDatabase(const transaction::EngineOptions& options, int64_t pool_limit_bytes)
    : engine_(options, pool_limit_bytes),
      spill_space_{io::GetSystemDisk(), std::filesystem::temp_directory_path()} {
  OpenCatalog();
}

void TestDatabase::CrashAndRestart() {
  database_.reset();
  catalog_.reset();
  engine_.CrashAndRestart();
  OpenCatalog();
}

void TestDatabase::OpenCatalog() {
  catalog_ = std::make_unique<Catalog>(engine_.GetEngine(), engine_.GetAccountant());
  RegisterSystemCatalog(*catalog_);
  database_ = std::make_unique<Database>("test", *catalog_, spill_space_, timer_thread_.GetLoop());
}

std::string RunSql(LocalSession& session, std::string_view text, std::string_view copy_data) {
  try {
    const std::vector<LocalResult> results = session.Run(text, copy_data);
    if (results.empty()) return "";
    const LocalResult& result = results.back();
    return result.columns.empty() && result.rows.empty() ? result.command_tag : FormatRows(result);
  } catch (const Error& error) {
    return fmt::format("ERROR {}", error.sqlstate.GetCode());
  }
}

std::string FormatRows(const LocalResult& result) {
  std::string text;
  for (const auto& row : result.rows) {
    if (&row != result.rows.data()) text += '\n';
    for (const auto& value : row) text += (&value != row.data() ? "|" : "") + value.value_or("NULL");
  }
  return text;
}

}  // namespace tusker::sql
