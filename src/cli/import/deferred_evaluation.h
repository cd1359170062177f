// The statements of a dump that keep routines from running on partly loaded tables.
#pragma once

#include <string>
#include <vector>

#include "bench/load/connection.h"

namespace tusker::cli {

// The routine of a CHECK constraint can read other rows, or write. So evaluating it again can fail on rows
// that it has accepted, or change the database. The script loads the rows without such constraints, and
// Tusker then takes them as valid. Another server validates those that it can without a write, and warns
// about the others. Generated columns that call a routine are loaded last, and computed again once all rows
// are there.
struct DeferredEvaluation {
  std::string before_rows;  // For an empty search path.
  std::string after_rows;   // For the database's.
  std::vector<std::string> late_table_names;
};

// `source` must have an empty search path. All members are empty if no table has such an expression.
// Without `is_verified`, a routine may give another value each time, so no column is computed again.
DeferredEvaluation ReadDeferredEvaluation(bench::Connection& source, bool is_verified);

}  // namespace tusker::cli
