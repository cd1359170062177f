#include "transaction/outcome/session_marks.h"

#include "btree/cursor.h"
#include "buffer/mini_transaction.h"
#include "io/fiber.h"
#include "transaction/atomic_maximum.h"
#include "transaction/root_page.h"
#include "volume/volume.h"

namespace tusker::transaction {
namespace {

// An entry for this id says that marks of its compute have expired. No session has it.
constexpr uint32_t kExpirySessionId = 0;
// In place of a compute's id, for the marks that never expire. WritesMarks is false for it.
constexpr uint64_t kAnyComputeId = 1;
constexpr int64_t kReleasedIdBytes = 32;
// More than one, so that the tree shrinks while marks are written.
constexpr int kErasuresPerWrite = 2;
// WriteAgain also erases marks, once in this many writes.
constexpr uint64_t kErasureInterval = 64;

using Kind = SessionMarks::Kind;

// The ids of the releases without marks are odd.
bool WritesMarks(uint64_t compute_id) { return compute_id != 0 && compute_id % 2 == 0; }

std::string MakeKey(uint64_t compute_id, uint32_t session_id, Kind kind = Kind::kChange) {
  std::string key;
  AppendBigEndian<uint64_t>(key, compute_id);
  AppendBigEndian<uint32_t>(key, session_id);
  if (kind != Kind::kChange) key += static_cast<char>(kind);
  return key;
}

}  // namespace

uint64_t SessionMarks::BeginCompute(uint64_t random) {
  start_ns_ = clock_.GetMonotonicNs();
  expiry_key_ = "";
  return compute_id_ = (random | 2) & ~uint64_t{1};
}

btree::Tree SessionMarks::OpenTree() {
  if (tree_ == 0) tree_ = RootPage::Read(pool_).session_mark_tree;
  if (tree_ == 0) {
    buffer::MiniTransaction mini_transaction(pool_);
    const buffer::LatchedPage root = mini_transaction.Latch(kRootPage);
    const TreeId tree = btree::Tree::Create(mini_transaction);
    mini_transaction.WriteValue<TreeId>(root, kSessionMarkTreeOffset, tree);
    mini_transaction.Commit();
    tree_ = tree;
  }
  return {pool_, tree_.load()};
}

Lsn SessionMarks::PutMark(const btree::Tree& tree, uint32_t session_id, Kind kind, std::string_view payload) {
  std::string value;
  Append<uint64_t>(value, ++newest_number_);
  return tree.Put(MakeKey(compute_id_, session_id, kind), value.append(payload));
}

Lsn SessionMarks::Write(uint32_t session_id, Kind kind, std::string_view payload) {
  const std::lock_guard lock(write_mutex_);
  const btree::Tree tree = OpenTree();
  for (int index = 0; index < kErasuresPerWrite; ++index) {
    EraseReleasedMark(tree);
    EraseExpiredMark(tree);
  }
  return PutMark(tree, session_id, kind, payload);
}

// No erasure can be under way for such a session, because its id is not released.
Lsn SessionMarks::WriteAgain(uint32_t session_id, Kind kind, std::string_view payload) {
  if (tree_ == 0 || newest_number_ % kErasureInterval == 0) return Write(session_id, kind, payload);
  return PutMark({pool_, tree_.load()}, session_id, kind, payload);
}

bool SessionMarks::CanWriteNow() const {
  volume::Volume& volume = pool_.GetVolume();
  return compute_id_ != 0 && volume.GetQuorumState() == volume::QuorumState::kAvailable &&
         volume.HasLogSpace();
}

bool SessionMarks::TryWriteTermination(uint32_t session_id, std::optional<int64_t> detached_start_us) {
  if (!CanWriteNow()) return false;
  try {
    Lsn lsn = Write(session_id, Kind::kTermination);
    if (detached_start_us)
      lsn = btree::Tree(pool_, tree_.load())
                .Put(MakeKey(kAnyComputeId, session_id), std::to_string(*detached_start_us));
    Release(session_id, kRetentionNs);
    RaiseAtomic(termination_lsn_, lsn);
    return true;
  } catch (const Error&) {
    return false;
  }
}

bool SessionMarks::TryForbidResumption(uint32_t session_id) {
  if (!expects_resumptions_ || clock_.GetMonotonicNs() - start_ns_ >= kRetentionNs || !CanWriteNow())
    return false;
  try {
    if (FindMark(compute_id_, session_id, Kind::kTermination).value_or(Mark()).number != 0) return false;
    if (!TryWriteTermination(session_id)) return false;
    std::string value;
    Append<int64_t>(value, clock_.GetWallTimeUs());
    RaiseAtomic(
        termination_lsn_,
        btree::Tree(pool_, tree_.load()).Put(MakeKey(kAnyComputeId, session_id, Kind::kTermination), value));
    return true;
  } catch (const Error&) {
    return false;
  }
}

bool SessionMarks::WasTerminatedWhileDetached(uint32_t session_id, int64_t start_us) {
  const TreeId root_page = RootPage::Read(pool_).session_mark_tree;
  if (root_page == 0) return false;
  const btree::Tree tree(pool_, root_page);
  std::string value;
  return (tree.Get(MakeKey(kAnyComputeId, session_id), value) && value == std::to_string(start_us)) ||
         (tree.Get(MakeKey(kAnyComputeId, session_id, Kind::kTermination), value) &&
          start_us <= Load<int64_t>(value.data()));
}

void SessionMarks::WaitForTerminations() {
  constexpr int64_t kTimeoutNs = kSecond;
  const io::InterruptionScope no_interruption;
  pool_.GetVolume().WaitForCommitPoint(termination_lsn_, io::GetMonotonicNs() + kTimeoutNs);
}

void SessionMarks::Release(uint32_t session_id, int64_t delay_ns) {
  const std::lock_guard lock(released_mutex_);
  if (released_ids_.erase(session_id) + release_times_ns_.erase(session_id) == 0)
    memory_.Add(kReleasedIdBytes);
  if (delay_ns == 0) {
    released_ids_.insert(session_id);
  } else {
    release_times_ns_[session_id] =
        delay_ns == io::kNoDeadline ? io::kNoDeadline : clock_.GetMonotonicNs() + delay_ns;
  }
}

bool SessionMarks::Adopt(uint32_t session_id) {
  const std::lock_guard lock(released_mutex_);
  if (released_ids_.erase(session_id) + release_times_ns_.erase(session_id) == 0) return false;
  memory_.Add(-kReleasedIdBytes);
  return true;
}

void SessionMarks::EraseReleasedMark(const btree::Tree& tree) {
  std::unique_lock lock(released_mutex_);
  if (const int64_t now_ns = clock_.GetMonotonicNs(); now_ns >= next_release_ns_) {
    next_release_ns_ = now_ns + kRetentionNs;
    absl::erase_if(release_times_ns_, [&](const auto& entry) {
      return entry.second <= now_ns && released_ids_.insert(entry.first).second;
    });
    release_times_ns_.rehash(0);
  }
  if (released_ids_.empty()) return;
  const uint32_t session_id = released_ids_.extract(released_ids_.begin()).value();
  if (released_ids_.empty()) released_ids_.rehash(0);
  memory_.Add(-kReleasedIdBytes);
  lock.unlock();
  for (const Kind kind : {Kind::kChange, Kind::kSequenceValues, Kind::kTermination})
    tree.Erase(MakeKey(compute_id_, session_id, kind));
}

void SessionMarks::EraseExpiredMark(const btree::Tree& tree) {
  if (!expiry_key_ || clock_.GetMonotonicNs() - start_ns_ < kRetentionNs) return;
  btree::Cursor cursor(tree);
  if (!cursor.SeekAfter(*expiry_key_)) return expiry_key_.reset();
  const std::string key(cursor.GetEntry().key);
  const auto compute_id = LoadBigEndian<uint64_t>(key.data());
  const std::string expiry_entry_key = MakeKey(compute_id, kExpirySessionId);
  const bool is_kept = compute_id == compute_id_ || compute_id == kAnyComputeId;
  if (!is_kept && key != expiry_entry_key) {
    tree.Put(expiry_entry_key, "");
    tree.Erase(key);
  }
  expiry_key_ = is_kept ? MakeKey(compute_id, UINT32_MAX, Kind::kTermination) : key;
}

std::optional<SessionMarks::Mark> SessionMarks::FindMark(uint64_t compute_id, uint32_t session_id,
                                                         Kind kind) {
  if (!WritesMarks(compute_id)) return std::nullopt;
  const TreeId root_page = RootPage::Read(pool_).session_mark_tree;
  if (root_page == 0) return Mark();
  const btree::Tree tree(pool_, root_page);
  std::string value;
  if (tree.Get(MakeKey(compute_id, session_id, kind), value) && value.size() >= sizeof(uint64_t))
    return Mark{Load<uint64_t>(value.data()), value.substr(sizeof(uint64_t))};
  return tree.Get(MakeKey(compute_id, kExpirySessionId), value) ? std::nullopt : std::optional(Mark());
}

}  // namespace tusker::transaction
