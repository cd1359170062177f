// PostgreSQL's rules for choosing among overloads, and for the common type of several expressions.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "sql/functions/function.h"

namespace tusker::sql {

inline constexpr size_t kMaxArgumentCount = 100;

struct ResolvedFunction {
  const Function* function = nullptr;
  // Cast each argument implicitly to its type here. None is polymorphic. Only an argument declared as "any"
  // can remain unknown, and it is then passed as text.
  std::vector<Oid> argument_types;
  Oid result_type = oid::kInvalid;
  Oid element_type = oid::kInvalid;  // What anyelement stands for, if the signature has it.
};

// Pass oid::kUnknown for a string literal, NULL or a parameter without a type. count(*) has no arguments.
// These throw 42883 if nothing matches and 42725 if the call is ambiguous. `context` only names enums in
// those errors. The parser's names for SQL syntax resolve too: "~~", "like_escape", "btrim", "extract",
// "timezone".
// `routines` are user-defined candidates with one parameter for each argument. Of candidates with the same
// types, only the first counts. Built-in functions come after the first `preceding_count` of `routines`.
ResolvedFunction ResolveFunction(std::string_view name, std::span<const Oid> argument_types,
                                 TypeContext* context = nullptr,
                                 std::span<const Function* const> routines = {},
                                 bool includes_builtins = true, size_t preceding_count = 0);
// What `type` stands for in a resolved call whose parameters have `declared_types`.
Oid SubstitutePolymorphicType(Oid type, std::span<const Oid> declared_types,
                              std::span<const Oid> argument_types);
// `left` is oid::kInvalid for a prefix operator.
ResolvedFunction ResolveOperator(std::string_view name, Oid left, Oid right, TypeContext* context = nullptr,
                                 std::span<const Function> extension_operators = {});

// Every function or operator called `name`.
std::vector<const Function*> FindFunctions(std::string_view name);

// For UNION, CASE, COALESCE, VALUES, ARRAY and so on, which `construct` names in the error (42804). Text if
// every type is unknown. The result keeps a typmod and a domain that all of `types` share.
Type ResolveCommonType(std::span<const Type> types, std::string_view construct,
                       TypeContext* context = nullptr);
// The same, but returns oid::kInvalid if there is no type to which all of `types` cast implicitly.
Oid FindCommonType(std::span<const Oid> types);

}  // namespace tusker::sql
