// Database: the sessions that have moved here as their gateways' copies, until they resume.
#include <algorithm>
#include <array>

#include "sql/session/database.h"
#include "sql/session/monitoring/session_activity.h"

namespace tusker::sql {
namespace {

// Ordered by name, like SettingValues. They determine Settings::session_role_oid.
constexpr std::array<std::string_view, 5> kIdentityNames = {"application_name", "database_owner",
                                                            kReserveSettingName, "session_authorization",
                                                            "session_authorization_oid"};
static_assert(std::ranges::is_sorted(kIdentityNames));

// The values of kIdentityNames. An absent one is empty.
using Identity = std::array<std::string_view, kIdentityNames.size()>;

std::string_view FindValue(const SettingValues& values, std::string_view name) {
  const auto entry = std::ranges::find(values, name, &SettingValues::value_type::first);
  return entry != values.end() ? entry->second : std::string_view();
}

// Merges sessions with the same identity. The views that it is given must outlive it.
class GroupBuilder {
 public:
  // `source` is the address of the values that `find_value` reads. Most sessions share theirs.
  void AddSession(uint32_t process_id, int64_t start_time_us, Oid role_oid, const void* source,
                  absl::FunctionRef<std::string_view(std::string_view name)> find_value) {
    const auto [entry, is_new] = indexes_by_source_.try_emplace(source);
    if (is_new) {
      Identity identity;
      std::ranges::transform(kIdentityNames, identity.begin(), find_value);
      entry->second = FindOrAddGroup(role_oid, identity);
    }
    groups_[entry->second].start_times_us.emplace_back(process_id, start_time_us);
  }

  std::vector<AwaitedSessions> TakeGroups() { return std::move(groups_); }

 private:
  size_t FindOrAddGroup(Oid role_oid, const Identity& identity) {
    const auto [entry, is_new] = indexes_by_identity_.try_emplace(identity, groups_.size());
    if (!is_new) return entry->second;
    AwaitedSessions& group = groups_.emplace_back(AwaitedSessions{role_oid});
    for (size_t index = 0; index < identity.size(); ++index) {
      if (!identity[index].empty()) group.settings.emplace_back(kIdentityNames[index], identity[index]);
    }
    return entry->second;
  }

  std::vector<AwaitedSessions> groups_;
  absl::flat_hash_map<const void*, size_t> indexes_by_source_;
  absl::flat_hash_map<Identity, size_t> indexes_by_identity_;
};

}  // namespace

void Database::AddAwaitedSessions(const AwaitedSessions& sessions) {
  const auto settings = std::make_shared<const SettingValues>(sessions.settings);
  const std::string_view reserve_name = FindValue(*settings, kReserveSettingName);
  const std::lock_guard lock(mutex_);
  awaited_sessions_.reserve(awaited_sessions_.size() + sessions.start_times_us.size());
  for (const auto& [process_id, start_time_us] : sessions.start_times_us) {
    if (sessions_.contains(process_id) ||
        !awaited_sessions_.emplace(process_id, AwaitedSession{settings, start_time_us, sessions.role_oid})
             .second)
      continue;
    CountSession(process_id, sessions.role_oid, reserve_name);
    ++session_count_;
  }
}

void Database::RemoveAwaitedSession(uint32_t process_id) {
  const std::lock_guard lock(mutex_);
  RemoveAwaitedSessionLocked(process_id);
}

void Database::RemoveAwaitedSessionLocked(uint32_t process_id) {
  const auto entry = awaited_sessions_.extract(process_id);
  if (entry.empty()) return;
  connection_limits_.RemoveSession(process_id, entry.mapped().role_oid);
  --session_count_;
  if (awaited_sessions_.empty()) awaited_sessions_.rehash(0);
}

std::vector<AwaitedSessions> Database::GroupSessionsToAwait(std::span<const uint32_t> process_ids) {
  GroupBuilder builder;
  const std::lock_guard lock(mutex_);
  for (const uint32_t process_id : process_ids) {
    if (const auto entry = sessions_.find(process_id); entry != sessions_.end()) {
      // A detached session does not run, so its settings need no lock.
      const SessionData& session = *entry->second.data;
      const Settings& settings = *session.settings;
      builder.AddSession(process_id, session.activity.backend_start_us, settings.session_role_oid, &settings,
                         [&](std::string_view name) { return settings.Find(name).value_or(""); });
    } else if (const auto awaited = awaited_sessions_.find(process_id); awaited != awaited_sessions_.end()) {
      const AwaitedSession& session = awaited->second;
      builder.AddSession(process_id, session.start_time_us, session.role_oid, session.settings.get(),
                         [&](std::string_view name) { return FindValue(*session.settings, name); });
    }
  }
  return builder.TakeGroups();
}

std::optional<ActivityRow> Database::FindActivity(uint32_t process_id) {
  std::unique_lock lock(mutex_);
  if (const auto entry = sessions_.find(process_id); entry != sessions_.end())
    return ReadActivity(*entry->second.data);
  const auto entry = awaited_sessions_.find(process_id);
  if (entry == awaited_sessions_.end()) return std::nullopt;
  const AwaitedSession session = entry->second;
  lock.unlock();
  return ActivityRow{.settings = std::make_shared<const Settings>(*session.settings, SettingValues()),
                     .wait_event = io::WaitEvent::kClientRead,
                     .backend_start_us = session.start_time_us,
                     .state_change_us = start_time_us_};
}

}  // namespace tusker::sql
