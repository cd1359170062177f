// A DEFERRABLE unique or primary key constraint is enforced over an index that is not unique. Each key that
// is written is checked when the constraint is due, and again at the commit, under a lock that orders such
// commits. Only that last check sees every concurrent writer.
#pragma once

#include <string_view>

#include "sql/catalog/descriptors.h"

namespace tusker::sql {

// Held from the last check to the commit.
void LockDeferrableKeys(ExecutionContext& context);

// Throws 23505 if two of the latest committed rows have the same key. Checks only the encoded `key`, or all
// keys if that is empty.
void CheckDeferrableKey(ExecutionContext& context, const Table& table, const Constraint& constraint,
                        std::string_view key);

}  // namespace tusker::sql
