#pragma once

#include "storage/journal/records.h"

namespace tusker::storage {

// The state of one copy of a volume or of a slice.
struct PublishedPages {
  Lsn applied_lsn = 0;     // The end of the committed log that the copy has.
  Lsn checkpoint_lsn = 0;  // The pages under `root` include all redo through here.
  StoreRoot root;
};

}  // namespace tusker::storage
