#include "controller/auditor.h"

#include "common/log.h"
#include "common/status.h"
#include "control/state_file.h"
#include "controller/handover_commit.h"
#include "io/fiber.h"
#include "io/parallel.h"
#include "storage_protocol/quorum.h"

namespace tusker::controller {
namespace {

constexpr int64_t kCallTimeoutNs = 1500 * kMillisecond;
constexpr int64_t kRetainedInventoryIntervalNs = 2 * kSecond;
constexpr size_t kMaxFiberCount = 64;
constexpr int64_t kTombstoneRetentionUs = 7 * 24 * 3600 * kSecond / kMicrosecond;

// A rebuilt copy has no record until a leader or its peers supply one, and may have lost the newest. While
// the volume has a quorum it still counts, since failovers would otherwise stop.
bool CanConfirmRecord(const storage::VolumeStatus& copy, size_t silent_count) {
  return copy.catalog_entry.version != 0 || silent_count <= storage::kMemberCount - storage::kWriteQuorum;
}

}  // namespace

void Auditor::WaitForInventory(const std::vector<storage::Member>& storage_nodes) {
  const auto is_needed = [&] {
    return store_.IsLeader() &&
           (inventory_term_ != store_.GetTerm() ||
            std::any_of(storage_nodes.begin(), storage_nodes.end(),
                        [&](const storage::Member& node) { return !polled_names_.contains(node.name); }));
  };
  if (!is_needed()) return;
  const std::lock_guard lock(audit_mutex_);
  if (is_needed()) Audit({.includes_all_volumes = true}, storage_nodes);
}

void Auditor::AuditIfDue() {
  WaitForInventory();
  const std::lock_guard lock(audit_mutex_);
  const std::set<uint64_t> boot_ids = ListBootIds();
  const bool has_new_node = !std::includes(inventory_boot_ids_.begin(), inventory_boot_ids_.end(),
                                           boot_ids.begin(), boot_ids.end());
  const bool awaits_records = !nodes_.ListNodesOfRetainedDatabases().empty();
  if (has_new_node ||
      io::GetMonotonicNs() - inventory_time_ns_ >=
          std::min(inventory_interval_ns_, awaits_records ? kRetainedInventoryIntervalNs : INT64_MAX))
    return Audit({.includes_all_volumes = true}, {});
  storage::NodeStatusRequest request;
  for (const auto& [id, record] : store_.GetDatabases()) {
    if (!store_.IsAudited(id)) request.volume_ids.push_back(id);
  }
  if (!request.volume_ids.empty()) Audit(request, {});
}

absl::Status Auditor::CheckNoRecordIsMissing(const std::string& database_name) const {
  const auto [begin, end] = newer_versions_.equal_range(database_name);
  const bool awaits_adoption = std::any_of(begin, end, [&](const auto& entry) {
    const auto& [id, version] = entry.second;
    return fleet_.GetStoredVersion(id) < version;
  });
  if (!awaits_adoption && nodes_.ListNodesOfRetainedDatabases().empty()) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("etcd has no current record of database \"{}\", and its records are still being restored "
                  "from the storage nodes",
                  database_name));
}

absl::Status Auditor::CheckNameIsNotAwaited(const std::string& database_name) const {
  const bool awaits_agents =
      io::GetMonotonicNs() - nodes_.GetLeadershipStartNs() < control::kHeartbeatTimeoutNs;
  const auto [begin, end] = newer_versions_.equal_range(database_name);
  const bool is_awaited = std::any_of(begin, end, [&](const auto& entry) {
    const control::DatabaseId id = entry.second.first;
    return fleet_.GetStoredVersion(id) == 0 && (awaits_agents || nodes_.IsRetained(id));
  });
  return is_awaited ? CheckNoRecordIsMissing(database_name) : absl::OkStatus();
}

std::set<uint64_t> Auditor::ListBootIds() const {
  std::set<uint64_t> boot_ids;
  for (const auto& [name, node] : store_.GetNodes()) {
    if (const auto* status = nodes_.FindStorageStatus(name); status != nullptr && nodes_.IsUp(name))
      boot_ids.insert(status->boot_id);
  }
  return boot_ids;
}

