// Chooses storage nodes, and sums the reservations of a host. Pure functions of their arguments.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "controller/records.h"

namespace tusker::controller {

inline constexpr size_t kZoneCount = 3;
inline constexpr size_t kCopiesPerZone = 2;

struct Candidate {
  NodeRecord node;
  bool is_up = false;
  int64_t load = 0;  // The sum of GetCopyWeight over its volumes.
  int64_t disk_free_bytes = 0;
  int64_t disk_total_bytes = 0;  // Zero if it is not known.
};

struct VolumeDemand {
  int64_t stored_bytes = 0;
  int units = 1;  // Its database's size stands for the log and page reads that it causes.
  bool is_sliced = false;

  // The pages of a sliced volume are not on its members.
  int64_t GetMemberBytes() const { return is_sliced ? 0 : stored_bytes; }
};

inline constexpr int64_t kIdleCopyWeight = 1000;

// With two nodes in a zone, each would still hold every page.
inline constexpr size_t kMinSliceNodesPerZone = kCopiesPerZone + 1;

// True if the node is up, is not draining, and has free disk. One that is low on space, but above
// kNewSliceFloor, qualifies only if its zone has too few others among `storage_nodes`.
bool CanTakeSlices(const Candidate& node, const std::vector<Candidate>& storage_nodes);

// How much of the node a copy of the volume takes, or `copy_count` copies whose demands add up to `demand`.
int64_t GetCopyWeight(const VolumeDemand& demand, const Candidate& node, int64_t copy_count = 1);
// Adds a copy's weight and bytes to the node, or removes them if `count` is -1.
void AddCopies(Candidate& node, const VolumeDemand& demand, int count);

// Adds a little to each load, differently for each volume. Nodes of about equal load are then combined at
// random, so a failed node's volumes are rebuilt from many peers, and two busy volumes rarely share a quorum.
std::vector<Candidate> ScatterLoads(std::vector<Candidate> storage_nodes, storage::VolumeId volume_id);

// True if moving the copy frees a disk that is nearly full, or evens out loads that differ enough to be worth
// the copying. Moving it back is then not worthwhile.
bool IsMoveWorthwhile(const VolumeDemand& demand, const Candidate& source, const Candidate& destination);

// Equal for all spellings of a zone, which an earlier release registered as they were typed.
std::string GetZoneKey(const std::string& zone);
// True if `members` have more than two copies in that zone.
bool IsZoneOverfull(const std::vector<storage::Member>& members, const std::string& zone);

// Two nodes from each of three zones, preferring those that are up, then those with free disk, and then the
// least loaded.
absl::StatusOr<std::vector<storage::Member>> ChooseMembers(std::vector<Candidate> storage_nodes);

// The preferred node that is up, in the zone of `members[index]`, and not a member. If that zone is overfull,
// a node of a zone with fewer than two members comes first.
std::optional<storage::Member> ChooseReplacement(std::vector<Candidate> storage_nodes,
                                                 const std::vector<storage::Member>& members, size_t index);

// Replaces every member that is down: within its zone if possible, and otherwise from a zone with fewer than
// two members.
absl::StatusOr<std::vector<storage::Member>> ReplaceDownMembers(std::vector<Candidate> storage_nodes,
                                                                const std::vector<storage::Member>& members);

// The most units, above the first of each database, that the assignments reserve together from `now_us` on.
int GetPeakReservedUnits(const std::vector<const control::Assignment*>& assignments, int64_t now_us);
// The most memory, above the initial grant of each database, that their schedules reserve together.
int64_t GetPeakScheduledBytes(const std::vector<const control::Assignment*>& assignments, int64_t now_us);

}  // namespace tusker::controller
