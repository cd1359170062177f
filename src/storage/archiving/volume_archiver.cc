#include "storage/archiving/volume_archiver.h"

#include "common/fault_injection.h"
#include "common/log.h"
#include "io/fiber.h"
#include "storage/archiving/archive_scrub.h"
#include "storage/copy/peer_service.h"
#include "storage/slices/slice_forwarding.h"

namespace tusker::storage {
namespace {

using archive::Position;

// Log waits this long for more to share its object, unless it fills one.
constexpr int64_t kBatchDelayNs = 3 * kSecond;
constexpr uint64_t kLogObjectBytes = 8 * kMiB;
// An image follows as much log as the volume has data, which bounds both its cost and a restore's replay.
constexpr uint64_t kMinLogBytesPerImage = 256 * kMiB;
constexpr int64_t kMaxImageIntervalSeconds = int64_t{24} * 3600;
constexpr int64_t kMicrosecondsPerSecond = kSecond / kMicrosecond;
// While a volume commits, its objects are listed at this interval, to find those that have been lost.
constexpr int64_t kMinListingIntervalNs = 10 * kSecond;
constexpr int64_t kListingIntervalNsPerObject = 5 * kMillisecond;
// A restart must not postpone the scrub of a large archive by its whole interval.
constexpr int64_t kMaxFirstScrubDelayNs = 3600 * kSecond;
// A copy hears of a commit after the controller has reported the skew at its time, by less than this.
constexpr int64_t kSkewRetentionNs = 3 * kSecond;
// Less than this may be the delay of the request that had the controller's time.
constexpr int64_t kMinControllerOffsetUs = kSecond / kMicrosecond;

Position GetCommittedEnd(const StoredVolume& stored) {
  return archive::GetPosition(stored.GetLog().GetHistory(), stored.GetPages().GetEndLsn());
}

}  // namespace

VolumeArchiver::VolumeArchiver(ArchiveResources& resources, std::shared_ptr<archive::Backend> backend,
                               const ArchiveTask& task)
    : resources_(resources),
      context_(resources.context),
      store_(
          archive::OpenVolumeStore(std::move(backend), task.volume_id, resources.context.options.data_keys)),
      task_(task),
      log_reader_(context_),
      needs_image_with_key_(GetKeyId() != 0),
      inherited_error_(task.error) {
  if (task.lag_ns > 0) unarchived_since_ns_ = context_.fibers.GetNowNs() - task.lag_ns;
}

void VolumeArchiver::SetTask(const ArchiveTask& task) {
  if (std::exchange(task_, task).listing_version != task.listing_version) needs_listing_ = true;
  StartExpiryIfDue();
  const int64_t now_ns = context_.fibers.GetNowNs();
  if (now_ns - std::exchange(task_time_ns_, now_ns) > kTaskSilenceNs && GetKeyId() != 0 && end_.has_value())
    is_key_unverified_ = needs_listing_ = true;
  if (unarchived_since_ns_.value_or(now_ns) - skew_report_time_ns_ > kSkewRetentionNs) writer_skew_ = {};
  ClockSkew skew = task.writer_skew;
  // If this node's clock agrees with the writer's, it is the controller's that is wrong.
  const int64_t controller_offset_us = now_ns / kMicrosecond +
                                       resources_.controller_clock_offset_us.value_or(0) -
                                       context_.environment.GetClock().GetWallTimeUs();
  if (controller_offset_us < -kMinControllerOffsetUs) skew.ahead_us += controller_offset_us;
  if (controller_offset_us > kMinControllerOffsetUs) skew.behind_us -= controller_offset_us;
  if (std::max(skew.ahead_us, skew.behind_us) <= kClockToleranceUs) return;
  writer_skew_.Merge(skew);
  skew_report_time_ns_ = now_ns;
}

ArchiveLag VolumeArchiver::GetLag() const {
  const int64_t now_ns = context_.fibers.GetNowNs();
  return {task_.volume_id,
          now_ns - std::min(unarchived_since_ns_.value_or(now_ns), unrestorable_since_ns_.value_or(now_ns)),
          log_status_.ok() && image_status_.ok()
              ? inherited_error_
              : GetStatusMessage(log_status_.ok() ? image_status_ : log_status_)};
}

void VolumeArchiver::Advance(const std::shared_ptr<VolumeCopy>& volume_copy) {
  if (is_running_) return;
  const int64_t now_ns = context_.fibers.GetNowNs();
  if (!unarchived_since_ns_.has_value()) unarchived_since_ns_ = now_ns;
  if (volume_copy == nullptr || volume_copy->GetTrust() == Trust::kEmpty) {
    log_status_ = absl::UnavailableError("the archiving node has no copy of the volume");
    return;
  }
  // A copy is replaced if its history was abandoned, and then the log does not continue its pages.
  if (std::exchange(volume_copy_, volume_copy).lock() != volume_copy) image_ = nullptr;
  const Position committed = GetCommittedEnd(volume_copy->GetStored());
  if (end_.has_value() && log_status_.ok()) volume_copy->RecordArchiveProgress(end_->lsn);
  if (committed.lsn == 0 && !end_.has_value()) needs_image_with_key_ = false;
  const bool can_replace_key = needs_image_with_key_ && end_.has_value() && committed >= *end_;
  const bool has_image_work =
      image_ != nullptr ? image_->has_all_pages : unrestorable_since_ns_.has_value() || can_replace_key;
  const bool has_other_work = has_image_work || (needs_listing_ && committed.lsn > 0);
  if (!has_other_work && committed <= end_.value_or(Position())) {
    unarchived_since_ns_.reset();
    log_status_ = absl::OkStatus();
    inherited_error_.clear();
    return;
  }
  if (!has_other_work && end_.has_value() && committed.lsn < end_->lsn + kLogObjectBytes &&
      now_ns - *unarchived_since_ns_ < kBatchDelayNs) {
    return;
  }
  is_running_ = true;
  resources_.log_tasks.Start([this, self = shared_from_this(), volume_copy] {
    const absl::Status status = ArchiveLog(volume_copy);
    if (std::exchange(log_status_, status).ok() && !status.ok())
      LogWarning("volume {} cannot be archived: {}", task_.volume_id, GetStatusMessage(status));
    is_running_ = false;
    inherited_error_.clear();
    // A bulk load would outrun an archiver that waited for the next poll.
    if (status.ok() && !is_cancelled_ && GetCommittedEnd(volume_copy->GetStored()) > *end_ &&
        volume_copy->GetStored().GetPages().GetEndLsn() >= end_->lsn + kLogObjectBytes) {
      Advance(volume_copy);
    }
  });
}

void VolumeArchiver::StartCheck() {
  if (!last_image_.has_value() || std::exchange(is_checking_, true)) return;
  resources_.check_tasks.Start([this, self = shared_from_this()] {
    // The listing of the next Advance reports an error, or replaces what is lost.
    if (!is_cancelled_ && !CheckArchive().ok()) needs_listing_ = true;
    is_checking_ = false;
  });
}

absl::Status VolumeArchiver::CheckArchive() {
  const int64_t now_ns = context_.fibers.GetNowNs();
  const bool is_scrub_due = !resources_.is_scrubbing && now_ns >= next_scrub_ns_.value_or(INT64_MAX);
  if (!last_image_.has_value() || (now_ns < next_listing_ns_ && !is_scrub_due)) return absl::OkStatus();
  const archive::ImageObject image = *last_image_;
  const Position end = *end_;
  TUSKER_ASSIGN_OR_RETURN(const archive::VolumeIndex index,
                          CallWorker([&] { return archive::VolumeIndex::Load(store_); }));
  ScheduleListing(index);
  TUSKER_RETURN_IF_ERROR(CallWorker([&] { return index.CheckImage(store_, image); }));
  if (index.FindLogEnd(image.start) < end) return absl::DataLossError("a log object is missing");
  if (!is_scrub_due || std::exchange(resources_.is_scrubbing, true)) return absl::OkStatus();
  absl::Status status =
      ScrubArchive(context_, store_, index, is_cancelled_, [&](const std::string& object_name) {
        ReportGap(fmt::format("object {} is damaged", object_name));
        needs_listing_ = true;
      });
  resources_.is_scrubbing = false;
  next_scrub_ns_ = context_.fibers.GetNowNs() + GetScrubIntervalNs(index);
  return status;
}

void VolumeArchiver::ScheduleListing(const archive::VolumeIndex& index) {
  const int64_t now_ns = context_.fibers.GetNowNs();
  next_listing_ns_ = now_ns + kMinListingIntervalNs +
                     static_cast<int64_t>(index.GetObjectCount()) * kListingIntervalNsPerObject;
  next_expiry_time_us_ = index.FindNextExpiryTimeUs(expired_time_us_);
  if (!next_scrub_ns_.has_value())
    next_scrub_ns_ = now_ns + std::min(kMaxFirstScrubDelayNs, GetScrubIntervalNs(index));
}

bool VolumeArchiver::IsListingDue() {
  if (needs_listing_ || context_.fibers.GetNowNs() >= next_listing_ns_) return true;
  if (last_object_name_.empty()) return false;
  // After an error, the listing either reports it or finds the object.
  const absl::StatusOr<bool> exists = CallWorker([&] { return store_.HasObject(last_object_name_); });
  return !exists.ok() || !*exists;
}

absl::StatusOr<bool> VolumeArchiver::HasWholeImage(const archive::VolumeIndex& index,
                                                   const archive::ImageObject& image) {
  return CallWorker([&] { return index.HasWholeImage(store_, image); });
}

absl::StatusOr<archive::Manifest> VolumeArchiver::ReadManifest(const archive::ImageObject& image) {
  return CallWorker([&] { return store_.ReadStruct<archive::Manifest>(image.FormatName()); });
}

absl::StatusOr<bool> VolumeArchiver::NeedsOtherKey(const archive::VolumeIndex& index) {
  const std::optional<archive::ImageObject> base = index.FindBaseImage();
  if (GetKeyId() == 0 || !base.has_value()) return false;
  const absl::StatusOr<archive::Manifest> manifest = ReadManifest(*base);
  if (absl::IsDataLoss(manifest.status())) return true;
  TUSKER_RETURN_IF_ERROR(manifest.status());
  const auto has_key = [&](const archive::LogObject& log) { return log.IsTaggedWithKey(GetKeyId()); };
  return manifest->key_id != GetKeyId() || !std::ranges::all_of(index.ListLogFrom(base->start), has_key);
}

absl::Status VolumeArchiver::ListArchive() {
  TUSKER_ASSIGN_OR_RETURN(const archive::VolumeIndex index,
                          CallWorker([&] { return archive::VolumeIndex::Load(store_); }));
  ScheduleListing(index);
  end_markers_ = index.GetEndMarkers();
  TUSKER_ASSIGN_OR_RETURN(const bool needs_other_key, NeedsOtherKey(index));
  is_key_unverified_ = false;
  if (needs_other_key && !std::exchange(needs_image_with_key_, true)) {
    // Another archiver has written since the last listing. The new image must follow its objects.
  } else if (last_image_.has_value()) {
    TUSKER_ASSIGN_OR_RETURN(const bool is_whole, HasWholeImage(index, *last_image_));
    if (is_whole && index.FindLogEnd(last_image_->start) >= *end_) return absl::OkStatus();
  } else if (end_.has_value() && (image_ == nullptr || index.FindLogEnd(image_->object.start) >= *end_)) {
    return absl::OkStatus();
  }

  std::optional<archive::ImageObject> base = index.FindBaseImage();
  if (base.has_value()) {
    TUSKER_ASSIGN_OR_RETURN(const bool is_whole, HasWholeImage(index, *base));
    if (!is_whole) base.reset();
  }
  if (base.has_value()) needs_image_with_key_ = needs_other_key;
  if (last_image_.has_value() && !base.has_value()) ReportGap("objects have been lost");
  end_ = index.GetEnd();
  last_commit_time_us_ = index.FindCommitTimeUsBefore(*end_);
  last_image_ = base;
  image_ = nullptr;
  last_object_name_.clear();
  if (base.has_value()) unrestorable_since_ns_.reset();
  return absl::OkStatus();
}

void VolumeArchiver::ReportGap(const std::string& description) {
  LogWarning("volume {}: the archive has a gap: {}", task_.volume_id, description);
  ++resources_.new_gap_count;
}

absl::Status VolumeArchiver::ArchiveLog(const std::shared_ptr<VolumeCopy>& volume_copy) {
  StoredVolume& stored = volume_copy->GetStored();
  absl::Status listing_status;
  if (IsListingDue()) {
    needs_listing_ = false;
    listing_status = ListArchive();
    needs_listing_ = needs_listing_ || !listing_status.ok();
  }
  if (!end_.has_value()) return listing_status;
  // The archive of a branch starts at its creation.
  if (const auto snapshot_lsn = resources_.snapshots.FindSnapshotLsn(task_.volume_id);
      snapshot_lsn.has_value() && end_->lsn == 0)
    end_ = archive::GetPosition(stored.GetLog().GetHistory(), *snapshot_lsn);
  // The previous archiver was ahead of this copy.
  if (GetCommittedEnd(stored) < *end_) return listing_status;
  bool can_continue = archive::GetPosition(stored.GetLog().GetHistory(), end_->lsn) == end_;
  if (can_continue) {
    TUSKER_ASSIGN_OR_RETURN(can_continue, log_reader_.CanReadFrom(*volume_copy, end_->lsn));
  }
  const int64_t start_ns = context_.fibers.GetNowNs();
  const Position committed = GetCommittedEnd(stored);
  if (!can_continue) {
    if (end_->lsn != 0)
      ReportGap(fmt::format("no copy has the log from LSN {} to {}", end_->lsn, committed.lsn));
    if (last_image_.has_value()) unmarked_gap_start_ = end_;
    if (archive::IsAbandoned(*end_, stored.GetLog().GetHistory())) unmarked_abandoned_end_ = end_;
    end_ = committed;
    last_image_.reset();
    image_ = nullptr;
    last_object_name_.clear();
  }
  if (!last_image_.has_value() && !unrestorable_since_ns_.has_value())
    unrestorable_since_ns_ = unarchived_since_ns_;
  if (image_ == nullptr && !is_cancelled_ && IsImageDue(stored)) StartImage(volume_copy);
  TUSKER_RETURN_IF_ERROR(listing_status);
  TUSKER_RETURN_IF_ERROR(WriteAbandonmentMarker());
  TUSKER_RETURN_IF_ERROR(WriteGapMarker());
  // The empty image precedes the log. A successor that found log without it would start a later image.
  if (image_ != nullptr && image_->has_all_pages && end_->lsn == 0) TUSKER_RETURN_IF_ERROR(PublishImage());
  while (end_->lsn < committed.lsn) TUSKER_RETURN_IF_ERROR(WriteLogObject(*volume_copy, committed.lsn));
  TUSKER_RETURN_IF_ERROR(WriteEndMarker());
  unarchived_since_ns_ = start_ns;
  const bool is_image_complete =
      image_ != nullptr && image_->has_all_pages && end_->lsn >= image_->object.min_end_lsn;
  return is_image_complete ? PublishImage() : absl::OkStatus();
}

int64_t VolumeArchiver::GetMaxWallTimeUs() const {
  if (!resources_.controller_clock_offset_us.has_value()) return INT64_MAX;
  return std::max(context_.environment.GetClock().GetWallTimeUs(),
                  context_.fibers.GetNowNs() / kMicrosecond + *resources_.controller_clock_offset_us);
}

absl::Status VolumeArchiver::WriteLogObject(VolumeCopy& volume_copy, Lsn max_end_lsn) {
  archive::LogObject object{.start = *end_, .nonce = context_.environment.random.GenerateUint64()};
  std::vector<SharedBytes> frames;
  Lsn lsn = object.start.lsn;
  while (lsn < std::min(max_end_lsn, object.start.lsn + kLogObjectBytes)) {
    TUSKER_ASSIGN_OR_RETURN(std::vector<SharedBytes> parts, log_reader_.Read(volume_copy, lsn, max_end_lsn));
    if (parts.empty()) return absl::CancelledError("the volume was deleted");
    for (SharedBytes& part : parts) lsn += frames.emplace_back(std::move(part)).view.size();
    io::Yield();
  }
  object.end = archive::GetPosition(volume_copy.GetStored().GetLog().GetHistory(), lsn);
  const int64_t max_wall_time_us = GetMaxWallTimeUs();
  const int64_t now_ns = context_.fibers.GetNowNs();
  const int64_t start_time_us =
      max_wall_time_us - (now_ns - unarchived_since_ns_.value_or(now_ns)) / kMicrosecond;
  const archive::TimingMarker timing{object.end, std::max<int64_t>(start_time_us - writer_skew_.behind_us, 0),
                                     writer_skew_};
  int64_t commit_time_us = last_commit_time_us_;
  TUSKER_RETURN_IF_ERROR(CallWorker([&]() -> absl::Status {
    std::string contents;
    contents.reserve(lsn - object.start.lsn);
    for (const SharedBytes& frame : std::exchange(frames, {})) contents += frame.view;
    TUSKER_RETURN_IF_ERROR(WriteClockMarkers(object, contents, max_wall_time_us, timing, commit_time_us));
    return store_.WriteObject(object.FormatName(), contents);
  }));
  end_ = object.end;
  last_commit_time_us_ = commit_time_us;
  last_object_name_ = object.FormatName();
  volume_copy.RecordArchiveProgress(lsn);
  return absl::OkStatus();
}

absl::Status VolumeArchiver::WriteClockMarkers(archive::LogObject& object, std::string_view contents,
                                               int64_t max_wall_time_us, archive::TimingMarker timing,
                                               int64_t& commit_time_us) const {
  // The log of a move to a host whose clock is behind may be the only trace of that step.
  uint32_t flags = timing.skew.behind_us != 0 ? archive::LogObject::kHasTimingMarker : 0;
  FrameReader reader(object.start.lsn, contents);
  for (LogEntry entry; reader.ReadEntry(entry);) {
    const int64_t time_us = archive::ParseCommitTimeUs(entry).value_or(0);
    if (time_us <= 0) continue;
    if (object.max_commit_time_us == 0) timing.min_commit_time_us = time_us;
    object.max_commit_time_us = std::max(object.max_commit_time_us, time_us);
    timing.min_commit_time_us = std::min(timing.min_commit_time_us, time_us);
    if (std::exchange(commit_time_us, time_us) > time_us || !timing.skew.IsZero())
      flags |= archive::LogObject::kHasTimingMarker;
  }
  if (flags != 0) TUSKER_RETURN_IF_ERROR(store_.WriteObject(timing.FormatName(), ""));
  if (object.max_commit_time_us - archive::kMaxClockSkewUs > max_wall_time_us) {
    flags |= archive::LogObject::kHasClockMarker;
    TUSKER_RETURN_IF_ERROR(
        store_.WriteObject(archive::ClockMarker{object.end, max_wall_time_us}.FormatName(), ""));
  }
  object.nonce = archive::LogObject::MakeNonce(flags, static_cast<uint32_t>(object.nonce), GetKeyId());
  return absl::OkStatus();
}

absl::Status VolumeArchiver::WriteAbandonmentMarker() {
  if (!unmarked_abandoned_end_.has_value()) return absl::OkStatus();
  const archive::AbandonmentMarker marker{*unmarked_abandoned_end_,
                                          context_.environment.random.GenerateUint64()};
  TUSKER_RETURN_IF_ERROR(CallWorker([&] { return store_.WriteObject(marker.FormatName(), ""); }));
  unmarked_abandoned_end_.reset();
  return absl::OkStatus();
}

absl::Status VolumeArchiver::WriteGapMarker() {
  if (!unmarked_gap_start_.has_value()) return absl::OkStatus();
  const archive::GapMarker marker{*unmarked_gap_start_, context_.environment.random.GenerateUint64()};
  TUSKER_RETURN_IF_ERROR(CallWorker([&] { return store_.WriteObject(marker.FormatName(), ""); }));
  unmarked_gap_start_.reset();
  return absl::OkStatus();
}

absl::Status VolumeArchiver::WriteEndMarker() {
  if (std::ranges::any_of(end_markers_, [&](const auto& marker) { return marker.end >= *end_; }))
    return absl::OkStatus();
  const archive::EndMarker marker{*end_, context_.environment.random.GenerateUint64()};
  return CallWorker([&]() -> absl::Status {
    TUSKER_RETURN_IF_ERROR(store_.WriteObject(marker.FormatName(), ""));
    for (const archive::EndMarker& previous : std::exchange(end_markers_, {marker}))
      TUSKER_RETURN_IF_ERROR(store_.RemoveObject(previous.FormatName()));
    return absl::OkStatus();
  });
}

bool VolumeArchiver::IsImageDue(const StoredVolume& stored) const {
  if (!last_image_.has_value() || needs_image_with_key_) return true;
  const int64_t age_us = context_.environment.GetClock().GetWallTimeUs() - last_image_->time_us;
  return end_->lsn - last_image_->start.lsn >= std::max(kMinLogBytesPerImage, stored.GetStoredBytes()) ||
         age_us / kMicrosecondsPerSecond >= std::min(kMaxImageIntervalSeconds, task_.retention_seconds / 2);
}

void VolumeArchiver::StartImage(const std::shared_ptr<VolumeCopy>& volume_copy) {
  const StoredVolume& stored = volume_copy->GetStored();
  image_ = std::make_shared<PendingImage>(
      PendingImage{{*end_, end_->lsn, task_.create_time_us, context_.environment.random.GenerateUint64()},
                   last_image_,
                   {.lineage_id = stored.GetRecord().identity.lineage_id,
                    .redo_version = FindRedoVersion(stored.GetLog().GetHistory()),
                    .key_id = GetKeyId()}});
  image_->has_all_pages = end_->lsn == 0;  // A volume starts without pages.
  if (image_->has_all_pages) return;
  image_->is_first = end_->generation == 0 && !last_image_.has_value();
  image_->reads_snapshot =
      image_->is_first && resources_.snapshots.FindSnapshotLsn(task_.volume_id) == end_->lsn;
  TaskQueue& tasks = image_->is_first ? resources_.first_image_tasks : resources_.image_tasks;
  tasks.Start([this, self = shared_from_this(), volume_copy, image = image_] {
    const absl::Status status = WritePages(*volume_copy, *image);
    if (!status.ok()) context_.background_workers.Run([&] { RemovePages(*image); });
    if (image != image_) return;
    if (status.ok())
      context_.fibers.Start([&snapshots = resources_.snapshots, volume_id = task_.volume_id] {
        snapshots.RemoveSnapshot(volume_id);
      });
    image_status_ = status;
    image->has_all_pages = status.ok();
    if (!status.ok()) image_ = nullptr;
  });
}

absl::StatusOr<FetchPagesReply> VolumeArchiver::ReadPages(VolumeCopy& volume_copy, PendingImage& image,
                                                          FetchPagesRequest request) {
  if (image.reads_snapshot && !IsMutationEnabled("read_first_image_beside_writer")) {
    request.credentials = MakeReaderCredentials(task_.volume_id, {});
    auto reply = volume_copy.GetStored().HasWholePages()
                     ? resources_.snapshots.FetchPages(task_.volume_id, 0, request)
                     : ForwardFetchPages(volume_copy, request, /*reads_snapshot=*/true);
    if (reply.ok()) return reply;
    CountRarePath("creation_snapshot_lost");
    LogWarning("volume {}: the times before the end of its first image will not be restorable: {}",
               task_.volume_id, GetStatusMessage(reply.status()));
    image.reads_snapshot = image.is_first = false;
  }
  return CollectVolumePages(volume_copy, request);
}

absl::Status VolumeArchiver::WritePages(VolumeCopy& volume_copy, PendingImage& image) {
  StoredVolume& stored = volume_copy.GetStored();
  archive::Manifest& manifest = image.manifest;
  manifest.stored_bytes = stored.GetStoredBytes();
  FetchPagesRequest request{.min_lsn = image.object.start.lsn};
  if (image.base.has_value()) {
    auto base = ReadManifest(*image.base);
    // A full image lets the superseded pages expire, and those under an old key.
    if (base.ok() && base->key_id == manifest.key_id &&
        base->page_count * page::kPageBytes <= 2 * manifest.stored_bytes + kLogObjectBytes) {
      manifest.object_names = std::move(base->object_names);
      manifest.page_count = base->page_count;
      request.changed_after_lsn = image.base->start.lsn;
    }
  }
  for (uint64_t page_id = 0; page_id < kPageIdLimit;) {
    const archive::PagesObject object{image.object.start, image.object.nonce,
                                      static_cast<uint32_t>(page_id / kMapFanout)};
    FetchPagesReply leaf;
    for (request.end_page_id = (page_id | (kMapFanout - 1)) + 1; page_id < request.end_page_id;) {
      if (&image != image_.get()) return absl::CancelledError("the image was abandoned");
      volume_copy.RecordActivity();
      request.first_page_id = page_id;
      TUSKER_ASSIGN_OR_RETURN(const FetchPagesReply reply, ReadPages(volume_copy, image, request));
      TUSKER_RETURN_IF_ERROR(CallWorker([&]() -> absl::Status {
        for (size_t offset = 0; offset < reply.images.size(); offset += page::kPageBytes)
          image.object.min_end_lsn =
              std::max(image.object.min_end_lsn, page::GetPageLsn(&reply.images[offset]));
        leaf.page_ids.insert(leaf.page_ids.end(), reply.page_ids.begin(), reply.page_ids.end());
        leaf.images += reply.images;
        leaf.next_page_id = page_id = reply.next_page_id;
        (image.is_first && !image.reads_snapshot ? context_.repair_rate : context_.scrub_rate)
            .Pace(std::ssize(reply.images));
        return absl::OkStatus();
      }));
    }
    if (leaf.page_ids.empty()) continue;
    TUSKER_RETURN_IF_ERROR(WritePagesObject(image, object.FormatName(), leaf));
    manifest.object_names.push_back(object.FormatName());
    manifest.page_count += leaf.page_ids.size();
    image.written_page_count += leaf.page_ids.size();
  }
  if (image.reads_snapshot) return absl::OkStatus();
  const int64_t end_time_us = context_.environment.GetClock().GetWallTimeUs();
  image.object.min_end_lsn = std::max(image.object.min_end_lsn, stored.GetKnownCommitPoint());
  // Without a writer, the pages are still those of the creation.
  if (!image.is_first || image.object.min_end_lsn > image.object.start.lsn)
    image.object.time_us = end_time_us;
  return absl::OkStatus();
}

absl::Status VolumeArchiver::WritePagesObject(const PendingImage& image, const std::string& name,
                                              const FetchPagesReply& leaf) {
  while (true) {
    absl::Status status = CallWorker([&] { return store_.WriteObject(name, Encode(leaf)); });
    if (&image != image_.get()) return status;
    image_status_ = status;
    if (!absl::IsUnavailable(status) || !context_.fibers.Sleep(kSecond)) return status;
  }
}

void VolumeArchiver::RemovePages(const PendingImage& image) {
  for (const std::string& name : image.manifest.object_names) {
    const auto object = archive::PagesObject::ParseName(name);
    // One that stays expires with the log of its time.
    if (object.has_value() && object->nonce == image.object.nonce &&
        absl::IsUnavailable(store_.RemoveObject(name)))
      return;
  }
}

absl::Status VolumeArchiver::PublishImage() {
  const std::shared_ptr<PendingImage> image = image_;
  TUSKER_RETURN_IF_ERROR(
      CallWorker([&] { return store_.WriteObject(image->object.FormatName(), Encode(image->manifest)); }));
  last_image_ = image->object;
  image_ = nullptr;
  is_key_unverified_ = std::exchange(needs_image_with_key_, false) && image->object.start.lsn != 0;
  unrestorable_since_ns_.reset();
  if (image->object.start.lsn == 0) return absl::OkStatus();
  needs_listing_ = true;  // Its first pages may have been lost while the others were written.
  needs_expiry_ = true;
  return absl::OkStatus();
}

int64_t VolumeArchiver::GetRetentionStartUs(int64_t last_commit_time_us) const {
  // Any clock may jump. So this node's must agree with the writer's or, in an idle volume, with both the
  // other nodes' and its own monotonic one.
  const int64_t monotonic_time_us =
      resources_.initial_clock_offset_us + context_.fibers.GetNowNs() / kMicrosecond;
  const int64_t witness_time_us =
      std::max(last_commit_time_us, std::min(resources_.confirmed_time_us, monotonic_time_us));
  return std::min(context_.environment.GetClock().GetWallTimeUs(), witness_time_us) -
         task_.retention_seconds * kMicrosecondsPerSecond;
}

void VolumeArchiver::StartExpiryIfDue() {
  const bool is_due = needs_expiry_ || GetRetentionStartUs(/*last_commit_time_us=*/0) >=
                                           next_expiry_time_us_.value_or(INT64_MAX);
  if (!is_due || context_.fibers.GetNowNs() < next_expiry_attempt_ns_) return;
  needs_expiry_ = false;
  next_expiry_attempt_ns_ = INT64_MAX;
  resources_.image_tasks.Start([this, self = shared_from_this()] {
    const auto remove_objects = [&]() -> absl::Status {
      TUSKER_ASSIGN_OR_RETURN(const archive::VolumeIndex index,
                              CallWorker([&] { return archive::VolumeIndex::Load(store_); }));
      if (is_cancelled_ || context_.fibers.GetNowNs() - task_time_ns_ > kTaskSilenceNs) {
        needs_expiry_ = true;  // The next task repeats this, with a current retention.
        return absl::OkStatus();
      }
      const int64_t time_us = GetRetentionStartUs(index.FindCommitTimeUsBefore(index.GetEnd()));
      TUSKER_RETURN_IF_ERROR(CallWorker([&] { return index.RemoveObjectsBefore(store_, time_us); }));
      expired_time_us_ = time_us;
      next_expiry_time_us_ = index.FindNextExpiryTimeUs(time_us);
      return absl::OkStatus();
    };
    image_status_ = remove_objects();
    next_expiry_attempt_ns_ = image_status_.ok() ? 0 : context_.fibers.GetNowNs() + kMinListingIntervalNs;
    needs_expiry_ = needs_expiry_ || !image_status_.ok();
  });
}

}  // namespace tusker::storage
