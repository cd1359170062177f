#include "sql/functions/resolve.h"

#include <algorithm>

#include "common/error.h"
#include "sql/functions/cast.h"
#include "sql/functions/routine_signature.h"
#include "sql/functions/unsupported_names.h"
#include "sql/types/range.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

using Candidates = std::vector<const Function*>;

bool IsImplicitlyCastable(Oid source, Oid target) {
  return FindCast(source, target, CastContext::kImplicit).has_value();
}

Oid GetDeclaredType(const Function& function, size_t index) {
  if (function.routine != nullptr) return function.routine->argument_types[index];
  return function.argument_types[std::min<size_t>(index, function.argument_count - 1)];
}

// What the two families of polymorphic types stand for in one call. kInvalid if no argument says.
struct PolymorphicTypes {
  Oid element = oid::kInvalid;
  Oid array = oid::kInvalid;
  Oid range = oid::kInvalid;
  Oid compatible = oid::kInvalid;
};

// Empty if `function` does not accept `types`.
std::optional<PolymorphicTypes> MatchArguments(const Function& function, std::span<const Oid> types) {
  PolymorphicTypes bound;
  std::vector<Oid> compatible_types;
  bool needs_enum = false;
  bool needs_non_array = false;
  for (size_t index = 0; index < types.size(); ++index) {
    const Oid declared = GetDeclaredType(function, index);
    Oid type = types[index];
    needs_enum |= declared == oid::kAnyEnum;
    needs_non_array |= declared == oid::kAnyNonArray;
    if (declared == oid::kAny ||
        (type == oid::kUnknown && declared != oid::kAnyCompatible && declared != oid::kAnyCompatibleArray))
      continue;
    if ((declared == oid::kAnyArray || declared == oid::kAnyCompatibleArray) && type != oid::kUnknown) {
      if (declared == oid::kAnyArray) bound.array = type;
      type = GetElementType(type);
      if (type == oid::kInvalid) return {};
    }
    if (declared == oid::kAnyMultirange) {
      if (!IsMultirangeType(type)) return {};
      type = FindRangeType(type)->oid;
    }
    if (declared == oid::kAnyRange || declared == oid::kAnyMultirange) {
      bound.range = type;
      type = GetRangeSubtype(type);
      if (type == oid::kInvalid) return {};
    }
    if (declared == oid::kAnyCompatible || declared == oid::kAnyCompatibleArray) {
      compatible_types.push_back(type);
    } else if (declared == oid::kAnyArray || declared == oid::kAnyElement || declared == oid::kAnyNonArray ||
               declared == oid::kAnyEnum || declared == oid::kAnyRange || declared == oid::kAnyMultirange) {
      if (bound.element != oid::kInvalid && bound.element != type) return {};
      bound.element = type;
    } else if (!IsImplicitlyCastable(type, declared)) {
      return {};
    }
  }
  if ((needs_enum && !IsEnumType(bound.element)) || (needs_non_array && IsArrayType(bound.element)))
    return {};
  if (!compatible_types.empty() && (bound.compatible = FindCommonType(compatible_types)) == oid::kInvalid)
    return {};
  return bound;
}

Oid RequireArrayType(Oid element) {
  const Oid array = GetArrayType(element);
  if (array == oid::kInvalid)
    ThrowError(sqlstate::kUndefinedObject, "could not find array type for data type {}",
               FormatTypeName(element));
  return array;
}

Oid Substitute(Oid declared, const PolymorphicTypes& bound) {
  switch (declared) {
    case oid::kAnyElement:
    case oid::kAnyNonArray:
    case oid::kAnyEnum:
    case oid::kAnyRange:
    case oid::kAnyArray:
      if ((declared == oid::kAnyRange ? bound.range : bound.element) == oid::kInvalid) {
        ThrowError(sqlstate::kDatatypeMismatch,
                   "could not determine polymorphic type because input has type unknown");
      }
      if (declared == oid::kAnyRange) return bound.range;
      if (declared != oid::kAnyArray) return bound.element;
      return bound.array != oid::kInvalid ? bound.array : RequireArrayType(bound.element);
    case oid::kAnyMultirange:
      return FindRangeType(Substitute(oid::kAnyRange, bound))->multirange;
    case oid::kAnyCompatible:
      return bound.compatible;
    case oid::kAnyCompatibleArray:
      return RequireArrayType(bound.compatible);
    default:
      return declared;
  }
}

ResolvedFunction Instantiate(const Function& function, std::span<const Oid> types) {
  // An argument such as NULL::anyrange matches exactly, and binds nothing.
  const PolymorphicTypes bound = MatchArguments(function, types).value_or(PolymorphicTypes());
  ResolvedFunction resolved{.function = &function,
                            .result_type = Substitute(function.result_type, bound),
                            .element_type = bound.element};
  for (size_t index = 0; index < types.size(); ++index) {
    const Oid declared = GetDeclaredType(function, index);
    resolved.argument_types.push_back(declared == oid::kAny ? types[index] : Substitute(declared, bound));
  }
  return resolved;
}

