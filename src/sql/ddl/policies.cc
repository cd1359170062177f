#include "sql/ddl/policies.h"

#include "sql/catalog/object_names.h"
#include "sql/catalog/row_security.h"
#include "sql/ddl/roles.h"
#include "sql/ddl/stored_expression.h"
#include "sql/parser/deparser.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

using Action = ast::PolicyStatement::Action;

constexpr size_t kMaxPolicyCount = 1000;

std::string StoreCondition(const SchemaChange& change, const Table& table, const ast::Expression& condition) {
  const std::string query = fmt::format(
      "SELECT FROM {} WHERE {}", FormatQualifiedName(*change.GetCatalog(), table.schema_oid, table.name),
      DeparseExpression(condition));
  return StoreQueries(change, query, nullptr).text;
}

void ApplyDefinition(const SchemaChange& change, const Table& table, const ast::PolicyStatement& statement,
                     Policy& policy) {
  if (statement.check_condition != nullptr &&
      (policy.command == PolicyCommand::kSelect || policy.command == PolicyCommand::kDelete))
    ThrowError(sqlstate::kSyntaxError, "WITH CHECK cannot be applied to SELECT or DELETE");
  if (statement.using_condition != nullptr && policy.command == PolicyCommand::kInsert)
    ThrowError(sqlstate::kSyntaxError, "only WITH CHECK expression allowed for INSERT");
  if (!statement.roles.empty()) policy.role_oids.clear();
  for (const std::string_view name : statement.roles)
    policy.role_oids.push_back(name == "public" ? kPublicRoleOid : GetWrittenRoleOid(change, name));
  if (Contains(policy.role_oids, kPublicRoleOid)) policy.role_oids = {kPublicRoleOid};
  if (statement.using_condition != nullptr)
    policy.using_query = StoreCondition(change, table, *statement.using_condition);
  if (statement.check_condition != nullptr)
    policy.check_query = StoreCondition(change, table, *statement.check_condition);
}

void AddPolicy(Table& table, const Policy& policy) {
  const auto position = std::ranges::lower_bound(table.policies, policy.name, {}, &Policy::name);
  if (position != table.policies.end() && position->name == policy.name)
    ThrowError(sqlstate::kDuplicateObject, "policy \"{}\" for table \"{}\" already exists", policy.name,
               table.name);
  if (table.policies.size() == kMaxPolicyCount)
    ThrowError(sqlstate::kProgramLimitExceeded, "a table can have at most {} policies", kMaxPolicyCount);
  table.policies.insert(position, policy);
}

}  // namespace

void ChangePolicy(SchemaChange& change, const ast::PolicyStatement& statement) {
  if (!statement.roles.empty() && !Contains(statement.roles, "public")) LockRoles(change, statement);
  const TablePointer table = change.OpenTable(statement.table, TableLockMode::kAccessExclusive,
                                              TableKind::kTable, statement.if_exists);
  if (table == nullptr) return;
  Policy policy{.name = std::string(statement.name), .is_permissive = statement.is_permissive};
  if (statement.action == Action::kCreate) {
    policy.oid = change.AllocateOid();
    for (const auto& [command, name] : kPolicyCommands) {
      if (EqualsIgnoringCase(name, statement.command)) policy.command = command;
    }
  } else {
    const auto existing = std::ranges::find(table->policies, statement.name, &Policy::name);
    if (existing == table->policies.end()) {
      return change.ThrowOrSkip(
          statement.if_exists, sqlstate::kUndefinedObject,
          fmt::format("policy \"{}\" for table \"{}\" does not exist", statement.name, table->name));
    }
    policy = *existing;
  }
  ApplyDefinition(change, *table, statement, policy);
  if (statement.action == Action::kRename) policy.name = statement.value;
  if (statement.action == Action::kComment) policy.comment = statement.value;
  change.EditTable(table->oid, [&](Table& edited) {
    std::erase_if(edited.policies, [&](const Policy& each) { return each.oid == policy.oid; });
    if (statement.action != Action::kDrop) AddPolicy(edited, policy);
  });
}

bool RemoveRoleFromPolicies(const SchemaChange& change, Oid role_oid) {
  const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
  bool was_named = false;
  for (const auto& [oid, table] : catalog->GetTables()) {
    if (std::ranges::none_of(table->policies,
                             [&](const Policy& policy) { return Contains(policy.role_oids, role_oid); }))
      continue;
    was_named = true;
    change.LockTable(oid, TableLockMode::kAccessExclusive);
    change.EditTable(oid, [&](Table& edited) {
      for (Policy& policy : edited.policies) std::erase(policy.role_oids, role_oid);
      std::erase_if(edited.policies, [](const Policy& policy) { return policy.role_oids.empty(); });
    });
  }
  return was_named;
}

}  // namespace tusker::sql
