// The calls that a client's running statement has made on one sequence. They are not transactional, so a
// rerun that simply repeated a setval would read the position that its first run has set, and issue again the
// values that other sessions have drawn since. journal/undo-log.md has the design.
//
// A rerun undoes a setval if no other session has changed the sequence since. Otherwise that call is
// permanent: the rerun gets the same results for the calls before it, and skips it.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>

#include "sql/catalog/catalog_transaction.h"
#include "transaction/types.h"

namespace tusker::sql {

class SequenceCalls {
 public:
  // The sequence before a setval.
  struct RestorePoint {
    SequencePosition position;
    uint64_t foreign_change_count;  // The sequence's changes that are not this statement's.
  };
  struct Mark {
    size_t call_index = 0;
    uint64_t set_count = 0;
    std::optional<RestorePoint> restore_point;  // Of the first setval after the mark that has returned one.
  };

  Mark GetMark() const { return {next_index_, set_count_, std::nullopt}; }
  // For a rerun of the innermost statement, whose first call followed `mark`.
  void Undo(transaction::Transaction& transaction, uint64_t counter_id, const Mark& mark);

  SequencePosition ReadPosition(CatalogTransaction& catalog, const Table& sequence);
  // These two may throw RerunStatement.
  int64_t DrawValue(CatalogTransaction& catalog, const Table& sequence);
  // Returns nothing if the call takes the place of a permanent one. It then throws 40001 instead of setting
  // the sequence back.
  std::optional<RestorePoint> SetPosition(CatalogTransaction& catalog, const Table& sequence,
                                          SequencePosition position);

 private:
  enum class Kind : uint8_t { kRead, kDraw, kSet };
  struct Call {
    Kind kind;
    bool is_repeatable = true;  // False once a later setval has given back values of this statement.
    bool is_reset = false;      // A setval to before base_position_.
    SequencePosition position;  // After the call.
    SequencePosition previous_position;
    uint64_t set_index = 0;  // The number of setval calls before it.
  };

  // Null if there is no pending call.
  Call* FindPendingSet();
  // The next pending call of `kind` before the next setval, or null.
  const Call* TryRepeatCall(Kind kind);
  // The run makes another call than the pending ones.
  void DiscardPendingCalls(transaction::Transaction& transaction);
  void AppendCall(Call call, int64_t increment);

  // Only the first ones. Those from next_index_ on are pending: an undone run has made them, and the last one
  // is a permanent setval.
  absl::InlinedVector<Call, 2> calls_;
  size_t next_index_ = 0;
  uint64_t set_count_ = 0;
  uint64_t permanent_set_count_ = 0;
  uint64_t own_change_count_ = 0;
  // Before the first call, or after the last reset.
  std::optional<SequencePosition> base_position_;
  transaction::RerunFrame pending_frame_ = 0;  // The statement whose run has made the pending calls.
  bool has_repeated_result_ = false;           // Since the last setval.
};

}  // namespace tusker::sql
