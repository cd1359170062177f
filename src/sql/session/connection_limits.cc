#include "sql/session/connection_limits.h"

#include "common/error.h"
#include "pgwire/owner_reserve.h"
#include "sql/catalog/privileges.h"

namespace tusker::sql {

void ConnectionLimits::CheckLogin(const CatalogSnapshot& catalog, Oid role_oid,
                                  std::string_view database_name) const {
  using pgwire::kOwnerReserveCount;
  const bool is_owner = role_oid == kOwnerRoleOid;
  const int64_t usable_reserve_count = is_owner ? kOwnerReserveCount : 0;
  if (session_count_ >= kMaxSessionCount - kOwnerReserveCount + usable_reserve_count) {
    ThrowError(
        sqlstate::kTooManyConnections,
        "too many connections: a database can have {} sessions, of which {} are reserved for its owner",
        kMaxSessionCount, kOwnerReserveCount);
  }
  const auto entry = role_session_counts_.find(role_oid);
  const int64_t role_session_count = entry != role_session_counts_.end() ? entry->second : 0;
  if (const Role* role = catalog.FindRole(role_oid);
      role != nullptr && role->connection_limit >= 0 && role_session_count >= role->connection_limit)
    ThrowError(sqlstate::kTooManyConnections, "too many connections for role \"{}\"", role->name);
  // The limit may have been lowered far below the number of other roles' sessions.
  if (role_session_count < usable_reserve_count) return;
  if (const int64_t limit = GetDatabaseConnectionLimit(catalog);
      limit >= 0 && session_count_ >= limit + usable_reserve_count)
    ThrowError(sqlstate::kTooManyConnections, "too many connections for database \"{}\"", database_name);
}

void ConnectionLimits::AddSession(Oid role_oid) {
  ++role_session_counts_[role_oid];
  ++session_count_;
}

void ConnectionLimits::RemoveSession(Oid role_oid) {
  if (--role_session_counts_.at(role_oid) == 0) role_session_counts_.erase(role_oid);
  --session_count_;
}

}  // namespace tusker::sql