const Function* FindExactMatch(const Candidates& candidates, std::span<const Oid> types) {
  for (const Function* function : candidates) {
    const Oid* declared_types = function->routine != nullptr ? function->routine->argument_types.data()
                                                             : function->argument_types.data();
    if (!function->is_variadic && std::equal(types.begin(), types.end(), declared_types)) return function;
  }
  return nullptr;
}

// Keeps the candidates for which `is_good(declared, actual)` holds for the most arguments of known type.
void KeepBest(Candidates& candidates, std::span<const Oid> types, bool (*is_good)(Oid, Oid)) {
  const auto get_score = [&](const Function* function) {
    int score = 0;
    for (size_t index = 0; index < types.size(); ++index) {
      score += types[index] != oid::kUnknown && is_good(GetDeclaredType(*function, index), types[index]);
    }
    return score;
  };
  int best_score = 0;
  for (const Function* function : candidates) best_score = std::max(best_score, get_score(function));
  std::erase_if(candidates, [&](const Function* function) { return get_score(function) < best_score; });
}

// An unknown argument is a string if any candidate takes one there, or else of the one category that all
// take.
void NarrowByUnknownCategories(Candidates& candidates, std::span<const Oid> types) {
  Candidates kept = candidates;
  for (size_t index = 0; index < types.size(); ++index) {
    if (types[index] != oid::kUnknown) continue;
    std::string categories;
    for (const Function* function : candidates)
      categories += GetTypeCategory(GetDeclaredType(*function, index));
    const char category = categories.find('S') != std::string::npos ? 'S' : categories[0];
    if (category != 'S' && categories.find_first_not_of(category) != std::string::npos) return;
    const auto is_preferred = [&](const Function* function) {
      const Oid declared = GetDeclaredType(*function, index);
      return GetTypeCategory(declared) == category && IsPreferredType(declared);
    };
    const bool has_preferred = std::any_of(candidates.begin(), candidates.end(), is_preferred);
    std::erase_if(kept, [&](const Function* function) {
      return has_preferred ? !is_preferred(function)
                           : GetTypeCategory(GetDeclaredType(*function, index)) != category;
    });
  }
  if (!kept.empty()) candidates = kept;
}

// If the known arguments all have one type, assumes that the unknown ones have it too.
void NarrowByKnownType(Candidates& candidates, std::span<const Oid> types) {
  Oid known_type = oid::kUnknown;
  for (const Oid type : types) {
    if (type == oid::kUnknown) continue;
    if (known_type != oid::kUnknown && known_type != type) return;
    known_type = type;
  }
  const std::vector<Oid> assumed_types(types.size(), known_type);
  Candidates kept = candidates;
  std::erase_if(kept, [&](const Function* function) { return !MatchArguments(*function, assumed_types); });
  if (kept.size() == 1) candidates = kept;
}

// Leaves no candidate if nothing matches, and several if the call is ambiguous.
void SelectCandidates(Candidates& candidates, std::span<const Oid> types) {
  if (const Function* exact = FindExactMatch(candidates, types)) {
    candidates = {exact};
    return;
  }
  std::erase_if(candidates, [&](const Function* function) { return !MatchArguments(*function, types); });
  KeepBest(candidates, types, [](Oid declared, Oid actual) { return declared == actual; });
  KeepBest(candidates, types, [](Oid declared, Oid actual) {
    return declared == actual ||
           (IsPreferredType(declared) && GetTypeCategory(declared) == GetTypeCategory(actual));
  });
  if (candidates.size() > 1) NarrowByUnknownCategories(candidates, types);
  if (candidates.size() > 1) NarrowByKnownType(candidates, types);
}

// An overload for the type of an extension counts only if an argument has such a type, which shows that the
// extension is installed.
Candidates FindCandidates(std::string_view name, std::span<const Oid> types) {
  Candidates candidates = FindFunctions(name);
  const bool has_extension_type = std::ranges::any_of(types, IsExtensionType);
  std::erase_if(candidates, [&, argument_count = types.size()](const Function* function) {
    if (!has_extension_type && std::ranges::any_of(function->argument_types, IsExtensionType)) return true;
    return function->is_variadic ? function->argument_count > argument_count
                                 : function->argument_count != argument_count;
  });
  return candidates;
}

[[noreturn]] void ThrowUnresolved(bool is_ambiguous, std::string message) {
  throw Error(is_ambiguous ? sqlstate::kAmbiguousFunction : sqlstate::kUndefinedFunction, std::move(message))
      .WithHint(is_ambiguous
                    ? "Several overloads match. Add explicit casts to choose one."
                    : "No overload has this name and these argument types. Explicit casts may help.");
}

