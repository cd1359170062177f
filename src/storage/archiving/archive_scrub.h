// Reads a volume's archive back, so that damage is found while the volume can still replace what is lost.
#pragma once

#include "archive/volume_index.h"
#include "storage/copy/volume_copy.h"

namespace tusker::storage {

// It grows with the size of the archive, up to a week.
int64_t GetScrubIntervalNs(const archive::VolumeIndex& index);

// Reads the images, pages and log of `index` at the node's scrub rate, newest first, until `is_cancelled`.
// Writes a marker for each object that is unreadable or has a wrong checksum, and passes its name to
// `on_damage`. Removes the marker of one that is correct. Log thread only. Parks.
absl::Status ScrubArchive(NodeContext& context, const archive::ObjectStore& store,
                          const archive::VolumeIndex& index, const bool& is_cancelled,
                          absl::FunctionRef<void(const std::string&)> on_damage);

}  // namespace tusker::storage
