#include "transaction/lock/spilled_stamps.h"

#include <algorithm>

#include "btree/cursor.h"
#include "common/check.h"
#include "common/fault_injection.h"
#include "io/wait_event.h"
#include "transaction/atomic_maximum.h"
#include "transaction/engine_core.h"
#include "transaction/transaction.h"

namespace tusker::transaction {
namespace {

// Bounds the memory for the list, and the lookups for one lock of an old transaction.
constexpr size_t kMaxTreeCount = 1024;

// An entry's key is this prefix and the mode. Its value is the stamp. Spilling bucket by bucket appends.
std::string MakeKeyPrefix(uint64_t name_hash) {
  std::string key;
  AppendBigEndian<uint16_t>(key, name_hash % LockTable::kBucketCount);
  AppendBigEndian<uint64_t>(key, name_hash);
  return key;
}

}  // namespace

void SpilledStamps::Run() {
  for (signal_.Wait(); !signal_.IsStopped(); signal_.Wait()) {
    signal_.Clear();
    const auto spill = [this] {
      if (core_.locks.GetOverflowLoad() != OverflowStamps::Load::kLow && CanSpill()) SpillStamps();
    };
    if (!core_.RunWithRetries(signal_, spill)) return;
    ReportProgress();
  }
}

void SpilledStamps::ReportProgress() {
  const std::lock_guard lock(mutex_);
  wait_deadline_ns_ = 0;
  progress_.NotifyAll();
}

bool SpilledStamps::CanSpill() {
  const std::lock_guard lock(lock_);
  return trees_.size() < kMaxTreeCount;
}

void SpilledStamps::WaitForRoom() {
  for (OverflowStamps::Load load = core_.locks.GetOverflowLoad();
       load != OverflowStamps::Load::kLow && CanSpill(); load = core_.locks.GetOverflowLoad()) {
    signal_.Notify();
    if (load != OverflowStamps::Load::kHigh) return;
    std::unique_lock lock(mutex_);
    // The spill may be waiting for storage.
    if (wait_deadline_ns_ == 0) wait_deadline_ns_ = io::GetMonotonicNs() + kSecond;
    if (io::GetMonotonicNs() >= wait_deadline_ns_ || core_.locks.GetOverflowLoad() != load) return;
    const io::WaitEventScope wait_event(io::WaitEvent::kMemory);
    progress_.WaitUntil(lock, wait_deadline_ns_);
  }
}

void SpilledStamps::SpillStamps() {
  CountRarePath("transaction.stamps_spilled");
  SessionState session;
  Transaction transaction(core_.engine, session);
  Statement statement;
  transaction.BeginStatement(statement, {.is_rerunnable = false});
  const btree::Tree tree(core_.pool, transaction.CreateTree());
  std::vector<std::string> keys;
  std::vector<Lsn> lsns;
  std::vector<btree::Entry> entries;
  for (size_t index = 0; index < LockTable::kBucketCount && !signal_.IsStopped(); ++index) {
    std::vector<LockStamp> stamps = core_.locks.CopyOverflowStamps(index);
    if (stamps.empty()) continue;
    std::ranges::sort(stamps, {}, GetStampIdentity);
    constexpr size_t kBatchStampCount = 256;
    Lsn newest_stamp = 0;
    for (size_t first = 0; first < stamps.size(); first += kBatchStampCount) {
      keys.clear();
      lsns.clear();
      entries.clear();
      for (const LockStamp& stamp :
           std::span(stamps).subspan(first, std::min(kBatchStampCount, stamps.size() - first))) {
        keys.push_back(MakeKeyPrefix(stamp.name_hash) + static_cast<char>(stamp.mode));
        lsns.push_back(stamp.lsn);
        newest_stamp = std::max<Lsn>(newest_stamp, stamp.lsn);
      }
      for (size_t offset = 0; offset < keys.size(); ++offset)
        entries.push_back({keys[offset], {reinterpret_cast<const char*>(&lsns[offset]), sizeof(Lsn)}});
      TUSKER_CHECK(tree.InsertSorted(entries) == entries.size());
    }
    // In this order, a stamp is never in neither place.
    PublishTree({tree.GetRootPage(), newest_stamp});
    core_.locks.RemoveOverflowStamps(index, stamps);
    ReportProgress();
    io::YieldIfNeeded();
  }
}

void SpilledStamps::PublishTree(StampTree tree) {
  const std::lock_guard lock(lock_);
  if (trees_.empty() || trees_.back().tree != tree.tree) trees_.push_back(tree);
  trees_.back().newest_stamp = std::max(trees_.back().newest_stamp, tree.newest_stamp);
  RaiseAtomic(newest_stamp_, tree.newest_stamp);
}

void SpilledStamps::SetHorizon(Lsn lsn) {
  const std::lock_guard lock(lock_);
  std::erase_if(trees_, [lsn](const StampTree& tree) { return tree.newest_stamp <= lsn; });
}

Lsn SpilledStamps::Search(LockName name, RowLockMode mode, const Snapshot& snapshot) {
  std::vector<StampTree> trees;
  {
    const std::lock_guard lock(lock_);
    std::copy_if(trees_.rbegin(), trees_.rend(), std::back_inserter(trees),
                 [&](const StampTree& tree) { return tree.newest_stamp > snapshot.lsn; });
  }
  const std::string prefix = MakeKeyPrefix(HashLockName(name));
  Lsn stamp = 0;
  for (const StampTree& tree : trees) {
    if (tree.newest_stamp <= stamp) continue;
    btree::Cursor cursor(btree::Tree(core_.pool, tree.tree));
    for (bool has_entry = cursor.SeekAtOrAfter(prefix);
         has_entry && cursor.GetEntry().key.starts_with(prefix); has_entry = cursor.Next()) {
      if (DoModesConflict(name.kind, static_cast<uint8_t>(mode), cursor.GetEntry().key.back()))
        stamp = std::max(stamp, Load<Lsn>(cursor.GetEntry().value.data()));
    }
    io::YieldIfNeeded();
  }
  return stamp;
}

}  // namespace tusker::transaction
