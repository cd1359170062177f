#include "io/fiber_local.h"

#include "io/fiber_set.h"

namespace tusker::io {

memory::AccountScope* GetAccountScope() {
  const Fiber* fiber = Fiber::GetCurrent();
  return fiber != nullptr ? fiber->account_scope : nullptr;
}

void SetAccountScope(memory::AccountScope* scope) { Fiber::GetCurrent()->account_scope = scope; }

void YieldAfterLongStep() {
  if (Fiber* fiber = Fiber::GetCurrent()) fiber->YieldIfTimeSliceIsOver();
}

}  // namespace tusker::io
