#include "controller/restore_planner.h"

#include <fmt/core.h>

#include "io/fiber.h"

namespace tusker::controller {
namespace {

constexpr int64_t kStallTimeoutNs = 12 * kSecond;
constexpr int64_t kPollIntervalNs = 250 * kMillisecond;
constexpr int64_t kRecentTimeUs = 600 * kSecond / kMicrosecond;

}  // namespace

RestorePlanner::VolumeEnd RestorePlanner::InspectVolume(control::DatabaseId id) const {
  const DatabaseRecord* record = store_.FindDatabase(id);
  // A purge itself waits for the archive.
  for (const int64_t deadline_ns = io::GetMonotonicNs() + kStallTimeoutNs;
       record != nullptr && record->state == DatabaseState::kDropped &&
       (record->needs_fencing || record->purge_request_time_us != 0) && io::GetMonotonicNs() < deadline_ns;
       record = store_.FindDatabase(id)) {
    io::SleepFor(kPollIntervalNs);
  }
  if (record == nullptr || record->state == DatabaseState::kPurging) return {};
  const DatabaseRecord source = *record;
  if (const auto position = FindVolumeEnd(nodes_, source); position.ok()) return {*position, true};
  const auto position = ReadVolumeEnd(nodes_, source);
  if (position.ok()) return {*position, true};
  return {ReadHighestCommitPoint(nodes_, source), false, absl::IsFailedPrecondition(position.status())};
}

absl::StatusOr<archive::VolumeIndex> RestorePlanner::WaitForArchive(control::DatabaseId id, int64_t time_us,
                                                                    const archive::Position& end,
                                                                    std::optional<archive::VolumeIndex> index,
                                                                    bool needs_image) const {
  const archive::ObjectStore objects = OpenStore(id);
  std::pair<size_t, storage::Lsn> progress;
  for (int64_t stall_ns = 0;; index.reset(), io::SleepFor(kPollIntervalNs)) {
    const int64_t start_ns = io::GetMonotonicNs();
    if (!index.has_value()) {
      TUSKER_ASSIGN_OR_RETURN(index, archive::LoadIndexForRestore(objects, time_us));
    }
    const DatabaseRecord* const record = store_.FindDatabase(id);
    if (end == archive::Position() || record == nullptr || record->archive_retention_seconds == 0 ||
        stall_ns >= kStallTimeoutNs || (!needs_image && index->GetEnd() >= end))
      return *std::move(index);
    if (const auto image = index->FindBaseImage(); image.has_value() && index->GetEnd() >= end) {
      TUSKER_ASSIGN_OR_RETURN(const bool is_whole, index->HasWholeImage(objects, *image));
      if (is_whole) return *std::move(index);
    }
    // Log beyond `end` is of no use while the wait is for an image, whose pages show its progress. An
    // image that is still being written restores no earlier time.
    const std::pair<size_t, storage::Lsn> current(
        time_us == archive::kLatestTimeUs ? index->GetPagesObjectCount() : 0,
        std::min(end.lsn, std::max(index->GetEnd().lsn, get_archiver_state_(id).archived_lsn)));
    // A slow listing, as in an outage that delays the archiver too, counts for little.
    stall_ns += kPollIntervalNs + std::min(io::GetMonotonicNs() - start_ns, 3 * kSecond);
    if (current.first > progress.first || current.second > progress.second) stall_ns = 0;
    progress = {std::max(progress.first, current.first), std::max(progress.second, current.second)};
  }
}

absl::StatusOr<archive::RestorePoint> RestorePlanner::FindPointAtTime(control::DatabaseId id,
                                                                      int64_t time_us) const {
  const archive::ObjectStore objects = OpenStore(id);
  const bool has_record = store_.FindDatabase(id) != nullptr;
  TUSKER_ASSIGN_OR_RETURN(archive::VolumeIndex index, archive::LoadIndexForRestore(objects, time_us));
  auto point = archive::FindRestorePoint(objects, index, time_us, std::nullopt);
  // After a step of the clock, a commit that is not archived yet may show that the time is ambiguous.
  if (const DatabaseRecord* const record = store_.FindDatabase(id);
      point.ok() && record != nullptr && time_us > clock_.GetWallTimeUs() - kRecentTimeUs) {
    const archive::Position end = ReadHighestCommitPoint(nodes_, DatabaseRecord(*record));
    if (index.GetEnd() >= end) return point;
    TUSKER_ASSIGN_OR_RETURN(index, WaitForArchive(id, time_us, end, std::nullopt, /*needs_image=*/false));
    point = archive::FindRestorePoint(objects, index, time_us, std::nullopt);
  }
  if (!has_record || !absl::IsOutOfRange(point.status())) return point;
  // If no archived commit follows the time, the volume must show that the archive lacks none.
  const VolumeEnd end = InspectVolume(id);
  // A purge that has ended meanwhile has written a marker.
  TUSKER_ASSIGN_OR_RETURN(index,
                          WaitForArchive(id, time_us, end.position,
                                         end.is_proven ? std::optional(std::move(index)) : std::nullopt));
  return archive::FindRestorePoint(objects, index, time_us,
                                   end.is_proven ? std::optional(end.position) : std::nullopt);
}

absl::Status RestorePlanner::CheckNotAbandoned(control::DatabaseId id, const archive::RestorePoint& point,
                                               bool has_recovery_marker) const {
  const DatabaseRecord* const record = store_.FindDatabase(id);
  const bool knows_recovery = record != nullptr && record->recovery_history.has_value();
  Abandonment abandonment = point.is_abandoned  ? Abandonment::kCertain
                            : record != nullptr ? FindAbandonment(nodes_, DatabaseRecord(*record), point.end)
                                                : Abandonment::kNone;
  if (abandonment == Abandonment::kNone && has_recovery_marker && !knows_recovery)
    abandonment = Abandonment::kUnknown;
  if (abandonment == Abandonment::kUnknown) {
    return absl::FailedPreconditionError(fmt::format(
        "\"db recover\" may have abandoned the commits that the archive ends in, and too few of the "
        "database's storage nodes answer to show that; start them, or restore the end of the "
        "archive with --at {}",
        archive::FormatTime(point.time_us)));
  }
  if (abandonment == Abandonment::kCertain) {
    return absl::FailedPreconditionError(
        fmt::format("the archive ends in commits that \"db recover\" abandoned, and has no image of the "
                    "recovered database yet; retry later, or restore the abandoned commits with --at {}",
                    archive::FormatTime(point.time_us)));
  }
  return absl::OkStatus();
}

absl::StatusOr<archive::RestorePoint> RestorePlanner::FindLatestPoint(control::DatabaseId id,
                                                                      bool& may_lack_commits) const {
  const VolumeEnd end = InspectVolume(id);
  TUSKER_ASSIGN_OR_RETURN(const archive::VolumeIndex index,
                          WaitForArchive(id, archive::kLatestTimeUs, end.position, std::nullopt));
  TUSKER_ASSIGN_OR_RETURN(
      const archive::RestorePoint point,
      archive::FindRestorePoint(OpenStore(id), index, archive::kLatestTimeUs, std::nullopt));
  TUSKER_RETURN_IF_ERROR(CheckNotAbandoned(id, point, index.HasRecoveryMarker() && !end.is_proven));
  may_lack_commits = !end.is_proven && !point.reaches_purge_end;
  if (point.end >= end.position && !end.has_undecided_log) return point;
  const DatabaseRecord* const record = store_.FindDatabase(id);
  std::string reason = get_archiver_state_(id).error;
  if (record != nullptr && record->archive_retention_seconds == 0) reason = "its archive retention is 0";
  if (point.end >= end.position) reason = "no writer has committed the end of its log";
  if (reason.empty())
    reason = point.precedes_gap ? "the archive ends in a gap" : "the archive makes no progress";
  return absl::FailedPreconditionError(
      fmt::format("the database has later log than its archive: {}; retry later, or restore the end of the "
                  "archive with --at {}",
                  reason, archive::FormatTime(point.time_us)));
}

absl::StatusOr<std::optional<control::DatabaseId>> RestorePlanner::FindServingPredecessor(
    const CatalogReader::Source& source, const std::string& name, int64_t time_us) const {
  if (source.name_history.empty()) return std::nullopt;
  const auto& [first_name, swap_time_us, end_time_us] = source.name_history.front();
  if (first_name != name || time_us < swap_time_us || time_us >= end_time_us) return std::nullopt;
  TUSKER_ASSIGN_OR_RETURN(const auto predecessor, catalog_.FindPredecessor(name, swap_time_us));
  if (!predecessor.has_value()) return std::nullopt;
  const archive::Position end = InspectVolume(predecessor->id).position;
  TUSKER_ASSIGN_OR_RETURN(const archive::VolumeIndex index,
                          WaitForArchive(predecessor->id, time_us, end, std::nullopt));
  if (index.HasCommitBetween(time_us, predecessor->undrop_time_us)) return predecessor->id;
  const DatabaseRecord* const record = store_.FindDatabase(predecessor->id);
  if (index.GetEnd() >= end || record == nullptr || record->archive_retention_seconds == 0)
    return std::nullopt;
  return absl::FailedPreconditionError(
      fmt::format("the replaced database {} may have committed after that time, and its archive is behind; "
                  "retry later, or give NAME.ID",
                  FormatQualifiedName(name, predecessor->id)));
}

absl::StatusOr<SeedPlan> RestorePlanner::PlanRestore(const std::string& name, const TokenRecord& token,
                                                     int64_t time_us) const {
  const bool is_latest = time_us == archive::kLatestTimeUs;
  if (!is_latest && time_us > clock_.GetWallTimeUs())
    return absl::InvalidArgumentError(archive::FormatTime(time_us) + " is in the future");
  TUSKER_ASSIGN_OR_RETURN(const CatalogReader::Source source,
                          catalog_.FindDatabase(DatabaseReference::Parse(name), token, time_us));
  const control::DatabaseId id = source.assignment.database_id;
  bool may_lack_commits = false;
  TUSKER_ASSIGN_OR_RETURN(const archive::RestorePoint point,
                          is_latest ? FindLatestPoint(id, may_lack_commits) : FindPointAtTime(id, time_us));
  if (point.precedes_first_commit) {
    TUSKER_ASSIGN_OR_RETURN(const auto predecessor_id, FindServingPredecessor(source, name, time_us));
    if (predecessor_id) return PlanRestore(FormatQualifiedName(name, *predecessor_id), token, time_us);
  }
  const std::string image_name = point.image.FormatName();
  TUSKER_ASSIGN_OR_RETURN(const auto manifest, OpenStore(id).ReadStruct<archive::Manifest>(image_name));
  return SeedPlan{.settings = source.assignment,
                  .origin = {.volume_id = id,
                             .lineage_id = manifest.lineage_id,
                             .redo_version = manifest.redo_version,
                             .start_lsn = point.image.start.lsn,
                             .archive_path = location_.path,
                             .image_name = image_name,
                             .archive_end_lsn = point.end_lsn,
                             .s3 = location_.s3},
                  .estimated_bytes = manifest.stored_bytes,
                  .moment = RestoredMoment{point.time_us, may_lack_commits},
                  .retention_seconds = source.retention_seconds};
}

}  // namespace tusker::controller
