#pragma once

#include "storage/seeding/seed_source.h"

namespace tusker::storage {

// Reads a volume from the nearest of its members that answers, without involving its writer.
std::unique_ptr<SeedSource> MakeLiveSource(NodeContext& context, SeedOrigin origin, const Member& local_node);

}  // namespace tusker::storage
