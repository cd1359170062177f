// Keeps a copy that skips log among the holders of what the archive lacks.
#pragma once

#include "storage/copy/peer_fetch.h"

namespace tusker::storage {

class VolumeCopy;

// Before the copy skips to `end_lsn`, retains the skipped log that the archive lacks. Otherwise each rebuilt
// copy would be one holder less. It gives up if no peer supplies that log, or the disk has no room for it.
// Parks.
void CopyHeldLog(VolumeCopy& volume_copy, std::vector<Source> sources, Lsn end_lsn);

}  // namespace tusker::storage
