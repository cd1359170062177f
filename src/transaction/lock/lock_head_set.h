// The locks of one bucket of the lock table, by name.
#pragma once

#include <cstdint>
#include <vector>

#include "absl/functional/function_ref.h"
#include "transaction/lock/lock_request.h"

namespace tusker::transaction {

// One word: a single chain while there are few locks, and a hash table of chains while there are many, as
// when thousands of open transactions wait. It does not own the locks. Not thread-safe.
class LockHeadSet {
 public:
  static constexpr int64_t kMaxBytesPerHead = 4 * sizeof(void*);

  LockHeadSet() = default;
  LockHeadSet(const LockHeadSet&) = delete;
  LockHeadSet& operator=(const LockHeadSet&) = delete;
  ~LockHeadSet() { delete GetTable(); }

  LockHead* Find(LockName name) const;
  void Insert(LockHead* head);
  void Remove(LockHead* head);
  // `visit` may destroy its argument if the set is destroyed next.
  void ForEach(absl::FunctionRef<void(LockHead&)> visit) const;

 private:
  struct Table {
    size_t head_count = 0;
    std::vector<LockHead*> chains;  // A power of two.
  };

  Table* GetTable() const;
  LockHead* const& GetChain(LockName name) const;
  LockHead*& GetChain(LockName name);
  void Rehash(size_t chain_count);

  LockHead* root_ = nullptr;  // The only chain, or the address of a Table plus one.
};

}  // namespace tusker::transaction
