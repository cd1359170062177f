// A unique index with an earlier release's keys cannot find the duplicates of this release's keys. So the
// first writer that would add an entry rebuilds it, in its own transaction and under its own settings.
//
// Writers already share the table's lock, and would deadlock if they raised it. They lock the index's OID
// instead, which suffices because no query reads an outdated index:
// - ACCESS EXCLUSIVE to rebuild it;
// - EXCLUSIVE to erase an entry, so that two transactions that delete and then insert do not deadlock;
// - ACCESS SHARE to compare it with its table.
#pragma once

#include <memory>

#include "sql/catalog/descriptors.h"

namespace tusker::sql {

// OIDs are even. The lock on a table's OID with this bit excludes other editors of its descriptor.
inline constexpr uint32_t kDescriptorLockBit = 1;

// Gives a secondary index new, empty trees for the entries that this release computes.
void CreateOwnTrees(ExecutionContext& context, Index& index);

// Call it before a write changes the entries of an index for which HasOutdatedUniqueKeys has held. Returns
// the table's descriptor to write with. With `adds_entry`, the index has current keys in it. Throws 55000 if
// the session's settings do not reproduce the stored entries, or if the current keys have duplicates.
std::shared_ptr<const Table> PrepareOutdatedUniqueIndex(ExecutionContext& context, Oid table_oid,
                                                        Oid index_oid, bool adds_entry);

// Keeps writers from replacing the trees of the table's indexes. Read the table's descriptor afterwards.
void PinOutdatedUniqueIndexes(ExecutionContext& context, Oid table_oid);

}  // namespace tusker::sql
