// Fetches pages from single storage nodes, with retries and hedging.
#pragma once

#include <deque>
#include <list>
#include <memory>
#include <vector>

#include "volume/replicator.h"

namespace tusker::volume {

class PageReader {
 public:
  PageReader(const Replicator& replicator, uint64_t lineage_id)
      : links_(replicator.GetLinks()), stream_(replicator.GetStream()), lineage_id_(lineage_id) {}

  // Thread-safe. See Volume::ReadPage.
  void ReadPage(page::PageId page_id, Lsn min_lsn, Volume::ReadCallback callback);

  // The rest is for the volume's loop. Retries the reads that no node could take.
  void RetryBlockedReads();
  // Fails every read, present and future.
  void Close();

 private:
  struct Request {
    page::PageId page_id = 0;
    Lsn min_lsn = 0;
    Volume::ReadCallback callback;  // Null once it has run.
    int64_t request_time_ns = 0;
  };
  struct Read : Request {
    int64_t start_time_ns = 0;
    int64_t next_attempt_ns = 0;
    int attempt_count = 0;
    int in_flight_count = 0;
    absl::InlinedVector<const NodeLink*, storage::kMemberCount> tried_links;
    std::list<std::shared_ptr<Read>>::iterator position;  // In active_reads_.
  };

  void TakeSubmittedRequests();
  void StartQueuedReads();
  int64_t GetHedgeDelayNs() const;
  std::shared_ptr<NodeLink> ChooseLink(const Read& read, int64_t now_ns) const;
  void StartAttempt(const std::shared_ptr<Read>& read);
  void FinishAttempt(const std::shared_ptr<Read>& read, NodeLink& link, int64_t send_time_ns,
                     absl::StatusOr<std::string_view> reply);
  void Finish(Read& read, absl::StatusOr<std::string_view> result);
  void UpdateTimer();
  void OnTimer();

  const NodeLinks& links_;
  const LogStream& stream_;
  const uint64_t lineage_id_;

  SpinLock lock_;
  std::vector<Request> submitted_requests_;  // Guarded by lock_.
  bool is_closed_ = false;                   // Guarded by lock_.

  std::deque<Request> queued_requests_;
  std::list<std::shared_ptr<Read>> active_reads_;
  int64_t mean_latency_ns_ = 0;
  int64_t last_success_ns_ = 0;
  int64_t resume_time_ns_ = 0;
  io::TimerId timer_;
  Lifetime lifetime_;
};

}  // namespace tusker::volume
