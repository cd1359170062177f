// The values of a session's settings. A value set is immutable, and sessions with equal values share one.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "memory/accountant.h"
#include "sql/parser/ast_statement.h"
#include "sql/types/type_context.h"

namespace tusker::sql {

class Settings;
using SettingsPointer = std::shared_ptr<const Settings>;
// Lower-case names with canonical values, ordered by name.
using SettingValues = std::vector<std::pair<std::string, std::string>>;

class Settings {
 public:
  // `reset_values` are what RESET restores: the database's defaults and the startup packet's options.
  // `values` are the result of SET, and take precedence. Both must be valid.
  Settings(SettingValues reset_values, SettingValues values);

  // Validates as SET does, and stores the canonical value under the lower-case name.
  static void Assign(SettingValues& values, std::string_view name, std::string_view value);

  // Like Assign, but also accepts the setting that only a startup packet can give.
  static void AssignStartupOption(SettingValues& values, std::string_view name, std::string_view value);

  // Without a value, resets the setting. Throws like Assign.
  SettingsPointer With(std::string_view name, std::optional<std::string_view> value) const;
  SettingsPointer WithAllReset() const { return std::make_shared<Settings>(reset_values_, SettingValues()); }

  // For the state that follows the transaction like a setting, but that RESET ALL keeps: role and
  // temporary_schema. Validates nothing. An empty `value` removes the entry.
  SettingsPointer WithResetValue(std::string_view name, std::string_view value) const;
  // The name "none" means the role that has logged in, whatever `oid` is.
  SettingsPointer WithRole(std::string_view name, Oid oid) const;
  // Makes the database's owner the current role, or ends that. The setting `role` keeps its value.
  SettingsPointer WithOwnerRights(bool has_rights) const;

  // Records the OID of each role that `reset_values` has only by name: at a login, and for a session from a
  // compute of an older release.
  static void IdentifyRoles(SettingValues& reset_values, absl::FunctionRef<Oid(std::string_view)> find_oid);
  // For the values of a new session of the owner.
  static void SwitchToReadOnlyRole(SettingValues& reset_values);

  // Empty if the setting is unknown, or is a custom one that was never set.
  std::optional<std::string_view> Find(std::string_view name) const;
  std::optional<std::string_view> FindResetValue(std::string_view name) const;

  // An estimate of the object with its heap memory.
  size_t GetSizeBytes() const;
  const SettingValues& GetResetValues() const { return reset_values_; }
  const SettingValues& GetValues() const { return values_; }

  // The values that statements read, converted.
  int64_t statement_timeout_ns;
  int64_t lock_timeout_ns;
  int64_t idle_in_transaction_timeout_ns;
  int64_t idle_session_timeout_ns;
  int64_t log_min_duration_ns;  // Negative: off.
  TimeZone time_zone;
  // With the temporary schema, and with a last element that names no schema but identifies the role. Sessions
  // share a plan only if this is equal, which lets the binder check privileges.
  std::string_view search_path;
  // A role's name can pass to another role, so only these identify the current role and the one that has
  // logged in.
  Oid role_oid;
  Oid session_role_oid;
  std::string_view owner_name;
  std::string_view temporary_schema;
  int extra_float_digits;
  IntervalStyle interval_style;
  ast::IsolationLevel default_isolation;
  bool is_always_read_only;  // The session has connected through the read-only URL.
  bool is_default_read_only;
  bool is_default_deferrable;
  bool sends_notices;
  bool sends_warnings;

 private:
  int64_t GetDurationNs(std::string_view name) const;
  void ExtendSearchPath();

  const SettingValues reset_values_;
  const SettingValues values_;
  std::string extended_search_path_;
};

// A custom setting stays defined until its session ends. Returns `settings`, with an empty value for each one
// that only `previous` has. Stops adding names at half of the size limit of a session's settings.
SettingsPointer KeepCustomNames(SettingsPointer settings, const Settings& previous);

ast::IsolationLevel ParseIsolationLevel(std::string_view canonical_value);
std::string_view GetIsolationLevelName(ast::IsolationLevel level);

// Thread-safe. Must outlive its results.
class SettingsInterner {
 public:
  explicit SettingsInterner(memory::Accountant& accountant)
      : reservation_(accountant, memory::Consumer::kSessions) {}

  SettingsPointer Intern(const SettingValues& reset_values, const SettingValues& values);

 private:
  std::mutex mutex_;
  std::map<std::string, std::weak_ptr<const Settings>> entries_;  // Guarded by mutex_.
  memory::Reservation reservation_;                               // Guarded by mutex_.
};

}  // namespace tusker::sql
