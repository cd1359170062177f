// Keeps the meaning of stored text in which a name or a name[] had another collation up to 0.2.0.
// This completes catalog/earlier_definitions.h, which knows no types.
#pragma once

#include <memory>
#include <vector>

#include "sql/catalog/catalog_snapshot.h"

namespace tusker::sql {

// Returns the tables of `catalog` without has_current_name_collations in which a call or operator would now
// get another collation, with the earlier one as a COLLATE on its arguments. Indexes and ON CONFLICT targets
// stay unchanged, so that they match a new query's expression: see catalog/outdated_indexes.h.
// So do routines, because a COLLATE in a body would override that of a call's arguments.
std::vector<CatalogChange> PreserveEarlierCollations(const std::shared_ptr<const CatalogSnapshot>& catalog);

}  // namespace tusker::sql
