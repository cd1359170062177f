// A storage node: journals redo for many volumes, builds their pages, and repairs itself from its peers.
#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <string>

#include "io/environment.h"
#include "storage/options.h"
#include "storage_protocol/admin.h"

namespace tusker::storage {

// `environment.loop` becomes the log thread, on which every call must run. The node starts its other threads
// itself.
class StorageNode {
 public:
  // Recovers the data directory, or initializes it, and starts listening. Call it on a fiber.
  static absl::StatusOr<std::unique_ptr<StorageNode>> Start(const io::Environment& environment,
                                                            StorageNodeOptions options);
  // Requires Stop, unless the loop will never run again.
  virtual ~StorageNode() = default;

  // Closes every connection and parks until the node's fibers have ended. It saves nothing: what a restart
  // needs was durable before it was acknowledged.
  virtual void Stop() = 0;

  virtual std::string GetAddress() const = 0;
  virtual NodeStatus GetStatus(const NodeStatusRequest& request) const = 0;
};

}  // namespace tusker::storage
