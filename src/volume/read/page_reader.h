// Fetches pages from single storage nodes, with retries and hedging.
#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>
#include <list>
#include <memory>
#include <vector>

#include "common/spin_lock.h"
#include "volume/lifetime.h"
#include "volume/options.h"
#include "volume/read/read_link.h"
#include "volume/volume.h"

namespace tusker::volume {

// The requests of one iteration of the loop leave in one write for each node.
class PageReader {
 public:
  struct Request {
    page::PageId page_id = 0;
    page::Lsn min_lsn = 0;
    Volume::ReadCallback callback;  // Null once it has run.
    // Optional. A slice may have redo of this writer that only its successor has committed; that page is
    // refused.
    const std::atomic<page::Lsn>* commit_point = nullptr;
    int64_t request_time_ns = 0;
  };

  // A read goes to `fallback` if no link can serve it or all links are silent. If that is null, it waits.
  PageReader(const io::Environment& environment, const QuorumVolumeOptions& options,
             const storage::Epoch& epoch, uint64_t lineage_id, PageReader* fallback)
      : loop_(environment.loop),
        options_(options),
        epoch_(epoch),
        lineage_id_(lineage_id),
        fallback_(fallback) {}

  // Thread-safe. See Volume::ReadPage.
  void Submit(Request request);

  // The rest is for the reader's loop. Also retries the reads that no node could take.
  void SetLinks(ReadLinks links);
  // Fails every read, present and future.
  void Close();

 private:
  struct Read : Request {
    int64_t start_time_ns = 0;
    int64_t next_attempt_ns = 0;
    int attempt_count = 0;
    int in_flight_count = 0;
    std::shared_ptr<ReadLink> last_link;
    absl::InlinedVector<const ReadLink*, storage::kMemberCount> tried_links;
    std::list<std::shared_ptr<Read>>::iterator position;  // In active_reads_.
  };

  int64_t GetNowNs() const { return loop_.GetClock().GetMonotonicNs(); }
  void TakeSubmittedRequests();
  void StartQueuedReads();
  int64_t GetHedgeDelayNs() const;
  int GetWindow(const ReadLink& link) const;
  bool IsResponsive(const ReadLink& link, int64_t now_ns) const;
  bool TakeHedgeAllowance(const Read& read, int64_t now_ns);
  std::shared_ptr<ReadLink> ChooseLink(const Read& read, int64_t now_ns) const;
  void StartAttempt(const std::shared_ptr<Read>& read);
  void FinishAttempt(const std::shared_ptr<Read>& read, ReadLink& link, int64_t send_time_ns,
                     absl::StatusOr<std::string_view> reply);
  void Finish(Read& read, absl::StatusOr<std::string_view> result);
  void FallBack(Read& read);
  void UpdateTimer();
  void OnTimer();

  io::EventLoop& loop_;
  const QuorumVolumeOptions& options_;
  const storage::Epoch epoch_;
  const uint64_t lineage_id_;
  PageReader* const fallback_;
  ReadLinks links_;

  SpinLock lock_;
  std::vector<Request> submitted_requests_;  // Guarded by lock_.
  bool is_closed_ = false;                   // Guarded by lock_.

  std::deque<Request> queued_requests_;
  std::list<std::shared_ptr<Read>> active_reads_;
  int64_t mean_latency_ns_ = 0;
  int hedge_credit_ = 0;  // In successful reads.
  int64_t last_success_ns_ = 0;
  int64_t resume_time_ns_ = 0;
  io::TimerId timer_;
  Lifetime lifetime_;
};

}  // namespace tusker::volume
