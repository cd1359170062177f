#include "compute/protocol_session.h"

#include <absl/container/inlined_vector.h>

#include <optional>

#include "common/fault_injection.h"
#include "compute/catch_error.h"
#include "compute/request_text.h"
#include "compute/transaction_control.h"
#include "io/fiber.h"
#include "memory/account.h"
#include "sql/session/database.h"
#include "sql/session/session_roles.h"

namespace tusker::compute {
namespace {

using pgwire::MessageReader;
using pgwire::MessageWriter;
using FormatCodes = absl::InlinedVector<int16_t, 16>;

// Of the messages that hold no statement, parameter or COPY data.
constexpr size_t kMaxSmallMessageBytes = 10'000;
// As in PostgreSQL, a longer message ends the session. Up to here, one above kMaxMessageBytes only fails.
constexpr size_t kMaxDiscardedMessageBytes = size_t{1} << 30;

FormatCodes ReadFormatCodes(MessageReader& body) {
  FormatCodes codes(body.ReadUint16());
  for (int16_t& code : codes) {
    code = body.ReadInt16();
    if (code != 0 && code != 1)
      ThrowError(sqlstate::kInvalidParameterValue, "unsupported format code: {}", code);
  }
  return codes;
}

std::string_view ReadLastString(MessageReader& body) {
  const std::string_view text = body.ReadString();
  body.ExpectEnd();
  return text;
}

// Also true for no output.
bool AnswersOnlyCloses(std::string_view output) {
  while (output.starts_with('3')) ConsumeMessage(output);
  return output.empty();
}

}  // namespace

ProtocolSession::Result ProtocolSession::Open(pgwire::OpenSession& request, std::string& output,
                                              const std::function<void()>& admit) {
  output_ = &output;
  if (request.is_login_query) {
    output += request.user_name.empty() ? Encode(sql::ListLoginVerifiers(session_.GetDatabase()))
                                        : sql::FindLoginVerifier(session_.GetDatabase(), request.user_name);
    Close();
    return MakeResult(0);
  }
  is_login_ = true;
  bool has_issued_ticket = false;
  const auto error = CatchError([&] {
    const auto catalog = session_.GetDatabase().GetCatalog().GetDurableSnapshot();
    IdentifyRole(request);
    // `admit` may issue a link ticket.
    if (!request.owner_name.empty()) sql::AdmitRole(*catalog, request.user_name);
    const size_t output_bytes = output.size();
    if (admit) admit();
    has_issued_ticket = output.size() > output_bytes;
    if (!has_issued_ticket) session_.Open(request.user_name, request.parameters, request.owner_name);
  });
  // An application gateway needs no session, and must be able to renew its ticket at a connection limit.
  if (has_issued_ticket) return AnswerAndClose(output, [] {});
  if (error) return Terminate(*error, output);
  SendReadyForQuery();
  return MakeResult(0);
}

void ProtocolSession::IdentifyRole(pgwire::OpenSession& request) const {
  const auto catalog = session_.GetDatabase().GetCatalog().GetDurableSnapshot();
  if (const sql::Role* role = catalog->FindRole(request.user_name)) {
    request.role_oid = role->oid;
    request.role_verifier = sql::FindLoginVerifier(session_.GetDatabase(), request.user_name);
  }
}

ProtocolSession::Result ProtocolSession::AnswerAndClose(std::string& output,
                                                        const std::function<void()>& answer) {
  output_ = &output;
  if (const auto error = CatchError(answer)) return Terminate(*error, output);
  MessageWriter(output, 'Z').AddByte('I');
  Close();
  return MakeResult(0);
}

std::optional<Error> ProtocolSession::Load(const sql::SessionImage& image, sql::SessionReader& reader) {
  std::string discarded_output;
  output_ = &discarded_output;
  std::optional<Error> error = CatchError([&] { session_.Load(image, reader); });
  if (error) Close();
  output_ = nullptr;
  return error;
}

ProtocolSession::Result ProtocolSession::Restore(std::string_view encoded_image,
                                                 const std::function<bool()>& admit_lock_holder,
                                                 std::string& output) {
  output_ = &output;
  const auto error = CatchError([&] {
    const auto image = Decode<sql::SessionImage>(encoded_image);
    if (!image) ThrowError(sqlstate::kProtocolViolation, "malformed session image");
    session_.Restore(*image);
    if (image->MustBeRestoredFirst() && !admit_lock_holder()) {
      ThrowError(sqlstate::kCrashShutdown,
                 "terminating connection because its advisory locks or notifications were lost in a move");
    }
  });
  if (error) return Terminate(*error, output);
  output.clear();
  return MakeResult(0);
}

ProtocolSession::Result ProtocolSession::Process(std::string_view input, std::string& output) {
  output_ = &output;
  is_waiting_for_lock_ = false;
  if (const auto error = session_.GetTerminationError()) return Terminate(*error, output);
  if (mode_ == Mode::kReady && !is_cycle_open_) should_flush_ |= session_.DeliverNotifications();
  if (mode_ == Mode::kPaused) {
    if (auto error = CatchError([&] { HandleProgress(session_.Resume()); })) FailRequest({std::move(*error)});
  }
  const bool continues_answered_message = IsDiscardingMessage() && output.empty();
  size_t consumed_bytes = IsDiscardingMessage() ? DiscardRestOfMessage(input) : 0;
  bool has_pending_reply = false;
  // Output is discarded as a whole, so a reply that must not fail shares it with no other request.
  bool ends_batch = continues_answered_message && !output.empty() && consumed_bytes < input.size();
  bool is_separate_begin = false;
  while (mode_ != Mode::kPaused && mode_ != Mode::kClosed && !IsOutputFull() && !ends_batch &&
         consumed_bytes < input.size()) {
    size_t size_bytes = 0;
    if (auto error = CatchError([&] { size_bytes = FindMessage(input.substr(consumed_bytes)); })) {
      return Terminate(*error, output);
    }
    ends_batch = MustFlushBefore(input.substr(consumed_bytes), output);
    if (size_bytes == 0 || ends_batch) break;
    if (IsBetweenTransactions()) {
      is_separate_begin = (!output.empty() || input[consumed_bytes] == 'P') &&
                          StartsWithSeparateBegin(session_, input.substr(consumed_bytes));
      ends_batch = is_separate_begin && should_flush_ && !output.empty();
      if (ends_batch) break;
    }
    const std::string_view message = input.substr(consumed_bytes, size_bytes);
    consumed_bytes += size_bytes;
    if (std::exchange(should_flush_, false)) {
      has_pending_reply = true;
      memory::AccountScope::MarkPendingReply();
      if (mode_ == Mode::kReady && !is_begin_answered_ && message[0] != 'S') MarkRepliesComplete();
    }
    const bool ends_answered_request = message[0] == 'S' && (AnswersOnlyCloses(output) || is_separate_begin);
    RunMessage(message);
    ends_batch = ends_answered_request && !output.empty() && consumed_bytes < input.size();
    // A Parse that waits for a lock stays in the input, and runs again after the wait.
    if (message[0] == 'P' && mode_ == Mode::kPaused) consumed_bytes -= size_bytes;
    io::YieldIfNeeded();
  }
  should_flush_ |= has_pending_reply;
  return MakeResult(consumed_bytes, ends_batch);
}

bool ProtocolSession::MustFlushBefore(std::string_view input, std::string_view output) const {
  const char type = input[0];
  constexpr std::string_view kReadyHeader("Z\0\0\0\5", pgwire::kMessageHeaderBytes);
  if (type == 'C' && !output.empty() && output.substr(0, output.size() - 1).ends_with(kReadyHeader)) {
    while (input.starts_with('C') && PeekMessageSize(input) > 0 && PeekMessageSize(input) <= input.size())
      ConsumeMessage(input);
    return input.empty() || input[0] == 'C' || input[0] == 'Q' || input[0] == 'F';
  }
  if ((type != 'Q' && type != 'F') || ends_with_ready_ || mode_ != Mode::kReady ||
      IsMutationEnabled("batch_query_with_extended_replies"))
    return false;
  bool ends_inside_request = false;
  while (!output.empty()) {
    if (const char reply_type = ConsumeMessage(output)[0]; reply_type != 'A')
      ends_inside_request = reply_type != 'Z';
  }
  return ends_inside_request;
}

bool ProtocolSession::RunMessage(std::string_view message) {
  UpdateUrgency(message);
  if (mode_ == Mode::kSkippingToSync) SkipMessage(message);
  std::optional<Error> error = CatchError(
      [&] { HandleMessage(message[0], MessageReader(message.substr(pgwire::kMessageHeaderBytes))); });
  if (!error) return true;
  FailRequest(
      {.error = std::move(*error), .message = message, .follows_crash = HasLostImplicitTransaction()});
  return false;
}

ProtocolSession::Result ProtocolSession::Terminate(const Error& error, std::string& output) {
  output_ = &output;
  pgwire::AppendErrorMessage(output, pgwire::Severity::kFatal, error);
  Close();
  return MakeResult(0);
}

size_t ProtocolSession::FindMessage(std::string_view input) {
  size_t max_size_bytes = kMaxDiscardedMessageBytes;
  switch (input[0]) {
    case 'Q':
    case 'P':
    case 'B':
    case 'd':
    case 'F':
    case pgwire::kRoutedParseType:
      break;
    case 'C':
    case 'D':
    case 'E':
    case 'H':
    case 'S':
    case 'X':
    case 'c':
    case 'f':
    case pgwire::kAnsweredBeginType:
      max_size_bytes = kMaxSmallMessageBytes;
      break;
    default:
      ThrowError(sqlstate::kProtocolViolation, "invalid frontend message type {}",
                 static_cast<uint8_t>(input[0]));
  }
  const size_t size_bytes = pgwire::GetMessageSize(input, max_size_bytes);
  return size_bytes <= input.size() ? size_bytes : 0;
}

void ProtocolSession::UpdateUrgency(std::string_view message) {
  const char type = message[0];
  if (type != 'Q' && type != 'P' && type != 'B' && type != 'E') return;
  // A named statement or portal stays.
  const bool is_named = type != 'Q' && !message.substr(pgwire::kMessageHeaderBytes).starts_with('\0');
  if (type == 'E' && !is_named) return;
  const bool is_urgent = is_begin_answered_ || UsesReserve();
  const ControlKind kind = is_urgent || is_named ? ControlKind::kNone : GetControlKind(session_, message);
  memory::AccountScope::SetUrgent(is_urgent || kind == ControlKind::kBegin || kind == ControlKind::kEnd);
}

bool ProtocolSession::BeginMessage(char type) {
  if (mode_ == Mode::kSkippingToSync && type != 'S') return false;
  // A client may go on sending the data of a COPY that has failed.
  if (type == 'd' || type == 'c' || type == 'f') return false;
  mode_ = Mode::kReady;
  if (!is_cycle_open_) {
    is_only_preparing_ = session_.IsIdle();
    execute_count_ = 0;
  }
  if (type == 'E' && execute_count_ < 2) ++execute_count_;
  if (type == 'B' || type == 'E' || type == pgwire::kAnsweredBeginType) is_only_preparing_ = false;
  // A Flush between two requests asks for nothing.
  if (type != 'H') is_cycle_open_ = true;
  ends_with_ready_ = type == 'Q' || type == 'S' || type == 'F';
  return true;
}

void ProtocolSession::HandleMessage(char type, MessageReader body) {
  if (type == 'X') {
    session_.ReleaseMark();
    return Close();
  }
  if (mode_ == Mode::kCopyIn) return HandleCopyMessage(type, body);
  if (!BeginMessage(type)) return;
  if (HasLostImplicitTransaction() && type != 'H') throw sql::MakeLostBlockError(lost_implicit_transaction_);
  switch (type) {
    case 'Q': {
      const std::string_view text = ReadLastString(body);
      RecordIfReset(text);
      return HandleProgress(session_.RunQuery(text));
    }
    case 'P':
    case pgwire::kRoutedParseType:
      return HandleParse(body, /*is_routed=*/type != 'P');
    case 'B':
      return HandleBind(body);
    case 'D':
      return HandleDescribe(body);
    case 'E': {
      const std::string_view portal_name = body.ReadString();
      const int32_t row_limit = body.ReadInt32();
      body.ExpectEnd();
      return HandleProgress(session_.Execute(portal_name, std::max(row_limit, 0)));
    }
    case 'C':
      return HandleClose(body);
    case 'H':
      body.ExpectEnd();
      should_flush_ = true;
      // A client may prepare statements and send no Sync until its next query. Its session is idle meanwhile.
      if (is_cycle_open_ && is_only_preparing_) {
        session_.Sync();
        session_.BecomeReady();
        is_cycle_open_ = false;
      }
      return;
    case 'S':
      body.ExpectEnd();
      if (execute_count_ == 1 && session_.CommitChangesSession()) RecordIfReset(session_.FindPortalText(""));
      session_.Sync();
      return SendReadyForQuery();
    case pgwire::kAnsweredBeginType:
      is_begin_answered_ = true;
      return;
    default:
      ThrowNotSupported("the function call message");
  }
}

void ProtocolSession::RecordIfReset(std::string_view text) {
  if (!session_.IsInBlock() && ClassifyControlText(text) == ControlKind::kReset) session_.RecordReset();
}

void ProtocolSession::HandleCopyMessage(char type, MessageReader body) {
  switch (type) {
    case 'd':
      return session_.WriteCopyData(body.GetRemaining());
    case 'c':
      return HandleProgress(session_.FinishCopy());
    case 'f':
      ThrowError(sqlstate::kQueryCanceled, "COPY from stdin failed: {}", body.ReadString());
    // A client of the extended protocol sends these before it knows that the statement is a COPY.
    case 'H':
      return;
    case 'S':
      has_ignored_sync_ = true;
      return;
    default:
      ThrowError(sqlstate::kProtocolViolation, "unexpected message type 0x{:02X} during COPY from stdin",
                 int{type});
  }
}

void ProtocolSession::HandleParse(MessageReader& body, bool is_routed) {
  const auto [name, text, parameter_types] = ReadParseMessage(body);
  if (!is_routed || !name.empty()) body.ExpectEnd();
  const sql::Progress progress = session_.Parse(name, text, parameter_types, /*takes_locks=*/!is_routed);
  if (progress != sql::Progress::kDone) return HandleProgress(progress);
  if (!body.GetRemaining().empty()) session_.AdoptUnnamedDescription(body.GetRemaining());
  SendEmptyMessage('1');
}

void ProtocolSession::HandleBind(MessageReader& body) {
  const std::string_view portal_name = body.ReadString();
  const std::string_view statement_name = body.ReadString();
  const FormatCodes parameter_formats = ReadFormatCodes(body);
  absl::InlinedVector<sql::Value, 16> parameters(body.ReadUint16());
  for (sql::Value& parameter : parameters) {
    const int32_t length = body.ReadInt32();
    if (length != -1) parameter = sql::Value::FromBytes(body.ReadBytes(static_cast<uint32_t>(length)));
  }
  const FormatCodes result_formats = ReadFormatCodes(body);
  body.ExpectEnd();
  session_.Bind({portal_name, statement_name, {parameter_formats}, parameters, {result_formats}});
  SendEmptyMessage('2');
}

void ProtocolSession::HandleDescribe(MessageReader& body) {
  const char kind = body.ReadByte();
  const std::string_view name = ReadLastString(body);
  if (kind == 'S') {
    const std::span<const sql::Oid> types = session_.GetParameterTypes(name);
    MessageWriter writer(*output_, 't');
    writer.AddInt16(static_cast<int16_t>(types.size()));
    for (const sql::Oid type : types) writer.AddInt32(static_cast<int32_t>(type));
  } else if (kind != 'P') {
    ThrowError(sqlstate::kProtocolViolation, "invalid DESCRIBE message subtype {}", int{kind});
  }
  if (!(kind == 'S' ? session_.DescribeStatement(name) : session_.DescribePortal(name)))
    SendEmptyMessage('n');
}

void ProtocolSession::HandleClose(MessageReader& body) {
  const char kind = body.ReadByte();
  const std::string_view name = ReadLastString(body);
  if (kind == 'S') {
    session_.CloseStatement(name);
  } else if (kind == 'P') {
    session_.ClosePortal(name);
  } else {
    ThrowError(sqlstate::kProtocolViolation, "invalid CLOSE message subtype {}", int{kind});
  }
  SendEmptyMessage('3');
}

void ProtocolSession::HandleProgress(sql::Progress progress) {
  switch (progress) {
    case sql::Progress::kDone:
      mode_ = Mode::kReady;
      if (ends_with_ready_) SendReadyForQuery();
      return;
    case sql::Progress::kWaitingForLock:
    case sql::Progress::kOutputFull:
      mode_ = Mode::kPaused;
      is_waiting_for_lock_ = progress == sql::Progress::kWaitingForLock;
      return;
    case sql::Progress::kAwaitingCopyData:
      mode_ = Mode::kCopyIn;
      has_ignored_sync_ = false;
      should_flush_ = true;
      return;
  }
}

void ProtocolSession::FinishAnsweredBegin() {
  if (session_.BecomeReady() != 'T')
    ThrowError(sqlstate::kProtocolViolation, "the statement that the gateway answered was not BEGIN");
  is_begin_answered_ = is_cycle_open_ = false;
  constexpr std::string_view kAnsweredTypes = "12nC";
  for (size_t offset = 0; offset < output_->size();) {
    const size_t size_bytes = pgwire::GetMessageSize(std::string_view(*output_).substr(offset), SIZE_MAX);
    if (kAnsweredTypes.find((*output_)[offset]) != std::string_view::npos) {
      output_->erase(offset, size_bytes);
    } else {
      offset += size_bytes;
    }
  }
}

void ProtocolSession::SendReadyForQuery() {
  if (is_begin_answered_) return FinishAnsweredBegin();
  if (is_classifying_) FinishClassifying();
  const char message[] = {'Z', 0, 0, 0, 5, session_.BecomeReady()};
  output_->append(message, sizeof message);
  has_server_failed_block_ &= session_.IsInFailedBlock();
  if (!session_.IsBlockLost()) refused_rollback_count_ = 0;
  is_cycle_open_ = false;
  should_flush_ = true;
}

void ProtocolSession::Close() {
  session_.Close();
  mode_ = Mode::kClosed;
}

ProtocolSession::Result ProtocolSession::MakeResult(size_t consumed_bytes, bool ends_batch) {
  Status status = Status::kNeedsInput;
  if (mode_ == Mode::kClosed) {
    status = Status::kClosed;
  } else if (is_waiting_for_lock_) {
    status = Status::kWaitingForLock;
  } else if (mode_ == Mode::kPaused || IsOutputFull() || ends_batch) {
    status = Status::kOutputFull;
  }
  const bool should_flush = std::exchange(should_flush_, false) || status == Status::kClosed ||
                            status == Status::kOutputFull || IsOutputFull();
  return {status, consumed_bytes, should_flush};
}

}  // namespace tusker::compute
