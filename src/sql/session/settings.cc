#include "sql/session/settings.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "common/codec.h"
#include "common/error.h"
#include "common/units.h"
#include "pgwire/read_only_option.h"
#include "sql/catalog/identifiers.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/row_security.h"
#include "sql/catalog/temporary_schemas.h"
#include "sql/functions/unsupported_names.h"
#include "sql/session/setting_definition.h"
#include "sql/types/character_locale.h"
#include "sql/types/format.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

constexpr std::string_view kOwnerRightsName = "has_owner_rights";
constexpr size_t kMaxTotalBytes = size_t{256} << 10;

size_t MeasureValues(const SettingValues& values) {
  size_t size_bytes = 0;
  for (const auto& entry : values) size_bytes += sizeof entry + entry.first.size() + entry.second.size();
  return size_bytes;
}

template <typename Values>
auto FindPosition(Values& values, std::string_view lower_name) {
  return std::lower_bound(values.begin(), values.end(), lower_name,
                          [](const auto& entry, std::string_view name) { return entry.first < name; });
}

std::optional<std::string_view> FindValue(const SettingValues& values, std::string_view lower_name) {
  const auto position = FindPosition(values, lower_name);
  if (position == values.end() || position->first != lower_name) return std::nullopt;
  return position->second;
}

void PutValue(SettingValues& values, std::string_view name, std::string_view value) {
  std::erase_if(values, [&](const auto& entry) { return entry.first == name; });
  if (!value.empty()) values.emplace(FindPosition(values, name), name, value);
}

// `setting` is role or session_authorization. The entry has the role's name after its OID, because a compute
// of an older release changes the setting and leaves the entry.
void PutRoleOid(SettingValues& values, std::string_view setting, Oid oid) {
  const std::optional<std::string_view> name = FindValue(values, setting);
  PutValue(values, fmt::format("{}_oid", setting), name ? fmt::format("{} {}", oid, *name) : "");
}

std::optional<Oid> FindRoleOid(const SettingValues& values, std::string_view setting) {
  const std::string_view entry = FindValue(values, fmt::format("{}_oid", setting)).value_or("");
  const size_t separator = entry.find(' ');
  Oid oid = 0;
  if (separator == std::string_view::npos || entry.substr(separator + 1) != FindValue(values, setting) ||
      !absl::SimpleAtoi(std::string(entry.substr(0, separator)), &oid))
    return std::nullopt;
  return oid;
}

// Returns null for a custom setting, and throws for an unknown one.
const SettingDefinition* ResolveName(std::string_view name) {
  const SettingDefinition* definition = FindSettingDefinition(name);
  if (definition == nullptr && name.find('.') == std::string_view::npos) ThrowUnknownSetting(name);
  return definition;
}

}  // namespace

Settings::Settings(SettingValues reset_values, SettingValues values)
    : reset_values_(std::move(reset_values)), values_(std::move(values)) {
  statement_timeout_ns = GetDurationNs("statement_timeout");
  lock_timeout_ns = GetDurationNs("lock_timeout");
  idle_in_transaction_timeout_ns = GetDurationNs("idle_in_transaction_session_timeout");
  idle_session_timeout_ns = GetDurationNs("idle_session_timeout");
  log_min_duration_ns = GetDurationNs("log_min_duration_statement");
  const std::string_view time_zone_name = *Find("timezone");
  time_zone = time_zone_name == "UTC" ? TimeZone() : TimeZone::Find(time_zone_name).value_or(TimeZone());
  search_path = *Find("search_path");
  const std::optional<std::string_view> other_owner_name = Find("database_owner");
  owner_name = other_owner_name.value_or(*Find("session_authorization"));
  session_role_oid = other_owner_name
                         ? FindRoleOid(reset_values_, "session_authorization").value_or(kPublicRoleOid)
                         : kOwnerRoleOid;
  role_oid =
      Find("role") == "none" ? session_role_oid : FindRoleOid(reset_values_, "role").value_or(kPublicRoleOid);
  if (FindValue(reset_values_, kOwnerRightsName)) role_oid = kOwnerRoleOid;
  temporary_schema = Find("temporary_schema").value_or("");
  ExtendSearchPath();
  extra_float_digits = std::stoi(std::string(*Find("extra_float_digits")));
  interval_style = Find("intervalstyle") == "iso_8601" ? IntervalStyle::kIso8601 : IntervalStyle::kPostgres;
  default_isolation = ParseIsolationLevel(*Find("default_transaction_isolation"));
  is_always_read_only = FindValue(reset_values_, pgwire::kReadOnlySettingName) == "on";
  is_default_read_only = is_always_read_only || Find("default_transaction_read_only") == "on";
  is_default_deferrable = Find("default_transaction_deferrable") == "on";
  const std::string_view message_level = *Find("client_min_messages");
  sends_warnings = message_level != "error";
  sends_notices = sends_warnings && message_level != "warning";
}

