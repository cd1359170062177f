#pragma once

#include <cstdint>

namespace tusker::sql {

// The rules by which an expression is bound, and the routines that it calls at any depth. Earlier ones
// reproduce the index entries and generated values of earlier releases. Each includes the differences of
// those before it. The values are stored.
enum class BindingRules : uint8_t {
  kCurrent,
  kAsciiNames,      // 0.2.0: every name has the collation "C", but no array of names.
  kWideningNullIf,  // c96bea4: NULLIF widens its first argument.
  // ce991b7: parameters, variables and their fields have the default collation.
  kNoRoutineCollations,
};

}  // namespace tusker::sql
