// What PostgreSQL 15 has and Tusker lacks fails with 0A000, and is not reported as unknown.
#pragma once

#include <string_view>

#include "sql/types/type.h"

namespace tusker::sql {

// For calls that match no overload. They return if PostgreSQL has none either.
void RejectUnsupportedFunction(std::string_view name);
void RejectUnsupportedOperator(std::string_view name, Oid left, Oid right);

// Throws 0A000 for a setting of PostgreSQL, and otherwise 42704.
[[noreturn]] void ThrowUnknownSetting(std::string_view name);

}  // namespace tusker::sql
