#include "storage/copy/log_spool.h"

namespace tusker::storage {

void LogSpool::Start(Lsn start_lsn) {
  start_lsn_ = start_lsn;
  end_lsn_ = start_lsn;
  stored_.GetRetainedLog().PinFrom(start_lsn);
}

void LogSpool::Stop() {
  end_lsn_.reset();
  stored_.GetRetainedLog().Unpin();
}

void LogSpool::ReleaseReplayedLog() {
  if (!end_lsn_.has_value()) return;
  const Lsn replayed_lsn = stored_.GetLog().GetEndLsn();
  if (replayed_lsn >= *end_lsn_) return Stop();
  // The next checkpoint retains its log from the previous one on. Log that does not touch the spool would
  // replace it.
  stored_.GetRetainedLog().PinFrom(std::max(start_lsn_, stored_.GetRecord().checkpoint.end_lsn));
}

bool LogSpool::HasFullChunk() const {
  // A chunk must fit in the memory for early frames, beside those that arrive while it is written.
  const int64_t chunk_bytes =
      std::min(context_.options.fetch_log_bytes, context_.options.early_frame_bytes / 4);
  return end_lsn_.has_value() && stored_.GetKnownCommitPoint() >= *end_lsn_ + chunk_bytes;
}

void LogSpool::WriteChunks(FetchFunction fetch) {
  absl::Status status;
  while (status.ok() && HasFullChunk() && !context_.fibers.IsStopping()) {
    const Lsn start_lsn = *end_lsn_;
    std::vector<SharedBytes> frames = TakeCommittedFrames(start_lsn);
    if (frames.empty()) frames.push_back(SharedBytes::Take(fetch(start_lsn)));
    if (end_lsn_ != start_lsn) continue;
    Lsn end_lsn = start_lsn;
    for (const SharedBytes& frame : frames) end_lsn += frame.view.size();
    if (end_lsn == start_lsn) {
      context_.fibers.Sleep(context_.options.retry_delay_ns);
      break;
    }
    CountRarePath("log_spooled");
    status = stored_.GetRetainedLog().Append(start_lsn, std::move(frames));
    if (end_lsn_ == start_lsn) end_lsn_ = end_lsn;
  }
  if (status.ok()) return;
  Stop();
  if (!IsRecoverableStoreError(status)) context_.fail(status);
}

std::vector<SharedBytes> LogSpool::TakeCommittedFrames(Lsn start_lsn) {
  std::vector<SharedBytes> frames;
  for (Lsn lsn = start_lsn; std::cmp_less(lsn - start_lsn, context_.options.fetch_log_bytes);) {
    if (early_frames_.IsEmpty() || early_frames_.GetFirstLsn() > lsn ||
        early_frames_.GetFirstEndLsn() > stored_.GetKnownCommitPoint()) {
      break;
    }
    SharedBytes frame = early_frames_.TakeFirstFrom(lsn);
    lsn += frame.view.size();
    if (!frame.view.empty()) frames.push_back(std::move(frame));
  }
  return frames;
}

}  // namespace tusker::storage
