#include "gateway/ticket_database.h"

#include "common/error.h"
#include "common/status.h"
#include "gateway/gateway.h"
#include "io/fiber.h"

namespace tusker::gateway {
namespace {

// The rest of the ticket's lifetime is slack for sessions that wait to open in a busy compute.
constexpr int64_t kRenewalIntervalNs = pgwire::kTicketLifetimeNs / 6;
// Even unused tickets then expire before one gateway has taken all of them.
constexpr int64_t kMinLoginIntervalNs = 100 * kMillisecond;
constexpr int64_t kPingIntervalNs = 1 * kSecond;
constexpr int64_t kLinkTimeoutNs = 2 * kSecond;

}  // namespace

bool TicketDatabase::MayOpenSessions() const { return io::GetMonotonicNs() < renewal_due_ns_; }

absl::Status TicketDatabase::OpenLink() {
  io::SleepFor(std::max<int64_t>(0, next_login_ns_ - io::GetMonotonicNs()));
  const int64_t start_ns = io::GetMonotonicNs();
  next_login_ns_ = start_ns + kMinLoginIntervalNs;
  const pgwire::LinkRequest request{FindLeastLoadedLink() != nullptr ? ticket_.id : "",
                                    ticket_.first_session_id};
  TUSKER_ASSIGN_OR_RETURN(ticket_, FetchTicket(url_, request));
  renewal_due_ns_ = start_ns + kRenewalIntervalNs;
  if (ticket_.id == request.renewed_ticket_id) return absl::OkStatus();
  // Another compute serves the database now. In a move, the old link would have been paused before.
  if (Link* old_link = FindLeastLoadedLink()) old_link->Close(MakeComputeLostError());
  const std::shared_ptr<Link> link = Link::Connect(gateway_.GetEnvironment(), ticket_, GetRoute().database_id,
                                                   io::GetMonotonicNs() + kLinkTimeoutNs);
  if (link == nullptr || !AddLink(link))
    return absl::UnavailableError("its compute does not answer at " + ticket_.compute_address);
  gateway_.GetLoop().SpawnFiber(
      [this, self = shared_from_this(), watched = std::weak_ptr(link)] { WatchLink(watched); });
  return absl::OkStatus();
}

// No route update announces a failover, and TCP would take 30 s to notice that the compute's host is gone.
void TicketDatabase::WatchLink(const std::weak_ptr<Link>& watched_link) {
  while (true) {
    io::SleepFor(kPingIntervalNs);
    const std::shared_ptr<Link> link = watched_link.lock();
    if (link == nullptr || !link->IsOpen()) return;
    if (link->GetClientCount() > 0 && !link->PingCompute()) StartConnecting();
  }
}

}  // namespace tusker::gateway
