// Enumerations that the syntax tree and the bound tree share.
#pragma once

#include <cstdint>

namespace tusker::sql {

enum class JoinKind : uint8_t { kInner, kLeft, kRight, kFull };
enum class SetOperator : uint8_t { kUnion, kIntersect, kExcept };
enum class Materialization : uint8_t { kDefault, kAlways, kNever };

// In both, a later value overrides an earlier one when two clauses cover the same table.
enum class RowLockStrength : uint8_t { kNone, kKeyShare, kShare, kNoKeyUpdate, kUpdate };
enum class RowLockWait : uint8_t { kWait, kSkipLocked, kNoWait };

enum class FrameMode : uint8_t { kRange, kRows, kGroups };
enum class FrameEdgeKind : uint8_t {
  kUnboundedPreceding,
  kPreceding,
  kCurrentRow,
  kFollowing,
  kUnboundedFollowing,
};
enum class FrameExclusion : uint8_t { kNone, kCurrentRow, kGroup, kTies };

}  // namespace tusker::sql
