#include "controller/name_reuse.h"

#include <fmt/core.h>

#include "archive/restore_point.h"
#include "common/status.h"
#include "controller/database_names.h"
#include "io/fiber.h"

namespace tusker::controller {
namespace {

constexpr int64_t kDescribeTimeoutNs = 3 * kSecond;
// For a compute that is starting after the rename, and for sessions that their clients have just closed.
constexpr int64_t kWaitTimeoutNs = 2 * kSecond;
constexpr int64_t kFencingTimeoutNs = 5 * kSecond;
constexpr int64_t kPollIntervalNs = 50 * kMillisecond;

bool AwaitsFencing(const StateStore& store, control::DatabaseId id) {
  const DatabaseRecord* const record = store.FindDatabase(id);
  return record != nullptr && record->state != DatabaseState::kReady && record->needs_fencing;
}

// A volume that has lost its quorum cannot be fenced, but its name must be available for a restore.
absl::Status CheckComputeHasEnded(const StateStore& store, NodeRegistry& nodes, const std::string& name,
                                  const DatabaseRecord& dropped, const std::string& host) {
  const control::DatabaseId id = dropped.assignment.database_id;
  if (store.FindNode(host) == nullptr) return absl::OkStatus();
  // An agent deletes the log once the process has exited. That covers a compute that has yet to reconnect.
  if (const auto compute = nodes.CallAgent(host, control::DescribeCompute{id}, kDescribeTimeoutNs);
      compute.ok() && compute->pid == 0) {
    const auto log = nodes.CallAgent(host, control::ReadComputeLog{id, 1}, kDescribeTimeoutNs);
    if (log.ok() && log->text.empty()) return absl::OkStatus();
  }
  return absl::FailedPreconditionError(fmt::format(
      "the name \"{0}\" is not free, because its clients could write to two databases: the dropped database "
      "{1} "
      "is not fenced, and may still serve on {2}. Retry when that agent or 4 of its storage nodes are up, or "
      "power off the host and run \"tusker node remove {2}\"",
      name, FormatQualifiedName(dropped.assignment.database_name, id), host));
}

absl::Status CheckComputesHaveEnded(const StateStore& store, NodeRegistry& nodes, const std::string& name,
                                    const DatabaseRecord& dropped) {
  TUSKER_RETURN_IF_ERROR(CheckComputeHasEnded(store, nodes, name, dropped, dropped.host));
  if (dropped.undecided_host.empty()) return absl::OkStatus();
  return CheckComputeHasEnded(store, nodes, name, dropped, dropped.undecided_host);
}

absl::Status CheckFormerHolder(const StateStore& store, NodeRegistry& nodes, const std::string& name,
                               control::DatabaseId id) {
  const DatabaseRecord* const stored = store.FindDatabase(id);
  if (stored == nullptr) return absl::OkStatus();
  const DatabaseRecord record = *stored;
  if (AwaitsFencing(store, id)) return CheckComputesHaveEnded(store, nodes, name, record);
  if (record.state != DatabaseState::kReady) return absl::OkStatus();
  const auto make_error = [&](const std::string& reason) {
    return absl::FailedPreconditionError(
        fmt::format("the name \"{}\" is not free, because its clients could write to two databases: database "
                    "\"{}\" had it before, and {}",
                    name, record.assignment.database_name, reason));
  };
  const auto compute = nodes.CallAgent(
      record.host, control::DescribeCompute{.database_id = id, .includes_former_logins = true},
      kDescribeTimeoutNs);
  if (!compute.ok() || !compute->waiting_for.empty())
    return make_error("its sessions are unknown while it does not serve; retry later, or drop it");
  const auto& former_logins = compute->former_logins;
  if (!former_logins) {
    if (compute->status.session_count == 0) return absl::OkStatus();
    return make_error(
        "has sessions on a compute or agent of an older release; close them, or finish the upgrade");
  }
  const auto logins = std::ranges::find(*former_logins, name, &control::FormerLogins::database_name);
  if (logins == former_logins->end()) return absl::OkStatus();
  return make_error(
      fmt::format("still has {} of the sessions from then. Close them, or run this in it:\n"
                  "  SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE backend_start <= '{}'",
                  logins->session_count, archive::FormatTime(logins->last_start_time_us)));
}

}  // namespace

absl::Status CheckNameHasNoSessions(const StateStore& store, NodeRegistry& nodes, const std::string& name,
                                    control::DatabaseId claimant_id) {
  std::vector<control::DatabaseId> ids;
  for (const control::DatabaseId id : store.ListNameHolders(name)) {
    const DatabaseRecord& record = *store.FindDatabase(id);
    if (id != claimant_id && (std::ranges::count(record.name_history, name, &NameInterval::name) > 0 ||
                              (record.needs_fencing && record.assignment.database_name == name)))
      ids.push_back(id);
  }
  const int64_t start_ns = io::GetMonotonicNs();
  while (!ids.empty()) {
    const int64_t timeout_ns = AwaitsFencing(store, ids.back()) ? kFencingTimeoutNs : kWaitTimeoutNs;
    absl::Status status = CheckFormerHolder(store, nodes, name, ids.back());
    if (status.ok()) {
      ids.pop_back();
    } else if (io::GetMonotonicNs() - start_ns < timeout_ns) {
      io::SleepFor(kPollIntervalNs);
    } else {
      return status;
    }
  }
  return absl::OkStatus();
}

absl::Status CheckRenameKeepsLoginNames(NodeRegistry& nodes, const DatabaseRecord& record) {
  const auto compute = nodes.CallAgent(
      record.host,
      control::DescribeCompute{.database_id = record.assignment.database_id, .includes_former_logins = true},
      kDescribeTimeoutNs);
  // The rename is then repeated, as it is for a transaction that does not end.
  if (!compute.ok()) return absl::AbortedError(compute.status().message());
  if (compute->former_logins.has_value()) return absl::OkStatus();
  if (!compute->waiting_for.empty()) return absl::AbortedError(compute->waiting_for);
  return absl::FailedPreconditionError(fmt::format(
      "database \"{}\" has a compute or agent of an older release, which cannot record the name that its "
      "sessions logged in under; upgrade agent {}, and run \"tusker upgrade\" first",
      record.assignment.database_name, record.host));
}

absl::Status CheckDroppedWritersHaveEnded(const StateStore& store, NodeRegistry& nodes,
                                          const std::string& name) {
  std::vector<DatabaseRecord> records;
  for (const control::DatabaseId id : store.ListNameHolders(name)) {
    const DatabaseRecord& record = *store.FindDatabase(id);
    if (record.assignment.database_name == name && AwaitsFencing(store, id)) records.push_back(record);
  }
  for (const DatabaseRecord& record : records)
    TUSKER_RETURN_IF_ERROR(CheckComputesHaveEnded(store, nodes, record.assignment.database_name, record));
  return absl::OkStatus();
}

}  // namespace tusker::controller
