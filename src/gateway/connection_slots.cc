#include "gateway/connection_slots.h"

#include "common/error.h"

namespace tusker::gateway {
namespace {

// Handshakes may use the free slots and this many more, so that a full gateway can say why it refuses.
constexpr int64_t kExtraHandshakeCount = 256;
// A fixed share would be too small for an on-sale or too large for 3,000 databases. With this ratio, one
// database gets 8/9 of the slots, the next 8/9 of the rest, and so on.
constexpr int64_t kMaxSessionsPerFreeSlot = 8;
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
  if (reserve_name_) counts.reserve_users.Remove(*reserve_name_);
  if (--counts.total_count == 0) slots_.session_counts_.erase(*database_id_);
}

std::shared_ptr<SharedVerifiers> ConnectionSlots::Slot::ChargeLoginQuery(control::DatabaseId database_id,
                                                                         int64_t now_ns) {
  // The burst covers every handshake that can be open at once, so valid logins alone never reach the limit.
  const int64_t burst_count = slots_.max_session_count_ + kExtraHandshakeCount;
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

bool ConnectionSlots::HasFreeSlot(const SessionCounts& counts, bool is_owner) const {
  constexpr int64_t kReserveCount = pgwire::kOwnerReserveCount;
  // Other databases' sessions can reduce the share below what the database's roles already have.
  // The last slot is for an owner without a session, so that no single database can take the whole reserve.
  if (is_owner && counts.owner_count == 0) return free_count_ > 0;
  if (is_owner && counts.owner_count < kReserveCount) return free_count_ > 1;
  const int64_t reserved_count = is_owner ? 0 : kReserveCount;
  return free_count_ > kReserveCount &&
         counts.total_count + reserved_count < kMaxSessionsPerFreeSlot * (free_count_ - reserved_count);
}

void ConnectionSlots::Slot::AssignToDatabase(control::DatabaseId database_id, bool is_owner,
                                             std::string_view application_name) {
  if (has_login_query_) slots_.login_query_buckets_.at(database_id).Refund(1, kFailedLoginQueriesPerSecond);
  const auto entry = slots_.session_counts_.find(database_id);
  SessionCounts counts = entry == slots_.session_counts_.end() ? SessionCounts() : entry->second;
  const pgwire::ReserveUsers::Name name = pgwire::ReserveUsers::MakeName(application_name);
  if (!slots_.HasFreeSlot(counts, is_owner) &&
      !(is_owner && slots_.free_count_ > 1 && counts.reserve_users.AdmitsFurtherName(name))) {
    ThrowError(
        sqlstate::kTooManyConnections,
        "too many connections: the database has {} on this gateway, which keeps its last {} for others",
        counts.total_count, slots_.free_count_);
  }
  if (!slots_.HasFreeSlot(counts, /*is_owner=*/false) && counts.reserve_users.TryAdd(name))
    reserve_name_ = name;
  ++counts.total_count;
  counts.owner_count += is_owner;
  slots_.session_counts_[database_id] = std::move(counts);
  is_owner_ = is_owner;
  --slots_.free_count_;
  slots_.handshakes_.erase(handshake_);
  database_id_ = database_id;
}

std::optional<pgwire::SessionId> ConnectionSlots::FindHandshakeToEvict() const {
  if (std::ssize(handshakes_) < free_count_ + kExtraHandshakeCount) return std::nullopt;
  return handshakes_.front();
}

}  // namespace tusker::gateway
