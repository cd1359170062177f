// Plays the controller's SliceManager for volume kVolumeId, with the same planner.
#pragma once

#include <map>
#include <set>

#include "storage_protocol/slice_planner.h"
#include "tests/simulation/cluster.h"

namespace tusker::simulation {

// It runs on a fiber of the administrator, and is never destroyed.
class SliceController {
 public:
  // The slices go to the nodes `node_names`, or to all nodes if that is empty.
  SliceController(Cluster& cluster, size_t slice_count, std::string node_names = "");

  // It requests no map after this many more have committed. Initially zero.
  void AllowChanges(int change_count = INT_MAX) { allowed_change_count_ = change_count; }
  void SetNodeNames(std::string node_names) { node_names_ = std::move(node_names); }
  void SetMustLeave(char name, bool must_leave);

  const storage::SliceStatus& GetStatus() const { return status_; }
  bool HasAllowedChanges() const { return allowed_change_count_ > 0; }
  // True if each of the node's copies has a checkpoint at or after the commit point of the node's last start.
  bool AreCopiesRebuilt(const Node& node) const;
  // The slices serve, no change is due, and every copy is rebuilt.
  bool IsSettled() const;

 private:
  struct Boot {
    int boot_count = 0;
    page::Lsn commit_point = 0;
  };

  void RunRound(rpc::ChannelPool& channels);
  std::vector<storage::SliceCandidate> ListCandidates() const;

  Cluster& cluster_;
  const size_t slice_count_;
  std::string node_names_;
  std::set<char> leaving_names_;
  int allowed_change_count_ = 0;
  storage::SliceStatus status_;
  page::Lsn max_commit_point_ = 0;
  std::map<char, Boot> boots_;  // As they were before `status_` was requested.
};

}  // namespace tusker::simulation
