// Messages that an agent exchanges with its computes (types 150-169) and with gateways.
#pragma once

#include "common/process_metrics.h"
#include "control/assignment.h"

namespace tusker::control {

struct Acknowledgement {
  uint32_t unused = 0;
  TUSKER_FIELDS(unused)
};

// The value of ComputeReport::waiting_for while a starting compute does no work.
inline constexpr const char* kWaitingForLease = "waiting for the previous writer's read lease to expire";
inline constexpr const char* kLoadingCatalog = "loading the catalog";
inline constexpr const char* kNoRoomForCatalog = "its host has no room for its catalog";
inline constexpr const char* kLoadingSessions = "loading the sessions of the previous compute";

struct ReplicaState {
  bool is_warm = false;  // It has cached the writer's pages, as far as its size allows.
  bool is_writer_silent = false;
  TUSKER_FIELDS(is_warm, is_writer_silent)

  bool operator==(const ReplicaState&) const = default;
};

// Which of its units a compute uses. At most a second old. All zero for a replica and before protocol
// version 6.
struct UnitDemand {
  int needed_units = 0;  // The present demand, up to the size.
  int warm_units = 0;    // The size whose cache the working set has used within the hold.
  // When the units above needed_units were last in use, on the host's monotonic clock.
  int64_t last_needed_ns = 0;
  bool grows_for_cache = false;  // It requests more units only to save misses.
  TUSKER_FIELDS(needed_units, warm_units, last_needed_ns, grows_for_cache)

  bool operator==(const UnitDemand&) const = default;
};

// Compute to agent, after connecting and whenever a field changes.
struct ComputeReport {
  static constexpr uint16_t kType = 150;

  DatabaseId database_id = 0;
  uint64_t generation = 0;
  std::string address;      // Empty until the compute serves.
  std::string waiting_for;  // Why it does not serve yet.
  int held_units = 0;       // The grant that it keeps.
  int requested_units = 0;  // At least held_units.
  uint64_t request_sequence = 0;
  int64_t held_memory_bytes = kWholeCap;
  bool needs_memory = false;  // More than held_memory_bytes.
  int64_t start_time_us = 0;  // When it began to serve. Identifies the process.
  double unit_seconds = 0;    // Since then.
  bool lacks_quorum = false;  // It serves, and its commits are stalled.
  // The size without which a waiting statement cannot go on, or zero. At most requested_units.
  int required_units = 0;
  std::optional<ReplicaState> replica;  // Until its promotion.
  // While it loads its catalog or resumes sessions: the size that they need, or zero. They held those units
  // before, so minimum sizes give way. At most requested_units.
  int state_units = 0;
  UnitDemand demand;
  TUSKER_FIELDS(database_id, generation, address, waiting_for, held_units, requested_units, request_sequence,
                held_memory_bytes, needs_memory, start_time_us, unit_seconds, lacks_quorum, required_units,
                replica, state_units, demand)
};

// Agent to compute: the answer to the request with this sequence. A partial grant may be raised later.
struct UnitGrant {
  static constexpr uint16_t kType = 151;

  uint64_t request_sequence = 0;
  int units = 0;
  std::string shortage;  // Why fewer units or less memory than requested were granted.
  int64_t memory_bytes = kWholeCap;
  int64_t max_cap_bytes = 0;  // The host can never grant a larger cap. Zero if that is unknown.
  TUSKER_FIELDS(request_sequence, units, shortage, memory_bytes, max_cap_bytes)
};

// Agent to compute. A writer's assignment promotes a replica.
struct AssignmentUpdate {
  static constexpr uint16_t kType = 152;

  Assignment assignment;
  Handover handover;  // For a promotion.
  TUSKER_FIELDS(assignment, handover)
};

// Agent to compute: the host is short, so shrink toward the current demand without the usual hold.
struct ShrinkRequest {
  static constexpr uint16_t kType = 153;

