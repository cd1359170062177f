// Adapts the stored text of earlier releases to this release's binder when the catalog is loaded, so that
// every descriptor in memory has the current semantics. The result is stored with the descriptor's next
// change.
//
// To change what stored text means, raise kSemanticsVersion, and add a step to earlier_definitions.cc that
// writes the previous meaning into the text.
#pragma once

#include <memory>
#include <string_view>

#include "sql/catalog/catalog_snapshot.h"

namespace tusker::sql {

// 0: c96bea4 and earlier. NULLIF widens its first argument, and a view may have lost its columns' schemas.
// 1: 0.2.0. Every value of type name has the collation "C", whatever its input has.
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

// Gives each NULLIF in `text` the semantics of version 0, and returns whether there is one. The deparser
// writes the keyword in upper case, and quotes an identifier of that spelling. A client's text needs
// `ignores_case`.
bool MarkWideningNullIfs(std::string& text, bool ignores_case = false);

}  // namespace tusker::sql
