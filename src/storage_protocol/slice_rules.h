// The rules that keep a sliced volume durable. Pure functions of their arguments.
#pragma once

#include "storage_protocol/slice_messages.h"

namespace tusker::storage {

// A report of zeros if the node has not reported that copy.
SliceCopyReport FindCopyReport(const SliceStatus& status, std::string_view node_name, uint32_t slice_index);

// The next five require `status.map`.

// The fourth-highest checkpoint of the slice's members, so one of them survives any three losses.
Lsn FindSliceReleasePoint(const SliceStatus& status, uint32_t slice_index);

// The lowest of those. No slice needs the log before it.
Lsn FindReleasePoint(const SliceStatus& status);

// The size of one copy of every slice, or nothing unless each slice has a complete copy that answers.
std::optional<uint64_t> SumStoredBytes(const SliceStatus& status);

// True if the copy is complete, and the retained log continues it.
bool IsCopyComplete(const SliceStatus& status, std::string_view node_name, uint32_t slice_index);

// True once the slice's members alone cover every release point that was computed under an earlier map.
bool CanRemoveLeavingCopies(const SliceStatus& status, uint32_t slice_index);

// Refuses a successor of `status.map` under which three losses could lose a page.
absl::Status CheckSliceMapChange(const SliceStatus& status, const SliceMap& next_map);

}  // namespace tusker::storage
