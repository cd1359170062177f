// How a ProtocolSession loses its transaction when the lease of its link lapses. Its client sees what it
// would after a crash.
#include "common/fault_injection.h"
#include "compute/protocol_session.h"

namespace tusker::compute {

ProtocolSession::Result ProtocolSession::RevokeTransaction(std::string& output) {
  output_ = &output;
  Error error = transaction::MakeInterruptionError(transaction::Interruption::kCancel);
  if (mode_ == Mode::kPaused || mode_ == Mode::kCopyIn) return FailRequest({std::move(error)}, output);
  const bool is_in_block = session_.IsInBlock();
  const bool has_work = session_.HasRunStatement() || session_.HasBlockWork() ||
                        (session_.IsLockHolder() && (is_in_block || is_cycle_open_));
  if (!has_work || is_begin_answered_) return MakeResult(0);

  // An error now would answer no request, and the client would take it for that of its next one.
  HandleRevocation(error, sql::LostBlock::kUnreported);
  has_server_failed_block_ |= is_in_block;
  if (is_in_block && IsMutationEnabled("leave_revoked_block")) session_.AbortBlock();
  if (!is_in_block && !IsMutationEnabled("forget_revoked_implicit_transaction")) {
    lost_implicit_transaction_ = error.sqlstate == sqlstate::kTransactionResolutionUnknown
                                     ? sql::LostBlock::kOutcomeUnknown
                                     : sql::LostBlock::kUnreported;
  }
  if (mode_ == Mode::kReady && !is_cycle_open_) session_.BecomeReady();
  return MakeResult(0);
}

std::string_view ProtocolSession::HandleRevocation(Error& error, sql::LostBlock loss) {
  // HandleError turns 58000 into 08007 if the request has committed something that its client will not hear
  // of.
  error = sql::MakeLostBlockError(loss);
  const auto lost_sqlstate = std::exchange(error.sqlstate, sqlstate::kSystemError);
  const std::string_view text = session_.HandleError(error);
  if (error.sqlstate == sqlstate::kSystemError) error.sqlstate = lost_sqlstate;
  if (!IsMutationEnabled("keep_revoked_savepoints")) session_.DropSavepoints();
  session_.MarkBlockLost(loss);
  return text;
}

}  // namespace tusker::compute
