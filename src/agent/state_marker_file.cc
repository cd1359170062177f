#include "agent/state_marker_file.h"

#include <mutex>

#include "common/log.h"
#include "control/state_file.h"

namespace tusker::agent {

absl::StatusOr<control::StateMarker> StateMarkerFile::ExchangeMarker(
    const control::ExchangeStateMarker& request) {
  // Calls must not pile up behind a disk that hangs.
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return absl::UnavailableError("the previous state marker is still being written");
  absl::StatusOr<control::StateMarker> stored = control::LoadState<control::StateMarker>(path_, disk_);
  if (absl::IsDataLoss(stored.status()))
    LogError("replacing the state marker: {}", GetStatusMessage(stored.status()));
  if (absl::IsNotFound(stored.status()) || absl::IsDataLoss(stored.status())) stored = control::StateMarker();
  if (!stored.ok() || !request.marker || request.marker->version_us < stored->version_us) return stored;
  TUSKER_RETURN_IF_ERROR(io::ReplaceFile(disk_, path_, control::EncodeState(*request.marker)));
  return *request.marker;
}

}  // namespace tusker::agent
