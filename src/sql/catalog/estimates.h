// Size estimates that need no ANALYZE.
#pragma once

#include "sql/catalog/catalog.h"

namespace tusker::sql {

struct SizeEstimate {
  double row_count = 0;
  double page_count = 0;
};

// The table's current size, uncommitted rows included, from a few descents of its tree. Takes microseconds
// when the pages are cached, and may park. The caller holds a lock on the table. A plan is stale when this
// has changed by a large factor since it was made.
SizeEstimate EstimateTableSize(Catalog& catalog, const Table& table);

}  // namespace tusker::sql
