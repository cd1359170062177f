// Runs PostgreSQL's pg_dump. Failures throw std::runtime_error.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace tusker::cli {

// libpq sends PGTZ, PGDATESTYLE and PGOPTIONS as settings, which would hide those of the database.
void UnsetSettingVariables();

// Returns `url` as a connection string, with `option` added to its options.
std::string AddConnectionOption(const std::string& url, const std::string& option);

// Returns `url` as a connection string in which `replacements` take the place of its own parameters.
std::string ReplaceConnectionParameters(const std::string& url,
                                        std::map<std::string, std::string> replacements);

// Passes the script to `on_output` in pieces. The password is not on pg_dump's command line. Meanwhile
// SIGINT, SIGTERM and SIGHUP end pg_dump, so that this call throws. Not thread-safe.
void RunPgDump(const std::string& url, std::vector<std::string> arguments,
               absl::FunctionRef<void(std::string_view)> on_output);

}  // namespace tusker::cli
