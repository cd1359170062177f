#include "storage/copy/catch_up.h"

#include "absl/cleanup/cleanup.h"
#include "common/checksum.h"
#include "common/fault_injection.h"
#include "common/log.h"
#include "common/status.h"
#include "storage/copy/volume_copy.h"
#include "storage/pages/page_verification.h"

namespace tusker::storage {
namespace {

// After this many failures in a row, a copy gives up until its writer or a reader prompts it again.
constexpr int kMaxFailureCount = 8;
constexpr int kMaxHeldLogFailureCount = 3;  // In a row. The rebuild of the copy waits for these attempts.
constexpr int kMaxBackoffShift = 4;
constexpr int kMaxRoomBackoffShift = 7;
constexpr int64_t kMaxFramesPerRead = 8;
constexpr uint64_t kStripeBytes = kMapFanout * page::kPageBytes;
// A page copy publishes after this many bytes, or this fraction of the free space.
constexpr uint64_t kMaxStepBytes = kGiB;
constexpr uint64_t kStepSpaceDivisor = 8;
constexpr int kMaxFullDiskCount = 3;  // Of consecutive steps.
// A volume's repair waits while its repaired pages take this fraction of the redo memory.
constexpr int64_t kRepairMemoryDivisor = 4;
// Of peer_timeout_ns, between two calls of FetchCommitPoint.
constexpr int64_t kCommitPointIntervalFactor = 5;

bool SleepAfterFailure(NodeContext& context, int failure_count) {
  return context.fibers.Sleep(context.options.retry_delay_ns
                              << std::min(failure_count - 1, kMaxBackoffShift));
}

template <typename Request>
absl::StatusOr<typename Request::Reply> CallPeer(NodeContext& context, const Member& peer,
                                                 const Request& request) {
  std::lock_guard lock(context.fetch_slots);
  return context.peers.Call(peer.address, request);
}

struct Source {
  Member peer;
  FetchLogReply range;

  bool HasLogAt(Lsn lsn) const { return range.first_lsn <= lsn && lsn < range.end_lsn; }
};

// Asks all peers what they have, and returns those that can supply something after `lsn`. It does not wait
// long for a peer that is paused or cut off.
std::vector<Source> FindSources(VolumeCopy& volume_copy, Lsn lsn) {
  struct Survey {
    std::vector<Source> sources;
    size_t pending_count = 0;
    io::ConditionVariable changed;
  };
  NodeContext& context = volume_copy.GetContext();
  const auto survey = std::make_shared<Survey>();
  const FetchLogRequest request{volume_copy.MakePeerCredentials(), lsn, 0};
  for (const Member& peer : volume_copy.GetPeers()) {
    ++survey->pending_count;
    context.peers.StartCall(peer.address, request, [survey, peer, lsn](std::optional<FetchLogReply> reply) {
      if (reply.has_value() && reply->end_lsn > lsn) survey->sources.push_back({peer, *std::move(reply)});
      --survey->pending_count;
      survey->changed.NotifyAll();
    });
  }
  while (survey->pending_count > 0 && survey->sources.empty()) survey->changed.Wait();
  const int64_t deadline_ns = context.fibers.GetNowNs() + context.options.retry_delay_ns;
  const auto has_log = [&] {
    return std::any_of(survey->sources.begin(), survey->sources.end(),
                       [&](const Source& source) { return source.HasLogAt(lsn); });
  };
  while (survey->pending_count > 0 && !has_log() && survey->changed.WaitUntil(deadline_ns)) {
  }
  return survey->sources;
}

bool NeedsLog(VolumeCopy& volume_copy) {
  return !volume_copy.IsShuttingDown() &&
         volume_copy.GetGapEnd() > volume_copy.GetStored().GetLog().GetEndLsn();
}

// Returns false if the gap has closed meanwhile, or may have to be closed without this log.
bool WaitForRoom(VolumeCopy& volume_copy) {
  NodeContext& context = volume_copy.GetContext();
  const int64_t deadline_ns = context.fibers.GetNowNs() + context.options.peer_timeout_ns;
  for (int wait_count = 0; NeedsLog(volume_copy) && !volume_copy.NeedsPageCopy(); ++wait_count) {
    if (volume_copy.HasRoomForFrames()) return true;
    // Once the peers have given their pages to slices, only a skip to the released log ends such a wait.
    if ((volume_copy.GetStored().GetPages().GetDamagedPages().GetDamagedCount() > 0 ||
         volume_copy.IsOutOfSpace()) &&
        context.fibers.GetNowNs() >= deadline_ns)
      return false;
    context.request_maintenance();
    // Thousands of volumes can wait for memory at once.
    context.fibers.Sleep(context.options.retry_delay_ns / 8
                         << std::min(wait_count / 8, kMaxRoomBackoffShift));
  }
  return false;
}

// Returns verified entries of the current writer's log, or an empty string.
std::string FetchLog(VolumeCopy& volume_copy, const Member& peer, Lsn start_lsn, int64_t max_bytes) {
  NodeContext& context = volume_copy.GetContext();
  const FetchLogRequest request{volume_copy.MakePeerCredentials(), start_lsn,
                                static_cast<uint32_t>(max_bytes)};
  auto reply = CallPeer(context, peer, request);
  const bool is_valid = reply.ok() && context.background_workers.Call([&] {
    return ComputeChecksum(reply->frame, start_lsn) == reply->checksum &&
           IsWellFormedFrame(start_lsn, reply->frame);
  });
  if (!is_valid || volume_copy.IsShuttingDown() ||
      request.credentials.epoch != volume_copy.GetPromisedEpoch())
    return {};
  CountRarePath("log_fetched_from_peer");
  context.counters.fetched_log_bytes += reply->frame.size();
  volume_copy.GetStored().RaiseCommitPoint(reply->committed.end_lsn);
  return std::move(reply->frame);
}

using ReadLogFunction = absl::FunctionRef<std::string(Lsn start_lsn, int64_t max_bytes)>;

// Each read takes a round trip, in which the writer goes on. So the reads grow until they outpace it, while
// the frames that they yield keep their size.
class LogReadAhead {
 public:
  LogReadAhead(VolumeCopy& volume_copy, ReadLogFunction read) : volume_copy_(volume_copy), read_(read) {}

