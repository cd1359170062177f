// Replaces a copy's damaged pages and log from its peers.
#pragma once

namespace tusker::storage {

class VolumeCopy;

// Reads the retained log that a sliced volume depends on, and replaces what is unreadable. Parks.
void RepairRequiredLog(VolumeCopy& volume_copy);

// Returns when no page is damaged, or no peer can help. Also calls RepairRequiredLog after a failed read of
// that log. Parks.
void RepairDamagedPages(VolumeCopy& volume_copy);

}  // namespace tusker::storage