void Auditor::Audit(const storage::NodeStatusRequest& request, std::vector<storage::Member> extra_nodes) {
  const int64_t term = store_.GetTerm();
  if (term != inventory_term_) ResolveInterruptedHandovers(store_, nodes_, fleet_);
  const std::set<uint64_t> boot_ids = ListBootIds();
  for (const auto& [name, node] : store_.GetNodes()) {
    if (node.role == control::NodeRole::kStorage && (term != inventory_term_ || nodes_.IsUp(name)))
      extra_nodes.push_back({name, node.address, node.zone});
  }
  if (request.includes_all_volumes)
    std::ranges::copy(nodes_.ListNodesOfRetainedDatabases(), std::back_inserter(extra_nodes));
  Inventory inventory = TakeInventory(request, std::move(extra_nodes));
  if (term != store_.GetTerm()) return;
  if (request.includes_all_volumes) {
    std::map<control::DatabaseId, int64_t> stored_bytes;
    for (const auto& [id, copies] : inventory.volumes) {
      for (const Copy& copy : copies)
        stored_bytes[id] = std::max(stored_bytes[id], static_cast<int64_t>(copy.status.stored_bytes));
    }
    fleet_.GetStorageLoads().SetStoredBytes(std::move(stored_bytes));
    newer_versions_.clear();
  }
  AdoptNewerRecords(inventory);

  std::vector<control::DatabaseId> ids = request.volume_ids;
  if (request.includes_all_volumes) {
    for (const auto& [id, record] : store_.GetDatabases()) ids.push_back(id);
  }
  io::ForEachConcurrently(ids.size(), kMaxFiberCount, [&](size_t index) {
    if (term != store_.GetTerm()) return;
    // A database that fails stays unaudited, and the next round tries it again.
    AuditDatabase(ids[index], inventory.volumes[ids[index]], inventory.answering_names).IgnoreError();
  });
  if (term != store_.GetTerm() || !request.includes_all_volumes) return;
  if (std::exchange(inventory_term_, term) != term) polled_names_.clear();
  polled_names_.merge(inventory.polled_names);
  inventory_time_ns_ = io::GetMonotonicNs();
  inventory_boot_ids_ = boot_ids;
  // An adoption can fail, as when etcd is full.
  if (std::ranges::none_of(inventory.volumes, [&](const auto& entry) {
        return fleet_.GetStoredVersion(entry.first) == 0 &&
               static_cast<size_t>(std::ranges::count_if(entry.second, IsUsedCopy, &Copy::status)) >=
                   storage::kReadQuorum;
      }))
    nodes_.ReleaseRetainedDatabases(inventory.answering_names);

  // Registrations and API calls wait for the audit, and need none of this.
  io::EventLoop::GetCurrent()->SpawnFiber([this, ids, inventory = std::move(inventory)] {
    DeletePurgedCopies(inventory);
    std::vector<UsageEntry> entries;
    io::ForEachConcurrently(ids.size(), kMaxFiberCount, [&](size_t index) {
      const DatabaseRecord* const record = store_.FindDatabase(ids[index]);
      if (record == nullptr || !store_.IsLeader()) return;
      const VolumeDemand demand = fleet_.GetStorageLoads().GetDemand(*record, StorageLoads::Basis::kLasting);
      entries.push_back(
          {ids[index], record->assignment.database_name, static_cast<uint64_t>(demand.stored_bytes)});
      RepairCopies(ids[index], inventory.volumes.at(ids[index]));
    });
    DeleteExpiredTombstones(inventory);
    const absl::Status status = usage_.RecordStoredBytes(entries);
    if (!status.ok()) LogWarning("cannot record the stored bytes: {}", GetStatusMessage(status));
  });
}

Auditor::Inventory Auditor::TakeInventory(const storage::NodeStatusRequest& request,
                                          std::vector<storage::Member> nodes) {
  Inventory inventory{.is_complete = request.includes_all_volumes};
  while (!nodes.empty()) {
    // A record that is newer than etcd's may have members that etcd does not know.
    std::vector<storage::Member> discovered_nodes;
    io::ForEachConcurrently(nodes.size(), kMaxFiberCount, [&](size_t index) {
      const storage::Member& node = nodes[index];
      if (!inventory.polled_names.insert(node.name).second) return;
      // Its timeout would delay the failover of the hosts in its zone. Its return causes a new inventory.
      if (nodes_.WasSilentBeforeTerm(node.name)) return;
      absl::StatusOr<storage::NodeStatus> status =
          nodes_.GetChannels().Call(node.address, request, kCallTimeoutNs);
      if (!status.ok() || status->name != node.name) return;
      inventory.answering_names.insert(node.name);
      for (storage::VolumeStatus& volume : status->volumes) {
        if (volume.catalog_entry.version > fleet_.GetStoredVersion(volume.volume_id))
          discovered_nodes.insert(discovered_nodes.end(), volume.members.begin(), volume.members.end());
        std::vector<Copy>& copies = inventory.volumes[volume.volume_id];
        copies.push_back({node, std::move(volume)});
      }
    });
    nodes = std::move(discovered_nodes);
  }
  return inventory;
}

