#pragma once

#include "archive/objects.h"
#include "controller/seeder.h"

namespace tusker::controller {

// Both find a committed LSN of `source` that covers every commit acknowledged before the call. They park.
absl::StatusOr<archive::Position> FindVolumeEnd(NodeRegistry& nodes, const DatabaseRecord& source);
// With `prefers_branch`, the plan is for a full copy only if it has a `branch_obstacle`.
absl::StatusOr<SeedPlan> PlanClone(const StateStore& store, NodeRegistry& nodes, const DatabaseRecord& source,
                                   bool prefers_branch);

// FindVolumeEnd without its wait. Fails with kFailedPrecondition if a writer must first commit the end of the
// log, and with kUnavailable if too few nodes answer.
absl::StatusOr<archive::Position> ReadVolumeEnd(NodeRegistry& nodes, const DatabaseRecord& source);

// The highest that any copy reports, or zero. Parks.
archive::Position ReadHighestCommitPoint(NodeRegistry& nodes, const DatabaseRecord& source);

// These park too. Returns nothing if too few copies answer to include the last opening that has committed.
std::optional<storage::EpochStart> ReadLastOpening(NodeRegistry& nodes, const DatabaseRecord& source);
// Whether a forced recovery cut the log before `position`. It is kUnknown if one was requested, and neither
// the record nor enough copies show its outcome.
enum class Abandonment : uint8_t { kNone, kUnknown, kCertain };
Abandonment FindAbandonment(NodeRegistry& nodes, const DatabaseRecord& source,
                            const archive::Position& position);
// The storage nodes of `source` that neither have been removed nor answer that they have no copy.
size_t CountPossibleCopies(const StateStore& store, NodeRegistry& nodes, const DatabaseRecord& source);

}  // namespace tusker::controller
