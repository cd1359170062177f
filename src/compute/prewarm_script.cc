#include "compute/prewarm_script.h"

#include <absl/cleanup/cleanup.h>
#include <absl/functional/function_ref.h>

#include <algorithm>

#include "common/units.h"
#include "io/event_loop.h"
#include "io/fiber.h"
#include "sql/parser/parser.h"
#include "sql/session/database.h"
#include "sql/session/local_session.h"

namespace tusker::compute {
namespace {

namespace ast = sql::ast;

using Sandbox = sql::LocalSession::Sandbox;

// Well within the timeout of the agent's call.
constexpr int64_t kCheckTimeoutNs = 4 * kSecond;

sql::LocalSession OpenSession(sql::Database& database, const std::string& user_name, Sandbox sandbox) {
  return sql::LocalSession(database, user_name, {{"application_name", "prewarm"}}, sandbox);
}

// `session` is in a block, which keeps the effect of SET LOCAL for the later statements.
void CheckStatement(sql::LocalSession& session, const ast::Statement& statement, bool is_restricted) {
  using Kind = ast::StatementKind;
  if (statement.kind == Kind::kTransaction || statement.kind == Kind::kSetTransaction) return;
  if (statement.kind == Kind::kSet && statement.As<ast::SetStatement>().name.starts_with("transaction_"))
    return;
  // Under Sandbox::kBindOnly, PREPARE has reported the relations, and has prepared nothing.
  if (is_restricted && (statement.kind == Kind::kExecute || statement.kind == Kind::kDeallocate)) return;
  session.RunAndDiscard("SAVEPOINT statement");
  std::string_view cleanup_sql = "RELEASE statement";
  std::optional<Error> failure;
  try {
    session.RunAndDiscard(statement.text);
  } catch (const Error& error) {
    // The statement has been planned, or one of the script's own timeouts has expired.
    if (error.sqlstate != sqlstate::kQueryCanceled && error.sqlstate != sqlstate::kLockNotAvailable)
      failure = error;
    cleanup_sql = "ROLLBACK TO statement; RELEASE statement";
  }
  session.RunAndDiscard(cleanup_sql);
  if (failure) throw Error(*std::move(failure));
}

size_t GetStatementOffset(std::string_view script, const ast::Statement& statement) {
  return script.find_first_not_of(" \t\r\n", statement.text.data() - script.data());
}

std::string DescribeFailure(std::string_view script, size_t offset, const Error& error) {
  return fmt::format("line {} of the prewarm statements: {}",
                     1 + std::ranges::count(script.substr(0, offset), '\n'), error.message);
}

// Calls `run_statement` for each statement, and returns the first Error. A stop request terminates `session`.
std::optional<Error> ForEachStatement(sql::Database& database, sql::LocalSession& session,
                                      const std::string& script, const std::stop_token& stop_token,
                                      absl::FunctionRef<void(const ast::Statement&)> run_statement) {
  const std::stop_callback terminator(stop_token, [&] { database.TerminateSession(session.GetProcessId()); });
  memory::Arena arena(database.GetAccountant(), memory::Consumer::kParser);
  std::optional<Error> first_error;
  for (const ast::Statement* statement : sql::ParseStatements(script, arena, &database.GetAccountant())) {
    if (stop_token.stop_requested() || (first_error && session.IsTerminated())) break;
    try {
      run_statement(*statement);
    } catch (const Error& error) {
      if (!first_error)
        first_error.emplace(error.sqlstate,
                            DescribeFailure(script, GetStatementOffset(script, *statement), error));
    }
  }
  return first_error;
}

}  // namespace

void RunPrewarmScript(sql::Database& database, const std::string& user_name, const std::string& script,
                      std::stop_token stop_token) {
  sql::LocalSession session = OpenSession(database, user_name, Sandbox::kReadOnly);
  std::optional<Error> error =
      ForEachStatement(database, session, script, stop_token,
                       [&](const ast::Statement& statement) { session.RunAndDiscard(statement.text); });
  if (error) throw Error(*std::move(error));
}

void PrewarmNamedRelations(sql::Database& database, const std::string& user_name, const std::string& script,
                           std::stop_token stop_token) {
  std::optional<Error> error;
  std::string load_script;
  {
    sql::LocalSession session = OpenSession(database, user_name, Sandbox::kBindOnly);
    session.RunAndDiscard("BEGIN");
    error = ForEachStatement(database, session, script, stop_token, [&](const ast::Statement& statement) {
      CheckStatement(session, statement, /*is_restricted=*/true);
    });
    for (const sql::Oid oid : session.GetRelationOids())
      load_script += fmt::format("SELECT tusker_prewarm({});", oid);
  }
  RunPrewarmScript(database, user_name, load_script, std::move(stop_token));
  if (error) throw Error(*std::move(error));
}

absl::Status CheckPrewarmScript(sql::Database& database, const std::string& user_name,
                                const std::string& script, bool is_restricted) {
  std::optional<size_t> statement_offset;
  io::EventLoop& loop = *io::EventLoop::GetCurrent();
  const int64_t deadline_ns = io::GetMonotonicNs() + kCheckTimeoutNs;
  try {
    memory::Arena arena(database.GetAccountant(), memory::Consumer::kParser);
    sql::LocalSession session =
        OpenSession(database, user_name, is_restricted ? Sandbox::kBindOnly : Sandbox::kPlanOnly);
    const auto timer =
        loop.RunAfter(kCheckTimeoutNs, [&] { database.TerminateSession(session.GetProcessId()); });
    const absl::Cleanup cancel_timer = [&] { loop.CancelTimer(timer); };
    session.RunAndDiscard("BEGIN");
    for (const ast::Statement* statement : sql::ParseStatements(script, arena, &database.GetAccountant())) {
      statement_offset = GetStatementOffset(script, *statement);
      CheckStatement(session, *statement, is_restricted);
    }
  } catch (const Error& error) {
    // A statement that is slow, or waits for a lock, is not wrong.
    if (error.sqlstate == sqlstate::kQueryCanceled || io::GetMonotonicNs() >= deadline_ns)
      return absl::OkStatus();
    return absl::InvalidArgumentError(
        DescribeFailure(script, statement_offset.value_or(std::max(error.query_offset, 0)), error));
  }
  return absl::OkStatus();
}

}  // namespace tusker::compute
