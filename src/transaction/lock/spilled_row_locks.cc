#include "transaction/lock/spilled_row_locks.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <mutex>

#include "btree/cursor.h"
#include "btree/entry_editor.h"
#include "common/checksum.h"
#include "common/fault_injection.h"
#include "io/fiber.h"
#include "transaction/lock/lock_request.h"

namespace tusker::transaction {
namespace {

// The value of an entry: for each mode, the sequence with which it was first acquired, or zero.
using ModeSequences = std::array<uint32_t, 4>;

std::string_view AsBytes(const ModeSequences& sequences) {
  return {reinterpret_cast<const char*>(sequences.data()), sizeof sequences};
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

std::vector<SpilledRowLocks::Holder>::iterator SpilledRowLocks::FindHolder(TransactionId id) {
  return std::find_if(holders_.begin(), holders_.end(),
                      [id](const Holder& holder) { return holder.id == id; });
}

void SpilledRowLocks::Add(TransactionId holder_id, TreeId lock_tree, std::string_view key, RowLockMode mode,
                          uint32_t sequence) {
  const auto mode_index = static_cast<size_t>(mode);
  {
    const std::lock_guard lock(lock_);
    auto holder = FindHolder(holder_id);
    if (holder == holders_.end()) {
      CountRarePath("transaction.row_locks_spilled");
      holder = holders_.insert(holder, {holder_id, lock_tree});
      holder_count_.store(holders_.size());
    }
    holder->last_sequence = std::max(holder->last_sequence, sequence);
    holder->modes[LoadBigEndian<TreeId>(key.data())] |= 1 << mode_index;
  }
  btree::EntryEditor editor(btree::Tree(pool_, lock_tree), key);
  while (!editor.Reserve(sizeof(ModeSequences))) {
  }
  auto sequences = editor.Exists() ? Load<ModeSequences>(editor.GetEntry().value.data()) : ModeSequences{};
  if (sequences[mode_index] != 0) return;
  sequences[mode_index] = sequence;
  editor.Put(AsBytes(sequences));
  editor.Commit();
}

void SpilledRowLocks::RollBack(TransactionId holder_id, uint32_t first_sequence) {
  TreeId lock_tree = 0;
  {
    const std::lock_guard lock(lock_);
    const auto holder = FindHolder(holder_id);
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
  FindHolder(holder_id)->last_sequence = first_sequence - 1;
}

void SpilledRowLocks::Stamp(const Holder& holder) {
  const Lsn stamp = newest_commit_lsn_.load();
  for (const auto& [tree, modes] : holder.modes) {
    for (size_t mode = 0; mode < kModeCount; ++mode) {
      if ((modes >> mode & 1) != 0) stamps_.Raise(tree, mode, stamp);
    }
  }
  newest_stamp_.store(stamp);
}

void SpilledRowLocks::Release(TransactionId holder_id) {
  const std::lock_guard lock(lock_);
  const auto holder = FindHolder(holder_id);
  if (holder == holders_.end()) return;
  Stamp(*holder);
  holders_.erase(holder);
  holder_count_.store(holders_.size());
}

SpilledRowLocks::Conflict SpilledRowLocks::Search(TransactionId requester, TreeId tree,
                                                  std::string_view row_key, RowLockMode mode) {
  const LockModeSet conflicting_modes = GetConflictingModes(LockKind::kRow, static_cast<uint8_t>(mode));
  absl::InlinedVector<std::pair<TransactionId, TreeId>, 2> candidates;
  {
    const std::lock_guard lock(lock_);
    for (const Holder& holder : holders_) {
      const auto modes = holder.modes.find(tree);
      if (holder.id != requester && modes != holder.modes.end() && (modes->second & conflicting_modes) != 0) {
        candidates.emplace_back(holder.id, holder.lock_tree);
      }
    }
  }
  Conflict conflict;
  std::string value;
  for (const auto& [holder_id, lock_tree] : candidates) {
    // If the holder is active now, the caller's snapshot keeps its tree from being freed.
    if (transactions_.GetOutcome(holder_id).kind != Outcome::Kind::kActive) {
      conflict.stamp = newest_commit_lsn_.load();
    } else if (btree::Tree(pool_, lock_tree).Get(MakeKey(tree, row_key), value)) {
      const auto sequences = Load<ModeSequences>(value.data());
      for (size_t other_mode = 0; other_mode < kModeCount; ++other_mode) {
        if (sequences[other_mode] != 0 && (conflicting_modes >> other_mode & 1) != 0)
          conflict.holder = holder_id;
      }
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
