// Copies what a copy lacks from its peers. Each function parks, and returns when nothing is left to do or
// no peer can help.
#pragma once

#include "storage/pages/page_service.h"

namespace tusker::storage {

class VolumeCopy;

// Fills the gap between the copy's log and its writer's stream: from a peer's log or, once the peers have
// recycled that, from the committed images of the pages that changed.
void CatchUp(VolumeCopy& volume_copy);

// Fills the copy's LogSpool.
void SpoolLog(VolumeCopy& volume_copy);

// Reads the retained log that a sliced volume depends on, and replaces what is unreadable.
void RepairRequiredLog(VolumeCopy& volume_copy);

// Also calls RepairRequiredLog after a failed read of that log.
void RepairDamagedPages(VolumeCopy& volume_copy);

// For a copy without a writer: asks the peers how much of its tail has committed, so that it can leave
// memory.
void FetchCommitPoint(VolumeCopy& volume_copy);

// For a copy whose disk is full, and which therefore cannot reach the log that frees its pages. Once a peer's
// copy is the smaller one, it takes only the freed pages from there.
void FetchFreedPages(VolumeCopy& volume_copy);

// `images` are a peer's pages from the start of `range` to `next_page_id`. Never parks.
void ReplaceDamagedPages(NodeContext& context, DamagedPages& damaged_pages, const DamagedPages::Range& range,
                         const std::vector<PageImage>& images, uint64_t next_page_id);

// Returns nothing if the reply is malformed, or a page fails its checksum. Never parks.
std::optional<std::vector<PageImage>> VerifyImages(const FetchPagesRequest& request,
                                                   const FetchPagesReply& reply, uint64_t lineage_id);

}  // namespace tusker::storage