void Auditor::AdoptNewerRecords(const Inventory& inventory) {
  std::vector<const Copy*> sources;
  std::set<control::DatabaseId> unconfirmed_ids;
  std::erase_if(newer_versions_,
                [&](const auto& entry) { return inventory.volumes.contains(entry.second.first); });
  for (const auto& [id, copies] : inventory.volumes) {
    const Copy& newest =
        *std::max_element(copies.begin(), copies.end(), [](const Copy& left, const Copy& right) {
          return left.status.catalog_entry.version < right.status.catalog_entry.version;
        });
    const uint64_t version = newest.status.catalog_entry.version;
    if (version <= fleet_.GetStoredVersion(id)) continue;
    // Fewer copies could not be opened. They are those of nodes that were replaced before a purge.
    const bool is_known_or_openable =
        store_.FindDatabase(id) != nullptr || copies.size() >= storage::kReadQuorum;
    const size_t silent_count = inventory.CountSilentNodes(newest.status.members);
    // A compute that runs shows that there was no purge either.
    if (is_known_or_openable || nodes_.IsRetained(id)) sources.push_back(&newest);
    // The silent members may have replaced the record's password or state since.
    if (!is_known_or_openable || !inventory.HasNewestRecord(id, newest.status.members))
      unconfirmed_ids.insert(id);
    if (is_known_or_openable || copies.size() + silent_count >= storage::kReadQuorum)
      newer_versions_.emplace(newest.status.database_name, std::pair(id, version));
  }

  // The entries are read again, so a volume that this leader has purged since the inventory stays purged.
  std::vector<DatabaseRecord> records;
  io::ForEachConcurrently(sources.size(), kMaxFiberCount, [&](size_t index) {
    const Copy& source = *sources[index];
    const auto status = nodes_.GetChannels().Call(
        source.node.address, storage::NodeStatusRequest{.volume_ids = {source.status.volume_id}},
        kCallTimeoutNs);
    if (!status.ok() || status->volumes.empty()) return;
    auto record = control::DecodeState<DatabaseRecord>(status->volumes[0].catalog_entry.contents);
    if (record.ok()) return records.push_back(*std::move(record));
    LogError("cannot read the record of volume {:016x} on {}: {}", source.status.volume_id, source.node.name,
             GetStatusMessage(record.status()));
  });

  const auto is_confirmed = [&](const DatabaseRecord& record) {
    return !unconfirmed_ids.contains(record.assignment.database_id);
  };
  // Those get a name that both claim.
  std::ranges::stable_partition(records, is_confirmed);

  // A record waits while another database has its name, because that one's newer record may free it. Those
  // that remain really conflict, and change two records each, so they go one at a time.
  while (!records.empty()) {
    std::set<std::string> taken_names;
    std::vector<DatabaseRecord> batch;
    for (DatabaseRecord& record : std::exchange(records, {})) {
      const DatabaseRecord* const holder = store_.FindLiveDatabase(record.assignment.database_name);
      const bool is_free =
          record.state != DatabaseState::kReady ||
          ((holder == nullptr || holder->assignment.database_id == record.assignment.database_id) &&
           taken_names.insert(record.assignment.database_name).second);
      (is_free ? batch : records).push_back(std::move(record));
    }
    if (batch.empty()) {
      batch.push_back(std::move(records.back()));
      records.pop_back();
      // In a cycle of renames, the name's holder has a newer record too.
      const DatabaseRecord* const holder = store_.FindLiveDatabase(batch[0].assignment.database_name);
      const auto newer = std::ranges::find_if(records, [&](const DatabaseRecord& record) {
        return holder != nullptr && record.assignment.database_id == holder->assignment.database_id &&
               record.assignment.database_name != holder->assignment.database_name;
      });
      if (newer != records.end() &&
          !fleet_.ReleaseOutdatedName(newer->assignment.database_id, newer->version).ok())
        return;
      // An ordinary rename would publish the holder's record, although silent nodes may have a newer one.
      if (newer == records.end() && holder != nullptr && is_confirmed(batch[0]) &&
          !store_.IsRecordCurrent(holder->assignment.database_id) &&
          !inventory.HasNewestRecord(holder->assignment.database_id, holder->assignment.members) &&
          !fleet_.ReleaseOutdatedName(holder->assignment.database_id, batch[0].version).ok())
        return;
    }
    io::ForEachConcurrently(batch.size(), kMaxFiberCount, [&](size_t index) {
      const DatabaseRecord& record = batch[index];
      absl::Status status = RegisterNodesOf(record);
      if (status.ok())
        status = is_confirmed(record) ? fleet_.AdoptRecord(record) : fleet_.StoreUnconfirmedRecord(record);
      if (!status.ok())
        LogWarning("cannot restore database {}: {}", record.assignment.database_name,
                   GetStatusMessage(status));
    });
  }
}

