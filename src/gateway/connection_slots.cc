#include "gateway/connection_slots.h"

#include <algorithm>

#include "common/error.h"

namespace tusker::gateway {
namespace {

// Handshakes may use the free slots and this many more, so that a full gateway can say why it refuses.
constexpr int64_t kExtraHandshakeCount = 256;
// A fixed share would be too small for an on-sale or too large for 3,000 databases. With this ratio, one
// database gets 8/9 of the slots, the next 8/9 of the rest, and so on.
constexpr int64_t kMaxSessionsPerFreeSlot = 8;
// Single and shared ones together.
constexpr int64_t kFailedLoginQueriesPerSecond = 200;
// A shared query counts as one more for each so many roles in its reply.
constexpr int64_t kRolesPerQuery = 100;

}  // namespace

ConnectionSlots::Slot::~Slot() {
  if (!database_id_) {
    slots_.handshakes_.erase(handshake_);
    return;
  }
  ++slots_.free_count_;
  SessionCounts& counts = slots_.session_counts_[*database_id_];
  if (is_owner_ && --counts.owner_count == 0) --slots_.connected_owner_count_;
  if (reserve_name_) counts.reserve_users.Remove(*reserve_name_);
  if (--counts.total_count == 0) slots_.session_counts_.erase(*database_id_);
}

std::shared_ptr<SharedVerifiers> ConnectionSlots::Slot::ChargeLoginQuery(control::DatabaseId database_id,
                                                                         int64_t now_ns) {
  // The burst covers every handshake that can be open at once, so valid logins alone never reach the limit.
  const int64_t burst_count = slots_.max_session_count_ + kExtraHandshakeCount;
  const int64_t burst_ns = burst_count * kSecond / kFailedLoginQueriesPerSecond;
  LoginQueries& queries =
      slots_.login_queries_.try_emplace(database_id, LoginQueries{TokenBucket(burst_ns)}).first->second;
  // A single query would take the turn of the logins that wait.
  if (std::shared_ptr<SharedVerifiers> verifiers = queries.shared_verifiers.lock()) return verifiers;
  if (queries.bucket.GetReadyTimeNs() > now_ns) {
    auto verifiers = std::make_shared<SharedVerifiers>();
    queries.shared_verifiers = verifiers;
    return verifiers;
  }
  queries.bucket.Consume(1, kFailedLoginQueriesPerSecond, now_ns);
  has_login_query_ = true;
  return nullptr;
}

bool ConnectionSlots::Slot::TryBeginSharedQuery(control::DatabaseId database_id, int64_t now_ns) {
  LoginQueries& queries = slots_.login_queries_.at(database_id);
  if (queries.bucket.GetReadyTimeNs() > now_ns || now_ns < queries.next_shared_query_ns) return false;
  const int64_t weight = 1 + queries.role_count / kRolesPerQuery;
  queries.bucket.Consume(weight, kFailedLoginQueriesPerSecond, now_ns);
  queries.next_shared_query_ns = now_ns + weight * kSecond / kFailedLoginQueriesPerSecond;
  return true;
}

void ConnectionSlots::SetRoleCount(control::DatabaseId database_id, int64_t role_count) {
  login_queries_.at(database_id).role_count = role_count;
}

int64_t ConnectionSlots::CountFirstSessionSlots(int64_t database_count) const {
  // Thousands of idle databases must not take what a busy one leaves for the others' roles.
  const int64_t max_count = std::max(max_session_count_ / 32, std::min<int64_t>(max_session_count_ / 8, 16));
  return std::max<int64_t>(1, std::min(database_count - connected_owner_count_, max_count));
}

bool ConnectionSlots::HasFreeSlot(const SessionCounts& counts, bool is_owner, int64_t kept_count) const {
  constexpr int64_t kReserveCount = pgwire::kOwnerReserveCount;
  // Other databases' sessions can reduce the share below what the database's roles already have.
  if (is_owner && counts.owner_count == 0) return free_count_ > 0;
  if (is_owner && counts.owner_count < kReserveCount) return free_count_ > kept_count;
  const int64_t reserved_count = is_owner ? 0 : kReserveCount;
  return free_count_ > kept_count + kReserveCount - 1 &&
         counts.total_count + reserved_count < kMaxSessionsPerFreeSlot * (free_count_ - reserved_count);
}

void ConnectionSlots::Slot::AssignToDatabase(control::DatabaseId database_id, bool is_owner,
                                             std::string_view application_name, int64_t database_count) {
  if (has_login_query_) slots_.login_queries_.at(database_id).bucket.Refund(1, kFailedLoginQueriesPerSecond);
  const auto entry = slots_.session_counts_.find(database_id);
  SessionCounts counts = entry == slots_.session_counts_.end() ? SessionCounts() : entry->second;
  const pgwire::ReserveUsers::Name name = pgwire::ReserveUsers::MakeName(application_name);
  const int64_t kept_count = slots_.CountFirstSessionSlots(database_count);
  if (!slots_.HasFreeSlot(counts, is_owner, kept_count) &&
      !(is_owner && slots_.free_count_ > kept_count && counts.reserve_users.AdmitsFurtherName(name))) {
    ThrowError(
        sqlstate::kTooManyConnections,
        "too many connections: the database has {} on this gateway, which keeps its last {} for others",
        counts.total_count, slots_.free_count_);
  }
  if (!slots_.HasFreeSlot(counts, /*is_owner=*/false, kept_count) && counts.reserve_users.TryAdd(name))
    reserve_name_ = name;
  ++counts.total_count;
  if (is_owner && counts.owner_count++ == 0) ++slots_.connected_owner_count_;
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
