#pragma once

#include <set>

#include "controller/fleet.h"
#include "volume/options.h"

namespace tusker::controller {

// Moves the copies of volumes off storage nodes that are draining or have long been down. The volume's writer
// does the change; the controller stores the goal, repeats the request, and records the result. A volume that
// is dropped or has lost its write quorum has no writer, so the controller opens it itself.
class Membership {
 public:
  Membership(const io::Environment& environment, StateStore& store, NodeRegistry& nodes, Fleet& fleet,
             std::string cluster_key, int64_t replace_delay_ns)
      : environment_(environment),
        store_(store),
        nodes_(nodes),
        fleet_(fleet),
        cluster_key_(std::move(cluster_key)),
        replace_delay_ns_(replace_delay_ns) {}

  // Both are called periodically. The first parks, and the second starts a fiber for each volume.
  void ReplaceMembers();
  void ChangeVolumesWithoutWriters();

  // Has a dropped volume opened, so that its restarted and wiped members become trusted again.
  void RequestRepair(control::DatabaseId id) { repair_ids_.insert(id); }

  // Stores the goal of replacing the three members that are down. The operator has confirmed that they are
  // destroyed.
  absl::Status StartRebuild(const std::string& name, const Receipt& receipt);

  // What a rebuild is doing or waits for.
  std::string DescribeRebuild(control::DatabaseId id) const;

  // A dropped volume stays open while its slice map needs a change.
  void SetSlicesChanging(control::DatabaseId id, bool is_changing);

  bool MustLeave(const std::string& node_name) const;

 private:
  // `members` with one replaced that must leave and is not in `kept_members`, or nothing if none must or can.
  std::optional<std::vector<storage::Member>> PlanReplacement(
      const std::vector<storage::Member>& members, const std::vector<storage::Member>& kept_members) const;
  absl::Status AdvanceChange(control::DatabaseId id);
  bool IsCommitted(control::DatabaseId id, const std::vector<storage::Member>& members);
  bool AreCopiesTrusted(control::DatabaseId id, const std::vector<storage::Member>& members);
  bool MustOpenVolume(const DatabaseRecord& record) const;
  absl::Status ChangeWithoutWriter(control::DatabaseId id);
  absl::Status OpenUntilSettled(const volume::QuorumVolumeOptions& options,
                                const std::vector<storage::Member>& next_members);

  const io::Environment environment_;
  StateStore& store_;
  NodeRegistry& nodes_;
  Fleet& fleet_;
  const std::string cluster_key_;
  const int64_t replace_delay_ns_;
  std::map<control::DatabaseId, std::string> rebuild_statuses_;
  std::set<control::DatabaseId> repair_ids_;
  std::set<control::DatabaseId> slice_change_ids_;
  std::map<control::DatabaseId, bool> open_volumes_;  // True for a fence or rebuild.
  std::map<control::DatabaseId, int64_t> attempt_times_ns_;
};

}  // namespace tusker::controller
