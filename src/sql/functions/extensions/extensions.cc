#include "sql/functions/extensions/extensions.h"

#include <algorithm>

#include "common/check.h"
#include "sql/functions/adapter.h"

namespace tusker::sql {
namespace {

std::string_view ResetStatementStatistics(const FunctionCall& call) {
  call.context.ResetStatementStatistics();
  return "";
}

std::span<const Function> GetStatementStatisticsFunctions() {
  static constexpr Function kFunctions[] = {
      Define<ResetStatementStatistics>("pg_stat_statements_reset", {}, oid::kVoid).Volatile()};
  return kFunctions;
}

constexpr Oid kCitextTypes[] = {oid::kCitext};
constexpr Oid kHstoreTypes[] = {oid::kHstore};
constexpr Oid kLtreeTypes[] = {oid::kLtree, oid::kLquery, oid::kLtxtquery};

constexpr AvailableExtension kExtensions[] = {
    {kBtreeGistExtensionName, "1.7", "scalar types in GiST indexes and exclusion constraints",
     [] { return std::span<const Function>(); }},
    {"citext", "1.6", "text that compares without regard to case", GetCitextFunctions, kCitextTypes},
    {"hstore", "1.8", "sets of keys and values", GetHstoreFunctions, kHstoreTypes},
    {"ltree", "1.2", "paths of labels in a tree", GetLtreeFunctions, kLtreeTypes},
    {kStatementStatisticsExtensionName, "1.10", "calls, rows and time of each statement",
     GetStatementStatisticsFunctions},
    {kTrigramExtensionName, "1.6", "similarity of texts by their trigrams", GetTrigramFunctions},
    {"pgcrypto", "1.3", "digests, password hashes and random bytes", GetCryptoFunctions},
    {"plpgsql", "1.0", "PL/pgSQL procedural language", nullptr},
    {"uuid-ossp", "1.1", "UUIDs of versions 1, 3, 4 and 5", GetUuidFunctions},
};

}  // namespace

std::span<const AvailableExtension> GetAvailableExtensions() { return kExtensions; }

const AvailableExtension* FindAvailableExtension(std::string_view name) {
  const AvailableExtension* extension = std::ranges::find(kExtensions, name, &AvailableExtension::name);
  return extension == std::end(kExtensions) ? nullptr : extension;
}

std::string_view FindExtensionOfType(Oid type) {
  if (!IsExtensionType(type)) return {};
  for (const AvailableExtension& extension : kExtensions) {
    if (std::ranges::count(extension.types, GetTypeObjectOid(type)) > 0) return extension.name;
  }
  return {};
}

std::string_view FindExtensionOfOperator(const Function& function) {
  const auto is_same = [&](const Function& other) { return &other == &function; };
  if (std::ranges::any_of(GetTrigramOperators(), is_same)) return kTrigramExtensionName;
  return FindExtensionOfType(std::ranges::max(function.argument_types));
}

const Function& GetExtensionFunction(std::string_view name, std::span<const Oid> argument_types) {
  for (const AvailableExtension& extension : kExtensions) {
    if (extension.get_functions == nullptr) continue;
    for (const Function& function : extension.get_functions()) {
      if (function.name == name &&
          std::ranges::equal(argument_types,
                             std::span(function.argument_types).first(function.argument_count)))
        return function;
    }
  }
  TUSKER_UNREACHABLE();
}

}  // namespace tusker::sql
