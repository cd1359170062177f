// Copies what a replica lacks from its peers. Each function parks, and returns when nothing is left to do or
// no peer can help.
#pragma once

namespace tusker::storage {

class Replica;

// Fills the gap between the replica's log and its writer's stream: from a peer's log or, once the peers have
// recycled that, from the committed images of the pages that changed.
void CatchUp(Replica& replica);

// Fills the replica's LogSpool.
void SpoolLog(Replica& replica);

void RepairDamagedPages(Replica& replica);

}  // namespace tusker::storage
