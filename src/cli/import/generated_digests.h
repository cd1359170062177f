// The statements with which a dump's script detects generated values that differ from the source's.
#pragma once

#include <string>
#include <vector>

#include "bench/load/connection.h"

namespace tusker::cli {

// For a source that cannot dump its generated values; see GeneratedValues. A routine that reads them can give
// others in the restored table. The snapshot of pg_dump cannot be shared, so a table is compared only if it
// is equal before and after pg_dump.
class GeneratedDigests {
 public:
  // Call it before pg_dump. `source` is from OpenImportSession, and must be able to read every row.
  GeneratedDigests(bench::Connection& source, const std::vector<std::string>& table_names);

  // For the script, after the rows and before row-level security is enabled.
  std::string FormatComputation() const;
  // For the script's end. Call it after pg_dump, with a `source` like the constructor's.
  std::string ReadComparison(bench::Connection& source) const;

 private:
  struct Table {
    std::string name_literal;
    std::string query;
    std::string query_literal;
    std::string digest;  // That of the ordinary columns, a space, and that of all columns.
  };

  std::vector<Table> tables_;
};

}  // namespace tusker::cli
