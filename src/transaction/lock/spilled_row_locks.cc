#include "transaction/lock/spilled_row_locks.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <mutex>

#include "btree/cursor.h"
#include "btree/entry_editor.h"
#include "common/checksum.h"
#include "common/fault_injection.h"
#include "io/fiber.h"
#include "transaction/atomic_maximum.h"
#include "transaction/lock/lock_request.h"

namespace tusker::transaction {
namespace {

// Bounds their memory, and the lookups for one lock of an old transaction.
constexpr size_t kMaxFinishedHolderCount = 1024;

// The value of an entry: for each mode, the sequence with which it was first acquired, or zero.
using ModeSequences = std::array<uint32_t, 4>;

std::string_view AsBytes(const ModeSequences& sequences) {
  return {reinterpret_cast<const char*>(sequences.data()), sizeof sequences};
}

ModeSequences ReadSequences(const btree::Tree& tree, std::string_view key) {
  std::string value;
  return tree.Get(key, value) ? Load<ModeSequences>(value.data()) : ModeSequences{};
}

}  // namespace

std::string SpilledRowLocks::MakeKey(TreeId tree, std::string_view row_key) {
  constexpr size_t kMaxPrefixBytes = 48;
  std::string key;
  AppendBigEndian<TreeId>(key, tree);
  key.append(row_key.substr(0, kMaxPrefixBytes));
  if (row_key.size() > kMaxPrefixBytes) Append<uint64_t>(key, HashBytes(row_key));
  return key;
}

SpilledRowLocks::Holders::iterator SpilledRowLocks::FindHolder(Holders& holders, TransactionId id) {
  return std::ranges::find(holders, id, &Holder::id);
}

bool SpilledRowLocks::IsReleased(TransactionId holder_id, uint32_t sequence) {
  for (Holders* holders : {&holders_, &finished_holders_}) {
    if (const auto holder = FindHolder(*holders, holder_id); holder != holders->end())
      return holder->released_sequences.Contains(sequence);
  }
  return false;
}

void SpilledRowLocks::Add(TransactionId holder_id, TreeId lock_tree, std::string_view key, RowLockMode mode,
                          uint32_t sequence, const SequenceRanges& undone_sequences) {
  const auto mode_index = static_cast<size_t>(mode);
  {
    const std::lock_guard lock(lock_);
    auto holder = FindHolder(holders_, holder_id);
    if (holder == holders_.end()) {
      CountRarePath("transaction.row_locks_spilled");
      holder = holders_.insert(holder, {holder_id, lock_tree});
      holder_count_.store(holders_.size());
    }
    holder->last_sequence = std::max(holder->last_sequence, sequence);
    holder->modes[GetTree(key)] |= 1 << mode_index;
  }
  btree::EntryEditor editor(btree::Tree(pool_, lock_tree), key);
  while (!editor.Reserve(sizeof(ModeSequences))) {
  }
  auto sequences = editor.Exists() ? Load<ModeSequences>(editor.GetEntry().value.data()) : ModeSequences{};
  if (const uint32_t old_sequence = sequences[mode_index];
      old_sequence != 0 && !undone_sequences.Contains(old_sequence)) {
    const std::lock_guard lock(lock_);
    if (!IsReleased(holder_id, old_sequence)) return;
  }
  sequences[mode_index] = sequence;
  editor.Put(AsBytes(sequences));
  editor.Commit();
}

bool SpilledRowLocks::Contains(TreeId lock_tree, std::string_view key, RowLockMode mode) const {
  return ReadSequences(btree::Tree(pool_, lock_tree), key)[static_cast<size_t>(mode)] != 0;
}

void SpilledRowLocks::ReleaseSequences(TransactionId holder_id, SequenceRanges& sequences) {
  const std::lock_guard lock(lock_);
  if (const auto holder = FindHolder(holders_, holder_id); holder != holders_.end())
    sequences.MoveFrom(/*begin=*/0, holder->released_sequences);
}

void SpilledRowLocks::RollBack(TransactionId holder_id, uint32_t first_sequence) {
  TreeId lock_tree = 0;
  {
    const std::lock_guard lock(lock_);
    const auto holder = FindHolder(holders_, holder_id);
    if (holder == holders_.end() || holder->last_sequence < first_sequence) return;
    lock_tree = holder->lock_tree;
  }
  const btree::Tree tree(pool_, lock_tree);
  btree::Cursor cursor(tree, buffer::AccessHint::kScan);
  for (bool has_entry = cursor.SeekToFirst(); has_entry; has_entry = cursor.Next(), io::YieldIfNeeded()) {
    auto sequences = Load<ModeSequences>(cursor.GetEntry().value.data());
    if (*std::max_element(sequences.begin(), sequences.end()) < first_sequence) continue;
    for (uint32_t& sequence : sequences) sequence = sequence < first_sequence ? sequence : 0;
    if (sequences == ModeSequences{}) {
      tree.Erase(cursor.GetEntry().key);
    } else {
      tree.Put(cursor.GetEntry().key, AsBytes(sequences));
    }
  }
  const std::lock_guard lock(lock_);
  FindHolder(holders_, holder_id)->last_sequence = first_sequence - 1;
}

void SpilledRowLocks::StampTables(const Holder& holder) {
  for (const auto& [tree, modes] : holder.modes) {
    for (size_t mode = 0; mode < kModeCount; ++mode) {
      if ((modes >> mode & 1) != 0) stamps_.Raise(tree, mode, holder.stamp);
    }
  }
}

int64_t SpilledRowLocks::EstimateBytes(const Holder& holder) {
  return static_cast<int64_t>(2 * sizeof(Holder) + holder.modes.capacity() * 3 * sizeof(TreeId));
}

// The stamp is at most the LSN of the holder's commit or rollback, which decides when its tree is freed.
void SpilledRowLocks::Release(TransactionId holder_id, Lsn commit_lsn) {
  int64_t added_bytes = 0;
  {
    const std::lock_guard lock(lock_);
    const auto holder = FindHolder(holders_, holder_id);
    if (holder == holders_.end()) return;
    holder->stamp = commit_lsn != 0 ? commit_lsn : newest_commit_lsn_.load();
    RaiseAtomic(newest_stamp_, holder->stamp);
    added_bytes = EstimateBytes(*holder);
    finished_holders_.splice(finished_holders_.begin(), holders_, holder);
    holder_count_.store(holders_.size());
    if (finished_holders_.size() > kMaxFinishedHolderCount) {
      StampTables(finished_holders_.back());
      added_bytes -= EstimateBytes(finished_holders_.back());
      finished_holders_.pop_back();
    }
  }
  memory_.Add(added_bytes);
}

void SpilledRowLocks::SetHorizon(Lsn lsn) {
  int64_t released_bytes = 0;
  {
    const std::lock_guard lock(lock_);
    for (; !finished_holders_.empty() && finished_holders_.back().stamp <= lsn; finished_holders_.pop_back())
      released_bytes += EstimateBytes(finished_holders_.back());
  }
  if (released_bytes != 0) memory_.Add(-released_bytes);
}

bool SpilledRowLocks::HasLock(TransactionId holder_id, TreeId lock_tree, std::string_view key,
                              LockModeSet modes) {
  const ModeSequences sequences = ReadSequences(btree::Tree(pool_, lock_tree), key);
  for (size_t mode = 0; mode < kModeCount; ++mode) {
    if (sequences[mode] == 0 || (modes >> mode & 1) == 0) continue;
    const std::lock_guard lock(lock_);
    if (!IsReleased(holder_id, sequences[mode])) return true;
  }
  return false;
}

SpilledRowLocks::Conflict SpilledRowLocks::Search(TransactionId requester, const Snapshot& snapshot,
                                                  TreeId tree, std::string_view row_key, RowLockMode mode) {
  struct Candidate {
    TransactionId id;
    TreeId lock_tree;
    bool is_finished;
    Lsn stamp;  // Unless it is finished, the one to use if it turns out to have aborted.
  };
  const LockModeSet conflicting_modes = GetConflictingModes(LockKind::kRow, static_cast<uint8_t>(mode));
  const auto may_conflict = [&](const Holder& holder) {
    const auto modes = holder.modes.find(tree);
    return holder.id != requester && modes != holder.modes.end() && (modes->second & conflicting_modes) != 0;
  };
  absl::InlinedVector<Candidate, 2> candidates;
  {
    const std::lock_guard lock(lock_);
    for (const Holder& holder : holders_) {
      if (may_conflict(holder))
        candidates.push_back({holder.id, holder.lock_tree, false, newest_commit_lsn_.load()});
    }
    if (newest_stamp_.load() > snapshot.lsn) {
      for (const Holder& holder : finished_holders_) {
        if (holder.stamp > snapshot.lsn && may_conflict(holder))
          candidates.push_back({holder.id, holder.lock_tree, true, holder.stamp});
      }
    }
  }
  Conflict conflict;
  const std::string key = candidates.empty() ? std::string() : MakeKey(tree, row_key);
  // The caller's snapshot keeps a tree from being freed if its holder is active now, or has a newer stamp.
  for (Candidate& holder : candidates) {
    if (!holder.is_finished) {
      const Outcome outcome = transactions_.GetOutcome(holder.id);
      if (outcome.kind == Outcome::Kind::kActive) {
        if (HasLock(holder.id, holder.lock_tree, key, conflicting_modes)) conflict.holder = holder.id;
        continue;
      }
      if (outcome.kind == Outcome::Kind::kCommitted) holder.stamp = outcome.lsn;
    }
    if (holder.stamp > std::max(snapshot.lsn, conflict.stamp) &&
        HasLock(holder.id, holder.lock_tree, key, conflicting_modes)) {
      conflict.stamp = holder.stamp;
    }
  }
  const auto stamps = stamps_.Get(tree);
  for (size_t other_mode = 0; other_mode < kModeCount; ++other_mode) {
    if ((conflicting_modes >> other_mode & 1) != 0)
      conflict.stamp = std::max(conflict.stamp, stamps[other_mode]);
  }
  return conflict;
}

}  // namespace tusker::transaction
