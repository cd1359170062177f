#pragma once

#include <map>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/session/settings.h"

namespace tusker::sql {

// Returns the values that a session starts with, and that RESET restores. In ascending precedence they come
// from ALTER DATABASE ... SET, the startup packet's `options` ("-c name=value --name=value") and its other
// parameters. Throws like SET for an invalid parameter.
SettingValues MakeInitialSettings(std::string_view user_name,
                                  const std::map<std::string, std::string>& database_defaults,
                                  const std::vector<std::pair<std::string, std::string>>& parameters);

}  // namespace tusker::sql
