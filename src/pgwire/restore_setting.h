// The settings that `tusker db dump` and its script run under.
#pragma once

#include <string_view>

namespace tusker::pgwire {

// While it is on, ALTER TABLE and tusker_check do not evaluate a CHECK constraint that calls a routine, and
// FORCE ROW LEVEL SECURITY does not restrict the routines that tusker_check calls. COPY FROM stores the
// owner's values for a generated column that calls a routine.
inline constexpr std::string_view kRestoreSettingName = "tusker.restore_mode";
// While it is on, COPY TO appends all generated columns of a table if one of them calls a routine. A server
// has both settings or neither.
inline constexpr std::string_view kDumpSettingName = "tusker.dump_mode";

}  // namespace tusker::pgwire
