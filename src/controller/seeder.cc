#include "controller/seeder.h"

#include "common/checksum.h"
#include "common/log.h"
#include "common/status.h"
#include "io/fiber.h"
#include "io/parallel.h"

namespace tusker::controller {
namespace {

using storage::SeedStage;

constexpr int64_t kPollIntervalNs = 50 * kMillisecond;
constexpr int64_t kCallTimeoutNs = 3 * kSecond;
constexpr int64_t kNodeTimeoutNs = 15 * kSecond;
constexpr int64_t kArchiveStallTimeoutNs = 30 * kSecond;
constexpr int64_t kErrorRetentionNs = 600 * kSecond;

absl::Status MakeInterruptedError() {
  return absl::UnavailableError("the new database was dropped, or the leading controller changed");
}

}  // namespace

struct Seeder::Copy {
  storage::Member member;
  int64_t reply_time_ns = 0;
  storage::SeedProgress progress;
  absl::Status failure;

  // True if `copies` can still give the log and each slice a write quorum.
  static bool HaveQuorums(const std::vector<Copy>& copies, const storage::SeedVolumeRequest& request) {
    const auto has_quorum = [&](const auto& is_counted) {
      return std::cmp_greater_equal(std::ranges::count_if(copies, is_counted), storage::kWriteQuorum);
    };
    const std::optional<storage::SliceMap>& map = request.origin.slice_map;
    for (size_t index = 0; map.has_value() && index < map->slices.size(); ++index) {
      const auto has_slice = [&](const Copy& copy) {
        return copy.progress.stage == SeedStage::kCopyingPages
                   ? map->slices[index].HasHolder(copy.member.name)
                   : (copy.progress.slice_mask >> index & 1) != 0;
      };
      if (!has_quorum(has_slice)) return false;
    }
    return has_quorum(
        [&](const Copy& copy) { return FindMember(request.volume.members, copy.member.name) != nullptr; });
  }
};

absl::Status Seeder::StartSeeding(const Fleet::Creation& creation, const SeedPlan& plan,
                                  const Receipt& receipt) {
  Fleet::Creation seeded = creation;
  seeded.seeding = {plan.origin, plan.estimated_bytes, creation.replaced_id,
                    plan.settings.opening_max_rollback_nodes.has_value()};
  // The entry keeps ResumeSeedings from taking the new record.
  if (!seedings_.try_emplace(creation.id).second)
    return absl::UnavailableError("the request is already running");
  absl::Status status = fleet_.BeginSeededDatabase(seeded, plan.settings, receipt);
  seedings_.erase(creation.id);
  if (const DatabaseRecord* record = store_.FindDatabase(creation.id);
      record != nullptr && record->IsSeeding())
    SpawnSeeding(*record, /*is_resumed=*/!status.ok());
  return status;
}

void Seeder::ResumeSeedings() {
  for (const auto& [id, record] : store_.GetDatabases()) {
    if (record.IsSeeding() && store_.IsAudited(id) && !seedings_.contains(id))
      SpawnSeeding(record, /*is_resumed=*/true);
  }
}

void Seeder::SpawnSeeding(const DatabaseRecord& record, bool is_resumed) {
  const control::DatabaseId id = record.assignment.database_id;
  if (is_resumed) LogInfo("resuming the creation of database {}", record.assignment.database_name);
  seedings_[id] = {{.total_bytes = record.seeding->estimated_bytes}};
  io::EventLoop::GetCurrent()->SpawnFiber([this, id, record, is_resumed, term = store_.GetTerm()] {
    const absl::Status status =
        fleet_.EndSeededDatabase(record.assignment, SeedVolume(record, is_resumed, term));
    seedings_.erase(id);
    if (status.ok() || absl::IsUnavailable(status)) return;
    LogWarning("cannot create database {}: {}", record.assignment.database_name, GetStatusMessage(status));
    recent_errors_[id] = absl::FailedPreconditionError(status.message());
    io::SleepFor(kErrorRetentionNs);
    recent_errors_.erase(id);
  });
}

absl::StatusOr<Seeder::Progress> Seeder::GetProgress(control::DatabaseId id) const {
  const DatabaseRecord* const record = store_.FindDatabase(id);
  if (record != nullptr && record->state == DatabaseState::kReady) return Progress{SeedStage::kComplete};
  if (const auto running = seedings_.find(id); running != seedings_.end()) return running->second.progress;
  if (record != nullptr && record->IsSeeding())
    return Progress{.total_bytes = record->seeding->estimated_bytes};
  if (const auto error = recent_errors_.find(id); error != recent_errors_.end()) return error->second;
  return absl::FailedPreconditionError(
      "the new database was dropped, or failed under an earlier leading controller");
}

void Seeder::RecordProgress(control::DatabaseId id, Progress progress) {
  RunningSeeding& seeding = seedings_[id];
  const int64_t now_ns = io::GetMonotonicNs();
  // The bytes fall if a storage node restarts its copy.
  if (seeding.start_time_ns == 0 || progress.stage != seeding.progress.stage ||
      progress.is_archiving != seeding.progress.is_archiving ||
      progress.done_bytes < seeding.progress.done_bytes) {
    seeding = {progress, now_ns, progress.done_bytes};
    return;
  }
  progress.bytes_per_second =
      static_cast<uint64_t>(static_cast<double>(progress.done_bytes - seeding.start_bytes) * kSecond /
                            static_cast<double>(now_ns - seeding.start_time_ns));
  seeding.progress = progress;
}

absl::StatusOr<storage::Lsn> Seeder::SaveEndLsn(control::DatabaseId id, storage::Lsn end_lsn) {
  const absl::Status status = fleet_.UpdateDatabase(id, [&](DatabaseRecord& record) {
    if (!record.IsSeeding()) return MakeInterruptedError();
    record.seeding->end_lsn = end_lsn = record.seeding->end_lsn.value_or(end_lsn);
    return absl::OkStatus();
  });
  if (!status.ok()) return absl::UnavailableError(status.message());
  return end_lsn;
}

void Seeder::PollCopy(const storage::SeedVolumeRequest& request, Copy& copy) {
  if (copy.progress.stage == SeedStage::kComplete && !request.first_image.has_value()) return;
  const auto reply = nodes_.GetChannels().Call(copy.member.address, request, kCallTimeoutNs);
  const int64_t now_ns = io::GetMonotonicNs();
  if (reply.ok()) {
    copy.progress = *reply;
    copy.reply_time_ns = now_ns;
  } else if (absl::IsAborted(reply.status()) || !nodes_.IsUp(copy.member.name) ||
             now_ns - copy.reply_time_ns > kNodeTimeoutNs) {
    copy.failure = reply.status();
  }
}

bool Seeder::IsInterrupted(control::DatabaseId id, int64_t term) const {
  const DatabaseRecord* const record = store_.FindDatabase(id);
  return term != store_.GetTerm() || record == nullptr || !record->IsSeeding();
}

// An image that is read beside a writer restores nothing before its end. But an archive that is full or hangs
// must not prevent a recovery: then the database starts without the image, and its archive's lag shows that.
absl::Status Seeder::ArchiveFirstImage(storage::SeedVolumeRequest request, std::vector<Copy> copies,
                                       uint64_t estimated_bytes, int64_t term) {
  const control::DatabaseId id = request.volume.volume_id;
  if (IsInterrupted(id, term)) return MakeInterruptedError();
  const DatabaseRecord record = *store_.FindDatabase(id);
  if (archive_.path.empty() || record.archive_retention_seconds == 0) return absl::OkStatus();
  request.first_image = {
      archive_.path, {id, record.create_time_us, record.archive_retention_seconds}, archive_.s3};
  std::ranges::rotate(copies, copies.begin() + static_cast<ptrdiff_t>(HashInteger(id) % copies.size()));
  std::string error;
  for (Copy& copy : copies) {
    uint64_t done_bytes = 0;
    int64_t progress_time_ns = copy.reply_time_ns = io::GetMonotonicNs();
    for (error.clear(); error.empty(); io::SleepFor(kPollIntervalNs)) {
      if (IsInterrupted(id, term)) return MakeInterruptedError();
      copy.progress.first_image = copy.progress.first_image.value_or(storage::FirstImageProgress());
      PollCopy(request, copy);
      if (!copy.progress.first_image.has_value()) return absl::OkStatus();
      error = copy.failure.ok() ? copy.progress.first_image->error : GetStatusMessage(copy.failure);
      const uint64_t written_bytes = copy.progress.first_image->page_count * page::kPageBytes;
      if (std::exchange(done_bytes, written_bytes) < written_bytes) progress_time_ns = io::GetMonotonicNs();
      RecordProgress(id, {SeedStage::kApplyingLog, done_bytes, std::max(done_bytes, estimated_bytes), true});
      if (io::GetMonotonicNs() - progress_time_ns > kArchiveStallTimeoutNs) {
        LogWarning("database {} starts without an image: the archive makes no progress",
                   request.volume.database_name);
        return absl::OkStatus();
      }
    }
  }
  LogWarning("database {} starts without an image: {}", request.volume.database_name, error);
  return absl::OkStatus();
}

absl::Status Seeder::SeedVolume(const DatabaseRecord& record, bool is_resumed, int64_t term) {
  const control::Assignment& assignment = record.assignment;
  const SeedingRecord& plan = *record.seeding;
  const control::DatabaseId id = assignment.database_id;
  storage::SeedVolumeRequest request{.volume = {id, assignment.database_name, assignment.members},
                                     .origin = plan.origin,
                                     .end_lsn = plan.end_lsn,
                                     .is_resumed = is_resumed};
  std::vector<Copy> copies;
  std::string failures;
  for (const storage::Member& node : storage::ListSeedingNodes(assignment.members, plan.origin)) {
    // The timeout of one call is longer than all of a copy-on-write clone.
    if (plan.origin.shares_files && !is_resumed && !nodes_.IsUp(node.name)) {
      failures += fmt::format("; {}: the node is down", node.name);
    } else {
      copies.push_back({node, io::GetMonotonicNs()});
    }
  }
  for (;; io::SleepFor(kPollIntervalNs)) {
    if (IsInterrupted(id, term)) return MakeInterruptedError();
    // That may replace log and pages that the copies have already read.
    if (const DatabaseRecord* source = store_.FindDatabase(plan.origin.volume_id);
        !plan.origin.members.empty() && source != nullptr &&
        source->assignment.opening_max_rollback_nodes.has_value() && !plan.was_source_recovering) {
      return absl::FailedPreconditionError("\"db recover\" was run on the source; repeat the clone");
    }
    if (!Copy::HaveQuorums(copies, request)) {
      return absl::FailedPreconditionError(
          fmt::format("fewer than {} storage nodes can build the volume{}", storage::kWriteQuorum, failures));
    }
    io::ForEachConcurrently(copies.size(), copies.size(),
                            [&](size_t index) { PollCopy(request, copies[index]); });
    // The first writer rebuilds the copies that are left out.
    std::erase_if(copies, [&](const Copy& copy) {
      if (!copy.failure.ok())
        failures += fmt::format("; {}: {}", copy.member.name, GetStatusMessage(copy.failure));
      return !copy.failure.ok();
    });
    if (!Copy::HaveQuorums(copies, request)) continue;

    const storage::SeedProgress slowest =
        std::ranges::min(copies, {}, [](const Copy& copy) {
          return std::tuple(copy.progress.stage, copy.progress.applied_lsn, copy.progress.copied_page_count);
        }).progress;
    // The archiver writes the first image of a copy-on-write clone while that serves.
    if (slowest.stage == SeedStage::kComplete && plan.origin.shares_files) return absl::OkStatus();
    if (slowest.stage == SeedStage::kComplete)
      return ArchiveFirstImage(request, copies, plan.estimated_bytes, term);
    if (slowest.stage == SeedStage::kCopyingPages) {
      const uint64_t copied_bytes = slowest.copied_page_count * page::kPageBytes;
      RecordProgress(id, {slowest.stage, copied_bytes, std::max(copied_bytes, plan.estimated_bytes)});
      continue;
    }
    const storage::Lsn start_lsn = plan.origin.start_lsn;
    if (!request.end_lsn.has_value()) {
      storage::Lsn end_lsn = plan.origin.archive_end_lsn;
      for (const Copy& copy : copies) end_lsn = std::max(end_lsn, copy.progress.min_end_lsn);
      TUSKER_ASSIGN_OR_RETURN(request.end_lsn, SaveEndLsn(id, end_lsn));
    }
    RecordProgress(id, {slowest.stage, slowest.applied_lsn - start_lsn, *request.end_lsn - start_lsn});
  }
}

}  // namespace tusker::controller
