// The API's routes for clones, restores and archives.
#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include "archive/restore_point.h"
#include "common/crypto.h"
#include "common/status.h"
#include "controller/api_call.h"
#include "controller/clone_plan.h"

namespace tusker::controller {

using nlohmann::json;

Api::Result Api::StartSeeding(const Call& call, absl::FunctionRef<absl::StatusOr<SeedPlan>()> make_plan) {
  const bool is_in_place = call.body.value("in_place", false);
  if (is_in_place) TUSKER_RETURN_IF_ERROR(CheckKeys(call.body, "time in_place", "field"));
  // Like the password, the id is the same for every attempt.
  Fleet::Creation creation{Load<uint64_t>(ComputeSha256(call.receipt.salt).data()) | 1,
                           is_in_place ? call.arguments[0] : call.body.at("name").get<std::string>(),
                           ParseSettings(call.body), call.password};
  Receipt receipt = call.receipt;
  std::string branch_obstacle;
  if (!call.is_applied) {
    // With NAME.ID, the source is an earlier database of the name.
    if (is_in_place) creation.name = DatabaseReference::Parse(creation.name).name;
    TUSKER_ASSIGN_OR_RETURN(const SeedPlan plan, make_plan());
    creation.replaced_id = plan.replaced_id;
    if (!creation.settings.archive_retention_seconds)
      creation.settings.archive_retention_seconds = plan.retention_seconds;
    receipt.restored_moment = plan.moment;
    branch_obstacle = plan.branch_obstacle;
    TUSKER_RETURN_IF_ERROR(seeder_.StartSeeding(creation, plan, receipt));
  }
  TUSKER_RETURN_IF_ERROR(seeder_.GetProgress(creation.id).status());
  const DatabaseRecord* const record = store_.FindDatabase(creation.id);
  if (record == nullptr) return absl::FailedPreconditionError("the new database was dropped");
  json reply = {{"id", fmt::format("{:016x}", creation.id)}};
  if (!is_in_place) reply["url"] = FormatUrl(record->assignment, call.password);
  if (!branch_obstacle.empty()) reply["full_copy_reason"] = branch_obstacle;
  if (const std::optional<RestoredMoment>& moment = receipt.restored_moment) {
    reply["restored_time"] = archive::FormatTime(moment->time_us);
    reply["lacks_later_commits"] = moment->lacks_later_commits;
  }
  return reply;
}

Api::Result Api::CloneDatabase(const Call& call) {
  return StartSeeding(call, [&]() -> absl::StatusOr<SeedPlan> {
    TUSKER_ASSIGN_OR_RETURN(const DatabaseRecord source, fleet_.GetReadyDatabase(call.arguments[0]));
    TUSKER_ASSIGN_OR_RETURN(SeedPlan plan,
                            PlanClone(store_, nodes_, source, !call.body.value("full_copy", false)));
    if (archives_.IsEnabled()) plan.retention_seconds = source.archive_retention_seconds;
    return plan;
  });
}

Api::Result Api::RestoreDatabase(const Call& call) {
  const int64_t time_us =
      call.body.at("time") == "latest" ? archive::kLatestTimeUs : ParseTimeUs(call.body, "time");
  return StartSeeding(call, [&]() -> absl::StatusOr<SeedPlan> {
    ArchiveManager::RestoreRequest request{call.arguments[0], call.token, time_us};
    if (call.body.value("in_place", false)) {
      const std::string name = DatabaseReference::Parse(request.name).name;
      const DatabaseRecord* const replaced = store_.FindLiveDatabase(name);
      if (replaced == nullptr) {
        return absl::NotFoundError(fmt::format(
            "no database \"{0}\" serves, so none can be replaced; restore it with --to {0}", name));
      }
      request.replaced_id = replaced->assignment.database_id;
      // NAME.ID also names a lost database that is to be replaced, and whose name may have been reused.
      if (const DatabaseRecord* const source =
              store_.FindDatabase(DatabaseReference::Parse(request.name).id.value_or(0));
          source != nullptr && source != replaced && source->state == DatabaseState::kReady &&
          !store_.IsAudited(source->assignment.database_id) &&
          call.token.CoversDatabase(source->assignment.database_name)) {
        return absl::FailedPreconditionError(fmt::format(
            "\"{}\" is now another database; to replace the one whose storage nodes do not answer, restore "
            "{}",
            name, FormatQualifiedName(source->assignment.database_name, source->assignment.database_id)));
      }
      // The new database inherits the record's password, which may be a snapshot's.
      if (!store_.IsIdentityCurrent(request.replaced_id) &&
          DatabaseReference::Parse(request.name).id != request.replaced_id) {
        return absl::UnavailableError(fmt::format("{}; if they are lost for good, restore it as {}",
                                                  GetStatusMessage(MakeUnauditedError()),
                                                  FormatQualifiedName(name, request.replaced_id)));
      }
    }
    absl::StatusOr<SeedPlan> plan = archives_.PlanRestore(request, call.request_key);
    // Its user has interrupted the command, or has been told of a timeout.
    if (call.is_client_connected && !call.is_client_connected())
      return absl::FailedPreconditionError("the client closed its connection before the restore began");
    return plan;
  });
}

Api::Result Api::GetArchive(const Call& call) {
  return archives_.DescribeArchive(call.arguments[0], call.token, call.request_key);
}

Api::Result Api::GetCreation(const Call& call) {
  constexpr const char* kStageNames[] = {"copying pages", "applying log", "complete"};
  control::DatabaseId id = 0;
  if (!absl::SimpleHexAtoi(call.arguments[0], &id))
    return absl::InvalidArgumentError("a database's id has 16 hexadecimal digits");
  if (const DatabaseRecord* const record = store_.FindDatabaseOrTombstone(id);
      record != nullptr && !call.token.CoversDatabase(record->assignment.database_name))
    return absl::PermissionDeniedError("the token does not cover the database of this creation");
  TUSKER_ASSIGN_OR_RETURN(const Seeder::Progress progress, seeder_.GetProgress(id));
  json reply = {
      {"stage", progress.is_archiving ? "archiving" : kStageNames[static_cast<int>(progress.stage)]},
      {"done_bytes", progress.done_bytes},
      {"total_bytes", progress.total_bytes}};
  if (const DatabaseRecord* const record = store_.FindDatabase(id);
      record != nullptr && record->branch_root_id != 0 && progress.stage == storage::SeedStage::kCopyingPages)
    reply["stage"] = "linking files";
  if (const DatabaseRecord* const record = store_.FindDatabase(id);
      record != nullptr && record->replaced_id != 0) {
    reply["replaced_id"] = fmt::format("{:016x}", record->replaced_id);
    if (const DatabaseRecord* const replaced = store_.FindDatabase(record->replaced_id);
        replaced != nullptr && replaced->needs_fencing && !nodes_.IsUp(replaced->host))
      reply["waiting_for"] = kUnfencedWarning;
  }
  return reply;
}

}  // namespace tusker::controller
