// A volume in memory, for tests. It needs no event loop.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "io/sync.h"
#include "volume/volume.h"

namespace tusker::volume {

// Redo becomes durable inside RequestFlush, WaitForCommitPoint and WaitForLogSpace, never inside Append.
// Listeners and read callbacks run on the calling thread. Redo that does not apply, or whose previous LSN
// does not match its page, fails a check.
class MemoryVolume final : public Volume {
 public:
  MemoryVolume();

  void SetImagesAllowed(bool allows_images) { allows_images_ = allows_images; }
  // While stalled, the commit point does not advance. Ending the stall flushes everything.
  void SetStalled(bool is_stalled);
  // Every state but kAvailable also stalls.
  void SetQuorumState(QuorumState state);
  // While paused, reads are answered with the page as it is at the time of the request, but only on resuming.
  void SetReadsPaused(bool is_paused);
  // Returns what a successor would open: the durable log, and the first `surviving_tail_count`
  // mini-transactions after it. This volume stays usable, so that its engine can shut down.
  std::unique_ptr<MemoryVolume> ReopenAfterCrash(size_t surviving_tail_count = 0) const;

  // Mini-transactions above the commit point.
  size_t GetTailCount() const;
  int64_t GetReadCount() const { return read_count_.load(); }
  // Pages that durable redo has changed.
  size_t GetPageCount() const;

  void WaitForLogSpace() override;
  bool HasLogSpace() const override;
  page::Lsn Append(std::string_view redo) override;
  void RequestFlush(page::Lsn lsn) override;
  bool WaitForCommitPoint(page::Lsn lsn, int64_t deadline_ns) override;
  bool HasReadLease() override { return GetQuorumState() != QuorumState::kFenced; }
  void RequestReadLease() override;
  bool WaitForReadLease(int64_t /*deadline_ns*/) override { return HasReadLease(); }
  void ReadPage(page::PageId page_id, page::Lsn min_lsn, ReadCallback callback) override;
  void SetLogBufferLimit(int64_t limit_bytes) override;
  void AddListener(VolumeListener* listener) override;
  void RemoveListener(VolumeListener* listener) override;

 private:
  struct MiniTransaction {
    page::Lsn end_lsn;
    std::string redo;
  };

  void Apply(const MiniTransaction& mini_transaction);
  void Flush();

  mutable std::mutex mutex_;
  io::ConditionVariable state_changed_;
  bool is_stalled_ = false;
  bool are_reads_paused_ = false;
  std::deque<MiniTransaction> tail_;
  absl::btree_map<page::PageId, std::string> pages_;
  std::vector<std::pair<ReadCallback, std::string>> paused_reads_;
  std::atomic<int64_t> read_count_{0};
  std::atomic<int64_t> log_buffer_limit_bytes_{int64_t{16} << 20};

  std::recursive_mutex listener_mutex_;
  std::vector<VolumeListener*> listeners_;
};

}  // namespace tusker::volume
