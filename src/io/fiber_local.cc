#include "io/fiber_local.h"

#include "io/fiber_set.h"

namespace tusker::io {

memory::AccountScope* GetAccountScope() {
  const Fiber* fiber = Fiber::GetCurrent();
  return fiber != nullptr ? fiber->account_scope : nullptr;
}

size_t ReleaseUnusedStack() { return Fiber::GetCurrent()->ReleaseUnusedStack(); }

void SetAccountScope(memory::AccountScope* scope) { Fiber::GetCurrent()->account_scope = scope; }

buffer::MissScope* ExchangeMissScope(buffer::MissScope* scope) {
  Fiber* fiber = Fiber::GetCurrent();
  return fiber != nullptr ? std::exchange(fiber->miss_scope, scope) : nullptr;
}

void YieldAfterLongStep() {
  if (Fiber* fiber = Fiber::GetCurrent()) fiber->YieldIfTimeSliceIsOver();
}

}  // namespace tusker::io
