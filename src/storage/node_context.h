// What the volumes of one storage node share. Other threads than the log thread may use the constants, the
// atomics and the members whose types are thread-safe.
#pragma once

#include <absl/container/btree_set.h>

#include <functional>
#include <memory>

#include "io/environment.h"
#include "storage/copy/peer_pool.h"
#include "storage/format/data_directory.h"
#include "storage/journal/journal.h"
#include "storage/log/retained_log.h"
#include "storage/pages/page_store.h"
#include "storage/runs/run_resources.h"
#include "storage/scheduling/checkpoint_queue.h"
#include "storage/scheduling/disk_probe.h"
#include "storage/scheduling/disk_reserve.h"
#include "storage/scheduling/rate_limiter.h"
#include "storage/scheduling/shared_log_limiter.h"
#include "storage/scheduling/task_queue.h"

namespace tusker::storage {

struct NodeCounters {
  uint64_t appended_log_bytes = 0;
  std::atomic<uint64_t> served_page_count{0};
  std::atomic<uint64_t> forwarded_page_count{0};
  std::atomic<uint64_t> batch_page_count{0};  // A part of `served_page_count`.
  std::atomic<uint64_t> batch_reply_bytes{0};
  uint64_t checkpoint_count = 0;
  uint64_t copied_forward_bytes = 0;
  uint64_t fetched_log_bytes = 0;
  uint64_t fetched_page_count = 0;
  uint64_t repaired_page_count = 0;
  uint64_t linked_file_bytes = 0;
  std::atomic<uint64_t> scrubbed_page_count{0};
};

enum class DiskShortage : uint8_t { kSpaceLow, kWriteRefused };

struct NodeContext {
  NodeContext(const io::Environment& node_environment, StorageNodeOptions node_options)
      : environment(node_environment), options(std::move(node_options)) {}

  bool IsUnderMemoryPressure() const { return redo_bytes > options.redo_memory_bytes / 2; }
  // True while appends wait for disk space. Each loan pays for the journal's queue, so that must not fill
  // again before the reserve has.
  bool IsDiskFull() const {
    return journal->IsDiskFull() || (reserve.IsDepleted() && !journal->HasPrewrittenSpare());
  }

  const io::Environment environment;
  const StorageNodeOptions options;
  const uint64_t boot_id = environment.random.GenerateUint64() | 1;

  // Memory, against the limits of the same names in `options`.
  std::atomic<int64_t> redo_bytes{0};
  std::atomic<int64_t> early_frame_bytes{0};
  NodeCounters counters;
  absl::btree_set<std::string> old_key_paths;  // See key_rotation.h.

  FiberScope fibers{environment.loop};
  WorkerPool page_workers{environment.loop, options.page_thread_count, "pages"};
  WorkerPool background_workers{environment.loop, options.background_thread_count, "background"};
  SpaceReclaimer reclaimer{environment.disk, fibers, options};
  const DiskBudget disk_budget{environment.disk, options.data_directory};
  DiskReserve reserve{environment.disk, disk_budget, options};
  DiskProbe disk_probe{environment.disk, fibers, options};
  RetentionResources retention{environment.disk,   fibers,
                               background_workers, reclaimer,
                               options.retention,  options.data_directory,
                               options.data_keys,  old_key_paths};
  BlockCache cache{options.page_cache_bytes};
  StoreResources store_resources{
      environment.disk, fibers, cache, options, GetPagesDirectory(options.data_directory), &reserve};
  RunResources run_resources{store_resources, background_workers, environment.random,
                             [this](const absl::Status& error) {
                               fibers.StartOn(environment.loop, [this, error] { fail(error); });
                             }};
  PeerPool peers{
      {background_workers.GetLoop(UINT64_MAX), environment.network, environment.disk, environment.random},
      fibers,
      options.cluster_key,
      options.peer_timeout_ns};
  // The subscriptions of slices, and forwarded reads, must not wait behind the transfers of `peers`.
  PeerPool slice_log_peers{
      {background_workers.GetLoop(0), environment.network, environment.disk, environment.random},
      fibers,
      options.cluster_key,
      options.peer_timeout_ns};
  PeerPool slice_read_peers{
      {page_workers.GetLoop(UINT64_MAX), environment.network, environment.disk, environment.random},
      fibers,
      options.cluster_key,
      options.peer_timeout_ns / 3};
  std::unique_ptr<Journal> journal;

  CheckpointQueue checkpoint_slots{options.max_concurrent_checkpoints};
  CheckpointQueue small_checkpoint_slots{options.max_concurrent_small_checkpoints};
  Semaphore fetch_slots{options.max_concurrent_fetches};
  Semaphore image_store_slots{options.max_concurrent_fetches};
  Semaphore low_space_mutex{1};  // While space is low, page copies store their replies in turn.
  HelperFibers fetch_helpers{options.max_concurrent_tasks};
  // Tasks wait for those of other kinds, so each kind has a queue. A commit may need a gap to be closed,
  // which therefore does not wait behind rebuilds.
  TaskQueue catch_up_tasks{fibers, 4 * options.max_concurrent_tasks};
  TaskQueue rebuild_tasks{fibers, options.max_concurrent_tasks};
  TaskQueue spool_tasks{fibers, options.max_concurrent_tasks};
  TaskQueue checkpoint_tasks{fibers, options.max_concurrent_tasks};
  TaskQueue repair_tasks{fibers, options.max_concurrent_tasks};
  TaskQueue commit_point_tasks{fibers, options.max_concurrent_tasks};
  TaskQueue freed_page_tasks{fibers, options.max_concurrent_tasks};
  TaskQueue scrub_tasks{fibers, options.max_concurrent_tasks};
  RateLimiter checkpoint_rate{fibers, options.checkpoint_bytes_per_second};
  RateLimiter repair_rate{fibers, options.repair_bytes_per_second};
  RateLimiter scrub_rate{fibers, options.scrub_bytes_per_second};
  SharingDetector log_sharing{kSecond};
  SharedLogLimiter shared_log_limiter{options};  // Log thread only.
  // Of reads and appends. Short, so that the occasional queries of idle databases do not slow a busy one's
  // reads.
  SharingDetector disk_sharing{20 * kMillisecond};
  std::atomic<int> reading_connection_count{0};
  std::atomic<bool> is_journal_over_target{false};
  std::atomic<int> checkpoint_waiter_count{
      0};  // Of PageShard::PinRoot. While one waits, no checkpoint is paced.

  // Has the node review its memory and its journal soon.
  std::function<void()> request_maintenance;
  // Has the node remove retained log that the archive does not need, while space is low. If that frees
  // little for a refused write, one volume also gives up the log that the archive lacks if its peers keep
  // that, and all look for pages to free.
  std::function<void(DiskShortage)> request_disk_space;
  // While space is low, frees the pages that earlier page copies have replaced. Parks.
  std::function<void()> fold_replaced_pages;
  // Allocates the disk reserve if the node's volumes are large enough to need one. Parks.
  std::function<void()> allocate_reserve;
  // Has the node look for idle volumes from now on.
  std::function<void()> note_activity;
  // Has a volume fetch its damaged pages.
  std::function<void(VolumeId)> start_repair;
  // Has a volume publish the changes that its page store has made in the background.
  std::function<void(VolumeId)> start_publication;
  // Stops the node for good.
  std::function<void(const absl::Status&)> fail;
};

}  // namespace tusker::storage