size_t Auditor::CountUsedCopies(const std::vector<Copy>& copies,
                                const std::vector<storage::Member>& members) {
  return std::ranges::count_if(copies, [&](const Copy& copy) {
    return storage::FindMember(members, copy.node.name) != nullptr && IsUsedCopy(copy.status);
  });
}

size_t Auditor::Inventory::CountSilentNodes(const std::vector<storage::Member>& members) const {
  return std::ranges::count_if(
      members, [&](const storage::Member& member) { return !answering_names.contains(member.name); });
}

bool Auditor::Inventory::HasNewestRecord(control::DatabaseId id,
                                         const std::vector<storage::Member>& members) const {
  const auto copies = volumes.find(id);
  if (copies == volumes.end()) return is_complete && CountSilentNodes(members) == 0;
  const size_t silent_count = CountSilentNodes(members);
  std::vector<Copy> voters = copies->second;
  std::erase_if(voters, [&](const Copy& copy) { return !CanConfirmRecord(copy.status, silent_count); });
  return silent_count == 0 || CountUsedCopies(voters, members) >= storage::kReadQuorum;
}

absl::Status Auditor::RegisterNodesOf(const DatabaseRecord& record) {
  for (const storage::Member& member : record.ListAllMembers()) {
    const std::lock_guard lock(store_.GetNodeMutex());
    if (store_.FindNode(member.name) != nullptr) continue;
    TUSKER_RETURN_IF_ERROR(
        store_.PutNode({member.name, control::NodeRole::kStorage, member.zone, member.address}));
  }
  // If the host never registers, its databases fail over.
  return record.state == DatabaseState::kReady ? nodes_.AddHostIfUnknown(record.host) : absl::OkStatus();
}

