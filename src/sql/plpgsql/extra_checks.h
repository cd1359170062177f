// The optional checks that plpgsql.extra_errors and plpgsql.extra_warnings turn on.
#pragma once

#include <string_view>

#include "sql/plpgsql/host.h"

namespace tusker::sql::plpgsql {

inline constexpr std::string_view kExtraErrorsSetting = "plpgsql.extra_errors";
inline constexpr std::string_view kExtraWarningsSetting = "plpgsql.extra_warnings";

// Whether the setting lists the check, or is "all".
bool IsExtraCheckEnabled(FunctionContext& functions, std::string_view setting_name,
                         std::string_view check_name);

// Throws the error, sends it as a warning or ignores it, as the settings say for the check.
void ReportExtraCheck(Host& host, std::string_view check_name, SqlState state, std::string_view message);

}  // namespace tusker::sql::plpgsql
