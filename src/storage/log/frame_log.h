// The part of one volume's log that a node holds in memory: every frame after the checkpoint. Never parks.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "storage/journal/journal.h"
#include "storage/scheduling/memory_charge.h"
#include "storage_protocol/log_format.h"

namespace tusker::storage {

struct Frame {
  Lsn start_lsn = 0;
  SharedBytes bytes;
  uint64_t sequence = 0;      // Tells a frame from one that replaced it after a truncation.
  uint64_t batch_number = 0;  // Zero until it is flushed.

  Lsn GetEndLsn() const { return start_lsn + bytes.view.size(); }
  int64_t GetMemoryBytes() const { return bytes.owner->size() + 160; }
};

class FrameLog {
 public:
  FrameLog(const LogSummary& checkpoint, std::atomic<int64_t>& pending_total_bytes);

  Lsn GetEndLsn() const { return end_lsn_; }
  Lsn GetFlushedLsn() const { return flushed_lsn_; }
  // The earliest LSN that Read accepts.
  Lsn GetFirstLsn() const;
  const History& GetHistory() const { return history_; }
  const Configuration& GetConfiguration() const { return configurations_.back().second; }
  // `lsn` must be between the checkpoint and the end.
  LogSummary Summarize(Lsn lsn, bool includes_slice_map = true) const;
  bool HasSliceMapAt(Lsn lsn) const { return !slice_maps_.empty() && slice_maps_.front().first <= lsn; }
  // The frames after the checkpoint.
  const std::deque<Frame>& GetPendingFrames() const { return pending_; }
  // The end of the last pending frame that ends at or before `lsn`, or zero.
  Lsn FindFrameBoundary(Lsn lsn) const;
  int64_t GetPendingBytes() const { return pending_charge_.GetBytes(); }

  // `bytes` must be well formed.
  const Frame& Append(SharedBytes bytes);
  // Frames are flushed in order. Ignores a frame that has been cut since.
  void MarkFlushed(uint64_t sequence, uint64_t batch_number);
  void Truncate(Lsn end_lsn);
  // Drops up to `max_count` frames through `checkpoint`. Returns false if more remain.
  bool AdvanceCheckpoint(const LogSummary& checkpoint, size_t max_count);
  // Discards everything, and continues from `checkpoint`.
  void Reset(const LogSummary& checkpoint);

  // Whole entries from `start_lsn`: about `max_bytes`, and none past `end_lsn`. Both must be entry
  // boundaries.
  std::vector<SharedBytes> Read(Lsn start_lsn, Lsn end_lsn, size_t max_bytes) const;

 private:
  void IndexControlEntries(const Frame& frame);

  MemoryCharge pending_charge_;
  std::deque<Frame> pending_;
  size_t flushed_count_ = 0;  // Of `pending_`.
  uint64_t last_sequence_ = 0;
  Lsn end_lsn_ = 0;
  Lsn flushed_lsn_ = 0;
  History history_;
  std::vector<std::pair<Lsn, Configuration>> configurations_;  // By end LSN, from the checkpoint's on.
  std::vector<std::pair<Lsn, SliceMap>> slice_maps_;           // Likewise.
};

}  // namespace tusker::storage
