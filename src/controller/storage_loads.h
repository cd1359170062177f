#pragma once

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
      : clock_(clock), store_(store), nodes_(nodes) {}

  // Replaces the sizes of the last inventory.
  void SetStoredBytes(std::map<control::DatabaseId, int64_t> stored_bytes) {
    stored_bytes_ = std::move(stored_bytes);
  }
  void SetSlicedIds(std::set<control::DatabaseId> ids) { sliced_ids_ = std::move(ids); }
  VolumeDemand GetDemand(const DatabaseRecord& record, Basis basis) const;
  // A volume whose membership is changing counts on its next members.
  std::vector<Candidate> ListCandidates(Basis basis = Basis::kCurrent) const;
  // Counts placements that are not stored yet, so that concurrent ones spread out.
  void AddPendingCopies(const std::string& node_name, int count) { pending_counts_[node_name] += count; }

 private:
  io::Clock& clock_;
  StateStore& store_;
  NodeRegistry& nodes_;
  std::map<control::DatabaseId, int64_t> stored_bytes_;
  std::set<control::DatabaseId> sliced_ids_;
  std::map<std::string, int> pending_counts_;
};

}  // namespace tusker::controller
