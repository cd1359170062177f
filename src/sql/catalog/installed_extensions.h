#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog_snapshot.h"
#include "sql/functions/extensions/extensions.h"

namespace tusker::sql {

// Points into a snapshot.
struct InstalledExtension {
  const Extension* extension;
  const Schema* schema;
};

// Includes plpgsql, which every database has.
std::vector<InstalledExtension> ListInstalledExtensions(const CatalogSnapshot& catalog);
std::optional<InstalledExtension> FindInstalledExtension(const CatalogSnapshot& catalog,
                                                         std::string_view name);

}  // namespace tusker::sql
