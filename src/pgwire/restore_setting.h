// The setting that a script of `tusker db dump` runs under.
#pragma once

#include <string_view>

namespace tusker::pgwire {

// While it is on, ALTER TABLE and tusker_check do not evaluate a CHECK constraint that calls a routine, and
// FORCE ROW LEVEL SECURITY does not restrict the routines that tusker_check calls. COPY TO appends a table's
// generated columns to the listed ones, and COPY FROM stores the owner's values for those that call a
// routine.
inline constexpr std::string_view kRestoreSettingName = "tusker.restore_mode";

}  // namespace tusker::pgwire
