#pragma once

#include "io/disk.h"

namespace tusker::io {

// The form of `disk` for a file system that can hang, such as a network mount. Its calls have their own
// threads, so they delay neither a loop nor local files. A simulated disk is returned as it is.
Disk& GetRemoteDisk(Disk& disk);

}  // namespace tusker::io
