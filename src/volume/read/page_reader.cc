#include "volume/read/page_reader.h"

#include <fmt/core.h>

#include <algorithm>
#include <mutex>

#include "common/checksum.h"
#include "common/fault_injection.h"
#include "storage_protocol/messages.h"

namespace tusker::volume {
namespace {

// A node outside the local zone is avoided if its round trip is this much longer than a local node's.
constexpr int64_t kFarZoneNs = 300 * kMicrosecond;
constexpr int kLatencySmoothing = 32;
constexpr int kHedgeLatencyFactor = 4;
constexpr int kMaxBackoffShift = 7;
constexpr int kReadsPerHedge = 20;
constexpr int kMaxHedgeBurst = 64;
// The queue depth at which a disk reaches its rate, and that rate.
constexpr int kReadsInServicePerNode = 32;
// In overload every window is full. If each read went to the first node with room, all nodes would have to
// fold all partitions. So a node may borrow from the windows of the others.
constexpr int kMaxWindowsPerNode = 2;
constexpr int64_t kReadsPerSecondPerNode = 50'000;

// In the zero-initialized segment, so it costs no memory.
char unwritten_page[page::kPageBytes];

absl::Status MakeClosedError() { return absl::UnavailableError("the volume is closed or fenced"); }

// Zero until it has been measured. The bound is for a first sample that spanned a stall.
int64_t GetRoundTripNs(const ReadLink& link) {
  const int64_t round_trip_ns = link.target->min_round_trip_ns.load(std::memory_order_relaxed);
  return round_trip_ns == INT64_MAX ? 0 : std::min(round_trip_ns, 10 * kMillisecond);
}

}  // namespace

void PageReader::Submit(Request request) {
  std::unique_lock lock(lock_);
  if (is_closed_) {
    lock.unlock();
    return request.callback(MakeClosedError());
  }
  submitted_requests_.push_back(std::move(request));
  const bool is_first = submitted_requests_.size() == 1;
  lock.unlock();
  if (is_first) loop_.Post(lifetime_.Guard([this] { TakeSubmittedRequests(); }));
}

void PageReader::TakeSubmittedRequests() {
  std::vector<Request> requests;
  {
    const std::lock_guard lock(lock_);
    requests.swap(submitted_requests_);
  }
  const int64_t now_ns = GetNowNs();
  for (Request& request : requests) {
    request.request_time_ns = now_ns;
    queued_requests_.push_back(std::move(request));
  }
  StartQueuedReads();
}

void PageReader::StartQueuedReads() {
  int window = 0;
  for (size_t index = 0; index < links_.size() && !queued_requests_.empty(); ++index) {
    if (links_[index]->target->is_trusted) window += GetWindow(*links_[index]);
  }
  // Without any node, reads still have to become active in order to time out.
  if (window == 0) window = options_.max_reads_per_node;
  while (!queued_requests_.empty() && std::ssize(active_reads_) < window) {
    auto read = std::make_shared<Read>();
    static_cast<Request&>(*read) = std::move(queued_requests_.front());
    queued_requests_.pop_front();
    read->start_time_ns = GetNowNs();
    read->position = active_reads_.insert(active_reads_.end(), read);
    StartAttempt(read);
  }
  UpdateTimer();
}

int64_t PageReader::GetHedgeDelayNs() const {
  return std::max(options_.min_hedge_delay_ns, kHedgeLatencyFactor * mean_latency_ns_);
}

// Reads that are on the wire keep no disk busy, so the window grows with the round trip. The factor allows
// for a loaded network's round trips, which are longer than the minimum.
int PageReader::GetWindow(const ReadLink& link) const {
  const int64_t wire_count = 2 * GetRoundTripNs(link) * kReadsPerSecondPerNode / kSecond;
  return static_cast<int>(
      std::min<int64_t>(kReadsInServicePerNode + wire_count, options_.max_reads_per_node));
}

bool PageReader::IsResponsive(const ReadLink& link, int64_t now_ns) const {
  return link.read_in_flight_count == 0 ||
         now_ns - link.read_progress_time_ns < GetHedgeDelayNs() + GetRoundTripNs(link);
}

// When every node is slow, hedging every late read would double their load. So a read whose node still
// answers others is hedged only within a budget.
bool PageReader::TakeHedgeAllowance(const Read& read, int64_t now_ns) {
  if (!IsResponsive(*read.last_link, now_ns) || now_ns - last_success_ns_ >= GetHedgeDelayNs()) return true;
  if (hedge_credit_ < kReadsPerHedge) return false;
  hedge_credit_ -= kReadsPerHedge;
  return true;
}

// Rendezvous hashing gives each node its own partitions to cache and fold, and spreads the share of a node
// that is missing evenly. Reads overflow to other zones once the near nodes' windows are full.
std::shared_ptr<ReadLink> PageReader::ChooseLink(const Read& read, int64_t now_ns) const {
  const auto is_local = [&](const ReadTarget& target) { return target.member.zone == options_.local_zone; };
  int64_t local_round_trip_ns = INT64_MAX;
  for (const auto& link : links_) {
    if (is_local(*link->target))
      local_round_trip_ns = std::min(local_round_trip_ns, link->target->min_round_trip_ns.load());
  }
  const auto can_serve = [&](ReadLink& link) {
    const ReadTarget& target = *link.target;
    return target.HasPage(read.page_id) && target.is_trusted && target.received_lsn >= read.min_lsn &&
           link.GetReadChannel() != nullptr && std::ranges::count(read.tried_links, &link) == 0;
  };
  const auto is_near = [&](const ReadTarget& target) {
    return is_local(target) || target.min_round_trip_ns - kFarZoneNs < local_round_trip_ns;
  };
  int near_room = 0;
  for (const auto& link : links_) {
    if (can_serve(*link) && is_near(*link->target))
      near_room += GetWindow(*link) - link->read_in_flight_count;
  }
  const std::shared_ptr<ReadLink>* best_link = nullptr;
  std::tuple<bool, bool, bool, uint64_t> best_rank;
  for (const auto& link : links_) {
    if (!can_serve(*link)) continue;
    const ReadTarget& target = *link->target;
    const bool has_room = (near_room > 0 || !is_near(target)) &&
                          link->read_in_flight_count <
                              std::min(kMaxWindowsPerNode * GetWindow(*link), options_.max_reads_per_node);
    const std::tuple rank(IsResponsive(*link, now_ns), has_room, is_near(target),
                          target.GetRoutingRank(read.page_id));
    if (best_link == nullptr || rank > best_rank) {
      best_link = &link;
      best_rank = rank;
    }
  }
  return best_link != nullptr ? *best_link : nullptr;
}

void PageReader::StartAttempt(const std::shared_ptr<Read>& read) {
  const int64_t now_ns = GetNowNs();
  read->next_attempt_ns = now_ns + (GetHedgeDelayNs() << std::min(read->attempt_count++, kMaxBackoffShift));
  const std::shared_ptr<ReadLink> link = ChooseLink(*read, now_ns);
  if (link == nullptr) {
    if (read->in_flight_count > 0) return;
    read->tried_links.clear();
    if (fallback_ != nullptr) FallBack(*read);
    return;
  }
  read->next_attempt_ns += GetRoundTripNs(*link);
  read->tried_links.push_back(link.get());
  read->last_link = link;
  ++read->in_flight_count;
  if (link->read_in_flight_count++ == 0) link->read_progress_time_ns = now_ns;
  const storage::GetPageRequest request{options_.volume_id, epoch_, read->page_id, read->min_lsn};
  link->GetReadChannel()->StartCall(
      storage::GetPageRequest::kType, Encode(request), options_.node_timeout_ns,
      lifetime_.Guard([this, read, link, now_ns](absl::StatusOr<std::string_view> reply) {
        FinishAttempt(read, *link, now_ns, std::move(reply));
      }));
}

void PageReader::FinishAttempt(const std::shared_ptr<Read>& read, ReadLink& link, int64_t send_time_ns,
                               absl::StatusOr<std::string_view> reply) {
  const int64_t now_ns = GetNowNs();
  --read->in_flight_count;
  --link.read_in_flight_count;
  link.read_progress_time_ns = now_ns;
  if (absl::IsDeadlineExceeded(reply.status())) link.Disconnect();
  if (read->callback == nullptr) return CountRarePath("late_page_reply_discarded");

  const bool is_valid =
      reply.ok() && (reply->empty() || (reply->size() == page::kPageBytes &&
                                        page::VerifyPageChecksum(reply->data(), lineage_id_, read->page_id)));
  if (!is_valid || (!reply->empty() && read->commit_point != nullptr &&
                    page::GetPageLsn(reply->data()) > *read->commit_point)) {
    CountRarePath("page_read_retried");
    if (read->in_flight_count == 0) StartAttempt(read);
    return;
  }
  mean_latency_ns_ +=
      (std::min(now_ns - send_time_ns, GetHedgeDelayNs()) - mean_latency_ns_) / kLatencySmoothing;
  last_success_ns_ = now_ns;
  hedge_credit_ = std::min(hedge_credit_ + 1, kMaxHedgeBurst * kReadsPerHedge);
  Finish(*read, reply->empty() ? std::string_view(unwritten_page, page::kPageBytes) : *reply);
  StartQueuedReads();
}

void PageReader::Finish(Read& read, absl::StatusOr<std::string_view> result) {
  Volume::ReadCallback callback = std::exchange(read.callback, nullptr);
  active_reads_.erase(read.position);
  callback(std::move(result));
}

void PageReader::FallBack(Read& read) {
  CountRarePath("page_read_fell_back");
  active_reads_.erase(read.position);
  fallback_->Submit({read.page_id, read.min_lsn, std::exchange(read.callback, nullptr), read.commit_point});
}

void PageReader::UpdateTimer() {
  if (active_reads_.empty()) {
    loop_.CancelTimer(std::exchange(timer_, {}));
  } else if (timer_.sequence == 0) {
    timer_ = loop_.RunAfter(GetHedgeDelayNs() / 2, lifetime_.Guard([this] { OnTimer(); }));
  }
}

void PageReader::OnTimer() {
  const int64_t now_ns = GetNowNs();
  // An overdue timer shows that this process was paused, and the timeouts start again.
  if (now_ns - std::exchange(timer_, {}).deadline_ns >= options_.stall_threshold_ns) resume_time_ns_ = now_ns;
  const int64_t timeout_ns = options_.commit_timeout_ns;
  for (auto position = active_reads_.begin(); position != active_reads_.end();) {
    const std::shared_ptr<Read> read = *position++;
    // Time in the queue counts only while no read succeeds.
    const int64_t wait_start_ns =
        std::min(read->start_time_ns, std::max(read->request_time_ns, last_success_ns_));
    if (now_ns - std::max(wait_start_ns, resume_time_ns_) >= timeout_ns) {
      Finish(*read, absl::UnavailableError(fmt::format("no storage node has served page {}", read->page_id)));
    } else if (fallback_ != nullptr &&
               now_ns - std::max(read->request_time_ns, last_success_ns_) >= options_.stall_threshold_ns) {
      FallBack(*read);
    } else if (now_ns >= read->next_attempt_ns &&
               (read->in_flight_count == 0 || TakeHedgeAllowance(*read, now_ns))) {
      if (read->in_flight_count > 0) CountRarePath("page_read_hedged");
      StartAttempt(read);
    }
  }
  StartQueuedReads();
}

void PageReader::SetLinks(ReadLinks links) {
  links_ = std::move(links);
  if (lifetime_.HasEnded()) return;
  for (auto position = active_reads_.begin(); position != active_reads_.end();) {
    const std::shared_ptr<Read> read = *position++;
    if (read->in_flight_count == 0) StartAttempt(read);
  }
  StartQueuedReads();
}

void PageReader::Close() {
  if (lifetime_.HasEnded()) return;
  lifetime_.End();
  loop_.CancelTimer(timer_);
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
