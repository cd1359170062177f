#include "compute/discarded_messages.h"

#include "compute/catch_error.h"
#include "compute/request_text.h"
#include "io/fiber.h"
#include "pgwire/link.h"
#include "pgwire/message.h"

namespace tusker::compute {
namespace {

constexpr size_t kScanStepBytes = 256;

}  // namespace

DiscardedMessages::DiscardedMessages(sql::Session& session, bool follows_crash)
    : session_(session), follows_crash_(follows_crash) {
  session.VisitPortalTexts([this](std::string_view name, std::string_view text) {
    BindPortal(!name.empty(), ClassifyStatement(text));
  });
  field_ = Field::kNone;
  has_earlier_begin_portal_ =
      unnamed_portal_.effect == BlockEffect::kOpens || named_portals_.effect == BlockEffect::kOpens;
}

void DiscardedMessages::AddMessage(std::string_view message) {
  const char type = message[0];
  BeginField(type == 'Q'                                       ? Field::kQueryText
             : type == 'P' || type == pgwire::kRoutedParseType ? Field::kParsedName
             : type == 'B'                                     ? Field::kBoundPortal
             : type == 'E'                                     ? Field::kExecutedPortal
                                                               : Field::kNone);
  ContinueMessage(message.substr(pgwire::kMessageHeaderBytes));
  if (type == 'P' && message.size() == pgwire::GetMessageSize(message, SIZE_MAX)) KeepParse(message);
}

void DiscardedMessages::KeepParse(std::string_view message) {
  // An error means that the message is malformed.
  CatchError([&] {
    pgwire::MessageReader body(message.substr(pgwire::kMessageHeaderBytes));
    const ParseMessage parse = ReadParseMessage(body);
    body.ExpectEnd();
    if (!parse.name.empty() && !has_parsed_begin_)
      session_.KeepFailedParse(parse.name, parse.text, parse.parameter_types);
  });
}

void DiscardedMessages::ContinueMessage(std::string_view bytes) {
  while (field_ != Field::kNone) {
    const size_t length = bytes.find('\0');
    ReadField(bytes.substr(0, length));
    if (length == std::string_view::npos) return;
    bytes.remove_prefix(length + 1);
    BeginField(EndField());
  }
}

void DiscardedMessages::AddStatements(std::string_view text) {
  BeginField(Field::kQueryText);
  ReadField(text);
  BeginField(EndField());
}

void DiscardedMessages::OpenFailedBlock() const {
  if (executed_.effect != BlockEffect::kOpens) return;
  session_.OpenFailedBlock(executed_.modes);
  if (follows_crash_) session_.MarkBlockLost(sql::LostBlock::kReported);
}

sql::FailedRequestImage DiscardedMessages::Capture() const {
  return {.is_server_failure = true,
          .opens_block = executed_.effect == BlockEffect::kOpens,
          .isolation = executed_.modes.isolation,
          .read_only = executed_.modes.read_only,
          .deferrable = executed_.modes.deferrable};
}

void DiscardedMessages::Restore(const sql::FailedRequestImage& image) {
  if (image.opens_block) executed_.effect = BlockEffect::kOpens;
  executed_.modes.isolation = image.isolation;
  executed_.modes.read_only = image.read_only;
  executed_.modes.deferrable = image.deferrable;
}

void DiscardedMessages::BeginField(Field field) {
  field_ = field;
  scanner_ = {};
  if (field != Field::kParsedText) name_.clear();
}

void DiscardedMessages::ReadField(std::string_view bytes) {
  if (field_ != Field::kQueryText && field_ != Field::kParsedText) {
    name_.append(bytes.substr(0, sql::StatementTable::kMaxNameBytes - name_.size()));
    return;
  }
  for (size_t offset = 0; offset < bytes.size(); offset += kScanStepBytes) {
    if (field_ == Field::kParsedText && scanner_.IsInOrdinaryStatement()) return;  // No other may follow.
    scanner_.Scan(bytes.substr(offset, kScanStepBytes));
    io::YieldIfNeeded();
  }
}

DiscardedMessages::Field DiscardedMessages::EndField() {
  Control executed;
  switch (field_) {
    case Field::kNone:
      break;
    case Field::kQueryText:
      session_.CloseStatement("");
      executed = FinishScan();
      break;
    case Field::kParsedName:
      return Field::kParsedText;
    case Field::kParsedText: {
      const Control control = FinishScan();
      has_parsed_begin_ = control.effect == BlockEffect::kOpens;
      session_.RecordLostStatement(name_, has_parsed_begin_);
      if (name_.empty()) unnamed_statement_ = control;
      break;
    }
    case Field::kBoundPortal:
      is_portal_named_ = !name_.empty();
      return Field::kBoundStatement;
    case Field::kBoundStatement:
      BindPortal(is_portal_named_, FindStatement(name_));
      break;
    case Field::kExecutedPortal:
      executed = name_.empty() ? unnamed_portal_ : named_portals_;
      break;
  }
  if (executed.effect != BlockEffect::kNone) executed_ = executed;
  return Field::kNone;
}

DiscardedMessages::Control DiscardedMessages::FinishScan() {
  scanner_.Scan({"\0", 1});
  return {scanner_.GetEffect(), scanner_.GetModes()};
}

DiscardedMessages::Control DiscardedMessages::ClassifyStatement(std::string_view text) {
  BeginField(Field::kParsedText);
  ReadField(text);
  return FinishScan();
}

DiscardedMessages::Control DiscardedMessages::FindStatement(std::string_view name) {
  if (name.empty() && unnamed_statement_) return *unnamed_statement_;
  if (session_.IsLostBegin(name)) return {BlockEffect::kOpens};
  return ClassifyStatement(session_.FindStatementText(name));
}

void DiscardedMessages::BindPortal(bool is_named, Control control) {
  if (!is_named) {
    unnamed_portal_ = control;
  } else if (control.effect == BlockEffect::kOpens) {
    named_portals_ = control;
  }
}

}  // namespace tusker::compute
