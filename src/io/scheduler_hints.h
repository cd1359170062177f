// Hints to the kernel's CPU scheduler (journal/overload-collapse.md).
#pragma once

namespace tusker::io {

// For a thread that requests wait for. From Linux 6.12 on, it then preempts threads with the default time
// slice when it wakes. Its share of the CPU stays the same, and the threads that it starts keep the default.
// Does nothing on earlier kernels, or if the administrator has chosen another policy or a negative nice
// value.
void RequestShortTimeSlice();

}  // namespace tusker::io
