// The names by which EXCEPTION and RAISE refer to SQLSTATE codes.
#pragma once

#include <string_view>
#include <vector>

#include "common/sqlstate.h"

namespace tusker::sql::plpgsql {

bool IsSqlStateCode(std::string_view text);

// `condition` is a code, or a name, of which a few have two codes. Throws 42704 for anything else.
std::vector<std::string_view> GetConditionCodes(std::string_view condition);

// `handled_code` may be that of a class, which ends in 000, or empty for OTHERS.
bool DoesHandlerMatch(std::string_view handled_code, SqlState state);

}  // namespace tusker::sql::plpgsql
