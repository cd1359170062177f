// What a session waits for. docs/monitoring.md explains each event.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <string_view>

namespace tusker::io {

enum class WaitEvent : uint8_t {
  kNone,  // It runs.
  kClientRead,
  kClientWrite,
  kLock,
  kPageLatch,
  kQuorum,
  kReadLease,
  kHandover,
  kPageRead,
  kLogSpace,
  kWritePacing,
  kPurge,
  kMemory,
  kBufferFrame,
  kAdmission,
  kWorkerQueue,
  kCpuLimit,
  kSleep,
  kOther,  // The fiber has parked outside any WaitEventScope.
};
inline constexpr size_t kWaitEventCount = static_cast<size_t>(WaitEvent::kOther) + 1;

// PostgreSQL's, if it has a similar wait.
struct WaitEventName {
  std::string_view type;
  std::string_view name;
};
WaitEventName GetWaitEventName(WaitEvent event);

// Publishes the calling fiber's waits in `slot`, until it is called with null. Does nothing outside a fiber.
void SetWaitEventSlot(std::atomic<WaitEvent>* slot);

// For a wait that continues after the fiber has ended. The owner of the slot resets it.
void SetStacklessWaitEvent(WaitEvent event);

// Names the calling fiber's waits while it exists. The outermost scope takes precedence.
class WaitEventScope {
 public:
  explicit WaitEventScope(WaitEvent event);
  WaitEventScope(const WaitEventScope&) = delete;
  WaitEventScope& operator=(const WaitEventScope&) = delete;
  ~WaitEventScope() {
    if (slot_ != nullptr) slot_->store(WaitEvent::kNone, std::memory_order_relaxed);
  }

 private:
  std::atomic<WaitEvent>* slot_ = nullptr;
};

}  // namespace tusker::io
