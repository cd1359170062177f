#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/executor/operator_sorter.h"

namespace tusker::sql {

// A spilled multimap from keys to payloads, which is filled once and then searched. Records are in blocks
// ordered by hash, so a search reads one block, plus the records that match.
class KeyFile {
 public:
  explicit KeyFile(ExecutionState& state)
      : state_(state), sorter_(state), file_(state.GetContext().spill_space, state.GetAccountant()) {}

  void Add(std::string_view key, std::string_view payload);
  // Call it once, after the last Add.
  void Finish();

  // After Finish: adds all records to `target`.
  void CopyTo(KeyFile& target);

  // Starts before the records with `key`, which come in the order in which they were added.
  void Seek(std::string_view key);
  bool Next();
  // Valid until the next call of Seek or Next.
  std::string_view GetPayload() const { return reader_->GetPayload(); }

 private:
  struct Block {
    uint64_t first_hash;
    SpillFile::Extent extent;
  };

  // Returns the hash.
  uint64_t SetSortKey(std::string_view key);

  ExecutionState& state_;
  OperatorSorter sorter_;
  SpillFile file_;
  std::vector<Block> blocks_;  // Keys with the same hash are in the same block.
  std::string sort_key_;
  std::optional<SpillReader> reader_;
};

}  // namespace tusker::sql
