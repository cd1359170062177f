// Gives a rebuilt copy the controller's record of its database, also while no controller runs. Otherwise the
// rebuilds could leave a changed password or name on too few nodes to survive a restore of etcd. Log thread
// only.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "storage/copy/volume_copy.h"

namespace tusker::storage {

class CatalogFetcher {
 public:
  explicit CatalogFetcher(NodeContext& context) : context_(context) {}

  // Does nothing for a copy that has a record, or that is new. Never parks.
  void StartFetchIfNeeded(const std::shared_ptr<VolumeCopy>& volume_copy);

 private:
  using Batch = std::vector<std::weak_ptr<VolumeCopy>>;

  void RunFetches();
  // Returns the copies that need another attempt.
  Batch FetchEntries(const Batch& batch);

  NodeContext& context_;
  std::deque<std::weak_ptr<VolumeCopy>> pending_;
  bool is_running_ = false;  // One fiber serves all copies.
};

}  // namespace tusker::storage
