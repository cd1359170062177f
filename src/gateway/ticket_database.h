#pragma once

#include "gateway/database.h"
#include "gateway/ticket_source.h"

namespace tusker::gateway {

// A database of an application gateway. With neither routes nor an agent to ask, it learns where the compute
// is, and that the password still holds, by logging in (see pgwire/link_ticket.h). It has one open link.
class TicketDatabase final : public Database {
 public:
  using Database::Database;

  void SetUrl(std::string url) { url_ = std::move(url); }

 private:
  bool MayOpenSessions() const override;
  absl::Status OpenLink() override;
  void WatchLink(const std::weak_ptr<Link>& watched_link);

  std::string url_;
  pgwire::LinkTicket ticket_;
  int64_t renewal_due_ns_ = 0;
  int64_t next_login_ns_ = 0;
};

}  // namespace tusker::gateway
