#include "volume/pacing/bulk_pacer.h"

#include <algorithm>

#include "io/fiber.h"
#include "io/wait_event.h"

namespace tusker::volume {
namespace {

constexpr int64_t kMinWindowBytes = 2 * BulkPacer::kQuantumBytes;
// Keeps the journals busy, at a commit latency of a few milliseconds.
constexpr int64_t kBlockingWindowBytes = kMiB;
// Where storage takes less than the minimum rate, a window that followed the target would raise the latency,
// and that in turn the target.
constexpr int64_t kMaxWindowNs = 20 * kMillisecond;
// A writer may make up for this much delay, such as that of a late timer.
constexpr int64_t kBurstNs = kMillisecond;
constexpr int64_t kPriorityCheckIntervalNs = 5 * kMillisecond;

}  // namespace

void BulkPacer::Pace(int64_t byte_count, absl::FunctionRef<Priority()> get_priority) {
  const int64_t start_ns = AddQuantum(byte_count);
  while (volume_.GetQuorumState() < QuorumState::kLost) {
    const int64_t now_ns = io::GetMonotonicNs();
    if (now_ns >= start_ns && FindWindowLsn(Priority::kNormal) == 0) return;
    const io::WaitEventScope wait(io::WaitEvent::kWritePacing);
    const Priority priority = get_priority();
    if (priority == Priority::kNormal && now_ns < start_ns) {
      io::SleepFor(std::min(start_ns - now_ns, kPriorityCheckIntervalNs));
      continue;
    }
    if (now_ns < start_ns) {
      // Other writers must not wait for the time that this one skips.
      const std::lock_guard lock(mutex_);
      next_start_ns_ = std::min(next_start_ns_, now_ns);
    }
    if (priority == Priority::kInterrupted) return;
    const page::Lsn window_lsn = FindWindowLsn(priority);
    if (window_lsn == 0 || volume_.WaitForCommitPoint(window_lsn, now_ns + kPriorityCheckIntervalNs)) return;
  }
}

int64_t BulkPacer::AddQuantum(int64_t byte_count) {
  paced_bytes_.fetch_add(byte_count, std::memory_order_relaxed);
  std::unique_lock lock(mutex_);
  const int64_t now_ns = io::GetMonotonicNs();
  const page::Lsn end_lsn = volume_.GetAppendedLsn();
  DropCommittedQuanta();
  quanta_.push_back({end_lsn, byte_count});
  controller_.RecordBackground(now_ns, byte_count);
  const bool is_foreground_active = controller_.IsForegroundActive(now_ns);
  const double bytes_per_second = is_foreground_active
                                      ? std::min(controller_.GetBytesPerSecond(), max_bytes_per_second_)
                                      : max_bytes_per_second_;
  const auto cost_ns = static_cast<int64_t>(static_cast<double>(byte_count) * kSecond / bytes_per_second);
  const int64_t start_ns = next_start_ns_ = std::max(next_start_ns_ + cost_ns, now_ns - kBurstNs);
  lock.unlock();
  // Otherwise the next commit's batch would carry several quanta.
  if (is_foreground_active) volume_.RequestFlush(end_lsn);
  return start_ns;
}

page::Lsn BulkPacer::FindWindowLsn(Priority priority) {
  const std::lock_guard lock(mutex_);
  int64_t window_bytes = max_window_bytes_;
  if (controller_.IsForegroundActive(io::GetMonotonicNs())) {
    const auto window_ns = static_cast<double>(std::min(controller_.GetTargetLatencyNs(), kMaxWindowNs));
    window_bytes = std::min(
        window_bytes, std::max(static_cast<int64_t>(controller_.GetBytesPerSecond() * window_ns / kSecond),
                               priority == Priority::kNormal ? kMinWindowBytes : kBlockingWindowBytes));
  }
  DropCommittedQuanta();
  for (auto quantum = quanta_.rbegin(); quantum != quanta_.rend(); ++quantum) {
    window_bytes -= quantum->byte_count;
    if (window_bytes < 0) return quantum->end_lsn;
  }
  return 0;
}

void BulkPacer::DropCommittedQuanta() {
  quanta_.erase(quanta_.begin(),
                std::ranges::upper_bound(quanta_, volume_.GetCommitPoint(), {}, &Quantum::end_lsn));
}

int64_t BulkPacer::GetUncommittedBytes() {
  const std::lock_guard lock(mutex_);
  DropCommittedQuanta();
  int64_t byte_count = 0;
  for (const Quantum& quantum : quanta_) byte_count += quantum.byte_count;
  return byte_count;
}

void BulkPacer::RecordBatch(int64_t now_ns, int64_t latency_ns, StorageLoad load) {
  const int64_t foreground_bytes = foreground_bytes_.exchange(0, std::memory_order_relaxed);
  const std::lock_guard lock(mutex_);
  if (foreground_bytes != 0 || load.is_shared) controller_.RecordForeground(now_ns, foreground_bytes);
  if (load.has_backlog) controller_.RecordBacklog();
  controller_.RecordLatency(now_ns, latency_ns);
}

void BulkPacer::SetMaxBytesPerSecond(double bytes_per_second) {
  const std::lock_guard lock(mutex_);
  max_bytes_per_second_ = bytes_per_second;
}

}  // namespace tusker::volume
