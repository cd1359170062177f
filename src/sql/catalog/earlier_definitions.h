// Adapts the stored text of earlier releases to this release's binder when the catalog is loaded, so that
// every descriptor in memory has the current semantics. A writer stores the result once: see
// session/catalog_migration.h.
//
// To change what stored text means, raise kSemanticsVersion, and add a step to earlier_definitions.cc that
// writes the previous meaning into the text.
#pragma once

#include <memory>
#include <set>
#include <string_view>

#include "memory/arena.h"
#include "sql/catalog/catalog_snapshot.h"
#include "sql/parser/ast_query.h"

namespace tusker::sql {

// 0: c96bea4 and earlier. NULLIF widens its first argument, and a view may have lost its columns' schemas.
// 1: 0.2.0. Every value of type name has the collation "C", whatever its input has. An SQL-standard body
// takes its arguments' collation.
inline constexpr uint32_t kSemanticsVersion = 2;

// Whether the object is stored as a release before 0.2.1 wrote it. 0.2.1 stored version 1 where both versions
// mean the same.
template <typename Object>
bool IsEarlierDefinition(const Object& object) {
  return object.semantics_version < kSemanticsVersion && !object.has_current_name_collations;
}

// Qualifies a view's column whose schema was not stored, and which could belong to either of two tables. The
// binder refuses such a view, and a restore of its dump fails instead of choosing a table.
inline constexpr std::string_view kUnknownSchemaName = "pg_unknown_schema";

// Adapts the objects of `loaded`, which `stored` includes.
std::shared_ptr<const CatalogSnapshot> UpgradeDefinitions(const CatalogSnapshot& stored,
                                                          std::span<const CatalogChange> loaded);

// Gives `replacement` each adapted SQL-standard body or default of `existing` whose original text it repeats.
// Nothing would recompute the index entries and generated values that depend on the earlier meaning.
void KeepEarlierTexts(const CatalogSnapshot& catalog, const Routine& existing, Routine& replacement);

// Whether `routine` has an SQL-standard body whose result may depend on a parameter's collation.
bool MayUseParameterCollation(const Routine& routine);
// Without ignores_argument_collation, such a body is shown with this comment, so that a dump keeps its
// meaning.
inline constexpr std::string_view kArgumentCollationComment = "/*argument collation*/";

// These four also serve binder/earlier_collations.h.
// Whether `node` calls a routine, or a function or operator that may depend on its arguments' collation.
bool MayUseCollation(const ast::Expression& node);
// Returns `node COLLATE collation_name`. The name outlives the result.
ast::Expression MakeCollateNode(const ast::Expression& node, std::string_view collation_name,
                                memory::Arena& arena);
// Adds every node of the query's ON CONFLICT target, if it has one.
void AddConflictTargetNodes(const ast::Query& query, std::set<const ast::Expression*>& nodes);
// As the catalog stores them.
std::string DeparseQueries(std::span<ast::Query* const> queries);

}  // namespace tusker::sql