  // Returns an empty string if the source has no log at `start_lsn`. Parks.
  std::string TakeFrame(Lsn start_lsn) {
    // Another writer's log need not include what has been read.
    if (remainder_.empty() || start_lsn != next_lsn_ || epoch_ != volume_copy_.GetPromisedEpoch())
      Read(start_lsn);
    FrameReader reader(start_lsn, remainder_);
    next_lsn_ = start_lsn;
    for (LogEntry entry; std::cmp_less(next_lsn_ - start_lsn, frame_bytes_) && reader.ReadEntry(entry);)
      next_lsn_ = entry.end_lsn;
    std::string frame(remainder_.substr(0, next_lsn_ - start_lsn));
    remainder_.remove_prefix(frame.size());
    if (remainder_.empty()) std::string().swap(entries_);
    return frame;
  }

 private:
  void Read(Lsn start_lsn) {
    epoch_ = volume_copy_.GetPromisedEpoch();
    const Lsn commit_point = volume_copy_.GetStored().GetKnownCommitPoint();
    remainder_ = entries_ = read_(start_lsn, read_bytes_);
    const Lsn committed_bytes = volume_copy_.GetStored().GetKnownCommitPoint() - commit_point;
    if (4 * committed_bytes > entries_.size())
      read_bytes_ = std::min(2 * read_bytes_, kMaxFramesPerRead * frame_bytes_);
  }

  VolumeCopy& volume_copy_;
  const ReadLogFunction read_;
  const int64_t frame_bytes_ = volume_copy_.GetContext().options.fetch_log_bytes;
  int64_t read_bytes_ = frame_bytes_;
  Epoch epoch_;
  std::string entries_;
  std::string_view remainder_;
  Lsn next_lsn_ = 0;
};

// Appends what `read` returns for the log's end, until that is empty. Returns true if the log grew.
bool ExtendLog(VolumeCopy& volume_copy, ReadLogFunction read) {
  LogReadAhead read_ahead(volume_copy, read);
  StoredVolume& stored = volume_copy.GetStored();
  bool has_progressed = false;
  // The rate limit applies to the closing of the gap. The writer's own rate comes on top, or a copy could
  // never catch up with a writer that is faster than the limit.
  Lsn exempt_bytes = 0;
  Lsn commit_point = stored.GetKnownCommitPoint();
  while (WaitForRoom(volume_copy)) {
    const Lsn start_lsn = stored.GetLog().GetEndLsn();
    std::string frame = read_ahead.TakeFrame(start_lsn);
    if (frame.empty() || !NeedsLog(volume_copy)) break;
    if (start_lsn != stored.GetLog().GetEndLsn()) return true;  // The writer resent it meanwhile.
    const Lsn frame_bytes = frame.size();
    volume_copy.AppendFrame(std::move(frame));
    volume_copy.Advance();
    has_progressed = true;

    exempt_bytes += stored.GetKnownCommitPoint() - std::exchange(commit_point, stored.GetKnownCommitPoint());
    const Lsn unpaced_bytes = std::min(exempt_bytes, frame_bytes);
    exempt_bytes -= unpaced_bytes;
    volume_copy.GetContext().repair_rate.Pace(static_cast<int64_t>(frame_bytes - unpaced_bytes));
  }
  return has_progressed;
}

// Returns nothing if the peer fails, or its reply does not verify.
std::optional<std::vector<PageImage>> FetchPages(VolumeCopy& volume_copy, const Member& peer,
                                                 const FetchPagesRequest& request, uint64_t& next_page_id) {
  const auto reply = CallPeer(volume_copy.GetContext(), peer, request);
  if (!reply.ok()) return std::nullopt;
  const uint64_t lineage_id = volume_copy.GetStored().GetRecord().identity.lineage_id;
  auto images = volume_copy.GetContext().background_workers.Call(
      [&] { return VerifyImages(request, *reply, lineage_id); });
  if (images.has_value()) next_page_id = reply->next_page_id;
  return images;
}

// Copies the pages that changed after the copy's checkpoint, each as of `target_lsn` or later. Redo after
// that LSN which an image already includes is skipped when it arrives. Several fibers each take the next
// stripe of page ids, and ask the sources in turn. The copy proceeds in steps, each of which is published, so
// that the replaced pages return their space and a later attempt does not fetch the same ones again.
class PageCopy {
 public:
  PageCopy(VolumeCopy& volume_copy, std::vector<Source> sources, Lsn target_lsn)
      : volume_copy_(volume_copy),
        context_(volume_copy.GetContext()),
        sources_(std::move(sources)),
        target_lsn_(target_lsn) {}

