#include "controller/state_store.h"

#include "common/log.h"
#include "control/state_file.h"
#include "io/fiber.h"

namespace tusker::controller {
namespace {

constexpr char kLeaderKey[] = "/tusker/leader";
constexpr char kDatabasePrefix[] = "/tusker/databases/";
constexpr char kNodePrefix[] = "/tusker/nodes/";
constexpr int kLeaseTtlSeconds = 3;
constexpr int64_t kRenewIntervalNs = 500 * kMillisecond;
constexpr int64_t kCampaignIntervalNs = 100 * kMillisecond;

std::string GetDatabaseKey(control::DatabaseId id) { return fmt::format("{}{:016x}", kDatabasePrefix, id); }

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

absl::Status MakeNotLeaderError() {
  return absl::UnavailableError("this controller does not lead: another one does, or etcd has no quorum");
}

absl::Status MakeUnauditedError() {
  return absl::UnavailableError("too few of the database's storage nodes have answered this controller");
}

void StateStore::MaintainLeadership(const std::function<void()>& on_change) {
  on_change_ = on_change;
  absl::Status last_status;
  int64_t last_renewal_ns = 0;
  while (true) {
    const int64_t start_ns = io::GetMonotonicNs();
    const absl::Status status = IsLeader() ? etcd_.RenewLease(lease_id_) : TryToLead();
    if (status.ok()) {
      last_renewal_ns = start_ns;
    } else if (absl::IsAborted(status) ||
               io::GetMonotonicNs() - last_renewal_ns > kLeaseTtlSeconds * kSecond) {
      StepDown(status);
    }
    if (!status.ok() && status.code() != last_status.code()) LogInfo("{}", GetStatusMessage(status));
    last_status = status;
    io::SleepFor(status.ok() ? kRenewIntervalNs : kCampaignIntervalNs);
  }
}

absl::Status StateStore::TryToLead() {
  TUSKER_ASSIGN_OR_RETURN(const auto leaders, etcd_.ReadPrefix(kLeaderKey));
  // Replacing its own earlier claim is safe, because that fails the writes that were conditional on it.
  if (!leaders.empty() && leaders[0].value != controller_name_) {
    return absl::FailedPreconditionError("standing by for " + leaders[0].value);
  }
  TUSKER_ASSIGN_OR_RETURN(lease_id_, etcd_.GrantLease(kLeaseTtlSeconds));
  TUSKER_ASSIGN_OR_RETURN(const int64_t revision,
                          etcd_.ApplyIfUnchanged({{kLeaderKey, leaders.empty() ? 0 : leaders[0].revision}},
                                                 {kLeaderKey, controller_name_, lease_id_}));
  if (absl::Status status = LoadRecords(); !status.ok()) {
    LogError("cannot load the fleet's state: {}", GetStatusMessage(status));
    // The lease expires meanwhile, so that a controller that can read the records gets to lead.
    io::SleepFor(kSecond * 2 * kLeaseTtlSeconds);
    return status;
  }
  leader_revision_ = revision;
  LogInfo("leading, with {} databases and {} nodes", databases_.size(), nodes_.size());
  on_change_();
  return absl::OkStatus();
}

absl::Status StateStore::LoadRecords() {
  TUSKER_ASSIGN_OR_RETURN(const auto database_entries, etcd_.ReadPrefix(kDatabasePrefix));
  TUSKER_ASSIGN_OR_RETURN(const auto node_entries, etcd_.ReadPrefix(kNodePrefix));
  databases_.clear();
  live_database_ids_.clear();
  audited_ids_.clear();
  nodes_.clear();
  key_revisions_.clear();
  for (const auto* entries : {&database_entries, &node_entries}) {
    for (const EtcdClient::Entry& entry : *entries) key_revisions_[entry.key] = entry.revision;
  }
  for (const EtcdClient::Entry& entry : database_entries) {
    TUSKER_ASSIGN_OR_RETURN(DatabaseRecord record, DecodeEntry<DatabaseRecord>(entry));
    CacheDatabase(std::move(record));
  }
  for (const EtcdClient::Entry& entry : node_entries) {
    TUSKER_ASSIGN_OR_RETURN(const NodeRecord record, DecodeEntry<NodeRecord>(entry));
    nodes_[record.name] = record;
  }
  return absl::OkStatus();
}

void StateStore::StepDown(const absl::Status& reason) {
  if (std::exchange(leader_revision_, 0) == 0) return;
  LogWarning("no longer leading: {}", GetStatusMessage(reason));
  on_change_();
}

absl::Status StateStore::ConfirmLeadership() {
  const int64_t revision = leader_revision_;
  TUSKER_ASSIGN_OR_RETURN(const auto leaders, etcd_.ReadPrefix(kLeaderKey));
  const bool is_leader = !leaders.empty() && leaders[0].revision == revision && leader_revision_ == revision;
  return is_leader ? absl::OkStatus() : MakeNotLeaderError();
}

absl::Status StateStore::Write(EtcdClient::Change change) {
  const int64_t revision = leader_revision_;
  if (revision == 0) return MakeNotLeaderError();
  // The key's own guard keeps a delayed attempt from overwriting a later change.
  const absl::StatusOr<int64_t> result =
      etcd_.ApplyIfUnchanged({{kLeaderKey, revision}, {change.key, key_revisions_[change.key]}}, change);
  const absl::Status& status = result.status();
  if (status.ok() && revision == leader_revision_) {
    key_revisions_[change.key] = *result;
    if (!change.value) key_revisions_.erase(change.key);
    return status;
  }
  if (revision == leader_revision_) StepDown(status);
  return absl::UnknownError("the change may or may not have been saved: " +
                            (status.ok() ? "the controller stopped leading" : GetStatusMessage(status)));
}

const DatabaseRecord* StateStore::FindDatabase(control::DatabaseId id) const {
  return FindValue(databases_, id);
}

const DatabaseRecord* StateStore::FindLiveDatabase(const std::string& name) const {
  const control::DatabaseId* id = FindValue(live_database_ids_, name);
  return id != nullptr ? FindDatabase(*id) : nullptr;
}

const NodeRecord* StateStore::FindNode(const std::string& name) const { return FindValue(nodes_, name); }

void StateStore::CacheDatabase(DatabaseRecord record) {
  const control::DatabaseId id = record.assignment.database_id;
  if (const DatabaseRecord* old = FindDatabase(id); old != nullptr && old->state == DatabaseState::kReady)
    live_database_ids_.erase(old->assignment.database_name);
  if (record.state == DatabaseState::kReady) live_database_ids_[record.assignment.database_name] = id;
  databases_[id] = std::move(record);
}

absl::Status StateStore::PutDatabase(DatabaseRecord record) {
  TUSKER_RETURN_IF_ERROR(
      Write({GetDatabaseKey(record.assignment.database_id), control::EncodeState(record)}));
  CacheDatabase(std::move(record));
  return absl::OkStatus();
}

absl::Status StateStore::DeleteDatabase(control::DatabaseId id) {
  TUSKER_RETURN_IF_ERROR(Write({GetDatabaseKey(id)}));
  databases_.erase(id);
  audited_ids_.erase(id);
  return absl::OkStatus();
}

absl::Status StateStore::PutNode(NodeRecord record) {
  TUSKER_RETURN_IF_ERROR(Write({kNodePrefix + record.name, control::EncodeState(record)}));
  nodes_[record.name] = record;
  return absl::OkStatus();
}

absl::Status StateStore::DeleteNode(const std::string& name) {
  TUSKER_RETURN_IF_ERROR(Write({kNodePrefix + name}));
  nodes_.erase(name);
  return absl::OkStatus();
}

}  // namespace tusker::controller