  int max_units = 0;  // If not zero, its share of the host, to which it shrinks even below its demand.
  int64_t max_memory_bytes = 0;  // If not zero, a schedule needs the rest of its grant, even if it is busy.
  int kept_units = 0;            // The host needs no more than a shrink to this size.
  TUSKER_FIELDS(max_units, max_memory_bytes, kept_units)
};

// The open sessions that may have logged in under a name that the database no longer has.
struct FormerLogins {
  std::string database_name;
  int64_t last_start_time_us = 0;  // They are those whose backend_start is at most this.
  int64_t session_count = 0;
  TUSKER_FIELDS(database_name, last_start_time_us, session_count)
};

// What counts toward the storage quota, and what keeps it from being freed.
struct SpaceUsage {
  std::optional<int64_t> used_bytes;  // See buffer::SpaceLimit::GetUsedBytes.
  int64_t undo_bytes = 0;
  int64_t oldest_snapshot_lag_bytes = 0;
  uint32_t oldest_transaction_pid = 0;  // Zero if none is open.
  double oldest_transaction_seconds = 0;
  TUSKER_FIELDS(used_bytes, undo_bytes, oldest_snapshot_lag_bytes, oldest_transaction_pid,
                oldest_transaction_seconds)
};

struct ReplicaDescription {
  bool is_ready = false;  // It is warm, and follows the writer.
  int64_t lag_bytes = 0;
  int64_t statement_count = 0;  // The requests that it has answered.
  int64_t refused_count = 0;    // Those that it has left to the writer.
  TUSKER_FIELDS(is_ready, lag_bytes, statement_count, refused_count)
};

// Counters since the compute started.
struct ComputeActivity {
  uint64_t transaction_count = 0;
  std::vector<std::pair<std::string, uint64_t>> error_counts;  // By SQLSTATE class.
  std::vector<std::pair<std::string, double>> wait_seconds;    // By TYPE:EVENT.
  LatencyHistogram statement_latency;
  LatencyHistogram commit_latency;
  LatencyHistogram page_read_latency;
  int64_t cpu_ns = 0;
  int64_t throttled_ns = 0;
  uint64_t log_bytes = 0;  // Since the database was created.
  TUSKER_FIELDS(transaction_count, error_counts, wait_seconds, statement_latency, commit_latency,
                page_read_latency, cpu_ns, throttled_ns, log_bytes)
};

struct ComputeDescription {
  int pid = 0;
  std::string waiting_for;  // Not empty if the compute does not serve.
  ComputeStatus status;
  std::vector<ResizeEvent> history;
  int64_t worker_stall_ns = 0;  // For how long one of its workers is known not to have run a task.
  bool is_outdated = false;  // Set by the agent: the process does not run the program that is installed now.
  // No value unless it was requested, or if the agent or compute is of an older release.
  std::optional<std::vector<FormerLogins>> former_logins;
  std::optional<SpaceUsage> space_usage;      // Likewise.
  std::optional<ReplicaDescription> replica;  // Its `status` has only the size and the memory.
  bool can_stream_log = false;    // It answers OpenReplicaStream, unlike a writer of an older release.
  uint64_t activity_version = 0;  // Constant while no session is active.
  std::optional<ComputeActivity> activity;  // Comes with `space_usage`.
  // Set by the agent: the Assignment::login_version that is durable on the host and that the serving compute
  // has been sent, or zero. No value from an agent of 0.2.0 or earlier.
  std::optional<uint64_t> stored_login_version;
  TUSKER_FIELDS(pid, waiting_for, status, history, worker_stall_ns, is_outdated, former_logins, space_usage,
                replica, can_stream_log, activity_version, activity, stored_login_version)
};

// Controller to agent, and agent to compute.
struct DescribeCompute {
  static constexpr uint16_t kType = 154;
  using Reply = ComputeDescription;

  DatabaseId database_id = 0;
  bool includes_history = false;
  bool includes_former_logins = false;
  bool includes_space_usage = false;
  TUSKER_FIELDS(database_id, includes_history, includes_former_logins, includes_space_usage)
};

// Controller to compute, as the only message of a link. Succeeds once the compute refuses the owner's logins
// under a lower version, and will after a restart of its host. A compute of 0.2.0 or earlier closes the link.
struct StoreLoginVersion {
  static constexpr uint16_t kType = 189;
  using Reply = Acknowledgement;

  DatabaseId database_id = 0;
  uint64_t generation = 0;
  uint64_t login_version = 0;
  TUSKER_FIELDS(database_id, generation, login_version)
};

// Compute to agent, and agent to controller. Succeeds only if etcd has this generation now.
struct ConfirmGeneration {
  static constexpr uint16_t kType = 155;
  using Reply = Acknowledgement;

  DatabaseId database_id = 0;
  uint64_t generation = 0;
  TUSKER_FIELDS(database_id, generation)
};

struct ComputeLocation {
  std::string address;
  uint64_t generation = 0;  // Zero from an agent of protocol version 2 or lower.
  // Instead of the above: the encoded Route of a successor, which the controller may have failed to send.
  std::string successor_route;
  TUSKER_FIELDS(address, generation, successor_route)
};

// Gateway to agent. Fails, with the reason, while the compute does not serve.
struct LocateCompute {
  static constexpr uint16_t kType = 156;
  using Reply = ComputeLocation;
  // Of the call's kFailedPrecondition, if only other starts delay this one.
  static constexpr const char* kQueuedMessage = "its host is starting other computes first";

