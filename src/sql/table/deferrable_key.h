// A DEFERRABLE unique or primary key constraint is enforced over an index that is not unique. Each key that
// is written is checked when the constraint is due, and again at the commit, under a lock that orders such
// commits. Only that last check sees every concurrent writer.
#pragma once

#include <string_view>

#include "sql/table/write_program.h"

namespace tusker::sql {

// Held from the last check to the commit. Take several in ascending order of `constraint_oid`. Writers under
// an exclusion constraint that is not deferrable have waited for each other's entries, so they share the
// lock, unless an undo has restored an entry that the others saw as deleted.
void LockDeferrableKey(ExecutionContext& context, Oid table_oid, Oid constraint_oid);

// Throws 23505 if two of the latest committed rows have the same key. Checks only the encoded `key`, or all
// keys if that is empty.
void CheckDeferrableKey(ExecutionContext& context, const Table& table, const Constraint& constraint,
                        std::string_view key, transaction::ReadProtection protection);

// After that check has passed for `key`: if the snapshot still shows another row with it, advances the
// snapshot past that row's removal, or throws 40001.
void AdvancePastRemovedDuplicates(ExecutionContext& context, const Table& table, const Constraint& constraint,
                                  std::string_view key);

}  // namespace tusker::sql
