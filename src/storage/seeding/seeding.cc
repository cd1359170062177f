#include "storage/seeding/seeding.h"

#include <fmt/core.h>

#include "common/check.h"
#include "common/fault_injection.h"
#include "common/log.h"
#include "common/status.h"
#include "io/parallel.h"
#include "storage_protocol/slice_frame.h"

namespace tusker::storage {
namespace {

constexpr int64_t kPollTimeoutNs = 60 * kSecond;
constexpr int64_t kLogPollIntervalNs = 50 * kMillisecond;
constexpr int64_t kSpaceCheckIntervalNs = 100 * kMillisecond;
constexpr size_t kConcurrentShardCount = 16;

// No durable record refers to an earlier root.
absl::Status PublishInMemory(PageShard& shard, Lsn checkpoint_lsn) {
  return shard.Publish(checkpoint_lsn, [](const PublishedPages&) { return absl::OkStatus(); });
}

}  // namespace

Seeding::Seeding(NodeContext& context, const SeedVolumeRequest& request, std::unique_ptr<SeedSource> source,
                 RootPinner pin_source_root)
    : context_(context),
      request_(request),
      source_(std::move(source)),
      pin_source_root_(std::move(pin_source_root)),
      start_lsn_(request.origin.start_lsn),
      spool_resources_(context.retention),
      spool_(spool_resources_, request.volume.volume_id),
      progress_{.min_end_lsn = start_lsn_, .applied_lsn = start_lsn_},
      poll_time_ns_(context.fibers.GetNowNs()) {
  spool_.PinFrom(0);
}

ShardOptions Seeding::MakeShardOptions(uint32_t slice_index) {
  const VolumeId volume_id = request_.volume.volume_id;
  const std::optional<SliceMap>& slice_map = request_.origin.slice_map;
  return {.store_id = slice_map.has_value() ? SliceId{volume_id, slice_index}.GetStoreId() : volume_id,
          .lineage_id = request_.origin.lineage_id,
          .slice_count = slice_map.has_value() ? static_cast<uint32_t>(slice_map->slices.size()) : 1,
          .slice_index = slice_index,
          .disk_floor = kSeedingFloor,
          // A seeding does not outlast a full disk, so it has no use for the space that this would free.
          .publish_pages = [] { return absl::OkStatus(); }};
}

void Seeding::ForEachShard(absl::FunctionRef<void(PageShard&)> visit) {
  io::ForEachConcurrently(shards_.size(), kConcurrentShardCount,
                          [&](size_t index) { visit(*shards_[index]); });
}

absl::StatusOr<SeededRecords> Seeding::BuildVolume(CreationSnapshots& snapshots) {
  const bool is_branch = request_.origin.is_branch;
  if (is_branch) {
    status_.Update(LinkSourceFiles());
  } else {
    shards_.push_back(std::make_unique<PageShard>(context_, MakeShardOptions(0), PublishedPages{start_lsn_}));
  }
  // The source may drop its log before a large volume has been copied, so that is spooled from the start.
  io::FiberGroup spooler;
  if (!shards_.empty()) spooler.Spawn(context_.environment.loop, [this] { status_.Update(SpoolLog()); });
  if (!is_branch)
    status_.Update(
        source_->ReadPages([this](std::span<const PageImage> images) { return StoreImages(images); }));
  progress_.stage = SeedStage::kApplyingLog;
  spooler.Join();
  while (!end_lsn_.has_value() && status_.ok()) {
    context_.fibers.Sleep(context_.options.retry_delay_ns);
    status_.Update(CheckRunning());
  }
  if (status_.ok() && !shards_.empty() && !IsMutationEnabled("skip_log_after_linked_root"))
    status_.Update(ApplyLog());
  // The spool has the names of the volume's retained log, and holds the source's log beyond the end LSN.
  if (const absl::Status status = spool_.Delete(); !status.ok()) {
    context_.fail(status);
    status_.Update(status);
  }
  ForEachShard([this](PageShard& shard) {
    PageStore& store = shard.GetPages()->GetStore();
    store.StopMerging();  // The volume's own store takes over the files.
    if (status_.ok()) status_.Update(PublishInMemory(shard, *end_lsn_));
    store.StopMerging();  // Waits for the removal of superseded files.
  });
  if (!status_.ok()) {
    for (const std::unique_ptr<PageShard>& shard : shards_) shard->GetPages()->GetStore().DeleteFiles();
    return status_;
  }
  if (request_.keeps_snapshot) snapshots.AddSnapshot(request_.volume.volume_id, *end_lsn_, shards_);
  return MakeRecords();
}

absl::Status Seeding::LinkSourceFiles() {
  TUSKER_RETURN_IF_ERROR(CheckDiskSpace());
  const std::optional<SliceMap>& slice_map = request_.origin.slice_map;
  const uint64_t mask = slice_map.has_value() ? slice_map->GetMemberMask(context_.options.name) : 1;
  absl::Status link_status;
  // All checkpoints are requested at once, so that their LSNs are close.
  io::ForEachConcurrently(std::bit_width(mask), kMaxSliceCount, [&](size_t index) {
    if ((mask >> index & 1) == 0) return;
    const ShardOptions options = MakeShardOptions(index);
    absl::StatusOr<PublishedPages> pinned = pin_source_root_(index, options.store_id);
    if (!pinned.ok()) return link_status.Update(pinned.status());
    Lsn max_lsn = pinned->checkpoint_lsn;
    if (const auto& runs = pinned->root.runs; runs != nullptr) {
      max_lsn = std::max(max_lsn, runs->max_lsn);
      for (const RunFileRecord& file : runs->ListFiles())
        context_.counters.linked_file_bytes += GetRunFileBytes(file);
    }
    progress_.min_end_lsn = std::max(progress_.min_end_lsn, max_lsn);
    progress_.slice_mask |= uint64_t{1} << index;
    start_lsn_ = shards_.empty() ? pinned->checkpoint_lsn : std::min(start_lsn_, pinned->checkpoint_lsn);
    shards_.push_back(std::make_unique<PageShard>(context_, options, *std::move(pinned)));
    shards_.back()->GetPages()->GetStore().StopMerging();
  });
  if (!slice_map.has_value()) TUSKER_RETURN_IF_ERROR(link_status);
  if (!link_status.ok()) {
    LogWarning("volume {}: a slice will be copied instead of linked: {}", request_.volume.volume_id,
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
  VolumeRecord record{
      .identity = {volume.database_name, origin.lineage_id, volume.members},
      .checkpoint = {*end_lsn_, {{.redo_version = request_.origin.redo_version}}, {volume.members}},
      .is_root_current = true};
  SeededRecords records;
  if (origin.slice_map.has_value()) {
    record.checkpoint.slice_map = origin.slice_map;
    record.checkpoint.slice_map_lsn = *end_lsn_;
    record.required_log = RequiredLog{.start = record.checkpoint,
                                      .is_start_released = true,
                                      .has_whole_pages = false,
                                      .sliced_bytes = origin.sliced_bytes};
    for (const std::unique_ptr<PageShard>& shard : shards_) {
      records.slices.emplace_back(shard->GetOptions().slice_index,
                                  SliceRecord{.lineage_id = origin.lineage_id,
                                              .known_log = record.checkpoint,
                                              .checkpoint_lsn = *end_lsn_,
                                              .root = shard->GetRoot()});
    }
  } else {
    record.root = shards_.front()->GetRoot();
  }
  if (FindMember(volume.members, context_.options.name) != nullptr) records.volume = std::move(record);
  return records;
}

absl::StatusOr<SeedProgress> Seeding::PollProgress(const SeedVolumeRequest& request) {
  poll_time_ns_ = context_.fibers.GetNowNs();
  // A controller of an earlier release would not wait for the slices.
  if (request.origin.slice_map.has_value() != request_.origin.slice_map.has_value())
    status_.Update(absl::FailedPreconditionError("the leading controller's release has no branches"));
  if (!end_lsn_.has_value()) end_lsn_ = request.end_lsn;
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
  return context_.disk_budget.CheckRoom(kSeedingFloor);
}

absl::Status Seeding::StoreImages(std::span<const PageImage> images) {
  TUSKER_RETURN_IF_ERROR(CheckRunning());
  status_.Update(shards_.front()->StoreImages(images, start_lsn_));
  TUSKER_RETURN_IF_ERROR(status_);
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
  // A branch has little log to apply, and its user waits.
  RateLimiter unlimited_rate(context_.fibers, INT64_MAX);
  const CheckpointPacer pacer(context_, request_.origin.is_branch ? unlimited_rate : context_.repair_rate);
  for (Lsn lsn = start_lsn_, stored_lsn = lsn; lsn < end_lsn;) {
    TUSKER_RETURN_IF_ERROR(CheckRunning());
    TUSKER_ASSIGN_OR_RETURN(std::string frame, spool_.Read(lsn));
    if (frame.size() > end_lsn - lsn) {
      frame.resize(end_lsn - lsn);
      if (!IsWellFormedFrame(lsn, frame))
        return absl::InvalidArgumentError(fmt::format("end_lsn {} is not the end of a log entry", end_lsn));
    }
    const Lsn frame_lsn = std::exchange(lsn, lsn + frame.size());
    AddCommittedLog(frame_lsn, std::move(frame));
    if (lsn < end_lsn && std::cmp_less(lsn - stored_lsn, context_.options.checkpoint_bytes / 4)) continue;
    ForEachShard([&](PageShard& shard) {
      const Lsn frozen_lsn = shard.FreezeRedo();
      status_.Update(shard.StoreFrozenRedo(pacer));
      if (status_.ok()) status_.Update(PublishInMemory(shard, frozen_lsn));
    });
    stored_lsn = lsn;
    progress_.applied_lsn = std::max(progress_.applied_lsn, lsn);
  }
  return status_;
}

void Seeding::AddCommittedLog(Lsn start_lsn, std::string frame) {
  if (!request_.origin.slice_map.has_value())
    return shards_.front()->GetPages()->AddCommittedLog({SharedBytes::Take(std::move(frame))});
  FetchSliceLogRequest request{.slice_count = shards_.front()->GetOptions().slice_count};
  std::vector<PageService*> receivers;
  for (const std::unique_ptr<PageShard>& shard : shards_) {
    const Lsn lsn = shard->GetPages()->GetEndLsn();
    if (lsn >= start_lsn + frame.size()) continue;
    request.positions.push_back({shard->GetOptions().slice_index, lsn});
    receivers.push_back(shard->GetPages().get());
  }
  TUSKER_CHECK(GetStartLsn(request) == start_lsn);
  FetchSliceLogReply reply;
  context_.background_workers.Run([&] { BuildSliceFrames(request, {frame}, reply); });
  for (size_t index = 0; index < receivers.size(); ++index)
    receivers[index]->AddCommittedLog({SharedBytes::Take(std::move(reply.frames[index]))}, reply.end_lsn);
}

}  // namespace tusker::storage
