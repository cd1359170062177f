#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "controller/membership.h"
#include "controller/storage_loads.h"
#include "service/metrics.h"
#include "storage_protocol/slice_planner.h"
#include "storage_protocol/slice_survey.h"

namespace tusker::controller {

struct SliceOptions {
  // A volume is sliced from this size on, and with zero never. Slices let a volume outgrow one disk, and
  // spread its reads and repairs over all storage nodes. They are off because slicing cannot be undone, and
  // has had little independent fault testing. Set it, to 8 GiB or more, only for a database that would not
  // fit one disk and that has an archive. See journal/storage-slices.md.
  int64_t min_volume_bytes = 0;
  int slice_count = storage::kMaxSliceCount;
};

// Slices large volumes, moves their slices off nodes that must leave, and deletes those of purged volumes. It
// stores nothing: each volume's log has its slice map, and the log members check every change of it.
class SliceManager {
 public:
  SliceManager(StateStore& store, NodeRegistry& nodes, StorageLoads& loads, Membership& membership,
               const SliceOptions& options)
      : store_(store), nodes_(nodes), loads_(loads), membership_(membership), options_(options) {}

  // Called periodically. Parks.
  void AdvanceVolumes();

  // Null unless the database is sliced.
  nlohmann::json DescribeSlices(control::DatabaseId id) const;
  // Why a database of the size for slicing is not sliced yet, or the empty string.
  std::string GetSlicingObstacle(control::DatabaseId id) const;
  void AddSamples(std::vector<service::Sample>& samples) const;
  std::set<std::string> ListHolderNames(control::DatabaseId id) const;
  // The databases with a slice on the node that is not known to be complete since the node's last start.
  int CountIncompleteDatabases(const std::string& node_name) const;
  // Fails while a slice map names the node.
  absl::Status CheckRemoval(const std::string& node_name) const;
  // Why the node's disk must not be erased yet, or the empty string. Parks.
  std::string FindErasureObstacle(const std::string& node_name);

 private:
  struct Progress {
    bool is_serving = false;
    size_t slice_count = 0;
    std::set<std::string> node_names;
    std::map<std::string, uint64_t> complete_boot_ids;  // Of the nodes whose copies are all complete.
    size_t min_copy_count = 0;      // Of any slice: its members that answer and are complete.
    size_t pending_copy_count = 0;  // Those that are being built, or that have yet to join or leave.
    uint64_t remaining_bytes = 0;
    double bytes_per_second = 0;
    uint64_t unreleased_log_bytes = 0;
    int64_t time_ns = 0;
  };

  std::set<control::DatabaseId> ListSlicedVolumes() const;
  void DeletePurgedSlices();
  // Returns null if every node supports slices.
  const NodeRecord* FindNodeWithoutSlices() const;
  std::vector<storage::SliceCandidate> ListCandidates() const;
  absl::Status AdvanceVolume(control::DatabaseId id, bool may_start,
                             const std::vector<storage::SliceCandidate>& candidates);
  std::optional<storage::SliceSurvey> SurveyVolume(const DatabaseRecord& record);
  void UpdateProgress(control::DatabaseId id, const storage::SliceStatus& status);

  StateStore& store_;
  NodeRegistry& nodes_;
  StorageLoads& loads_;
  Membership& membership_;
  const SliceOptions options_;
  std::map<control::DatabaseId, Progress> progress_;
  std::map<control::DatabaseId, std::string> slicing_obstacles_;  // Of the last round.
};

}  // namespace tusker::controller