  absl::Status Run() {
    StoredVolume& stored = volume_copy_.GetStored();
    for (int full_disk_count = 0;;) {
      const uint64_t first_page_id = next_stripe_start_;
      absl::Status status = CopyNextStep(/*was_disk_full=*/full_disk_count > 0);
      if (absl::IsResourceExhausted(status) && ++full_disk_count <= kMaxFullDiskCount) {
        next_stripe_start_ = first_page_id;
        status_ = absl::OkStatus();
        continue;
      }
      if (status.ok() && next_stripe_start_ >= kPageIdLimit) return status;
      // The stripes before the first unfinished one are complete, unless the store has dropped its buffer.
      if (has_store_failed_) return status;
      const uint64_t end_page_id = std::min(next_stripe_start_, first_missing_page_id_);
      if (end_page_id > first_page_id && !volume_copy_.IsShuttingDown()) {
        TUSKER_RETURN_IF_ERROR(stored.PublishPages());
        stored.GetPageCopyProgress().Record(end_page_id, target_lsn_);
        stored.SaveRecord();
      }
      TUSKER_RETURN_IF_ERROR(status);
      full_disk_count = 0;
    }
  }

 private:
  absl::Status CopyNextStep(bool was_disk_full) {
    StoredVolume& stored = volume_copy_.GetStored();
    if (was_disk_full || stored.IsSpaceLow()) TUSKER_RETURN_IF_ERROR(ReclaimSpace());
    // The stripes that are in progress at the step's end take as much again.
    const uint64_t step_bytes = std::min(kMaxStepBytes, context_.reserve.GetFreeBytes() / kStepSpaceDivisor);
    const auto fiber_count = static_cast<int>(
        std::clamp<uint64_t>(step_bytes / kStripeBytes, 1, context_.options.page_fetches_per_volume));
    step_byte_count_ = 0;
    has_store_failed_ = false;
    first_missing_page_id_ = kPageIdLimit;
    context_.fetch_helpers.Repeat(fiber_count, [&] {
      if (!status_.ok() || next_stripe_start_ >= kPageIdLimit || step_byte_count_ > step_bytes) return false;
      CopyNextStripe();
      return true;
    });
    return status_;
  }

  // A fold fails until the store has the replacements of its damaged pages, and no checkpoint stores them
  // during a page copy.
  absl::Status ReclaimSpace() {
    StoredVolume& stored = volume_copy_.GetStored();
    // The peers have the log of CopyHeldLog too. It is pinned from `target_lsn_` on, and held while the disk
    // has room.
    while (stored.GetRetainedLog().RemoveOldestFile(/*min_age_ns=*/0)) {
    }
    PageService& pages = stored.GetPages();
    const DamagedPages& damaged_pages = pages.GetDamagedPages();
    context_.request_disk_space();
    context_.fold_replaced_pages();
    while (true) {
      TUSKER_RETURN_IF_ERROR(stored.ReclaimSpace());
      if (!stored.IsSpaceLow()) return absl::OkStatus();
      const int64_t deadline_ns = context_.fibers.GetNowNs() + context_.options.peer_timeout_ns;
      while (damaged_pages.GetDamagedCount() > 0 && damaged_pages.GetMemoryBytes() == 0 &&
             context_.fibers.GetNowNs() < deadline_ns &&
             context_.fibers.Sleep(context_.options.retry_delay_ns)) {
      }
      if (damaged_pages.GetMemoryBytes() == 0) return absl::OkStatus();
      CountRarePath("page_copy_stores_repairs");
      context_.reserve.Release();
      TUSKER_RETURN_IF_ERROR(context_.background_workers.Call([&] { return pages.StoreReplacements(); }));
    }
  }

  void CopyNextStripe() {
    StoredVolume& stored = volume_copy_.GetStored();
    uint64_t page_id = next_stripe_start_;
    // The store takes concurrent updates of different leaves.
    const uint64_t end_page_id = (page_id | (kMapFanout - 1)) + 1;
    next_stripe_start_ = end_page_id;
    for (int failure_count = 0; page_id < end_page_id;) {
      const std::optional<Member> peer = ChoosePeer();
      if (!peer.has_value() || failure_count > kMaxFailureCount * static_cast<int>(kMemberCount)) {
        CountRarePath("page_copy_abandoned");
        first_missing_page_id_ = std::min(first_missing_page_id_, page_id);
        return status_.Update(absl::CancelledError("no peer supplies the pages"));
      }
      const auto [copied_end_page_id, copied_lsn] = stored.GetPageCopyProgress().Find(page_id);
      const FetchPagesRequest request{volume_copy_.MakePeerCredentials(), target_lsn_,
                                      static_cast<page::PageId>(page_id),
                                      std::max(copied_lsn, stored.GetRecord().checkpoint.end_lsn),
                                      std::min(end_page_id, copied_end_page_id)};
      const auto images = FetchPages(volume_copy_, *peer, request, page_id);
      // The reply skips the pages that have not changed since the request's LSN, which may not apply further
      // on.
      page_id = std::min(page_id, copied_end_page_id);
      if (!images.has_value()) {
        ++failure_count;
        std::erase_if(sources_, [&](const Source& source) { return source.peer.name == peer->name; });
        continue;
      }
      failure_count = 0;
      StoreImages(*images);
    }
    next_stripe_start_ = std::max(next_stripe_start_, page_id);
  }

