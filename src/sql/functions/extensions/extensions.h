// The extensions that CREATE EXTENSION can install. Their code is part of every compute.
#pragma once

#include <span>
#include <string_view>

#include "sql/functions/function.h"

namespace tusker::sql {

inline constexpr std::string_view kBtreeGistExtensionName = "btree_gist";
inline constexpr std::string_view kTrigramExtensionName = "pg_trgm";
inline constexpr std::string_view kStatementStatisticsExtensionName = "pg_stat_statements";

struct AvailableExtension {
  std::string_view name;
  std::string_view version;
  std::string_view description;
  std::span<const Function> (*get_functions)();  // Null if it has none.
  std::span<const Oid> types;
};

std::span<const AvailableExtension> GetAvailableExtensions();
// Null if there is none.
const AvailableExtension* FindAvailableExtension(std::string_view name);
// Requires that an extension has this function.
const Function& GetExtensionFunction(std::string_view name, std::span<const Oid> argument_types);

// The name of the extension that defines the type, or the elements of the array type. Empty if none does.
std::string_view FindExtensionOfType(Oid type);
// Likewise for an operator.
std::string_view FindExtensionOfOperator(const Function& function);

Value PopulateFromHstore(const FunctionCall& call, Value base, Value hstore);  // In record_functions.cc.
// Also casts.
Value ConvertArrayToHstore(const FunctionCall& call, Value value);
std::string ConvertHstoreToJson(Value hstore);

std::span<const Function> GetCitextFunctions();
std::span<const Function> GetHstoreFunctions();
std::span<const Function> GetHstoreOperators();
std::span<const Function> GetLtreeFunctions();
std::span<const Function> GetLtreeOperators();
std::span<const Function> GetCryptoFunctions();
std::span<const Function> GetTrigramFunctions();
std::span<const Function> GetTrigramOperators();
std::span<const Function> GetUuidFunctions();

}  // namespace tusker::sql
