// A counter is a column that holds a compact integer.
#pragma once

#include <string>

#include "transaction/counter/escrow_table.h"

namespace tusker::transaction {

// Leaves out those that are NULL or missing.
CounterAmounts ReadCounters(RowView row, ColumnMask counter_columns);

// Returns the bytes of `row` with other values in some columns.
std::string ReplaceCounters(RowView row, const CounterAmounts& values);

// Like ReplaceCounters, with changes. Several may name one column. A column that is NULL or missing stays so.
std::string AddToCounters(RowView row, const CounterAmounts& changes);

}  // namespace tusker::transaction
