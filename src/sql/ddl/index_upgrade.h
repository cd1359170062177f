// Makes an index of catalog/outdated_indexes.h readable again.
//
// A routine in an index may depend on its callers' settings, such as the time zone, although it is declared
// IMMUTABLE. So the entries are replaced only in a session whose settings reproduce them.
#pragma once

#include <optional>

#include "sql/table/index_comparison.h"

namespace tusker::sql {

class SchemaChange;

struct IndexUpgrade {
  Oid index_oid = 0;
  // Under the session's settings. A retry that keeps it skips the comparison that precedes the table lock.
  std::optional<IndexAgreement> agreement;
};

// Leaves the index as it is if `upgrade.agreement` becomes kNone. Commits between its steps.
void UpgradeIndex(SchemaChange& change, IndexUpgrade& upgrade);

}  // namespace tusker::sql
