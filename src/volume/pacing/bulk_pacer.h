// A commit waits for all earlier log, so bulk writers may add only as much log as storage takes without a
// queue. See journal/bulk-pacing.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <limits>
#include <mutex>
#include <vector>

#include "common/rate_controller.h"
#include "volume/volume.h"

namespace tusker::volume {

// Two limits apply to all bulk writers of a volume together. A window bounds their uncommitted log, and stops
// them as soon as storage stalls. While others commit, a rate follows the measured commit latency, and the
// window shrinks to what that rate sends within the latency target. Thread-safe.
class BulkPacer {
 public:
  // Writers call Pace after about this much log.
  static constexpr int64_t kQuantumBytes = 32 * kKiB;
  // A writer is a bulk writer once it has written this much without waiting for a commit.
  static constexpr int64_t kMinBulkBytes = 256 * kKiB;

  enum class Priority : uint8_t {
    kNormal,
    kBlocksOthers,  // Others wait for the writer, so only a window applies.
    kInterrupted,   // The writer is about to stop, so it does not wait.
  };

  // `max_window_bytes` is the window while nobody else commits.
  BulkPacer(Volume& volume, const RateController::Options& options, int64_t max_window_bytes)
      : volume_(volume), max_window_bytes_(max_window_bytes), controller_(options) {}

  // Accounts for `byte_count` bytes that the caller has appended, and parks until it may append more, or the
  // quorum is lost. Hold no latch. Calls `get_priority` before each wait, and every few milliseconds in it.
  void Pace(int64_t byte_count, absl::FunctionRef<Priority()> get_priority);

  // For the commit of any other writer, with its log's size. One atomic addition.
  void RecordForegroundCommit(int64_t byte_count) {
    foreground_bytes_.fetch_add(byte_count + 1, std::memory_order_relaxed);
  }

  // What the storage nodes reported with a batch's commit.
  struct StorageLoad {
    bool has_backlog = false;  // Too few nodes for a quorum have memory to spare.
    bool is_shared = false;    // Other volumes commit on the same disks.
  };
  void RecordBatch(int64_t now_ns, int64_t latency_ns, StorageLoad load);

  // See LagLimiter. This limit also applies while nobody else commits.
  void SetMaxBytesPerSecond(double bytes_per_second);

  // Cumulative.
  int64_t GetPacedBytes() const { return paced_bytes_.load(std::memory_order_relaxed); }
  int64_t GetUncommittedBytes();

 private:
  struct Quantum {
    page::Lsn end_lsn;
    int64_t byte_count;
  };

  // Returns when the rate allows the next quantum.
  int64_t AddQuantum(int64_t byte_count);
  // Returns the LSN that must commit before the window has room, or zero.
  page::Lsn FindWindowLsn(Priority priority);
  void DropCommittedQuanta();

  Volume& volume_;
  const int64_t max_window_bytes_;
  std::atomic<int64_t> paced_bytes_{0};

  std::mutex mutex_;  // Guards the members from here to foreground_bytes_.
  RateController controller_;
  double max_bytes_per_second_ = std::numeric_limits<double>::infinity();
  int64_t next_start_ns_ = 0;
  std::vector<Quantum> quanta_;  // Uncommitted ones, oldest first.

  alignas(64) std::atomic<int64_t> foreground_bytes_{0};
};

}  // namespace tusker::volume
