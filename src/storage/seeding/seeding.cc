#include "storage/seeding/seeding.h"

#include <fmt/core.h>

#include "common/status.h"

namespace tusker::storage {
namespace {

constexpr int64_t kPollTimeoutNs = 60 * kSecond;
constexpr int64_t kLogPollIntervalNs = 50 * kMillisecond;
constexpr int64_t kSpaceCheckIntervalNs = 100 * kMillisecond;

VolumeRecord MakeRecord(const SeedVolumeRequest& request) {
  const CreateVolumeRequest& volume = request.volume;
  // The origin's epochs and members mean nothing here. The zero epoch only carries the redo version.
  return {.identity = {volume.database_name, request.origin.lineage_id, volume.members},
          .checkpoint = {request.origin.start_lsn, {{.redo_version = page::kRedoVersion}}, {volume.members}},
          .is_root_current = true};
}

}  // namespace

Seeding::Seeding(NodeContext& context, const SeedVolumeRequest& request, std::unique_ptr<SeedSource> source)
    : context_(context),
      source_(std::move(source)),
      start_lsn_(request.origin.start_lsn),
      record_(MakeRecord(request)),
      pages_(std::make_shared<PageService>(context, request.volume.volume_id, record_)),
      spool_resources_(context.retention),
      spool_(spool_resources_, request.volume.volume_id),
      progress_{.min_end_lsn = start_lsn_, .applied_lsn = start_lsn_},
      poll_time_ns_(context.fibers.GetNowNs()) {
  spool_.PinFrom(start_lsn_);
}

absl::StatusOr<VolumeRecord> Seeding::BuildVolume() {
  // The source may drop its log before a large volume has been copied, so that is spooled from the start.
  io::FiberGroup spooler;
  spooler.Spawn(context_.environment.loop, [this] { status_.Update(SpoolLog()); });
  status_.Update(
      source_->ReadPages([this](std::span<const PageImage> images) { return StoreImages(images); }));
  progress_.stage = SeedStage::kApplyingLog;
  spooler.Join();
  if (status_.ok()) status_.Update(ApplyLog());
  // The spool has the names of the volume's retained log, and holds the source's log beyond the end LSN.
  if (const absl::Status status = spool_.Delete(); !status.ok()) {
    context_.fail(status);
    status_.Update(status);
  }
  pages_->GetStore().StopMerging();  // The volume's own store takes over the files.
  if (status_.ok()) status_.Update(FlushPages());
  pages_->GetStore().StopMerging();  // Waits for the removal of superseded files.
  if (status_.ok()) return record_;
  pages_->GetStore().DeleteFiles();
  return status_;
}

absl::StatusOr<SeedProgress> Seeding::PollProgress(std::optional<Lsn> end_lsn) {
  poll_time_ns_ = context_.fibers.GetNowNs();
  if (!end_lsn_.has_value()) end_lsn_ = end_lsn;
  if (status_.ok()) return progress_;
  is_error_reported_ = true;
  return absl::AbortedError(status_.message());
}

void Seeding::Cancel() {
  status_.Update(absl::CancelledError("the seeding was cancelled"));
  is_error_reported_ = true;
}

bool Seeding::IsAbandoned() const { return context_.fibers.GetNowNs() - poll_time_ns_ > kPollTimeoutNs; }

bool Seeding::HasUnreportedError() const { return !status_.ok() && !is_error_reported_ && !IsAbandoned(); }

absl::Status Seeding::CheckRunning() const {
  TUSKER_RETURN_IF_ERROR(status_);
  if (IsAbandoned()) return absl::CancelledError("the controller no longer polls the seeding");
  return pages_->CheckRunning();
}

absl::Status Seeding::CheckDiskSpace() {
  const int64_t now_ns = context_.fibers.GetNowNs();
  if (now_ns < next_space_check_ns_) return absl::OkStatus();
  next_space_check_ns_ = now_ns + kSpaceCheckIntervalNs;
  return context_.disk_budget.CheckRoom(kSeedingFloor);
}

absl::Status Seeding::StoreImages(std::span<const PageImage> images) {
  status_.Update(CheckDiskSpace());
  TUSKER_RETURN_IF_ERROR(CheckRunning());
  TUSKER_RETURN_IF_ERROR(
      context_.background_workers.Call([&] { return pages_->StorePeerImages(images, start_lsn_); }));
  for (const PageImage& image : images)
    progress_.min_end_lsn = std::max(progress_.min_end_lsn, page::GetPageLsn(image.block->bytes));
  progress_.copied_page_count += images.size();
  const auto byte_count = static_cast<int64_t>(images.size() * page::kPageBytes);
  context_.repair_rate.Pace(byte_count);
  context_.journal->GetSpareRateLimiter().Pace(byte_count);
  return absl::OkStatus();
}

absl::Status Seeding::SpoolLog() {
  for (Lsn lsn = start_lsn_; lsn < end_lsn_.value_or(UINT64_MAX);) {
    TUSKER_RETURN_IF_ERROR(CheckDiskSpace());
    TUSKER_RETURN_IF_ERROR(CheckRunning());
    TUSKER_ASSIGN_OR_RETURN(std::string frame, source_->ReadLog(lsn));
    const int64_t frame_bytes = std::ssize(frame);
    if (frame_bytes > 0) TUSKER_RETURN_IF_ERROR(spool_.Append(lsn, {SharedBytes::Take(std::move(frame))}));
    lsn += frame_bytes;
    const bool is_at_end =
        end_lsn_.has_value() ? frame_bytes == 0 : frame_bytes < context_.options.fetch_log_bytes / 8;
    if (is_at_end) context_.fibers.Sleep(kLogPollIntervalNs);
  }
  return absl::OkStatus();
}

absl::Status Seeding::ApplyLog() {
  const Lsn end_lsn = *end_lsn_;
  if (end_lsn < progress_.min_end_lsn) {
    return absl::FailedPreconditionError(
        fmt::format("end_lsn is {}, but a copied page has LSN {}", end_lsn, progress_.min_end_lsn));
  }
  const CheckpointPacer pacer(context_, context_.repair_rate);
  for (Lsn lsn = start_lsn_; lsn < end_lsn;) {
    TUSKER_RETURN_IF_ERROR(CheckDiskSpace());
    TUSKER_RETURN_IF_ERROR(CheckRunning());
    TUSKER_ASSIGN_OR_RETURN(std::string frame, spool_.Read(lsn));
    if (frame.size() > end_lsn - lsn) {
      frame.resize(end_lsn - lsn);
      if (!IsWellFormedFrame(lsn, frame))
        return absl::InvalidArgumentError(fmt::format("end_lsn {} is not the end of a log entry", end_lsn));
    }
    lsn += frame.size();
    pages_->AddCommittedLog({SharedBytes::Take(std::move(frame))});
    if (lsn < end_lsn && std::cmp_less(lsn - progress_.applied_lsn, context_.options.checkpoint_bytes / 4))
      continue;
    TUSKER_RETURN_IF_ERROR(context_.background_workers.Call([&] {
      pages_->FreezeRedo();
      return pages_->StoreFrozenRedo(pacer);
    }));
    progress_.applied_lsn = lsn;
    TUSKER_RETURN_IF_ERROR(FlushPages());
  }
  record_.checkpoint.end_lsn = end_lsn;
  return absl::OkStatus();
}

absl::Status Seeding::FlushPages() {
  PageStore& store = pages_->GetStore();
  TUSKER_ASSIGN_OR_RETURN(record_.root, context_.background_workers.Call([&] { return store.Flush(); }));
  store.FreeSupersededSpace();  // No durable record refers to an earlier root.
  return absl::OkStatus();
}

}  // namespace tusker::storage
