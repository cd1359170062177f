#pragma once

#include <absl/functional/function_ref.h>

namespace tusker::io {

// Runs a blocking call on a pool thread while the calling fiber parks. Outside a fiber, and in the simulator,
// it calls `function` directly. `function` must not throw. Pool threads exit when idle.
void RunBlocking(absl::FunctionRef<void()> function);

}  // namespace tusker::io
