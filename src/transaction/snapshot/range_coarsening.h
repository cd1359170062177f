#pragma once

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
};

// Replaces `reads` by fewer that cover all their keys and columns. Stops once they take at most
// `target_bytes`, at `header_bytes` each plus their bounds, or once each tree has one. Repeated reads are
// merged first, and then neighbors in the tree that takes the most bytes.
void CoarsenReads(std::vector<RecordedRead>& reads, size_t header_bytes, size_t target_bytes);

}  // namespace tusker::transaction
