// Computes the generated values again that an earlier release computed by other rules. Like ALTER COLUMN ...
// SET EXPRESSION in PostgreSQL, it fires no trigger, and the new values must satisfy every constraint.
#pragma once

#include <cstdint>

#include "sql/types/type.h"

namespace tusker::sql {

class SchemaChange;

struct GeneratedColumnUpgrade {
  Oid table_oid = 0;
  int column_index = 0;
  int64_t repaired_count = 0;
  // Of the rows whose value neither release's rules give, as after CREATE OR REPLACE FUNCTION. They keep it.
  int64_t unexplained_count = 0;
};

// Does nothing unless IsGeneratedColumnOutdated holds. Commits between batches, so an error keeps the earlier
// ones. Throws 2BP01 if a foreign key references the column and a value would change. Needs READ COMMITTED.
void UpgradeGeneratedColumn(SchemaChange& change, GeneratedColumnUpgrade& upgrade);

}  // namespace tusker::sql
