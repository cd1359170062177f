#pragma once

#include <atomic>
#include <cstdint>

namespace tusker::transaction {

// The calls of Engine::Interrupt in this process. A scheduler that has suspended statements polls it, because
// a statement must run to notice its cancellation or timeout.
inline std::atomic<uint64_t> interruption_count{0};

}  // namespace tusker::transaction
