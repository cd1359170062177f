// The tables of built-in functions, one per file, and the helpers that those files share.
#pragma once

#include <span>
#include <string>

#include "sql/functions/function.h"

namespace tusker::sql {

std::span<const Function> GetAggregateFunctions();
std::span<const Function> GetArrayFunctions();
std::span<const Function> GetBinaryFunctions();
std::span<const Function> GetBitFunctions();
std::span<const Function> GetComparisonFunctions();
std::span<const Function> GetDatetimeFieldFunctions();
std::span<const Function> GetDatetimeFunctions();
std::span<const Function> GetDatetimeTemplateFunctions();
std::span<const Function> GetFloatFunctions();
std::span<const Function> GetIntegerFunctions();
std::span<const Function> GetJsonAccessFunctions();
std::span<const Function> GetJsonBuildFunctions();
std::span<const Function> GetJsonbFunctions();
std::span<const Function> GetMultirangeFunctions();
std::span<const Function> GetNetworkFunctions();
std::span<const Function> GetNumberTemplateFunctions();
std::span<const Function> GetNumericFunctions();
std::span<const Function> GetPatternFunctions();
std::span<const Function> GetRangeFunctions();
std::span<const Function> GetRecordFunctions();
std::span<const Function> GetSessionFunctions();
std::span<const Function> GetStatisticalFunctions();
std::span<const Function> GetStringFunctions();

// Throws 22003.
[[noreturn]] void ThrowIntegerOverflow(Oid type);

// Returns `value` if it fits `type`, which is int2, int4 or int8.
inline int64_t CheckInteger(Oid type, __int128 value) {
  const auto narrow = static_cast<int64_t>(value);
  const bool is_in_range =
      type == oid::kInt8 ||
      narrow == (type == oid::kInt4 ? static_cast<int32_t>(narrow) : static_cast<int16_t>(narrow));
  if (narrow != value || !is_in_range) ThrowIntegerOverflow(type);
  return narrow;
}

// Rounds `result` to `type`, float4 or float8. Throws 22003 for an infinity or zero that is not allowed.
double CheckFloat(Oid type, double result, bool allow_infinity, bool allow_zero);

// The zone of AT TIME ZONE: an abbreviation or a name. Throws 22023 if there is none.
TimeZone ResolveTimeZone(std::string_view name);

// A step of a JSON path as an array index. Empty unless it is an integer.
std::optional<int64_t> ParseJsonIndex(std::string_view text);

// The first 16 of `bytes` as a UUID of RFC 4122 with the given version.
std::string MakeUuid(std::string bytes, int version);
std::string GenerateRandomUuid();

// lower(), in the database's character locale.
std::string_view ConvertToLowerCase(const FunctionCall& call, std::string_view text);

// The text format of argument `index`, which is not NULL.
std::string FormatArgument(const FunctionCall& call, const Value* arguments, size_t index);

}  // namespace tusker::sql
