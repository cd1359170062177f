#include "storage/seeding/seeding.h"

#include <fmt/core.h>

#include "common/fault_injection.h"
#include "common/log.h"
#include "common/status.h"
#include "io/parallel.h"
#include "storage/seeding/shared_files.h"
#include "storage_protocol/slice_frame.h"

namespace tusker::storage {
namespace {

constexpr int64_t kPollTimeoutNs = 60 * kSecond;
constexpr int64_t kLogPollIntervalNs = 50 * kMillisecond;
constexpr int64_t kSpaceCheckIntervalNs = 100 * kMillisecond;
// A full disk would stop the commits of every volume, so a seeding leaves the smaller of these free.
constexpr uint64_t kReservedDiskBytes = 2 * kGiB;
constexpr uint64_t kReservedDiskDivisor = 20;
constexpr size_t kConcurrentPartCount = 16;

}  // namespace

Seeding::Seeding(NodeContext& context, const SeedVolumeRequest& request,
                 SourcePagesRequest request_source_pages, std::unique_ptr<SeedSource> source)
    : context_(context),
      source_(std::move(source)),
      start_lsn_(request.origin.start_lsn),
      request_(request),
      request_source_pages_(std::move(request_source_pages)),
      spool_resources_(context.retention),
      spool_(spool_resources_, request.volume.volume_id),
      progress_{.min_end_lsn = start_lsn_, .applied_lsn = start_lsn_},
      poll_time_ns_(context.fibers.GetNowNs()) {
  spool_.PinFrom(start_lsn_);
}

VolumeId Seeding::GetStoreId(uint32_t slice_index) const {
  const VolumeId volume_id = request_.volume.volume_id;
  return request_.origin.slice_map.has_value() ? SliceId{volume_id, slice_index}.GetStoreId() : volume_id;
}

void Seeding::AddPart(uint32_t slice_index, const StoreRoot& root) {
  const VolumeRecord record{
      .identity = {.lineage_id = request_.origin.lineage_id}, .checkpoint = {start_lsn_}, .root = root};
  parts_.push_back(
      {slice_index, std::make_shared<PageService>(context_, GetStoreId(slice_index), record), root});
}

void Seeding::ForEachPart(absl::FunctionRef<void(Part&)> visit) {
  io::ForEachConcurrently(parts_.size(), kConcurrentPartCount, [&](size_t index) { visit(parts_[index]); });
}

absl::StatusOr<SeededRecords> Seeding::BuildVolume() {
  // The source may drop its log before a large volume has been copied, so that is spooled from the start.
  io::FiberGroup spooler;
  spooler.Spawn(context_.environment.loop, [this] { status_.Update(SpoolLog()); });
  if (request_.origin.shares_files) {
    status_.Update(ShareFiles());
  } else {
    AddPart(0, {});
    status_.Update(
        source_->ReadPages([this](std::span<const PageImage> images) { return StoreImages(images); }));
  }
  progress_.stage = SeedStage::kApplyingLog;
  spooler.Join();
  if (status_.ok()) status_.Update(ApplyLog());
  // The spool has the names of the volume's retained log, and holds the source's log beyond the end LSN.
  if (const absl::Status status = spool_.Delete(); !status.ok()) {
    context_.fail(status);
    status_.Update(status);
  }
  ForEachPart([this](Part& part) {
    part.pages->GetStore().StopMerging();  // The volume's own store takes over the files.
    if (status_.ok()) status_.Update(FlushPages(part));
    part.pages->GetStore().StopMerging();  // Waits for the removal of superseded files.
  });
  if (status_.ok()) return MakeRecords();
  for (const Part& part : parts_) part.pages->GetStore().DeleteFiles();
  return status_;
}

absl::Status Seeding::ShareFiles() {
  const std::optional<SliceMap>& slice_map = request_.origin.slice_map;
  const uint64_t mask = slice_map.has_value() ? slice_map->GetMemberMask(context_.options.name) : 1;
  absl::Status link_status;
  io::ForEachConcurrently(std::bit_width(mask), kConcurrentPartCount, [&](size_t index) {
    if ((mask >> index & 1) == 0) return;
    const absl::StatusOr<StoreRoot> root =
        LinkPublishedFiles(context_, GetStoreId(index), start_lsn_, [&]() -> absl::StatusOr<PublishedPages> {
          TUSKER_RETURN_IF_ERROR(CheckRunning());
          return request_source_pages_(index);
        });
    if (!root.ok()) return link_status.Update(root.status());
    AddPart(index, *root);
    progress_.slice_mask |= uint64_t{1} << index;
    if (root->runs != nullptr && !IsMutationEnabled("ignore_shared_pages_after_start"))
      progress_.min_end_lsn = std::max(progress_.min_end_lsn, root->runs->max_lsn);
  });
  if (!slice_map.has_value()) TUSKER_RETURN_IF_ERROR(link_status);
  if (!link_status.ok()) {
    LogWarning("volume {}: a slice will be copied instead of shared: {}", request_.volume.volume_id,
               GetStatusMessage(link_status));
  }
  if (IsMutationEnabled("publish_links_before_directory_sync")) return absl::OkStatus();
  absl::Status status = context_.environment.disk.SyncDirectory(context_.store_resources.directory);
  if (!status.ok() && !IsRecoverableStoreError(status)) context_.fail(status);
  return status;
}

SeededRecords Seeding::MakeRecords() const {
  const CreateVolumeRequest& volume = request_.volume;
  const SeedOrigin& origin = request_.origin;
  // The origin's epochs and members mean nothing here. The zero epoch only carries the redo version.
  VolumeRecord record{.identity = {volume.database_name, origin.lineage_id, volume.members},
                      .checkpoint = {*end_lsn_, {{.redo_version = page::kRedoVersion}}, {volume.members}},
                      .is_root_current = true};
  SeededRecords records;
  if (origin.slice_map.has_value()) {
    record.checkpoint.slice_map = origin.slice_map;
    record.checkpoint.slice_map_lsn = *end_lsn_;
    record.required_log = RequiredLog{.start = record.checkpoint,
                                      .is_start_released = true,
                                      .has_whole_pages = false,
                                      .sliced_bytes = origin.sliced_bytes};
    for (const Part& part : parts_) {
      records.slices.emplace_back(part.slice_index, SliceRecord{.lineage_id = origin.lineage_id,
                                                                .known_log = record.checkpoint,
                                                                .checkpoint_lsn = *end_lsn_,
                                                                .root = part.root});
    }
  } else {
    record.root = parts_.front().root;
  }
  if (FindMember(volume.members, context_.options.name) != nullptr) records.volume = std::move(record);
  return records;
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
  return context_.fibers.IsStopping() ? absl::CancelledError("the node is stopping") : absl::OkStatus();
}

absl::Status Seeding::CheckDiskSpace() {
  const int64_t now_ns = context_.fibers.GetNowNs();
  if (now_ns < next_space_check_ns_) return absl::OkStatus();
  next_space_check_ns_ = now_ns + kSpaceCheckIntervalNs;
  TUSKER_ASSIGN_OR_RETURN(const io::DiskSpace space,
                          context_.environment.disk.GetSpace(context_.options.data_directory));
  if (space.free_bytes >= std::min(kReservedDiskBytes, space.total_bytes / kReservedDiskDivisor))
    return absl::OkStatus();
  return absl::ResourceExhaustedError(fmt::format("the disk has only {} MiB free", space.free_bytes / kMiB));
}

absl::Status Seeding::StoreImages(std::span<const PageImage> images) {
  status_.Update(CheckDiskSpace());
  TUSKER_RETURN_IF_ERROR(CheckRunning());
  TUSKER_RETURN_IF_ERROR(context_.background_workers.Call(
      [&] { return parts_.front().pages->StorePeerImages(images, start_lsn_); }));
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
    const Lsn frame_lsn = std::exchange(lsn, lsn + frame.size());
    AddCommittedLog(frame_lsn, std::move(frame));
    if (lsn < end_lsn && std::cmp_less(lsn - progress_.applied_lsn, context_.options.checkpoint_bytes / 4))
      continue;
    ForEachPart([&](Part& part) {
      status_.Update(context_.background_workers.Call([&] {
        part.pages->FreezeRedo();
        return part.pages->StoreFrozenRedo(pacer);
      }));
      if (status_.ok()) status_.Update(FlushPages(part));
    });
    progress_.applied_lsn = lsn;
  }
  return status_;
}

void Seeding::AddCommittedLog(Lsn start_lsn, std::string frame) {
  const std::optional<SliceMap>& slice_map = request_.origin.slice_map;
  if (!slice_map.has_value())
    return parts_.front().pages->AddCommittedLog({SharedBytes::Take(std::move(frame))});
  if (parts_.empty()) return;
  FetchSliceLogRequest request{.slice_count = static_cast<uint32_t>(slice_map->slices.size())};
  for (const Part& part : parts_) request.positions.push_back({part.slice_index, start_lsn});
  FetchSliceLogReply reply;
  context_.background_workers.Run([&] { BuildSliceFrames(request, {frame}, reply); });
  for (size_t index = 0; index < parts_.size(); ++index)
    parts_[index].pages->AddCommittedLog({SharedBytes::Take(std::move(reply.frames[index]))}, reply.end_lsn);
}

absl::Status Seeding::FlushPages(Part& part) {
  PageStore& store = part.pages->GetStore();
  TUSKER_ASSIGN_OR_RETURN(part.root, context_.background_workers.Call([&] { return store.Flush(); }));
  store.FreeSupersededSpace();  // No durable record refers to an earlier root.
  return absl::OkStatus();
}

}  // namespace tusker::storage
