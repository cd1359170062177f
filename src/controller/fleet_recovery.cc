// Fleet: forced recoveries, and the other settings that are for one opening.

#include "common/log.h"
#include "common/status.h"
#include "controller/clone_plan.h"
#include "controller/fleet.h"

namespace tusker::controller {

absl::Status Fleet::StartRecovery(const std::string& name, int max_rollback_nodes, const Receipt& receipt,
                                  absl::FunctionRef<absl::Status(const DatabaseRecord&)> announce) {
  return UpdateReadyDatabase(name, receipt, [&](DatabaseRecord& record) {
    if (max_rollback_nodes < 0 || max_rollback_nodes >= record.assignment.max_rollback_nodes) {
      return absl::InvalidArgumentError(
          fmt::format("max_rollback_nodes must be from 0 to {}", record.assignment.max_rollback_nodes - 1));
    }
    // A compute that serves gets no confirmation of its generation, and so no write quorum, before the audit.
    if (store_.IsAudited(record.assignment.database_id) &&
        DescribeCompute(record, false).waiting_for.empty()) {
      const std::string stall = DescribeStall(record);
      return absl::FailedPreconditionError(
          stall.empty() ? "the database serves already"
                        : "a recovery cannot help, because the volume is open: " + stall +
                              "; if its commits are lost for good, run \"tusker db restart\" first");
    }
    if (!store_.IsRecordCurrent(record.assignment.database_id)) return MakeUnauditedError();
    TUSKER_RETURN_IF_ERROR(announce(record));
    LogWarning("database {} may open with max_rollback_nodes {}", name, max_rollback_nodes);
    record.assignment.opening_max_rollback_nodes = max_rollback_nodes;
    record.recovery_history = storage::History();
    return absl::OkStatus();
  });
}

void Fleet::ClearOpeningSettings() {
  std::vector<DatabaseRecord> records;
  for (const auto& [id, record] : store_.GetDatabases()) {
    if (record.state == DatabaseState::kReady &&
        (record.assignment.opening_max_rollback_nodes || !record.assignment.initial_isolation.empty()))
      records.push_back(record);
  }
  for (const DatabaseRecord& record : records) {
    if (!store_.IsAudited(record.assignment.database_id) ||
        !DescribeCompute(record, false).waiting_for.empty() ||
        (record.assignment.opening_max_rollback_nodes && !DescribeStall(record).empty()))
      continue;
    UpdateDatabase(record.assignment.database_id, [&](DatabaseRecord& recovered) {
      if (recovered.version != record.version) return absl::AbortedError("the record has changed");
      recovered.assignment.opening_max_rollback_nodes.reset();
      recovered.assignment.initial_isolation.clear();
      return absl::OkStatus();
    }).IgnoreError();  // The next round tries again.
  }
}

void Fleet::SaveRecoveryOutcomes() {
  std::vector<DatabaseRecord> records;
  for (const auto& [id, record] : store_.GetDatabases()) {
    if (record.IsRecoveryOutcomeUnknown() && !record.assignment.opening_max_rollback_nodes.has_value() &&
        record.state != DatabaseState::kPurging)
      records.push_back(record);
  }
  for (const DatabaseRecord& record : records) {
    const std::optional<storage::EpochStart> last_opening = ReadLastOpening(nodes_, record);
    if (!last_opening.has_value()) continue;
    const absl::Status status = UpdateDatabase(record.assignment.database_id, [&](DatabaseRecord& recovered) {
      if (recovered.version != record.version) return absl::AbortedError("the record has changed");
      recovered.recovery_history = storage::History{*last_opening};
      return absl::OkStatus();
    });
    // After an error, the next round tries again.
    if (status.ok())
      LogInfo("database {}: saved the outcome of its recovery", record.assignment.database_name);
  }
}

}  // namespace tusker::controller
