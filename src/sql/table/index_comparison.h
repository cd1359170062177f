// Compares an index that an earlier release built with the entries that its table's rows have under the
// session's settings. It scans both trees, and sorts nothing.
#pragma once

#include "sql/catalog/descriptors.h"
#include "transaction/types.h"

namespace tusker::sql {

enum class IndexAgreement : uint8_t {
  kCurrentEntries,  // The index has exactly the entries that this release computes.
  // It has those that routines without collations compute, or also has entries of deleted rows.
  kEarlierEntries,
  kNone
};

// `index` is a secondary index of `table`. Throws what its expressions throw.
IndexAgreement CompareIndex(ExecutionContext& context, const Table& table, const Index& index,
                            transaction::ReadView view);

}  // namespace tusker::sql
