// What the controller stores in etcd.
#pragma once

#include <algorithm>
#include <set>

#include "control/controller_messages.h"
#include "storage_protocol/admin.h"
#include "storage_protocol/log_format.h"
#include "storage_protocol/seeding.h"

namespace tusker::controller {

enum class DatabaseState : uint8_t {
  kCreating,  // Its volume is being created. No client can connect.
  kReady,
  kDropped,  // Its compute is stopped, and its data is kept for the grace period.
  kPurging,  // Its copies are being deleted.
};

// A period in which a database was ready under one name.
struct NameInterval {
  std::string name;
  int64_t start_time_us = 0;
  int64_t end_time_us = INT64_MAX;  // Exclusive.
  TUSKER_FIELDS(name, start_time_us, end_time_us)
};

struct StandbyRecord {
  std::string host;  // Empty if there is no standby. Never the writer's.
  uint64_t id = 0;   // These two are those of control::ReplicaRole.
  bool is_billed = false;
  int64_t move_deadline_us = 0;  // A move to `host` waits until then for it to become warm.
  TUSKER_FIELDS(host, id, is_billed, move_deadline_us)
};

// What another leader needs to finish a clone or restore.
struct SeedingState {
  control::DatabaseId cloned_id = 0;  // Zero for a restore.
  storage::Lsn archive_end_lsn = 0;
  uint64_t estimated_bytes = 0;
  storage::Lsn start_lsn = 0;  // Only valid with `end_lsn`.
  std::optional<storage::Lsn> end_lsn;
  control::DatabaseId replaced_id = 0;  // For a restore in place.
  bool was_source_recovering = false;   // The clone was planned after the source's `db recover` had begun.
  std::optional<storage::SeedOrigin> origin;  // Absent in a record of an older release.
  bool is_queued = false;  // No storage node has been called, so `origin` may still change.
  TUSKER_FIELDS(cloned_id, archive_end_lsn, estimated_bytes, start_lsn, end_lsn, replaced_id,
                was_source_recovering, origin, is_queued)
};

struct DatabaseRecord {
  control::Assignment assignment;
  DatabaseState state = DatabaseState::kCreating;
  std::string host;
  pgwire::ScramVerifier verifier;
  int64_t create_time_us = 0;
  int64_t drop_time_us = 0;
  uint64_t last_schedule_id = 0;
  // While the membership changes: the members that it changes to.
  std::vector<storage::Member> next_members;
  // Rises with each change. It decides between this record and its copies on the storage nodes.
  uint64_t version = 1;
  // The change to `next_members` is forced, without a quorum of the old members.
  bool is_rebuilding = false;
  // The last one under which the controller itself opened the volume.
  uint64_t controller_generation = 0;
  int archive_retention_seconds = 7 * 24 * 3600;  // With zero, the database is not archived.
  // The latest intervals, oldest first. Empty in a record of an older release; see GetNameHistory.
  std::vector<NameInterval> name_history;
  int64_t purge_time_us = 0;
  // It is dropped, and the controller has yet to open its volume. That fences a compute that the agent could
  // not stop, and tells the storage nodes the last commit, so that they can archive it.
  bool needs_fencing = false;
  // If not zero, it is dropped for good, and is purged as soon as it is fenced and archived.
  int64_t purge_request_time_us = 0;
  // An encoded TentativeChange, or nothing. It is set only in etcd, never in StateStore's copy.
  std::string tentative_change;
  // It is purged only because its creation seemed unfinished. If the record came from a backup, the database
  // may have become ready on other nodes, so this purge deletes and outranks no copy that has been used.
  bool is_abandoned_creation = false;
  // The part of the grace period that leaders have measured on their monotonic clocks and saved.
  int64_t elapsed_grace_ns = 0;
  // The latest ones, oldest first. They tell a host that was cut off when its generation ended.
  std::vector<uint64_t> previous_generations;
  // The host that its last move left. It may return there, even if that drains, when no other host can run
  // it.
  std::string move_source_host;
  // `name_history` starts when it first became ready, so it had no name before.
  bool is_name_history_complete = false;
  control::DatabaseId replaced_id = 0;  // The database that it was restored in place of, or zero.
  StandbyRecord standby;
  std::vector<StandbyRecord> read_replicas;  // The replicas after the standby, each on a host of its own.
  // The latest ones by replica id, oldest first. Like `previous_generations`, they end the usage of a lost
  // host.
  std::vector<std::pair<uint64_t, int64_t>> replica_end_times_us;
  // It was restored in place, and a dropped database of its name may still commit. No agent gets its
  // assignment until this is cleared.
  bool is_assignment_withheld = false;
  // Of a dropped database: the destination of a move that was undecided at the drop. It may have a compute
  // too.
  std::string undecided_host;
  // Set by `db recover`. Once that has ended, it has the volume's last opening, which shows what was
  // abandoned even if the storage nodes are lost.
  std::optional<storage::History> recovery_history;
  // The schedules whose prewarm statements the storage nodes' copy of this record had no room for.
  std::vector<uint64_t> lost_prewarm_schedule_ids;
  std::optional<SeedingState> seeding;
  // Storage nodes that were down when they ceased to be members, and so may return with a copy. The latest
  // ones.
  std::vector<std::string> absent_member_names;
  // See Fleet::ReleaseOutdatedName. Its audit gives it a new generation.
  bool has_unpublished_name = false;
  // Of a branch: the first database of the chain of branches that it comes from, which may no longer exist.
  control::DatabaseId branch_root_id = 0;
  TUSKER_FIELDS(assignment, state, host, verifier, create_time_us, drop_time_us, last_schedule_id,
                next_members, version, is_rebuilding, controller_generation, archive_retention_seconds,
                name_history, purge_time_us, needs_fencing, purge_request_time_us, tentative_change,
                is_abandoned_creation, elapsed_grace_ns, previous_generations, move_source_host,
                is_name_history_complete, replaced_id, standby, replica_end_times_us, is_assignment_withheld,
                undecided_host, read_replicas, recovery_history, lost_prewarm_schedule_ids, seeding,
                absent_member_names, has_unpublished_name, branch_root_id)