absl::Status Auditor::AuditDatabase(control::DatabaseId id, const std::vector<Copy>& copies,
                                    const std::set<std::string>& answering_names) {
  const DatabaseRecord* const record = store_.FindDatabase(id);
  if (record == nullptr || record->state == DatabaseState::kPurging) return absl::OkStatus();
  const std::vector<storage::Member>& members = record->assignment.members;
  const size_t answer_count = std::ranges::count_if(members, [&](const storage::Member& member) {
    return answering_names.contains(member.name) || !store_.FindNode(member.name);
  });
  storage::Votes votes;
  uint64_t promised_generation = 0;
  for (const Copy& copy : copies) {
    if (copy.status.catalog_entry.version > record->version) {
      store_.SetAuditError(id, {"its storage nodes have a newer record"});
      return absl::AbortedError("the record is old");
    }
    promised_generation = std::max(promised_generation, copy.status.promised_epoch.generation);
    if (storage::FindMember(members, copy.node.name) != nullptr &&
        (record->state == DatabaseState::kCreating ||
         CanConfirmRecord(copy.status, members.size() - answer_count)))
      votes.push_back({1, copy.status.trust, 1});
  }
  // An interrupted creation may have left too few copies to be sufficient. A volume that a writer has used,
  // and that can still be opened, has its promise on at least one of any four members.
  const bool is_unused =
      record->state == DatabaseState::kCreating && answer_count > members.size() - storage::kReadQuorum;
  if (!is_unused &&
      storage::FindSufficientValue({members}, votes,
                                   control::MakeVolumeProbe(record->assignment).max_rollback_nodes) == 0) {
    std::string error = "too few storage nodes have confirmed its record";
    for (const storage::Member& member : members) {
      if (std::ranges::any_of(copies, [&](const Copy& copy) { return copy.node.name == member.name; }))
        continue;
      error +=
          fmt::format("; {} {}", member.name,
                      answering_names.contains(member.name) ? "does not know the volume" : "does not answer");
    }
    // A member without a copy shows nothing, since the volume may have moved to nodes that do not answer.
    const bool has_heard_every_node = std::ranges::all_of(store_.GetNodes(), [&](const auto& entry) {
      return entry.second.role != control::NodeRole::kStorage || answering_names.contains(entry.first);
    });
    const size_t used_copy_count = CountUsedCopies(copies, members);
    // A finished creation has its record on four members, unless they have changed.
    const bool has_read_quorum = record->state == DatabaseState::kCreating
                                     ? answer_count >= storage::kReadQuorum && used_copy_count == 0
                                     : used_copy_count >= storage::kReadQuorum;
    // A retained database may use nodes that etcd does not know, and so may this one.
    const bool has_all_copies = has_heard_every_node && nodes_.ListNodesOfRetainedDatabases().empty();
    store_.SetAuditError(
        id, {.message = error,
             .is_record_current = (has_read_quorum && !nodes_.IsRetained(id)) || has_all_copies,
             .counts_rebuilt_copy = !has_all_copies && record->state != DatabaseState::kCreating &&
                                    votes.size() < storage::kReadQuorum});
    return absl::UnavailableError(error);
  }

  if (const TentativeChange* change = store_.FindTentativeChange(id);
      change != nullptr && promised_generation >= change->record.assignment.generation)
    return absl::AbortedError("its handover has yet to be finished");
  // No newer record has replaced it, so two databases really had one name. A compute learns its name at its
  // start.
  if (record->has_unpublished_name) {
    DatabaseRecord renamed = *record;
    renamed.has_unpublished_name = false;
    renamed.assignment.generation = std::max(fleet_.MakeGeneration(renamed), promised_generation + 1);
    ++renamed.version;
    TUSKER_RETURN_IF_ERROR(fleet_.AdoptRecord(std::move(renamed)));
    return absl::AbortedError("the next round checks the renamed record");
  }
  // A writer has opened the volume under a change that reached neither this etcd nor these storage nodes.
  const int64_t term = store_.GetTerm();
  if (promised_generation > (record->state == DatabaseState::kCreating ? 0 : record->GetMaxGeneration())) {
    LogWarning("database {} has generation {} in etcd and {} on storage", record->assignment.database_name,
               record->assignment.generation, promised_generation);
    DatabaseRecord corrected = *record;
    corrected.state = DatabaseState::kReady;
    corrected.needs_fencing = false;
    corrected.purge_request_time_us = 0;
    corrected.assignment.generation = std::max(fleet_.MakeGeneration(corrected), promised_generation + 1);
    UpdateNameHistory(*record, corrected, clock_.GetWallTimeUs());
    ++corrected.version;
    TUSKER_RETURN_IF_ERROR(RegisterNodesOf(corrected));
    TUSKER_RETURN_IF_ERROR(fleet_.AdoptRecord(std::move(corrected)));
    return absl::AbortedError("the next round checks the corrected record");
  }
  if (term == store_.GetTerm()) store_.MarkAudited(id);
  return absl::OkStatus();
}

// A request that was delayed, or that came from a deposed leader, can change the membership after etcd has
// recorded a later change. Drains and replacements would then overlook the real members.
bool Auditor::ReissueMembership(const DatabaseRecord& record, const std::vector<Copy>& copies) {
  if (copies.empty() || !record.next_members.empty() || record.state == DatabaseState::kPurging) return false;
  const storage::VolumeStatus& newest =
      std::ranges::max_element(copies, {}, [](const Copy& copy) {
        return std::tuple(copy.status.trust == storage::Trust::kTrusted, copy.status.promised_epoch,
                          copy.status.flushed_lsn);
      })->status;
  if (newest.trust != storage::Trust::kTrusted ||
      std::ranges::is_permutation(record.assignment.members, newest.members, {}, &storage::Member::name,
                                  &storage::Member::name)) {
    return false;
  }
  LogWarning("the log of database {} has other storage nodes than etcd", record.assignment.database_name);
  fleet_.StartMembershipChange(record, record.assignment.members);
  return true;
}

