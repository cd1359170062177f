#pragma once

#include <memory>

#include "sql/executor/key_file.h"
#include "sql/executor/key_table.h"

namespace tusker::sql {

// A set of keys that is filled once and then searched. Past the operator budget it moves to a KeyFile.
class KeySet {
 public:
  explicit KeySet(ExecutionState& state) : state_(state), table_(state.GetAccountant(), 0) {}

  void Add(const EqualityKey& key);
  // Call it once, after the last Add.
  void Finish();
  // Before Finish, it may be called only while the set has not spilled.
  bool Contains(const EqualityKey& key);
  bool HasSpilled() const { return file_ != nullptr; }

 private:
  ExecutionState& state_;
  KeyTable table_;
  std::unique_ptr<KeyFile> file_;
};

}  // namespace tusker::sql
