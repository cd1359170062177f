// Catches a copy up from the pages that have changed, once its peers no longer have the log that it lacks.
#pragma once

#include "storage/copy/peer_fetch.h"

namespace tusker::storage {

class VolumeCopy;

// Returns true if the log moved forward. `sources` must not be empty. Parks.
bool CopyPages(VolumeCopy& volume_copy, std::vector<Source> sources);

}  // namespace tusker::storage
