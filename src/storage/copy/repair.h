// Replaces a copy's damaged pages and log from its peers.
#pragma once

#include "storage/pages/page_service.h"

namespace tusker::storage {

class VolumeCopy;

// Reads the retained log that a sliced volume depends on, and replaces what is unreadable. Parks.
void RepairRequiredLog(VolumeCopy& volume_copy);

// Returns when no page is damaged, or no peer can help. Also calls RepairRequiredLog after a failed read of
// that log. Parks.
void RepairDamagedPages(VolumeCopy& volume_copy);

// `images` are a peer's pages from the start of `range` to `next_page_id`. Never parks.
void ReplaceDamagedPages(NodeContext& context, DamagedPages& damaged_pages, const DamagedPages::Range& range,
                         const std::vector<PageImage>& images, uint64_t next_page_id);

}  // namespace tusker::storage