void Settings::ExtendSearchPath() {
  constexpr std::string_view kRolePrefix = "pg_role_";
  const bool restricts_views = AreViewsRestricted(*Find("restrict_nonsystem_relation_kind"));
  const bool refuses_policies = Find("row_security") == "off";
  const bool ignores_force = FindValue(reset_values_, kIgnoresForceSettingName).has_value();
  // The last condition keeps a setting from imitating the extended path of another session.
  if (role_oid == kOwnerRoleOid && temporary_schema.empty() && !restricts_views && !refuses_policies &&
      !ignores_force && search_path.find(kRolePrefix) == std::string_view::npos)
    return;
  std::vector<std::string> names = SplitIdentifiers(search_path, ',').value_or(std::vector<std::string>());
  if (!temporary_schema.empty()) {
    const auto alias = std::ranges::find(names, kTemporarySchemaAlias);
    names.emplace(alias != names.end() ? alias : names.begin(), temporary_schema);
  }
  for (const std::string& name : names) extended_search_path_ += QuoteIdentifier(name) + ",";
  extended_search_path_ +=
      fmt::format("{}{}_{}_{}", kRolePrefix, temporary_schema, role_oid, restricts_views);
  if (refuses_policies) extended_search_path_ += "_off";
  if (ignores_force) extended_search_path_ += "_unforced";
  search_path = extended_search_path_;
}

SettingsPointer Settings::WithResetValue(std::string_view name, std::string_view value) const {
  SettingValues reset_values = reset_values_;
  PutValue(reset_values, name, value);
  return std::make_shared<Settings>(std::move(reset_values), values_);
}

SettingsPointer Settings::WithRole(std::string_view name, Oid oid) const {
  SettingValues reset_values = reset_values_;
  PutValue(reset_values, "role", name == "none" ? "" : name);
  PutRoleOid(reset_values, "role", oid);
  return std::make_shared<Settings>(std::move(reset_values), values_);
}

SettingsPointer Settings::WithOwnerRights(bool has_rights) const {
  return WithResetValue(kOwnerRightsName, has_rights ? "on" : "");
}

void Settings::SwitchToReadOnlyRole(SettingValues& reset_values) {
  const std::string owner_name(FindValue(reset_values, "session_authorization").value_or(""));
  PutValue(reset_values, "database_owner", owner_name);
  PutValue(reset_values, "session_authorization", MakeReadOnlyRoleName(owner_name));
  PutRoleOid(reset_values, "session_authorization", kReadOnlyRoleOid);
  PutValue(reset_values, "role", "");
}

void Settings::IdentifyRoles(SettingValues& reset_values, absl::FunctionRef<Oid(std::string_view)> find_oid) {
  const std::string owner_name(FindValue(reset_values, "database_owner")
                                   .value_or(FindValue(reset_values, "session_authorization").value_or("")));
  for (const std::string_view setting : {"session_authorization", "role"}) {
    const std::optional<std::string_view> name = FindValue(reset_values, setting);
    if (name && !FindRoleOid(reset_values, setting))
      PutRoleOid(reset_values, setting, name == owner_name ? kOwnerRoleOid : find_oid(*name));
  }
}

int64_t Settings::GetDurationNs(std::string_view name) const {
  return GetSettingInteger(*FindSettingDefinition(name), *Find(name)) * kMillisecond;
}

size_t Settings::GetSizeBytes() const {
  return sizeof *this + MeasureValues(reset_values_) + MeasureValues(values_) + extended_search_path_.size();
}

void Settings::Assign(SettingValues& values, std::string_view name, std::string_view value) {
  const SettingDefinition* definition = ResolveName(name);
  if (MeasureValues(values) + name.size() + value.size() > kMaxTotalBytes) {
    ThrowError(sqlstate::kProgramLimitExceeded, "the settings of a session are limited to {} bytes",
               kMaxTotalBytes);
  }
  std::string canonical_value =
      definition != nullptr ? CanonicalizeSettingValue(*definition, value) : std::string(value);
  std::string lower_name = ToLowerCase(name);
  if (lower_name == pgwire::kReadOnlySettingName) {
    ThrowError(sqlstate::kCantChangeRuntimeParam,
               "parameter \"{}\" can be set only in a connection's options", lower_name);
  }
  auto position = FindPosition(values, lower_name);
  if (position == values.end() || position->first != lower_name) {
    position = values.emplace(position, std::move(lower_name), "");
  }
  position->second = std::move(canonical_value);
}

