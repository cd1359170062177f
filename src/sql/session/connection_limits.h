#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

#include "sql/catalog/catalog_snapshot.h"

namespace tusker::sql {

// Counts the sessions of clients by the role that logged in. Not thread-safe.
class ConnectionLimits {
 public:
  static constexpr int64_t kMaxSessionCount = 100'000;

  // Throws 53300 if a further session of `role_oid` would exceed a CONNECTION LIMIT or kMaxSessionCount.
  void CheckLogin(const CatalogSnapshot& catalog, Oid role_oid, std::string_view database_name) const;
  void AddSession(Oid role_oid);
  void RemoveSession(Oid role_oid);

 private:
  absl::flat_hash_map<Oid, int64_t> role_session_counts_;
  int64_t session_count_ = 0;
};

}  // namespace tusker::sql
