// The writer's log from about the commit point on, in chunks of whole entries.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <string_view>

#include "common/spin_lock.h"
#include "memory/accountant.h"
#include "storage_protocol/log_format.h"

namespace tusker::volume {

using storage::Lsn;

class LogBuffer {
 public:
  // Publishes the end of the log in `end_lsn`, which must hold the LSN at which the buffer starts.
  LogBuffer(memory::Accountant& accountant, size_t chunk_bytes, std::atomic<Lsn>& end_lsn)
      : accountant_(accountant), chunk_bytes_(chunk_bytes), end_lsn_(end_lsn), start_lsn_(end_lsn.load()) {}

  // Thread-safe, and never parks. Returns the entry's end LSN.
  Lsn Append(storage::EntryKind kind, std::string_view body);
  // Thread-safe. Takes the lock of Append: an Append that it misses sees everything that preceded this call.
  Lsn SynchronizeEndLsn();
  // Thread-safe. True if the last chunk was allocated beyond the accountant's cap.
  bool IsMemoryShort() const { return is_memory_short_.load(std::memory_order_relaxed); }

  // The rest is for the volume's loop.
  Lsn GetStartLsn() const { return start_lsn_; }
  // Whole entries from `start_lsn`, none past `end_lsn`. Valid until Discard.
  std::string_view GetFrame(Lsn start_lsn, Lsn end_lsn);
  // Frees the chunks that end at or before `lsn`: the one being filled only with `includes_last_chunk`.
  void Discard(Lsn lsn, bool includes_last_chunk);

 private:
  struct Chunk {
    memory::Reservation reservation;
    std::unique_ptr<char[]> bytes;
    Lsn start_lsn = 0;
    size_t size_bytes = 0;

    size_t GetFreeBytes() const { return reservation.GetBytes() - size_bytes; }
  };

  Chunk AllocateChunk(size_t min_bytes);

  memory::Accountant& accountant_;
  const size_t chunk_bytes_;
  std::atomic<Lsn>& end_lsn_;
  Lsn start_lsn_;
  std::atomic<bool> is_memory_short_{false};
  alignas(64) SpinLock lock_;
  std::deque<Chunk> chunks_;  // Guarded by lock_.
};

}  // namespace tusker::volume
