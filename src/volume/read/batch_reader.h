// Fetches batches of compressed pages on one loop, over connections of its own.
#pragma once

#include <list>

#include "volume/lifetime.h"
#include "volume/read/bulk_window.h"
#include "volume/read/read_connections.h"
#include "volume/volume.h"

namespace tusker::volume {

// Whose pages a bulk read asks for.
struct ReaderIdentity {
  storage::Epoch epoch;
  uint64_t lineage_id = 0;
  const std::atomic<page::Lsn>* commit_point = nullptr;  // As in PageReader::Request.
};

// Takes over a read that batches have not delivered. Called on any thread.
using ReadFallback = std::function<void(Volume::PageRead)>;

// It has no timeout of its own: a page that two nodes have refused or delayed goes to `fallback`. Belongs to
// `environment.loop`, except where noted.
class BatchReader {
 public:
  BatchReader(const io::Environment& environment, const QuorumVolumeOptions& options, BulkWindow& window,
              const ReadFallback& fallback);

  // These four are thread-safe.
  io::EventLoop& GetLoop() const { return loop_; }
  bool IsConnected() const { return connections_.IsConnected(); }
  void SetTargets(ReadTargets targets);
  void Submit(const ReaderIdentity& identity, std::vector<Volume::PageRead> reads);

  // Passes every read, present and future, to `fallback`.
  void Close();

 private:
  struct Read : Volume::PageRead {  // Its callback is null once it has run or been passed on.
    int attempt_count = 0;
  };
  using Reads = std::vector<std::shared_ptr<Read>>;
  struct Batch {
    ReaderIdentity identity;
    std::shared_ptr<ReadLink> link;
    Reads reads;
    BulkWindow::Ticket ticket;
    io::TimerId hedge_timer;
    bool is_hedged = false;
  };
  using Batches = std::list<Batch>;

  int64_t GetNowNs() const { return loop_.GetClock().GetMonotonicNs(); }
  void TakeSubmissions();
  // `reads` ascend by page id. `failed_link` may be null.
  void SendReads(const ReaderIdentity& identity, const Reads& reads, const ReadLink* failed_link);
  std::shared_ptr<ReadLink> ChooseLink(const Read& read, const ReadLink* failed_link) const;
  void SendBatch(Batch batch);
  void HedgeBatch(Batch& batch);
  void FinishBatch(Batches::iterator position, const absl::StatusOr<std::string_view>& reply);
  // Returns the number of pages that the node has supplied.
  size_t DeliverPages(const Batch& batch, std::string_view payload);
  void FallBack(Read& read);

  io::EventLoop& loop_;
  const QuorumVolumeOptions& options_;
  BulkWindow& window_;
  const ReadFallback& fallback_;
  ReadConnections connections_;
  Batches batches_;  // Those in flight.

  SpinLock lock_;
  std::vector<std::pair<ReaderIdentity, std::vector<Volume::PageRead>>> submissions_;  // Guarded by `lock_`.
  bool is_closed_ = false;                                                             // Guarded by `lock_`.
  Lifetime lifetime_;
};

}  // namespace tusker::volume
