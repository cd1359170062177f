#include "compute/session_changes.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>

#include "compute/transaction_control.h"
#include "io/fiber.h"
#include "sql/binder/stored_definition.h"

namespace tusker::compute {
namespace {

constexpr sql::Token kStatementEnd{sql::TokenKind::kSymbol, ";"};
constexpr size_t kMaxNameBytes = 63;

bool IsAnyWord(const sql::Token& token, std::initializer_list<std::string_view> words) {
  return std::ranges::any_of(words, [&](std::string_view word) { return IsWord(token, word); });
}

std::string GetLowerCaseName(const sql::Token& token) {
  const bool is_quoted = token.kind == sql::TokenKind::kQuotedIdentifier;
  const std::string name =
      is_quoted
          ? absl::StrReplaceAll(std::string(token.text.substr(1, token.text.size() - 2)), {{"\"\"", "\""}})
          : std::string(token.text);
  return absl::AsciiStrToLower(name.substr(0, kMaxNameBytes));
}

}  // namespace

void SessionChangeDetector::AddToken(const sql::Token& token) {
  if (++token_count_ == 2 && IsWord(first_, "set") &&
      IsAnyWord(token, {"local", "transaction", "constraints"}))
    has_change_ = false;
  // ROLLBACK TO can restore a SET that the transaction has reverted since.
  has_change_ |= IsWord(first_, "rollback") && IsWord(token, "to");
  has_change_ |= IsAnyWord(token, {"temp", "temporary"}) &&
                 IsAnyWord(previous_, {"create", "replace", "local", "global", "into"});
  has_change_ |= IsWord(previous_, "table") && GetLowerCaseName(token) == "pg_temp";
  // U&"..." can spell any name.
  has_change_ |=
      token.kind == sql::TokenKind::kQuotedIdentifier && (token.text[0] != '"' || previous_.text == "&");
  if (token.text == "(") {
    const std::string name = GetLowerCaseName(previous_);
    are_set_config_calls_.push_back(name == "set_config");
    has_change_ |= name == "pg_advisory_lock" || name == "pg_advisory_lock_shared" ||
                   name == "pg_try_advisory_lock" || name == "pg_try_advisory_lock_shared";
  } else if (token.text == ")" && !are_set_config_calls_.empty()) {
    has_change_ |= are_set_config_calls_.back() && !follows_true_argument_;  // That is is_local.
    are_set_config_calls_.pop_back();
  }
  follows_true_argument_ = previous_.text == "," && IsWord(token, "true");
  previous_ = token;
}

bool SessionChangeDetector::IsSessionStatement() const {
  return IsAnyWord(first_, {"set", "reset", "discard", "listen"});
}

IndirectChangeFinder::IndirectChangeFinder(std::shared_ptr<const sql::CatalogSnapshot> catalog)
    : catalog_(std::move(catalog)) {
  for (const auto& [oid, routine] : catalog_->GetRoutines())
    oids_by_name_[absl::AsciiStrToLower(routine->name)].push_back(oid);
  for (const auto& [oid, table] : catalog_->GetTables()) {
    oids_by_name_[absl::AsciiStrToLower(table->name)].push_back(oid);
    // A referential action fires the triggers of the referencing table.
    for (const sql::Constraint& constraint : table->constraints) {
      if (constraint.referenced_table_oid != 0)
        referencing_table_oids_[constraint.referenced_table_oid].push_back(oid);
    }
    io::YieldIfNeeded();
  }
}

bool IndirectChangeFinder::MayChangeSession(std::string_view text) {
  return has_change_ = has_change_ || ExamineText(text, /*is_body=*/false) || ExamineQueuedObjects();
}

bool IndirectChangeFinder::MayAnyObjectChangeSession() {
  for (const auto& [oid, routine] : catalog_->GetRoutines()) QueueObject(oid);
  for (const auto& [oid, table] : catalog_->GetTables()) QueueObject(oid);
  return has_change_ = has_change_ || ExamineQueuedObjects();
}

bool IndirectChangeFinder::ExamineText(std::string_view text, bool is_body) {
  SessionChangeDetector calls(kStatementEnd);
  std::optional<SessionChangeDetector>
      statement;  // Set after a statement's first token, which needs one more.
  sql::Lexer lexer(text);
  for (sql::Token previous = kStatementEnd; previous.kind != sql::TokenKind::kEnd;) {
    const sql::Token token = lexer.ReadToken();
    if (token.kind == sql::TokenKind::kInvalid) break;
    calls.AddToken(token);
    if (statement) statement->AddToken(token);
    if (statement && statement->HasChange()) return true;
    statement.reset();
    const bool is_first =
        previous.text == ";" || IsAnyWord(previous, {"begin", "atomic", "then", "else", "loop"});
    if (is_body && is_first) statement.emplace(token);
    // The SQL that these run is not in the text.
    if (IsWord(token, "execute") || (previous.text == ";" && IsAnyWord(token, {"do", "fetch", "move"})))
      return true;
    if (token.kind == sql::TokenKind::kWord || token.kind == sql::TokenKind::kQuotedIdentifier) {
      if (const auto entry = oids_by_name_.find(GetLowerCaseName(token)); entry != oids_by_name_.end()) {
        for (const sql::Oid oid : entry->second) QueueObject(oid);
      }
    }
    previous = token;
  }
  return calls.HasChange();
}

bool IndirectChangeFinder::ExamineObject(sql::Oid oid) {
  const auto examine_definition = [&](const sql::StoredDefinition& definition) {
    return ExamineText(*definition.text, /*is_body=*/false);
  };
  if (const sql::Routine* routine = catalog_->FindRoutine(oid)) {
    return ExamineText(routine->body, /*is_body=*/true) ||
           std::ranges::any_of(sql::ListDefinitions(*routine), examine_definition);
  }
  const sql::Table* const table = catalog_->FindTable(oid);
  if (table == nullptr) return false;
  for (const sql::Trigger& trigger : table->triggers) QueueObject(trigger.routine_oid);
  for (const sql::Oid referencing_oid : referencing_table_oids_[oid]) QueueObject(referencing_oid);
  return std::ranges::any_of(sql::ListDefinitions(*table), examine_definition);
}

bool IndirectChangeFinder::ExamineQueuedObjects() {
  while (!queued_oids_.empty()) {
    const sql::Oid oid = queued_oids_.back();
    queued_oids_.pop_back();
    if (ExamineObject(oid)) return true;
    io::YieldIfNeeded();
  }
  return false;
}

void IndirectChangeFinder::QueueObject(sql::Oid oid) {
  if (reached_oids_.insert(oid).second) queued_oids_.push_back(oid);
}

}  // namespace tusker::compute
