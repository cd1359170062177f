// tusker db dump.
#pragma once

#include <string>

namespace tusker::cli {

// Writes a psql script to `path`, for whichever database runs it: the settings under which the database
// evaluates its constraints and indexes, the output of pg_dump, and then the database's own defaults and
// privileges. Failures throw std::runtime_error, and leave `path` unchanged.
void DumpDatabase(const std::string& url, const std::string& path);

}  // namespace tusker::cli
