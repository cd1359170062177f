#include "transaction/outcome/commit_sequencer.h"

#include <algorithm>
#include <mutex>

#include "common/fault_injection.h"

namespace tusker::transaction {
namespace {

constexpr size_t kMaxRecentCommitCount = 8192;
// After this many long checks outside the mutex, a writer keeps it, so that it cannot starve.
constexpr int kMaxUnlockedCheckCount = 4;

}  // namespace

CommitSequencer::CommitList CommitSequencer::ListCommitsAfter(Lsn lsn) const {
  if (lsn < discarded_lsn_) return std::nullopt;
  return std::vector(std::ranges::upper_bound(recent_commits_, lsn, {}, &SequencedCommit::lsn),
                     recent_commits_.end());
}

Lsn CommitSequencer::Commit(Lsn validated_lsn, UndoPointer last_undo_record, Validator validate,
                            absl::FunctionRef<Lsn()> append_commit) {
  std::unique_lock lock(mutex_);
  for (int check_count = 0; !recent_commits_.empty() && recent_commits_.back().lsn > validated_lsn;
       ++check_count) {
    const CommitList commits = ListCommitsAfter(validated_lsn);
    validated_lsn = recent_commits_.back().lsn;
    if (validate(commits, /*is_bounded=*/check_count < kMaxUnlockedCheckCount)) break;
    CountRarePath("transaction.long_validation");
    lock.unlock();
    validate(commits, /*is_bounded=*/false);
    lock.lock();
  }
  if (recent_commits_.size() == kMaxRecentCommitCount) {
    const auto kept = recent_commits_.begin() + kMaxRecentCommitCount / 4;
    discarded_lsn_ = kept[-1].lsn;
    recent_commits_.erase(recent_commits_.begin(), kept);
  }
  recent_commits_.reserve(kMaxRecentCommitCount);  // Nothing may throw after the commit is appended.
  recent_commits_.push_back({append_commit(), last_undo_record});
  return recent_commits_.back().lsn;
}

}  // namespace tusker::transaction
