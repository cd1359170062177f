// For each row with uncommitted increments, the range of values that its counters can still take.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <array>
#include <optional>
#include <string>
#include <utility>

#include "common/spin_lock.h"
#include "transaction/row.h"
#include "transaction/sharded_reservation.h"

namespace tusker::transaction {

// A value or a change of one counter.
struct CounterAmount {
  uint32_t column_index;
  int64_t amount;
};
using CounterAmounts = absl::InlinedVector<CounterAmount, 2>;

struct CounterRange {
  uint32_t column_index;
  int64_t low;
  int64_t high;
};
using CounterRanges = absl::InlinedVector<CounterRange, 2>;

// Exists while a transaction pins it. Each of those holds RowLockMode::kIncrement, so only increments change
// the row meanwhile, unless the only holder overwrites it. Thread-safe. Never parks.
class EscrowAccount {
 public:
  using RowName = std::pair<TreeId, std::string>;

  const RowName& GetRowName() const { return *row_name_; }

  // Only increments have changed the row after this LSN. Nothing until the first reservation.
  std::optional<Lsn> GetOpeningLsn();

  // Adds `changes` to the pending ones. Returns the counters' ranges without them, over all outcomes of the
  // other pending changes, of which `own_changes` count as certain. The first call opens the account with
  // `latest_values`, which the caller has read at `latest_lsn` after pinning it. Returns nothing, and
  // reserves nothing, if the account cannot describe the row.
  std::optional<CounterRanges> Reserve(const CounterAmounts& changes, const CounterAmounts& own_changes,
                                       const CounterAmounts& latest_values, Lsn latest_lsn);
  // Ends a reservation.
  void Settle(const CounterAmounts& changes, bool is_committed);
  // While it is set, Reserve fails.
  void SetOverwritten(bool is_overwritten);

 private:
  friend class EscrowTable;

  // Sums of 64-bit changes need more bits.
  struct Counter {
    uint32_t column_index;
    __int128 low;   // The committed value plus all pending decreases.
    __int128 high;  // Likewise with the increases.
  };

  Counter* FindCounter(uint32_t column_index);

  const RowName* row_name_ = nullptr;
  uint32_t pin_count_ = 0;  // Guarded by the lock of its EscrowTable::Partition.

  SpinLock lock_;  // Guards the rest.
  bool is_overwritten_ = false;
  std::optional<Lsn> opening_lsn_;
  absl::InlinedVector<Counter, 1> counters_;
};

// Thread-safe. Never parks.
class EscrowTable {
 public:
  // Keeps a row's account alive. Destroy it before releasing the row's lock.
  class Pin {
   public:
    Pin(EscrowTable& table, TreeId tree, std::string_view key);
    Pin(Pin&& other) noexcept : table_(other.table_), account_(std::exchange(other.account_, nullptr)) {}
    ~Pin();

    EscrowAccount& GetAccount() const { return *account_; }

   private:
    EscrowTable& table_;
    EscrowAccount* account_;
  };

  explicit EscrowTable(ShardedReservation& memory) : memory_(memory) {}

 private:
  struct alignas(64) Partition {
    SpinLock lock;
    absl::node_hash_map<EscrowAccount::RowName, EscrowAccount> accounts;
  };

  Partition& GetPartition(TreeId tree, std::string_view key);

  ShardedReservation& memory_;
  std::array<Partition, 16> partitions_;
};

}  // namespace tusker::transaction
