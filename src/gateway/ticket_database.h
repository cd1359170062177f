#pragma once

#include <map>

#include "gateway/database.h"
#include "gateway/ticket_source.h"

namespace tusker::gateway {

// A database of an application gateway. With neither routes nor an agent to ask, it learns where the compute
// is, and that the password still holds, by logging in (see pgwire/link_ticket.h). New sessions take one
// link. Those of an earlier URL, with another user or database, stay on theirs.
class TicketDatabase final : public Database {
 public:
  using Database::Database;

  void SetLogin(DatabaseLogin login);

 private:
  struct TicketLink {
    std::weak_ptr<Link> link;
    pgwire::LinkTicket ticket;

    std::shared_ptr<Link> GetIfOpen() const;
  };

  Link* FindLink(const WaitingClient& waiting) override;
  absl::Status OpenLink() override;
  // Gets a link for a session that was handed over or has lost its compute, or ends the session if it can
  // never have one.
  absl::Status ResumeSession(const WaitingClient& waiting);
  // Without a token, only a login with the URL's password gives a link with the ids of `block`.
  absl::Status LogInAfterCrash(IdBlock block);
  // Logs in with the URL's password. `preferred_first_id` is as in pgwire::LinkRequest.
  absl::Status LogIn(pgwire::SessionId preferred_first_id);
  absl::StatusOr<TicketLink> Connect(const pgwire::LinkTicket& ticket);
  void WatchLink(const std::weak_ptr<Link>& watched_link);

  DatabaseLogin login_;
  // The last URL that has led to each database, by its id in its cluster.
  std::map<control::DatabaseId, std::string> urls_;
  TicketLink current_;                    // Of the last login.
  std::vector<TicketLink> ticket_links_;  // Oldest first.
  int64_t renewal_due_ns_ = 0;
  int64_t next_login_ns_ = 0;
};

}  // namespace tusker::gateway
