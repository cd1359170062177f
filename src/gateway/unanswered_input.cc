#include "gateway/unanswered_input.h"

#include <algorithm>
#include <utility>

#include "pgwire/link.h"
#include "pgwire/message.h"
#include "pgwire/session_state.h"

namespace tusker::gateway {
namespace {

using pgwire::kMessageHeaderBytes;

bool EndsRequest(char type) { return type == 'Q' || type == 'S' || type == 'F'; }
bool EndsCopy(char type) { return type == 'c' || type == 'f'; }

size_t GetStoredBytes(char type, size_t body_bytes) {
  return type == 'B' ? std::min(body_bytes, pgwire::kMaxUnansweredBindBytes) : body_bytes;
}

void AppendHeader(std::string& messages, char type, size_t body_bytes) {
  char header[kMessageHeaderBytes] = {type};
  StoreBigEndian<uint32_t>(header + 1, body_bytes + sizeof(uint32_t));
  messages.append(header, sizeof header);
}

// False if one of them lacks a string that the next compute needs.
bool AreStoredWhole(std::string_view messages) {
  while (!messages.empty()) {
    const char type = messages[0];
    const std::string_view message = messages.substr(0, 1 + LoadBigEndian<uint32_t>(&messages[1]));
    const bool needs_body = type != 'S' && type != pgwire::kAnsweredBeginType && !EndsCopy(type);
    const int required_string_count = type == 'B' ? 2 : needs_body ? 1 : 0;
    if (std::ranges::count(message.substr(kMessageHeaderBytes), '\0') < required_string_count) return false;
    messages.remove_prefix(message.size());
  }
  return true;
}

}  // namespace

void UnansweredInput::AddMessage(char type, size_t body_bytes, std::string_view body) {
  missing_bytes_ = 0;
  is_last_skipped_ = false;
  if (type == 'd' || type == 'Q' || type == 'E') has_copy_data_ = type == 'd';
  if (type == 'd' || type == 'H' || is_desynchronized_) return;
  if (is_copying_ && (type == 'S' || EndsCopy(type))) {
    has_copy_sync_ |= type == 'S' && has_copy_data_;
    is_copying_ = type == 'S';
    return;
  }
  // The compute ignores these.
  if (messages_.empty() && EndsCopy(type)) return;
  if (messages_.empty() && has_request_failed_ && type != 'S')
    return AddSkippedMessage(type, body_bytes, body);
  size_t stored_bytes = GetStoredBytes(type, body_bytes);
  if (messages_.size() - start_offset_ + stored_bytes > pgwire::kMaxUnansweredBytes) stored_bytes = 0;
  // Saves the reallocations for the Describe, Execute and Sync that usually follow.
  if (messages_.empty() && !EndsRequest(type))
    messages_.reserve(stored_bytes + pgwire::kMaxUnansweredBindBytes);
  AppendHeader(messages_, type, stored_bytes);
  missing_bytes_ = stored_bytes;
  ContinueMessage(body);
}

void UnansweredInput::AddSkippedMessage(char type, size_t body_bytes, std::string_view body) {
  const size_t stored_bytes = GetStoredBytes(type, body_bytes);
  has_lost_skipped_ |= skipped_messages_.size() + stored_bytes > pgwire::kMaxUnansweredBytes;
  if (has_lost_skipped_) return;
  AppendHeader(skipped_messages_, type, stored_bytes);
  if (body.size() >= stored_bytes) {
    skipped_messages_.append(body.substr(0, stored_bytes));
    return;
  }
  skipped_messages_.append(body);
  missing_bytes_ = stored_bytes - body.size();
  is_last_skipped_ = true;
}

void UnansweredInput::ContinueMessage(std::string_view bytes) {
  bytes = bytes.substr(0, missing_bytes_);
  if (bytes.empty()) return;
  (is_last_skipped_ ? skipped_messages_ : messages_).append(bytes);
  missing_bytes_ -= bytes.size();
}

void UnansweredInput::MarkBeginAnswered() {
  if (is_desynchronized_) return;
  constexpr char kMarker[] = {pgwire::kAnsweredBeginType, 0, 0, 0, sizeof(uint32_t)};
  messages_.insert(start_offset_, kMarker, sizeof kMarker);
  answered_begin_bytes_ = messages_.size() - start_offset_;
}

void UnansweredInput::AddReply(char type) {
  if (type == 'D' || type == 'A' || is_desynchronized_) return;
  if (answered_begin_bytes_ > 0) RemovePrefix(std::exchange(answered_begin_bytes_, 0));
  const char first_type = GetFirstType();
  switch (type) {
    case 'C':
      has_copy_sync_ = false;
      [[fallthrough]];
    case '1':
    case '2':
    case '3':
    case 'I':
    case 's':
      if (first_type == '\0') is_desynchronized_ = true;
      if (first_type != '\0' && first_type != 'Q') RemoveFirstMessage();
      return;
    case 'T':
    case 'n':
      if (first_type == 'D') RemoveFirstMessage();
      return;
    case 'G':
      return StartCopy();
    case 'E':
      return FailRequest();
    case 'Z':
      if (has_request_failed_) std::string().swap(skipped_messages_);
      has_request_failed_ = has_lost_skipped_ = false;
      if (EndsRequest(first_type)) return RemoveFirstMessage();
      is_desynchronized_ = true;
      return;
    default:
      return;
  }
}

void UnansweredInput::FailRequest() {
  // The compute has ignored that Sync only if the COPY failed after it.
  is_desynchronized_ = has_copy_sync_;
  has_request_failed_ = true;
  is_copying_ = false;
  if (EndsRequest(GetFirstType())) return;
  while (!messages_.empty() && GetFirstType() != 'S') {
    // The last one may not have arrived completely.
    const std::string message = messages_.substr(start_offset_, GetMessageBytes(start_offset_));
    const size_t body_bytes = GetMessageBytes(start_offset_) - kMessageHeaderBytes;
    RemoveFirstMessage();
    AddSkippedMessage(message[0], body_bytes, std::string_view(message).substr(kMessageHeaderBytes));
  }
}

// The compute ignores each Sync until the end of the data.
void UnansweredInput::StartCopy() {
  is_desynchronized_ = messages_.empty();
  if (is_desynchronized_) return;
  is_copying_ = true;
  const size_t offset = start_offset_ + GetMessageBytes(start_offset_);
  while (is_copying_ && offset < messages_.size() &&
         (messages_[offset] == 'S' || EndsCopy(messages_[offset]))) {
    is_copying_ = messages_[offset] == 'S';
    has_copy_sync_ |= is_copying_ && (has_copy_data_ || offset + GetMessageBytes(offset) < messages_.size());
    messages_.erase(offset, GetMessageBytes(offset));
    if (offset == messages_.size()) missing_bytes_ = 0;
  }
}

size_t UnansweredInput::GetMessageBytes(size_t offset) const {
  return 1 + LoadBigEndian<uint32_t>(&messages_[offset + 1]);
}

void UnansweredInput::RemovePrefix(size_t byte_count) {
  start_offset_ += byte_count;
  while (start_offset_ < messages_.size() && EndsCopy(messages_[start_offset_]))
    start_offset_ += GetMessageBytes(start_offset_);
  if (start_offset_ >= messages_.size()) {
    std::string().swap(messages_);
    start_offset_ = missing_bytes_ = 0;
  } else if (start_offset_ > messages_.size() / 2 + pgwire::kMaxUnansweredBindBytes) {
    messages_.erase(0, std::exchange(start_offset_, 0));
  }
}

std::optional<std::string_view> UnansweredInput::GetMessages() const {
  const std::string_view messages = std::string_view(messages_).substr(start_offset_);
  return !is_desynchronized_ && AreStoredWhole(messages) ? std::optional(messages) : std::nullopt;
}

std::optional<std::string_view> UnansweredInput::GetSkippedMessages() const {
  if (has_lost_skipped_ || !AreStoredWhole(skipped_messages_)) return std::nullopt;
  return skipped_messages_;
}

}  // namespace tusker::gateway
