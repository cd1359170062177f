#pragma once

#include <optional>

#include "sql/functions/function.h"

namespace tusker::sql {

// Each context allows the casts of those before it.
enum class CastContext : uint8_t { kImplicit, kAssignment, kExplicit };

// Up to two strict scalar functions, applied in order. Each takes one argument, and is called with the source
// of its step in argument_types and the target, with its typmod, in result_type. If both are null, the value
// is unchanged, as from int4 to int8 or from varchar to text.
struct Cast {
  const Function* conversion = nullptr;
  const Function* typmod_coercion = nullptr;
};

// Empty if `context` does not allow the cast. From unknown, every cast is allowed and parses the text.
std::optional<Cast> FindCast(Type source, Type target, CastContext context);

// Finds and applies a cast. `value` may be NULL. Throws 42846 if there is no cast.
Value CastValue(Value value, Type source, Type target, CastContext cast_context, FunctionContext& context,
                memory::Arena& arena);

// FindCast ignores Type::domain. This function returns its argument if it satisfies the domain of the result.
const Function& GetDomainCheck();

// Replacements for Cast::conversion, which the binder puts into a cast's node.
// From date to timestamp[tz], for a comparison: a date beyond their range follows every finite timestamp.
const Function& GetSaturatingDateConversion();
// From intervals to strings, for an index or a generated column: it ignores the setting IntervalStyle.
const Function& GetImmutableIntervalConversion();

}  // namespace tusker::sql
