// Hard links to the run files of a root. Those files never change, and the file system counts their names. So
// each owner removes its own names without knowing of the others.
#pragma once

#include "storage/pages/store_resources.h"

namespace tusker::storage {

// Returns `root` with its files under the names of `owner_id`, which must have none of them yet. The names
// are durable only after a sync of the directory. A failure leaves none. Parks.
absl::StatusOr<StoreRoot> LinkRootFiles(StoreResources& resources, StoreRoot root, VolumeId owner_id);

}  // namespace tusker::storage
