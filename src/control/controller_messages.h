// Messages that the controller exchanges with agents and gateways (types 170-189).
#pragma once

#include "control/agent_messages.h"
#include "pgwire/scram.h"

namespace tusker::control {

enum class NodeRole : uint8_t { kStorage, kAgent, kGateway, kController };

inline constexpr int64_t kHeartbeatIntervalNs = 500 * kMillisecond;
inline constexpr int64_t kHeartbeatTimeoutNs = 2500 * kMillisecond;

// Agent or gateway to controller, first on each connection. The controller answers with a complete HostUpdate
// or RouteUpdate, and then sends the changes.
struct RegisterNode {
  static constexpr uint16_t kType = 170;

  std::string name;
  NodeRole role = NodeRole::kAgent;
  std::string zone;
  std::string address;
  int budget_units = 0;  // Of an agent.
  // The members of an agent's assignments, where the controller looks for databases that etcd lacks.
  std::vector<storage::Member> storage_nodes;
  // The index in the ids of a gateway's sessions. It keeps that one if etcd has lost its record.
  std::optional<uint32_t> gateway_index;
  // The database and generation of each of an agent's computes that serves, and so may have sessions.
  std::vector<std::pair<DatabaseId, uint64_t>> serving_generations;
  bool supports_replicas = false;
  int64_t budget_bytes = 0;  // Of an agent. An older one reports it only in its heartbeats.
  // Those whose computes the agent has not found running. Its disk may be a copy of another host's.
  std::vector<DatabaseId> started_database_ids;
  // The host and port at which a gateway's clients get channel binding, or empty if they get none.
  std::string channel_binding_address;
  TUSKER_FIELDS(name, role, zone, address, budget_units, storage_nodes, gateway_index, serving_generations,
                supports_replicas, budget_bytes, started_database_ids, channel_binding_address)
};

struct ComputeSummary {
  DatabaseId database_id = 0;
  std::string address;
  int granted_units = 0;
  uint64_t generation = 0;
  TUSKER_FIELDS(database_id, address, granted_units, generation)
};

struct ComputeList {
  std::vector<ComputeSummary> computes;
  TUSKER_FIELDS(computes)
};

// Standby controller to agent.
struct ListComputes {
  static constexpr uint16_t kType = 179;
  using Reply = ComputeList;

  uint32_t unused = 0;
  TUSKER_FIELDS(unused)
};

// Why a database that is assigned to a host does not serve there.
struct ComputeFault {
  enum class Kind : uint8_t {
    kCannotRun,  // The host cannot store the assignment, or start or end the process.
    kNoQuorum,   // The cause may be the host's network, or the storage nodes.
  };

  DatabaseId database_id = 0;
  uint64_t generation = 0;
  Kind kind = Kind::kCannotRun;
  std::string message;
  // For the failover's CommitHandover, because the fault may end first. Zero from an agent without that call.
  uint64_t handover_id = 0;
  int required_units = 0;
  TUSKER_FIELDS(database_id, generation, kind, message, handover_id, required_units)
};

// A host whose agent does not answer a gateway, although another host's does.
struct SilentHost {
  std::string agent_address;
  int64_t silence_ns = 0;
  TUSKER_FIELDS(agent_address, silence_ns)
};

struct WarmReplica {
  DatabaseId database_id = 0;
  uint64_t id = 0;
  bool is_writer_silent = false;
  TUSKER_FIELDS(database_id, id, is_writer_silent)
};

struct HeartbeatReply {
  int64_t wall_time_us = 0;  // The controller's. Zero from 0.2.0 or earlier.
  uint32_t unused = 0;       // First on the wire, because those releases reply with an Acknowledgement.
  TUSKER_FIELDS(unused, wall_time_us)
};

// Agent or gateway to controller.
struct Heartbeat {
  static constexpr uint16_t kType = 171;
  using Reply = HeartbeatReply;

