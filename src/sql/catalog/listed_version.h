// Builds the version of the catalog that a transaction's system tables show under snapshot isolation.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "sql/catalog/catalog_snapshot.h"

namespace tusker::sql {

// `current` includes `own_changes`, and `reversals` take back other transactions' commits since the snapshot.
// Returns `current` with `reversals` applied, except to the objects that must stay as they are so that no
// descriptor refers to an object, column or index that is missing.
std::shared_ptr<const CatalogSnapshot> BuildListedVersion(const CatalogSnapshot& current,
                                                          std::span<const CatalogChange> own_changes,
                                                          std::vector<CatalogChange> reversals);

}  // namespace tusker::sql