  // The standby first.
  std::vector<const StandbyRecord*> ListReplicas() const {
    std::vector<const StandbyRecord*> replicas;
    if (!standby.host.empty()) replicas.push_back(&standby);
    for (const StandbyRecord& replica : read_replicas) replicas.push_back(&replica);
    return replicas;
  }
  const StandbyRecord* FindReplica(const std::string& host_name) const {
    for (const StandbyRecord* replica : ListReplicas()) {
      if (replica->host == host_name) return replica;
    }
    return nullptr;
  }

  uint64_t GetMaxGeneration() const { return std::max(assignment.generation, controller_generation); }
  // The databases for which it is equal may share run files.
  control::DatabaseId GetSharingGroup() const {
    return branch_root_id != 0 ? branch_root_id : assignment.database_id;
  }
  bool IsResumableSeeding() const { return state == DatabaseState::kCreating && seeding.has_value(); }
  bool IsRecoveryOutcomeUnknown() const { return recovery_history.has_value() && recovery_history->empty(); }
  // The members and the newcomers.
  std::vector<storage::Member> ListAllMembers() const {
    std::vector<storage::Member> members = assignment.members;
    for (const storage::Member& member : next_members) {
      if (FindMember(members, member.name) == nullptr) members.push_back(member);
    }
    return members;
  }
  // The nodes that must stay registered for it.
  std::set<std::string> ListUsedNodeNames() const {
    std::set<std::string> names;
    if (state == DatabaseState::kPurging) return names;
    if (state != DatabaseState::kDropped) names.insert(host);
    for (const storage::Member& member : ListAllMembers()) names.insert(member.name);
    return names;
  }
};

// True if the database of this copy has been ready.
inline bool IsUsedCopy(const storage::VolumeStatus& copy) {
  return copy.catalog_entry.version != 0 || copy.promised_epoch.generation != 0;
}

// What a restore holds.
struct RestoredMoment {
  int64_t time_us = 0;
  bool lacks_later_commits =
      false;  // The latest moment was requested, and the source is known to have gone on.
  TUSKER_FIELDS(time_us, lacks_later_commits)
};

// Proof that an API request has made its change. It is stored in the same transaction as the change.
struct Receipt {
  std::string key_hash;      // Of the Idempotency-Key. Empty if there was none: nothing is stored then.
  std::string request_hash;  // Of the method, target and body.
  std::string salt;          // Of a new password, which is derived again for a repeated request.
  uint64_t schedule_id = 0;  // The database's last one after the change.
  control::DatabaseId database_id = 0;  // Of the changed database.
  std::optional<RestoredMoment> restored_moment;
  TUSKER_FIELDS(key_hash, request_hash, salt, schedule_id, database_id, restored_moment)
};

// A change of a database's compute that takes effect only if the old one's agent commits the handover.
struct TentativeChange {
  DatabaseRecord record;
  Receipt receipt;
  uint64_t handover_id = 0;
  TUSKER_FIELDS(record, receipt, handover_id)
};

using DatabaseGenerations = std::vector<std::pair<control::DatabaseId, uint64_t>>;

struct NodeRecord {
  std::string name;
  control::NodeRole role = control::NodeRole::kStorage;
  std::string zone;
  std::string address;
  int budget_units = 0;
  uint32_t gateway_index = 0;
  bool is_draining = false;  // It gets nothing new, and what it has moves away.
  // Of an agent or gateway: rpc::Channel::GetPeerVersion at its last registration. A release whose computes
  // raise a stored format must raise it too.
  uint16_t protocol_version = 1;
  bool supports_replicas = false;
  int64_t budget_bytes = 0;  // Zero if the agent is of an older release.
  // Those under which an agent that has lost this name may still run a database.
  DatabaseGenerations shared_generations;
  std::string channel_binding_address;  // See control::RegisterNode.
  TUSKER_FIELDS(name, role, zone, address, budget_units, gateway_index, is_draining, protocol_version,
                supports_replicas, budget_bytes, shared_generations, channel_binding_address)

  bool operator==(const NodeRecord&) const = default;
};

}  // namespace tusker::controller
