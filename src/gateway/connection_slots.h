// Divides a gateway's connections, so that no database, role or unauthenticated client can take them all.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <memory>
#include <optional>

#include "common/token_bucket.h"
#include "control/assignment.h"
#include "gateway/shared_verifiers.h"
#include "pgwire/link.h"
#include "pgwire/owner_reserve.h"

namespace tusker::gateway {

class ConnectionSlots {
 public:
  // One connection. It starts as a handshake, which does not count toward the limit.
  class Slot {
   public:
    Slot(ConnectionSlots& slots, pgwire::SessionId id)
        : slots_(slots), handshake_(slots.handshakes_.insert(slots.handshakes_.end(), id)) {}
    Slot(const Slot&) = delete;
    Slot& operator=(const Slot&) = delete;
    ~Slot();

    // Before the compute is asked for a role's verifier, which any client can cause without a password.
    // Returns null if the login may have a query of its own: not too many recent ones of the database have
    // failed.
    std::shared_ptr<SharedVerifiers> ChargeLoginQuery(control::DatabaseId database_id, int64_t now_ns);
    // For a login that ChargeLoginQuery has made wait. If it returns true, the caller sends the shared
    // query, but may vanish before the reply.
    bool TryBeginSharedQuery(control::DatabaseId database_id, int64_t now_ns);
    // Throws 53300 if the database has used its share, of which the last slots are reserved for its owner.
    // `database_count` is the number of databases that the gateway serves.
    void AssignToDatabase(control::DatabaseId database_id, bool is_owner,
                          std::string_view application_name = "", int64_t database_count = 0);

   private:
    ConnectionSlots& slots_;
    const std::list<pgwire::SessionId>::iterator handshake_;  // Valid until there is a database.
    std::optional<control::DatabaseId> database_id_;
    std::optional<pgwire::ReserveUsers::Name> reserve_name_;
    bool has_login_query_ = false;
    bool is_owner_ = false;
  };

  explicit ConnectionSlots(size_t max_session_count)
      : max_session_count_(static_cast<int64_t>(max_session_count)), free_count_(max_session_count_) {}

  // The oldest handshake, if it has to end to make room for a new connection.
  std::optional<pgwire::SessionId> FindHandshakeToEvict() const;
  // From the reply to a shared query. The more roles, the less frequent those are.
  void SetRoleCount(control::DatabaseId database_id, int64_t role_count);

 private:
  struct LoginQueries {
    TokenBucket bucket;
    std::weak_ptr<SharedVerifiers> shared_verifiers;
    int64_t role_count = 0;
    int64_t next_shared_query_ns = 0;
  };
  struct SessionCounts {
    int64_t total_count = 0;
    int64_t owner_count = 0;
    pgwire::ReserveUsers reserve_users;
  };

  // The slots that are kept for the first session of each owner that has none. At least one.
  int64_t CountFirstSessionSlots(int64_t database_count) const;
  bool HasFreeSlot(const SessionCounts& counts, bool is_owner, int64_t kept_count) const;

  const int64_t max_session_count_;
  int64_t free_count_;
  int64_t connected_owner_count_ = 0;        // The databases whose owner has a session.
  std::list<pgwire::SessionId> handshakes_;  // The oldest first.
  absl::flat_hash_map<control::DatabaseId, SessionCounts> session_counts_;
  absl::flat_hash_map<control::DatabaseId, LoginQueries> login_queries_;
};

}  // namespace tusker::gateway
