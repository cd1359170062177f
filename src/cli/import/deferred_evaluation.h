// The statements of a dump that keep routines from running on partly loaded tables.
#pragma once

#include <string>

#include "bench/load/connection.h"

namespace tusker::cli {

// The routine of a CHECK constraint can read other rows, or write. So evaluating it again can fail on rows
// that it has accepted, or change the database. The script loads the rows without such constraints, and
// Tusker then takes them as valid. Another server validates those that it can without a write, and warns
// about the others. The constraints of a generated column that calls a routine follow the rows too; see
// GeneratedValues.
struct DeferredEvaluation {
  std::string before_rows;  // For an empty search path.
  std::string after_rows;   // For the database's.

  bool operator==(const DeferredEvaluation&) const = default;
};

// `source` must have an empty search path. All members are empty if no table has such an expression.
DeferredEvaluation ReadDeferredEvaluation(bench::Connection& source);

// An SQL condition that holds on a server that has pgwire::kRestoreSettingName.
std::string FormatRestoreModeCondition();

}  // namespace tusker::cli
