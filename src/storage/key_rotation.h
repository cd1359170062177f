// Replaces the files that a node finds at its start without encryption, or under another key than the current
// one. Log thread only.
#pragma once

#include "storage/shard/page_shard.h"

namespace tusker::storage {

// A KeyCheck. It fails if the node lacks the key, and adds the file to `context.old_key_paths` unless that
// key is known to be current.
absl::Status CheckAndRecordKey(NodeContext& context, const std::string& path, std::optional<uint32_t> key_id);
// The same for the run files of `root`, whatever their headers have shown.
absl::Status CheckAndRecordKeys(NodeContext& context, const StoreRoot& root);

// Returns once `context.old_key_paths` is empty. Scrubs rewrite the run files. The journal's recovery has
// already started to replace its segments, and retained log expires by itself. Parks.
void ReplaceFilesWithOldKeys(NodeContext& context, absl::FunctionRef<void(ShardFilter)> scrub_shards);

}  // namespace tusker::storage
