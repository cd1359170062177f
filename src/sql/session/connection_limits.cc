#include "sql/session/connection_limits.h"

#include "common/error.h"
#include "sql/catalog/privileges.h"

namespace tusker::sql {

bool ConnectionLimits::CheckLogin(const CatalogSnapshot& catalog, Oid role_oid,
                                  std::string_view application_name, std::string_view database_name) const {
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
  const int64_t limit = GetDatabaseConnectionLimit(catalog);
  if (limit < 0 || session_count_ < limit) return false;
  // The limit may have been lowered far below the number of other roles' sessions.
  if (is_owner && (role_session_count < kOwnerReserveCount || session_count_ < limit + kOwnerReserveCount ||
                   reserve_users_.AdmitsFurtherName(pgwire::ReserveUsers::MakeName(application_name))))
    return true;
  ThrowError(sqlstate::kTooManyConnections, "too many connections for database \"{}\"", database_name);
}

void ConnectionLimits::AddReserveUser(uint32_t process_id, pgwire::ReserveUsers::Name name) {
  if (reserve_users_.TryAdd(name)) reserve_names_.emplace(process_id, name);
}

void ConnectionLimits::AddSession(Oid role_oid) {
  ++role_session_counts_[role_oid];
  ++session_count_;
}

void ConnectionLimits::RemoveSession(uint32_t process_id, Oid role_oid) {
  if (const auto entry = reserve_names_.extract(process_id)) reserve_users_.Remove(entry.mapped());
  if (--role_session_counts_.at(role_oid) == 0) role_session_counts_.erase(role_oid);
  --session_count_;
}

}  // namespace tusker::sql
