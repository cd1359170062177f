#include "gateway/session_tracker.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace tusker::gateway {
namespace {

using namespace std::string_view_literals;
using pgwire::kMessageHeaderBytes;
using pgwire::MessageWriter;

constexpr size_t kMaxBeginRequestBytes = 192;

// Removes lowercase `words`, and the white space after them, from the start of `text`.
bool ConsumeWords(std::string_view& text, std::string_view words) {
  if (text.size() < words.size() ||
      !std::equal(words.begin(), words.end(), text.begin(),
                  [](char expected, char actual) { return expected == absl::ascii_tolower(actual); }))
    return false;
  const size_t end = std::min(text.find_first_not_of(" \n", words.size()), text.size());
  if (end == words.size() && end < text.size() && text[end] != ';') return false;
  text.remove_prefix(end);
  return true;
}

// The command tag of `text` if it is a BEGIN that cannot fail, or else empty.
std::string_view FindBeginTag(std::string_view text) {
  std::string_view tag = "BEGIN";
  if (ConsumeWords(text, "start transaction")) {
    tag = "START TRANSACTION";
  } else if (!ConsumeWords(text, "begin transaction") && !ConsumeWords(text, "begin work") &&
             !ConsumeWords(text, "begin")) {
    return {};
  }
  if (ConsumeWords(text, "isolation level") && !ConsumeWords(text, "read committed") &&
      !ConsumeWords(text, "repeatable read"))
    return {};
  if (!ConsumeWords(text, "read only")) ConsumeWords(text, "read write");
  return text.empty() || text == ";" ? tag : std::string_view();
}

// Removes a null-terminated string from the start of `body`.
std::optional<std::string_view> ConsumeString(std::string_view& body) {
  const size_t length = body.find('\0');
  if (length == std::string_view::npos) return std::nullopt;
  const std::string_view text = body.substr(0, length);
  body.remove_prefix(length + 1);
  return text;
}

// Removes a whole message of `type` from the start of `input`, and returns its body.
std::optional<std::string_view> ConsumeMessage(std::string_view& input, char type) {
  if (!input.starts_with(type)) return std::nullopt;
  const std::optional<MessageScanner::Message> message = MessageScanner().ScanNext(input);
  return message ? message->body : std::nullopt;
}

// Removes a list of at most one valid format code.
bool ConsumeFormatCodes(std::string_view& body) {
  for (const std::string_view codes : {"\0\0"sv, "\0\1\0\0"sv, "\0\1\0\1"sv}) {
    if (!body.starts_with(codes)) continue;
    body.remove_prefix(codes.size());
    return true;
  }
  return false;
}

// True if `body` binds the statement to the unnamed portal, without parameters.
bool IsPlainBind(std::string_view body, std::string_view statement_name) {
  if (ConsumeString(body) != "" || ConsumeString(body) != statement_name || !ConsumeFormatCodes(body) ||
      !body.starts_with("\0\0"sv))
    return false;
  body.remove_prefix(2);
  return ConsumeFormatCodes(body) && body.empty();
}

}  // namespace

std::optional<MessageScanner::Message> MessageScanner::ScanNext(std::string_view& bytes) {
  const auto skip_body = [&] {
    const std::string_view skipped = bytes.substr(0, remaining_bytes_);
    remaining_bytes_ -= skipped.size();
    bytes.remove_prefix(skipped.size());
    return skipped;
  };
  skip_body();
  const char* header = bytes.data();
  if (header_length_ == 0 && bytes.size() >= kMessageHeaderBytes) {
    bytes.remove_prefix(kMessageHeaderBytes);
  } else {
    const size_t copied_bytes = bytes.copy(header_ + header_length_, kMessageHeaderBytes - header_length_);
    bytes.remove_prefix(copied_bytes);
    header_length_ += copied_bytes;
    if (header_length_ < kMessageHeaderBytes) return std::nullopt;
    header = header_;
    header_length_ = 0;
  }
  // An impossible length wraps around. The compute ends such a session.
  remaining_bytes_ = LoadBigEndian<uint32_t>(header + 1) - sizeof(uint32_t);
  const std::string_view body = skip_body();
  return Message{header[0], remaining_bytes_ == 0 ? std::optional(body) : std::nullopt, body};
}

