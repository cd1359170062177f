// What src/memory needs from the calling fiber.
#pragma once

namespace tusker::memory {
class AccountScope;
}  // namespace tusker::memory

namespace tusker::io {

// Null outside a fiber.
memory::AccountScope* GetAccountScope();
// Requires a fiber.
void SetAccountScope(memory::AccountScope* scope);

// As YieldIfNeeded, but reads the clock on every call: for steps that take far longer than a row.
void YieldAfterLongStep();

}  // namespace tusker::io
