// The startup option of the read-only URL.
#pragma once

#include <string_view>

namespace tusker::pgwire {

// With it in `options`, every transaction of the session is read-only, and the gateway prefers replicas.
inline constexpr std::string_view kReadOnlyOption = "tusker.read_only=on";
inline constexpr std::string_view kReadOnlySettingName = kReadOnlyOption.substr(0, kReadOnlyOption.find('='));

}  // namespace tusker::pgwire
