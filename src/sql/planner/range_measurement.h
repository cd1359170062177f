#pragma once

#include <optional>

#include "sql/planner/access_path.h"

namespace tusker::sql {

// The key ranges of a path that has an index. The expressions are not compiled.
KeyAccess MakeKeyAccess(PlanningContext& context, const AccessPath& path);

// The number of entries in those ranges for the sample parameters, from descents of the index. Unlike column
// statistics it is current, and accounts for correlated columns, expressions and predicates. Empty if the
// ranges depend on another table, or if the table is too small for the choice to matter.
std::optional<double> MeasureRanges(PlanningContext& context, const AccessPath& path);

}  // namespace tusker::sql