// Stores in `conflict` the first type of another category than the result's, if there is one.
Oid SelectCommonType(std::span<const Oid> types, Oid& conflict) {
  Oid common = oid::kUnknown;
  for (const Oid type : types) {
    if (type == oid::kUnknown || type == common) continue;
    // A whole row and a row variable have type record, where PostgreSQL gives them a composite type.
    if (IsRowType(type) && IsRowType(common)) {
      if (common == oid::kRecord) common = type;
      continue;
    }
    if (common != oid::kUnknown && GetTypeCategory(type) != GetTypeCategory(common)) {
      conflict = type;
      break;
    }
    if (common == oid::kUnknown || (!IsPreferredType(common) && IsImplicitlyCastable(common, type) &&
                                    !IsImplicitlyCastable(type, common))) {
      common = type;
    }
  }
  return common == oid::kUnknown ? oid::kText : common;
}

}  // namespace

Oid SubstitutePolymorphicType(Oid type, std::span<const Oid> declared_types,
                              std::span<const Oid> argument_types) {
  if (!IsPolymorphicType(type)) return type;
  const RoutineSignature signature{.argument_types = declared_types};
  return Substitute(type,
                    MatchArguments({.routine = &signature}, argument_types).value_or(PolymorphicTypes()));
}

ResolvedFunction ResolveFunction(std::string_view name, std::span<const Oid> argument_types,
                                 TypeContext* context, std::span<const Function* const> routines,
                                 bool includes_builtins, size_t preceding_count) {
  if (argument_types.size() > kMaxArgumentCount) {
    ThrowError(sqlstate::kTooManyArguments, "cannot pass more than {} arguments to a function",
               kMaxArgumentCount);
  }
  Candidates candidates = includes_builtins ? FindCandidates(name, argument_types) : Candidates();
  for (size_t index = 0; index < routines.size(); ++index) {
    const Function* equal = FindExactMatch(candidates, routines[index]->routine->argument_types);
    if (equal == nullptr) {
      candidates.push_back(routines[index]);
    } else if (equal->routine == nullptr && index < preceding_count) {
      *std::ranges::find(candidates, equal) = routines[index];
    }
  }
  SelectCandidates(candidates, argument_types);
  if (candidates.size() == 1) return Instantiate(*candidates[0], argument_types);
  if (candidates.empty()) RejectUnsupportedFunction(name);
  std::string names;
  for (const Oid type : argument_types) names += (names.empty() ? "" : ", ") + FormatTypeName(type, context);
  ThrowUnresolved(!candidates.empty(), fmt::format("function {}({}) {}", name, names,
                                                   candidates.empty() ? "does not exist" : "is not unique"));
}

ResolvedFunction ResolveOperator(std::string_view name, Oid left, Oid right, TypeContext* context,
                                 std::span<const Function> extension_operators) {
  const Oid operands[] = {left, right};
  const std::span<const Oid> types = std::span(operands).subspan(left == oid::kInvalid ? 1 : 0);
  Candidates candidates = FindCandidates(name, types);
  for (const Function& function : extension_operators) {
    if (function.name == name && function.argument_count == types.size()) candidates.push_back(&function);
  }
  if (types.size() == 2 && (left == oid::kUnknown) != (right == oid::kUnknown)) {
    const Oid known_type = left == oid::kUnknown ? right : left;
    if (const Function* exact = FindExactMatch(candidates, std::array{known_type, known_type}))
      return Instantiate(*exact, types);
  }
  SelectCandidates(candidates, types);
  if (candidates.size() == 1) return Instantiate(*candidates[0], types);
  if (candidates.empty()) RejectUnsupportedOperator(name, left, right);
  ThrowUnresolved(!candidates.empty(),
                  fmt::format("operator {}: {}{} {}", candidates.empty() ? "does not exist" : "is not unique",
                              types.size() == 2 ? FormatTypeName(left, context) + " " : "", name,
                              FormatTypeName(right, context)));
}

Oid FindCommonType(std::span<const Oid> types) {
  Oid conflict = oid::kInvalid;
  const Oid common = SelectCommonType(types, conflict);
  const auto is_castable = [common](Oid type) { return IsImplicitlyCastable(type, common); };
  return conflict == oid::kInvalid && std::all_of(types.begin(), types.end(), is_castable) ? common
                                                                                           : oid::kInvalid;
}

Type ResolveCommonType(std::span<const Type> types, std::string_view construct, TypeContext* context) {
  std::vector<Oid> oids;
  for (const Type type : types) oids.push_back(type.oid);
  Oid conflict = oid::kInvalid;
  const Oid common = SelectCommonType(oids, conflict);
  if (conflict != oid::kInvalid) {
    ThrowError(sqlstate::kDatatypeMismatch, "{} types {} and {} cannot be matched", construct,
               FormatTypeName(common, context), FormatTypeName(conflict, context));
  }
  for (const Oid type : oids) {
    if (IsImplicitlyCastable(type, common)) continue;
    ThrowError(sqlstate::kCannotCoerce, "{} could not convert type {} to {}", construct,
               FormatTypeName(type, context), FormatTypeName(common, context));
  }
  const bool is_uniform =
      !types.empty() && std::all_of(types.begin(), types.end(), [&](Type type) { return type == types[0]; });
  return is_uniform && types[0].oid == common ? types[0] : Type(common);
}

}  // namespace tusker::sql
