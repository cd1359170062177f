// Chooses storage nodes and hosts. Pure functions of their arguments.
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
  int64_t load = 0;  // Volumes on a storage node; databases and granted units on a host.
};

// Two nodes from each of three zones, preferring those that are up and then the least loaded.
absl::StatusOr<std::vector<storage::Member>> ChooseMembers(std::vector<Candidate> storage_nodes);

// The least loaded node that is up, in the zone of `members[index]`, and not a member.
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
