#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "sql/executor/key_table.h"
#include "sql/executor/operator_sorter.h"

namespace tusker::sql {

// A set of keys that is filled once and then searched. Past the operator budget the keys move to a
// spill file, in blocks ordered by hash, and a search reads one block.
class KeySet {
 public:
  explicit KeySet(ExecutionState& state) : state_(state), table_(state.GetAccountant(), 0) {}

  void Add(const EqualityKey& key);
  // Call it once, after the last Add.
  void Finish();
  // Before Finish, it may be called only while the set has not started to spill.
  bool Contains(const EqualityKey& key);
  bool IsSpilling() const { return sorter_ != nullptr; }

 private:
  struct Block {
    uint64_t first_hash;
    SpillFile::Extent extent;
  };

  void AddToSorter(std::string_view key);

  ExecutionState& state_;
  KeyTable table_;
  std::unique_ptr<OperatorSorter> sorter_;
  std::string sort_key_;
  std::unique_ptr<SpillFile> file_;
  std::vector<Block> blocks_;  // Keys with the same hash are in the same block.
};

}  // namespace tusker::sql
