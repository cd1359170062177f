// A statement that a function or trigger runs inside another statement. journal/routines.md has the design.
// It is rerun like a Statement, by the caller that catches a RerunStatement for its frame.
#pragma once

#include "transaction/transaction.h"

namespace tusker::transaction {

// While it exists, it takes the place of the transaction's current statement. It sees all earlier writes of
// the transaction, and has a snapshot of its own under READ COMMITTED. Under snapshot isolation, what the
// enclosing statements have read counts as earlier reads. If those have changed, the outermost statement is
// rerun instead of failing with 40001. Destroy its cursors first. Construction and destruction never park.
class NestedStatement {
 public:
  // Uses options.lock_timeout_ns and options.allows_stackless_wait.
  NestedStatement(Transaction& transaction, const StatementOptions& options);
  NestedStatement(const NestedStatement&) = delete;
  NestedStatement& operator=(const NestedStatement&) = delete;
  ~NestedStatement();

 private:
  friend class LockOwner;
  friend class Transaction;

  Transaction& transaction_;
  Statement& statement_;
  NestedStatement* const parent_;  // Null directly inside the outermost statement.
  const RerunFrame frame_;

  // The state of the enclosing statement.
  Statement::Attempt saved_attempt_;
  StatementOptions saved_options_;
  RegisteredSnapshot* const saved_snapshot_;
  const uint32_t saved_first_command_;
  const uint32_t saved_command_limit_;
  const ReadSet::Extent saved_earlier_reads_;

  // Of all enclosing statements.
  uint64_t enclosing_read_count_ = 0;
  uint64_t enclosing_write_count_ = 0;
  bool has_enclosing_scan_ = false;  // Its range may be missing from the read set.

  RegisteredSnapshot private_snapshot_;
  const uint32_t first_lock_sequence_;
  uint32_t first_command_ = 0;
  uint32_t attempt_number_ = 1;
  bool has_run_lock_pass_ = false;
};

}  // namespace tusker::transaction
