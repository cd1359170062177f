#include "sql/session/sandbox.h"

#include "sql/session/active_session.h"

namespace tusker::sql {

bool IsSandboxed(const ActiveSession& session) {
  return session.data.client.GetSandbox() != SessionClient::Sandbox::kNone;
}

void RequireNoSandbox(const ActiveSession& session, std::string_view action) {
  if (IsSandboxed(session)) {
    ThrowError(sqlstate::kInsufficientPrivilege, "cannot execute {} in a read-only prewarm session", action);
  }
}

void RequireEvaluationAllowed(const ActiveSession& session) {
  if (session.data.client.GetSandbox() == SessionClient::Sandbox::kPlanOnly)
    ThrowError(sqlstate::kQueryCanceled, "this session only plans its statements");
}

void CheckSandboxedStatement(ActiveSession& session, const ast::Statement& statement) {
  if (!IsSandboxed(session)) return;
  switch (statement.kind) {
    using enum ast::StatementKind;
    case kUnsupported:
    case kTransaction:
    case kSet:
    case kSetTransaction:
    case kSetConstraints:
    case kShow:
    case kDiscard:
    case kPrepare:
    case kExecute:
    case kDeallocate:
    case kDeclareCursor:
    case kExplain:
    case kCheckpoint:
      return;
    case kCopy:
      if (statement.As<ast::CopyStatement>().is_from) return RequireNoSandbox(session, "COPY FROM");
      if (statement.As<ast::CopyStatement>().query == nullptr) RequireEvaluationAllowed(session);
      return;
    case kFetch:
    case kCloseCursor:
    case kDo:
    case kCall:
      return RequireEvaluationAllowed(session);
    default:
      RequireNoSandbox(session, statement.command_tag);
  }
}

}  // namespace tusker::sql
