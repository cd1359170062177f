#include "gateway/connection_slots.h"

#include "common/error.h"
#include "pgwire/owner_reserve.h"

namespace tusker::gateway {
namespace {

// Handshakes may use the free slots and this many more, so that a full gateway can say why it refuses.
constexpr size_t kExtraHandshakeCount = 256;
// A fixed share would be too small for an on-sale or too large for 3,000 databases. With this ratio, one
// database gets 8/9 of the slots, the next 8/9 of the rest, and so on.
constexpr size_t kMaxSessionsPerFreeSlot = 8;
// With the 20 shared queries, a compute gets at most 200 a second.
constexpr int64_t kFailedLoginQueriesPerSecond = 180;

}  // namespace

ConnectionSlots::Slot::~Slot() {
  if (!database_id_) {
    slots_.handshakes_.erase(handshake_);
    return;
  }
  ++slots_.free_count_;
  SessionCounts& counts = slots_.session_counts_[*database_id_];
  counts.owner_count -= is_owner_;
  if (--counts.total_count == 0) slots_.session_counts_.erase(*database_id_);
}

std::shared_ptr<SharedVerifiers> ConnectionSlots::Slot::ChargeLoginQuery(control::DatabaseId database_id,
                                                                         int64_t now_ns) {
  // The burst covers every handshake that can be open at once, so valid logins alone never reach the limit.
  const auto burst_count = static_cast<int64_t>(slots_.max_session_count_ + kExtraHandshakeCount);
  const int64_t burst_ns = burst_count * kSecond / kFailedLoginQueriesPerSecond;
  TokenBucket& bucket = slots_.login_query_buckets_.try_emplace(database_id, burst_ns).first->second;
  if (bucket.GetReadyTimeNs() > now_ns) {
    std::weak_ptr<SharedVerifiers>& entry = slots_.shared_verifiers_[database_id];
    std::shared_ptr<SharedVerifiers> verifiers = entry.lock();
    if (verifiers == nullptr) entry = verifiers = std::make_shared<SharedVerifiers>(now_ns);
    return verifiers;
  }
  bucket.Consume(1, kFailedLoginQueriesPerSecond, now_ns);
  has_login_query_ = true;
  return nullptr;
}

bool ConnectionSlots::HasFreeSlot(SessionCounts counts, bool is_owner) const {
  constexpr size_t kReserveCount = pgwire::kOwnerReserveCount;
  // Other databases' sessions can reduce the share below what the database's roles already have.
  if (is_owner && counts.owner_count < kReserveCount) return free_count_ > 0;
  const size_t reserved_count = is_owner ? 0 : kReserveCount;
  return free_count_ > kReserveCount &&
         counts.total_count + reserved_count < kMaxSessionsPerFreeSlot * (free_count_ - reserved_count);
}

void ConnectionSlots::Slot::AssignToDatabase(control::DatabaseId database_id, bool is_owner) {
  if (has_login_query_) slots_.login_query_buckets_.at(database_id).Refund(1, kFailedLoginQueriesPerSecond);
  const auto entry = slots_.session_counts_.find(database_id);
  const SessionCounts counts = entry == slots_.session_counts_.end() ? SessionCounts() : entry->second;
  if (!slots_.HasFreeSlot(counts, is_owner)) {
    ThrowError(
        sqlstate::kTooManyConnections,
        "too many connections: the database has {} on this gateway, which keeps its last {} for others",
        counts.total_count, slots_.free_count_);
  }
  slots_.session_counts_[database_id] = {counts.total_count + 1, counts.owner_count + is_owner};
  is_owner_ = is_owner;
  --slots_.free_count_;
  slots_.handshakes_.erase(handshake_);
  database_id_ = database_id;
}

std::optional<pgwire::SessionId> ConnectionSlots::FindHandshakeToEvict() const {
  if (handshakes_.size() < free_count_ + kExtraHandshakeCount) return std::nullopt;
  return handshakes_.front();
}

}  // namespace tusker::gateway