void SessionTracker::TrackInput(std::string_view input) {
  unanswered_input_.ContinueMessage(input);
  while (const auto message = input_scanner_.ScanNext(input)) {
    const char type = message->type;
    unanswered_input_.AddMessage(type, message->arrived_body.size() + input_scanner_.GetRemainingBytes(),
                                 message->arrived_body);
    if (type == 'd' || type == 'c' || type == 'f') continue;  // COPY's data belongs to the request before it.
    is_request_open_ = type != 'Q' && type != 'S' && type != 'F';
    due_ready_count_ += is_request_open_ ? 0 : 1;
    if (type == 'P') TrackParse(message->body);
    if (type == 'C' &&
        (!message->body || message->body->find(begin_statement_name_) != std::string_view::npos))
      begin_statement_name_.clear();
  }
}

void SessionTracker::TrackParse(std::optional<std::string_view> body) {
  // A Parse under the known name fails, unless that statement was dropped in a way that the gateway cannot
  // see.
  if (!body) return begin_statement_name_.clear();
  const std::string_view name = ConsumeString(*body).value_or("");
  if (name.empty() || name.size() > kMaxBeginRequestBytes) return;
  if (FindBeginTag(ConsumeString(*body).value_or("")) == "BEGIN" && *body == "\0\0"sv) {
    begin_statement_name_ = name;
    is_begin_confirmed_ = false;
  } else if (name == begin_statement_name_) {
    begin_statement_name_.clear();
  }
}

void SessionTracker::TrackAnsweredBegin(std::string_view input, std::string_view reply) {
  TrackInput(input);
  unanswered_input_.MarkBeginAnswered();
  TrackOutput(reply, /*is_from_compute=*/false);
}

std::optional<std::string_view> SessionTracker::GetUnansweredInput() const {
  if (!has_logged_in_ || !input_scanner_.IsAtBoundary() || !output_scanner_.IsAtBoundary())
    return std::nullopt;
  return unanswered_input_.GetMessages();
}

void SessionTracker::TrackOutput(std::string_view output, bool is_from_compute) {
  while (const auto message = output_scanner_.ScanNext(output)) {
    const auto& [type, body, arrived_body] = *message;
    if (is_from_compute && has_logged_in_) unanswered_input_.AddReply(type);
    has_failed_ |= type == 'E';
    if (type == 'C' && (!body || body->starts_with("DEALLOCATE") || body->starts_with("DISCARD ALL")))
      begin_statement_name_.clear();
    if (type != 'Z') continue;
    has_logged_in_ = true;
    transaction_status_ = body && body->size() == 1 ? body->front() : '?';
    if (--due_ready_count_ > 0 || is_request_open_) continue;
    if (std::exchange(has_failed_, false) && !is_begin_confirmed_) begin_statement_name_.clear();
    is_begin_confirmed_ = true;
  }
}

bool SessionTracker::IsIdle() const {
  return due_ready_count_ == 0 && !is_request_open_ && input_scanner_.IsAtBoundary() &&
         output_scanner_.IsAtBoundary();
}

std::string SessionTracker::PredictBeginReply(std::string_view input) const {
  if (input.size() > kMaxBeginRequestBytes || transaction_status_ != 'I' || !IsIdle()) return {};
  std::string reply;
  std::string_view tag;
  if (std::optional<std::string_view> query = ConsumeMessage(input, 'Q')) {
    tag = FindBeginTag(ConsumeString(*query).value_or(""));
    if (!query->empty()) return {};
  } else {
    std::string_view statement_name = begin_statement_name_;
    if (!statement_name.empty()) tag = "BEGIN";
    if (std::optional<std::string_view> parse = ConsumeMessage(input, 'P')) {
      if (ConsumeString(*parse) != "") return {};
      statement_name = "";
      tag = FindBeginTag(ConsumeString(*parse).value_or(""));
      if (*parse != "\0\0"sv) return {};
      reply += "1\0\0\0\4"sv;
    }
    if (!IsPlainBind(ConsumeMessage(input, 'B').value_or(""), statement_name)) return {};
    reply += "2\0\0\0\4"sv;
    if (const std::optional<std::string_view> describe = ConsumeMessage(input, 'D')) {
      if (*describe != "P\0"sv) return {};
      reply += "n\0\0\0\4"sv;
    }
    // The unnamed portal, and any row limit.
    const std::string_view execute = ConsumeMessage(input, 'E').value_or("");
    if (execute.size() != 1 + sizeof(int32_t) || execute[0] != '\0' || ConsumeMessage(input, 'S') != "")
      return {};
  }
  if (tag.empty() || !input.empty()) return {};
  MessageWriter(reply, 'C').AddString(tag);
  MessageWriter(reply, 'Z').AddByte('T');
  return reply;
}

}  // namespace tusker::gateway
