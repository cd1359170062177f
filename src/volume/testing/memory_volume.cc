#include "volume/testing/memory_volume.h"

#include "common/check.h"
#include "common/error.h"

namespace tusker::volume {
namespace {

// A real log starts with an epoch marker and has a header before each mini-transaction.
constexpr page::Lsn kMarkerBytes = 32;
constexpr page::Lsn kEntryHeaderBytes = 4;

}  // namespace

MemoryVolume::MemoryVolume() {
  opening_lsn_ = kMarkerBytes;
  appended_lsn_ = opening_lsn_;
  commit_point_ = opening_lsn_;
}

void MemoryVolume::SetStalled(bool is_stalled) {
  {
    std::lock_guard lock(mutex_);
    is_stalled_ = is_stalled;
  }
  Flush();
}

void MemoryVolume::SetQuorumState(QuorumState state) {
  {
    std::lock_guard listener_lock(listener_mutex_);
    {
      std::lock_guard lock(mutex_);
      quorum_state_ = state;
      is_stalled_ = state != QuorumState::kAvailable;
    }
    state_changed_.NotifyAll();
    for (VolumeListener* listener : listeners_) listener->OnQuorumState(state);
  }
  Flush();
}

void MemoryVolume::SetReadsPaused(bool is_paused) {
  decltype(paused_reads_) reads;
  {
    std::lock_guard lock(mutex_);
    are_reads_paused_ = is_paused;
    if (!is_paused) reads.swap(paused_reads_);
  }
  for (auto& [callback, image] : reads) callback(std::string_view(image));
}

std::unique_ptr<MemoryVolume> MemoryVolume::ReopenAfterCrash(size_t surviving_tail_count) const {
  auto successor = std::make_unique<MemoryVolume>();
  std::lock_guard lock(mutex_);
  successor->pages_ = pages_;
  page::Lsn end_lsn = GetCommitPoint();
  for (size_t index = 0; index < std::min(surviving_tail_count, tail_.size()); ++index) {
    successor->Apply(tail_[index]);
    end_lsn = tail_[index].end_lsn;
  }
  successor->opening_lsn_ = end_lsn + kMarkerBytes;
  successor->appended_lsn_ = successor->opening_lsn_;
  successor->commit_point_ = successor->opening_lsn_;
  return successor;
}

size_t MemoryVolume::GetTailCount() const {
  std::lock_guard lock(mutex_);
  return tail_.size();
}

size_t MemoryVolume::GetPageCount() const {
  std::lock_guard lock(mutex_);
  return pages_.size();
}

bool MemoryVolume::HasLogSpace() const {
  const page::Lsn commit_point = GetCommitPoint();
  return GetQuorumState() < QuorumState::kLost &&
         static_cast<int64_t>(GetAppendedLsn() - commit_point) < log_buffer_limit_bytes_.load();
}

void MemoryVolume::WaitForLogSpace() {
  while (!HasLogSpace()) {
    Flush();
    std::unique_lock lock(mutex_);
    ThrowIfUnwritable(GetQuorumState());
    if (is_stalled_ && !HasLogSpace()) state_changed_.Wait(lock);
  }
}

page::Lsn MemoryVolume::Append(std::string_view redo) {
  TUSKER_CHECK(!redo.empty() && redo.size() <= kMaxRedoBytes);
  std::lock_guard lock(mutex_);
  const page::Lsn end_lsn = GetAppendedLsn() + kEntryHeaderBytes + redo.size();
  tail_.push_back({end_lsn, std::string(redo)});
  appended_lsn_ = end_lsn;
  return end_lsn;
}

void MemoryVolume::RequestFlush(page::Lsn lsn) {
  if (lsn > GetCommitPoint()) Flush();
}

bool MemoryVolume::WaitForCommitPoint(page::Lsn lsn, int64_t deadline_ns) {
  RequestFlush(lsn);
  std::unique_lock lock(mutex_);
  while (GetCommitPoint() < lsn) {
    if (GetQuorumState() == QuorumState::kFenced || !state_changed_.WaitUntil(lock, deadline_ns)) break;
  }
  return GetCommitPoint() >= lsn;
}

void MemoryVolume::RequestReadLease() {
  if (!HasReadLease()) return;
  std::lock_guard listener_lock(listener_mutex_);
  for (VolumeListener* listener : listeners_) listener->OnReadLease();
}

void MemoryVolume::ReadPage(page::PageId page_id, page::Lsn min_lsn, ReadCallback callback) {
  TUSKER_CHECK(min_lsn <= GetCommitPoint());
  ++read_count_;
  std::string image;
  {
    std::lock_guard lock(mutex_);
    const auto stored = pages_.find(page_id);
    image = stored == pages_.end() ? std::string(page::kPageBytes, '\0') : stored->second;
    if (are_reads_paused_) {
      paused_reads_.emplace_back(std::move(callback), std::move(image));
      return;
    }
  }
  callback(std::string_view(image));
}

void MemoryVolume::SetLogBufferLimit(int64_t limit_bytes) {
  std::lock_guard lock(mutex_);
  log_buffer_limit_bytes_ = limit_bytes;
  state_changed_.NotifyAll();
}

void MemoryVolume::AddListener(VolumeListener* listener) {
  std::lock_guard listener_lock(listener_mutex_);
  listeners_.push_back(listener);
}

void MemoryVolume::RemoveListener(VolumeListener* listener) {
  std::lock_guard listener_lock(listener_mutex_);
  std::erase(listeners_, listener);
}

void MemoryVolume::Apply(const MiniTransaction& mini_transaction) {
  page::RedoReader reader(mini_transaction.redo);
  for (page::RedoRecord record; reader.ReadRecord(record);) {
    std::string& image = pages_[record.page_id];
    image.resize(page::kPageBytes);
    const page::ApplyResult result = page::ApplyRedo(image.data(), record, mini_transaction.end_lsn);
    TUSKER_CHECK(result != page::ApplyResult::kLsnMismatch);
    TUSKER_CHECK(result != page::ApplyResult::kMalformed);
  }
  TUSKER_CHECK(reader.IsValid());
}

void MemoryVolume::Flush() {
  std::lock_guard listener_lock(listener_mutex_);
  {
    std::lock_guard lock(mutex_);
    if (is_stalled_ || tail_.empty()) return;
    for (const MiniTransaction& mini_transaction : tail_) Apply(mini_transaction);
    commit_point_ = tail_.back().end_lsn;
    tail_.clear();
  }
  state_changed_.NotifyAll();
  for (VolumeListener* listener : listeners_) listener->OnCommitPoint(GetCommitPoint());
}

}  // namespace tusker::volume
