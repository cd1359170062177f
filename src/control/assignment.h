// What the control plane tells a compute, and what the compute reports back.
#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <string>
#include <vector>

#include "common/codec.h"
#include "common/units.h"
#include "storage_protocol/types.h"

namespace tusker::control {

// Also the id of the database's volume. Random, and never reused.
using DatabaseId = uint64_t;

// Raises the minimum size between two wall-clock times. The compute applies it by its own clock, early enough
// to be grown and prewarmed at the start.
struct Schedule {
  uint64_t id = 0;
  int64_t start_time_us = 0;
  int64_t end_time_us = 0;
  int units = 0;
  std::string prewarm_sql;  // Read-only statements whose pages are to be cached.
  // Instead of `prewarm_sql`, if the author may not read rows. These statements do not run, and the relations
  // that they name are loaded. An earlier release drops the field, where it would ignore a flag and run them.
  std::string restricted_prewarm_sql;
  TUSKER_FIELDS(id, start_time_us, end_time_us, units, prewarm_sql, restricted_prewarm_sql)

  bool IsPrewarmRestricted() const { return !restricted_prewarm_sql.empty(); }
  const std::string& GetPrewarmSql() const {
    return IsPrewarmRestricted() ? restricted_prewarm_sql : prewarm_sql;
  }
  void ClearPrewarmSql() {
    prewarm_sql.clear();
    restricted_prewarm_sql.clear();
  }
  bool operator==(const Schedule&) const = default;
};

// Set in the id of every replica, and in no generation.
inline constexpr uint64_t kReplicaIdBit = uint64_t{1} << 63;
inline bool IsReplicaId(uint64_t generation) { return (generation & kReplicaIdBit) != 0; }

struct ReplicaRole {
  uint64_t id = 0;  // Rises with each placement. It replaces the generation in reports and in usage.
  uint64_t writer_generation = 0;
  std::string writer_agent_address;
  bool is_billed = true;  // False if it only warms the destination of a move.
  TUSKER_FIELDS(id, writer_generation, writer_agent_address, is_billed)

  bool operator==(const ReplicaRole&) const = default;
};

// One database on one host. Bounds, schedules and members can change while the compute runs.
struct Assignment {
  DatabaseId database_id = 0;
  std::string database_name;
  std::string owner_name;
  uint64_t generation = 0;
  std::vector<storage::Member> members;
  int min_units = 1;
  int max_units = 64;
  std::vector<Schedule> schedules;
  int64_t pool_bytes_per_unit = UnitScale().pool_bytes_per_unit;
  int64_t commit_timeout_ns = 10 * kSecond;
  int max_rollback_nodes = 2;
  // An operator's lower value, which the controller clears once the database serves.
  std::optional<int> opening_max_rollback_nodes;
  int64_t storage_quota_bytes = 0;  // Zero if there is none.
  // If not empty, the compute stores it as the database's default_transaction_isolation before it serves. The
  // controller then clears it.
  std::string initial_isolation;
  int hold_seconds = 30;  // How long demand must be low before a shrink.
  int cpu_percent = 70;   // The part of its cores that a size is chosen to use.
  // Rises when the password or the name changes. The agent refuses a gateway whose route has a lower one.
  uint64_t login_version = 0;
  int min_replicas = 0;
  // Set for a replica, whose `generation` is zero and whose `members` are empty. So a program of an older
  // release, which skips this field, cannot open the volume with it.
  std::optional<ReplicaRole> replica;
  TUSKER_FIELDS(database_id, database_name, owner_name, generation, members, min_units, max_units, schedules,
                pool_bytes_per_unit, commit_timeout_ns, max_rollback_nodes, opening_max_rollback_nodes,
                storage_quota_bytes, initial_isolation, hold_seconds, cpu_percent, login_version,
                min_replicas, replica)

