#pragma once

#include "io/disk.h"
#include "io/sync.h"
#include "storage_protocol/state_marker.h"

namespace tusker::storage {

// A node's copy of the StateMarker. Belongs to one loop.
class StateMarkerFile {
 public:
  StateMarkerFile(io::Disk& disk, const std::string& data_directory)
      : disk_(disk), path_(data_directory + "/state-marker") {}

  // Parks.
  absl::StatusOr<StateMarker> ExchangeMarker(const ExchangeStateMarker& request);

 private:
  io::Disk& disk_;
  const std::string path_;
  io::FiberMutex mutex_;
};

}  // namespace tusker::storage
