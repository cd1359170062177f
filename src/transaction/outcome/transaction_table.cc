#include "transaction/outcome/transaction_table.h"

#include <algorithm>
#include <bit>
#include <mutex>

#include "common/check.h"
#include "common/fault_injection.h"

namespace tusker::transaction {
namespace {

using Kind = Outcome::Kind;

constexpr TransactionId kIdCeilingStep = 64;
constexpr int64_t kOverflowEntryBytes = 32;
constexpr uint64_t kMovedState = 7;  // The slot's transaction is moving to the overflow map.

// An unfinished state contains the id, so that a compare-and-swap cannot hit the slot's next transaction.
uint64_t EncodeState(TransactionId id, Outcome outcome) {
  return (outcome.IsFinished() ? outcome.lsn : id) << 3 | static_cast<uint64_t>(outcome.kind);
}

Outcome DecodeState(uint64_t state) {
  Outcome outcome{static_cast<Kind>(state & 7)};
  if (outcome.IsFinished()) outcome.lsn = state >> 3;
  return outcome;
}

}  // namespace

TransactionTable::TransactionTable(size_t min_slot_count, ShardedReservation& memory)
    : memory_(memory),
      min_slot_count_(min_slot_count),
      slot_count_(min_slot_count),
      slots_(min_slot_count * kMaxSlotCountFactor),
      overflow_counts_(std::make_unique<std::atomic<uint32_t>[]>(min_slot_count)) {
  TUSKER_CHECK(std::has_single_bit(min_slot_count));
  memory_.Add(min_slot_count * (sizeof(Slot) + sizeof(uint32_t)));
}

void TransactionTable::ResizeRing(size_t factor) {
  const size_t slot_count =
      min_slot_count_ * std::bit_floor(std::clamp<size_t>(factor, 1, kMaxSlotCountFactor));
  const std::lock_guard lock(allocation_lock_);
  const size_t old_slot_count = slot_count_.load();
  if (slot_count == old_slot_count) return;
  // A settled transaction may keep its slot, because no reader needs it.
  const TransactionId next_id = GetNextId();
  for (TransactionId id =
           std::max(GetSettledLimit(), next_id - std::min<TransactionId>(next_id, old_slot_count));
       id < next_id; ++id) {
    EvictTransaction(GetSlot(id));
  }
  slot_count_.store(slot_count);
  if (slot_count < old_slot_count) slots_.Release(slot_count, old_slot_count - slot_count);
  memory_.Add((static_cast<int64_t>(slot_count) - static_cast<int64_t>(old_slot_count)) *
              int64_t{sizeof(Slot)});
}

void TransactionTable::EvictTransaction(Slot& slot) {
  const TransactionId id = slot.id.load(std::memory_order_relaxed);
  if (id == 0 || id < GetSettledLimit()) return;
  CountRarePath("transaction.table_overflow");
  OverflowShard& shard = GetOverflowShard(id);
  const std::lock_guard lock(shard.lock);
  GetOverflowCount(id).fetch_add(1);
  shard.states.emplace_hint(shard.states.end(), id, slot.state.exchange(kMovedState));
  slot.id.store(0);
  memory_.Add(kOverflowEntryBytes);
}

void TransactionTable::Initialize(TransactionId first_id, std::vector<IdRange> aborted_ranges) {
  first_id_ = first_id;
  recovered_aborted_ranges_ = std::move(aborted_ranges);
  memory_.Add(recovered_aborted_ranges_.capacity() * sizeof(IdRange));
  next_id_ = id_ceiling_ = first_id;
  settled_limit_ = finished_limit_ =
      recovered_aborted_ranges_.empty() ? first_id : recovered_aborted_ranges_.front().begin;
}

TransactionId TransactionTable::TryAllocateId(TransactionId reserved_limit) {
  const std::lock_guard lock(allocation_lock_);
  const TransactionId id = next_id_.load(std::memory_order_relaxed);
  if (id >= reserved_limit) return 0;
  if (id >= id_ceiling_.load(std::memory_order_relaxed)) id_ceiling_.store(id + kIdCeilingStep);

  Slot& slot = GetSlot(id);
  EvictTransaction(slot);
  slot.id.store(id, std::memory_order_release);
  slot.state.store(EncodeState(id, {Kind::kActive}), std::memory_order_release);
  next_id_.store(id + 1, std::memory_order_release);
  return id;
}

void TransactionTable::SetOutcome(TransactionId id, Kind previous_kind, Outcome outcome) {
  uint64_t expected_state = EncodeState(id, {previous_kind});
  const uint64_t state = EncodeState(id, outcome);
  if (GetSlot(id).state.compare_exchange_strong(expected_state, state)) return;
  OverflowShard& shard = GetOverflowShard(id);
  const std::lock_guard lock(shard.lock);
  const auto entry = shard.states.find(id);
  TUSKER_CHECK(entry != shard.states.end() && DecodeState(entry->second).kind == previous_kind);
  entry->second = state;
}

uint64_t TransactionTable::LoadState(TransactionId id) const {
  const Slot& slot = GetSlot(id);
  if (slot.id.load() == id) {
    const uint64_t state = slot.state.load();
    if (state != kMovedState && slot.id.load() == id) return state;
  }
  if (GetOverflowCount(id).load() != 0) {
    OverflowShard& shard = GetOverflowShard(id);
    const std::lock_guard lock(shard.lock);
    if (const auto entry = shard.states.find(id); entry != shard.states.end()) return entry->second;
  }
  return EncodeState(id, {Kind::kCommitted});
}

Outcome TransactionTable::LookUp(TransactionId id) const {
  if (id < first_id_) return GetRecoveredOutcome(id);
  for (SpinBackoff backoff;; backoff.Pause()) {
    const Outcome outcome = DecodeState(LoadState(id));
    // The committer is on another thread, and does not park in this state.
    if (outcome.kind != Kind::kCommitting) return outcome;
  }
}

Outcome TransactionTable::GetRecoveredOutcome(TransactionId id) const {
  const auto range = std::partition_point(recovered_aborted_ranges_.begin(), recovered_aborted_ranges_.end(),
                                          [id](const IdRange& candidate) { return candidate.end <= id; });
  if (range == recovered_aborted_ranges_.end() || id < range->begin) return {Kind::kCommitted};
  const Lsn end_lsn = recovery_end_lsn_.load();
  return {end_lsn == 0 ? Kind::kAborted : Kind::kRolledBack, end_lsn};
}

bool TransactionTable::IsSettled(TransactionId id, const Snapshot& horizon) const {
  if (id >= horizon.id_limit) return false;
  const Outcome outcome = GetOutcome(id);
  return outcome.IsFinished() && outcome.lsn <= horizon.lsn;
}

// Returns the first id in [begin, end) whose outcome fails `predicate`, or `end`. Skips dropped ids.
template <typename Predicate>
TransactionId TransactionTable::FindFirstFailing(TransactionId begin, TransactionId end,
                                                 Predicate predicate) const {
  if (begin < first_id_ && !predicate(GetRecoveredOutcome(recovered_aborted_ranges_.front().begin)))
    return begin;
  // In this order: with an outdated slot_count_, ring_begin could pass ids that only a larger ring has.
  const TransactionId next_id = GetNextId();
  const TransactionId ring_begin =
      std::max(first_id_, next_id - std::min<TransactionId>(next_id, slot_count_.load()));
  if (begin < ring_begin) {
    const TransactionId overflow_end = std::min(ring_begin, end);
    TransactionId failing_id = overflow_end;
    for (OverflowShard& shard : overflow_shards_) {
      const std::lock_guard lock(shard.lock);
      for (auto entry = shard.states.lower_bound(begin);
           entry != shard.states.end() && entry->first < failing_id; ++entry) {
        if (!predicate(DecodeState(entry->second))) failing_id = entry->first;
      }
    }
    if (failing_id < overflow_end) return failing_id;
  }
  TransactionId id = std::max(begin, ring_begin);
  while (id < end && predicate(DecodeState(LoadState(id)))) ++id;
  return std::max(begin, std::min(id, end));
}

void TransactionTable::VisitUnfinishedIds(IdRange range, Lsn lsn,
                                          absl::FunctionRef<void(IdRange)> visit) const {
  const auto is_finished = [lsn](Outcome outcome) { return outcome.IsFinished() && outcome.lsn <= lsn; };
  range.begin = std::max(range.begin, GetSettledLimit());
  auto aborted = std::ranges::partition_point(recovered_aborted_ranges_,
                                              [&](IdRange each) { return each.end <= range.begin; });
  for (; aborted != recovered_aborted_ranges_.end() && aborted->begin < range.end; ++aborted) {
    const IdRange overlap{std::max(aborted->begin, range.begin), std::min(aborted->end, range.end)};
    if (overlap.begin < overlap.end && !is_finished(GetRecoveredOutcome(overlap.begin))) visit(overlap);
  }
  for (TransactionId id = std::max(range.begin, first_id_); id < range.end; ++id) {
    id = FindFirstFailing(id, range.end, is_finished);
    // GetOutcome waits for the LSN of a commit that is being appended.
    if (id < range.end && !is_finished(GetOutcome(id))) visit({id, id + 1});
  }
}

void TransactionTable::Prune(std::span<const Snapshot> snapshots) {
  const Snapshot& horizon = snapshots.front();
  const TransactionId next_id = GetNextId();
  finished_limit_.store(FindFirstFailing(finished_limit_.load(), next_id,
                                         [](Outcome outcome) { return outcome.IsFinished(); }));
  settled_limit_.store(
      FindFirstFailing(GetSettledLimit(), std::min(next_id, horizon.id_limit),
                       [&](Outcome outcome) { return outcome.IsFinished() && outcome.lsn <= horizon.lsn; }));
  for (OverflowShard& shard : overflow_shards_) PruneOverflowShard(shard, snapshots);
}

void TransactionTable::PruneOverflowShard(OverflowShard& shard, std::span<const Snapshot> snapshots) {
  // Both the map and `snapshots` ascend by id, so one pass finds for each transaction the lowest LSN among
  // the snapshots that were taken after it began.
  constexpr int kEntriesPerLock = 256;
  auto snapshot = snapshots.begin();
  for (TransactionId resume_id = 0;;) {
    const std::lock_guard lock(shard.lock);
    auto entry = shard.states.lower_bound(resume_id);
    for (int count = 0; count < kEntriesPerLock && entry != shard.states.end(); ++count) {
      while (snapshot->id_limit <= entry->first) ++snapshot;
      const Outcome outcome = DecodeState(entry->second);
      if (outcome.IsFinished() && outcome.lsn <= snapshot->lsn) {
        GetOverflowCount(entry->first).fetch_sub(1);
        entry = shard.states.erase(entry);
        memory_.Add(-kOverflowEntryBytes);
      } else {
        ++entry;
      }
    }
    if (entry == shard.states.end()) return;
    resume_id = entry->first;
  }
}

}  // namespace tusker::transaction
