#pragma once

#include <memory>

#include "memory/swap.h"
#include "sql/table/spill_file.h"

namespace tusker::sql {

// A SpillFile, with its encryption and its quota.
std::unique_ptr<memory::SwapFile> CreateSwapFile(SpillSpace& space, memory::Accountant& accountant);

}  // namespace tusker::sql