  // Returns nothing if the copy has failed, or no peer answers.
  std::optional<Member> ChoosePeer() {
    std::lock_guard lock(survey_mutex_);
    for (int failure_count = 1; status_.ok() && !volume_copy_.IsShuttingDown(); ++failure_count) {
      if (!sources_.empty()) return sources_[turn_++ % sources_.size()].peer;
      if (failure_count > kMaxFailureCount) break;
      SleepAfterFailure(context_, failure_count);
      sources_ = FindSources(volume_copy_, volume_copy_.GetStored().GetLog().GetEndLsn());
    }
    return std::nullopt;
  }

  void StoreImages(const std::vector<PageImage>& images) {
    if (has_store_failed_) return;
    step_byte_count_ += images.size() * page::kPageBytes;
    StoredVolume& stored = volume_copy_.GetStored();
    // The copies of several volumes would otherwise take the space that their folds need.
    const bool is_space_low = !images.empty() && stored.IsSpaceLow();
    std::unique_lock lock(is_space_low ? context_.low_space_mutex : context_.image_store_slots);
    if (is_space_low) context_.fold_replaced_pages();
    absl::Status status = context_.background_workers.Call(
        [&] { return stored.GetPages().StorePeerImages(images, target_lsn_); });
    if (is_space_low && status.ok()) status = stored.ReclaimSpace();
    lock.unlock();
    has_store_failed_ = has_store_failed_ || !status.ok();
    if (!status.ok() && (status_.ok() || IsRecoverableStoreError(status_))) status_ = status;
    context_.counters.fetched_page_count += images.size();
    context_.repair_rate.Pace(images.size() * page::kPageBytes);
  }

