#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

#include "pgwire/owner_reserve.h"
#include "sql/catalog/catalog_snapshot.h"

namespace tusker::sql {

// A reset value that no statement can assign, so that it moves with the session. A session that uses the
// owner's reserve has its pgwire::ReserveUsers::Name in it.
inline constexpr std::string_view kReserveSettingName = "owner_reserve_name";

// Counts the sessions of clients by the role that logged in. Not thread-safe.
class ConnectionLimits {
 public:
  static constexpr int64_t kMaxSessionCount = 100'000;

  // Throws 53300 if a further session of `role_oid` would exceed a CONNECTION LIMIT or kMaxSessionCount.
  // Returns whether it would use the owner's reserve of the database's limit.
  bool CheckLogin(const CatalogSnapshot& catalog, Oid role_oid, std::string_view application_name,
                  std::string_view database_name) const;
  void AddSession(Oid role_oid);
  void AddReserveUser(uint32_t process_id, pgwire::ReserveUsers::Name name);
  void RemoveSession(uint32_t process_id, Oid role_oid);

 private:
  absl::flat_hash_map<Oid, int64_t> role_session_counts_;
  int64_t session_count_ = 0;
  pgwire::ReserveUsers reserve_users_;
  absl::flat_hash_map<uint32_t, pgwire::ReserveUsers::Name> reserve_names_;  // By process id.
};

}  // namespace tusker::sql
