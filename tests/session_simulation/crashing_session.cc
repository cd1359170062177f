#include "tests/session_simulation/crashing_session.h"

#include <deque>

#include "common/check.h"
#include "compute/testing/client_messages.h"

namespace tusker::simulation {
namespace {

constexpr sql::StateHolder kHolder{"signing key", "tusker"};

}  // namespace

class CrashingSession::ComputeSession final : public compute::ProtocolSession {
 public:
  struct Reply {
    std::string state_changes;
    std::string output;
  };

  using ProtocolSession::ProtocolSession;

  void EndTurn(Result result) {
    if (!result.should_flush || output.empty()) return;
    Reply& reply = replies.emplace_back(Reply{.output = std::exchange(output, {})});
    if (!IsClosed()) GetSession().AppendStateChanges(kHolder, reply.state_changes);
    undo_ = nullptr;
  }

  std::string output;
  std::deque<Reply> replies;  // On their way to the gateway.

 private:
  void WakeAfterLockWait() override {}
  void WakeForTermination() override {}
  sql::SessionUndoPointer* GetUndoSlot() override { return &undo_; }
  void StoreDiscardedMessages(std::unique_ptr<compute::DiscardedMessages> messages) override {
    discarded_messages_ = std::move(messages);
  }
  compute::DiscardedMessages& FindDiscardedMessages() override { return *discarded_messages_; }

  sql::SessionUndoPointer undo_;
  std::unique_ptr<compute::DiscardedMessages> discarded_messages_;
};

CrashingSession::CrashingSession(sql::Database& database, std::mt19937_64& random)
    : database_(database),
      random_(random),
      process_id_(database.AllocateProcessId()),
      compute_(std::make_unique<ComputeSession>(database, process_id_)) {
  pgwire::OpenSession request{.user_name = std::string(kHolder.user_name)};
  compute_->EndTurn(compute_->Open(request, compute_->output));
  DeliverReplies(compute_->replies.size());
}

CrashingSession::~CrashingSession() {
  compute_->GetSession().Close();
  copy_.Discard();
  TUSKER_CHECK(pool_.GetUsedBytes() == 0);
}

std::optional<std::string> CrashingSession::Exchange(std::string_view input, int crash_count) {
  std::string link_input(input);
  client_output_ = tracker_.PredictBeginReply(input);
  if (client_output_.empty()) {
    const size_t split_offset = random_() % (input.size() + 1);
    tracker_.TrackInput(input.substr(0, split_offset));
    tracker_.TrackInput(input.substr(split_offset));
  } else {
    tracker_.TrackAnsweredBegin(input, client_output_);
    link_input.insert(0, compute::MakeMessage(pgwire::kAnsweredBeginType));
  }
  const size_t lost_bytes = crash_count > 0 && random_() % 2 == 0 ? random_() % (link_input.size() + 1) : 0;
  for (std::string_view rest = link_input; !rest.empty();) {
    const std::string_view message = rest.substr(0, pgwire::GetMessageSize(rest, SIZE_MAX));
    rest.remove_prefix(message.size());
    if (rest.size() >= lost_bytes) compute_->EndTurn(compute_->Process(message, compute_->output));
  }
  for (; crash_count > 0; --crash_count) {
    DeliverReplies(random_() % (compute_->replies.size() + 1));
    if (!ResumeOnNextCompute()) return std::nullopt;
  }
  DeliverReplies(compute_->replies.size());
  return compute::SummarizeMessages(client_output_);
}

void CrashingSession::DeliverReplies(size_t reply_count) {
  for (; reply_count > 0; --reply_count, compute_->replies.pop_front()) {
    const ComputeSession::Reply& reply = compute_->replies.front();
    if (!reply.state_changes.empty()) copy_.ApplyChanges(reply.state_changes);
    copy_.ConfirmChanges();
    tracker_.TrackOutput(reply.output);
    client_output_ += reply.output;
  }
}

bool CrashingSession::ResumeOnNextCompute() {
  compute_->GetSession().Close();
  compute_ = std::make_unique<ComputeSession>(database_, process_id_);
  const std::optional<std::string_view> input = tracker_.GetUnansweredInput();
  if (!input || !copy_.IsResumable()) return false;
  const std::string state = copy_.EncodeEntries();
  compute_->EndTurn(compute_->Resume(
      {.state = state, .unanswered_input = *input, .has_request_failed = tracker_.HasRequestFailed()},
      kHolder, compute_->output));
  return !compute_->IsClosed();
}

}  // namespace tusker::simulation
