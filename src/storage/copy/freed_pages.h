// Frees the dropped pages of a copy whose disk is full, and which therefore cannot reach the log that frees
// them.
#pragma once

namespace tusker::storage {

class VolumeCopy;

// Once a peer's copy is the smaller one, takes only the freed pages from there. It stores and folds them
// with the disk reserve. Parks.
void FetchFreedPages(VolumeCopy& volume_copy);

}  // namespace tusker::storage
