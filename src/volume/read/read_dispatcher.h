// Divides page reads between the commit connections and dedicated readers (journal/page-reads.md).
#pragma once

#include <array>

#include "volume/read/dedicated_reader.h"

namespace tusker::volume {

// Occasional reads use the commit connections, so that an idle database has no other connection or thread.
// From `dedicated_reads_per_second` on, pages would delay acknowledgements there, and dedicated readers
// start.
class ReadDispatcher {
 public:
  ReadDispatcher(const io::Environment& environment, const QuorumVolumeOptions& options,
                 const storage::Epoch& epoch, uint64_t lineage_id, const std::atomic<page::Lsn>& commit_point)
      : environment_(environment),
        options_(options),
        epoch_(epoch),
        lineage_id_(lineage_id),
        commit_point_(commit_point),
        shared_reader_(environment, options, epoch, lineage_id, nullptr) {}

  // Thread-safe. See Volume::ReadPage.
  void ReadPage(page::PageId page_id, page::Lsn min_lsn, Volume::ReadCallback callback);

  // The rest is for the volume's loop.
  void SetCommitLinks(ReadLinks links);
  // Once the slices serve, dedicated readers connect to their members instead of the log members.
  void SetSliceMap(const storage::SliceMap& map);
  // Fails every read, present and future. Those of dedicated readers fail a little later.
  void StartClose();
  // Parks until no other loop uses this object.
  void FinishClose();

 private:
  static constexpr int kMaxReaderCount = 4;

  void StartInterval();
  void FinishInterval();
  void SetReaderCount(int reader_count);
  void EstimateSliceRoundTrips();

  const io::Environment environment_;
  const QuorumVolumeOptions& options_;
  const storage::Epoch epoch_;
  const uint64_t lineage_id_;
  const std::atomic<page::Lsn>& commit_point_;
  PageReader shared_reader_;
  ReadTargets targets_;
  ReadTargets slice_targets_;
  // An element is set before `active_count_` includes it, and is never reset.
  std::array<std::unique_ptr<DedicatedReader>, kMaxReaderCount> readers_;
  std::atomic<int> active_count_{0};
  int64_t interval_start_ns_ = 0;
  int64_t last_needed_ns_ = 0;  // When the rate last required `active_count_` readers.
  io::TimerId timer_;
  Lifetime lifetime_;

  alignas(64) std::atomic<int64_t> interval_read_count_{0};
};

}  // namespace tusker::volume
