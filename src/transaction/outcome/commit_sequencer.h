// Makes the validation and the commit of a serializable writer one atomic step among such writers. Their
// commit order is then a serial order, and every snapshot is a prefix of it.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "io/sync.h"
#include "transaction/version/version.h"

namespace tusker::transaction {

class CommitSequencer {
 public:
  struct SequencedCommit {
    Lsn lsn;
    UndoPointer last_undo_record;  // Valid while a snapshot below `lsn` is registered.
  };
  // Null if there are too many commits to list.
  using CommitList = std::optional<std::vector<SequencedCommit>>;
  // Throws if one of `commits` has changed what the caller read. If `is_bounded`, it may instead return false
  // to avoid a long check.
  using Validator = absl::FunctionRef<bool(const CommitList& commits, bool is_bounded)>;

  // Calls `validate` for the serializable commits after `validated_lsn`, and then `append_commit` before
  // there can be another one. Returns the result of `append_commit`. Thread-safe, and parks.
  Lsn Commit(Lsn validated_lsn, UndoPointer last_undo_record, Validator validate,
             absl::FunctionRef<Lsn()> append_commit);

 private:
  CommitList ListCommitsAfter(Lsn lsn) const;

  io::FiberMutex mutex_;
  std::vector<SequencedCommit> recent_commits_;  // In ascending order.
  Lsn discarded_lsn_ = 0;                        // Of the newest commit that has left recent_commits_.
};

}  // namespace tusker::transaction
