// The address ranges of fibers' stacks. Internal to this directory. Thread-safe.
#pragma once

namespace tusker::io {

// Returns the lowest address of kFiberStackBytes, which begin with a guard.
char* MapStack();
void UnmapStack(char* bottom);

}  // namespace tusker::io
