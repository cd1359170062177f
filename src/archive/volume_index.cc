#include "archive/volume_index.h"

#include <algorithm>

#include "io/blocking.h"

namespace tusker::archive {
namespace {

constexpr uint64_t kEstimatedPagesObjectBytes = kMiB;

// A week of a busy volume has over 100,000 objects, which must not hold up the caller's loop.
VolumeIndex BuildIndex(std::vector<std::string> names, bool includes_suspect_objects) {
  std::optional<VolumeIndex> index;
  io::RunBlocking([&] { index.emplace(std::move(names), includes_suspect_objects); });
  return *std::move(index);
}

}  // namespace

VolumeIndex::VolumeIndex(std::vector<std::string> names, bool includes_suspect_objects)
    : names_(std::move(names)) {
  std::ranges::sort(names_);
  names_.erase(std::unique(names_.begin(), names_.end()), names_.end());
  for (const std::string& name : names_) {
    if (auto marker = DamageMarker::ParseName(name); marker.has_value() && !includes_suspect_objects)
      damaged_names_.insert(std::move(marker->object_name));
  }
  std::vector<LogObject> logs;
  std::map<Position, int64_t> marker_times_us;
  std::map<Position, TimingMarker> timing_markers;
  for (const std::string& name : names_) {
    if (damaged_names_.contains(name)) continue;
    if (const auto log = LogObject::ParseName(name)) {
      logs.push_back(*log);
      start_ = std::min(start_.value_or(log->start), log->start);
      estimated_bytes_ += log->end.lsn - log->start.lsn;
    } else if (const auto pages = PagesObject::ParseName(name)) {
      start_ = std::min(start_.value_or(pages->start), pages->start);
      ++pages_object_count_;
      estimated_bytes_ += kEstimatedPagesObjectBytes;
    } else if (const auto image = ImageObject::ParseName(name)) {
      images_.push_back(*image);
      end_ = std::max(end_, image->start);
    } else if (const auto marker = EndMarker::ParseName(name)) {
      end_markers_.push_back(*marker);
    } else if (const auto gap = GapMarker::ParseName(name)) {
      last_gap_start_ = std::max(last_gap_start_.value_or(Position()), gap->start);
    } else if (const auto abandonment = AbandonmentMarker::ParseName(name)) {
      abandoned_end_ = std::max(abandoned_end_, abandonment->end);
    } else if (const auto clock = ClockMarker::ParseName(name)) {
      marker_times_us.emplace(clock->end, clock->time_us);
    } else if (const auto timing = TimingMarker::ParseName(name)) {
      TimingMarker& merged = timing_markers.emplace(timing->end, *timing).first->second;
      merged.min_commit_time_us = std::min(merged.min_commit_time_us, timing->min_commit_time_us);
      merged.skew.Merge(timing->skew);
    } else if (RecoveryMarker::ParseName(name).has_value()) {
      has_recovery_marker_ = true;
    } else if (const auto purge = PurgeMarker::ParseName(name)) {
      if (!last_purge_marker_.has_value() || last_purge_marker_->time_us < purge->time_us)
        last_purge_marker_ = purge;
    }
  }
  std::ranges::sort(images_, {},
                    [](const ImageObject& image) { return std::pair(image.start, image.time_us); });
  std::ranges::sort(logs, std::greater(), &LogObject::start);
  for (LogObject& log : logs) {
    if (const auto marker = timing_markers.find(log.end); marker != timing_markers.end())
      log.timing = marker->second;
    const uint32_t flags = log.GetMarkerFlags().value_or(0);
    log.lacks_marker = ((flags & LogObject::kHasClockMarker) != 0 && !marker_times_us.contains(log.end)) ||
                       ((flags & LogObject::kHasTimingMarker) != 0 && !log.timing.has_value());
    lacks_markers_ |= log.lacks_marker;
    has_log_without_flags_ |= !log.GetMarkerFlags().has_value();
    if (log.lacks_marker && !includes_suspect_objects) continue;
    end_ = std::max(end_, log.end);
    if (const auto marker = marker_times_us.find(log.end);
        marker != marker_times_us.end() && marker->second < log.max_commit_time_us)
      log.marker_time_us = marker->second;
    if (log.GetEndTimeUs() != 0) commit_times_us_[log.end] = log.GetEndTimeUs();
    LogRun run{log, log.end, log.GetEndTimeUs()};
    if (const auto next = runs_.find(log.end); next != runs_.end())
      run = {log, next->second.end, std::max(log.GetEndTimeUs(), next->second.max_commit_time_us)};
    if (LogRun& longest = runs_[log.start]; longest.end < run.end) longest = run;
  }
}

absl::StatusOr<VolumeIndex> VolumeIndex::Load(const ObjectStore& store) {
  TUSKER_ASSIGN_OR_RETURN(std::vector<std::string> names, store.ListObjects());
  return BuildIndex(std::move(names), /*includes_suspect_objects=*/false);
}

VolumeIndex VolumeIndex::AddNames(const std::vector<std::string>& names) const {
  std::vector<std::string> all_names = names_;
  all_names.insert(all_names.end(), names.begin(), names.end());
  return BuildIndex(std::move(all_names), /*includes_suspect_objects=*/false);
}

VolumeIndex VolumeIndex::IncludeSuspectObjects() const {
  return BuildIndex(names_, /*includes_suspect_objects=*/true);
}

Position VolumeIndex::GetKnownEnd() const {
  Position end = end_;
  for (const EndMarker& marker : end_markers_) end = std::max(end, marker.end);
  return end;
}

std::optional<Position> VolumeIndex::FindOpenGap() const {
  if (!last_gap_start_.has_value() || HasImageAfter(*last_gap_start_)) return std::nullopt;
  // A second archiver may have had the log that the first skipped.
  return FindLogEnd(*last_gap_start_) < end_ || *last_gap_start_ == end_ ? last_gap_start_ : std::nullopt;
}

std::optional<Position> VolumeIndex::FindPurgeEnd(int64_t time_us) const {
  if (!last_purge_marker_.has_value() || last_purge_marker_->time_us < time_us) return std::nullopt;
  return last_purge_marker_->end;
}

std::optional<ImageObject> VolumeIndex::FindBaseImage() const {
  const auto image = std::find_if(images_.rbegin(), images_.rend(), [&](const ImageObject& each) {
    return FindLogEnd(each.start) == end_ && end_.lsn >= each.min_end_lsn;
  });
  return image != images_.rend() ? std::optional(*image) : std::nullopt;
}

absl::Status VolumeIndex::CheckImage(const ObjectStore& store, const ImageObject& image) const {
  const auto check_name = [&](const std::string& name) {
    if (IsMarkedAsDamaged(name)) return store.MakeDamageError(name);
    return std::ranges::binary_search(names_, name) ? absl::OkStatus() : store.MakeAbsenceError(name);
  };
  TUSKER_RETURN_IF_ERROR(check_name(image.FormatName()));
  TUSKER_ASSIGN_OR_RETURN(const Manifest manifest, store.ReadStruct<Manifest>(image.FormatName()));
  for (const std::string& name : manifest.object_names) TUSKER_RETURN_IF_ERROR(check_name(name));
  return absl::OkStatus();
}

absl::StatusOr<bool> VolumeIndex::HasWholeImage(const ObjectStore& store, const ImageObject& image) const {
  const absl::Status status = CheckImage(store, image);
  if (!absl::IsDataLoss(status)) TUSKER_RETURN_IF_ERROR(status);
  return status.ok();
}

std::vector<LogObject> VolumeIndex::ListLogFrom(Position start) const {
  std::vector<LogObject> logs;
  for (auto run = runs_.find(start); run != runs_.end(); run = runs_.find(logs.back().end))
    logs.push_back(run->second.first_object);
  return logs;
}

Position VolumeIndex::FindLogEnd(Position start) const {
  const auto run = runs_.find(start);
  return run != runs_.end() ? run->second.end : start;
}

int64_t VolumeIndex::FindCommitTimeUsBefore(Position position) const {
  const auto later = commit_times_us_.upper_bound(position);
  return later != commit_times_us_.begin() ? std::prev(later)->second : 0;
}

bool VolumeIndex::HasCommitBetween(int64_t start_time_us, int64_t end_time_us) const {
  return std::ranges::any_of(commit_times_us_, [&](const auto& item) {
    return start_time_us < item.second && item.second < end_time_us;
  });
}

absl::StatusOr<std::vector<VolumeIndex::TimeRange>> VolumeIndex::ListRestorableRanges(
    const ObjectStore& store) const {
  std::vector<TimeRange> ranges;
  std::optional<Position> previous_end;
  for (const ImageObject& image : images_) {
    // The first whole image of a run of log restores all of it, so no other manifest is read.
    const Position end = FindLogEnd(image.start);
    if (end.lsn < image.min_end_lsn || previous_end == end) continue;
    TUSKER_ASSIGN_OR_RETURN(const bool is_whole, HasWholeImage(store, image));
    if (!is_whole) continue;
    previous_end = end;
    // The time of a later image proves nothing, because its node's clock may have been ahead.
    const int64_t commit_time_us = end == image.start ? 0 : runs_.at(image.start).max_commit_time_us;
    ranges.push_back({GetImageTimeUs(image), std::max(GetImageTimeUs(image), commit_time_us)});
  }
  // Those of two archivers overlap.
  std::ranges::sort(ranges, {}, &TimeRange::start_time_us);
  for (const TimeRange& range : std::exchange(ranges, {})) {
    if (ranges.empty() || ranges.back().end_time_us < range.start_time_us) ranges.push_back(range);
    ranges.back().end_time_us = std::max(ranges.back().end_time_us, range.end_time_us);
  }
  return ranges;
}

std::optional<int64_t> VolumeIndex::FindNextExpiryTimeUs(int64_t time_us) const {
  for (const ImageObject& image : images_) {
    const bool has_predecessor = &image != images_.data() || start_.value_or(image.start) < image.start;
    if (has_predecessor && GetImageTimeUs(image) > time_us) return GetImageTimeUs(image);
  }
  return std::nullopt;
}

absl::Status VolumeIndex::RemoveObjectsBefore(const ObjectStore& store, int64_t time_us) const {
  Position first_needed;
  size_t first_needed_index = 0;
  for (const ImageObject& image : images_) {
    if (GetImageTimeUs(image) > time_us) break;
    if (FindLogEnd(image.start) < FindLogEnd(first_needed)) continue;
    TUSKER_ASSIGN_OR_RETURN(const bool is_whole, HasWholeImage(store, image));
    if (!is_whole || FindLogEnd(image.start).lsn < image.min_end_lsn) continue;
    first_needed = image.start;
    first_needed_index = &image - images_.data();
  }
  // A change of keys in an idle volume gives two images one start. Only the earlier image itself tells its
  // pages from those of an image in progress, so it is removed after them.
  std::vector<ImageObject> replaced_images;
  std::set<std::string> used_names;
  for (size_t index = 0; index < images_.size(); ++index) {
    const ImageObject& image = images_[index];
    if (index >= first_needed_index) {
      TUSKER_ASSIGN_OR_RETURN(const Manifest manifest, store.ReadStruct<Manifest>(image.FormatName()));
      used_names.insert(manifest.object_names.begin(), manifest.object_names.end());
    } else if (image.start == first_needed) {
      replaced_images.push_back(image);
    } else {
      TUSKER_RETURN_IF_ERROR(store.RemoveObject(image.FormatName()));
    }
  }
  const auto is_superseded = [&](const PagesObject& pages) {
    return pages.start < first_needed ||
           std::ranges::count(replaced_images, pages.nonce, &ImageObject::nonce) > 0;
  };
  for (const std::string& name : names_) {
    const std::string stem = name.substr(0, name.find('.'));  // An interrupted write leaves a suffix.
    const auto log = LogObject::ParseName(stem);
    const auto pages = PagesObject::ParseName(stem);
    const auto gap = GapMarker::ParseName(stem);
    const auto abandonment = AbandonmentMarker::ParseName(stem);
    const auto clock = ClockMarker::ParseName(stem);
    const auto timing = TimingMarker::ParseName(stem);
    const auto damaged_image = IsMarkedAsDamaged(name) ? ImageObject::ParseName(name) : std::nullopt;
    const auto damage = DamageMarker::ParseName(name);
    if ((clock.has_value() && clock->end <= first_needed) ||
        (timing.has_value() && timing->end <= first_needed) ||
        (damaged_image.has_value() && damaged_image->start < first_needed) ||
        (damage.has_value() && !std::ranges::binary_search(names_, damage->object_name)) ||
        (abandonment.has_value() && abandonment->end < first_needed) ||
        (log.has_value() && log->end <= first_needed) || (gap.has_value() && HasImageAfter(gap->start)) ||
        (pages.has_value() && is_superseded(*pages) && !used_names.contains(name))) {
      TUSKER_RETURN_IF_ERROR(store.RemoveObject(name));
    }
  }
  for (const ImageObject& image : replaced_images)
    TUSKER_RETURN_IF_ERROR(store.RemoveObject(image.FormatName()));
  return absl::OkStatus();
}

}  // namespace tusker::archive
