#include "compute/transaction_control.h"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include <algorithm>

#include "common/encoding.h"
#include "common/units.h"
#include "compute/request_text.h"
#include "pgwire/message.h"

namespace tusker::compute {

bool IsWord(sql::Token token, std::string_view word) {
  return token.kind == sql::TokenKind::kWord &&
         absl::EqualsIgnoreCase({token.text.data(), token.text.size()}, {word.data(), word.size()});
}

namespace {

// A longer script is ordinary work, which takes its turn.
constexpr int kMaxControlStatementCount = 16;

sql::Token SkipEmptyStatements(sql::Lexer& lexer) {
  sql::Token token = lexer.ReadToken();
  while (token.text == ";") token = lexer.ReadToken();
  return token;
}

bool IsAnyWord(sql::Token token, std::initializer_list<std::string_view> words) {
  return std::ranges::any_of(words, [&](std::string_view word) { return IsWord(token, word); });
}

bool EndsStatement(sql::Token token) { return token.kind == sql::TokenKind::kEnd || token.text == ";"; }

// Consumes the arguments of a call and its closing parenthesis. False unless all are constants or parameters.
bool ReadConstantArguments(sql::Lexer& lexer) {
  for (sql::Token token; (token = lexer.ReadToken()).text != ")";) {
    if (EndsStatement(token) || token.kind == sql::TokenKind::kInvalid || token.text == "(" ||
        token.kind == sql::TokenKind::kQuotedIdentifier ||
        (token.kind == sql::TokenKind::kWord &&
         !IsAnyWord(token, {"int", "integer", "bigint", "int4", "int8", "text", "true", "false", "null"})))
      return false;
  }
  return true;
}

// After SELECT. kNone unless the statement only calls set_config or releases advisory locks.
ControlKind ReadControlCalls(sql::Lexer& lexer) {
  ControlKind kind = ControlKind::kCleanup;
  sql::Token token;
  do {
    token = lexer.ReadToken();
    if (IsWord(token, "pg_catalog") && lexer.ReadToken().text == ".") token = lexer.ReadToken();
    if (IsWord(token, "set_config")) {
      kind = ControlKind::kReset;
    } else if (!IsAnyWord(token,
                          {"pg_advisory_unlock", "pg_advisory_unlock_shared", "pg_advisory_unlock_all"})) {
      return ControlKind::kNone;
    }
    if (lexer.ReadToken().text != "(" || !ReadConstantArguments(lexer)) return ControlKind::kNone;
    token = lexer.ReadToken();
    if (IsWord(token, "as") && !EndsStatement(lexer.ReadToken())) token = lexer.ReadToken();
  } while (token.text == ",");
  return EndsStatement(token) ? kind : ControlKind::kNone;
}

// After SET: whether the statement lasts only until the end of its transaction.
bool IsTransactionSet(sql::Lexer lexer) {
  return IsAnyWord(lexer.ReadToken(), {"local", "transaction"}) && lexer.ReadToken().text != ".";
}

// Of the statement that starts with `token`. Unless the result is kNone, `lexer` ends up behind its
// semicolon.
ControlKind ReadControlStatement(sql::Lexer& lexer, sql::Token token) {
  using enum ControlKind;
  if (IsWord(token, "select")) return ReadControlCalls(lexer);
  const bool is_set = IsWord(token, "set");
  const bool deallocates_all = IsWord(token, "deallocate") && IsWord(sql::Lexer(lexer).ReadToken(), "all");
  if (is_set && IsWord(sql::Lexer(lexer).ReadToken(), "constraints")) return kNone;  // It runs checks.
  const ControlKind kind = deallocates_all                                            ? kReset
                           : IsAnyWord(token, {"begin", "start"})                     ? kBegin
                           : IsAnyWord(token, {"commit", "rollback", "end", "abort"}) ? kEnd
                           : IsAnyWord(token, {"savepoint", "release", "deallocate", "close", "unlisten"})
                               ? kCleanup
                           : is_set && IsTransactionSet(lexer)                ? kCleanup
                           : is_set || IsAnyWord(token, {"reset", "discard"}) ? kReset
                                                                              : kNone;
  while (kind != kNone && !EndsStatement(token)) {
    const bool follows_and = IsWord(token, "and");
    token = lexer.ReadToken();
    if (token.kind == sql::TokenKind::kInvalid || (follows_and && IsWord(token, "chain"))) return kNone;
  }
  return kind;
}

std::string_view ConsumeString(std::string_view& body) {
  const std::string_view text = body.substr(0, body.find('\0'));
  body.remove_prefix(std::min(text.size() + 1, body.size()));
  return text;
}

}  // namespace

ControlKind ClassifyControlText(std::string_view text) {
  using enum ControlKind;
  sql::Lexer lexer(text);
  ControlKind kind = kNone;
  int statement_count = 0;
  bool has_reset = false;
  bool has_begin_or_commit = false;
  for (sql::Token token; (token = SkipEmptyStatements(lexer)).kind != sql::TokenKind::kEnd;) {
    kind = ReadControlStatement(lexer, token);
    if (kind == kNone || ++statement_count > kMaxControlStatementCount) return kNone;
    has_reset |= kind == kReset;
    has_begin_or_commit |= kind == kBegin || IsAnyWord(token, {"commit", "end"});
  }
  return statement_count <= 1 ? kind : has_reset && !has_begin_or_commit ? kReset : kCleanup;
}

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

std::optional<ControlKind> PredictControlKind(const sql::Session& session, std::string_view message) {
  // Enough for the names in a Bind, and for a statement's first words.
  constexpr size_t kMinDecisiveBytes = 160;
  constexpr size_t kMaxExaminedBytes = 4 * kKiB;
  if (!message.starts_with('Q') && !message.starts_with('P') && !message.starts_with('B'))
    return ControlKind::kNone;
  std::string_view text = GetStatementText(session, message);
  const bool is_text_complete =
      message[0] == 'B' || text.data() + text.size() != message.data() + message.size();
  if (is_text_complete && !text.empty()) return ClassifyControlText(text);
  // The last token may be cut.
  text = text.substr(0, kMaxExaminedBytes);
  size_t complete_bytes = 0;
  sql::Lexer lexer(text);
  while (lexer.ReadToken().kind != sql::TokenKind::kInvalid && !lexer.GetRemainingText().empty())
    complete_bytes = text.size() - lexer.GetRemainingText().size();
  const std::string prefix(text.substr(0, complete_bytes));
  for (const char* ending : {"", ")"}) {
    if (const ControlKind kind = ClassifyControlText(prefix + ending); kind != ControlKind::kNone)
      return kind;
  }
  sql::Lexer prefix_lexer(prefix);
  const bool has_statement = SkipEmptyStatements(prefix_lexer).kind != sql::TokenKind::kEnd;
  if (message.size() < kMinDecisiveBytes || (!has_statement && !is_text_complete)) return std::nullopt;
  return ControlKind::kNone;
}

std::string_view GetTargetText(const sql::Session& session, std::string_view message) {
  const size_t name_offset = pgwire::kMessageHeaderBytes + (message[0] == 'D' ? 1 : 0);
  if (message.size() <= name_offset) return {};
  const bool is_statement = message[0] == 'D' && message[name_offset - 1] == 'S';
  message.remove_prefix(name_offset);
  const std::string_view name = ConsumeString(message);
  return is_statement ? session.FindStatementText(name) : session.FindPortalText(name);
}

bool StartsWithRollbackTo(std::string_view text) {
  sql::Lexer lexer(text);
  if (!IsWord(SkipEmptyStatements(lexer), "rollback")) return false;
  const sql::Token token = lexer.ReadToken();
  return IsWord(IsAnyWord(token, {"work", "transaction"}) ? lexer.ReadToken() : token, "to");
}

bool StartsWithNewWork(std::string_view text) {
  sql::Lexer lexer(text);
  const sql::Token token = SkipEmptyStatements(lexer);
  return token.kind != sql::TokenKind::kEnd &&
         !IsAnyWord(token, {"rollback", "commit", "end", "abort", "release", "close", "deallocate"});
}

SavepointPrefix FindSavepointPrefix(std::string_view text) {
  SavepointPrefix prefix;
  sql::Lexer lexer(text);
  for (int count = 0; count < kMaxControlStatementCount; ++count) {
    const bool is_rollback_to = StartsWithRollbackTo(lexer.GetRemainingText());
    sql::Token token = SkipEmptyStatements(lexer);
    if (!is_rollback_to && !IsAnyWord(token, {"savepoint", "release"})) break;
    if (IsWord(token, "savepoint")) {
      token = lexer.ReadToken();
      prefix.name = token.kind == sql::TokenKind::kQuotedIdentifier
                        ? absl::StrReplaceAll(std::string(token.text.substr(1, token.text.size() - 2)),
                                              {{"\"\"", "\""}})
                        : GetLowercaseWord(token);
    }
    while (!EndsStatement(token) && token.kind != sql::TokenKind::kInvalid) token = lexer.ReadToken();
    if (token.text != ";") break;
    prefix.text = text.substr(0, text.size() - lexer.GetRemainingText().size());
  }
  return prefix;
}

bool StartsWithSeparateBegin(const sql::Session& session, std::string_view input) {
  constexpr size_t kMaxRequestBytes = 256;
  const bool is_named_parse = input.size() > pgwire::kMessageHeaderBytes && input[0] == 'P' &&
                              input[pgwire::kMessageHeaderBytes] != '\0';
  if ((input.size() > kMaxRequestBytes && !is_named_parse) ||
      GetControlKind(session, input) != ControlKind::kBegin)
    return false;
  std::string types;
  while (!input.empty() && !(is_named_parse && types.size() == 4)) {
    if (const char type = ConsumeMessage(input)[0]; type != 'D' && type != 'H') types += type;
  }
  return types == "Q" || types == "PBES" || types == "BES";
}

std::string_view FindLeadingBegin(std::string_view input) {
  if (input.size() < pgwire::kMessageHeaderBytes || input[0] != 'Q') return {};
  input.remove_prefix(pgwire::kMessageHeaderBytes);
  const std::string_view text = ConsumeString(input);
  sql::Lexer lexer(text);
  if (ReadControlStatement(lexer, SkipEmptyStatements(lexer)) != ControlKind::kBegin) return {};
  return text.substr(0, text.size() - lexer.GetRemainingText().size());
}

}  // namespace tusker::compute
