#pragma once

#include "controller/incremental_sum.h"
#include "controller/node_registry.h"
#include "controller/placement.h"

namespace tusker::controller {

// What each volume demands, and what that adds up to on each storage node. No function parks.
class StorageLoads {
 public:
  enum class Basis : uint8_t {
    kLasting,  // Bytes, minimum sizes and schedules. A burst ends before a copy could move.
    kCurrent,  // Also the units that are granted now.
  };

  StorageLoads(io::Clock& clock, StateStore& store, NodeRegistry& nodes)
      : clock_(clock), store_(store), nodes_(nodes), sum_(store) {}

  // Replaces the sizes of the last inventory.
  void SetStoredBytes(std::map<control::DatabaseId, int64_t> stored_bytes);
  void SetSlicedIds(std::set<control::DatabaseId> ids);
  VolumeDemand GetDemand(const DatabaseRecord& record, Basis basis) const;
  // A volume whose membership is changing counts on its next members.
  std::vector<Candidate> ListCandidates(Basis basis = Basis::kCurrent) const;
  // Counts placements that are not stored yet, so that concurrent ones spread out.
  void AddPendingCopies(const std::string& node_name, int count) { pending_counts_[node_name] += count; }

 private:
  struct VolumeTerm {
    VolumeDemand current_demand;
    int lasting_units = 1;
    std::vector<std::string> member_names;
    std::vector<std::string> next_member_names;
  };
  struct NodeTotal {
    int64_t copy_count = 0;
    int64_t stored_bytes = 0;
    int64_t incoming_bytes = 0;  // Of membership changes, less the bytes that they take away.
    int current_units = 0;
    int lasting_units = 0;
  };

  void UpdateTotals() const;

  io::Clock& clock_;
  StateStore& store_;
  NodeRegistry& nodes_;
  std::map<control::DatabaseId, int64_t> stored_bytes_;
  std::set<control::DatabaseId> sliced_ids_;
  std::map<std::string, int> pending_counts_;
  mutable IncrementalSum<VolumeTerm> sum_;
  mutable absl::flat_hash_map<std::string, NodeTotal> totals_;
};

}  // namespace tusker::controller
