#include "sql/types/scratch_memory.h"

#include <utility>

#include "io/fiber.h"
#include "sql/types/text.h"

namespace tusker::sql {

ScratchMemoryScope::ScratchMemoryScope(memory::Accountant& accountant)
    : reservation_(accountant, memory::Consumer::kOperators),
      outer_(std::exchange(io::GetFiberLocalPointer(), this)) {}

ScratchMemoryScope::~ScratchMemoryScope() { io::GetFiberLocalPointer() = outer_; }

ScratchMemoryScope* ScratchMemoryScope::GetCurrent() {
  return static_cast<ScratchMemoryScope*>(io::GetFiberLocalPointer());
}

void ScratchMemoryScope::Reserve(size_t buffer_bytes) {
  // The buffer, the one that it moves to when it grows, and the buffer of a nested value.
  constexpr int64_t kCopyCount = 3;
  CheckValueSize(buffer_bytes);
  ScratchMemoryScope* const scope = GetCurrent();
  const int64_t required_bytes = kCopyCount * static_cast<int64_t>(buffer_bytes);
  if (scope == nullptr || required_bytes <= scope->reservation_.GetBytes()) return;
  scope->reservation_.Grow(required_bytes + required_bytes / 16 - scope->reservation_.GetBytes());
}

}  // namespace tusker::sql
