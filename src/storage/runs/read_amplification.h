// Feeds the disk reads of a node's recent misses back into its scheduling. Otherwise misses that saturate the
// disk starve the merges, and each miss then takes ever more reads. See journal/random-key-overload.md.
#pragma once

#include <atomic>
#include <cstdint>

#include "storage/runs/run_options.h"

namespace tusker::storage {

// Thread-safe. Concurrent calls of RecordMiss may lose a sample.
class ReadAmplification {
 public:
  explicit ReadAmplification(const RunOptions& options) : options_(options) {}

  void RecordMiss(size_t read_count);
  // The number of concurrent misses that keep about `max_read_count` disk reads in flight.
  int GetMaxMissCount(int max_read_count) const;
  // Returns true if misses have earned merges the credit to write `byte_count` without pacing, and spends it.
  bool TrySpendMergeCredit(int64_t byte_count);

 private:
  const RunOptions& options_;
  std::atomic<double> mean_read_count_{1};
  std::atomic<int64_t> merge_credit_bytes_{0};
};

}  // namespace tusker::storage
