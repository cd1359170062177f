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
    // Throws 53300 if the database has used its share, of which the last slots are reserved for its owner.
    void AssignToDatabase(control::DatabaseId database_id, bool is_owner,
                          std::string_view application_name = "");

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

 private:
  struct SessionCounts {
    int64_t total_count = 0;
    int64_t owner_count = 0;
    pgwire::ReserveUsers reserve_users;
  };

  bool HasFreeSlot(const SessionCounts& counts, bool is_owner) const;

  const int64_t max_session_count_;
  int64_t free_count_;
  std::list<pgwire::SessionId> handshakes_;  // The oldest first.
  absl::flat_hash_map<control::DatabaseId, SessionCounts> session_counts_;
  absl::flat_hash_map<control::DatabaseId, TokenBucket> login_query_buckets_;
  absl::flat_hash_map<control::DatabaseId, std::weak_ptr<SharedVerifiers>> shared_verifiers_;
};

}  // namespace tusker::gateway
