#include "sql/session/replica_eligibility.h"

#include <algorithm>

#include "sql/catalog/temporary_schemas.h"

namespace tusker::sql {
namespace {

bool NeedsWriter(const Function& function) {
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
      std::ranges::any_of(statement.relations, is_local_to_writer) ||
      CallsMatchingFunction(*statement.query, NeedsWriter))
    ThrowNeedsWriter();
}

}  // namespace tusker::sql
