#include "controller/name_reuse.h"

#include <fmt/core.h>

#include "archive/restore_point.h"
#include "common/status.h"
#include "io/fiber.h"

namespace tusker::controller {
namespace {

constexpr int64_t kDescribeTimeoutNs = 3 * kSecond;
// For a compute that is starting after the rename, and for sessions that their clients have just closed.
constexpr int64_t kWaitTimeoutNs = 2 * kSecond;
constexpr int64_t kPollIntervalNs = 50 * kMillisecond;

absl::Status CheckFormerHolder(const StateStore& store, NodeRegistry& nodes, const std::string& name,
                               control::DatabaseId id) {
  const DatabaseRecord* const stored = store.FindDatabase(id);
  if (stored == nullptr || stored->state != DatabaseState::kReady) return absl::OkStatus();
  const DatabaseRecord record = *stored;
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
  for (const auto& [id, record] : store.GetDatabases()) {
    if (id != claimant_id && std::ranges::count(record.name_history, name, &NameInterval::name) > 0)
      ids.push_back(id);
  }
  const int64_t deadline_ns = io::GetMonotonicNs() + kWaitTimeoutNs;
  while (!ids.empty()) {
    absl::Status status = CheckFormerHolder(store, nodes, name, ids.back());
    if (status.ok()) {
      ids.pop_back();
    } else if (io::GetMonotonicNs() < deadline_ns) {
      io::SleepFor(kPollIntervalNs);
    } else {
      return status;
    }
  }
  return absl::OkStatus();
}

}  // namespace tusker::controller
