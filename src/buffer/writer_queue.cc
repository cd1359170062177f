#include "buffer/writer_queue.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "common/units.h"
#include "io/fiber.h"
#include "io/wait_event.h"

namespace tusker::buffer {
namespace {

// A third of the stacks that the smallest size starts with, and a smaller share at the others.
constexpr int64_t kMinParkedCount = 16;
constexpr int64_t kCapBytesPerParkedWriter = 4 * kMiB;
constexpr int64_t kPollIntervalNs = 2 * kMillisecond;
constexpr int64_t kPollsPerInterruptionCheck = 25;
constexpr size_t kMaxWakesPerPoll = 128;

}  // namespace

bool WriterQueue::State::IsParkingFull() const {
  const int64_t count = parked_count.load(std::memory_order_relaxed);
  return count >= kMinParkedCount && count >= accountant.GetCapBytes() / kCapBytesPerParkedWriter;
}

bool WriterQueue::State::WakeWriters(bool checks_interruptions) {
  std::vector<std::function<void()>> wakes;
  std::unique_lock lock(mutex);
  for (; !writers.empty() && wakes.size() < kMaxWakesPerPoll && !IsParkingFull(); writers.pop_front())
    wakes.push_back(std::move(writers.front().wake));
  if (checks_interruptions) {
    std::erase_if(writers, [&](const memory::WaitCallbacks& writer) {
      if (!writer.is_interrupted()) return false;
      wakes.push_back(writer.wake);
      return true;
    });
  }
  const bool has_writers = !writers.empty();
  lock.unlock();
  for (const auto& wake : wakes) wake();
  return has_writers;
}

void WriterQueue::Enqueue(memory::WaitCallbacks callbacks) {
  io::SetStacklessWaitEvent(io::WaitEvent::kLogSpace);
  {
    const std::lock_guard lock(state_->mutex);
    state_->writers.push_back(std::move(callbacks));
    if (state_->writers.size() > 1) return;
  }
  io::EventLoop::GetCurrent()->SpawnFiber([state = state_] {
    for (int64_t poll_count = 1;; ++poll_count) {
      io::SleepFor(kPollIntervalNs);
      if (!state->WakeWriters(poll_count % kPollsPerInterruptionCheck == 0)) return;
    }
  });
}

}  // namespace tusker::buffer
