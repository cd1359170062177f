#include "compute/testing/client_messages.h"

#include "common/check.h"
#include "sql/session/database.h"

namespace tusker::compute {
namespace {

using pgwire::MessageReader;
using pgwire::MessageWriter;

std::string SummarizeBody(char type, MessageReader body) {
  if (type == 'C') return std::string(body.ReadString());
  if (type == 'Z') return std::string(body.GetRemaining());
  std::string summary;
  if (type == 'E') {
    while (body.ReadByte() != 'C') body.ReadString();
    summary = body.ReadString();
  } else if (type == 'D') {
    for (int remaining = body.ReadInt16(); remaining > 0; --remaining) {
      const int32_t length = body.ReadInt32();
      summary.append(length < 0 ? "NULL" : body.ReadBytes(length)).append(remaining > 1 ? "|" : "");
    }
  }
  return summary;
}

}  // namespace

std::string MakeQuery(std::string_view text) { return MakeMessage('Q', std::string(text) + '\0'); }

std::string MakeParse(std::string_view name, std::string_view text) {
  std::string message;
  MessageWriter(message, 'P').AddString(name).AddString(text).AddInt16(0);
  return message;
}

std::string MakeBind(std::string_view portal, std::string_view statement,
                     const std::vector<std::string>& parameters) {
  std::string message;
  {
    MessageWriter writer(message, 'B');
    writer.AddString(portal).AddString(statement).AddInt16(0).AddInt16(
        static_cast<int16_t>(parameters.size()));
    for (const std::string& value : parameters)
      writer.AddInt32(static_cast<int32_t>(value.size())).AddBytes(value);
    writer.AddInt16(0);
  }
  return message;
}

std::string MakeDescribe(char kind, std::string_view name) {
  return MakeMessage('D', kind + std::string(name) + '\0');
}

std::string MakeExecute(std::string_view portal, int32_t row_limit) {
  std::string message;
  MessageWriter(message, 'E').AddString(portal).AddInt32(row_limit);
  return message;
}

std::string MakeMessage(char type, std::string_view body) {
  std::string message;
  MessageWriter(message, type).AddBytes(body);
  return message;
}

std::string MakeExtendedQuery(std::string_view text) {
  return MakeParse("", text) + MakeBind("", "") + MakeExecute("");
}

std::string SummarizeMessages(std::string_view output) {
  std::string summary;
  while (!output.empty()) {
    const std::string_view message = output.substr(0, pgwire::GetMessageSize(output, SIZE_MAX));
    TUSKER_CHECK(!message.empty());
    output.remove_prefix(message.size());
    if (message[0] == 'S') continue;
    const std::string body =
        SummarizeBody(message[0], MessageReader(message.substr(pgwire::kMessageHeaderBytes)));
    summary += fmt::format(fmt::runtime(body.empty() ? "{}{}" : "{}{}({})"), summary.empty() ? "" : " ",
                           message[0], body);
  }
  return summary;
}

DirectSession::DirectSession(sql::Database& database)
    : ProtocolSession(database, database.AllocateProcessId()) {
  pgwire::OpenSession request{.user_name = "tusker"};
  Open(request, turn_output_);
}

DirectSession::DirectSession(sql::Database& database, const pgwire::ResumeSession& request,
                             const sql::StateHolder& holder)
    : ProtocolSession(database, database.AllocateProcessId()) {
  Resume(request, holder, turn_output_);
}

const std::string& DirectSession::Exchange(std::string_view input) {
  whole_output_.clear();
  while (!IsClosed()) {
    turn_output_.clear();
    const Result result = Process(input, turn_output_);
    TUSKER_CHECK(result.status != Status::kWaitingForLock);
    input.remove_prefix(result.consumed_bytes);
    whole_output_ += turn_output_;
    undo_ = nullptr;
    if (result.status == Status::kNeedsInput) break;
  }
  return whole_output_;
}

}  // namespace tusker::compute
