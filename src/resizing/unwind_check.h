#pragma once

namespace tusker::resizing {

// Whether an exception from the caller could reach the frame that contains `stack_address`. False if a
// destructor or another noexcept function lies in between, inlined or not, so that the process would
// terminate. A call inside a try block counts as handled. Takes about a microsecond for each frame.
bool CanUnwindTo(const void* stack_address);

}  // namespace tusker::resizing
