// The settings that Tusker knows, and the syntax of their values.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace tusker::sql {

enum class SettingType : uint8_t { kBool, kInteger, kMilliseconds, kKilobytes, kReal, kEnum, kString };

enum class SettingAccess : uint8_t {
  kWritable,
  kReadOnly,
  kOnlyDefault,  // Another value would change results in PostgreSQL, so it is refused with 0A000.
};

struct SettingDefinition {
  std::string_view name;  // As SHOW and ParameterStatus spell it.
  SettingType type;
  std::string_view default_value;  // Canonical.
  std::string_view description;
  SettingAccess access = SettingAccess::kWritable;
  bool is_reported = false;  // Sent in ParameterStatus.
  std::string_view choices;  // kEnum: separated by commas.
  int64_t minimum = 0;
  int64_t maximum = INT32_MAX;
};

// Ordered by name, ignoring case.
std::span<const SettingDefinition> GetSettingDefinitions();
// Ignores case. Null for an unknown or a custom ("prefix.name") setting.
const SettingDefinition* FindSettingDefinition(std::string_view name);

// Returns the value as SHOW prints it. Throws 22023 if it is invalid, 55P02 for a read-only setting, and
// 0A000 for a value that Tusker does not implement.
std::string CanonicalizeSettingValue(const SettingDefinition& definition, std::string_view value);
// Converts a canonical value of an integer type to its base unit.
int64_t GetSettingInteger(const SettingDefinition& definition, std::string_view canonical_value);

}  // namespace tusker::sql
