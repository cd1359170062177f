// Decides where the needed columns of a table come from.
#pragma once

#include "sql/planner/planning_context.h"

namespace tusker::sql {

// Loads the columns of `from` that are in `columns` from the table's row.
std::span<FieldLoad> MakeFieldLoads(PlanningContext& context, const BoundFrom& from,
                                    const ColumnSet& columns);

// Sets the compiled fields of `scan`. Returns the columns that it then writes.
ColumnSet CompileScanLoads(PlanningContext& context, ScanNode& scan, const ColumnSet& filter_columns,
                           const ColumnSet& output_columns);

}  // namespace tusker::sql