  DatabaseId database_id = 0;
  std::optional<uint64_t> login_version;  // The call fails with kUnauthenticated if it is outdated.
  std::optional<uint64_t> generation;     // Of the gateway's route, if it accepts a `successor_route`.
  TUSKER_FIELDS(database_id, login_version, generation)
};

// Controller to agent, and agent to compute. The compute saves its sessions in the volume and exits. Fails
// with kAborted, and keeps them all, if a transaction stays open or a gateway or the volume does not answer.
// Likewise with kFailedPrecondition, if the sessions leave a successor no memory to load them.
struct HandOverSessions {
  static constexpr uint16_t kType = 157;
  using Reply = Handover;

  DatabaseId database_id = 0;
  // They would not learn the new route, so a session on one of them calls the handover off.
  std::vector<uint32_t> disconnected_gateway_indexes;
  TUSKER_FIELDS(database_id, disconnected_gateway_indexes)
};

struct HandoverDecision {
  bool is_committed = false;  // The agent does not have that generation, and will not start it by itself.
  TUSKER_FIELDS(is_committed)
};

// Agent to agent: the assignment of a committed handover, which the controller may have failed to send. It is
// ignored unless the controller has prepared this host for it, and has said nothing of the database since.
struct ForwardAssignment {
  static constexpr uint16_t kType = 164;
  using Reply = Acknowledgement;

  uint64_t previous_generation = 0;
  Assignment assignment;
  Handover handover;
  TUSKER_FIELDS(previous_generation, assignment, handover)
};

// What an agent needs to finish a committed handover without the controller.
struct Successor {
  std::string agent_address;
  ForwardAssignment request;
  std::string route;  // Encoded.
  TUSKER_FIELDS(agent_address, request, route)
};

// Controller to agent, after HandOverSessions or a ComputeFault with a `handover_id`. The agent removes the
// database, unless it has resumed the sessions on a compute of the same generation, or the fault has ended. A
// repeated call gets the same answer.
struct CommitHandover {
  static constexpr uint16_t kType = 163;
  using Reply = HandoverDecision;

  DatabaseId database_id = 0;
  uint64_t generation = 0;
  uint64_t handover_id = 0;
  std::optional<Successor> successor;
  TUSKER_FIELDS(database_id, generation, handover_id, successor)
};

// A compute holds a CPU slot for at most this long, and then queues again.
inline constexpr int64_t kMaxCpuSlotNs = 10 * kSecond;

// Compute to agent. Either way it gives up the slot that it holds.
struct CpuSlotRequest {
  static constexpr uint16_t kType = 158;

  bool needs_slot = false;
  TUSKER_FIELDS(needs_slot)
};

// Agent to compute: at once, and again when a request that had to queue is granted.
struct CpuSlotGrant {
  static constexpr uint16_t kType = 159;

  std::string shortage;  // Empty if the slot is granted.
  TUSKER_FIELDS(shortage)
};

// Agent to compute: the size past which the database would take too much of its storage nodes' free space.
struct StorageShare {
  static constexpr uint16_t kType = 160;

  int64_t limit_bytes = 0;
  TUSKER_FIELDS(limit_bytes)
};

// Controller to agent, and agent to compute. Analyzes the statements without running them, and fails with
// kInvalidArgument if one has an error or is not read-only.
struct CheckPrewarmSql {
  static constexpr uint16_t kType = 161;
  using Reply = Acknowledgement;

  DatabaseId database_id = 0;
  std::string sql;
  bool is_restricted = false;  // See Schedule::restricted_prewarm_sql.
  TUSKER_FIELDS(database_id, sql, is_restricted)
};

struct LogLines {
  std::string text;
  TUSKER_FIELDS(text)
};

// Controller to agent: the last lines of a compute's log.
struct ReadComputeLog {
  static constexpr uint16_t kType = 162;
  using Reply = LogLines;

  DatabaseId database_id = 0;
  uint32_t max_line_count = 0;
  TUSKER_FIELDS(database_id, max_line_count)
};

// The calls of types 161, 162, 176, 177 and 179 need a peer of this rpc::Channel::GetPeerVersion.
inline constexpr uint16_t kReconcilingPeerVersion = 2;

}  // namespace tusker::control