  std::vector<ComputeSummary> changed_computes;  // Since the last heartbeat on this connection.
  // What the host cannot grant although neighbors were asked to shrink. It is short if either is positive.
  int short_units = 0;
  int64_t short_bytes = 0;
  // What is neither granted nor reserved.
  int free_units = 0;
  int64_t free_bytes = 0;
  // While the host is short: idle databases whose departure would help, the best first, and then busy ones
  // that keep the units of a reservation.
  std::vector<DatabaseId> movable_ids;
  int64_t budget_bytes = 0;
  std::vector<ComputeFault> faults;  // Always all of them, so that a lost report needs no repair.
  bool has_unreported_usage = false;
  std::vector<int64_t> movable_bytes;    // The memory grant of each of `movable_ids`.
  std::vector<SilentHost> silent_hosts;  // From a gateway.
  // From a gateway: the computes that it has linked to since its last heartbeat on this connection, or all of
  // them in the first. Their agents may be down.
  std::vector<ComputeSummary> linked_computes;
  std::vector<WarmReplica> warm_replicas;  // Always all of them.
  // The previous heartbeat showed that this node's wall clock minus the controller's is between these.
  int64_t min_clock_offset_us = 0;
  int64_t max_clock_offset_us = 0;
  // The databases whose schedules lack units that a neighbor does not give up.
  std::vector<DatabaseId> blocked_schedule_ids;
  TUSKER_FIELDS(changed_computes, short_units, short_bytes, free_units, free_bytes, movable_ids, budget_bytes,
                faults, has_unreported_usage, movable_bytes, silent_hosts, linked_computes, warm_replicas,
                min_clock_offset_us, max_clock_offset_us, blocked_schedule_ids)
};

// What one database has used in one hour, as one meter has counted it so far.
struct UsageReport {
  DatabaseId database_id = 0;
  std::string database_name;
  int64_t hour = 0;       // Unix time in seconds, divided by 3600.
  uint64_t meter_id = 0;  // Random and nonzero. A meter's count never decreases.
  double unit_seconds = 0;
  double replica_unit_seconds = 0;  // The part of `unit_seconds` that replicas used.
  // The start time of the last compute that has added to the totals, and the totals before it did. A meter
  // that restarts from an outdated file has lost part of those, and the ledger then keeps the higher ones.
  int64_t compute_start_time_us = 0;
  double base_unit_seconds = 0;
  double base_replica_unit_seconds = 0;
  uint64_t stored_bytes = 0;  // The ledger's sample. Only in an agent's backup.
  TUSKER_FIELDS(database_id, database_name, hour, meter_id, unit_seconds, replica_unit_seconds,
                compute_start_time_us, base_unit_seconds, base_replica_unit_seconds, stored_bytes)

  // For the compute of `generation`, which may be the id of a replica. No total falls below zero.
  void AddUnitSeconds(uint64_t generation, double increase) {
    unit_seconds = std::max(unit_seconds + increase, 0.0);
    if (IsReplicaId(generation)) replica_unit_seconds = std::max(replica_unit_seconds + increase, 0.0);
  }
};

// The total of a database's current hour, and how fast it grows.
struct UsageRate {
  UsageReport total;
  int units = 0;  // Zero if its compute has ended.
  uint64_t generation = 0;
  TUSKER_FIELDS(total, units, generation)
};

// With it, the controller can bill the time between a host's last totals and its failure.
struct UsageProgress {
  uint64_t meter_id = 0;
  int64_t monotonic_ns = 0;  // On the host's clock.
  bool is_complete = false;  // Otherwise `rates` are those that have changed.
  std::vector<UsageRate> rates;
  TUSKER_FIELDS(meter_id, monotonic_ns, is_complete, rates)
};

// The database failed over or was dropped at that time, which a host that was cut off learns late.
struct UsageEnd {
  DatabaseId database_id = 0;
  uint64_t generation = 0;
  int64_t time_us = 0;
  TUSKER_FIELDS(database_id, generation, time_us)
};

struct UsageReply {
  uint32_t unused = 0;
  std::vector<UsageEnd> ends;  // Of the rates whose generation has ended.
  TUSKER_FIELDS(unused, ends)
};

inline constexpr size_t kMaxUsageReportsPerCall = 4096;

// Agent to controller. Succeeds once etcd has the reports. Repeating one is harmless, since the controller
// keeps the maximum for each database, hour and meter.
struct ReportUsage {
  static constexpr uint16_t kType = 175;
  using Reply = UsageReply;

  std::vector<UsageReport> reports;
  std::optional<UsageProgress> progress;
  TUSKER_FIELDS(reports, progress)
};

// Controller to agent.
struct HostUpdate {
  static constexpr uint16_t kType = 172;
  using Reply = Acknowledgement;

