// The statements of a dump that restore the generated columns whose expressions call a routine.
#pragma once

#include <string>
#include <vector>

#include "bench/load/connection.h"
#include "cli/import/dump_filter.h"

namespace tusker::cli {

// Such a routine can read other rows, so its values cannot always be computed again. pg_dump omits them,
// unless its session has pgwire::kDumpSettingName. A server with that setting stores them as they are.
// Another one gets the rows in a temporary table, inserts them in an order that gives the same values if
// there is one, and fails if they still differ.
struct GeneratedValues {
  bool are_dumped = false;    // Whether pg_dump needs the setting. A source of 0.2.0 or earlier lacks it.
  std::string before_script;  // It has psql commands, which pg_dump's own text forbids.
  std::string before_rows;    // For an empty search path.
  std::string after_rows;     // For the database's, and before row-level security is enabled.
  std::string after_script;
  std::vector<DumpFilter::RedirectedTable> tables;
  std::vector<std::string> uncompared_table_names;  // Qualified and quoted. They need GeneratedDigests.

  bool operator==(const GeneratedValues&) const = default;
};

// `source` must have an empty search path. All members are empty if no table has such a column. Without
// `is_verified`, a routine may give another value each time, so no value is computed twice or compared.
GeneratedValues ReadGeneratedValues(bench::Connection& source, bool is_verified);

}  // namespace tusker::cli
