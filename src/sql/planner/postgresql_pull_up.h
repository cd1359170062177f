// Which subqueries PostgreSQL 15 turns into joins, and which it leaves as scans of their own. That decides
// its result for a row that has changed at READ COMMITTED: it keeps the row that each scan had returned, and
// evaluates every expression again. Where in doubt, these functions return false.
#pragma once

#include "sql/binder/bound_query.h"
#include "sql/catalog/catalog_snapshot.h"

namespace tusker::sql {

// The operands of `condition` if it is an AND, and otherwise itself. Accepts null.
std::vector<BoundExpression*> ListWrittenConjuncts(BoundExpression* condition);

// Whether only FROM, WHERE and LIMIT decide if `query` has a row.
bool IsPlainExistsQuery(const BoundQuery& query);

// Whether `conjunct`, which is written in the WHERE or an ON of `parent`, becomes a semi-join or an
// anti-join.
bool IsJoinInPostgresql(const BoundExpression& conjunct, const BoundQuery& parent);

// Whether `from` is a subquery without FROM, or a UNION ALL that has an arm without a scan. No scan keeps
// such a row, so a changed row can meet another.
bool HasRowWithoutScan(const BoundFrom& from);

// Whether the item `from` of `parent` stays a scan. `outer_join` is the innermost outer join of `parent`
// around it, or null.
bool IsScanInPostgresql(const BoundFrom& from, const BoundQuery& parent, const BoundFrom* outer_join,
                        const CatalogSnapshot& catalog);

}  // namespace tusker::sql
