#include "sql/plpgsql/extra_checks.h"

#include <algorithm>

#include "sql/catalog/identifiers.h"

namespace tusker::sql::plpgsql {

bool IsExtraCheckEnabled(FunctionContext& functions, std::string_view setting_name,
                         std::string_view check_name) {
  const std::optional<std::string> value = functions.FindSetting(setting_name);
  if (!value.has_value()) return false;
  return std::ranges::any_of(SplitIdentifiers(*value, ',').value_or(std::vector<std::string>()),
                             [&](const std::string& name) { return name == "all" || name == check_name; });
}

void ReportExtraCheck(Host& host, std::string_view check_name, SqlState state, std::string_view message) {
  FunctionContext& functions = host.GetContext().functions;
  if (IsExtraCheckEnabled(functions, kExtraErrorsSetting, check_name))
    throw Error(state, std::string(message));
  if (IsExtraCheckEnabled(functions, kExtraWarningsSetting, check_name))
    host.SendNotice("WARNING", {state, std::string(message)});
}

}  // namespace tusker::sql::plpgsql
