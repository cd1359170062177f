#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <string>
#include <vector>

#include "transaction/types.h"

namespace tusker::transaction {

struct RecordedRead {
  TreeId tree;
  std::string lower;  // The key, if `is_single_key`.
  std::string upper;  // As in KeyRange. Empty if `is_single_key`.
  ColumnMask columns;
  bool is_single_key;
  ReadScope scope = ReadScope::kColumns;
  bool is_merged = false;  // It may cover keys that were not read.
};

// Replaces `reads` by fewer that cover all their keys and columns. Stops once they take at most
// `target_bytes`, at `header_bytes` each plus their bounds, or once each tree has one. Repeated reads are
// merged first, and then neighbors in the tree that takes the most bytes. Calls `save` for each read that is
// not a merged one before it merges that with a neighbor.
void CoarsenReads(std::vector<RecordedRead>& reads, size_t header_bytes, size_t target_bytes,
                  absl::FunctionRef<void(const RecordedRead&)> save);

}  // namespace tusker::transaction
