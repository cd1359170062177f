// Follows the message boundaries of one session in both directions, to know when the gateway can answer BEGIN
// by itself (journal/round-trips.md). Whatever it is unsure of goes to the compute as usual. Does no I/O.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "gateway/unanswered_input.h"
#include "pgwire/message.h"

namespace tusker::gateway {

// Finds the messages in a stream that arrives in arbitrary pieces.
class MessageScanner {
 public:
  struct Message {
    char type;
    std::optional<std::string_view> body;  // Nothing if it continues in a later piece.
    std::string_view arrived_body;
  };

  // Consumes `bytes` up to the end of the next message whose header is in them.
  std::optional<Message> ScanNext(std::string_view& bytes);
  size_t GetRemainingBytes() const { return remaining_bytes_; }
  bool IsAtBoundary() const { return header_length_ == 0 && remaining_bytes_ == 0; }

 private:
  uint32_t remaining_bytes_ = 0;  // Of the current body.
  uint8_t header_length_ = 0;
  char header_[pgwire::kMessageHeaderBytes] = {};
};

class SessionTracker {
 public:
  void TrackInput(std::string_view input);
  void TrackOutput(std::string_view output) { TrackOutput(output, /*is_from_compute=*/true); }
  // In place of both, with the result of PredictBeginReply.
  void TrackAnsweredBegin(std::string_view input, std::string_view reply);

  // See UnansweredInput. Also nothing while a message is incomplete in either direction.
  std::optional<std::string_view> GetUnansweredInput() const;
  bool HasRequestFailed() const { return unanswered_input_.HasRequestFailed(); }
  std::optional<std::string_view> GetSkippedInput() const { return unanswered_input_.GetSkippedMessages(); }

  // Every request so far has been answered completely.
  bool IsIdle() const;
  bool IsIdleOutsideTransaction() const { return transaction_status_ == 'I' && IsIdle(); }
  // The input ends with a whole request, which has not been answered.
  bool IsAwaitingReply() const {
    return due_ready_count_ > 0 && !is_request_open_ && input_scanner_.IsAtBoundary();
  }
  // The compute's answer to `input`, if that is one whole request that begins a transaction, and the session
  // is idle outside a transaction. Otherwise empty. Call it before TrackInput.
  std::string PredictBeginReply(std::string_view input) const;

 private:
  void TrackOutput(std::string_view output, bool is_from_compute);
  void TrackParse(std::optional<std::string_view> body);

  MessageScanner input_scanner_;
  MessageScanner output_scanner_;
  UnansweredInput unanswered_input_;
  // The ReadyForQuery messages that are due; the first one ends the startup. The compute ignores a Sync
  // during COPY and a Query after an error in the extended protocol. The count then stays too high, which is
  // safe.
  uint32_t due_ready_count_ = 1;
  bool is_request_open_ : 1 = false;  // The last input was not a Query or a Sync.
  bool has_logged_in_ : 1 = false;
  bool has_failed_ = false;  // There was an error since the session was last idle.
  char transaction_status_ = 'I';
  // The session's prepared statement whose text is a BEGIN. It is confirmed once its Parse has succeeded.
  bool is_begin_confirmed_ = false;
  std::string begin_statement_name_;
};

}  // namespace tusker::gateway
