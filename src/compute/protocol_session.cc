#include "compute/protocol_session.h"

#include <absl/container/inlined_vector.h>

#include <new>
#include <optional>

#include "common/log.h"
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

// Returns the error that `step` throws, so that the caller handles it outside a catch block and may park.
template <typename Step>
std::optional<Error> CatchError(const Step& step) {
  try {
    step();
    return std::nullopt;
  } catch (Error& error) {
    return std::move(error);
  } catch (const std::bad_alloc&) {
    return Error(sqlstate::kOutOfMemory, "out of memory");
  } catch (const std::exception& exception) {
    LogError("a statement failed with an internal error: {}", exception.what());
    return Error(sqlstate::kInternalError, exception.what());
  }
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
  const auto error = CatchError([&] {
    const auto catalog = session_.GetDatabase().GetCatalog().GetDurableSnapshot();
    if (const sql::Role* role = catalog->FindRole(request.user_name)) {
      request.role_oid = role->oid;
      request.role_verifier = sql::FindLoginVerifier(session_.GetDatabase(), request.user_name);
    }
    // `admit` may issue a link ticket.
    if (!request.owner_name.empty()) sql::AdmitRole(*catalog, request.user_name);
    if (admit) admit();
    session_.Open(request.user_name, request.parameters, request.owner_name);
  });
  if (error) return Terminate(*error, output);
  SendReadyForQuery();
  return MakeResult(0);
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
  if (mode_ == Mode::kPaused) RunStep([&] { HandleProgress(session_.Resume()); });
  size_t consumed_bytes = std::min<size_t>(refused_bytes_, input.size());
  refused_bytes_ -= consumed_bytes;
  bool has_pending_reply = false;
  while (mode_ != Mode::kPaused && mode_ != Mode::kClosed && !IsOutputFull() &&
         consumed_bytes < input.size()) {
    size_t size_bytes = 0;
    if (auto error = CatchError([&] { size_bytes = FindMessage(input.substr(consumed_bytes)); })) {
      return Terminate(*error, output);
    }
    if (size_bytes == 0) break;
    const std::string_view message = input.substr(consumed_bytes, size_bytes);
    consumed_bytes += size_bytes;
    if (std::exchange(should_flush_, false)) {
      has_pending_reply = true;
      memory::AccountScope::MarkPendingReply();
      if (mode_ == Mode::kReady && !is_begin_answered_) MarkRepliesComplete();
    }
    UpdateUrgency(message);
    if (message[0] == 'P' || (message[0] == 'B' && mode_ == Mode::kReady))
      is_begin_pending_ = mode_ == Mode::kReady && GetControlKind(session_, message) == ControlKind::kBegin;
    const size_t output_bytes = output.size();
    if (std::optional<Error> error = CatchError(
            [&] { HandleMessage(message[0], MessageReader(message.substr(pgwire::kMessageHeaderBytes))); })) {
      // Without output, no statement of the message has completed.
      if (output.size() == output_bytes &&
          (error->sqlstate == sqlstate::kQueryCanceled || error->sqlstate == sqlstate::kOutOfMemory)) {
        RunLeadingBegin(message, *error);
      }
      ReportError(*error);
    }
    if (message[0] == 'E' && is_begin_pending_ && mode_ == Mode::kSkippingToSync) OpenFailedBlock();
    if (message[0] == 'E' || message[0] == 'S' || message[0] == 'Q') is_begin_pending_ = false;
    // A Parse that waits for a lock stays in the input, and runs again after the wait.
    if (message[0] == 'P' && mode_ == Mode::kPaused) consumed_bytes -= size_bytes;
    io::YieldIfNeeded();
  }
  should_flush_ |= has_pending_reply;
  return MakeResult(consumed_bytes);
}

