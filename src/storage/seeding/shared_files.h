// The pages of a copy-on-write clone are hard links to its source's run files, which never change. The file
// system counts the references, so each volume removes its own names without knowing of the others.
#pragma once

#include "storage/copy/volume_copy.h"
#include "storage/pages/published_pages.h"
#include "storage_protocol/seeding.h"

namespace tusker::storage {

// Starts a checkpoint if that would include the origin's start LSN and the last one does not. `source` may be
// null. Never parks.
absl::StatusOr<PublishedPages> RequestPublishedPages(VolumeCopy* source, const SeedOrigin& origin);

// Repeats `request_pages` until its checkpoint has reached `start_lsn`, and links those files under the names
// of `owner_id`. The names are durable only after a sync of the pages directory. Log thread only. Parks.
absl::StatusOr<StoreRoot> LinkPublishedFiles(
    NodeContext& context, VolumeId owner_id, Lsn start_lsn,
    absl::FunctionRef<absl::StatusOr<PublishedPages>()> request_pages);

}  // namespace tusker::storage
