#include "compute/transaction_control.h"

#include <absl/strings/match.h>

#include <algorithm>

#include "common/encoding.h"
#include "pgwire/message.h"

namespace tusker::compute {

bool IsWord(sql::Token token, std::string_view word) {
  return token.kind == sql::TokenKind::kWord &&
         absl::EqualsIgnoreCase({token.text.data(), token.text.size()}, {word.data(), word.size()});
}

namespace {

sql::Token SkipEmptyStatements(sql::Lexer& lexer) {
  sql::Token token = lexer.ReadToken();
  while (token.text == ";") token = lexer.ReadToken();
  return token;
}

// Unless the result is kNone, `lexer` ends up behind the statement's semicolon.
ControlKind ReadControlStatement(sql::Lexer& lexer) {
  sql::Token token = SkipEmptyStatements(lexer);
  const bool is_begin = IsWord(token, "begin") || IsWord(token, "start");
  if (!is_begin && !IsWord(token, "commit") && !IsWord(token, "rollback") && !IsWord(token, "end") &&
      !IsWord(token, "abort")) {
    return ControlKind::kNone;
  }
  while (token.kind != sql::TokenKind::kEnd && token.text != ";") {
    const bool follows_and = IsWord(token, "and");
    token = lexer.ReadToken();
    if (token.kind == sql::TokenKind::kInvalid || (follows_and && IsWord(token, "chain")))
      return ControlKind::kNone;
  }
  return is_begin ? ControlKind::kBegin : ControlKind::kEnd;
}

ControlKind ClassifyControlText(std::string_view text) {
  sql::Lexer lexer(text);
  const ControlKind kind = ReadControlStatement(lexer);
  return kind != ControlKind::kNone && SkipEmptyStatements(lexer).kind == sql::TokenKind::kEnd
             ? kind
             : ControlKind::kNone;
}

std::string_view ConsumeString(std::string_view& body) {
  const std::string_view text = body.substr(0, body.find('\0'));
  body.remove_prefix(std::min(text.size() + 1, body.size()));
  return text;
}

}  // namespace

std::string_view GetStatementText(const sql::Session& session, std::string_view message) {
  std::string_view body = message.substr(std::min(message.size(), pgwire::kMessageHeaderBytes));
  if (message[0] != 'Q') ConsumeString(body);
  const std::string_view text = ConsumeString(body);
  if (message[0] != 'B') return text;
  return body.empty() ? std::string_view() : session.FindStatementText(text);
}

ControlKind GetControlKind(const sql::Session& session, std::string_view input) {
  if (input.size() < pgwire::kMessageHeaderBytes) return ControlKind::kNone;
  const char type = input[0];
  const size_t size_bytes = size_t{LoadBigEndian<uint32_t>(input.data() + 1)} + 1;
  if ((type != 'Q' && type != 'P' && type != 'B') || size_bytes < pgwire::kMessageHeaderBytes ||
      size_bytes > input.size()) {
    return ControlKind::kNone;
  }
  return ClassifyControlText(GetStatementText(session, input.substr(0, size_bytes)));
}

ControlKind GetTargetControlKind(const sql::Session& session, std::string_view message) {
  const size_t name_offset = pgwire::kMessageHeaderBytes + (message[0] == 'D' ? 1 : 0);
  if (message.size() <= name_offset) return ControlKind::kNone;
  const bool is_statement = message[0] == 'D' && message[name_offset - 1] == 'S';
  message.remove_prefix(name_offset);
  const std::string_view name = ConsumeString(message);
  return ClassifyControlText(is_statement ? session.FindStatementText(name) : session.FindPortalText(name));
}

std::string_view FindLeadingBegin(std::string_view input) {
  if (input.size() < pgwire::kMessageHeaderBytes || input[0] != 'Q') return {};
  input.remove_prefix(pgwire::kMessageHeaderBytes);
  const std::string_view text = ConsumeString(input);
  sql::Lexer lexer(text);
  if (ReadControlStatement(lexer) != ControlKind::kBegin) return {};
  return text.substr(0, text.size() - lexer.GetRemainingText().size());
}

}  // namespace tusker::compute
