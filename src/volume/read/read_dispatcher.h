// Divides page reads between the commit connections, dedicated readers and the bulk reader
// (journal/page-reads.md).
#pragma once

#include <array>

#include "volume/read/bulk_reader.h"
#include "volume/read/dedicated_reader.h"
#include "volume/read/slice_routing.h"

namespace tusker::volume {

// Occasional reads use the commit connections, so that an idle database has no other connection or thread.
// From `dedicated_reads_per_second` on, pages would delay acknowledgements there, and dedicated readers
// start.
class ReadDispatcher {
 public:
  ReadDispatcher(const io::Environment& environment, const QuorumVolumeOptions& options,
                 const storage::Epoch& epoch, uint64_t lineage_id,
                 const std::atomic<page::Lsn>& commit_point);

  // These three are thread-safe. See Volume.
  void ReadPage(page::PageId page_id, page::Lsn min_lsn, Volume::ReadCallback callback);
  void ReadPagesInBulk(std::vector<Volume::PageRead> reads) {
    bulk_reader_.ReadPages({epoch_, lineage_id_, &commit_point_}, std::move(reads));
  }
  int64_t GetBulkWindowPageCount() const { return bulk_reader_.GetWindowPageCount(); }

  // The rest is for the volume's loop.
  void RecordCommitLatency(int64_t latency_ns) {
    bulk_reader_.RecordForegroundLatency(BulkWindow::Foreground::kCommit, latency_ns);
  }
  void SetCommitLinks(ReadLinks links);
  // Once the slices serve, dedicated readers connect to their members instead of the log members.
  void SetSliceMap(const storage::SliceMap& map);
  const SliceRouting& GetSliceRouting() const { return slice_routing_; }
  // Fails every read, present and future. Those of dedicated readers fail a little later.
  void StartClose();
  // Parks until no other loop uses this object.
  void FinishClose();

 private:
  const ReadTargets& GetPageTargets() const { return slice_targets_.empty() ? targets_ : slice_targets_; }
  // `read_index` counts the reads of this interval.
  void StartSingleRead(int64_t read_index, Volume::PageRead read);
  void SetReaderCount(int reader_count);
  void EstimateSliceRoundTrips();

  const io::Environment environment_;
  const QuorumVolumeOptions& options_;
  const storage::Epoch epoch_;
  const uint64_t lineage_id_;
  const std::atomic<page::Lsn>& commit_point_;
  PageReader shared_reader_;
  ReadTargets targets_;
  SliceRouting slice_routing_;
  ReadTargets slice_targets_;
  // An element is set before `active_count_` includes it, and is never reset.
  std::array<std::unique_ptr<DedicatedReader>, ReaderScaler::kMaxReaderCount> readers_;
  std::atomic<int> active_count_{0};
  bool is_closed_ = false;
  ReaderScaler scaler_;
  BulkReader bulk_reader_;
};

}  // namespace tusker::volume
