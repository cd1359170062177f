#pragma once

#include "volume/opening.h"

namespace tusker::volume {

// A forced opening can abandon commits that slices have checkpointed. Fails unless each slice keeps a
// checkpoint that the chosen log continues. Succeeds at once for any other opening. Parks.
absl::Status PrepareSliceRecovery(const io::Environment& environment, const QuorumVolumeOptions& options,
                                  const Opening& opening);

}  // namespace tusker::volume
