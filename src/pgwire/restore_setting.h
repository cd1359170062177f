// The setting that a script of `tusker db dump` runs under.
#pragma once

#include <string_view>

namespace tusker::pgwire {

// While it is on, ALTER TABLE and tusker_check do not evaluate a CHECK constraint that calls a routine, and
// FORCE ROW LEVEL SECURITY does not restrict the routines that tusker_check calls.
inline constexpr std::string_view kRestoreSettingName = "tusker.restore_mode";

}  // namespace tusker::pgwire
