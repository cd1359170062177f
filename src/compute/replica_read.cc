#include "compute/replica_read.h"

#include "compute/catch_error.h"
#include "io/fiber.h"
#include "memory/account.h"
#include "sql/session/database.h"
#include "sql/session/replica_eligibility.h"

namespace tusker::compute {
namespace {

constexpr size_t kMaxOutputBytes = kMiB;

// Empty if `messages` have no error.
std::string_view FindSqlState(std::string_view messages) {
  while (!messages.empty() && messages[0] != 'E')
    messages.remove_prefix(1 + pgwire::MessageReader(messages.substr(1)).ReadInt32());
  if (messages.empty()) return {};
  pgwire::MessageReader fields(messages.substr(pgwire::kMessageHeaderBytes));
  while (fields.ReadByte() != 'C') fields.ReadString();
  return fields.ReadString();
}

}  // namespace

class ReplicaRead::Session final : public ProtocolSession {
 public:
  using ProtocolSession::ProtocolSession;
  ~Session() {
    std::string discarded_output;
    if (!IsClosed())
      Terminate(Error(sqlstate::kAdminShutdown, "the session is no longer needed"), discarded_output);
  }

  // After Status::kWaitingForLock.
  void WaitForMemory() {
    std::unique_lock lock(mutex_);
    woken_.Wait(lock, [this] { return is_woken_; });
    is_woken_ = false;
  }

 private:
  void WakeAfterLockWait() override {
    const std::lock_guard lock(mutex_);
    is_woken_ = true;
    woken_.NotifyAll();
  }
  void WakeForTermination() override {}  // Its next request fails.
  void StoreDiscardedMessages(std::unique_ptr<DiscardedMessages> messages) override {
    discarded_messages_ = std::move(messages);
  }
  DiscardedMessages& FindDiscardedMessages() override { return *discarded_messages_; }

  std::unique_ptr<DiscardedMessages> discarded_messages_;
  std::mutex mutex_;
  io::ConditionVariable woken_;
  bool is_woken_ = false;  // Guarded by mutex_.
};

ReplicaRead::ReplicaRead(sql::Database& database, pgwire::SessionId id, std::function<void()> on_finish)
    : database_(database),
      id_(id),
      on_finish_(std::move(on_finish)),
      output_reservation_(database.GetAccountant(), memory::Consumer::kSessions) {}

ReplicaRead::~ReplicaRead() = default;

void ReplicaRead::Prepare(std::string state, std::string request, bool describes_statement) {
  describes_statement_ = describes_statement;
  needs_new_session_ = !HasState(state);
  has_timed_out_ = false;
  statement_timeout_ns_ = 0;
  state_ = std::move(state);
  request_ = std::move(request);
}

void ReplicaRead::Run() {
  io::SetWaitEventSlot(&wait_event_);
  if (CatchError([this] { RunRequest(); })) {
    session_.reset();
    output_.clear();
  }
  io::SetWaitEventSlot(nullptr);
  std::function(on_finish_).operator()();  // A copy, because the call lets another thread destroy this job.
}

void ReplicaRead::RunRequest() {
  std::string part;
  if (needs_new_session_) {
    session_.reset();
    session_ = std::make_unique<Session>(database_, id_);
    if (session_->Resume({.state = state_}, {}, part).status == TurnStatus::kClosed) sql::ThrowNeedsWriter();
  }
  statement_timeout_ns_ = session_->GetSession().GetStatementTimeoutNs();
  const int64_t start_ns = io::GetMonotonicNs();
  for (std::string_view input = request_;; part.clear()) {
    ProtocolSession::Result result;
    {
      const memory::AccountScope scope(database_.GetAccountant(), account_, start_ns);
      result = session_->Process(input, part);
    }
    input.remove_prefix(result.consumed_bytes);
    if (result.status == TurnStatus::kWaitingForLock) session_->WaitForMemory();
    // After a timeout, the writer would have no time left. It repeats a request with any other error.
    const std::string_view code = FindSqlState(part);
    has_timed_out_ |= code == sqlstate::kQueryCanceled.GetCode();
    if (result.status == TurnStatus::kClosed || (!code.empty() && !has_timed_out_) ||
        output_.size() + part.size() > kMaxOutputBytes || !output_reservation_.TryGrow(std::ssize(part)))
      sql::ThrowNeedsWriter();
    output_.empty() ? output_.swap(part) : void(output_ += part);
    if (result.status != TurnStatus::kNeedsInput) continue;
    if (!input.empty() || !session_->IsBetweenTransactions()) sql::ThrowNeedsWriter();
    break;
  }
  if (!describes_statement_) return;
  part.clear();
  pgwire::MessageWriter(part, pgwire::kRoutedParseType)
      .AddBytes(session_->GetSession().EncodeUnnamedDescription());
  output_.insert(0, part);
}

std::string ReplicaRead::TakeOutput() {
  output_reservation_.Shrink(output_reservation_.GetBytes());
  return std::exchange(output_, {});
}

}  // namespace tusker::compute
