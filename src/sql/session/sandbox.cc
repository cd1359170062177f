#include "sql/session/sandbox.h"

#include "sql/binder/bound_statement.h"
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
  if (session.data.client.GetSandbox() >= SessionClient::Sandbox::kPlanOnly)
    ThrowError(sqlstate::kQueryCanceled, "this session does not evaluate its statements");
}

bool IsPlanningAllowed(const ActiveSession& session) {
  return session.data.client.GetSandbox() != SessionClient::Sandbox::kBindOnly;
}

void RequirePlanningAllowed(const ActiveSession& session, const BoundStatement& statement) {
  if (IsPlanningAllowed(session)) return;
  if (statement.has_modification || statement.has_row_locks)
    RequireNoSandbox(session, "a statement that modifies or locks rows");
  SessionClient& client = session.data.client;
  for (const BoundRelation& relation : statement.relations) {
    const Table& table = *relation.table;
    if (table.kind != TableKind::kTable) continue;
    client.RecordRelation(table.oid);
    for (const Index& index : table.indexes) {
      if (index.is_valid && index.tree_id != table.tree_id) client.RecordRelation(index.oid);
    }
  }
  for (const BoundOutput& output : statement.query->outputs) {
    const BoundExpression& call = *output.expression;
    if (call.kind != ExpressionKind::kFunction || call.function->name != "tusker_prewarm" ||
        call.arguments.size() != 1)
      continue;
    if (const BoundExpression& argument = *call.arguments.front();
        (argument.kind == ExpressionKind::kConstant || argument.is_literal) &&
        argument.type.oid == oid::kRegclass && !argument.value.IsNull())
      client.RecordRelation(static_cast<Oid>(argument.value.GetInteger()));
  }
  RequireEvaluationAllowed(session);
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
