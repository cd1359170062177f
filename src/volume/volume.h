// The durable state of one database, as its writer sees it: a log to append to, and pages to read.
#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/status/statusor.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "common/error.h"
#include "page/redo.h"

namespace tusker::volume {

using page::kMaxRedoBytes;

class BulkPacer;
class SlowCommitLog;

enum class QuorumState : uint8_t {
  kAvailable,
  kStalled,  // The write quorum is unreachable, for less than commit_timeout so far.
  kLost,     // Unreachable for longer. Writes are refused until it returns.
  kFenced,   // Another writer has opened the volume. Final.
};

Error MakeQuorumLostError();
// Throws 58000 for kLost and 57P02 for kFenced.
void ThrowIfUnwritable(QuorumState state);

// Callbacks run on any thread, must not park, and must not add or remove a listener.
class VolumeListener {
 public:
  // Calls are serialized, and `commit_point` never decreases.
  virtual void OnCommitPoint(page::Lsn /*commit_point*/) {}
  // On kFenced the process must stop answering clients and exit.
  virtual void OnQuorumState(QuorumState /*state*/) {}
  // Follows RequestReadLease, once HasReadLease() has become true.
  virtual void OnReadLease() {}

 protected:
  ~VolumeListener() = default;
};

// Thread-safe. Deadlines are on the clock of io::GetMonotonicNs; io::kNoDeadline waits without a limit.
class Volume {
 public:
  // Receives page::kPageBytes bytes that are valid only during the call. Runs exactly once, on any thread,
  // possibly inside ReadPage, and must not park.
  using ReadCallback = absl::AnyInvocable<void(absl::StatusOr<std::string_view>)>;
  struct PageRead {
    page::PageId page_id = 0;
    page::Lsn min_lsn = 0;
    ReadCallback callback;
  };

  virtual ~Volume() = default;

  // Backpressure: parks while the log buffer is full. Call it before each mini-transaction, holding no latch;
  // it costs a few loads when there is room. Throws 58000 in state kLost, and 57P02 in state kFenced.
  virtual void WaitForLogSpace() = 0;
  // True if WaitForLogSpace would return at once.
  virtual bool HasLogSpace() const = 0;

  // Appends the redo of one mini-transaction (1 to kMaxRedoBytes bytes), and returns its end LSN. Never parks
  // or fails: mini-transactions that were admitted together may overfill the buffer. Without RequestFlush,
  // the redo is sent within a few milliseconds.
  virtual page::Lsn Append(std::string_view redo) = 0;
  // While this is false, redo must not contain page::OperationCode::kImage.
  bool AllowsImages() const { return allows_images_.load(std::memory_order_relaxed); }
  // Like Append, for redo with images. Appends nothing if AllowsImages() has become false.
  virtual std::optional<page::Lsn> TryAppendWithImages(std::string_view redo) {
    return AllowsImages() ? std::optional(Append(redo)) : std::nullopt;
  }
  // Starts sending the log through `lsn` now. Never parks. One load if that is already under way.
  virtual void RequestFlush(page::Lsn lsn) = 0;

  // The end of the log when this writer opened it. No page that it has not changed has a higher LSN.
  page::Lsn GetOpeningLsn() const { return opening_lsn_; }
  page::Lsn GetAppendedLsn() const { return appended_lsn_.load(std::memory_order_acquire); }
  page::Lsn GetCommitPoint() const { return commit_point_.load(std::memory_order_acquire); }
  QuorumState GetQuorumState() const { return quorum_state_.load(std::memory_order_acquire); }

  // Requests a flush and parks until the commit point reaches `lsn`. Returns false at the deadline, or in
  // state kFenced.
  virtual bool WaitForCommitPoint(page::Lsn lsn, int64_t deadline_ns) = 0;

  // True if no other writer can have answered a client yet. Check it after a snapshot is taken and before
  // the result leaves the process. Reads the clock, and renews in the background a lease that is about to
  // end.
  virtual bool HasReadLease() = 0;
  // Starts a renewal that ends in OnReadLease, and retries until it succeeds. Never parks.
  virtual void RequestReadLease() = 0;
  // Renews if necessary. Returns false at the deadline, or in state kFenced.
  virtual bool WaitForReadLease(int64_t deadline_ns) = 0;

  // Fetches the page with all of its redo through at least `min_lsn`, which must not exceed the commit point.
  // A page that was never written is all zeros. Never parks. Reads beyond the limit in flight are queued.
  // Retries on other nodes, and fails with kUnavailable only after commit_timeout or in state kFenced.
  virtual void ReadPage(page::PageId page_id, page::Lsn min_lsn, ReadCallback callback) = 0;
  // Like ReadPage for each, at a lower priority and a lower cost for each page.
  virtual void ReadPagesInBulk(std::vector<PageRead> reads);
  // With this many pages in flight, bulk reads reach their best rate and cause little queueing. The callers
  // keep to it together.
  virtual int64_t GetBulkWindowPageCount() const;

  // Bounds the log that is not yet durable, and so the memory of the log buffer. Takes effect as it drains.
  virtual void SetLogBufferLimit(int64_t limit_bytes) = 0;
  // With more `cores`, the log is sent in more and smaller batches, which shortens commits.
  virtual void SetCpuLimit(double /*cores*/) {}

  // Both are null unless the volume commits to storage nodes.
  virtual BulkPacer* GetBulkPacer() { return nullptr; }
  virtual const SlowCommitLog* GetSlowCommitLog() const { return nullptr; }

  // RemoveListener waits for calls in progress.
  virtual void AddListener(VolumeListener* listener) = 0;
  virtual void RemoveListener(VolumeListener* listener) = 0;

 protected:
  page::Lsn opening_lsn_ = 0;
  std::atomic<bool> allows_images_{false};
  std::atomic<QuorumState> quorum_state_{QuorumState::kAvailable};
  alignas(64) std::atomic<page::Lsn> appended_lsn_{0};
  alignas(64) std::atomic<page::Lsn> commit_point_{0};
};

}  // namespace tusker::volume
