#include "compute/prewarm_script.h"

#include <algorithm>

#include "sql/parser/parser.h"
#include "sql/session/database.h"
#include "sql/session/local_session.h"

namespace tusker::compute {
namespace {

namespace ast = sql::ast;

sql::LocalSession OpenSession(sql::Database& database, const std::string& user_name) {
  return sql::LocalSession(database, user_name,
                           {{"application_name", "prewarm"}, {"default_transaction_read_only", "on"}});
}

bool IsReadOnly(const ast::Query& query) {
  return query.target == nullptr && query.locking.empty() &&
         std::ranges::all_of(query.ctes, [](const ast::Cte& cte) { return IsReadOnly(*cte.query); });
}

void CheckStatement(sql::LocalSession& session, const ast::Statement& statement) {
  using Kind = ast::StatementKind;
  if (statement.kind == Kind::kTransaction || statement.kind == Kind::kSetTransaction) return;
  const bool is_read = statement.kind == Kind::kExecute ||
                       (statement.kind == Kind::kQuery &&
                        IsReadOnly(*static_cast<const ast::QueryStatement&>(statement).query));
  // The others run, because later statements can depend on SET or PREPARE, and so that a write gets its
  // error.
  session.RunAndDiscard(fmt::format("{}{}", is_read ? "EXPLAIN " : "", statement.text));
}

size_t GetStatementOffset(std::string_view script, const ast::Statement& statement) {
  return script.find_first_not_of(" \t\r\n", statement.text.data() - script.data());
}

std::string DescribeFailure(std::string_view script, size_t offset, const Error& error) {
  return fmt::format("line {} of the prewarm statements: {}",
                     1 + std::ranges::count(script.substr(0, offset), '\n'), error.message);
}

}  // namespace

void RunPrewarmScript(sql::Database& database, const std::string& user_name, const std::string& script,
                      std::stop_token stop_token) {
  sql::LocalSession session = OpenSession(database, user_name);
  const std::stop_callback terminator(stop_token, [&] { database.TerminateSession(session.GetProcessId()); });
  memory::Arena arena(database.GetAccountant(), memory::Consumer::kParser);
  std::optional<Error> first_error;
  for (const ast::Statement* statement : sql::ParseStatements(script, arena, &database.GetAccountant())) {
    if (stop_token.stop_requested()) return;
    try {
      session.RunAndDiscard(statement->text);
    } catch (const Error& error) {
      if (!first_error)
        first_error.emplace(error.sqlstate,
                            DescribeFailure(script, GetStatementOffset(script, *statement), error));
    }
  }
  if (first_error) throw Error(*std::move(first_error));
}

absl::Status CheckPrewarmScript(sql::Database& database, const std::string& user_name,
                                const std::string& script) {
  std::optional<size_t> statement_offset;
  try {
    memory::Arena arena(database.GetAccountant(), memory::Consumer::kParser);
    sql::LocalSession session = OpenSession(database, user_name);
    // Never committed.
    session.RunAndDiscard("BEGIN READ ONLY; SET statement_timeout = '2s'");
    for (const ast::Statement* statement : sql::ParseStatements(script, arena, &database.GetAccountant())) {
      statement_offset = GetStatementOffset(script, *statement);
      CheckStatement(session, *statement);
    }
  } catch (const Error& error) {
    // A statement that is slow, or waits for a lock, is not wrong.
    if (error.sqlstate == sqlstate::kQueryCanceled) return absl::OkStatus();
    return absl::InvalidArgumentError(
        DescribeFailure(script, statement_offset.value_or(std::max(error.query_offset, 0)), error));
  }
  return absl::OkStatus();
}

}  // namespace tusker::compute
