// The oracle of durability. The commits of all writers form a tree, in which each writer extends the commit
// that it found when it opened. Everything that any client has been told must lie on one path.
#pragma once

#include <map>
#include <vector>

#include "tests/simulation/cluster.h"

namespace tusker::simulation {

using CommitId = size_t;
inline constexpr CommitId kEmptyVolume = 0;

class CommitHistory {
 public:
  // Call it before the writer starts. Its opening must find the commit that this returns.
  CommitId GetAcknowledged() const { return acknowledged_; }

  // The writer has opened the volume and found `head`, which is therefore permanent.
  void RecordOpening(Writer& writer, CommitId head, CommitId required);
  // Extends the writer's branch.
  CommitId RecordAppend(Writer& writer, page::Lsn lsn);
  // A client has been told of the commit.
  void RecordAcknowledgement(Writer& writer, CommitId commit);
  // The writer has answered a request that began when `required` was the acknowledged commit.
  void RecordRead(const Writer& writer, CommitId required) const;

  CommitId GetNextId() const { return commits_.size(); }
  CommitId GetParent(CommitId commit) const { return commits_[commit].parent; }
  page::Lsn GetLsn(CommitId commit) const { return commits_[commit].lsn; }
  // The number of commits on the path to this one, itself included.
  size_t GetDepth(CommitId commit) const { return commits_[commit].depth; }
  // From kEmptyVolume to `head`, indexed by depth.
  std::vector<CommitId> ListPath(CommitId head) const;
  bool Includes(CommitId head, CommitId commit) const;

  bool HasOpened(const Writer& writer) const { return branches_.contains(writer.index); }
  // How many of its own commits the writer has acknowledged.
  size_t GetAcknowledgedCount(const Writer& writer) const;

 private:
  struct Commit {
    CommitId parent = kEmptyVolume;
    size_t depth = 0;
    size_t writer_index = 0;
    page::Lsn lsn = 0;
  };
  struct Branch {
    Writer* writer;
    CommitId head;
    size_t acknowledged_count = 0;
  };

  const Writer& GetAuthor(CommitId commit) const {
    return *branches_.at(commits_[commit].writer_index).writer;
  }
  std::string Describe(CommitId commit) const;

  std::vector<Commit> commits_{1};
  std::map<size_t, Branch> branches_;  // By writer index.
  CommitId acknowledged_ = kEmptyVolume;
  const Writer* newest_writer_ = nullptr;  // Of those that have opened.
};

}  // namespace tusker::simulation
