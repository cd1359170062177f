#include "storage_protocol/state_marker_file.h"

#include <mutex>

#include "common/log.h"
#include "io/state_record.h"

namespace tusker::storage {

absl::StatusOr<StateMarker> StateMarkerFile::ExchangeMarker(const ExchangeStateMarker& request) {
  // Calls must not pile up behind a disk that hangs.
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return absl::UnavailableError("the previous state marker is still being written");
  absl::StatusOr<StateMarker> stored = io::LoadState<StateMarker>(path_, disk_);
  if (absl::IsDataLoss(stored.status()))
    LogError("replacing the state marker: {}", GetStatusMessage(stored.status()));
  if (absl::IsNotFound(stored.status()) || absl::IsDataLoss(stored.status())) stored = StateMarker();
  if (!stored.ok() || !request.marker || request.marker->version_us < stored->version_us) return stored;
  TUSKER_RETURN_IF_ERROR(io::ReplaceFile(disk_, path_, io::EncodeState(*request.marker)));
  return *request.marker;
}

}  // namespace tusker::storage