  bool is_complete = false;  // Every other database is removed.
  std::vector<Assignment> assignments;
  std::vector<DatabaseId> removed_database_ids;
  Handover handover;  // Of an assignment that has moved here.
  // A state that is too large for one message comes in several. The last names the databases of the others.
  std::vector<DatabaseId> retained_database_ids;
  // Not among `assignments`, where an agent of an older release would take them for those of writers.
  std::vector<Assignment> replica_assignments;
  TUSKER_FIELDS(is_complete, assignments, removed_database_ids, handover, retained_database_ids,
                replica_assignments)
};

// Controller to agent, before a database leaves its host. Fails with kFailedPrecondition unless this host can
// store the assignment, give the compute a port, and reach enough storage nodes to open the volume.
struct PrepareCompute {
  static constexpr uint16_t kType = 176;
  using Reply = Acknowledgement;

  Assignment assignment;
  int required_units = 0;  // For its sessions. They must fit beside what the other databases cannot give up.
  TUSKER_FIELDS(assignment, required_units)
};

enum class VolumeAccess : uint8_t {
  kNone,
  kReachable,  // A write quorum of its members answers.
  kOpenable,   // And their copies are sufficient.
};

struct VolumeProbe {
  DatabaseId database_id = 0;
  std::vector<storage::Member> members;
  int max_rollback_nodes = 0;
  TUSKER_FIELDS(database_id, members, max_rollback_nodes)
};

inline VolumeProbe MakeVolumeProbe(const Assignment& assignment) {
  return {assignment.database_id, assignment.members,
          assignment.opening_max_rollback_nodes.value_or(assignment.max_rollback_nodes)};
}

struct AccessibleVolumes {
  std::vector<DatabaseId> database_ids;
  TUSKER_FIELDS(database_ids)
};

// Controller to agent. It answers when the host has the access to every volume, or after the timeout.
struct ProbeVolumes {
  static constexpr uint16_t kType = 177;
  using Reply = AccessibleVolumes;

  std::vector<VolumeProbe> volumes;
  VolumeAccess access = VolumeAccess::kOpenable;
  int64_t timeout_ns = 0;
  TUSKER_FIELDS(volumes, access, timeout_ns)
};

// Controller to agent, periodically.
struct StorageSpace {
  static constexpr uint16_t kType = 178;

  // What each storage node that answers can still give to volumes, by name.
  std::vector<std::pair<std::string, int64_t>> available_bytes;
  TUSKER_FIELDS(available_bytes)
};

struct Route {
  DatabaseId database_id = 0;
  std::string database_name;
  std::string owner_name;
  pgwire::ScramVerifier verifier;
  std::string agent_address;
  uint64_t generation = 0;
  std::string compute_address;  // Only while the agent is down.
  uint64_t login_version = 0;   // See Assignment.
  std::vector<std::string> replica_agent_addresses;
  bool is_unaudited = false;  // The record may be from a snapshot of etcd.
  TUSKER_FIELDS(database_id, database_name, owner_name, verifier, agent_address, generation, compute_address,
                login_version, replica_agent_addresses, is_unaudited)
};

// The top bits of a session id are the index of its gateway.
struct GatewayPeer {
  std::string name;
  uint32_t index = 0;
  std::string address;
  TUSKER_FIELDS(name, index, address)
};
// The session ids of the indexes up to 512 are those of application gateways.
inline constexpr uint32_t kMaxGatewayCount = 480;

// Controller to gateway.
struct RouteUpdate {
  static constexpr uint16_t kType = 173;
  using Reply = Acknowledgement;

  bool is_complete = false;  // Every other database is removed.
  std::vector<Route> routes;
  std::vector<DatabaseId> removed_database_ids;
  std::vector<GatewayPeer> gateways;         // Always all of them.
  std::vector<std::string> agent_addresses;  // Likewise.
  std::vector<DatabaseId>
      retained_database_ids;  // They serve, although the controller lacks their current records.
  TUSKER_FIELDS(is_complete, routes, removed_database_ids, gateways, agent_addresses, retained_database_ids)
};

// A client's CancelRequest, from the gateway that received it to the one that has the session.
struct ForwardCancel {
  static constexpr uint16_t kType = 174;
  using Reply = Acknowledgement;

  uint32_t session_id = 0;
  uint32_t secret = 0;
  TUSKER_FIELDS(session_id, secret)
};

}  // namespace tusker::control
