#include "storage_protocol/slice_planner.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "common/checksum.h"
#include "storage_protocol/slice_rules.h"

namespace tusker::storage {
namespace {

class Planner {
 public:
  Planner(VolumeId volume_id, SliceMap map, const std::vector<SliceCandidate>& candidates)
      : volume_id_(volume_id), map_(std::move(map)) {
    for (const SliceCandidate& candidate : candidates) nodes_.emplace(candidate.node.name, candidate);
    for (const Member& node : map_.nodes)
      nodes_.emplace(node.name, SliceCandidate{.node = node, .must_leave = true});
  }

  absl::Status AddSlice(const std::vector<std::string>& zones) {
    map_.slices.emplace_back();
    for (const std::string& zone : zones) {
      const std::optional<std::string> name = ChooseNode(map_.slices.size() - 1, zone);
      if (!name.has_value())
        return absl::FailedPreconditionError(
            fmt::format("zone \"{}\" has too few nodes that can take a slice", zone));
      map_.slices.back().member_names.push_back(*name);
      ++copy_counts_[*name];
    }
    return absl::OkStatus();
  }

  void CompleteMoves(const SliceStatus& status) {
    bool are_members_complete = true;
    for (uint32_t index = 0; index < map_.slices.size(); ++index) {
      SlicePlacement& slice = map_.slices[index];
      if (CanRemoveLeavingCopies(status, index)) slice.leaving_names.clear();
      std::erase_if(slice.moves, [&](const SliceMove& move) {
        const SliceCandidate& destination = nodes_.at(move.destination_name);
        if (destination.must_leave) return true;
        if (!IsCopyComplete(status, move.destination_name, index)) return !destination.can_take_copies;
        *std::ranges::find(slice.member_names, move.source_name) = move.destination_name;
        slice.leaving_names.push_back(move.source_name);
        return true;
      });
      for (const std::string& name : slice.member_names) {
        ++copy_counts_[name];
        if (FindCopyReport(status, name, index).checkpoint_lsn == 0) are_members_complete = false;
      }
      for (const SliceMove& move : slice.moves) CountMove(move);
    }
    map_.is_serving = map_.is_serving || are_members_complete;
  }

  // With `evens_out`, also from nodes that have at least two copies more than another of their zone.
  void StartMoves(const std::vector<std::string>& zones, bool evens_out) {
    for (uint32_t index = 0; index < map_.slices.size(); ++index) {
      SlicePlacement& slice = map_.slices[index];
      for (const std::string& name : slice.member_names) {
        if (std::ranges::count(slice.moves, name, &SliceMove::source_name) > 0) continue;
        const SliceCandidate& source = nodes_.at(name);
        const std::optional<std::string> destination = ChooseNode(index, ChooseZone(slice, source, zones));
        if (destination.has_value() &&
            (source.must_leave || (evens_out && copy_counts_[name] >= copy_counts_[*destination] + 2)))
          CountMove(slice.moves.emplace_back(SliceMove{name, *destination}));
      }
    }
  }

  SliceMap FinishMap() {
    map_.nodes.clear();
    for (const auto& entry : nodes_) {
      if (std::ranges::any_of(map_.slices, [&](const auto& slice) { return slice.HasHolder(entry.first); }))
        map_.nodes.push_back(entry.second.node);
    }
    return std::move(map_);
  }

 private:
  void CountMove(const SliceMove& move) {
    --copy_counts_[move.source_name];
    ++copy_counts_[move.destination_name];
  }

  // A copy stays in its zone, unless it must leave its node and the volume's log has left that zone.
  std::string ChooseZone(const SlicePlacement& slice, const SliceCandidate& source,
                         std::vector<std::string> free_zones) const {
    if (!source.must_leave || std::ranges::count(free_zones, source.node.zone) > 0) return source.node.zone;
    for (const std::string& name : slice.member_names) {
      const auto move = std::ranges::find(slice.moves, name, &SliceMove::source_name);
      const std::string& zone =
          nodes_.at(move != slice.moves.end() ? move->destination_name : name).node.zone;
      if (const auto position = std::ranges::find(free_zones, zone); position != free_zones.end())
        free_zones.erase(position);
    }
    return free_zones.empty() ? source.node.zone : free_zones.front();
  }

  // Ties are broken differently for each slice, so that a lost node's slices have many different peers.
  std::optional<std::string> ChooseNode(size_t slice_index, const std::string& zone) {
    std::optional<std::string> best_name;
    std::pair<int, uint64_t> best_rank;
    for (const auto& [name, candidate] : nodes_) {
      if (!candidate.can_take_copies || candidate.must_leave || candidate.node.zone != zone ||
          map_.slices[slice_index].HasHolder(name))
        continue;
      const std::pair rank(copy_counts_[name],
                           HashInteger(HashBytes(name) ^ HashInteger(volume_id_ + slice_index)));
      if (best_name.has_value() && rank >= best_rank) continue;
      best_name = name;
      best_rank = rank;
    }
    return best_name;
  }

  const VolumeId volume_id_;
  SliceMap map_;
  std::map<std::string, SliceCandidate> nodes_;
  std::map<std::string, int> copy_counts_;  // Once the moves have ended.
};

}  // namespace

absl::StatusOr<SliceMap> PlanFirstSliceMap(VolumeId volume_id, size_t slice_count,
                                           const std::vector<std::string>& zones,
                                           const std::vector<SliceCandidate>& candidates) {
  Planner planner(volume_id, {}, candidates);
  for (size_t index = 0; index < slice_count; ++index) {
    if (absl::Status status = planner.AddSlice(zones); !status.ok()) return status;
  }
  return planner.FinishMap();
}

SliceMap PlanNextSliceMap(VolumeId volume_id, const SliceStatus& status,
                          const std::vector<SliceCandidate>& candidates,
                          const std::vector<std::string>& zones) {
  const auto is_settled = [](const SlicePlacement& slice) {
    return slice.moves.empty() && slice.leaving_names.empty();
  };
  Planner planner(volume_id, *status.map, candidates);
  planner.CompleteMoves(status);
  planner.StartMoves(zones, /*evens_out=*/false);
  if (status.map->is_serving && std::ranges::all_of(status.map->slices, is_settled))
    planner.StartMoves(zones, /*evens_out=*/true);
  return planner.FinishMap();
}

}  // namespace tusker::storage
