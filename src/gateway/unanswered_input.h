// The messages of a client that have no reply yet. After a crash, the next compute fails them without running
// them (pgwire/session_state.h). Does no I/O.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace tusker::gateway {

// Holds pgwire::kMaxUnansweredBytes, and beyond that only headers, whose number the link's credit bounds. It
// holds as much again of a failed request.
class UnansweredInput {
 public:
  // `body` is what has arrived of `body_bytes`. Pass the rest to ContinueMessage.
  void AddMessage(char type, size_t body_bytes, std::string_view body);
  void ContinueMessage(std::string_view bytes);
  // For each message from the compute.
  void AddReply(char type);
  // The stored request is a BEGIN that the gateway has answered. It stays until the compute's next reply.
  void MarkBeginAnswered();

  // Whole messages, or nothing if one that the next compute needs was too long. Only between two messages.
  std::optional<std::string_view> GetMessages() const;
  // The first request has had its error, and awaits its ReadyForQuery.
  bool HasRequestFailed() const { return has_request_failed_; }
  // With HasRequestFailed: that request's messages from the failed one on, or nothing if they were too long.
  std::optional<std::string_view> GetSkippedMessages() const;

 private:
  char GetFirstType() const { return messages_.empty() ? '\0' : messages_[start_offset_]; }
  size_t GetMessageBytes(size_t offset) const;
  void RemovePrefix(size_t byte_count);
  void RemoveFirstMessage() { RemovePrefix(GetMessageBytes(start_offset_)); }
  void AddSkippedMessage(char type, size_t body_bytes, std::string_view body);
  void FailRequest();
  void StartCopy();

  std::string messages_;
  std::string skipped_messages_;
  uint32_t start_offset_ = 0;
  uint16_t missing_bytes_ = 0;  // Of the last stored message.
  uint8_t answered_begin_bytes_ = 0;
  bool has_request_failed_ : 1 = false;
  bool has_lost_skipped_ : 1 = false;
  bool is_last_skipped_ : 1 = false;    // The last stored message is in skipped_messages_.
  bool is_copying_ : 1 = false;         // The client has yet to end its COPY data.
  bool has_copy_sync_ : 1 = false;      // A Sync has followed data of the running COPY.
  bool has_copy_data_ : 1 = false;      // Since the last Query or Execute.
  bool is_desynchronized_ : 1 = false;  // Replies can no longer be matched with messages.
};

}  // namespace tusker::gateway
