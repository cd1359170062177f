#include "storage/copy/catch_up.h"

#include "common/fault_injection.h"
#include "storage/copy/held_log.h"
#include "storage/copy/page_copy.h"
#include "storage/copy/peer_fetch.h"
#include "storage/copy/volume_copy.h"

namespace tusker::storage {
namespace {

constexpr int kMaxRoomBackoffShift = 7;
constexpr int64_t kMaxFramesPerRead = 8;
// Of peer_timeout_ns, between two calls of FetchCommitPoint.
constexpr int64_t kCommitPointIntervalFactor = 5;

// Returns false if the gap has closed meanwhile, or may have to be closed without this log.
bool WaitForRoom(VolumeCopy& volume_copy) {
  NodeContext& context = volume_copy.GetContext();
  const int64_t deadline_ns = context.fibers.GetNowNs() + context.options.peer_timeout_ns;
  for (int wait_count = 0; volume_copy.NeedsLog() && !volume_copy.NeedsPageCopy(); ++wait_count) {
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
    if (frame.empty() || !volume_copy.NeedsLog()) break;
    if (start_lsn != stored.GetLog().GetEndLsn()) return true;  // The writer resent it meanwhile.
    const Lsn frame_bytes = frame.size();
    volume_copy.AppendFrame(SharedBytes::Take(std::move(frame)));
    volume_copy.Advance();
    has_progressed = true;

    exempt_bytes += stored.GetKnownCommitPoint() - std::exchange(commit_point, stored.GetKnownCommitPoint());
    const Lsn unpaced_bytes = std::min(exempt_bytes, frame_bytes);
    exempt_bytes -= unpaced_bytes;
    volume_copy.GetContext().repair_rate.Pace(static_cast<int64_t>(frame_bytes - unpaced_bytes));
  }
  return has_progressed;
}

// The slices have all log before `source.range.released`, so the copy needs no pages, and only the log from
// there on. Returns true if the log moved forward.
bool SkipReleasedLog(VolumeCopy& volume_copy, const Source& source) {
  StoredVolume& stored = volume_copy.GetStored();
  const LogSummary& target =
      IsMutationEnabled("admit_without_required_log") ? source.range.committed : *source.range.released;
  const Epoch epoch = volume_copy.GetPromisedEpoch();
  const std::lock_guard store_lock(stored.GetStoreMutex());
  if (!volume_copy.NeedsLog() || epoch != volume_copy.GetPromisedEpoch() ||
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
  if (ReplaySpooledLog(volume_copy) || !volume_copy.NeedsLog()) return true;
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
  if (has_log_source && (epoch != volume_copy.GetPromisedEpoch() || !volume_copy.NeedsLog())) return true;
  // A page copy that is bound to fail would keep the peers from becoming idle, and so from returning their
  // space.
  if (volume_copy.IsOutOfSpace() && !volume_copy.GetContext().reserve.HasFreeSpace(1)) {
    volume_copy.HandleFullDisk();
    return false;
  }
  const bool has_progressed = !sources.empty() && CopyPages(volume_copy, std::move(sources));
  // A peer that supplies no pages may still have the log.
  if (!volume_copy.IsOutOfSpace()) volume_copy.SetPageCopyLsn(0);
  return has_progressed;
}

}  // namespace

void CatchUp(VolumeCopy& volume_copy) {
  for (int failure_count = 0; volume_copy.NeedsLog();) {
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

}  // namespace tusker::storage
