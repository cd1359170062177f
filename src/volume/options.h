#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "common/rate_controller.h"
#include "common/units.h"
#include "io/event_loop.h"
#include "page/redo.h"
#include "storage_protocol/types.h"

namespace tusker::volume {

struct QuorumVolumeOptions {
  storage::VolumeId volume_id = 0;
  uint64_t generation = 0;  // Of the assignment.
  // Where to start. The membership that the nodes store takes precedence, except for addresses.
  std::vector<storage::Member> members;
  std::string cluster_key;
  std::string local_zone;

  // Set it only if this process holds the assignment's file lock, so that every earlier writer of this
  // generation has exited. Opening then need not wait out such a writer's read lease.
  bool holds_assignment_lock = false;
  // If nonzero, a generation whose writers are all known to have exited, with the same effect.
  uint64_t exited_generation = 0;
  // Optional. Runs on a fiber of the volume's loop, and returns true only after a fresh, linearizable check
  // that `generation` is still current. It lets restarted nodes be readmitted when too few others answer.
  std::function<bool()> confirm_generation;
  // Optional. Receives what the opening is waiting for, whenever that changes.
  std::function<void(const std::string&)> on_opening_status;
  // Optional. Called when the opening begins to wait out its predecessor's read lease.
  std::function<void()> on_lease_wait;
  // Optional. Starts a loop for page reads, which must outlive the volume. Called on the volume's loop, which
  // without it does all reads itself.
  std::function<io::EventLoop&()> start_read_loop;
  // The same for the compression of large batches of log.
  std::function<io::EventLoop&()> start_compression_loop;
  // The opening raises the volume's redo version to this if all of its storage nodes answer and support it.
  uint32_t max_redo_version = page::kRedoVersion;

  // This many restarted nodes may hold old copies without a loss of data.
  int max_rollback_nodes = 2;
  // An operator's lower value, until this opening has completed. If more nodes than this did roll back,
  // acknowledged commits can be lost.
  std::optional<int> opening_max_rollback_nodes;
  int64_t commit_timeout_ns = 10 * kSecond;
  int64_t log_buffer_limit_bytes = 4 * kMiB;
  // Log is sent at most this far beyond the commit point. The buffer can be far larger than a node's memory,
  // and commits stall if all nodes drop the same frames.
  int64_t send_window_bytes = 4 * kMiB;
  RateController::Options bulk_pacing;
  // Bulk writers get this rate even if a copy then keeps lagging, because one failing disk must not stop
  // them.
  int64_t min_catch_up_bulk_bytes_per_second = 4 * kMiB;

  int64_t lease_ns = kSecond;
  // A flush starts at once if no batch is uncommitted. Otherwise it waits for an interval after the last
  // batch, and while max_batches_in_flight are uncommitted, so batches grow with the load. The interval is
  // the shortest in this range at which batches take a tenth of the CPU limit. See
  // journal/commit-batching.md.
  int64_t min_batch_interval_ns = 100 * kMicrosecond;
  int64_t max_batch_interval_ns = 500 * kMicrosecond;
  int max_batches_in_flight = 16;
  int64_t log_chunk_bytes = 64 * kKiB;       // Also the usual limit of a frame.
  int64_t max_unsent_bytes = 64 * kKiB;      // For each node, beyond what its socket holds.
  int64_t lazy_flush_ns = 4 * kMillisecond;  // For log whose flush nobody has requested.
  // A shorter frame is not compressed, since it would take a block of the journal anyway.
  int64_t min_compressed_frame_bytes = 4 * kKiB;

  // Bounds the window of one connection, which otherwise follows the round trip.
  int max_reads_per_node = 256;
  // From this rate on, page reads get their own connections. They close after node_timeout_ns below it.
  int64_t dedicated_reads_per_second = 4000;
  int64_t min_hedge_delay_ns = kMillisecond;

  int64_t monitor_interval_ns = 50 * kMillisecond;
  // A node that has not answered for this long is reconnected.
  int64_t node_timeout_ns = 2 * kSecond;
  // The quorum counts as stalled after this long without a commit.
  int64_t stall_threshold_ns = 250 * kMillisecond;
  int64_t replica_heartbeat_interval_ns = 100 * kMillisecond;
  // An idle writer that has a quorum retries a missing node this often.
  int64_t idle_reconnect_ns = 10 * kSecond;

  // Thousands of writers that retried an overloaded node at a fixed rate would keep it overloaded.
  int64_t GetCallTimeoutNs(int earlier_timeout_count) const {
    return node_timeout_ns << std::min(earlier_timeout_count, 2);
  }
  int GetMaxRollbackNodes(bool is_opening) const {
    return is_opening ? opening_max_rollback_nodes.value_or(max_rollback_nodes) : max_rollback_nodes;
  }
};

}  // namespace tusker::volume
