#include "controller/state_store.h"

#include <fmt/core.h>

#include <filesystem>

#include "control/state_file.h"
#include "io/fiber.h"

namespace tusker::controller {
namespace {

constexpr char kDatabasePrefix[] = "/tusker/databases/";
constexpr char kTombstonePrefix[] = "/tusker/tombstones/";
constexpr char kNodePrefix[] = "/tusker/nodes/";
constexpr char kReceiptPrefix[] = "/tusker/receipts/";
constexpr char kArchivePrefix[] = "/tusker/archives/";
constexpr char kWriteProbeKey[] = "/tusker/write-probe";
constexpr int kReceiptRetentionSeconds = 3600;

std::string GetDatabaseKey(control::DatabaseId id) { return fmt::format("{}{:016x}", kDatabasePrefix, id); }

std::string GetTombstoneKey(control::DatabaseId id) { return fmt::format("{}{:016x}", kTombstonePrefix, id); }

std::string GetArchiveKey(const std::string& path) {
  return kArchivePrefix + (std::filesystem::path(path) / "").lexically_normal().relative_path().string();
}

template <typename Record>
absl::StatusOr<Record> DecodeEntry(const EtcdClient::Entry& entry) {
  absl::StatusOr<Record> record = control::DecodeState<Record>(entry.value);
  if (record.ok()) return record;
  return absl::DataLossError(fmt::format("etcd key {}: {}", entry.key, GetStatusMessage(record.status())));
}

template <typename Map>
const typename Map::mapped_type* FindValue(const Map& map, const typename Map::key_type& key) {
  const auto entry = map.find(key);
  return entry == map.end() ? nullptr : &entry->second;
}

}  // namespace

absl::Status MakeUnauditedError() {
  return absl::UnavailableError("too few of the database's storage nodes have answered this controller");
}

absl::Status StateStore::LoadRecords() {
  TUSKER_ASSIGN_OR_RETURN(const auto database_entries, etcd_.ReadPrefix(kDatabasePrefix));
  TUSKER_ASSIGN_OR_RETURN(const auto node_entries, etcd_.ReadPrefix(kNodePrefix));
  TUSKER_ASSIGN_OR_RETURN(const auto tombstone_entries, etcd_.ReadPrefix(kTombstonePrefix));
  for (const auto& [id, record] : databases_) UnindexDatabase(record);
  databases_.clear();
  tombstones_.clear();
  tentative_changes_.clear();
  live_database_ids_.clear();
  audited_ids_.clear();
  audit_errors_.clear();
  nodes_.clear();
  key_revisions_.clear();
  receipt_lease_id_ = 0;  // A restored etcd lacks it.
  for (const auto* entries : {&database_entries, &node_entries, &tombstone_entries}) {
    for (const EtcdClient::Entry& entry : *entries) key_revisions_[entry.key] = entry.revision;
  }
  for (const EtcdClient::Entry& entry : database_entries) {
    TUSKER_ASSIGN_OR_RETURN(DatabaseRecord record, DecodeEntry<DatabaseRecord>(entry));
    const control::DatabaseId id = record.assignment.database_id;
    const std::string change = std::exchange(record.tentative_change, {});
    CacheDatabase(std::move(record));
    if (change.empty()) continue;
    TUSKER_ASSIGN_OR_RETURN(tentative_changes_[id], DecodeEntry<TentativeChange>({entry.key, change}));
  }
  for (const EtcdClient::Entry& entry : tombstone_entries) {
    TUSKER_ASSIGN_OR_RETURN(const DatabaseRecord record, DecodeEntry<DatabaseRecord>(entry));
    // A controller of an older release may have adopted the database again.
    if (!databases_.contains(record.assignment.database_id))
      tombstones_[record.assignment.database_id] = record;
  }
  for (const EtcdClient::Entry& entry : node_entries) {
    TUSKER_ASSIGN_OR_RETURN(const NodeRecord record, DecodeEntry<NodeRecord>(entry));
    nodes_[record.name] = record;
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<NodeRecord>> StateStore::ReadNodes() {
  std::vector<NodeRecord> nodes;
  if (IsLeader()) {
    for (const auto& [name, node] : nodes_) nodes.push_back(node);
    return nodes;
  }
  TUSKER_ASSIGN_OR_RETURN(const auto entries, etcd_.ReadPrefix(kNodePrefix));
  for (const EtcdClient::Entry& entry : entries) {
    TUSKER_ASSIGN_OR_RETURN(nodes.emplace_back(), DecodeEntry<NodeRecord>(entry));
  }
  return nodes;
}

// The receipts of one period share a lease of two periods.
absl::StatusOr<int64_t> StateStore::GetReceiptLease() {
  const int64_t now_ns = io::GetMonotonicNs();
  if (receipt_lease_id_ == 0 || now_ns - receipt_lease_time_ns_ > kReceiptRetentionSeconds * kSecond) {
    TUSKER_ASSIGN_OR_RETURN(receipt_lease_id_, etcd_.GrantLease(2 * kReceiptRetentionSeconds));
    receipt_lease_time_ns_ = now_ns;
  }
  return receipt_lease_id_;
}

absl::StatusOr<std::optional<Receipt>> StateStore::FindReceipt(const std::string& key_hash) {
  TUSKER_ASSIGN_OR_RETURN(const auto entries, etcd_.ReadRange(kReceiptPrefix + key_hash, ""));
  if (entries.empty()) return std::optional<Receipt>();
  TUSKER_ASSIGN_OR_RETURN(Receipt receipt, DecodeEntry<Receipt>(entries[0]));
  return std::optional(std::move(receipt));
}

absl::StatusOr<bool> StateStore::HasArchiveRecord(const std::string& path) {
  TUSKER_ASSIGN_OR_RETURN(const auto entries, etcd_.ReadRange(GetArchiveKey(path), ""));
  return !entries.empty();
}

absl::Status StateStore::PutArchiveRecord(const std::string& path) {
  const std::string key = GetArchiveKey(path);
  return etcd_.ApplyIfUnchanged({{key, 0}}, {{key, "created"}}).status();
}

absl::Status StateStore::Write(const std::vector<EtcdClient::Change>& record_changes,
                               const Receipt& receipt) {
  const int64_t term = GetTerm();
  if (term == 0) return MakeNotLeaderError();
  // The key's own guard keeps a delayed attempt from overwriting a later change.
  std::vector<EtcdClient::Guard> guards = {election_.GetGuard()};
  for (const EtcdClient::Change& change : record_changes)
    guards.push_back({change.key, key_revisions_[change.key]});
  std::vector<EtcdClient::Change> changes = record_changes;
  if (!receipt.key_hash.empty()) {
    TUSKER_ASSIGN_OR_RETURN(const int64_t lease_id, GetReceiptLease());
    guards.push_back({kReceiptPrefix + receipt.key_hash, 0});
    changes.push_back({guards.back().key, control::EncodeState(receipt), lease_id});
  }
  const absl::StatusOr<int64_t> result = etcd_.ApplyIfUnchanged(guards, changes);
  const absl::Status& status = result.status();
  if (absl::IsResourceExhausted(status)) return status;
  if (status.ok() && term == GetTerm()) {
    for (const EtcdClient::Change& change : record_changes) {
      key_revisions_[change.key] = *result;
      if (!change.value) key_revisions_.erase(change.key);
    }
    return status;
  }
  if (term == GetTerm()) election_.StepDown(status);
  return absl::UnknownError("the change may or may not have been saved: " +
                            (status.ok() ? "the controller stopped leading" : GetStatusMessage(status)));
}

absl::Status StateStore::WriteUncachedKey(const EtcdClient::Change& change, int64_t revision,
                                          const Receipt& receipt) {
  key_revisions_[change.key] = revision;
  absl::Status status = Write({change}, receipt);
  key_revisions_.erase(change.key);
  return status;
}

const DatabaseRecord* StateStore::FindDatabase(control::DatabaseId id) const {
  return FindValue(databases_, id);
}

const DatabaseRecord* StateStore::FindDatabaseOrTombstone(control::DatabaseId id) const {
  const DatabaseRecord* const record = FindDatabase(id);
  return record != nullptr ? record : FindValue(tombstones_, id);
}

const DatabaseRecord* StateStore::FindLiveDatabase(const std::string& name) const {
  const control::DatabaseId* id = FindValue(live_database_ids_, name);
  return id != nullptr ? FindDatabase(*id) : nullptr;
}

const TentativeChange* StateStore::FindTentativeChange(control::DatabaseId id) const {
  return FindValue(tentative_changes_, id);
}

const NodeRecord* StateStore::FindNode(const std::string& name) const { return FindValue(nodes_, name); }

void StateStore::CacheDatabase(DatabaseRecord record) {
  const control::DatabaseId id = record.assignment.database_id;
  if (const DatabaseRecord* old = FindDatabase(id); old != nullptr && old->state == DatabaseState::kReady)
    live_database_ids_.erase(old->assignment.database_name);
  if (record.state == DatabaseState::kReady) live_database_ids_[record.assignment.database_name] = id;
  if (const DatabaseRecord* old = FindDatabase(id)) UnindexDatabase(*old);
  name_holders_.emplace(record.assignment.database_name, id);
  for (const NameInterval& interval : record.name_history) name_holders_.emplace(interval.name, id);
  MarkChanged(id);
  databases_[id] = std::move(record);
  tentative_changes_.erase(id);
}

void StateStore::UnindexDatabase(const DatabaseRecord& record) {
  const control::DatabaseId id = record.assignment.database_id;
  name_holders_.erase({record.assignment.database_name, id});
  for (const NameInterval& interval : record.name_history) name_holders_.erase({interval.name, id});
  MarkChanged(id);
}

std::vector<control::DatabaseId> StateStore::ListNameHolders(const std::string& name) const {
  std::vector<control::DatabaseId> ids;
  for (auto entry = name_holders_.lower_bound({name, 0});
       entry != name_holders_.end() && entry->first == name; ++entry)
    ids.push_back(entry->second);
  return ids;
}

void StateStore::MarkChanged(control::DatabaseId id) {
  for (std::set<control::DatabaseId>* changed_ids : change_watchers_) changed_ids->insert(id);
}

absl::Status StateStore::CheckNodesExist(const DatabaseRecord& record) const {
  const DatabaseRecord* const stored = FindDatabase(record.assignment.database_id);
  for (const std::string& name : record.ListUsedNodeNames()) {
    if ((!nodes_.contains(name) || removing_node_names_.contains(name)) &&
        (stored == nullptr || !stored->ListUsedNodeNames().contains(name))) {
      return absl::FailedPreconditionError(fmt::format("node \"{}\" was removed", name));
    }
  }
  return absl::OkStatus();
}

absl::Status StateStore::PutDatabase(DatabaseRecord record, Receipt receipt) {
  receipt.database_id = record.assignment.database_id;
  receipt.schedule_id = record.last_schedule_id;
  return PutDatabases({std::move(record)}, receipt);
}

absl::Status StateStore::PutDatabases(std::vector<DatabaseRecord> records, const Receipt& receipt) {
  std::vector<EtcdClient::Change> changes;
  for (const DatabaseRecord& record : records) {
    TUSKER_RETURN_IF_ERROR(CheckNodesExist(record));
    changes.push_back({GetDatabaseKey(record.assignment.database_id), control::EncodeState(record)});
  }
  for (const DatabaseRecord& record : records) pending_records_.insert(&record);
  const absl::Status status = Write(changes, receipt);
  for (const DatabaseRecord& record : records) pending_records_.erase(&record);
  TUSKER_RETURN_IF_ERROR(status);
  for (DatabaseRecord& record : records) CacheDatabase(std::move(record));
  return absl::OkStatus();
}

absl::Status StateStore::PutTentativeDatabase(const TentativeChange& change) {
  const control::DatabaseId id = change.record.assignment.database_id;
  TUSKER_RETURN_IF_ERROR(CheckNodesExist(change.record));
  DatabaseRecord current = databases_.at(id);
  current.tentative_change = control::EncodeState(change);
  const auto position = pending_records_.insert(&change.record);
  const absl::Status status = Write({{GetDatabaseKey(id), control::EncodeState(current)}});
  pending_records_.erase(position);
  TUSKER_RETURN_IF_ERROR(status);
  tentative_changes_[id] = change;
  return absl::OkStatus();
}

absl::Status StateStore::CheckWritable() {
  if (!IsLeader()) return MakeNotLeaderError();
  // The value is new each time, because EtcdClient counts a refused write of the stored value as applied.
  const std::string value = fmt::format("{} {}", GetTerm(), ++write_probe_count_);
  return etcd_.ApplyIfUnchanged({election_.GetGuard()}, {{kWriteProbeKey, value}}).status();
}

absl::Status StateStore::DeleteDatabase(control::DatabaseId id) {
  if (!databases_.contains(id)) return absl::OkStatus();
  DatabaseRecord tombstone = databases_.at(id);
  for (const storage::Member& member : tombstone.ListAllMembers()) {
    if (FindNode(member.name) == nullptr) tombstone.absent_member_names.push_back(member.name);
  }
  tombstone.assignment.schedules.clear();
  tombstone.assignment.members.clear();
  tombstone.next_members.clear();
  tombstone.verifier = {};
  TUSKER_RETURN_IF_ERROR(
      Write({{GetDatabaseKey(id), std::nullopt}, {GetTombstoneKey(id), control::EncodeState(tombstone)}}));
  if (const DatabaseRecord* record = FindDatabase(id)) UnindexDatabase(*record);
  databases_.erase(id);
  audited_ids_.erase(id);
  audit_errors_.erase(id);
  tombstones_[id] = std::move(tombstone);
  return absl::OkStatus();
}

absl::Status StateStore::DeleteTombstone(control::DatabaseId id) {
  TUSKER_RETURN_IF_ERROR(Write({{GetTombstoneKey(id), std::nullopt}}));
  tombstones_.erase(id);
  return absl::OkStatus();
}

absl::Status StateStore::PutNode(NodeRecord record, const Receipt& receipt) {
  TUSKER_RETURN_IF_ERROR(Write({{kNodePrefix + record.name, control::EncodeState(record)}}, receipt));
  nodes_[record.name] = record;
  return absl::OkStatus();
}

absl::Status StateStore::DeleteNode(const std::string& name, const Receipt& receipt) {
  const auto check_is_unused = [&](const DatabaseRecord& record) {
    if (record.purge_request_time_us != 0 || !record.ListUsedNodeNames().contains(name))
      return absl::OkStatus();
    return absl::FailedPreconditionError(fmt::format(
        "node \"{}\" still holds database \"{}\"; drain it first", name, record.assignment.database_name));
  };
  for (const auto& [id, record] : databases_) TUSKER_RETURN_IF_ERROR(check_is_unused(record));
  for (const DatabaseRecord* record : pending_records_) TUSKER_RETURN_IF_ERROR(check_is_unused(*record));
  for (const auto& [id, change] : tentative_changes_) TUSKER_RETURN_IF_ERROR(check_is_unused(change.record));
  const auto position = removing_node_names_.insert(name);
  const absl::Status status = Write({{kNodePrefix + name, std::nullopt}}, receipt);
  removing_node_names_.erase(position);
  TUSKER_RETURN_IF_ERROR(status);
  nodes_.erase(name);
  return absl::OkStatus();
}

}  // namespace tusker::controller
