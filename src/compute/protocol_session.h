// The PostgreSQL protocol after authentication, as a function from input bytes to output bytes. It knows
// nothing of links, threads or durability.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "compute/connection_state.h"
#include "compute/discarded_messages.h"
#include "compute/result_encoder.h"
#include "pgwire/link.h"
#include "pgwire/message.h"
#include "pgwire/session_state.h"
#include "sql/session/session.h"

namespace tusker::compute {

enum class ControlKind : uint8_t;
struct UnansweredRequest;

// Not thread-safe. Every method that takes `output` appends whole messages to it, and may park.
class ProtocolSession : public ResultEncoder {
 public:
  static constexpr size_t kMaxMessageBytes = size_t{256} << 20;

  using Status = TurnStatus;

  struct Result {
    Status status = Status::kNeedsInput;
    size_t consumed_bytes = 0;
    // False if the client has not asked for the output yet, so that it can wait for more.
    bool should_flush = false;
  };

  struct Failure {
    Error error;
    // What has arrived of the message that fails, from its header on. Empty if there is none.
    std::string_view message;
    // If set, the output so far must not reach the client, and each request that it answers fails too. This
    // is what the session may depend on from now on.
    std::optional<uint64_t> commit_point;
    bool has_commit = false;     // With `commit_point`: that output reports a commit.
    bool has_read_data = false;  // Likewise: it answers a statement that can fail in PostgreSQL too.
    bool follows_crash = false;  // The server has caused it, whatever its SQLSTATE.
  };

  ProtocolSession(sql::Database& database, pgwire::SessionId id) : session_(database, *this, id) {}

  // `admit` runs first, and may refuse the session by throwing.
  Result Open(pgwire::OpenSession& request, std::string& output, const std::function<void()>& admit = {});
  // In place of Open, for a login that runs no statement. `answer` appends to `output`, or throws.
  Result AnswerAndClose(std::string& output, const std::function<void()>& answer);
  // In place of Open, for a session that an earlier compute has saved. Returns the error if that fails.
  std::optional<Error> Load(const sql::SessionImage& image, sql::SessionReader& reader);
  // Likewise, for a session of a compute of protocol version 2 or lower. `admit_lock_holder` runs once its
  // advisory locks are restored, and returns false if they may have been free in between.
  Result Restore(std::string_view encoded_image, const std::function<bool()>& admit_lock_holder,
                 std::string& output);
  // Likewise, for a session whose compute has crashed. Answers the requests that were sent to that one.
  Result Resume(const pgwire::ResumeSession& request, const sql::StateHolder& holder, std::string& output,
                const std::function<void()>& admit = {});
  static Error MakeResumptionError(std::string_view reason);
  // Continues a paused statement, and then runs the complete messages at the start of `input`.
  Result Process(std::string_view input, std::string& output);
  // Fails the open request, or the one that failure.message begins. Process discards the rest of it.
  Result FailRequest(Failure failure, std::string& output);
  // Rolls back the open transaction, and keeps session-level locks. A paused statement or a COPY fails at
  // once, and otherwise the next request gets 40001. Requires IsTransactionRevoked, and that no lock wait is
  // in progress.
  Result RevokeTransaction(std::string& output);
  // After a BEGIN that has just run: fails its block, and leaves `error` to the block's first statement.
  void DeferBeginFailure(Error error);
  // See Session::AppendStateChanges.
  uint64_t AppendStateChanges(const sql::StateHolder& holder, std::string& changes);
  // Sends a FATAL error and closes the session.
  Result Terminate(const Error& error, std::string& output);

  sql::Session& GetSession() { return session_; }
  bool IsBetweenTransactions() const {
    return mode_ == Mode::kReady && !is_cycle_open_ && !IsDiscardingMessage() && session_.IsIdle();
  }
  bool IsClosed() const { return mode_ == Mode::kClosed; }
  bool IsRequestOpen() const { return is_cycle_open_; }
  bool IsDiscardingMessage() const { return refused_bytes_ > 0; }
  bool IsStatementPaused() const { return mode_ == Mode::kPaused; }
  bool IsSkippingToSync() const { return mode_ == Mode::kSkippingToSync; }
  bool IsCopyingIn() const { return mode_ == Mode::kCopyIn; }
  // Whether `output` has to leave before the first message of `input` runs or fails. That is so for a Query
  // that follows extended messages without a Sync: an error in place of their replies makes the client expect
  // none to it. And for a Close after a ReadyForQuery that a Query may follow, since no Sync would end its
  // error.
  bool MustFlushBefore(std::string_view input, std::string_view output) const;

 protected:
  ~ProtocolSession() = default;

  // Sets the fields of `request` that the compute looks up.
  void IdentifyRole(pgwire::OpenSession& request) const;
  // The client has asked for all output so far, and Process is about to run a further message.
  virtual void MarkRepliesComplete() {}
  // Where the output after the last MarkRepliesComplete begins. Nothing if that reports a commit.
  virtual std::optional<size_t> FindDiscardableOffset() const { return std::nullopt; }
  // Whether the messages may run without free memory, as those of transaction control do.
  virtual bool UsesReserve() const { return false; }
  // Whether a canceled statement loses its whole transaction, as in a crash.
  virtual bool IsTransactionRevoked() const { return false; }
  // Storage for the state of a failed request, for which an idle session has no room. Null removes it.
  virtual void StoreDiscardedMessages(std::unique_ptr<DiscardedMessages> messages) = 0;
  virtual DiscardedMessages& FindDiscardedMessages() = 0;

