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

std::shared_ptr<Link> TicketDatabase::TicketLink::GetIfOpen() const {
  std::shared_ptr<Link> locked = link.lock();
  return locked != nullptr && locked->IsOpen() ? locked : nullptr;
}

void TicketDatabase::SetLogin(DatabaseLogin login) {
  if (login.url != login_.url) renewal_due_ns_ = 0;
  login_ = std::move(login);
}

Link* TicketDatabase::FindLink(const WaitingClient& waiting) {
  if (!waiting.token_block)
    return io::GetMonotonicNs() < renewal_due_ns_ ? current_.GetIfOpen().get() : nullptr;
  for (const TicketLink& candidate : ticket_links_) {
    const std::shared_ptr<Link> link = candidate.GetIfOpen();
    if (link != nullptr && link->GetIdBlock() == *waiting.token_block) return link.get();
  }
  return nullptr;
}

absl::Status TicketDatabase::OpenLink() {
  io::SleepFor(std::max<int64_t>(0, next_login_ns_ - io::GetMonotonicNs()));
  next_login_ns_ = io::GetMonotonicNs() + kMinLoginIntervalNs;
  const auto has_token = [](const WaitingClient& waiting) { return waiting.token_block.has_value(); };
  if (const auto moved = std::ranges::find_if(GetWaitingClients(), has_token);
      moved != GetWaitingClients().end()) {
    // A copy, because the list changes during the call.
    absl::Status status = ResumeSession(WaitingClient(*moved));
    if (status.ok() || std::ranges::all_of(GetWaitingClients(), has_token)) return status;
  }
  return LogIn(current_.ticket.first_session_id);
}

absl::Status TicketDatabase::ResumeSession(const WaitingClient& waiting) {
  if (FindLink(waiting) != nullptr) return absl::OkStatus();
  const IdBlock block = waiting.token_block.value_or(IdBlock());
  if (waiting.handover.empty()) return LogInAfterCrash(block);
  const auto session = Decode<pgwire::OpenSession>(waiting.handover).value_or(pgwire::OpenSession());
  const pgwire::ResumptionClaim claim{block.database_id, block.first_session_id + waiting.id,
                                      session.session_image};
  // The current URL may name another cluster, and the earlier one may name hosts that are gone.
  const std::string url = urls_.try_emplace(block.database_id, login_.url).first->second;
  absl::StatusOr<pgwire::LinkTicket> ticket = FetchResumptionTicket(url, claim, session.handover_signature);
  if (const std::string current_url = login_.url; !ticket.ok() && current_url != url) {
    if (auto retried = FetchResumptionTicket(current_url, claim, session.handover_signature); retried.ok()) {
      urls_[block.database_id] = current_url;
      ticket = std::move(retried);
    }
  }
  if (ticket.ok()) return Connect(*ticket).status();
  if (!absl::IsPermissionDenied(ticket.status())) return ticket.status();
  // The session has ended, or a gateway or compute of an older release has answered.
  absl::Status status = LogIn(block.first_session_id);
  if (FindLink(waiting) == nullptr && (status.ok() || absl::IsPermissionDenied(status))) {
    RefuseWaitingClients([&](const WaitingClient& other) { return other.id == waiting.id; }, ticket.status());
    next_login_ns_ = 0;  // Thousands may have ended, and no ticket is left unused.
  }
  return status;
}

absl::Status TicketDatabase::LogInAfterCrash(IdBlock block) {
  absl::Status status = LogIn(block.first_session_id);
  if (FindLink({.token_block = block}) != nullptr || (!status.ok() && !absl::IsPermissionDenied(status)))
    return status;
  RefuseWaitingClients(
      [&](const WaitingClient& waiting) { return waiting.handover.empty() && waiting.token_block == block; },
      status.ok() ? absl::UnavailableError("its process id is not available") : status);
  return status;
}

absl::Status TicketDatabase::LogIn(pgwire::SessionId preferred_first_id) {
  const int64_t start_ns = io::GetMonotonicNs();
  const DatabaseLogin login = login_;
  // The compute renews a ticket only for its own user.
  TicketLink renewed;
  for (const TicketLink& candidate : ticket_links_) {
    const bool is_preferred = candidate.ticket.first_session_id == preferred_first_id;
    if (candidate.GetIfOpen() != nullptr && (is_preferred || renewed.link.expired())) renewed = candidate;
  }
  TUSKER_ASSIGN_OR_RETURN(const pgwire::LinkTicket ticket,
                          FetchTicket(login.url, {renewed.ticket.id, preferred_first_id}));
  urls_[ticket.database_id] = login.url;
  if (ticket.id != renewed.ticket.id) {
    TUSKER_ASSIGN_OR_RETURN(renewed, Connect(ticket));
  }
  current_ = renewed;
  if (const std::shared_ptr<Link> link = current_.link.lock()) link->SetUserName(login.user_name);
  renewal_due_ns_ = login.url == login_.url ? start_ns + kRenewalIntervalNs : 0;
  return absl::OkStatus();
}

absl::StatusOr<TicketDatabase::TicketLink> TicketDatabase::Connect(const pgwire::LinkTicket& ticket) {
  // Another compute serves the database now. In a move, the old one's links would have been paused before.
  for (const TicketLink& old : std::vector(ticket_links_)) {
    const std::shared_ptr<Link> link = old.GetIfOpen();
    if (link != nullptr && old.ticket.database_id == ticket.database_id &&
        old.ticket.compute_address != ticket.compute_address)
      link->Close(MakeComputeLostError());
  }
  std::erase_if(ticket_links_, [](const TicketLink& old) { return old.GetIfOpen() == nullptr; });
  const std::shared_ptr<Link> link = Link::Connect(gateway_.GetEnvironment(), ticket, GetRoute().database_id,
                                                   io::GetMonotonicNs() + kLinkTimeoutNs);
  if (link == nullptr || !AddLink(link))
    return absl::UnavailableError("its compute does not answer at " + ticket.compute_address);
  gateway_.GetLoop().SpawnFiber(
      [this, self = shared_from_this(), watched = std::weak_ptr(link)] { WatchLink(watched); });
  return ticket_links_.emplace_back(TicketLink{link, ticket});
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
