// Catches a shard up from the pages that have changed, once its peers no longer have the log that it lacks.
#pragma once

#include "storage/shard/page_shard.h"
#include "storage/shard/page_source.h"

namespace tusker::storage {

// Stores the pages that changed after the shard's checkpoint, each as of `target_lsn` or later. The caller
// then publishes that LSN. After a failure, the next call fetches only the rest. Fails with kCancelled if
// `source` does. Needs the writer role. Parks.
absl::Status CopyChangedPages(PageShard& shard, PageSource& source, Lsn target_lsn);

}  // namespace tusker::storage
