#pragma once

#include "control/state_marker.h"
#include "io/disk.h"
#include "io/sync.h"

namespace tusker::agent {

// The agent's copy of the control::StateMarker. Belongs to one loop.
class StateMarkerFile {
 public:
  StateMarkerFile(io::Disk& disk, std::string path) : disk_(disk), path_(std::move(path)) {}

  // Parks.
  absl::StatusOr<control::StateMarker> ExchangeMarker(const control::ExchangeStateMarker& request);

 private:
  io::Disk& disk_;
  const std::string path_;
  io::FiberMutex mutex_;
};

}  // namespace tusker::agent
