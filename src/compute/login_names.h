// Tracks the database names under which open sessions have logged in. A rename keeps the sessions, and the
// controller gives the old name to no other database while one of them is open.
//
// A rename is a handover, so it needs no state in a session: the saved sessions come with the latest start
// time under each name. Clocks that differ between hosts can only make a later session count as an earlier
// one.
#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "compute/detached_sessions.h"
#include "control/agent_messages.h"
#include "sql/session/database.h"

namespace tusker::compute {

// Thread-safe.
class LoginNames {
 public:
  // `detached_sessions` has a value during each call.
  LoginNames(sql::Database& database, std::optional<DetachedSessions>& detached_sessions)
      : database_(database), detached_sessions_(detached_sessions) {}

  // While every session is detached. The result includes the current name.
  std::vector<control::FormerLogins> Save();
  // After the saved sessions have been loaded.
  void Load(std::vector<control::FormerLogins> logins);
  std::vector<control::FormerLogins> ListFormerLogins();

 private:
  std::vector<int64_t> ListStartTimesUs() const;

  sql::Database& database_;
  std::optional<DetachedSessions>& detached_sessions_;
  std::mutex mutex_;
  std::vector<control::FormerLogins> former_logins_;  // Guarded by mutex_.
};

}  // namespace tusker::compute
