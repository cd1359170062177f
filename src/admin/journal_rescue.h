// A storage node of 0.2.0 can write its journal to a segment that it has unlinked, whose commits vanish when
// the process ends.
#pragma once

#include <string>

namespace tusker::admin {

// If the process has such segments, pauses it and copies them back to `journal_directory`. It must then be
// killed. If a copy fails, the process continues, and this throws.
void RescueUnlinkedSegments(int pid, const std::string& journal_directory);

}  // namespace tusker::admin
