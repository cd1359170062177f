// How the replies to the first requests of a pipeline leave while a later request still runs.
#include <mutex>

#include "compute/connection.h"
#include "compute/link.h"
#include "compute/link_server.h"
#include "io/fiber.h"
#include "sql/session/session_undo.h"

namespace tusker::compute {

void Connection::MarkRepliesComplete() {
  ConnectionBuffers& buffers = *buffers_;
  if (buffers.early == nullptr) buffers.early = std::make_unique<CompletedReplies>();
  CompletedReplies& early = *buffers.early;
  const std::string_view replies = std::string_view(buffers.output).substr(early.copied_bytes);
  if (replies.empty()) return;
  CaptureStateChanges();
  const sql::OutputRequirements requirements = GetSession().TakeOutputRequirements();
  buffers.gate.AddRequirements(requirements.dependency_lsn, requirements.needs_read_lease,
                               requirements.has_commit);
  // The link must not release the earlier replies while their undo takes in that of the later ones.
  std::unique_lock lock(link_->GetLock());
  std::string unsent_bytes = std::exchange(early.unsent_bytes, {});
  if (!unsent_bytes.empty()) link_->RemoveCompletedRepliesLocked(*this);
  lock.unlock();
  if (unsent_bytes.empty()) early.undo = nullptr;
  {
    const io::InterruptionScope uninterruptible;
    sql::SessionUndo::Merge(early.undo, std::move(buffers.undo));
    unsent_bytes.append(replies);
    const std::unique_ptr<std::string> changes = std::move(buffers.state_changes);
    pgwire::MergeStateChanges(early.state_changes, changes != nullptr ? *changes : std::string_view());
  }
  early.copied_bytes = buffers.output.size();
  lock.lock();
  early.gate.AddRequirements(std::exchange(buffers.gate, {}));
  early.unsent_bytes = std::move(unsent_bytes);
  link_->AddCompletedRepliesLocked(*this);
}

std::optional<size_t> Connection::FindDiscardableOffset() const {
  if (buffers_->gate.HasCommit()) return std::nullopt;
  return buffers_->early != nullptr ? buffers_->early->copied_bytes : 0;
}

bool Connection::TrySendCompletedRepliesLocked(OutputGate& held_replies) {
  if (state_.IsPeerClosed()) return true;
  CompletedReplies& early = *buffers_->early;
  LinkServer& server = link_->GetServer();
  // A copy, because commit_timeout begins only with the end of the turn.
  if (OutputGate(early.gate).Decide(server.GetVolume(), server.GetCommitTimeoutNs()) !=
      OutputGate::Decision::kRelease) {
    held_replies.AddRequirements(early.gate);
    return false;
  }
  output_credit_bytes_ -= static_cast<int32_t>(early.unsent_bytes.size());
  SendStateChangesLocked(std::exchange(early.state_changes, {}));
  link_->SendLocked({pgwire::RecordKind::kData, GetId(), 0, std::exchange(early.unsent_bytes, {})});
  early.gate = {};
  return true;
}

void Connection::EndCompletedReplies() {
  ConnectionBuffers& buffers = *buffers_;
  if (buffers.early == nullptr) return;
  {
    const std::lock_guard lock(link_->GetLock());
    link_->RemoveCompletedRepliesLocked(*this);
  }
  const std::unique_ptr<CompletedReplies> early = std::move(buffers.early);
  buffers.output.erase(0, early->copied_bytes - early->unsent_bytes.size());
  if (early->unsent_bytes.empty()) return;
  buffers.gate.AddRequirements(early->gate);
  if (!early->state_changes.empty())
    buffers.state_changes = std::make_unique<std::string>(std::move(early->state_changes));
  const io::InterruptionScope uninterruptible;
  sql::SessionUndo::Merge(early->undo, std::move(buffers.undo));
  buffers.undo = std::move(early->undo);
}

}  // namespace tusker::compute
