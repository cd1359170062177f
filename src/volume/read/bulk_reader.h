// The path of reads of many pages, for writers and replicas. See journal/bulk-reads.md.
#pragma once

#include <array>

#include "volume/read/batch_reader.h"
#include "volume/read/reader_scaler.h"

namespace tusker::volume {

// It shares no thread and no connection with single reads, so that those never queue behind it. Its threads
// and connections start at `dedicated_reads_per_second`. Until then, and for nodes of earlier releases, the
// reads go to `fallback`.
class BulkReader {
 public:
  // `get_targets` is called on `environment.loop`.
  BulkReader(const io::Environment& environment, const QuorumVolumeOptions& options,
             std::function<ReadTargets()> get_targets, ReadFallback fallback);

  // These three are thread-safe. See Volume and BulkWindow.
  void ReadPages(const ReaderIdentity& identity, std::vector<Volume::PageRead> reads);
  int64_t GetWindowPageCount() const { return window_.GetPageCount(); }
  void RecordForegroundLatency(BulkWindow::Foreground kind, int64_t latency_ns) {
    window_.RecordForegroundLatency(kind, latency_ns);
  }

  // The rest is for `environment.loop`. Passes every read, present and future, to `fallback`. Those of other
  // loops follow a little later.
  void StartClose();
  // Parks until no other loop uses this object.
  void FinishClose();

 private:
  void SetReaderCount(int reader_count);

  io::EventLoop& loop_;
  const QuorumVolumeOptions& options_;
  const std::function<ReadTargets()> get_targets_;
  const ReadFallback fallback_;
  BulkWindow window_;
  ReaderScaler scaler_;
  // An element is set before `active_count_` includes it, and is never reset.
  std::array<std::unique_ptr<BatchReader>, ReaderScaler::kMaxReaderCount> readers_;
  std::atomic<int> active_count_{0};
  std::atomic<uint32_t> submission_count_{0};
  bool is_closed_ = false;
};

}  // namespace tusker::volume