void Auditor::RepairCopies(control::DatabaseId id, const std::vector<Copy>& copies) {
  const DatabaseRecord* const record = store_.FindDatabase(id);
  if (record->state == DatabaseState::kCreating || record->is_abandoned_creation || !store_.IsAudited(id))
    return;
  if (ReissueMembership(*record, copies)) return;
  const std::vector<storage::Member>& members = record->assignment.members;
  size_t settled_count = 0;
  bool has_old_entry = false;
  std::vector<storage::Member> former_members;
  for (const auto& [node, status] : copies) {
    if (storage::FindMember(members, node.name) == nullptr) {
      former_members.push_back(node);
      continue;
    }
    has_old_entry |= status.catalog_entry.version < record->version;
    settled_count +=
        status.trust == storage::Trust::kTrusted && status.is_membership_committed &&
        std::is_permutation(members.begin(), members.end(), status.members.begin(), status.members.end());
  }
  const auto lacks_trusted_copy = [&](const storage::Member& member) {
    return nodes_.IsUp(member.name) && std::none_of(copies.begin(), copies.end(), [&](const Copy& copy) {
             return copy.node.name == member.name && copy.status.trust == storage::Trust::kTrusted;
           });
  };
  if (record->state == DatabaseState::kDropped &&
      std::any_of(members.begin(), members.end(), lacks_trusted_copy))
    membership_.RequestRepair(id);
  const bool can_delete = settled_count == members.size() && record->next_members.empty() && !has_old_entry;
  if (has_old_entry) nodes_.SaveCatalogEntry(*record);
  if (!can_delete) return;
  // A node that was replaced while it was down missed the writer's request to delete its copy.
  for (const storage::Member& node : former_members) {
    LogInfo("deleting the replaced copy of database {} on {}", record->assignment.database_name, node.name);
    StartDeletingCopy(id, node);
  }
}

void Auditor::StartDeletingCopy(control::DatabaseId id, const storage::Member& node) {
  nodes_.GetChannels()
      .GetChannel(node.address)
      ->StartCall(storage::DeleteVolumeRequest::kType, Encode(storage::DeleteVolumeRequest{id}),
                  kCallTimeoutNs, [](absl::StatusOr<std::string_view>) {});
}

// A purge reaches only the members. Nodes that were replaced while they were down have copies too.
void Auditor::DeletePurgedCopies(const Inventory& inventory) {
  for (const auto& [id, copies] : inventory.volumes) {
    if (!store_.IsLeader() || !store_.GetTombstones().contains(id)) continue;
    if (store_.GetTombstones().at(id).is_abandoned_creation &&
        std::ranges::any_of(copies, IsUsedCopy, &Copy::status))
      continue;
    for (const Copy& copy : copies) {
      LogInfo("deleting the copy of purged database {:016x} on {}", id, copy.node.name);
      StartDeletingCopy(id, copy.node);
    }
  }
}

void Auditor::DeleteExpiredTombstones(const Inventory& inventory) {
  for (const auto& [name, node] : store_.GetNodes()) {
    if (node.role == control::NodeRole::kStorage && !inventory.answering_names.contains(name)) return;
  }
  std::vector<control::DatabaseId> ids;
  for (const auto& [id, tombstone] : store_.GetTombstones()) {
    // A node that has been removed can be added again, at any time.
    const auto has_answered = [&](const std::string& name) {
      return inventory.answering_names.contains(name);
    };
    if (clock_.GetWallTimeUs() - tombstone.purge_time_us > kTombstoneRetentionUs &&
        !inventory.volumes.contains(id) && std::ranges::all_of(tombstone.absent_member_names, has_answered))
      ids.push_back(id);
  }
  const std::lock_guard lock(tombstone_mutex_);
  for (const control::DatabaseId id : ids) {
    if (store_.GetTombstones().contains(id) && !store_.DeleteTombstone(id).ok()) return;
  }
}

}  // namespace tusker::controller
