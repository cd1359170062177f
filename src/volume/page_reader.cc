#include "volume/page_reader.h"

#include <fmt/core.h>

#include <algorithm>
#include <mutex>

#include "common/checksum.h"
#include "common/fault_injection.h"

namespace tusker::volume {
namespace {

// A node outside the local zone is avoided if its round trip is this much longer than a local node's.
constexpr int64_t kFarZoneNs = 300 * kMicrosecond;
constexpr int kLatencySmoothing = 32;
constexpr int kHedgeLatencyFactor = 4;
constexpr int kMaxBackoffShift = 7;

// In the zero-initialized segment, so it costs no memory.
char unwritten_page[page::kPageBytes];

absl::Status MakeClosedError() { return absl::UnavailableError("the volume is closed or fenced"); }

}  // namespace

void PageReader::ReadPage(page::PageId page_id, Lsn min_lsn, Volume::ReadCallback callback) {
  std::unique_lock lock(lock_);
  if (is_closed_) {
    lock.unlock();
    return callback(MakeClosedError());
  }
  submitted_requests_.push_back({page_id, min_lsn, std::move(callback)});
  const bool is_first = submitted_requests_.size() == 1;
  lock.unlock();
  if (is_first) stream_.environment.loop.Post(lifetime_.Guard([this] { TakeSubmittedRequests(); }));
}

void PageReader::TakeSubmittedRequests() {
  std::vector<Request> requests;
  {
    const std::lock_guard lock(lock_);
    requests.swap(submitted_requests_);
  }
  const int64_t now_ns = stream_.GetNowNs();
  for (Request& request : requests) {
    request.request_time_ns = now_ns;
    queued_requests_.push_back(std::move(request));
  }
  StartQueuedReads();
}

void PageReader::StartQueuedReads() {
  while (!queued_requests_.empty() && std::ssize(active_reads_) < stream_.options.max_reads_in_flight) {
    auto read = std::make_shared<Read>();
    static_cast<Request&>(*read) = std::move(queued_requests_.front());
    queued_requests_.pop_front();
    read->start_time_ns = stream_.GetNowNs();
    read->position = active_reads_.insert(active_reads_.end(), read);
    StartAttempt(read);
  }
  UpdateTimer();
}

int64_t PageReader::GetHedgeDelayNs() const {
  return std::max(stream_.options.min_hedge_delay_ns, kHedgeLatencyFactor * mean_latency_ns_);
}

// Rendezvous hashing gives each node its own share of the pages to cache, and spreads the share of a node
// that is missing evenly.
std::shared_ptr<NodeLink> PageReader::ChooseLink(const Read& read, int64_t now_ns) const {
  const auto is_local = [&](const NodeLink& link) {
    return link.GetMember().zone == stream_.options.local_zone;
  };
  int64_t local_round_trip_ns = INT64_MAX;
  for (const auto& link : links_) {
    if (is_local(*link)) local_round_trip_ns = std::min(local_round_trip_ns, link->GetMinRoundTripNs());
  }
  const std::shared_ptr<NodeLink>* best_link = nullptr;
  std::tuple<bool, bool, uint64_t> best_rank;
  for (const auto& link : links_) {
    if (!link->IsTrusted() || link->GetSession().received_lsn < read.min_lsn) continue;
    if (std::find(read.tried_links.begin(), read.tried_links.end(), link.get()) != read.tried_links.end())
      continue;
    const NodeLink::ReadLoad& load = link->GetReadLoad();
    const bool is_responsive =
        load.in_flight_count == 0 || now_ns - load.progress_time_ns < GetHedgeDelayNs();
    const bool is_near = is_local(*link) || link->GetMinRoundTripNs() - kFarZoneNs < local_round_trip_ns;
    const std::tuple rank(is_responsive, is_near, HashInteger(read.page_id ^ link->GetRoutingSeed()));
    if (best_link == nullptr || rank > best_rank) {
      best_link = &link;
      best_rank = rank;
    }
  }
  return best_link != nullptr ? *best_link : nullptr;
}

void PageReader::StartAttempt(const std::shared_ptr<Read>& read) {
  const int64_t now_ns = stream_.GetNowNs();
  read->next_attempt_ns = now_ns + (GetHedgeDelayNs() << std::min(read->attempt_count++, kMaxBackoffShift));
  const std::shared_ptr<NodeLink> link = ChooseLink(*read, now_ns);
  if (link == nullptr) {
    if (read->in_flight_count == 0) read->tried_links.clear();
    return;
  }
  read->tried_links.push_back(link.get());
  ++read->in_flight_count;
  NodeLink::ReadLoad& load = link->GetReadLoad();
  if (load.in_flight_count++ == 0) load.progress_time_ns = now_ns;
  const storage::GetPageRequest request{stream_.options.volume_id, stream_.epoch, read->page_id,
                                        read->min_lsn};
  link->GetChannel().StartCall(
      storage::GetPageRequest::kType, Encode(request), stream_.options.node_timeout_ns,
      lifetime_.Guard([this, read, link, now_ns](absl::StatusOr<std::string_view> reply) {
        FinishAttempt(read, *link, now_ns, std::move(reply));
      }));
}

void PageReader::FinishAttempt(const std::shared_ptr<Read>& read, NodeLink& link, int64_t send_time_ns,
                               absl::StatusOr<std::string_view> reply) {
  const int64_t now_ns = stream_.GetNowNs();
  --read->in_flight_count;
  --link.GetReadLoad().in_flight_count;
  link.GetReadLoad().progress_time_ns = now_ns;
  if (absl::IsDeadlineExceeded(reply.status())) link.Disconnect();
  if (read->callback == nullptr) return CountRarePath("late_page_reply_discarded");

  const bool is_valid =
      reply.ok() && (reply->empty() || (reply->size() == page::kPageBytes &&
                                        page::VerifyPageChecksum(reply->data(), lineage_id_, read->page_id)));
  if (!is_valid) {
    CountRarePath("page_read_retried");
    if (read->in_flight_count == 0) StartAttempt(read);
    return;
  }
  mean_latency_ns_ +=
      (std::min(now_ns - send_time_ns, GetHedgeDelayNs()) - mean_latency_ns_) / kLatencySmoothing;
  last_success_ns_ = now_ns;
  Finish(*read, reply->empty() ? std::string_view(unwritten_page, page::kPageBytes) : *reply);
  StartQueuedReads();
}

void PageReader::Finish(Read& read, absl::StatusOr<std::string_view> result) {
  Volume::ReadCallback callback = std::exchange(read.callback, nullptr);
  active_reads_.erase(read.position);
  callback(std::move(result));
}

void PageReader::UpdateTimer() {
  io::EventLoop& loop = stream_.environment.loop;
  if (active_reads_.empty()) {
    loop.CancelTimer(std::exchange(timer_, {}));
  } else if (timer_.sequence == 0) {
    timer_ = loop.RunAfter(GetHedgeDelayNs() / 2, lifetime_.Guard([this] { OnTimer(); }));
  }
}

void PageReader::OnTimer() {
  const int64_t now_ns = stream_.GetNowNs();
  // An overdue timer shows that this process was paused, and the timeouts start again.
  if (now_ns - std::exchange(timer_, {}).deadline_ns >= stream_.options.stall_threshold_ns)
    resume_time_ns_ = now_ns;
  const int64_t timeout_ns = stream_.options.commit_timeout_ns;
  for (auto position = active_reads_.begin(); position != active_reads_.end();) {
    const std::shared_ptr<Read> read = *position++;
    // Time in the queue counts only while no read succeeds.
    const int64_t wait_start_ns =
        std::min(read->start_time_ns, std::max(read->request_time_ns, last_success_ns_));
    if (now_ns - std::max(wait_start_ns, resume_time_ns_) >= timeout_ns) {
      Finish(*read, absl::UnavailableError(fmt::format("no storage node has served page {}", read->page_id)));
    } else if (now_ns >= read->next_attempt_ns) {
      if (read->in_flight_count > 0) CountRarePath("page_read_hedged");
      StartAttempt(read);
    }
  }
  StartQueuedReads();
}

void PageReader::RetryBlockedReads() {
  for (const std::shared_ptr<Read>& read : active_reads_) {
    if (read->in_flight_count == 0) StartAttempt(read);
  }
}

void PageReader::Close() {
  if (lifetime_.HasEnded()) return;
  lifetime_.End();
  stream_.environment.loop.CancelTimer(timer_);
  std::vector<Request> requests;
  {
    const std::lock_guard lock(lock_);
    is_closed_ = true;
    requests.swap(submitted_requests_);
  }
  while (!active_reads_.empty()) Finish(*std::shared_ptr<Read>(active_reads_.front()), MakeClosedError());
  for (Request& request : std::exchange(queued_requests_, {})) request.callback(MakeClosedError());
  for (Request& request : requests) request.callback(MakeClosedError());
}

}  // namespace tusker::volume
