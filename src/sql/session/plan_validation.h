// Locks the tables of a statement, and checks that its description and its plan fit the locked schema.
#pragma once

#include <span>

#include "sql/session/active_session.h"

namespace tusker::sql {

TableLockList ListTableLocks(std::span<const BoundRelation> relations);
// These three require a current statement in the transaction.
void AcquireTableLocks(ActiveSession& session, const TableLockList& locks);
void LockRelations(ActiveSession& session, const BoundStatement& statement);
// Returns false if `plan` cannot run under its locks.
bool LockAndValidate(ActiveSession& session, const CachedPlan& plan);

// The next two hash encoded descriptors, so their results can be compared only between releases for which
// this is equal.
uint32_t CountDescriptorFields();
// In place of such a result of another release. The next execution replaces it, and keeps the literals'
// values.
inline constexpr uint64_t kUnknownDefinitionHash = UINT64_MAX;
// Covers the changes after which PostgreSQL analyzes a prepared statement again.
uint64_t HashDefinitions(ActiveSession& session, const BoundStatement& statement);
// Leaves out the stored expressions, which the renaming of an enum's label rewrites.
uint64_t HashTableLayouts(const BoundStatement& statement);

// Throws 0A000 if the plan's result columns are not those that were described.
void RequireSameColumns(const PreparedStatement& statement, const CachedPlan& plan);
// Throws 40001 if the schema that `plan` has locked gives an undeclared parameter another type than the one
// as which its value in `parameters` was read, unless both types read it alike.
void RequireCurrentParameterTypes(ActiveSession& session, const PreparedStatement& statement,
                                  const CachedPlan& plan, std::span<const Value> parameters);
// The same for an unnamed EXPLAIN, DECLARE, CREATE TABLE AS or CALL, whose tables it locks. Requires a
// current statement. A Sync may have released the locks of its Parse.
void RequireCurrentUtilityParameterTypes(ActiveSession& session, const Portal& portal);

}  // namespace tusker::sql
