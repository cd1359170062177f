#include "transaction/outcome/session_marks.h"

#include "btree/cursor.h"
#include "buffer/mini_transaction.h"
#include "transaction/root_page.h"

namespace tusker::transaction {
namespace {

// An entry for this id says that marks of its compute have expired. No session has it.
constexpr uint32_t kExpirySessionId = 0;
constexpr int64_t kReleasedIdBytes = 16;
// More than one, so that the tree shrinks while marks are written.
constexpr int kErasuresPerWrite = 2;

// The ids of the releases without marks are odd.
bool WritesMarks(uint64_t compute_id) { return compute_id != 0 && compute_id % 2 == 0; }

std::string MakeKey(uint64_t compute_id, uint32_t session_id) {
  std::string key;
  AppendBigEndian<uint64_t>(key, compute_id);
  AppendBigEndian<uint32_t>(key, session_id);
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
  return {pool_, tree_};
}

Lsn SessionMarks::Write(uint32_t session_id) {
  const std::lock_guard lock(write_mutex_);
  const btree::Tree tree = OpenTree();
  for (int index = 0; index < kErasuresPerWrite; ++index) {
    EraseReleasedMark(tree);
    EraseExpiredMark(tree);
  }
  std::string value;
  Append<uint64_t>(value, ++newest_number_);
  return tree.Put(MakeKey(compute_id_, session_id), value);
}

void SessionMarks::Release(uint32_t session_id) {
  const std::lock_guard lock(released_mutex_);
  if (released_ids_.insert(session_id).second) memory_.Add(kReleasedIdBytes);
}

bool SessionMarks::Adopt(uint32_t session_id) {
  const std::lock_guard lock(released_mutex_);
  if (released_ids_.erase(session_id) == 0) return false;
  memory_.Add(-kReleasedIdBytes);
  return true;
}

void SessionMarks::EraseReleasedMark(const btree::Tree& tree) {
  std::unique_lock lock(released_mutex_);
  if (released_ids_.empty()) return;
  const uint32_t session_id = released_ids_.extract(released_ids_.begin()).value();
  if (released_ids_.empty()) released_ids_.rehash(0);
  memory_.Add(-kReleasedIdBytes);
  lock.unlock();
  tree.Erase(MakeKey(compute_id_, session_id));
}

void SessionMarks::EraseExpiredMark(const btree::Tree& tree) {
  if (!expiry_key_ || clock_.GetMonotonicNs() - start_ns_ < kRetentionNs) return;
  btree::Cursor cursor(tree);
  if (!cursor.SeekAfter(*expiry_key_)) return expiry_key_.reset();
  const std::string key(cursor.GetEntry().key);
  const auto compute_id = LoadBigEndian<uint64_t>(key.data());
  const std::string expiry_entry_key = MakeKey(compute_id, kExpirySessionId);
  if (compute_id != compute_id_ && key != expiry_entry_key) {
    tree.Put(expiry_entry_key, "");
    tree.Erase(key);
  }
  expiry_key_ = compute_id == compute_id_ ? MakeKey(compute_id, UINT32_MAX) : key;
}

std::optional<uint64_t> SessionMarks::FindLastNumber(uint64_t compute_id, uint32_t session_id) {
  if (!WritesMarks(compute_id)) return std::nullopt;
  const TreeId root_page = RootPage::Read(pool_).session_mark_tree;
  if (root_page == 0) return 0;
  const btree::Tree tree(pool_, root_page);
  std::string value;
  if (tree.Get(MakeKey(compute_id, session_id), value) && value.size() == sizeof(uint64_t))
    return Load<uint64_t>(value.data());
  return tree.Get(MakeKey(compute_id, kExpirySessionId), value) ? std::nullopt : std::optional<uint64_t>(0);
}

}  // namespace tusker::transaction
