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
  return absl::FailedPreconditionError("the new database was dropped, or the leading controller changed");
}

}  // namespace

struct Seeder::Copy {
  storage::Member member;
  int64_t reply_time_ns = 0;
  storage::SeedProgress progress;
  absl::Status failure;
};

absl::Status Seeder::StartSeeding(const Fleet::Creation& creation, const SeedPlan& plan,
                                  const Receipt& receipt) {
  const int64_t term = store_.GetTerm();
  TUSKER_ASSIGN_OR_RETURN(const control::Assignment assignment,
                          fleet_.BeginSeededDatabase(creation, plan.settings, receipt));
  seedings_[creation.id] = Progress{.total_bytes = plan.estimated_bytes};
  io::EventLoop::GetCurrent()->SpawnFiber([this, creation, assignment, plan, term] {
    const absl::Status status =
        fleet_.EndSeededDatabase(creation, assignment, SeedVolume(assignment, plan, term));
    if (!status.ok()) {
      LogWarning("cannot create database {}: {}", assignment.database_name, GetStatusMessage(status));
      seedings_[assignment.database_id] = absl::FailedPreconditionError(status.message());
      io::SleepFor(kErrorRetentionNs);
    }
    seedings_.erase(assignment.database_id);
  });
  return absl::OkStatus();
}

absl::StatusOr<Seeder::Progress> Seeder::GetProgress(control::DatabaseId id) const {
  const DatabaseRecord* const record = store_.FindDatabase(id);
  if (record != nullptr && record->state == DatabaseState::kReady) return Progress{SeedStage::kComplete};
  const auto position = seedings_.find(id);
  return position != seedings_.end() ? position->second : MakeInterruptedError();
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
  return term != store_.GetTerm() || record == nullptr || record->state != DatabaseState::kCreating;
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
      seedings_[id] =
          Progress{SeedStage::kApplyingLog, done_bytes, std::max(done_bytes, estimated_bytes), true};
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

absl::Status Seeder::SeedVolume(const control::Assignment& assignment, const SeedPlan& plan, int64_t term) {
  const control::DatabaseId id = assignment.database_id;
  storage::SeedVolumeRequest request{{id, assignment.database_name, assignment.members}, plan.origin};
  std::vector<Copy> copies;
  copies.reserve(assignment.members.size());
  for (const storage::Member& member : assignment.members) copies.push_back({member, io::GetMonotonicNs()});
  for (std::string failures;; io::SleepFor(kPollIntervalNs)) {
    if (IsInterrupted(id, term)) return MakeInterruptedError();
    // That may replace log and pages that the copies have already read.
    if (const DatabaseRecord* source = store_.FindDatabase(plan.origin.volume_id);
        !plan.origin.members.empty() && source != nullptr &&
        source->assignment.opening_max_rollback_nodes.has_value() &&
        !plan.settings.opening_max_rollback_nodes.has_value()) {
      return absl::FailedPreconditionError("\"db recover\" was run on the source; repeat the clone");
    }
    if (copies.size() < storage::kWriteQuorum) {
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
    if (copies.size() < storage::kWriteQuorum) continue;

    const storage::SeedProgress slowest =
        std::ranges::min(copies, {}, [](const Copy& copy) {
          return std::tuple(copy.progress.stage, copy.progress.applied_lsn, copy.progress.copied_page_count);
        }).progress;
    if (slowest.stage == SeedStage::kComplete)
      return ArchiveFirstImage(request, copies, plan.estimated_bytes, term);
    if (slowest.stage == SeedStage::kCopyingPages) {
      const uint64_t copied_bytes = slowest.copied_page_count * page::kPageBytes;
      seedings_[id] = Progress{slowest.stage, copied_bytes, std::max(copied_bytes, plan.estimated_bytes)};
      continue;
    }
    const storage::Lsn start_lsn = plan.origin.start_lsn;
    if (!request.end_lsn.has_value()) {
      request.end_lsn = plan.origin.archive_end_lsn;
      for (const Copy& copy : copies) request.end_lsn = std::max(*request.end_lsn, copy.progress.min_end_lsn);
    }
    seedings_[id] = Progress{slowest.stage, slowest.applied_lsn - start_lsn, *request.end_lsn - start_lsn};
  }
}

}  // namespace tusker::controller
