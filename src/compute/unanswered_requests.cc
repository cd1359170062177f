#include "compute/unanswered_requests.h"

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "compute/session_changes.h"
#include "compute/transaction_control.h"
#include "io/fiber.h"
#include "pgwire/link.h"
#include "pgwire/message.h"
#include "sql/session/database.h"

namespace tusker::compute {
namespace {

using Kind = UnansweredRequest::Kind;
using Stage = sql::TransactionImage::Stage;

// What running a text does to a transaction block and its session. The default stands for an unknown text.
struct TextEffect {
  Kind kind = Kind::kOther;
  bool starts_with_begin = false;
  bool may_end_block = true;
  bool may_write = true;
  bool changes_session = false;
};

// Consumes the statement that starts with `token`.
TextEffect ClassifyStatement(sql::Lexer& lexer, sql::Token token) {
  const bool is_begin = IsWord(token, "begin") || IsWord(token, "start");
  const bool is_commit = IsWord(token, "commit") || IsWord(token, "end");
  bool is_rollback = IsWord(token, "rollback") || IsWord(token, "abort");
  bool is_chained = false;
  SessionChangeDetector detector(token);
  while (token.kind != sql::TokenKind::kEnd && token.text != ";") {
    if (token.kind == sql::TokenKind::kInvalid) return {};
    const bool follows_and = IsWord(token, "and");
    token = lexer.ReadToken();
    detector.AddToken(token);
    is_chained |= follows_and && IsWord(token, "chain");
    is_rollback &= !IsWord(token, "to");
  }
  const Kind commit_kind = is_chained ? Kind::kCommitAndChain : Kind::kCommit;
  return {is_begin      ? Kind::kBegin
          : is_commit   ? commit_kind
          : is_rollback ? Kind::kRollback
                        : Kind::kOther,
          is_begin, is_commit || is_rollback,
          !is_begin && !is_commit && !is_rollback && !detector.IsSessionStatement(), detector.HasChange()};
}

TextEffect ClassifyText(std::string_view text) {
  std::optional<TextEffect> total;
  sql::Lexer lexer(text);
  for (sql::Token token = lexer.ReadToken(); token.kind != sql::TokenKind::kEnd; token = lexer.ReadToken()) {
    if (token.text == ";") continue;
    const bool is_invalid = token.kind == sql::TokenKind::kInvalid;
    const TextEffect effect = ClassifyStatement(lexer, token);
    total =
        total ? TextEffect{Kind::kOther, total->starts_with_begin,
                           total->may_end_block || effect.may_end_block, total->may_write || effect.may_write,
                           total->changes_session || effect.changes_session}
              : effect;
    if (is_invalid) break;
  }
  return total.value_or(TextEffect());
}

// Any message may have failed on the lost compute, which then skipped the rest of its request.
class RequestClassifier {
 public:
  RequestClassifier(const sql::Session& session, Stage stage)
      : session_(session), is_in_block_(stage >= Stage::kBegun) {
    request_.may_commit = stage == Stage::kImplicit;
  }

  void AddMessage(std::string_view message) {
    request_.messages.push_back(message);
    pgwire::MessageReader body(message.substr(pgwire::kMessageHeaderBytes));
    const char type = message[0];
    if (type == 'P') {
      const std::string_view name = ReadName(body);
      const TextEffect effect = ClassifyWithObjects(body.ReadString());
      const bool may_change_session = effect.changes_session || FindStatement(name).changes_session;
      statements_[name] = {effect, requests_.size(), may_change_session};
      has_other_statement_ |= effect.kind == Kind::kOther;
    } else if (type == 'B') {
      TextEffect& portal = portals_[ReadName(body)];
      portal = FindStatement(ReadName(body));
      has_other_statement_ |= portal.kind == Kind::kOther;
    } else if (type == 'E' || type == 'Q') {
      Execute(type == 'E' ? FindPortal(ReadName(body)) : ClassifyWithObjects(body.ReadString()));
    } else if (type == 'c') {
      // The end of a COPY whose text may have been answered.
      request_.may_write = true;
      request_.changes_session |= GetFinder().MayAnyObjectChangeSession();
    } else if (type == pgwire::kAnsweredBeginType) {
      is_in_block_ = true;  // Its failure would have ended the session.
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
    bool may_change_session = false;  // This statement, or an earlier one of its name.
  };

  static std::string_view ReadName(pgwire::MessageReader& body) {
    return body.ReadString().substr(0, sql::StatementTable::kMaxNameBytes);
  }

  IndirectChangeFinder& GetFinder() {
    if (!finder_) finder_.emplace(session_.GetDatabase().GetCatalog().GetSnapshot());
    return *finder_;
  }

  TextEffect ClassifyWithObjects(std::string_view text) {
    TextEffect effect = ClassifyText(text);
    if (effect.may_write && !effect.changes_session)
      effect.changes_session = GetFinder().MayChangeSession(text);
    return effect;
  }

  // The text of a portal whose Bind was answered is not known. It is usually that of the unnamed statement.
  TextEffect FindPortal(std::string_view name) {
    const auto entry = portals_.find(name);
    if (entry != portals_.end()) return entry->second;
    return {.changes_session = FindStatement("").changes_session || GetFinder().MayAnyObjectChangeSession()};
  }

  TextEffect FindStatement(std::string_view name) {
    const auto entry = statements_.find(name);
    if (entry == statements_.end()) return ClassifyWithObjects(session_.FindStatementText(name));
    if (entry->second.request_index == requests_.size()) return entry->second.effect;
    // The Parse may have failed, and left an earlier statement of that name.
    return {.changes_session = entry->second.may_change_session};
  }

  void Execute(TextEffect effect) {
    has_other_statement_ |= effect.kind == Kind::kOther || request_.kind != Kind::kOther;
    request_.kind = effect.kind;
    request_.may_write |= effect.may_write;
    request_.changes_session |= effect.changes_session;
    has_begun_block_ |= effect.starts_with_begin;
    if (effect.may_end_block) is_in_block_ = has_begun_block_ = false;
    request_.may_commit |= !is_in_block_ && !has_begun_block_ && effect.kind != Kind::kRollback;
  }

  void EndRequest(bool is_complete) {
    if (has_other_statement_ || !is_complete) request_.kind = Kind::kOther;
    requests_.push_back(std::exchange(request_, {}));
    has_other_statement_ = has_begun_block_ = false;
    portals_.clear();
  }

  const sql::Session& session_;
  std::vector<UnansweredRequest> requests_;
  std::map<std::string_view, ParsedStatement> statements_;
  bool is_in_block_;  // For certain.
  std::optional<IndirectChangeFinder> finder_;

  // Of the current request.
  UnansweredRequest request_;
  std::map<std::string_view, TextEffect> portals_;
  bool has_begun_block_ = false;
  bool has_other_statement_ = false;
};

}  // namespace

std::vector<UnansweredRequest> ClassifyUnansweredRequests(const sql::Session& session, Stage stage,
                                                          std::string_view input) {
  RequestClassifier classifier(session, stage);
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
