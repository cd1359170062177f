#pragma once

#include <map>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/catalog/catalog_snapshot.h"
#include "sql/session/settings.h"

namespace tusker::sql {

// Returns the values that a session starts with, and that RESET restores. In ascending precedence they come
// from ALTER DATABASE ... SET, ALTER ROLE ... SET, the startup packet's `options` ("-c name=value
// --name=value") and its other parameters. Throws like SET for an invalid parameter, and like AdmitRole.
// `owner_name` is empty for the owner.
SettingValues MakeInitialSettings(std::string_view user_name, std::string_view owner_name,
                                  const CatalogSnapshot& catalog,
                                  const std::vector<std::pair<std::string, std::string>>& parameters);

}  // namespace tusker::sql
