// Counters whose values come from durably reserved ranges. kSequenceTree, which is not versioned, holds for
// each the state in which a successor resumes: the end of its reserved range.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>
#include <optional>

#include "buffer/buffer_pool.h"
#include "common/spin_lock.h"
#include "io/sync.h"
#include "transaction/engine.h"
#include "transaction/outcome/status_log.h"
#include "transaction/sharded_reservation.h"

namespace tusker::transaction {

// Thread-safe. Calls park and throw like the buffer pool. See Engine for their meaning.
class Sequences {
 public:
  Sequences(buffer::BufferPool& pool, StatusLog& status_log, ShardedReservation& memory)
      : pool_(pool), status_log_(status_log), memory_(memory) {}

  std::optional<int64_t> GetNextValue(SessionState& session, SequenceId id, const SequenceOptions& options);
  void UpdateState(SessionState& session, SequenceId id, SequenceUpdate update);
  std::optional<SequenceState> GetState(SessionState& session, SequenceId id);
  void Remove(SequenceId id);
  void ReturnUnusedValues();

 private:
  static constexpr size_t kPartitionCount = 16;

  struct Counter {
    std::optional<SequenceState> state;
    SequenceOptions options;     // Under which the range was reserved.
    int64_t reserved_count = 0;  // Values after `state` that need no write.
    Lsn reservation_lsn = 0;
    int64_t reservation_time_ns = 0;
    int64_t range_size = 0;
    uint64_t change_count = 0;
  };
  struct alignas(64) Partition {
    SpinLock lock;
    absl::flat_hash_map<SequenceId, Counter>
        counters;  // Guarded by lock. Added and removed under write_mutex.
    io::FiberMutex write_mutex;
  };

  Partition& GetPartition(SequenceId id);
  std::optional<int64_t> TryTakeReserved(SessionState& session, SequenceId id,
                                         const SequenceOptions& options);
  // These require the partition's write_mutex.
  Counter LoadCounter(SequenceId id, bool ends_reservation);
  void StoreCounter(SequenceId id, Counter& counter, SequenceState durable_state);

  buffer::BufferPool& pool_;
  StatusLog& status_log_;
  ShardedReservation& memory_;
  std::array<Partition, kPartitionCount> partitions_;
};

}  // namespace tusker::transaction
