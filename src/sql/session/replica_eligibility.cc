#include "sql/session/replica_eligibility.h"

#include <algorithm>

#include "sql/catalog/temporary_schemas.h"

namespace tusker::sql {
namespace {

// Only the process that has sent a row version in binary knows its handle.
bool HasTid(const BoundStatement& statement) {
  const auto is_tid = [](Type type) { return type.oid == oid::kTid || type.oid == GetArrayType(oid::kTid); };
  return std::ranges::any_of(
             statement.columns,
             [&](const BoundColumn& column) { return column.is_referenced && is_tid(column.type); }) ||
         std::ranges::any_of(statement.query->outputs,
                             [&](const BoundOutput& output) { return is_tid(output.expression->type); });
}

bool NeedsWriter(const Function& function) {
  if (function.name == "ctid") return true;  // See HasTid. It may be a field of a record.
  // The stable functions that describe a process or a transaction have these prefixes.
  constexpr std::string_view kProcessPrefixes[] = {"pg_", "txid_", "inet_client_", "inet_server_", "tusker_"};
  if (function.routine != nullptr || function.volatility == Volatility::kVolatile) return true;
  return function.volatility != Volatility::kImmutable &&
         std::ranges::any_of(kProcessPrefixes,
                             [&](std::string_view prefix) { return function.name.starts_with(prefix); });
}

}  // namespace

void ThrowNeedsWriter() { ThrowError(sqlstate::kReadOnlySqlTransaction, "the statement needs the writer"); }

void RequireReplicaCanRun(const ActiveSession& session, const CachedPlan& plan) {
  const BoundStatement& statement = plan.plan.GetStatement();
  const auto is_local_to_writer = [&](const BoundRelation& relation) {
    return relation.table->kind == TableKind::kVirtual || relation.table->kind == TableKind::kSequence ||
           IsTemporarySchema(*statement.catalog, relation.table->schema_oid) ||
           session.block.FindScope()->transaction.MayHaveStrongTableLock(relation.table->oid);
  };
  const Settings& settings = *session.data.settings;
  // With idle_session_timeout, the writer would end a session whose reads it does not see.
  if (statement.has_modification || statement.has_row_locks || settings.idle_session_timeout_ns != 0 ||
      settings.default_isolation == ast::IsolationLevel::kSerializable ||
      std::ranges::any_of(statement.relations, is_local_to_writer) || HasTid(statement) ||
      CallsMatchingFunction(*statement.query, NeedsWriter))
    ThrowNeedsWriter();
}

}  // namespace tusker::sql
