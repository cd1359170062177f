// Adapts the stored text of earlier releases to this release's binder when the catalog is loaded, so that
// every descriptor in memory has the current semantics. The result is stored with the descriptor's next
// change.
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

// The version to store: the lowest under which the object's texts have their current meaning, so that an
// earlier release refuses only what it would misread.
uint32_t ChooseSemanticsVersion(const CatalogSnapshot& catalog, Table& table);
uint32_t ChooseSemanticsVersion(const CatalogSnapshot& catalog, Routine& routine);

// Qualifies a view's column whose schema was not stored, and which could belong to either of two tables. The
// binder refuses such a view, and a restore of its dump fails instead of choosing a table.
inline constexpr std::string_view kUnknownSchemaName = "pg_unknown_schema";

// Adapts the objects of `loaded`, which `stored` includes.
std::shared_ptr<const CatalogSnapshot> UpgradeDefinitions(const CatalogSnapshot& stored,
                                                          std::span<const CatalogChange> loaded);

// Gives `replacement` each adapted SQL-standard body or default of `existing` whose original text it repeats.
// Nothing would recompute the index entries and generated values that depend on the earlier meaning.
void KeepEarlierTexts(const CatalogSnapshot& catalog, const Routine& existing, Routine& replacement);

// Gives each NULLIF in `text` the semantics of version 0, and returns whether there is one. The deparser
// writes the keyword in upper case, and quotes an identifier of that spelling. A client's text needs
// `ignores_case`.
bool MarkWideningNullIfs(std::string& text, bool ignores_case = false);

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
