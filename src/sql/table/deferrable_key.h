// A DEFERRABLE unique or primary key constraint is enforced over an index that is not unique. Each key that
// is written is checked when the constraint is due, and again at the commit. Only that last check sees every
// concurrent writer: a transaction first declares itself committing, and then also looks for the uncommitted
// entries of others that have done so. Of two with a conflict, at least one sees the other.
#pragma once

#include <string_view>

#include "sql/table/write_program.h"

namespace tusker::sql {

// Throws 23505 if two of the latest committed rows have the same key. Checks only the encoded `key`, or all
// keys if that is empty.
void CheckDeferrableKey(ExecutionContext& context, const Table& table, const Constraint& constraint,
                        std::string_view key, transaction::ReadProtection protection);

// The last check of `key`, by a committing transaction. Returns an older committing transaction that has a
// conflicting entry, or 0. The caller then stops being committing, waits for it, and repeats all its checks.
transaction::TransactionId CheckKeyAtCommit(ExecutionContext& context, const Table& table,
                                            const Constraint& constraint, std::string_view key);

// After a check has passed for `key`: if the snapshot still shows another row with it, advances the
// snapshot past that row's removal, or throws 40001.
void AdvancePastRemovedDuplicates(ExecutionContext& context, const Table& table, const Constraint& constraint,
                                  std::string_view key);

}  // namespace tusker::sql
