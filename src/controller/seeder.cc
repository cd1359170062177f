#include "controller/seeder.h"

#include "common/checksum.h"
#include "common/log.h"
#include "common/status.h"
#include "controller/clone_plan.h"
#include "io/fiber.h"
#include "io/parallel.h"

namespace tusker::controller {
namespace {

using storage::SeedStage;

constexpr int64_t kPollIntervalNs = 50 * kMillisecond;
constexpr int64_t kCallTimeoutNs = 3 * kSecond;
constexpr int64_t kNodeTimeoutNs = 15 * kSecond;
constexpr int64_t kMinCopyStallTimeoutNs = 15 * kSecond;
constexpr int64_t kQueuePollIntervalNs = 250 * kMillisecond;
// A node refuses more than 256, among which are those that it is still cancelling.
constexpr int kMaxSeedingCountPerNode = 192;
constexpr int64_t kArchiveStallTimeoutNs = 30 * kSecond;
constexpr int64_t kErrorRetentionNs = 600 * kSecond;

absl::Status MakeInterruptedError() {
  return absl::FailedPreconditionError("the new database was dropped, or the leading controller changed");
}

auto GetPosition(const storage::SeedProgress& progress) {
  return std::tuple(progress.stage, progress.applied_lsn, progress.copied_page_count);
}

}  // namespace

struct Seeder::Copy {
  storage::Member member;
  int64_t reply_time_ns = 0;
  int64_t progress_time_ns = reply_time_ns;
  storage::SeedProgress progress;
  absl::Status failure;
  bool was_restarted = false;
};

bool Seeder::HasQuorums(const storage::SeedVolumeRequest& request, const std::vector<Copy>& copies,
                        absl::FunctionRef<bool(const Copy&)> is_counted) {
  std::vector<std::pair<std::string, uint64_t>> slice_masks;
  for (const Copy& copy : copies) {
    if (!is_counted(copy)) continue;
    const bool may_get_slices = copy.progress.stage == SeedStage::kCopyingPages;
    slice_masks.emplace_back(copy.member.name, may_get_slices ? UINT64_MAX : copy.progress.slice_mask);
  }
  return storage::HasSeedingQuorums(request.volume.members, request.origin, slice_masks);
}

absl::Status Seeder::StartSeeding(Fleet::Creation creation, const SeedPlan& plan, const Receipt& receipt) {
  creation.branch_root_id = plan.branch_root_id;
  creation.seeding = {.cloned_id = plan.origin.members.empty() ? 0 : plan.origin.volume_id,
                      .archive_end_lsn = plan.origin.archive_end_lsn,
                      .estimated_bytes = plan.estimated_bytes,
                      .replaced_id = creation.replaced_id,
                      .was_source_recovering = plan.settings.opening_max_rollback_nodes.has_value(),
                      .origin = plan.origin,
                      .is_queued = true};
  TUSKER_ASSIGN_OR_RETURN(const control::Assignment assignment,
                          fleet_.BeginSeededDatabase(creation, plan.settings, receipt));
  StartFiber(creation, assignment, /*is_resumed=*/false);
  return absl::OkStatus();
}

void Seeder::ResumeSeedings() {
  for (const auto& [id, record] : store_.GetDatabases()) {
    // An unaudited record may be that of a backup, which predates the end of the creation.
    if (record.IsResumableSeeding() && store_.IsAudited(id) && !seedings_.contains(id) &&
        fleet_.ResumeSeededDatabase(record.assignment))
      StartFiber({.id = id,
                  .name = record.assignment.database_name,
                  .replaced_id = record.seeding->replaced_id,
                  .seeding = record.seeding},
                 record.assignment, /*is_resumed=*/true);
  }
}

void Seeder::StartFiber(const Fleet::Creation& creation, const control::Assignment& assignment,
                        bool is_resumed) {
  seedings_[creation.id] = Progress{.total_bytes = creation.seeding->estimated_bytes};
  io::EventLoop::GetCurrent()->SpawnFiber([this, creation, assignment, is_resumed, term = store_.GetTerm()] {
    absl::Status status = RunSeeding(assignment, *creation.seeding, is_resumed, term);
    status = fleet_.EndSeededDatabase(creation, assignment, status, term);
    rollbacks_.RequestPublication();  // For MayHaveEnded.
    // A failure is final, and so reported, only once no leader can resume the seeding.
    if (const DatabaseRecord* const record = store_.FindDatabase(creation.id);
        !status.ok() && term == store_.GetTerm() && (record == nullptr || !record->IsResumableSeeding())) {
      LogWarning("cannot create database {}: {}", assignment.database_name, GetStatusMessage(status));
      seedings_[creation.id] = absl::FailedPreconditionError(status.message());
      io::SleepFor(kErrorRetentionNs);
    }
    seedings_.erase(creation.id);
  });
}

absl::Status Seeder::RunSeeding(const control::Assignment& assignment, SeedingState state, bool is_resumed,
                                int64_t term) {
  const control::DatabaseId id = assignment.database_id;
  // Its volume may since have been purged, or have moved to nodes that do not answer.
  if (is_resumed && !state.end_lsn.has_value() && MayHaveEnded(id, term)) {
    const storage::SeedOrigin origin = state.origin.value_or(storage::SeedOrigin());
    state.origin = {.is_branch = origin.is_branch, .slice_map = origin.slice_map};
    state.is_queued = false;
  }
  if (state.is_queued) TUSKER_RETURN_IF_ERROR(WaitForTurn(assignment, state, is_resumed, term));
  for (const storage::Member& member : assignment.members) ++seeding_counts_[member.name];
  absl::Status status = IsInterrupted(id, term) ? MakeInterruptedError() : absl::OkStatus();
  // All copies must get the same origin, also from the next leader.
  if (status.ok() && std::exchange(state.is_queued, false)) status = fleet_.SaveSeedingState(id, state);
  if (status.ok()) status = SeedVolume(assignment, state, term);
  for (const storage::Member& member : assignment.members) --seeding_counts_[member.name];
  return status;
}

bool Seeder::MayHaveEnded(control::DatabaseId id, int64_t term) {
  for (; !IsInterrupted(id, term); io::SleepFor(kQueuePollIntervalNs)) {
    const absl::StatusOr<bool> has_lost_changes =
        rollbacks_.MayHaveLostChangesSince(store_.FindDatabase(id)->create_time_us);
    if (has_lost_changes.ok()) return *has_lost_changes;
  }
  return true;
}

absl::Status Seeder::WaitForTurn(const control::Assignment& assignment, SeedingState& state, bool is_resumed,
                                 int64_t term) {
  const auto is_full = [&](const storage::Member& member) {
    return seeding_counts_[member.name] >= kMaxSeedingCountPerNode;
  };
  // A new leader first counts the seedings that have begun.
  while (std::exchange(is_resumed, false) || std::ranges::any_of(assignment.members, is_full)) {
    io::SleepFor(kQueuePollIntervalNs);
    if (IsInterrupted(assignment.database_id, term)) return MakeInterruptedError();
    if (state.cloned_id == 0 || std::ranges::any_of(assignment.members, is_full)) continue;
    // The source may no longer have the log from the planned start.
    const DatabaseRecord* const source = store_.FindDatabase(state.cloned_id);
    if (source == nullptr) return absl::FailedPreconditionError("the source was purged");
    TUSKER_ASSIGN_OR_RETURN(const SeedPlan plan,
                            PlanClone(store_, nodes_, DatabaseRecord(*source),
                                      state.origin.has_value() && state.origin->is_branch &&
                                          source->assignment.members == assignment.members));
    state.origin = plan.origin;
  }
  return absl::OkStatus();
}

absl::StatusOr<Seeder::Progress> Seeder::GetProgress(control::DatabaseId id) const {
  const DatabaseRecord* const record = store_.FindDatabase(id);
  if (record != nullptr && record->state == DatabaseState::kReady) return Progress{SeedStage::kComplete};
  if (const auto position = seedings_.find(id); position != seedings_.end()) return position->second;
  if (record == nullptr || !record->IsResumableSeeding()) return MakeInterruptedError();
  return Progress{.total_bytes = record->seeding->estimated_bytes};
}

void Seeder::PollCopy(const storage::SeedVolumeRequest& request, Copy& copy) {
  if (copy.progress.stage == SeedStage::kComplete && !request.first_image.has_value()) return;
  const auto reply = nodes_.GetChannels().Call(copy.member.address, request, kCallTimeoutNs);
  const int64_t now_ns = io::GetMonotonicNs();
  if (reply.ok()) {
    if (GetPosition(copy.progress) < GetPosition(*reply)) copy.progress_time_ns = now_ns;
    copy.progress = *reply;
    copy.reply_time_ns = now_ns;
  } else if (absl::IsInvalidArgument(reply.status())) {
    copy.failure = absl::AbortedError(
        "the seeding was lost when the leading controller changed, and etcd may have been restored since it "
        "began");
  } else if (absl::IsAborted(reply.status()) || !nodes_.IsUp(copy.member.name) ||
             now_ns - copy.reply_time_ns > kNodeTimeoutNs) {
    copy.failure = reply.status();
  }
}

void Seeder::RestartLostCopies(storage::SeedVolumeRequest request, std::vector<Copy>& copies, int64_t term) {
  const auto is_lost = [](const Copy& copy) {
    return !copy.was_restarted && copy.failure.message() == storage::kSeedingInterruptedMessage;
  };
  const size_t running_count = std::ranges::count_if(copies, &absl::Status::ok, &Copy::failure);
  if (running_count >= storage::kWriteQuorum || request.origin.archive_path.empty() ||
      std::ranges::none_of(copies, is_lost) || MayHaveEnded(request.volume.volume_id, term))
    return;
  request.end_lsn.reset();
  io::ForEachConcurrently(copies.size(), copies.size(), [&](size_t index) {
    Copy& copy = copies[index];
    if (!is_lost(copy)) return;
    copy = {.member = copy.member, .reply_time_ns = io::GetMonotonicNs(), .was_restarted = true};
    PollCopy(request, copy);
  });
}

bool Seeder::IsInterrupted(control::DatabaseId id, int64_t term) const {
  const DatabaseRecord* const record = store_.FindDatabase(id);
  return term != store_.GetTerm() || !store_.IsLeader() || record == nullptr ||
         record->state != DatabaseState::kCreating;
}

// An image that is read beside a writer restores nothing before its end. But an archive that is full or hangs
// must not prevent a recovery: then the database starts without the image, and its archive's lag shows that.
absl::Status Seeder::ArchiveFirstImage(storage::SeedVolumeRequest request, std::vector<Copy> copies,
                                       uint64_t estimated_bytes, int64_t term) {
  const control::DatabaseId id = request.volume.volume_id;
  if (IsInterrupted(id, term)) return MakeInterruptedError();
  const DatabaseRecord record = *store_.FindDatabase(id);
  // The image of a branch is written while it serves.
  if (!IsArchived(record) || request.origin.is_branch) return absl::OkStatus();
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

absl::Status Seeder::SeedVolume(const control::Assignment& assignment, SeedingState state, int64_t term) {
  const control::DatabaseId id = assignment.database_id;
  storage::SeedVolumeRequest request{
      {id, assignment.database_name, assignment.members, /*holds_log=*/!archive_.path.empty()},
      state.origin.value_or(storage::SeedOrigin()),
      state.end_lsn};
  const int64_t start_time_ns = io::GetMonotonicNs();
  std::vector<Copy> copies;
  for (const storage::Member& node : storage::ListSeedingNodes(assignment.members, request.origin))
    copies.push_back({node, io::GetMonotonicNs()});
  const auto has_quorums = [&] { return HasQuorums(request, copies, [](const Copy&) { return true; }); };
  for (std::string failures;; io::SleepFor(kPollIntervalNs)) {
    if (IsInterrupted(id, term)) return MakeInterruptedError();
    request.keeps_snapshot = request.origin.is_branch && IsArchived(*store_.FindDatabase(id));
    // That may replace log and pages that the copies have already read.
    if (const DatabaseRecord* source = store_.FindDatabase(state.cloned_id);
        source != nullptr && source->assignment.opening_max_rollback_nodes.has_value() &&
        !state.was_source_recovering) {
      return absl::FailedPreconditionError("\"db recover\" was run on the source; repeat the clone");
    }
    if (!has_quorums()) {
      return absl::FailedPreconditionError(
          fmt::format("fewer than {} storage nodes can build the volume{}{}", storage::kWriteQuorum, failures,
                      request.origin.is_branch ? "; --full-copy needs no copy of the source on them" : ""));
    }
    io::ForEachConcurrently(copies.size(), copies.size(),
                            [&](size_t index) { PollCopy(request, copies[index]); });
    RestartLostCopies(request, copies, term);
    // A node whose disk hangs still answers. The steps of a large seeding take longer, so the timeout grows.
    const int64_t now_ns = io::GetMonotonicNs();
    for (Copy& copy : copies) {
      const auto is_ahead = [&](const Copy& other) {
        return other.failure.ok() && other.progress.stage > copy.progress.stage;
      };
      if (HasQuorums(request, copies, is_ahead) &&
          now_ns - copy.progress_time_ns > std::max(kMinCopyStallTimeoutNs, (now_ns - start_time_ns) / 8))
        copy.failure.Update(absl::DeadlineExceededError("it makes no progress"));
    }
    // The first writer rebuilds the copies that are left out.
    std::erase_if(copies, [&](const Copy& copy) {
      if (!copy.failure.ok())
        failures += fmt::format("; {}: {}", copy.member.name, GetStatusMessage(copy.failure));
      return !copy.failure.ok();
    });
    if (!has_quorums()) continue;

    const storage::SeedProgress slowest =
        std::ranges::min(copies, {}, [](const Copy& copy) { return GetPosition(copy.progress); }).progress;
    if (slowest.stage == SeedStage::kComplete)
      return ArchiveFirstImage(request, copies, state.estimated_bytes, term);
    if (slowest.stage == SeedStage::kCopyingPages) {
      const uint64_t copied_bytes = slowest.copied_page_count * page::kPageBytes;
      seedings_[id] = Progress{slowest.stage, copied_bytes, std::max(copied_bytes, state.estimated_bytes)};
      continue;
    }
    if (!state.end_lsn.has_value()) {
      state.end_lsn = state.archive_end_lsn;
      for (const Copy& copy : copies) state.end_lsn = std::max(*state.end_lsn, copy.progress.min_end_lsn);
      state.start_lsn = slowest.applied_lsn;
      // All copies must get the same one, also from the next leader.
      TUSKER_RETURN_IF_ERROR(fleet_.SaveSeedingState(id, state));
      request.end_lsn = state.end_lsn;
      for (Copy& copy : copies) copy.progress_time_ns = io::GetMonotonicNs();
    }
    seedings_[id] =
        Progress{slowest.stage, slowest.applied_lsn - state.start_lsn, *state.end_lsn - state.start_lsn};
  }
}

}  // namespace tusker::controller
