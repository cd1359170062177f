#include "compute/unanswered_requests.h"

#include <map>
#include <optional>
#include <utility>

#include "compute/transaction_control.h"
#include "io/fiber.h"
#include "pgwire/link.h"
#include "pgwire/message.h"
#include "pgwire/session_state.h"

namespace tusker::compute {
namespace {

using Kind = UnansweredRequest::Kind;
using Stage = sql::TransactionImage::Stage;

// What running a text does to a transaction block. The default stands for an unknown text.
struct TextEffect {
  Kind kind = Kind::kOther;
  bool starts_with_begin = false;
  bool may_end_block = true;
};

// Consumes the statement that starts with `token`.
TextEffect ClassifyStatement(sql::Lexer& lexer, sql::Token token) {
  const bool is_begin = IsWord(token, "begin") || IsWord(token, "start");
  const bool is_commit = IsWord(token, "commit") || IsWord(token, "end");
  bool is_rollback = IsWord(token, "rollback") || IsWord(token, "abort");
  bool is_chained = false;
  while (token.kind != sql::TokenKind::kEnd && token.text != ";") {
    if (token.kind == sql::TokenKind::kInvalid) return {};
    const bool follows_and = IsWord(token, "and");
    token = lexer.ReadToken();
    is_chained |= follows_and && IsWord(token, "chain");
    is_rollback &= !IsWord(token, "to");
  }
  const Kind commit_kind = is_chained ? Kind::kCommitAndChain : Kind::kCommit;
  return {is_begin      ? Kind::kBegin
          : is_commit   ? commit_kind
          : is_rollback ? Kind::kRollback
                        : Kind::kOther,
          is_begin, is_commit || is_rollback};
}

TextEffect ClassifyText(std::string_view text) {
  std::optional<TextEffect> total;
  sql::Lexer lexer(text);
  for (sql::Token token = lexer.ReadToken(); token.kind != sql::TokenKind::kEnd; token = lexer.ReadToken()) {
    if (token.text == ";") continue;
    const bool is_invalid = token.kind == sql::TokenKind::kInvalid;
    const TextEffect effect = ClassifyStatement(lexer, token);
    total = total ? TextEffect{Kind::kOther, total->starts_with_begin,
                               total->may_end_block || effect.may_end_block}
                  : effect;
    if (is_invalid) break;
  }
  if (ClassifyControlText(text) == ControlKind::kReset) total->kind = Kind::kReset;
  return total.value_or(TextEffect());
}

// Any message may have failed on the lost compute, which then skipped the rest of its request.
class RequestClassifier {
 public:
  RequestClassifier(const sql::Session& session, const sql::TransactionImage& transaction)
      : session_(session),
        is_in_block_(transaction.IsInBlock()),
        may_have_control_portal_(!transaction.HasFlag(sql::TransactionImage::kHasNoControlPortal)) {
    request_.may_commit = transaction.stage == Stage::kImplicit;
  }

  void AddMessage(std::string_view message) {
    request_.messages.push_back(message);
    pgwire::MessageReader body(message.substr(pgwire::kMessageHeaderBytes));
    const char type = message[0];
    if (type == 'P') {
      const std::string_view name = ReadName(body);
      const TextEffect effect = ClassifyText(body.ReadString());
      statements_[name] = {effect, requests_.size()};
      AddStatement(effect.kind);
    } else if (type == 'B') {
      TextEffect& portal = portals_[ReadName(body)];
      portal = FindStatement(ReadName(body));
      AddStatement(portal.kind);
      // Its parameters may be truncated, so it cannot run.
      has_other_statement_ |= message.size() >= pgwire::kMessageHeaderBytes + pgwire::kMaxUnansweredBindBytes;
      may_have_control_portal_ |= portal.may_end_block;
    } else if (type == 'E' || type == 'Q') {
      Execute(type == 'E' ? FindPortal(ReadName(body)) : ClassifyText(body.ReadString()));
    } else if (type == pgwire::kAnsweredBeginType) {
      is_in_block_ = true;  // Its failure would have left a failed block.
    }
    if (type == 'Q' || type == 'S' || type == 'F') EndRequest(/*is_complete=*/true);
  }

  std::vector<UnansweredRequest> TakeRequests() {
    if (!request_.messages.empty()) EndRequest(/*is_complete=*/false);
    return std::move(requests_);
  }

 private:
  struct ParsedStatement {
    TextEffect effect;
    size_t request_index = 0;
  };

  static std::string_view ReadName(pgwire::MessageReader& body) {
    return body.ReadString().substr(0, sql::StatementTable::kMaxNameBytes);
  }

  // Of a portal that an earlier request or an answered Bind has made, only that is known.
  TextEffect FindPortal(std::string_view name) const {
    const auto entry = portals_.find(name);
    return entry != portals_.end() ? entry->second : TextEffect{.may_end_block = may_have_control_portal_};
  }

  TextEffect FindStatement(std::string_view name) const {
    const auto entry = statements_.find(name);
    if (entry == statements_.end()) return ClassifyText(session_.FindStatementText(name));
    // The Parse of an earlier request may have failed, and left another statement of that name.
    return entry->second.request_index == requests_.size() ? entry->second.effect : TextEffect();
  }

  void AddStatement(Kind kind) {
    has_other_statement_ |= kind == Kind::kOther;
    request_.is_only_reset = kind == Kind::kReset && (request_.is_only_reset || !has_statement_);
    has_statement_ = true;
  }

  void Execute(TextEffect effect) {
    AddStatement(effect.kind);
    has_other_statement_ |= request_.kind != Kind::kOther && !request_.is_only_reset;
    request_.kind = effect.kind;
    request_.may_end_block |= effect.may_end_block;
    has_begun_block_ |= effect.starts_with_begin;
    if (effect.may_end_block) is_in_block_ = has_begun_block_ = false;
    request_.may_commit |=
        !is_in_block_ && !has_begun_block_ && effect.kind != Kind::kRollback && effect.kind != Kind::kReset;
  }

  void EndRequest(bool is_complete) {
    if (is_complete && request_.kind == Kind::kOther) request_.is_only_reset = false;  // It only prepares.
    if (has_other_statement_ || !is_complete) request_.kind = Kind::kOther;
    requests_.push_back(std::exchange(request_, {}));
    has_statement_ = has_other_statement_ = has_begun_block_ = false;
    portals_.clear();
  }

  const sql::Session& session_;
  std::vector<UnansweredRequest> requests_;
  std::map<std::string_view, ParsedStatement> statements_;
  bool is_in_block_;  // For certain.
  bool may_have_control_portal_;

  // Of the current request.
  UnansweredRequest request_;
  std::map<std::string_view, TextEffect> portals_;
  bool has_begun_block_ = false;
  bool has_statement_ = false;
  bool has_other_statement_ = false;
};

}  // namespace

std::vector<UnansweredRequest> ClassifyUnansweredRequests(const sql::Session& session,
                                                          const sql::TransactionImage& transaction,
                                                          std::string_view input) {
  RequestClassifier classifier(session, transaction);
  while (!input.empty()) {
    const size_t size_bytes = pgwire::GetMessageSize(input, SIZE_MAX);
    if (size_bytes == 0 || size_bytes > input.size())
      ThrowError(sqlstate::kProtocolViolation, "its unanswered input ends inside a message");
    classifier.AddMessage(input.substr(0, size_bytes));
    input.remove_prefix(size_bytes);
    io::YieldIfNeeded();
  }
  return classifier.TakeRequests();
}

}  // namespace tusker::compute