void Settings::AssignStartupOption(SettingValues& values, std::string_view name, std::string_view value) {
  if (ToLowerCase(name) != pgwire::kReadOnlySettingName) return Assign(values, name, value);
  constexpr SettingDefinition kDefinition{pgwire::kReadOnlySettingName, SettingType::kBool};
  PutValue(values, kDefinition.name, CanonicalizeSettingValue(kDefinition, value));
}

SettingsPointer Settings::With(std::string_view name, std::optional<std::string_view> value) const {
  SettingValues values = values_;
  if (value) {
    Assign(values, name, *value);
  } else if (ResolveName(name) == nullptr) {
    // A custom setting exists from its first mention on.
    Assign(values, name, FindResetValue(name).value_or(""));
  } else {
    std::erase_if(values,
                  [lower_name = ToLowerCase(name)](const auto& entry) { return entry.first == lower_name; });
  }
  return std::make_shared<Settings>(reset_values_, std::move(values));
}

std::optional<std::string_view> Settings::Find(std::string_view name) const {
  if (!values_.empty()) {
    if (const auto value = FindValue(values_, ToLowerCase(name))) return value;
  }
  return FindResetValue(name);
}

std::optional<std::string_view> Settings::FindResetValue(std::string_view name) const {
  if (const auto value = FindValue(reset_values_, ToLowerCase(name))) return value;
  if (name == "lc_ctype") return GetCharacterLocaleName();
  if (const SettingDefinition* definition = FindSettingDefinition(name)) return definition->default_value;
  return std::nullopt;
}

SettingsPointer KeepCustomNames(SettingsPointer settings, const Settings& previous) {
  if (settings.get() == &previous) return settings;
  SettingValues added;
  size_t size_bytes = MeasureValues(settings->GetValues());
  for (const auto& [name, value] : previous.GetValues()) {
    if (FindValue(settings->GetValues(), name) || settings->FindResetValue(name)) continue;
    size_bytes += sizeof(SettingValues::value_type) + name.size();
    if (size_bytes > kMaxTotalBytes / 2) break;
    added.emplace_back(name, "");
  }
  if (added.empty()) return settings;
  SettingValues values;
  std::ranges::merge(settings->GetValues(), added, std::back_inserter(values));
  return std::make_shared<Settings>(settings->GetResetValues(), std::move(values));
}

ast::IsolationLevel ParseIsolationLevel(std::string_view canonical_value) {
  if (canonical_value == "serializable") return ast::IsolationLevel::kSerializable;
  if (canonical_value == "read committed") return ast::IsolationLevel::kReadCommitted;
  if (canonical_value == "read uncommitted") return ast::IsolationLevel::kReadUncommitted;
  return ast::IsolationLevel::kRepeatableRead;
}

std::string_view GetIsolationLevelName(ast::IsolationLevel level) {
  switch (level) {
    case ast::IsolationLevel::kReadUncommitted:
      return "read uncommitted";
    case ast::IsolationLevel::kReadCommitted:
      return "read committed";
    case ast::IsolationLevel::kSerializable:
      return "serializable";
    default:
      return "repeatable read";
  }
}

SettingsPointer SettingsInterner::Intern(const SettingValues& reset_values, const SettingValues& values) {
  std::string key = Encode(reset_values) + Encode(values);
  const std::lock_guard lock(mutex_);
  std::weak_ptr<const Settings>& entry = entries_[key];
  if (SettingsPointer existing = entry.lock()) return existing;
  const auto* created_settings = new Settings(reset_values, values);
  // The map and the deleter each hold the key.
  const auto size_bytes = static_cast<int64_t>(created_settings->GetSizeBytes() + 2 * (key.size() + 96));
  reservation_.ForceGrow(size_bytes);
  SettingsPointer created(created_settings,
                          [this, key = std::move(key), size_bytes](const Settings* settings) {
                            delete settings;
                            const std::lock_guard deleter_lock(mutex_);
                            reservation_.Shrink(size_bytes);
                            const auto position = entries_.find(key);
                            if (position != entries_.end() && position->second.expired())
                              entries_.erase(position);
                          });
  entry = created;
  return created;
}

}  // namespace tusker::sql