  bool operator==(const Assignment&) const = default;
  // The value of ComputeReport::generation.
  uint64_t GetReportedGeneration() const { return replica ? replica->id : generation; }
};

inline constexpr int64_t kMinScheduleLeadUs = 15 * kSecond / kMicrosecond;

// What schedules assume until a compute has measured its own rate.
inline constexpr int64_t kDefaultWarmingBytesPerSecond = 100 * kMiB;

// When the compute applies the schedule, so that its pool can be filled by the start.
int64_t GetGrowthTimeUs(const Assignment& assignment, const Schedule& schedule,
                        int64_t warming_bytes_per_second = kDefaultWarmingBytesPerSecond);
// From when the host keeps the schedule's units free, so that neighbors have time to shrink.
int64_t GetReservationTimeUs(const Assignment& assignment, const Schedule& schedule);

// The most units that its schedules reserve at any moment of the interval, or zero.
int GetScheduledUnits(const Assignment& assignment, int64_t first_time_us, int64_t last_time_us);
// The most units that the database's host has to keep for it at any moment of the interval.
int GetReservedUnits(const Assignment& assignment, int64_t first_time_us, int64_t last_time_us);

// What the first compute after a move knows of its predecessor.
struct Handover {
  DatabaseId database_id = 0;
  int units = 1;
  // Sessions with advisory locks. No statement runs until they are back.
  int lock_holder_count = 0;
  uint64_t exited_generation = 0;  // Zero unless no compute of it can run again.
  // For CommitHandover. Random, and zero from an agent that does not know that call.
  uint64_t id = 0;
  TUSKER_FIELDS(database_id, units, lock_holder_count, exited_generation, id)
};

// A memory grant that covers the cap of whatever size is granted.
inline constexpr int64_t kWholeCap = 0;
// A compute starts with this memory grant, and an idle one needs no more.
inline constexpr int64_t kInitialMemoryBytes = 6 * kMiB;

// The agent writes this file and runs `tusker-compute FILE`.
struct ComputeConfig {
  Assignment assignment;
  int initial_units = 1;  // Already granted: the size before a restart.
  std::string cluster_key;
  std::string agent_address;
  std::string listen_address;  // For gateway links. The port may be 0.
  std::string zone;
  std::string directory;  // Local and private to this database: the lock file and spill files.
  Handover handover;
  int64_t initial_memory_bytes = kWholeCap;  // Already granted.
  std::string ledger_directory;  // See host_ledger.h. Empty if the agent is of an earlier release.
  TUSKER_FIELDS(assignment, initial_units, cluster_key, agent_address, listen_address, zone, directory,
                handover, initial_memory_bytes, ledger_directory)
};

absl::StatusOr<ComputeConfig> LoadComputeConfig(const std::string& path);

// Takes the file lock in `directory` for the life of the process. Fails if another compute holds it.
absl::Status LockAssignment(const std::string& directory);
std::string GetAssignmentLockPath(const std::string& directory);

// How far the compute has run the prewarm statements of an active schedule.
struct PrewarmOutcome {
  uint64_t schedule_id = 0;
  std::string state;  // "running", "succeeded" or "failed".
  std::string error_message;
  TUSKER_FIELDS(schedule_id, state, error_message)
};

// The columns of tusker_status, and the prewarms.
struct ComputeStatus {
  int units = 0;
  int target_units = 0;
  int min_units = 0;
  int max_units = 0;
  std::string resize_state;
  std::string resize_reason;
  int64_t buffer_pool_bytes = 0;
  int64_t buffer_pool_limit_bytes = 0;
  int64_t working_set_bytes = 0;
  int64_t memory_used_bytes = 0;
  int64_t memory_cap_bytes = 0;
  int64_t session_count = 0;
  int64_t page_hits = 0;
  int64_t page_misses = 0;
  double unit_seconds = 0;
  std::vector<PrewarmOutcome> prewarm_outcomes;
  TUSKER_FIELDS(units, target_units, min_units, max_units, resize_state, resize_reason, buffer_pool_bytes,
                buffer_pool_limit_bytes, working_set_bytes, memory_used_bytes, memory_cap_bytes,
                session_count, page_hits, page_misses, unit_seconds, prewarm_outcomes)
};

// The size that holds the compute's memory without its cache. A cap grows less than in proportion to the
// units, so the result is never too small.
int EstimateRequiredUnits(const ComputeStatus& status);

// A row of tusker_resize_history.
struct ResizeEvent {
  int64_t time_us = 0;
  int old_units = 0;
  int new_units = 0;
  std::string reason;
  TUSKER_FIELDS(time_us, old_units, new_units, reason)
};

}  // namespace tusker::control
