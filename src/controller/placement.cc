#include "controller/placement.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "common/checksum.h"
#include "storage_protocol/disk_thresholds.h"

namespace tusker::controller {
namespace {

// A node counts as used up by 4,096 idle volumes, by a full disk, or by four on-sales of 64 units.
constexpr int64_t kFullNodeWeight = 4096 * kIdleCopyWeight;
constexpr int64_t kUnitWeight = kFullNodeWeight / 256;
constexpr int64_t kScatterWeight = 2 * kIdleCopyWeight;
// More than the differences that scattering leaves.
constexpr int64_t kMinImbalance = 3 * kScatterWeight;
constexpr int64_t kMinImbalancePercent = 10;
// A node with less free disk gives copies away, to nodes that keep the larger share.
constexpr int64_t kLowFreePercent = 10;
constexpr int64_t kAmpleFreePercent = 20;

bool HasFreeDisk(const Candidate& node, int64_t percent, int64_t added_bytes = 0) {
  return node.disk_total_bytes == 0 ||
         node.disk_free_bytes - added_bytes >= node.disk_total_bytes / 100 * percent;
}

void SortByPreference(std::vector<Candidate>& candidates) {
  std::erase_if(candidates, [](const Candidate& candidate) { return candidate.node.is_draining; });
  std::stable_sort(candidates.begin(), candidates.end(), [](const Candidate& left, const Candidate& right) {
    return std::tuple(!left.is_up, !HasFreeDisk(left, kLowFreePercent), left.load) <
           std::tuple(!right.is_up, !HasFreeDisk(right, kLowFreePercent), right.load);
  });
}

size_t CountZoneMembers(const std::vector<storage::Member>& members, const std::string& zone) {
  return std::ranges::count(members, GetZoneKey(zone),
                            [](const storage::Member& member) { return GetZoneKey(member.zone); });
}

storage::Member MakeMember(const NodeRecord& node) { return {node.name, node.address, node.zone}; }

template <typename GetReserved>
int64_t FindPeakSum(const std::vector<const control::Assignment*>& assignments, int64_t now_us,
                    GetReserved get_reserved) {
  // The sum rises only when a reservation begins.
  std::vector<int64_t> times_us = {now_us};
  for (const control::Assignment* assignment : assignments) {
    for (const control::Schedule& schedule : assignment->schedules) {
      times_us.push_back(std::max(now_us, control::GetReservationTimeUs(*assignment, schedule)));
    }
  }
  int64_t peak_sum = 0;
  for (const int64_t time_us : times_us) {
    int64_t sum = 0;
    for (const control::Assignment* assignment : assignments) sum += get_reserved(*assignment, time_us);
    peak_sum = std::max(peak_sum, sum);
  }
  return peak_sum;
}

}  // namespace

bool CanTakeSlices(const Candidate& node, const std::vector<Candidate>& storage_nodes) {
  const auto is_usable = [](const Candidate& each) { return each.is_up && !each.node.is_draining; };
  if (!is_usable(node)) return false;
  if (HasFreeDisk(node, kLowFreePercent)) return true;
  const size_t preferred_count = std::ranges::count_if(storage_nodes, [&](const Candidate& other) {
    return is_usable(other) && HasFreeDisk(other, kLowFreePercent) &&
           GetZoneKey(other.node.zone) == GetZoneKey(node.node.zone);
  });
  return preferred_count < kMinSliceNodesPerZone &&
         std::cmp_greater_equal(node.disk_free_bytes,
                                storage::kNewSliceFloor.ComputeBytes(node.disk_total_bytes));
}

int64_t GetCopyWeight(const VolumeDemand& demand, const Candidate& node, int64_t copy_count) {
  const double disk_share =
      static_cast<double>(demand.GetMemberBytes()) /
      static_cast<double>(node.disk_total_bytes != 0 ? node.disk_total_bytes : 1024 * kGiB);
  return copy_count * kIdleCopyWeight + (demand.units - copy_count) * kUnitWeight +
         static_cast<int64_t>(disk_share * kFullNodeWeight);
}

void AddCopies(Candidate& node, const VolumeDemand& demand, int count) {
  node.load += count * GetCopyWeight(demand, node);
  node.disk_free_bytes -= count * demand.GetMemberBytes();
}

std::vector<Candidate> ScatterLoads(std::vector<Candidate> storage_nodes, storage::VolumeId volume_id) {
  for (Candidate& candidate : storage_nodes)
    candidate.load +=
        static_cast<int64_t>(HashInteger(volume_id ^ HashBytes(candidate.node.name)) % kScatterWeight);
  return storage_nodes;
}

bool IsMoveWorthwhile(const VolumeDemand& demand, const Candidate& source, const Candidate& destination) {
  const bool is_ample = HasFreeDisk(destination, kAmpleFreePercent, demand.GetMemberBytes());
  if (!HasFreeDisk(source, kLowFreePercent)) return is_ample;
  // Nodes that are all between the two thresholds still balance their load.
  if (!is_ample && (HasFreeDisk(source, kAmpleFreePercent) ||
                    !HasFreeDisk(destination, kLowFreePercent, demand.GetMemberBytes()))) {
    return false;
  }
  const int64_t imbalance = source.load - destination.load;
  return imbalance >= std::max(kMinImbalance, source.load * kMinImbalancePercent / 100) &&
         imbalance >= GetCopyWeight(demand, source) + GetCopyWeight(demand, destination);
}

std::string GetZoneKey(const std::string& zone) {
  return absl::AsciiStrToLower(absl::StripAsciiWhitespace(zone));
}

bool IsZoneOverfull(const std::vector<storage::Member>& members, const std::string& zone) {
  return CountZoneMembers(members, zone) > kCopiesPerZone;
}

absl::StatusOr<std::vector<storage::Member>> ChooseMembers(std::vector<Candidate> storage_nodes) {
  SortByPreference(storage_nodes);
  std::map<std::string, std::vector<storage::Member>> zones;
  std::vector<storage::Member> members;
  for (const Candidate& candidate : storage_nodes) {
    std::vector<storage::Member>& zone = zones[GetZoneKey(candidate.node.zone)];
    zone.push_back(MakeMember(candidate.node));
    if (zone.size() == kCopiesPerZone) members.insert(members.end(), zone.begin(), zone.end());
    if (members.size() == kZoneCount * kCopiesPerZone) return members;
  }
  return absl::FailedPreconditionError(
      fmt::format("a volume needs {} storage nodes in each of {} zones, and only {} zones have that many",
                  kCopiesPerZone, kZoneCount, members.size() / kCopiesPerZone));
}

std::optional<storage::Member> ChooseReplacement(std::vector<Candidate> storage_nodes,
                                                 const std::vector<storage::Member>& members, size_t index) {
  SortByPreference(storage_nodes);
  std::erase_if(storage_nodes, [&](const Candidate& candidate) {
    return !candidate.is_up || FindMember(members, candidate.node.name) != nullptr;
  });
  if (IsZoneOverfull(members, members[index].zone)) {
    for (const Candidate& candidate : storage_nodes) {
      if (CountZoneMembers(members, candidate.node.zone) < kCopiesPerZone) return MakeMember(candidate.node);
    }
  }
  for (const Candidate& candidate : storage_nodes) {
    if (GetZoneKey(candidate.node.zone) == GetZoneKey(members[index].zone)) return MakeMember(candidate.node);
  }
  return std::nullopt;
}

absl::StatusOr<std::vector<storage::Member>> ReplaceDownMembers(std::vector<Candidate> storage_nodes,
                                                                const std::vector<storage::Member>& members) {
  std::vector<storage::Member> result;
  std::map<std::string, size_t> zone_counts;
  const auto add_member = [&](const Candidate& candidate) {
    if (!candidate.is_up || result.size() == members.size() ||
        FindMember(result, candidate.node.name) != nullptr) {
      return;
    }
    if (++zone_counts[GetZoneKey(candidate.node.zone)] <= kCopiesPerZone)
      result.push_back(MakeMember(candidate.node));
  };
  for (const Candidate& candidate : storage_nodes) {
    if (FindMember(members, candidate.node.name) != nullptr) add_member(candidate);
  }
  SortByPreference(storage_nodes);
  std::stable_partition(storage_nodes.begin(), storage_nodes.end(), [&](const Candidate& candidate) {
    return CountZoneMembers(members, candidate.node.zone) > 0;
  });
  for (const Candidate& candidate : storage_nodes) add_member(candidate);
  if (result.size() == members.size()) return result;
  return absl::FailedPreconditionError(fmt::format(
      "a volume needs {} storage nodes that are up, with at most {} in one zone, and there are {}; "
      "add nodes first",
      members.size(), kCopiesPerZone, result.size()));
}

int GetPeakReservedUnits(const std::vector<const control::Assignment*>& assignments, int64_t now_us) {
  return static_cast<int>(
      FindPeakSum(assignments, now_us, [](const control::Assignment& assignment, int64_t time_us) {
        return control::GetReservedUnits(assignment, time_us, time_us) - 1;
      }));
}

int64_t GetPeakScheduledBytes(const std::vector<const control::Assignment*>& assignments, int64_t now_us) {
  return FindPeakSum(assignments, now_us, [](const control::Assignment& assignment, int64_t time_us) {
    const int units = control::GetScheduledUnits(assignment, time_us, time_us);
    return units == 0 ? 0
                      : UnitScale{assignment.pool_bytes_per_unit}.GetMemoryCapBytes(units) -
                            control::kInitialMemoryBytes;
  });
}

}  // namespace tusker::controller
