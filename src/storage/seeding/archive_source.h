#pragma once

#include "storage/seeding/seed_source.h"

namespace tusker::storage {

// Reads the origin's image and the log after it from the archive.
std::unique_ptr<SeedSource> MakeArchiveSource(NodeContext& context, SeedOrigin origin);

}  // namespace tusker::storage
