#pragma once

#include "sql/catalog/catalog_snapshot.h"

namespace tusker::sql {

// Whether an earlier release has built the index, and its entries may not be the ones that this release
// computes:
// - 0.1.0 had other results for regular expressions, time zone conversions and powers;
// - a routine did not take the collation of its arguments, which any nested call can depend on;
// - NULLIF in a routine's string body widened its first argument;
// - a pattern with a back reference had other empty matches;
// - with routines in both a key and the predicate, entries of deleted rows could stay.
// No query reads such an index until it is rebuilt. See session/catalog_migration.h.
bool IsIndexOutdated(const CatalogSnapshot& catalog, const Index& index);
// Whether it may also miss a duplicate, so that it must take no entry.
bool HasOutdatedUniqueKeys(const CatalogSnapshot& catalog, const Index& index);

// Whether an earlier release may have computed the values of a generated column. See
// ddl/generated_column_upgrade.h.
bool IsGeneratedColumnOutdated(const Column& column);
// Whether earlier BindingRules are the way to find its earlier values. Otherwise it calls a
// built-in function whose earlier version is gone, and no routine that could have been replaced.
bool CanReproduceEarlierValues(const CatalogSnapshot& catalog, const Table& table, const Column& column);

// Whether `text`, a stored expression of `table`, may use a type whose rules have changed since 0.2.0: name[]
// now has the collation "C", and an empty "char" as bpchar no longer equals ''.
bool MayUseChangedType(const CatalogSnapshot& catalog, const Table& table, const std::string& text);

// `text` is a stored expression, or empty.
bool CallsRoutine(const CatalogSnapshot& catalog, std::string_view text);
// In a key or the predicate.
bool CallsRoutine(const CatalogSnapshot& catalog, const Index& index);

}  // namespace tusker::sql
