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
  // Adds the keys of `other`, which has finished. Both have spilled.
  void AddAll(KeySet& other) {
    other.file_->CopyTo(*file_);
    key_count_ += other.key_count_;
  }
  // Call it once, after the last Add.
  void Finish();
  // Before Finish, it may be called only while the set has not spilled.
  bool Contains(const EqualityKey& key);
  uint64_t GetAddedCount() const { return key_count_; }
  bool HasSpilled() const { return file_ != nullptr; }

 private:
  ExecutionState& state_;
  KeyTable table_;
  std::unique_ptr<KeyFile> file_;
  uint64_t key_count_ = 0;
};

}  // namespace tusker::sql
