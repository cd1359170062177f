#include "sql/session/plan_validation.h"

#include <algorithm>

#include "common/checksum.h"
#include "common/encoding.h"
#include "sql/catalog/privileges.h"
#include "sql/session/statement_preparation.h"
#include "sql/types/format.h"

namespace tusker::sql {
namespace {

// Of all structs in the encoding of a T.
template <typename T>
constexpr uint32_t CountFields() {
  if constexpr (requires(T value) { value.GetFields(); }) {
    return []<typename... Fields>(std::type_identity<std::tuple<Fields&...>> /*fields*/) {
      return (CountFields<Fields>() + ...);
    }(std::type_identity<decltype(std::declval<T&>().GetFields())>());
  } else if constexpr (requires { typename T::value_type; }) {
    return CountFields<typename T::value_type>();
  } else {
    return 1;
  }
}

// Whether reading an input as `source` and casting it to `target` equals reading it as `target`.
bool PreservesInput(Oid source, Oid target) {
  if (source == target) return true;
  if (IsArrayType(source) && IsArrayType(target))
    return PreservesInput(GetElementType(source), GetElementType(target));
  if (IsIntegerType(source))
    return IsIntegerType(target) || target == oid::kNumeric || target == oid::kFloat8;
  if (source == oid::kJson) return target == oid::kJsonb || target == oid::kText;
  return (source == oid::kText || source == oid::kVarchar) &&
         (target == oid::kText || target == oid::kVarchar);
}

void RequireEquivalentParameters(ActiveSession& session, const PreparedStatement& statement,
                                 const PreparedStatement& current, std::span<const Value> parameters) {
  for (size_t index = 0; index < parameters.size(); ++index) {
    if (parameters[index].IsNull() ||
        PreservesInput(statement.parameter_types[index], current.parameter_types[index]))
      continue;
    throw Error(sqlstate::kSerializationFailure,
                fmt::format("a concurrent schema change has changed the type of parameter ${} to {}",
                            index + 1, FormatTypeName(current.parameter_types[index], &session.context)))
        .WithHint("Retry the transaction.");
  }
}

// The read-only login can prepare or explain a write, but never run it, so that needs no stronger lock.
void LockTable(ActiveSession& session, Oid table_oid, int lock_mode) {
  session.block.GetScope().transaction.LockTable(
      table_oid, session.data.settings->session_role_oid == kReadOnlyRoleOid
                     ? transaction::TableLockMode::kAccessShare
                     : static_cast<transaction::TableLockMode>(lock_mode - 1));
}

}  // namespace

TableLockList ListTableLocks(std::span<const BoundRelation> relations) {
  TableLockList locks;
  for (const BoundRelation& relation : relations) {
    if (relation.table->kind != TableKind::kVirtual)
      locks.push_back({relation.table->oid, relation.lock_mode});
  }
  return locks;
}

void AcquireTableLocks(ActiveSession& session, const TableLockList& locks) {
  for (const TableLockRequest& lock : locks) LockTable(session, lock.table_oid, lock.lock_mode);
}

void LockRelations(ActiveSession& session, const BoundStatement& statement) {
  for (const BoundRelation& relation : statement.relations) {
    if (relation.table->kind != TableKind::kVirtual)
      LockTable(session, relation.table->oid, relation.lock_mode);
  }
}

bool LockAndValidate(ActiveSession& session, const CachedPlan& plan) {
  TransactionScope& scope = session.block.GetScope();
  if (plan.catalog_version != scope.catalog.GetVersion()) return false;
  LockRelations(session, plan.plan.GetStatement());
  return plan.catalog_version == scope.catalog.GetVersion() && plan.plan.CanRunIn(scope.transaction);
}

uint32_t CountDescriptorFields() { return CountFields<Table>() + CountFields<TableStatistics>(); }

uint64_t HashDefinitions(ActiveSession& session, const BoundStatement& statement) {
  const CatalogSnapshot& catalog = *statement.catalog;
  uint64_t hash = HashBytes(
      Encode(catalog.ResolveSearchPath(session.data.settings->search_path, session.context.GetUserName())));
  for (const BoundRelation& relation : statement.relations) {
    if (relation.table->kind == TableKind::kVirtual) continue;
    hash = HashBytes(Encode(*relation.table), hash);
    if (const TableStatistics* statistics = catalog.FindStatistics(relation.table->oid))
      hash = HashBytes(Encode(*statistics), hash);
  }
  return hash;
}

uint64_t HashTableLayouts(const BoundStatement& statement) {
  uint64_t hash = 0;
  for (const BoundRelation& relation : statement.relations) {
    const Table& table = *relation.table;
    if (table.kind == TableKind::kVirtual) continue;
    std::vector<Oid> oids = {table.oid, table.tree_id};
    for (const Column& column : table.columns) oids.push_back(column.is_dropped ? 0 : column.type_oid);
    for (const Index& index : table.indexes) oids.push_back(index.oid);
    for (const Constraint& constraint : table.constraints) oids.push_back(constraint.oid);
    hash = HashBytes(Encode(oids), hash);
    if (const TableStatistics* statistics = statement.catalog->FindStatistics(table.oid))
      hash = HashBytes(Encode(*statistics), hash);
  }
  return hash;
}

void RequireSameColumns(const PreparedStatement& statement, const CachedPlan& plan) {
  const auto is_same = [](const ResultColumn& left, const ResultColumn& right) {
    return left.type == right.type && left.name == right.name;
  };
  if (!std::equal(statement.columns.begin(), statement.columns.end(), plan.columns.begin(),
                  plan.columns.end(), is_same)) {
    // JDBC, asyncpg, postgres.js and Rails prepare the statement again only if they see this routine.
    throw Error(sqlstate::kFeatureNotSupported, "cached plan must not change result type")
        .WithRoutine("RevalidateCachedQuery");
  }
}

void RequireCurrentParameterTypes(ActiveSession& session, const PreparedStatement& statement,
                                  const CachedPlan& plan, std::span<const Value> parameters) {
  if (statement.declared_types.empty() ||
      statement.described_version.load(std::memory_order_relaxed) == plan.catalog_version)
    return;
  const auto current = PrepareStatement(session, statement.text, statement.declared_types);
  RequireEquivalentParameters(session, statement, *current, parameters);
}

void RequireCurrentUtilityParameterTypes(ActiveSession& session, const Portal& portal) {
  if (!portal.is_from_unnamed_statement) return;
  const PreparedStatement& statement = *portal.prepared;
  if (statement.declared_types.empty()) return;
  TransactionScope& scope = session.block.GetScope();
  std::shared_ptr<const PreparedStatement> current = portal.prepared;
  for (uint64_t version = statement.described_version;;) {
    AcquireTableLocks(session, current->table_locks);
    const uint64_t locked_version = scope.catalog.GetVersion();
    if (std::exchange(version, locked_version) == locked_version) break;
    current = PrepareStatement(session, statement.text, statement.declared_types);
  }
  RequireEquivalentParameters(session, statement, *current, portal.parameters);
}

}  // namespace tusker::sql
