// Pages as a store holds them, for reads of many pages.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "page/page.h"

namespace tusker::storage {

struct StoredPage {
  std::string pieces;  // An image and the deltas after it, as in runs/run_entry.h.
  page::Lsn lsn = 0;   // The pieces include all redo through here.
};

// Calls `read`, which reads about `byte_count` bytes, once the disk has room for that. Parks.
using DiskReadScheduler = absl::FunctionRef<void(uint64_t byte_count, absl::FunctionRef<void()> read)>;

}  // namespace tusker::storage
