// Keeps enough copies among the holders of the log that the archive lacks.
#pragma once

#include "storage/copy/peer_fetch.h"

namespace tusker::storage {

class VolumeCopy;

// Before the copy skips to `end_lsn`, retains the skipped log that the archive lacks. Otherwise each rebuilt
// copy would be one holder less. It gives up if no peer supplies that log, or the disk has no room for it.
// Parks.
void CopyHeldLog(VolumeCopy& volume_copy, std::vector<Source> sources, Lsn end_lsn);

// True if the archive does not depend on this copy's retained log: enough peers have its unarchived part, and
// room to keep it. Call it only while this node has no such room, so that two copies cannot rely on each
// other. Parks.
bool IsRetainedLogRedundant(VolumeCopy& volume_copy);

}  // namespace tusker::storage
