// Enumerations that the syntax tree and the stored catalog share.
#pragma once

#include <cstdint>

namespace tusker::sql {

// AS 'text', or one of the SQL standard's forms: RETURN and BEGIN ATOMIC.
enum class RoutineBodyForm : uint8_t { kString, kReturn, kAtomic };

// The values are those of pg_proc.proargmodes.
enum class ParameterMode : uint8_t { kIn = 'i', kOut = 'o', kInOut = 'b', kVariadic = 'v', kTable = 't' };

constexpr bool IsInputMode(ParameterMode mode) {
  return mode != ParameterMode::kOut && mode != ParameterMode::kTable;
}
constexpr bool IsOutputMode(ParameterMode mode) {
  return mode != ParameterMode::kIn && mode != ParameterMode::kVariadic;
}

// The bits of pg_trigger.tgtype.
namespace trigger_type {
inline constexpr uint8_t kRow = 1;
inline constexpr uint8_t kBefore = 2;
inline constexpr uint8_t kInsert = 4;
inline constexpr uint8_t kDelete = 8;
inline constexpr uint8_t kUpdate = 16;
inline constexpr uint8_t kTruncate = 32;
}  // namespace trigger_type

}  // namespace tusker::sql