 private:
  Origin GetOrigin() const override { return is_login_ ? Origin::kLogin : Origin::kMove; }

  enum class Mode : uint8_t {
    kReady,
    kPaused,  // A statement continues with Session::Resume.
    kCopyIn,
    kSkippingToSync,  // After an error. With ends_with_ready_, only to the end of the refused Query.
    kClosed,
  };

  struct DiscardedReply {
    char status;                // Of its ReadyForQuery.
    std::string kept_messages;  // Empty unless the request has only run a BEGIN, which cannot fail.
  };

  // Returns the size of the message at the start of `input`, or 0 if it is incomplete.
  static size_t FindMessage(std::string_view input);
  // Lets the messages of transaction control go on without free memory.
  void UpdateUrgency(std::string_view message);
  // Returns false if it has failed its request.
  bool RunMessage(std::string_view message);
  // These four throw if the session cannot continue.
  void AnswerLostRequests(const pgwire::ResumeSession& resumption, sql::TransactionImage transaction);
  void ContinueFailedRequest(const pgwire::ResumeSession& resumption,
                             const sql::TransactionImage& transaction);
  void RunControlRequest(const UnansweredRequest& request, bool must_succeed);
  void FailLostRequest(const UnansweredRequest& request, sql::LostBlock loss);
  // The only way in which a request fails: restores the session, sets the block's status, and sends the
  // replies that are due.
  void FailRequest(Failure failure);
  // In place of Session::HandleError, for a revoked transaction. Replaces `error`.
  std::string_view HandleRevocation(Error& error, sql::LostBlock loss);
  // In place of FailRequest, for a BEGIN that the gateway has answered.
  void FailAnsweredBegin(Failure failure);
  // Of the statement that the failed message runs or prepares, if all of it is known.
  std::string_view GetFailedText(const Failure& failure) const;
  ControlKind ClassifyFailedText(const Failure& failure) const;
  // So that 58000 leaves the same session state, whether a write is refused or its reply is discarded.
  void DiscardRefusedRequest();
  // Clears the output, and returns an entry for each request that it answered. Sets `is_unanswered` if the
  // client also misses replies to the open request.
  std::vector<DiscardedReply> DiscardReplies(bool& is_unanswered);
  // Answers those requests with `error`, except the ones that have only run a BEGIN.
  void ReplaceReplies(std::span<const DiscardedReply> replies, const Error& error, bool has_open_request);
  // False for an error that the client's own statements have caused. After that, as in PostgreSQL, a skipped
  // BEGIN opens no block.
  bool IsServerFailure(const Error& error) const;
  void StartClassifying(Failure& failure);
  void FinishClassifying();
  // For a query string that fails before its first statement. As in PostgreSQL, a BEGIN there succeeds.
  void RunLeadingBegin(std::string_view message, Error& error);
  // Likewise for the savepoint statements with which psqlODBC begins each string. Returns false if a
  // SAVEPOINT is skipped instead, so that the client's ROLLBACK TO would reach an earlier one of its name.
  bool TryRunLeadingSavepoints(Failure& failure, ControlKind kind);
  // Of a request that has failed. `message` has at least its header.
  void SkipMessage(std::string_view message);
  // Returns how many bytes of `input` belong to the refused message.
  size_t DiscardRestOfMessage(std::string_view input);
  // Outside COPY. Returns false if the message is to be ignored.
  bool BeginMessage(char type);
  void HandleMessage(char type, pgwire::MessageReader body);
  // For all of the text of a request.
  void RecordIfReset(std::string_view text);
  void HandleCopyMessage(char type, pgwire::MessageReader body);
  void HandleParse(pgwire::MessageReader& body, bool is_routed);
  void HandleBind(pgwire::MessageReader& body);
  void HandleDescribe(pgwire::MessageReader& body);
  void HandleClose(pgwire::MessageReader& body);
  void HandleProgress(sql::Progress progress);
  void SendReadyForQuery();
  void FinishAnsweredBegin();
  void Close();
  bool HasLostImplicitTransaction() const { return lost_implicit_transaction_ != sql::LostBlock::kNone; }
  // `ends_batch`: the output has to leave before the next message runs.
  Result MakeResult(size_t consumed_bytes, bool ends_batch = false);

  sql::Session session_;
  uint32_t refused_bytes_ = 0;  // What has yet to arrive of a refused message.
  bool should_flush_ = false;
  Mode mode_ = Mode::kReady;
  bool ends_with_ready_ : 1 = false;  // The current message is a Query or a Sync.
  bool is_cycle_open_ : 1 = false;  // A message has started since the last ReadyForQuery, and has not failed.
  bool is_only_preparing_ : 1 = false;  // The open cycle began outside a transaction, and has no portal.
  bool has_ignored_sync_ : 1 = false;   // During the current COPY.
  bool is_classifying_ : 1 = false;     // The failed request has stored DiscardedMessages.
  bool has_server_failed_block_ : 1 = false;
  bool is_waiting_for_lock_ : 1 = false;
  bool is_login_ : 1 = false;  // Opened here, not moved from another compute.
  sql::LostBlock lost_implicit_transaction_ : 3 = sql::LostBlock::kNone;  // The next message reports it.
  uint8_t execute_count_ : 2 = 0;                                         // In the open cycle, up to 2.
  uint8_t refused_rollback_count_ : 2 = 0;  // ROLLBACK TO statements that have failed in the lost block.
  bool is_begin_answered_ : 1 = false;      // See pgwire::kAnsweredBeginType.
};

}  // namespace tusker::compute
