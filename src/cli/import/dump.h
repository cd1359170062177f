// tusker db dump.
#pragma once

#include <string>

namespace tusker::cli {

struct DumpOptions {
  std::string time_zone;  // Under which the application writes its rows. Empty to try the database's own.
  bool skips_verification = false;
};

// Writes a psql script to `path`, for whichever database runs it: the settings under which the database
// evaluates its constraints and indexes, the output of pg_dump, and then the database's own defaults and
// privileges. Failures throw std::runtime_error, and leave `path` unchanged.
void DumpDatabase(const std::string& url, const std::string& path, const DumpOptions& options);

}  // namespace tusker::cli