ProtocolSession::Result ProtocolSession::ReplaceOutput(const Error& error, uint64_t commit_point,
                                                       std::string& output) {
  output_ = &output;
  is_waiting_for_lock_ = is_begin_answered_ = false;
  size_t ready_count = 0;
  bool ends_inside_cycle = false;
  for (std::string_view rest = output; !rest.empty();
       rest.remove_prefix(pgwire::GetMessageSize(rest, SIZE_MAX))) {
    // A client that never learns of its COPY waits for the answer to that Sync.
    if (rest[0] == 'G' && mode_ == Mode::kCopyIn && has_ignored_sync_) ends_with_ready_ = true;
    ends_inside_cycle = rest[0] != 'Z';
    ready_count += ends_inside_cycle ? 0 : 1;
  }
  output.clear();
  if (mode_ == Mode::kClosed) return Terminate(error, output);

  const bool needs_final_error = ends_inside_cycle || is_cycle_open_;
  const bool stays_skipping = mode_ == Mode::kSkippingToSync;
  Error unused_position = error;
  session_.HandleError(unused_position);
  session_.AbandonOutput(commit_point);
  if (needs_final_error && ends_with_ready_) ++ready_count;
  for (size_t index = 0; index < ready_count; ++index) {
    pgwire::AppendErrorMessage(output, pgwire::Severity::kError, error);
    SendReadyForQuery();
  }
  if (needs_final_error && !ends_with_ready_)
    pgwire::AppendErrorMessage(output, pgwire::Severity::kError, error);
  mode_ = stays_skipping || (needs_final_error && !ends_with_ready_) ? Mode::kSkippingToSync : Mode::kReady;
  is_cycle_open_ = false;
  should_flush_ = true;
  return MakeResult(0);
}

ProtocolSession::Result ProtocolSession::RefuseMessage(std::string_view input, Error& error,
                                                       std::string& output) {
  output_ = &output;
  refused_bytes_ = pgwire::GetMessageSize(input, SIZE_MAX) - input.size();
  if (mode_ != Mode::kCopyIn && !BeginMessage(input[0])) return MakeResult(0);
  RunLeadingBegin(input, error);
  ReportError(error);
  return MakeResult(0);
}

void ProtocolSession::RunLeadingBegin(std::string_view message, Error& error) {
  const std::string_view begin = FindLeadingBegin(message);
  if (begin.empty() || mode_ == Mode::kCopyIn || is_begin_answered_) return;
  error.query_offset = -1;
  memory::AccountScope::SetUrgent(true);
  std::optional<Error> failure = error;
  do {
    session_.HandleError(*failure);
    failure = CatchError([&] { session_.RunQuery(begin); });
  } while (failure && failure->sqlstate == sqlstate::kQueryCanceled);  // Another cancel request has come.
}

