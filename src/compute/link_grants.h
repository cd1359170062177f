// The compute's side of the links of application gateways (see pgwire/link_ticket.h). Such a gateway runs on
// a tenant's machine, so it is trusted no more than a client.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <vector>

#include "io/network.h"
#include "pgwire/link_ticket.h"

namespace tusker::compute {

// What a ticket permits. Its link holds a reference.
struct LinkGrant {
  pgwire::LinkTicket ticket;
  std::string user_name;
  std::string state_key;  // See sql::StateHolder. The gateway never gets it.

  // Guarded by the mutex of LinkGrants.
  bool has_login = false;     // Until a login with the user's password, the link only resumes sessions.
  uint32_t role_oid = 0;      // As in OpenSession. Another role may take the name.
  std::string role_verifier;  // As in OpenSession, at the last login.
  std::string owner_name;     // As in OpenSession. The link itself may not set it.
  uint64_t login_version = 0;
  bool is_redeemed = false;
  int64_t expiry_ns = 0;  // After this, the link opens no further session.
};

// Keeps the session ids of an application gateway for it while some of its sessions are detached.
struct ReservedIdBlock {
  std::string user_name;
};

// Thread-safe. A null `grant` stands for a link that has the cluster key.
class LinkGrants {
 public:
  // Starts to close a link of the user, and returns its grant. Returns null if there is none left.
  using LinkCloser = std::function<std::shared_ptr<LinkGrant>(const std::string& user_name)>;

  LinkGrants(uint64_t database_id, const std::string& cluster_key, LinkCloser close_link);

  // See control::Assignment::login_version. The owner's logins under a lower one are refused.
  void SetAssignedLoginVersion(uint64_t version);
  void RaiseLoginVersion(uint64_t version);

  void SetComputeAddress(std::string address);
  // Null if the ticket is unknown, or already has had its link.
  std::shared_ptr<LinkGrant> RedeemTicket(std::string_view ticket_id);

  // For the block of `id`. While the result lives, only a gateway of `user_name` that asks for that block
  // gets it.
  std::shared_ptr<const ReservedIdBlock> ReserveIdBlock(pgwire::SessionId id, const std::string& user_name);

  // False if the link has no right to send `record`.
  bool IsRecordPermitted(const LinkGrant& grant, const pgwire::LinkRecord& record) const;
  // Call it before a new session opens. Throws if the link may not open it. If the session asks for a ticket,
  // removes that request, and appends the ticket to `output`. May park.
  void AdmitSession(const LinkGrant* grant, pgwire::TrustedOpenSession& session, std::string& output);
  // Appends a ticket for the block of `id`, a detached session of `user_name`. May park and throw.
  void IssueResumptionTicket(pgwire::SessionId id, const std::string& user_name, std::string& output);
  std::string SignHandover(pgwire::SessionId id, const pgwire::OpenSession& session) const;

 private:
  pgwire::LinkTicket IssueTicket(const pgwire::LinkRequest& request, const pgwire::OpenSession& session);
  void CheckLogin(const LinkGrant* grant, pgwire::TrustedOpenSession& session);
  // These two may release `lock` and park.
  LinkGrant& AddGrant(std::unique_lock<std::mutex>& lock, pgwire::SessionId preferred_id,
                      const std::string& user_name);
  void EvictGrant(std::unique_lock<std::mutex>& lock, const std::string& user_name);
  std::shared_ptr<LinkGrant> FindGrantLocked(std::string_view ticket_id);
  pgwire::SessionId ChooseIdBlockLocked(pgwire::SessionId preferred_id, const std::string& user_name);

  const uint64_t database_id_;
  const std::string& cluster_key_;
  const LinkCloser close_link_;
  std::mutex mutex_;  // Guards the rest.
  uint64_t assigned_login_version_ = 0;
  uint64_t login_version_ = 0;
  std::string compute_address_;
  std::vector<std::shared_ptr<LinkGrant>> grants_;
  absl::flat_hash_map<pgwire::SessionId, std::weak_ptr<const ReservedIdBlock>>
      reserved_blocks_;  // By first id.
};

// Tells the two kinds of link apart by their first byte. Belongs to one loop.
class PreambleReader {
 public:
  using LinkHandler = std::function<void(std::unique_ptr<io::Stream>, std::shared_ptr<LinkGrant>)>;

  PreambleReader(io::EventLoop& loop, LinkGrants& grants, LinkHandler on_link);
  ~PreambleReader();

  void AddStream(std::unique_ptr<io::Stream> stream);

 private:
  class PendingStream;

  io::EventLoop& loop_;
  LinkGrants& grants_;
  const LinkHandler on_link_;
  std::list<PendingStream> streams_;
};

}  // namespace tusker::compute
