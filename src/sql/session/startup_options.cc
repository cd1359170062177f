#include "sql/session/startup_options.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "common/error.h"
#include "pgwire/read_only_option.h"
#include "sql/session/session_roles.h"
#include "sql/types/format.h"

namespace tusker::sql {
namespace {

// Splits at white space. A backslash makes the next character literal.
std::vector<std::string> SplitArguments(std::string_view text) {
  std::vector<std::string> arguments(1);
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] == '\\' && index + 1 < text.size()) {
      arguments.back().push_back(text[++index]);
    } else if (!absl::ascii_isspace(text[index])) {
      arguments.back().push_back(text[index]);
    } else if (!arguments.back().empty()) {
      arguments.emplace_back();
    }
  }
  if (arguments.back().empty()) arguments.pop_back();
  return arguments;
}

void ApplyOptions(std::string_view options, SettingValues& values) {
  const std::vector<std::string> arguments = SplitArguments(options);
  for (size_t index = 0; index < arguments.size(); ++index) {
    std::string assignment;
    if (arguments[index] == "-c" && index + 1 < arguments.size()) {
      assignment = arguments[++index];
    } else if (arguments[index].starts_with("-c") || arguments[index].starts_with("--")) {
      assignment = arguments[index].substr(2);
    }
    const size_t separator = assignment.find('=');
    if (separator == std::string::npos) {
      ThrowError(sqlstate::kSyntaxError, "invalid argument \"{}\" in options: expected -c name=value",
                 arguments[index]);
    }
    std::string name = assignment.substr(0, separator);
    std::replace(name.begin(), name.end(), '-', '_');
    Settings::AssignStartupOption(values, name, assignment.substr(separator + 1));
  }
}

}  // namespace

SettingValues MakeInitialSettings(std::string_view user_name, std::string_view owner_name,
                                  const CatalogSnapshot& catalog,
                                  const std::vector<std::pair<std::string, std::string>>& parameters) {
  SettingValues values = {{"session_authorization", std::string(user_name)}};
  SettingValues defaults(catalog.GetDatabaseSettings().begin(), catalog.GetDatabaseSettings().end());
  if (!owner_name.empty()) {
    std::ranges::copy(AdmitRole(catalog, user_name).settings, std::back_inserter(defaults));
    values.emplace(values.begin(), "database_owner", owner_name);
  }
  for (const auto& [name, value] : defaults) {
    try {
      Settings::Assign(values, name, value);
    } catch (const Error&) {
      // A default that is no longer valid, such as a removed time zone, must not lock the owner out.
    }
  }
  for (const auto& [name, value] : parameters) {
    ValidateUtf8(name);
    ValidateUtf8(value);
    if (name == "options") ApplyOptions(value, values);
  }
  for (const auto& [name, value] : parameters) {
    if (name == "replication") {
      if (value != "false" && value != "off" && value != "no" && value != "0")
        ThrowNotSupported("replication");
    } else if (name != "options" && !name.starts_with("_pq_.")) {
      Settings::Assign(values, name, value);
    }
  }
  if (owner_name.empty() && pgwire::IsReadOnlyLogin(parameters)) Settings::SwitchToReadOnlyRole(values);
  return IdentifyRoles(catalog, std::move(values));
}

}  // namespace tusker::sql
