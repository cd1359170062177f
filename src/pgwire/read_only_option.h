// The startup option of the read-only URL.
#pragma once

#include <string_view>

namespace tusker::pgwire {

// With it in `options`, every transaction of the session is read-only, and the gateway prefers replicas.
inline constexpr std::string_view kReadOnlyOption = "tusker.read_only=on";
// A startup parameter that makes a session of the owner one of the read-only role. 0.2.1 ignores it.
inline constexpr std::string_view kReadOnlyLoginParameter = "_pq_.read_only_login";
inline constexpr std::string_view kReadOnlyUserSuffix = ".read_only";
inline constexpr std::string_view kReadOnlySettingName = kReadOnlyOption.substr(0, kReadOnlyOption.find('='));

inline bool IsReadOnlyLogin(const auto& parameters) {
  for (const auto& [name, value] : parameters) {
    if (name == kReadOnlyLoginParameter) return true;
  }
  return false;
}

}  // namespace tusker::pgwire