  VolumeCopy& volume_copy_;
  NodeContext& context_;
  std::vector<Source> sources_;
  const Lsn target_lsn_;
  size_t turn_ = 0;
  uint64_t next_stripe_start_ = 0;
  absl::Status status_;
  // Of the current step.
  uint64_t step_byte_count_ = 0;
  uint64_t first_missing_page_id_ = kPageIdLimit;  // Of the stripes that have been given up.
  bool has_store_failed_ = false;
  Semaphore survey_mutex_{1};
};

// The lowest LSN from which one of `sources` keeps log for the archive.
Lsn FindHeldLogStart(const std::vector<Source>& sources) {
  Lsn lsn = UINT64_MAX;
  for (const Source& source : sources)
    lsn = std::min(lsn, std::max(source.range.archived_lsn.value_or(UINT64_MAX), source.range.first_lsn));
  return lsn;
}

// Before the copy skips to `end_lsn`, retains the skipped log that the archive lacks. Otherwise each rebuilt
// copy would be one holder less. It gives up if no peer supplies that log, or the disk has no room for it.
void CopyHeldLog(VolumeCopy& volume_copy, std::vector<Source> sources, Lsn end_lsn) {
  NodeContext& context = volume_copy.GetContext();
  StoredVolume& stored = volume_copy.GetStored();
  RetainedLog& retained_log = stored.GetRetainedLog();
  Lsn lsn = FindHeldLogStart(sources);
  if (lsn >= end_lsn || lsn < stored.GetLog().GetEndLsn() || context.options.retention.max_bytes == 0) return;
  // The pages come first.
  uint64_t page_bytes = 0;
  for (const Source& source : sources)
    page_bytes = std::max(page_bytes, source.range.stored_bytes.value_or(0));
  const uint64_t missing_bytes = page_bytes - std::min(page_bytes, stored.GetStoredBytes());
  if (!sources[0].range.released.has_value() &&
      context.reserve.GetFreeBytes() < end_lsn - lsn + missing_bytes)
    return;
  // The controller may not have told a newcomer yet.
  if (!context.retention.FindArchivedLsn(stored.GetId()).has_value())
    context.retention.archived_lsns[stored.GetId()] = lsn;
  if (const RetainedLog::Range range = retained_log.GetRange(); range.Contains(lsn)) lsn = range.end_lsn;
  absl::Status status;
  for (int failure_count = 0; status.ok() && failure_count < kMaxHeldLogFailureCount;) {
    lsn = std::max(
        {lsn, FindHeldLogStart(sources), context.retention.FindArchivedLsn(stored.GetId()).value_or(0)});
    if (lsn >= end_lsn || !context.retention.has_room_for_holds || volume_copy.IsShuttingDown()) break;
    std::string frame;
    for (const Source& source : sources) {
      if (frame.empty() && source.HasLogAt(lsn))
        frame = FetchLog(volume_copy, source.peer, lsn, context.options.fetch_log_bytes);
    }
    if (frame.empty()) {
      ++failure_count;
      sources = FindSources(volume_copy, lsn);
      continue;
    }
    failure_count = 0;
    CountRarePath("held_log_fetched");
    frame.resize(std::min<size_t>(frame.size(), end_lsn - lsn));
    const int64_t frame_bytes = std::ssize(frame);
    status =
        retained_log.Append(std::exchange(lsn, lsn + frame_bytes), {SharedBytes::Take(std::move(frame))});
    context.repair_rate.Pace(frame_bytes);
    context.request_maintenance();
  }
  status.Update(retained_log.Sync());
  if (!status.ok() && !IsRecoverableStoreError(status)) context.fail(status);
}

// Returns true if the log moved forward.
bool CopyPages(VolumeCopy& volume_copy, std::vector<Source> sources) {
  StoredVolume& stored = volume_copy.GetStored();
  const LogSummary target =
      std::max_element(sources.begin(), sources.end(), [](const Source& left, const Source& right) {
        return left.range.committed.end_lsn < right.range.committed.end_lsn;
      })->range.committed;
  NodeContext& context = volume_copy.GetContext();
  const auto work = context.disk_probe.TrackWork(context.options.peer_timeout_ns);
  std::lock_guard store_lock(stored.GetStoreMutex());
  if (!NeedsLog(volume_copy) || !stored.HasWholePages() || target.end_lsn <= stored.GetLog().GetEndLsn())
    return false;

  CountRarePath("pages_fetched_from_peer");
  LogInfo("volume {}: copying the pages that changed between LSN {} and {}", stored.GetId(),
          stored.GetRecord().checkpoint.end_lsn, target.end_lsn);
  stored.RaiseCommitPoint(target.end_lsn);
  volume_copy.SetCopyingPages(true);
  CopyHeldLog(volume_copy, sources, target.end_lsn);
  volume_copy.GetSpool().Start(target.end_lsn);
  absl::Status status = PageCopy(volume_copy, std::move(sources), target.end_lsn).Run();
  if (status.ok()) status = stored.SkipTo(target);
  volume_copy.SetCopyingPages(false);
  stored.MarkPagesReplaced();
  if (!status.ok()) volume_copy.GetSpool().Stop();
  if (!status.ok() && !IsRecoverableStoreError(status)) volume_copy.GetContext().fail(status);
  volume_copy.RecordActivity();
  volume_copy.GetContext().request_maintenance();
  volume_copy.Advance();
  if (absl::IsResourceExhausted(status)) volume_copy.HandleFullDisk();
  if (status.ok()) volume_copy.HandlePublication();
  return status.ok();
}

// The slices have all log before `source.range.released`, so the copy needs no pages, and only the log from
// there on. Returns true if the log moved forward.
bool SkipReleasedLog(VolumeCopy& volume_copy, const Source& source) {
  StoredVolume& stored = volume_copy.GetStored();
  const LogSummary& target =
      IsMutationEnabled("admit_without_required_log") ? source.range.committed : *source.range.released;
  const Epoch epoch = volume_copy.GetPromisedEpoch();
  const std::lock_guard store_lock(stored.GetStoreMutex());
  if (!NeedsLog(volume_copy) || epoch != volume_copy.GetPromisedEpoch() ||
      target.end_lsn <= stored.GetLog().GetEndLsn())
    return false;
  CountRarePath("released_log_skipped");
  volume_copy.SetCopyingPages(true);
  CopyHeldLog(volume_copy, {source}, target.end_lsn);
  const absl::Status status = stored.SkipToReleased(target, source.range.stored_bytes.value_or(0));
  volume_copy.SetCopyingPages(false);
  volume_copy.Advance();
  return status.ok();
}

// An attached copy's log is a prefix of its writer's, so committed log always continues it.
bool ReplaySpooledLog(VolumeCopy& volume_copy) {
  RetainedLog& retained_log = volume_copy.GetStored().GetRetainedLog();
  if (!retained_log.GetRange().Contains(volume_copy.GetStored().GetLog().GetEndLsn())) return false;
  CountRarePath("spooled_log_replayed");
  return ExtendLog(volume_copy, [&](Lsn lsn, int64_t max_bytes) {
    return retained_log.Read(lsn, max_bytes).value_or("");
  });
}

bool FillGap(VolumeCopy& volume_copy) {
  if (ReplaySpooledLog(volume_copy) || !NeedsLog(volume_copy)) return true;
  volume_copy.GetSpool().Stop();
  const Epoch epoch = volume_copy.GetPromisedEpoch();
  const Lsn end_lsn = volume_copy.GetStored().GetLog().GetEndLsn();
  std::vector<Source> sources = FindSources(volume_copy, end_lsn);
  if (epoch != volume_copy.GetPromisedEpoch() || end_lsn != volume_copy.GetStored().GetLog().GetEndLsn())
    return true;
  for (const Source& source : sources) {
    if (source.range.released.has_value()) return SkipReleasedLog(volume_copy, source);
  }
  bool has_log_source = false;
  for (const Source& source : sources) {
    if (!source.HasLogAt(end_lsn) || volume_copy.NeedsPageCopy()) continue;
    has_log_source = true;
    const bool has_progressed = ExtendLog(volume_copy, [&](Lsn lsn, int64_t max_bytes) {
      return FetchLog(volume_copy, source.peer, lsn, max_bytes);
    });
    // The required log of a sliced volume can have gaps.
    if (has_progressed || source.range.committed.slice_map_lsn == 0 || !volume_copy.HasRoomForFrames())
      return has_progressed;
  }
  if (has_log_source && (epoch != volume_copy.GetPromisedEpoch() || !NeedsLog(volume_copy))) return true;
  // A page copy that is bound to fail would keep the peers from becoming idle, and so from returning their
  // space.
  if (volume_copy.IsOutOfSpace() && !volume_copy.GetContext().reserve.HasFreeSpace(1)) {
    volume_copy.HandleFullDisk();
    return false;
  }
  volume_copy.SetNeedsPageCopy(false);
  return !sources.empty() && CopyPages(volume_copy, std::move(sources));
}

// Needs the store's writer role.
absl::Status StoreFreedPages(VolumeCopy& volume_copy, const Source& source) {
  StoredVolume& stored = volume_copy.GetStored();
  NodeContext& context = volume_copy.GetContext();
  // An image hides the redo that this copy has stored.
  FetchPagesRequest request{
      .min_lsn = std::max(source.range.committed.end_lsn, stored.GetPages().GetEndLsn()),
      .changed_after_lsn = stored.GetRecord().checkpoint.end_lsn};
  // Each leaf of the map takes up to two new slots until the next publication.
  const int64_t leaves_per_publication =
      std::max<int64_t>(1, context.options.reserve_bytes / (8 * page::kPageBytes));
  int64_t leaf_count = 0;
  stored.GetPageCopyProgress() = {};  // This source may be behind that of an earlier page copy.
  for (uint64_t page_id = 0; page_id < kPageIdLimit;) {
    std::vector<PageImage> freed_pages;
    for (request.end_page_id = (page_id | (kMapFanout - 1)) + 1; page_id < request.end_page_id;) {
      request.credentials = volume_copy.MakePeerCredentials();
      request.first_page_id = page_id;
      const auto images = FetchPages(volume_copy, source.peer, request, page_id);
      if (!images.has_value() || volume_copy.IsShuttingDown())
        return absl::CancelledError("the peer does not supply the pages");
      std::ranges::copy_if(*images, std::back_inserter(freed_pages),
                           [](const PageImage& image) { return IsBlank(*image.block); });
      context.repair_rate.Pace(images->size() * page::kPageBytes);
    }
    if (freed_pages.empty()) continue;
    volume_copy.SetNeedsPageCopy(request.min_lsn > stored.GetLog().GetEndLsn());
    TUSKER_RETURN_IF_ERROR(context.background_workers.Call(
        [&] { return stored.GetPages().StorePeerImages(freed_pages, request.min_lsn); }));
    if (++leaf_count % leaves_per_publication != 0) continue;
    TUSKER_RETURN_IF_ERROR(stored.PublishPages());
    if (!context.reserve.HasFreeSpace(1)) TUSKER_RETURN_IF_ERROR(stored.ReclaimSpace());
  }
  return leaf_count == 0 ? absl::OkStatus() : stored.PublishPages();
}

// Runs `body` with the disk reserve and the store's writer role. The loan comes first, because the holder of
// that role may be waiting for the journal.
absl::Status RunWithReserve(VolumeCopy& volume_copy, absl::FunctionRef<absl::Status()> body) {
  NodeContext& context = volume_copy.GetContext();
  while (!context.reserve.TryLend(volume_copy.GetStored().GetId())) {
    if (!context.fibers.Sleep(context.options.journal.disk_full_retry_ns))
      return absl::CancelledError("the node is stopping");
  }
  const absl::Cleanup end_loan = [&] {
    context.reserve.EndLoan();
    context.request_maintenance();
  };
  const std::lock_guard store_lock(volume_copy.GetStored().GetStoreMutex());
  TUSKER_RETURN_IF_ERROR(volume_copy.GetStored().GetPages().CheckRunning());
  return body();
}

// The other volumes go on as soon as there is room. They may fill it before the folds have ended.
// Without a `source`, it only folds.
absl::Status FreePages(VolumeCopy& volume_copy, const Source* source) {
  StoredVolume& stored = volume_copy.GetStored();
  NodeContext& context = volume_copy.GetContext();
  bool has_room = false;
  const auto reclaim_space = [&] {
    absl::Status status = stored.ReclaimSpace();
    has_room = !stored.IsSpaceLow();
    return status;
  };
  TUSKER_RETURN_IF_ERROR(RunWithReserve(volume_copy, [&] {
    const absl::Status status = source != nullptr ? StoreFreedPages(volume_copy, *source) : absl::OkStatus();
    return status.ok() || IsRecoverableStoreError(status) ? reclaim_space() : status;
  }));
  while (has_room) {
    while (stored.GetPages().GetStore().IsMerging() && context.fibers.Sleep(context.options.retry_delay_ns)) {
    }
    if (!context.fibers.Sleep(context.options.peer_timeout_ns) || !stored.IsSpaceLow()) break;
    TUSKER_RETURN_IF_ERROR(RunWithReserve(volume_copy, reclaim_space));
  }
  return absl::OkStatus();
}

// Repairs the start of `range`, as much as one reply covers. Returns false if no peer has its first page.
bool RepairRange(VolumeCopy& volume_copy, const DamagedPages::Range& range, size_t& preferred_peer_index) {
  DamagedPages& damaged_pages = volume_copy.GetStored().GetPages().GetDamagedPages();
  FetchPagesRequest request{
      .min_lsn = range.min_lsn, .first_page_id = range.first_page_id, .end_page_id = range.end_page_id};
  const std::vector<Member> peers = volume_copy.GetPeers();
  const size_t first_peer_index = preferred_peer_index;
  for (size_t attempt = 0; attempt < peers.size() && !volume_copy.IsShuttingDown(); ++attempt) {
    const size_t peer_index = (first_peer_index + attempt) % peers.size();
    request.credentials = volume_copy.MakePeerCredentials();
    uint64_t next_page_id = 0;
    const auto images = FetchPages(volume_copy, peers[peer_index], request, next_page_id);
    if (!images.has_value()) continue;
    preferred_peer_index = peer_index;
    ReplaceDamagedPages(volume_copy.GetContext(), damaged_pages, range, *images, next_page_id);
    volume_copy.GetContext().repair_rate.Pace(images->size() * page::kPageBytes);
    return true;
  }
  return false;
}

// Up to `max_count` distinct ranges from `first_page_id` on, or else from the start.
std::vector<DamagedPages::Range> ListDamagedRanges(const DamagedPages& damaged_pages, uint64_t first_page_id,
                                                   size_t max_count) {
  std::vector<DamagedPages::Range> ranges;
  while (ranges.size() < max_count) {
    const auto range =
        damaged_pages.FindNextRange(ranges.empty() ? first_page_id : ranges.back().end_page_id);
    if (!range.has_value() || (!ranges.empty() && range->first_page_id < ranges.back().end_page_id)) break;
    ranges.push_back(*range);
  }
  return ranges;
}

}  // namespace

std::optional<std::vector<PageImage>> VerifyImages(const FetchPagesRequest& request,
                                                   const FetchPagesReply& reply, uint64_t lineage_id) {
  if (reply.images.size() != reply.page_ids.size() * page::kPageBytes ||
      reply.next_page_id <= request.first_page_id)
    return std::nullopt;
  std::vector<PageImage> images;
  for (const page::PageId page_id : reply.page_ids) {
    const char* bytes = reply.images.data() + images.size() * page::kPageBytes;
    const bool is_unwritten = std::string_view(bytes, page::kPageBytes) == GetZeroBlock()->GetView();
    if (!is_unwritten && !page::VerifyPageChecksum(bytes, lineage_id, page_id)) return std::nullopt;
    images.push_back({page_id, CopyBlock(bytes)});
  }
  return images;
}

void ReplaceDamagedPages(NodeContext& context, DamagedPages& damaged_pages, const DamagedPages::Range& range,
                         const std::vector<PageImage>& images, uint64_t next_page_id) {
  auto image = images.begin();
  for (uint64_t page_id = range.first_page_id; page_id < std::min(next_page_id, range.end_page_id);
       ++page_id) {
    const bool is_written = image != images.end() && image->page_id == page_id;
    if (!damaged_pages.Replace(page_id, is_written ? image++->block : GetZeroBlock(), range.min_lsn))
      continue;
    ++context.counters.repaired_page_count;
    if (is_written) CountRarePath("page_repaired");
  }
}

void CatchUp(VolumeCopy& volume_copy) {
  for (int failure_count = 0; NeedsLog(volume_copy);) {
    if (FillGap(volume_copy)) {
      failure_count = 0;
    } else if (++failure_count > kMaxFailureCount && volume_copy.GetWriterChannel() == nullptr) {
      return;
    } else if (failure_count > kMaxFailureCount) {
      // No peer has the log, so the writer must resend it. Thousands of volumes can be in this state at once.
      NodeContext& context = volume_copy.GetContext();
      context.fibers.Sleep(context.options.peer_timeout_ns);
      if (!context.catch_up_tasks.HasWaitingTasks() && !context.rebuild_tasks.HasWaitingTasks()) continue;
      // Queues again, behind volumes that may have a source.
      return context.fibers.StartDeferred([shared = volume_copy.shared_from_this()] { shared->Advance(); });
    } else {
      SleepAfterFailure(volume_copy.GetContext(), failure_count);
    }
  }
}

void SpoolLog(VolumeCopy& volume_copy) {
  volume_copy.GetSpool().WriteChunks([&](Lsn lsn) {
    for (const Source& source : FindSources(volume_copy, lsn)) {
      if (!source.HasLogAt(lsn) || !volume_copy.IsAttached()) continue;
      std::string frame =
          FetchLog(volume_copy, source.peer, lsn, volume_copy.GetContext().options.fetch_log_bytes);
      frame.resize(std::min<size_t>(frame.size(), volume_copy.GetStored().GetKnownCommitPoint() - lsn));
      return frame;
    }
    return std::string();
  });
}

void FetchFreedPages(VolumeCopy& volume_copy) {
  StoredVolume& stored = volume_copy.GetStored();
  NodeContext& context = volume_copy.GetContext();
  // While the journal is full, no failing checkpoint starts this again.
  do {
    const std::vector<Source> sources = FindSources(volume_copy, stored.GetRecord().checkpoint.end_lsn);
    const auto smaller = std::ranges::find_if(sources, [&](const Source& source) {
      return source.range.stored_bytes.has_value() &&
             *source.range.stored_bytes + context.options.reserve_bytes < stored.GetStoredBytes();
    });
    const Source* const source = smaller != sources.end() && volume_copy.IsAttached() ? &*smaller : nullptr;
    // A restart may have come between the publication of freed pages and their folds.
    if ((!stored.TakeUnfoldedFlag() && source == nullptr) || !stored.HasWholePages() ||
        volume_copy.LacksPageFile() || volume_copy.IsShuttingDown())
      continue;
    CountRarePath("freed_pages_fetched");
    const absl::Status status = FreePages(volume_copy, source);
    if (!status.ok() && !IsRecoverableStoreError(status)) context.fail(status);
  } while (context.fibers.Sleep(context.options.peer_timeout_ns) && context.journal->IsDiskFull() &&
           !volume_copy.IsShuttingDown());
}

void FetchCommitPoint(VolumeCopy& volume_copy) {
  StoredVolume& stored = volume_copy.GetStored();
  const Epoch epoch = volume_copy.GetPromisedEpoch();
  const std::vector<Source> sources = FindSources(volume_copy, stored.GetCommitPoint());
  if (volume_copy.IsShuttingDown() || epoch != volume_copy.GetPromisedEpoch() ||
      volume_copy.GetWriterChannel() != nullptr)
    return;
  const FrameLog& log = stored.GetLog();
  for (const Source& source : sources) {
    const LogSummary& committed = source.range.committed;
    const Lsn lsn =
        std::min(committed.end_lsn, FindCommonPrefix(log.GetHistory(), log.GetEndLsn(), committed.history));
    if (lsn > stored.GetCommitPoint()) CountRarePath("commit_point_fetched");
    stored.RaiseCommitPoint(lsn);
  }
  volume_copy.Advance();
  volume_copy.GetContext().fibers.Sleep(kCommitPointIntervalFactor *
                                        volume_copy.GetContext().options.peer_timeout_ns);
}

void RepairRequiredLog(VolumeCopy& volume_copy) {
  NodeContext& context = volume_copy.GetContext();
  StoredVolume& stored = volume_copy.GetStored();
  if (!stored.GetRecord().required_log.has_value()) return;
  const Lsn end_lsn = stored.GetRecord().checkpoint.end_lsn;
  for (Lsn lsn = 0;
       (lsn = std::max(lsn, stored.GetRequiredLsn())) < end_lsn && !volume_copy.IsShuttingDown();) {
    if (const auto entries = stored.GetRetainedLog().Read(lsn, context.options.fetch_log_bytes);
        entries.ok()) {
      lsn += entries->size();
      context.scrub_rate.Pace(std::ssize(*entries));
      continue;
    }
    std::string frame;
    for (const Member& peer : volume_copy.GetPeers()) {
      if (frame.empty()) frame = FetchLog(volume_copy, peer, lsn, context.options.fetch_log_bytes);
    }
    if (lsn < stored.GetRequiredLsn()) continue;
    if (frame.empty()) {
      LogError("volume {}: no peer supplies the unreadable log at LSN {}", stored.GetId(), lsn);
      context.fibers.Sleep(context.options.peer_timeout_ns);
      return;
    }
    frame.resize(std::min<size_t>(frame.size(), end_lsn - lsn));
    const Lsn start_lsn = std::exchange(lsn, lsn + frame.size());
    CountRarePath("required_log_repaired");
    const std::lock_guard store_lock(stored.GetStoreMutex());
    const absl::Status status =
        stored.GetRetainedLog().Replace(start_lsn, SharedBytes::Take(std::move(frame)));
    if (!status.ok()) return IsRecoverableStoreError(status) ? void() : context.fail(status);
  }
}

void RepairDamagedPages(VolumeCopy& volume_copy) {
  NodeContext& context = volume_copy.GetContext();
  PageService& pages = volume_copy.GetStored().GetPages();
  if (volume_copy.GetStored().TakeUnreadableLogFlag()) RepairRequiredLog(volume_copy);
  size_t preferred_peer_index = 0;
  uint64_t next_lost_page_id = 0;
  // Going round keeps one page that no peer has from blocking the others.
  uint64_t next_damaged_page_id = 0;
  for (int failure_count = 0; !volume_copy.IsShuttingDown();) {
    // Repaired images stay in memory until a checkpoint has stored them, which a full disk can delay for
    // long. One that fails for damage has stored all that it can, and needs further repairs.
    if (pages.GetDamagedPages().GetMemoryBytes() >=
            context.options.redo_memory_bytes / kRepairMemoryDivisor &&
        !volume_copy.TakeDamagedCheckpointFlag()) {
      CountRarePath("repair_waits_for_checkpoint");
      volume_copy.StartCheckpoint();
      context.fibers.Sleep(context.options.retry_delay_ns);
      continue;
    }
    const std::vector<DamagedPages::Range> ranges = ListDamagedRanges(
        pages.GetDamagedPages(), next_damaged_page_id, context.options.page_fetches_per_volume);
    if (ranges.empty() && next_lost_page_id == kPageIdLimit) break;
    // In the order of the pages, each partition is complete early, and its fold returns the space.
    // Otherwise the lost pages come last, since a read error may have passed by then.
    if (ranges.empty() ||
        (ranges.back().end_page_id > next_lost_page_id && volume_copy.GetStored().IsSpaceLow())) {
      next_lost_page_id =
          context.background_workers.Call([&] { return ReportLostPages(pages, next_lost_page_id); });
      continue;
    }
    const page::PageId page_id = ranges.back().first_page_id;
    const uint64_t earlier_count = context.counters.repaired_page_count;
    bool has_progressed = false;
    size_t next_index = 0;
    context.fetch_helpers.Repeat(static_cast<int>(ranges.size()), [&] {
      if (next_index == ranges.size()) return false;
      if (RepairRange(volume_copy, ranges[next_index++], preferred_peer_index)) has_progressed = true;
      return true;
    });
    if (has_progressed) {
      failure_count = 0;
      // The repaired images wait in memory for a checkpoint.
      volume_copy.Advance();
      if (context.redo_bytes >= context.options.redo_memory_bytes && volume_copy.IsCheckpointing()) {
        const auto page_count = static_cast<int64_t>(context.counters.repaired_page_count - earlier_count);
        const int64_t max_count = std::ssize(ranges) * context.options.pages_per_transfer;
        context.fibers.Sleep(context.options.retry_delay_ns * std::min(page_count, max_count) /
                             context.options.pages_per_transfer);
      }
    } else if (++failure_count > kMaxFailureCount) {
      LogError("volume {}: no peer has an intact copy of page {}", volume_copy.GetStored().GetId(), page_id);
      break;
    } else {
      next_damaged_page_id = uint64_t{page_id} + 1;
      SleepAfterFailure(context, failure_count);
    }
  }
  volume_copy.RecordActivity();
  volume_copy.StartCheckpoint();
}

}  // namespace tusker::storage