void ProtocolSession::OpenFailedBlock() {
  constexpr std::string_view kBeginQuery{"Q\0\0\0\12BEGIN\0", 11};
  std::string discarded_output;
  std::string* const output = std::exchange(output_, &discarded_output);
  Error error(sqlstate::kInFailedSqlTransaction, "BEGIN failed");
  RunLeadingBegin(kBeginQuery, error);
  session_.HandleError(error);
  output_ = output;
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

template <typename Step>
void ProtocolSession::RunStep(const Step& step) {
  if (std::optional<Error> error = CatchError(step)) ReportError(*error);
}

void ProtocolSession::UpdateUrgency(std::string_view message) {
  const char type = message[0];
  if (type != 'Q' && type != 'P' && type != 'B' && type != 'E') return;
  // A named statement or portal stays.
  const bool is_named = type != 'Q' && !message.substr(pgwire::kMessageHeaderBytes).starts_with('\0');
  if (type == 'E' && !is_named) return;
  memory::AccountScope::SetUrgent(is_begin_answered_ ||
                                  (!is_named && GetControlKind(session_, message) != ControlKind::kNone));
}

bool ProtocolSession::BeginMessage(char type) {
  if (mode_ == Mode::kSkippingToSync && type != 'S') return false;
  // A client may go on sending the data of a COPY that has failed.
  if (type == 'd' || type == 'c' || type == 'f') return false;
  mode_ = Mode::kReady;
  if (!is_cycle_open_) is_only_preparing_ = session_.IsIdle();
  if (type == 'B' || type == 'E' || type == pgwire::kAnsweredBeginType) is_only_preparing_ = false;
  // A Flush between two requests asks for nothing.
  if (type != 'H') is_cycle_open_ = true;
  ends_with_ready_ = type == 'Q' || type == 'S' || type == 'F';
  return true;
}

void ProtocolSession::HandleMessage(char type, MessageReader body) {
  if (type == 'X') return Close();
  if (mode_ == Mode::kCopyIn) return HandleCopyMessage(type, body);
  if (!BeginMessage(type)) return;
  switch (type) {
    case 'Q':
      return HandleProgress(session_.RunQuery(ReadLastString(body)));
    case 'P':
      return HandleParse(body);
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
      session_.Sync();
      return SendReadyForQuery();
    case pgwire::kAnsweredBeginType:
      is_begin_answered_ = true;
      return;
    default:
      ThrowNotSupported("the function call message");
  }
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

void ProtocolSession::HandleParse(MessageReader& body) {
  const std::string_view name = body.ReadString();
  const std::string_view text = body.ReadString();
  absl::InlinedVector<sql::Oid, 16> parameter_types(body.ReadUint16());
  for (sql::Oid& type : parameter_types) type = body.ReadInt32();
  body.ExpectEnd();
  sql::Progress progress = sql::Progress::kDone;
  if (std::optional<Error> error =
          CatchError([&] { progress = session_.Parse(name, text, parameter_types); })) {
    return ReportError(*error, text);
  }
  if (progress != sql::Progress::kDone) return HandleProgress(progress);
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

void ProtocolSession::ReportError(Error& error, std::string_view parsed_text) {
  const std::string_view session_text = session_.HandleError(error);
  const std::optional<Error> fatal_error = session_.GetTerminationError();
  // A client that was told of a transaction must not have its next statements commit one by one.
  if (fatal_error || is_begin_answered_ || error.sqlstate == sqlstate::kCrashShutdown) {
    Terminate(fatal_error ? *fatal_error : error, *output_);
    return;
  }
  pgwire::AppendErrorMessage(*output_, pgwire::Severity::kError, error,
                             parsed_text.empty() ? session_text : parsed_text);
  // As in PostgreSQL, an invalid BEGIN opens no block.
  if (error.sqlstate != sqlstate::kQueryCanceled && error.sqlstate != sqlstate::kOutOfMemory &&
      error.sqlstate != sqlstate::kSystemError) {
    is_begin_pending_ = false;
  }
  should_flush_ = true;
  is_cycle_open_ = false;
  mode_ = ends_with_ready_ ? Mode::kReady : Mode::kSkippingToSync;
  if (ends_with_ready_) SendReadyForQuery();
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
  const char message[] = {'Z', 0, 0, 0, 5, session_.BecomeReady()};
  output_->append(message, sizeof message);
  is_cycle_open_ = false;
  should_flush_ = true;
}

void ProtocolSession::Close() {
  session_.Close();
  mode_ = Mode::kClosed;
}

ProtocolSession::Result ProtocolSession::MakeResult(size_t consumed_bytes) {
  Status status = Status::kNeedsInput;
  if (mode_ == Mode::kClosed) {
    status = Status::kClosed;
  } else if (is_waiting_for_lock_) {
    status = Status::kWaitingForLock;
  } else if (mode_ == Mode::kPaused || IsOutputFull()) {
    status = Status::kOutputFull;
  }
  const bool should_flush = std::exchange(should_flush_, false) || status == Status::kClosed ||
                            status == Status::kOutputFull || IsOutputFull();
  return {status, consumed_bytes, should_flush};
}

}  // namespace tusker::compute
