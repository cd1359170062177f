#include "transaction/sequences.h"

#include <algorithm>
#include <mutex>
#include <vector>

#include "btree/tree.h"
#include "common/checksum.h"
#include "io/fiber.h"
#include "transaction/root_page.h"
#include "volume/volume.h"

namespace tusker::transaction {
namespace {

// A crash skips up to one range, and each new range delays replies by one flush. So a range grows while it
// lasts less than a second.
constexpr int64_t kMinRangeSize = 32;
constexpr int64_t kMaxRangeSize = 32768;
// A range takes at most one in this many of the remaining values, so that no crash or clone uses up a bounded
// sequence. See journal/bugs/sql/crash-uses-up-bounded-sequence.md.
constexpr int64_t kRemainingValuesPerReservedValue = 1024;
constexpr int64_t kCounterBytes = 192;

std::string MakeKey(SequenceId id) {
  std::string key;
  AppendBigEndian<uint64_t>(key, id);
  return key;
}

// How many increments from `value` stay within the limits.
__int128 CountRemainingValues(int64_t value, const SequenceOptions& options) {
  const __int128 limit = options.increment > 0 ? options.maximum : options.minimum;
  return std::max<__int128>((limit - value) / options.increment, 0);
}

int64_t CountReservableValues(int64_t value, int64_t range_size, const SequenceOptions& options) {
  const __int128 remaining_count = CountRemainingValues(value, options);
  const __int128 share = std::max<__int128>(remaining_count / kRemainingValuesPerReservedValue,
                                            options.is_cyclic ? kMinRangeSize : 0);
  return static_cast<int64_t>(std::min({__int128{range_size}, remaining_count, share}));
}

}  // namespace

Sequences::Partition& Sequences::GetPartition(SequenceId id) {
  return partitions_[HashInteger(id) % kPartitionCount];
}

std::optional<int64_t> Sequences::TryTakeReserved(SessionState& session, SequenceId id,
                                                  const SequenceOptions& options) {
  Partition& partition = GetPartition(id);
  const std::lock_guard lock(partition.lock);
  const auto entry = partition.counters.find(id);
  if (entry == partition.counters.end()) return std::nullopt;
  Counter& counter = entry->second;
  if (counter.reserved_count == 0 || counter.options != options) return std::nullopt;
  --counter.reserved_count;
  ++counter.change_count;
  session.RaiseDependencyLsn(counter.reservation_lsn);
  return counter.state->last_value += options.increment;
}

Sequences::Counter Sequences::LoadCounter(SequenceId id, bool ends_reservation) {
  Partition& partition = GetPartition(id);
  {
    const std::lock_guard lock(partition.lock);
    if (const auto entry = partition.counters.find(id); entry != partition.counters.end()) {
      if (ends_reservation) entry->second.reserved_count = 0;
      return entry->second;
    }
  }
  Counter counter;
  if (std::string value; btree::Tree(pool_, kSequenceTree).Get(MakeKey(id), value)) {
    counter.state = {Load<int64_t>(value.data()), value[sizeof(int64_t)] != 0};
  }
  return counter;
}

void Sequences::StoreCounter(SequenceId id, Counter& counter, SequenceState durable_state) {
  std::string value;
  Append<int64_t>(value, durable_state.last_value);
  Append<uint8_t>(value, durable_state.is_called);
  // Put returns zero if the value is unchanged.
  counter.reservation_lsn =
      std::max(counter.reservation_lsn, btree::Tree(pool_, kSequenceTree).Put(MakeKey(id), value));
  pool_.GetVolume().RequestFlush(counter.reservation_lsn);
  Partition& partition = GetPartition(id);
  const std::lock_guard lock(partition.lock);
  if (partition.counters.insert_or_assign(id, counter).second) memory_.Add(kCounterBytes);
}

std::optional<int64_t> Sequences::GetNextValue(SessionState& session, SequenceId id,
                                               const SequenceOptions& options) {
  if (const auto value = TryTakeReserved(session, id, options)) return value;
  pool_.AdmitWriteIfLogIsFull();
  const std::lock_guard lock(GetPartition(id).write_mutex);
  if (const auto value = TryTakeReserved(session, id, options)) return value;

  Counter counter = LoadCounter(id, /*ends_reservation=*/true);
  const SequenceState state = counter.state.value_or(SequenceState{options.start, false});
  int64_t value = state.last_value;
  if (state.is_called && CountRemainingValues(value, options) > 0) {
    value += options.increment;
  } else if (state.is_called) {
    session.RaiseDependencyLsn(counter.reservation_lsn);
    if (!options.is_cyclic) return std::nullopt;
    value = options.increment > 0 ? options.minimum : options.maximum;
  }
  const int64_t now_ns = io::GetMonotonicNs();
  const bool is_busy = now_ns - counter.reservation_time_ns < kSecond;
  counter.range_size =
      std::clamp(is_busy ? counter.range_size * 2 : counter.range_size / 2, kMinRangeSize, kMaxRangeSize);
  counter.reservation_time_ns = now_ns;
  counter.reserved_count = CountReservableValues(value, counter.range_size, options);
  counter.options = options;
  counter.state = {value, true};
  ++counter.change_count;
  const __int128 range_end = value + __int128{counter.reserved_count} * options.increment;
  status_log_.AppendTimestamp();
  StoreCounter(id, counter, {static_cast<int64_t>(range_end), true});
  session.RaiseDependencyLsn(counter.reservation_lsn);
  return value;
}

void Sequences::UpdateState(SessionState& session, SequenceId id, SequenceUpdate update) {
  pool_.AdmitWriteIfLogIsFull();
  const std::lock_guard lock(GetPartition(id).write_mutex);
  Counter counter = LoadCounter(id, /*ends_reservation=*/true);
  const std::optional<SequenceState> state = update(counter.state, counter.change_count);
  if (!state) return;
  counter.state = state;
  ++counter.change_count;
  status_log_.AppendTimestamp();
  StoreCounter(id, counter, *state);
  session.RaiseDependencyLsn(counter.reservation_lsn);
}

std::optional<SequenceState> Sequences::GetState(SessionState& session, SequenceId id) {
  const std::lock_guard lock(GetPartition(id).write_mutex);
  const Counter counter = LoadCounter(id, /*ends_reservation=*/false);
  session.RaiseDependencyLsn(counter.reservation_lsn);
  return counter.state;
}

void Sequences::Remove(SequenceId id) {
  Partition& partition = GetPartition(id);
  const std::lock_guard write_lock(partition.write_mutex);
  btree::Tree(pool_, kSequenceTree).Erase(MakeKey(id));
  const std::lock_guard lock(partition.lock);
  if (partition.counters.erase(id) != 0) memory_.Add(-kCounterBytes);
}

void Sequences::ReturnUnusedValues() {
  for (Partition& partition : partitions_) {
    const std::lock_guard write_lock(partition.write_mutex);
    std::vector<SequenceId> ids;
    {
      const std::lock_guard lock(partition.lock);
      for (const auto& [id, counter] : partition.counters) {
        if (counter.reserved_count != 0) ids.push_back(id);
      }
    }
    std::sort(ids.begin(), ids.end());  // The map's order differs between processes.
    for (const SequenceId id : ids) {
      Counter counter = LoadCounter(id, /*ends_reservation=*/true);
      StoreCounter(id, counter, *counter.state);
    }
  }
}

}  // namespace tusker::transaction
