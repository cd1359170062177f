// Connects the writers of versioned trees to the volume's BulkPacer.
#pragma once

#include <cstddef>
#include <cstdint>

namespace tusker::volume {
class Volume;
}  // namespace tusker::volume

namespace tusker::transaction {

class WakeSignal;

// About the log of one entry's change, with its undo record.
constexpr size_t EstimateWriteBytes(size_t key_bytes, size_t row_bytes) {
  return 2 * key_bytes + row_bytes + 80;
}
// The same for an entry that shares its mini-transaction with its neighbors, and has no undo record.
constexpr size_t EstimateBatchedWriteBytes(size_t key_bytes, size_t row_bytes) {
  return key_bytes + row_bytes + 24;
}

// Paces one fiber of purge or rollback. No transaction waits for those.
class BackgroundPacer {
 public:
  BackgroundPacer(volume::Volume& volume, WakeSignal& signal) : volume_(volume), signal_(signal) {}

  // Call it after writing `byte_count` bytes of log, holding no latch. Parks, unless `signal` is stopped.
  void Pace(size_t byte_count);

 private:
  volume::Volume& volume_;
  WakeSignal& signal_;
  int64_t unpaced_bytes_ = 0;
};

}  // namespace tusker::transaction
