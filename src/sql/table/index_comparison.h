// Compares an index that an earlier release built with the entries that its table's rows have under the
// session's settings. It scans both trees, and sorts nothing.
#pragma once

#include "sql/catalog/descriptors.h"

namespace tusker::sql {

// Whether this release's or the index's earlier BindingRules give its entries, apart from those of deleted
// rows. `index` is a secondary index of `table`, which has no other writer. Throws what its expressions
// throw.
bool CanReproduceEntries(ExecutionContext& context, const Table& table, const Index& index);

}  // namespace tusker::sql
