#include "compute/login_names.h"

#include <algorithm>

#include "sql/session/session_data.h"

namespace tusker::compute {

using control::FormerLogins;

std::vector<int64_t> LoginNames::ListStartTimesUs() const {
  // In this order, because an awaited session is removed only after it has resumed.
  std::vector<int64_t> times_us = detached_sessions_->ListStartTimesUs(/*is_only_awaited=*/true);
  for (const uint32_t process_id : database_.ListProcessIds()) {
    int64_t time_us = 0;
    const bool exists = database_.VisitSession(process_id, [&](sql::SessionData& session) {
      const std::lock_guard lock(session.activity.lock);
      time_us = session.activity.backend_start_us;
    });
    if (exists) times_us.push_back(time_us);
  }
  return times_us;
}

std::vector<FormerLogins> LoginNames::Save() {
  std::vector<FormerLogins> logins = ListFormerLogins();
  if (const std::vector<int64_t> times_us = detached_sessions_->ListStartTimesUs(/*is_only_awaited=*/false);
      !times_us.empty())
    logins.push_back({database_.GetName(), std::ranges::max(times_us), std::ssize(times_us)});
  return logins;
}

void LoginNames::Load(std::vector<FormerLogins> logins) {
  std::erase_if(logins, [&](const FormerLogins& each) { return each.database_name == database_.GetName(); });
  const std::lock_guard lock(mutex_);
  former_logins_ = std::move(logins);
}

std::vector<FormerLogins> LoginNames::ListFormerLogins() {
  std::unique_lock lock(mutex_);
  std::vector<FormerLogins> logins = former_logins_;
  lock.unlock();
  if (logins.empty()) return logins;
  const std::vector<int64_t> times_us = ListStartTimesUs();
  for (FormerLogins& each : logins) {
    each.session_count =
        std::ranges::count_if(times_us, [&](int64_t time_us) { return time_us <= each.last_start_time_us; });
  }
  std::erase_if(logins, [](const FormerLogins& each) { return each.session_count == 0; });
  return logins;
}

}  // namespace tusker::compute
