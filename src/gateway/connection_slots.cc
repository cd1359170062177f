#include "gateway/connection_slots.h"

#include "common/error.h"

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
  if (--slots_.session_counts_[*database_id_] == 0) slots_.session_counts_.erase(*database_id_);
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

void ConnectionSlots::Slot::AssignToDatabase(control::DatabaseId database_id) {
  if (has_login_query_) slots_.login_query_buckets_.at(database_id).Refund(1, kFailedLoginQueriesPerSecond);
  const auto entry = slots_.session_counts_.find(database_id);
  const size_t session_count = entry == slots_.session_counts_.end() ? 0 : entry->second;
  if (session_count >= kMaxSessionsPerFreeSlot * slots_.free_count_) {
    ThrowError(
        sqlstate::kTooManyConnections,
        "too many connections: the database has {} on this gateway, which keeps its last {} for others",
        session_count, slots_.free_count_);
  }
  ++slots_.session_counts_[database_id];
  --slots_.free_count_;
  slots_.handshakes_.erase(handshake_);
  database_id_ = database_id;
}

std::optional<pgwire::SessionId> ConnectionSlots::FindHandshakeToEvict() const {
  if (handshakes_.size() < free_count_ + kExtraHandshakeCount) return std::nullopt;
  return handshakes_.front();
}

}  // namespace tusker::gateway
