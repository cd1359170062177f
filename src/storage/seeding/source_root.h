#pragma once

#include "storage/copy/volume_copy.h"
#include "storage_protocol/seeding.h"

namespace tusker::storage {

// PageShard::PinRoot for a branch of `source`, this node's whole copy of the origin. It may be null. Parks.
absl::StatusOr<PublishedPages> PinSourceRoot(const std::shared_ptr<VolumeCopy>& source,
                                             const SeedOrigin& origin, VolumeId owner_id);

}  // namespace tusker::storage
