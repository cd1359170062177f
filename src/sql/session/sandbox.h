// The checks of SessionClient::Sandbox. Writes are refused separately, by the session's read-only mode.
#pragma once

#include <string_view>

#include "sql/parser/ast_statement.h"

namespace tusker::sql {

struct ActiveSession;
struct BoundStatement;

bool IsSandboxed(const ActiveSession& session);
// Call it before an `action` that other sessions could notice. Throws 42501 in a sandbox.
void RequireNoSandbox(const ActiveSession& session, std::string_view action);
// Call it before a plan, a routine or an argument is evaluated. Throws 57014 under Sandbox::kPlanOnly
// and Sandbox::kBindOnly.
void RequireEvaluationAllowed(const ActiveSession& session);
// False under Sandbox::kBindOnly. Such a session uses no cached plan, since choosing one reads rows too.
bool IsPlanningAllowed(const ActiveSession& session);
// Otherwise reports the relations of `statement` to the client, and throws 57014.
void RequirePlanningAllowed(const ActiveSession& session, const BoundStatement& statement);
// Applies RequireNoSandbox and RequireEvaluationAllowed to a utility statement. A sandbox refuses every kind
// that is not known to be harmless.
void CheckSandboxedStatement(ActiveSession& session, const ast::Statement& statement);

}  // namespace tusker::sql
