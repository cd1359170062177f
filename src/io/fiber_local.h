// What src/memory and src/buffer need from the calling fiber.
#pragma once

#include <cstddef>

namespace tusker::memory {
class AccountScope;
}  // namespace tusker::memory

namespace tusker::buffer {
class MissScope;
}  // namespace tusker::buffer

namespace tusker::io {

// Returns the previous scope. Outside a fiber it does nothing, and returns null.
buffer::MissScope* ExchangeMissScope(buffer::MissScope* scope);

// Null outside a fiber.
memory::AccountScope* GetAccountScope();
// Requires a fiber.
void SetAccountScope(memory::AccountScope* scope);

// Returns the pages of the stack below the caller's frame to the system. Returns the bytes of the others.
// Requires a fiber.
size_t ReleaseUnusedStack();

// As YieldIfNeeded, but reads the clock on every call: for steps that take far longer than a row.
void YieldAfterLongStep();

}  // namespace tusker::io
