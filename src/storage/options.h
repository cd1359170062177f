#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <functional>
#include <string>

#include "common/data_keys.h"
#include "common/units.h"
#include "storage/runs/run_options.h"

namespace tusker::storage {

// For jemalloc's `malloc_conf`. Each checkpoint frees what the next seconds allocate again, so free memory
// goes back to the kernel only after a minute, and on another thread. See journal/storage-stalls.md.
inline constexpr char kAllocatorConfiguration[] =
    "narenas:4,dirty_decay_ms:60000,muzzy_decay_ms:0,background_thread:true,max_background_threads:1,"
    "thp:never";

// The redo index has 36 bits for the distance between two LSNs.
inline constexpr int64_t kMaxRedoMemoryBytes = 32 * kGiB;

struct JournalOptions {
  int64_t segment_bytes = 16 * kMiB;  // A multiple of 4 KiB.
  // Volumes that pin old segments are checkpointed or copied forward to stay below this size.
  int64_t target_bytes = 512 * kMiB;
  int64_t max_batch_bytes = kMiB;
  // Of one volume in a batch, while others write too. It bounds how long a bulk load delays their commits.
  int64_t max_batch_share_bytes = 128 * kKiB;
  // A spare segment is prewritten only after this many batches, so that an unused node stays small.
  int64_t prewrite_after_batch_count = 64;
  int64_t prewrite_bytes_per_second = 32 * kMiB;
  int64_t disk_full_retry_ns = 200 * kMillisecond;
  // Segments beyond target_bytes are deleted once they have been unused for this long.
  int64_t trim_delay_ns = 10 * kSecond;
};

// The committed log that stays on the disk after a checkpoint. A copy that lags by more than this fetches the
// pages that changed, which by then are fewer bytes than the log. See journal/storage-catch-up.md.
struct RetentionOptions {
  int64_t max_bytes = kGiB;  // Of all volumes together.
  int64_t max_age_ns = 120 * kSecond;
  int64_t file_bytes = 16 * kMiB;
  // A node that starts keeps all log until a controller has sent its holds, for at most `max_age_ns`.
  bool waits_for_holds = true;
};

struct StorageNodeOptions {
  // Also sets the limits that are fractions of it.
  void SetRedoMemory(int64_t byte_count) {
    redo_memory_bytes = byte_count;
    checkpoint_bytes = byte_count / 3;
    early_frame_bytes = byte_count / 6;
  }

  std::string name;
  std::string listen_address;
  std::string data_directory;
  std::string cluster_key;
  DataKeys data_keys;  // Without any, nothing is encrypted.
  // Called once, after a failed fsync or write. The node has then stopped answering. The default aborts.
  std::function<void(const absl::Status&)> on_failure;

  // The caller's loop is the log thread. With zero threads, a role runs there too.
  int page_thread_count = 0;
  int background_thread_count = 0;

  JournalOptions journal;
  RetentionOptions retention;
  RunOptions runs;

  // Redo that no checkpoint covers yet, with its index and repaired pages. Appends wait at this limit.
  int64_t redo_memory_bytes = 384 * kMiB;
  // Frames that wait for memory or for a gap before them to be filled. The oldest are dropped at this limit.
  int64_t early_frame_bytes = 64 * kMiB;
  int64_t page_cache_bytes = 256 * kMiB;

  // A page's redo waits on the disk until it exceeds about this, and is then folded into a new image even if
  // nothing reads it. Less saves disk space, but multiplies the writes of random updates.
  int64_t max_delta_bytes = 8000;
  // A volume is checkpointed at about this much redo memory.
  int64_t checkpoint_bytes = 128 * kMiB;
  // A volume that is never idle is checkpointed when its redo has about this age, because its billed size is
  // that of its last checkpoint. It is checked once in each idle_timeout_ns.
  int64_t checkpoint_age_ns = 45 * kSecond;
  // Checkpoints write at this rate while memory is plentiful, and faster as it fills.
  int64_t checkpoint_bytes_per_second = 32 * kMiB;
  // A volume that pins old journal is copied forward below this much committed log, and checkpointed above.
  int64_t copy_forward_bytes = 32 * kKiB;
  int64_t pages_per_transfer = 32;  // In one write of a checkpoint, and in one reply to a peer.
  int64_t max_history_length = 32;

  // While other volumes commit, one volume's log gets this rate, and more as long as two journal writes take
  // at most 1.5 times their usual time plus the slack. The rate is above the log of 150,000 transactions/s.
  // See journal/storage-rate-control.md.
  int64_t shared_log_bytes_per_second = 40 * kMiB;
  int64_t shared_log_latency_slack_ns = 2 * kMillisecond;
  // While one of its copies or its archive lags, it gets this rate, and more if they gain nevertheless.
  int64_t catch_up_log_bytes_per_second = 40 * kMiB;

  int64_t fetch_log_bytes = 512 * kKiB;  // In one reply to a peer, and in one chunk of retained log.
  int64_t repair_bytes_per_second = 256 * kMiB;
  int64_t scrub_bytes_per_second = 64 * kMiB;
  int64_t migration_bytes_per_second = 64 * kMiB;  // Of pages that are converted from format 1 or 2.
  uint64_t migration_step_page_count = 4096;       // Those between two publications.
  // Removed files of retained log and of the journal are freed at this rate. See
  // journal/bugs/storage/log-expiry-stalls-commits.md.
  int64_t reclaim_bytes_per_second = 32 * kMiB;
  int64_t reclaim_step_bytes = 512 * kKiB;
  int64_t reserve_bytes = 16 * kMiB;  // See DiskReserve. A node has one once it stores twice as much.
  int64_t scrub_interval_ns = int64_t{24} * 3600 * kSecond;  // Zero: only on request.
  int64_t peer_timeout_ns = 2 * kSecond;
  int64_t retry_delay_ns = 20 * kMillisecond;  // Doubles up to peer_timeout_ns.
  // After this long without appends or reads, a volume is checkpointed and then unloaded.
  int64_t idle_timeout_ns = 15 * kSecond;

  // The connections that have page reads waiting get equal shares. The disk serves requests in order, so
  // reads delay every journal write; the lower limit applies while several volumes are in use. See
  // journal/storage-isolation.md.
  int max_concurrent_reads = 32;
  int max_concurrent_reads_while_shared = 8;
  int max_concurrent_checkpoints = 4;
  // Those of volumes with little redo mostly wait for round trips to the disk, and thousands can be due at
  // once.
  int max_concurrent_small_checkpoints = 32;
  int max_concurrent_fetches = 32;
  int page_fetches_per_volume = 16;
  // The volumes that run one kind of background task at once, and the further fibers of all page fetches. See
  // journal/bugs/storage/fibers-per-volume.md.
  int max_concurrent_tasks = 256;
};

}  // namespace tusker::storage
