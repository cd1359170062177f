// Copies what a replica lacks from its peers. Each function parks, and returns when nothing is left to do or
// no peer can help.
#pragma once

#include "storage/pages/page_service.h"

namespace tusker::storage {

class Replica;

// Fills the gap between the replica's log and its writer's stream: from a peer's log or, once the peers have
// recycled that, from the committed images of the pages that changed.
void CatchUp(Replica& replica);

// Fills the replica's LogSpool.
void SpoolLog(Replica& replica);

void RepairDamagedPages(Replica& replica);

// For a copy without a writer: asks the peers how much of its tail has committed, so that it can leave
// memory.
void FetchCommitPoint(Replica& replica);

// For a copy whose disk is full, and which therefore cannot reach the log that frees its pages. Once a peer's
// copy is the smaller one, it takes only the freed pages from there.
void FetchFreedPages(Replica& replica);

// Returns nothing if the reply is malformed, or a page fails its checksum. Never parks.
std::optional<std::vector<PageImage>> VerifyImages(const FetchPagesRequest& request,
                                                   const FetchPagesReply& reply, uint64_t lineage_id);

}  // namespace tusker::storage
