#pragma once

#include <absl/functional/function_ref.h>

#include <functional>

namespace tusker::io {

// Each has its own threads, so that calls which hang on a remote file system leave those of kLocal free.
enum class BlockingPoolKind { kLocal, kRemote };

// Runs a blocking call on a pool thread while the calling fiber parks. Outside a fiber, and in the simulator,
// it calls `function` directly. `function` must not throw. Pool threads exit when idle.
void RunBlocking(absl::FunctionRef<void()> function, BlockingPoolKind kind = BlockingPoolKind::kLocal);
// The same without waiting for the call.
void StartBlocking(std::function<void()> function, BlockingPoolKind kind);

}  // namespace tusker::io
