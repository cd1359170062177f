// Fetches the log that a copy lacks from its peers. Each function parks, and returns when nothing is left to
// do or no peer can help.
#pragma once

namespace tusker::storage {

class VolumeCopy;

// Fills the gap between the copy's log and its writer's stream: from a peer's log or, once the peers have
// recycled that, from the committed images of the pages that changed.
void CatchUp(VolumeCopy& volume_copy);

// Fills the copy's LogSpool.
void SpoolLog(VolumeCopy& volume_copy);

// For a copy without a writer: asks the peers how much of its tail has committed, so that it can leave
// memory.
void FetchCommitPoint(VolumeCopy& volume_copy);

}  // namespace tusker::storage
