#include "tests/simulation/commit_history.h"

#include "common/fault_injection.h"
#include "tests/simulation/report.h"

namespace tusker::simulation {
namespace {

// Within a generation, a writer starts only after the one before it has exited.
bool IsOlder(const Writer& left, const Writer& right) {
  return std::pair(left.options.generation, left.index) < std::pair(right.options.generation, right.index);
}

}  // namespace

void CommitHistory::RecordOpening(Writer& writer, CommitId head, CommitId required) {
  Trace("found {}", Describe(head));
  CountRarePath("simulator.opening_verified");
  if (acknowledged_ != kEmptyVolume && IsOlder(GetAuthor(acknowledged_), writer)) required = acknowledged_;
  if (!Includes(head, required)) {
    ReportViolation("lost commit: {} was acknowledged, but the opening found {}", Describe(required),
                    Describe(head));
  }
  branches_.emplace(writer.index, Branch{&writer, head});
  RecordAcknowledgement(writer, head);
  if (newest_writer_ == nullptr || IsOlder(*newest_writer_, writer)) newest_writer_ = &writer;
}

CommitId CommitHistory::RecordAppend(Writer& writer, page::Lsn lsn) {
  CommitId& head = branches_.at(writer.index).head;
  commits_.push_back({head, GetDepth(head) + 1, writer.index, lsn});
  return head = commits_.size() - 1;
}

void CommitHistory::RecordAcknowledgement(Writer& writer, CommitId commit) {
  if (commit != kEmptyVolume && commits_[commit].writer_index == writer.index)
    ++branches_.at(writer.index).acknowledged_count;
  if (Includes(acknowledged_, commit)) return;
  Trace("acknowledging {}", Describe(commit));
  if (!Includes(commit, acknowledged_)) {
    ReportViolation("diverged logs: {} and {} were both acknowledged, but neither follows the other",
                    Describe(acknowledged_), Describe(commit));
  }
  for (CommitId earlier = commit; earlier != acknowledged_; earlier = GetParent(earlier)) {
    if (!IsOlder(GetAuthor(earlier), *newest_writer_)) continue;
    ReportViolation("revived commit: writer {} opened without {}, which is now acknowledged",
                    newest_writer_->index, Describe(earlier));
  }
  acknowledged_ = commit;
  // This covers every read that any other writer could answer from now on, paused ones included.
  for (const auto& [index, branch] : branches_) {
    Writer& other = *branch.writer;
    if (&other == &writer || !other.IsRunning()) continue;
    if (!Includes(branch.head, commit) && other.volume->HasReadLease()) {
      ReportViolation("stale read: writer {} holds a read lease, but lacks acknowledged {}", index,
                      Describe(commit));
    }
  }
}

void CommitHistory::RecordRead(const Writer& writer, CommitId required) const {
  if (!Includes(branches_.at(writer.index).head, required))
    ReportViolation("stale read: the writer answered without acknowledged {}", Describe(required));
}

std::vector<CommitId> CommitHistory::ListPath(CommitId head) const {
  std::vector<CommitId> path(GetDepth(head) + 1, kEmptyVolume);
  for (; head != kEmptyVolume; head = GetParent(head)) path[GetDepth(head)] = head;
  return path;
}

bool CommitHistory::Includes(CommitId head, CommitId commit) const {
  while (GetDepth(head) > GetDepth(commit)) head = GetParent(head);
  return head == commit;
}

size_t CommitHistory::GetAcknowledgedCount(const Writer& writer) const {
  return HasOpened(writer) ? branches_.at(writer.index).acknowledged_count : 0;
}

std::string CommitHistory::Describe(CommitId commit) const {
  if (commit == kEmptyVolume) return "the empty volume";
  return fmt::format("commit {} (writer {}, LSN {})", commit, commits_[commit].writer_index, GetLsn(commit));
}

}  // namespace tusker::simulation
