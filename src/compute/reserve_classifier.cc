#include "compute/reserve_classifier.h"

#include <algorithm>
#include <initializer_list>
#include <string>
#include <vector>

#include "compute/request_text.h"
#include "compute/transaction_control.h"
#include "pgwire/link.h"
#include "pgwire/message.h"
#include "sql/catalog/routine.h"
#include "sql/functions/resolve.h"
#include "sql/session/database.h"

namespace tusker::compute {
namespace {

// The caller holds a link's lock.
constexpr size_t kMaxRequestBytes = 4096;

// Where a token is, within its parentheses. FROM has other meanings outside a query, as in extract().
enum class Clause : uint8_t { kExpression, kSelect, kFrom };

bool IsOneOf(std::string_view word, std::initializer_list<std::string_view> words) {
  return std::ranges::find(words, word) != words.end();
}

// A volatile function may lock a table or sleep, unless it is listed here.
bool MayBuiltInWait(const std::string& name) {
  if (IsOneOf(name, {"generate_series", "repeat"})) return true;
  return !IsOneOf(name,
                  {"pg_cancel_backend", "pg_terminate_backend", "pg_blocking_pids", "pg_is_in_recovery",
                   "pg_current_wal_lsn", "clock_timestamp", "random", "gen_random_uuid", "set_config"}) &&
         std::ranges::any_of(sql::FindFunctions(name), [](const sql::Function* function) {
           return function->volatility == sql::Volatility::kVolatile;
         });
}

// A user's routine or relation can have the name of a built-in one, so the catalog decides, in every schema.
bool MayCallWait(const sql::CatalogSnapshot& catalog, sql::Token name) {
  const std::string word = GetLowercaseWord(name);
  if (word.empty()) return name.kind == sql::TokenKind::kQuotedIdentifier;
  for (const auto& [oid, routine] : catalog.GetRoutines()) {
    if (routine->name == word) return true;
  }
  return MayBuiltInWait(word) || IsOneOf(word, {"currval", "lastval"}) ||
         (!word.starts_with("pg_") && !IsOneOf(word, {"filter", "over", "by"}) && MayNameRoutine(name));
}

bool IsSystemRelation(const sql::CatalogSnapshot& catalog, const std::string& name) {
  if (!name.starts_with("pg_") || name == "pg_temp") return false;
  for (const auto& [oid, schema] : catalog.GetSchemas()) {
    if (schema->name != "pg_catalog" && (schema->name == name || catalog.FindRelationOid(oid, name) != 0))
      return false;
  }
  return true;
}

ReserveKind ClassifyText(const sql::CatalogSnapshot& catalog, std::string_view text) {
  sql::Lexer lexer(text);
  std::vector<Clause> clauses{Clause::kExpression};
  ReserveKind kind = ReserveKind::kStandalone;
  bool is_relation_next = false;
  sql::Token previous{sql::TokenKind::kSymbol, ";"};
  for (sql::Token token; (token = lexer.ReadToken()).kind != sql::TokenKind::kEnd; previous = token) {
    const std::string word = GetLowercaseWord(token);
    if ((previous.text == ";" && token.text != ";" && !IsOneOf(word, {"select", "show", "set", "reset"})) ||
        (is_relation_next && token.text != "(" && !IsSystemRelation(catalog, word) &&
         !IsOneOf(word, {"lateral", "unnest"})) ||
        (token.text == "(" && MayCallWait(catalog, previous)) ||
        IsOneOf(word, {"into", "table", "with", "constraints"})) {
      return ReserveKind::kNone;
    }
    if (IsOneOf(word, {"pg_stat_activity", "pg_locks", "pg_blocking_pids", "pg_cancel_backend",
                       "pg_terminate_backend"}))
      kind = ReserveKind::kAdministration;
    const bool is_from =
        word == "from" && clauses.back() == Clause::kSelect && GetLowercaseWord(previous) != "distinct";
    const bool is_nested_join =
        is_relation_next && token.text == "(" && GetLowercaseWord(sql::Lexer(lexer).ReadToken()) != "select";
    is_relation_next =
        is_from || is_nested_join || word == "join" || (token.text == "," && clauses.back() == Clause::kFrom);
    if (is_from) clauses.back() = Clause::kFrom;
    if (word == "select") clauses.back() = Clause::kSelect;
    if (IsOneOf(word, {"where", "group", "order", "window"}) && clauses.back() == Clause::kFrom)
      clauses.back() = Clause::kExpression;
    if (token.text == "(" || token.text == "[")
      clauses.push_back(is_nested_join ? Clause::kFrom : Clause::kExpression);
    if ((token.text == ")" || token.text == "]") && clauses.size() > 1) clauses.pop_back();
  }
  return kind;
}

}  // namespace

ReserveKind ClassifyReserveRequest(const sql::Session& session, std::string_view input) {
  if (input.size() > kMaxRequestBytes) return ReserveKind::kNone;
  const bool has_begin = input.starts_with(pgwire::kAnsweredBeginType);
  for (char type = 0; has_begin && !input.empty() && type != 'Q' && type != 'S';)
    type = ConsumeMessage(input)[0];
  ReserveKind kind = ReserveKind::kNone;
  std::string_view parsed_name;  // Both include their terminator.
  std::string_view bound_name;
  while (input.size() >= pgwire::kMessageHeaderBytes) {
    const std::string_view message = ConsumeMessage(input);
    if (message.size() < pgwire::kMessageHeaderBytes) break;
    const char type = message[0];
    const std::string_view body = message.substr(pgwire::kMessageHeaderBytes);
    const std::string_view name = body.substr(0, body.find('\0') + 1);
    const bool binds_parsed =
        type == 'B' && !parsed_name.empty() && body.substr(name.size()).starts_with(parsed_name);
    if (type == 'Q' || type == 'P' || (type == 'B' && !binds_parsed)) {
      const std::string_view text = GetStatementText(session, message);
      if (type == 'B' && text.empty()) break;  // The statement may be spilled.
      const ReserveKind text_kind =
          name.empty() || text.size() > kMaxRequestBytes
              ? ReserveKind::kNone
              : ClassifyText(*session.GetDatabase().GetCatalog().GetDurableSnapshot(), text);
      if (text_kind == ReserveKind::kNone) break;
      kind = std::max(kind, text_kind);
    }
    if (type == 'P') parsed_name = name;
    if (type == 'B') bound_name = name;
    if (type == 'E' && name != bound_name) break;
    if (type == 'Q' || type == 'S' || (type == 'H' && input.empty() && bound_name.empty()))
      return input.empty() && (!has_begin || kind == ReserveKind::kAdministration) ? kind
                                                                                   : ReserveKind::kNone;
  }
  return ReserveKind::kNone;
}

}  // namespace tusker::compute
