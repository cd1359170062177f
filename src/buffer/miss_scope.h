// Lets an operation fetch its independent pages together, at no cost while they are cached.
#pragma once

#include <absl/functional/function_ref.h>

#include "buffer/buffer_pool.h"
#include "io/fiber_local.h"

namespace tusker::buffer {

// When BufferPool::FindPage first has to wait for storage inside the innermost scope of a fiber, it calls
// `prefetch`, which should start the reads that the operation will need next. `prefetch` must outlive the
// scope. It must not park, because the caller may hold locks.
class MissScope {
 public:
  explicit MissScope(absl::FunctionRef<void(BufferPool&)> prefetch)
      : prefetch_(prefetch), outer_(io::ExchangeMissScope(this)) {}
  MissScope(const MissScope&) = delete;
  MissScope& operator=(const MissScope&) = delete;
  ~MissScope() { io::ExchangeMissScope(outer_); }

  static void NotifyMiss(BufferPool& pool) {
    if (MissScope* scope = io::ExchangeMissScope(nullptr)) scope->prefetch_(pool);
  }

 private:
  const absl::FunctionRef<void(BufferPool&)> prefetch_;
  MissScope* const outer_;
};

}  // namespace tusker::buffer
