#include "sql/ddl/ddl.h"

#include "sql/ddl/extensions.h"
#include "sql/ddl/policies.h"
#include "sql/ddl/roles.h"
#include "sql/ddl/routines.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/type_relations.h"
#include "sql/table/table_writer.h"

namespace tusker::sql {
namespace {

void CreateSchema(SchemaChange& change, const ast::CreateSchemaStatement& statement) {
  RequireOwnerRole(change, statement.owner);
  if (!ClaimSchemaName(change, statement.name, statement.if_not_exists)) return;
  change.GetContext().catalog.PutSchema({.oid = change.AllocateOid(), .name = std::string(statement.name)});
}

void AlterOwner(SchemaChange& change, const ast::AlterOwnerStatement& statement) {
  RequireOwnerRole(change, statement.owner);
  const ast::ObjectName& object = statement.object;
  if ((object.kind == ast::ObjectKind::kType || object.kind == ast::ObjectKind::kDomain) &&
      FindAndLockTypeRelation(change, object.name, object.kind, TableLockMode::kAccessShare) == nullptr)
    change.OpenUserType(object.name, TableLockMode::kAccessShare);
  if (object.kind == ast::ObjectKind::kSchema)
    change.OpenSchema(object.name.name, TableLockMode::kAccessShare);
}

void AlterDatabaseSet(SchemaChange& change, const ast::AlterDatabaseSetStatement& statement) {
  using Action = ast::SetStatement::Action;
  ExecutionContext& context = change.GetContext();
  if (statement.database != context.functions.GetDatabaseName()) {
    ThrowError(sqlstate::kInvalidCatalogName, "database \"{}\" does not exist", statement.database);
  }
  if (statement.setting == nullptr) return SetDatabaseOptions(change, statement);
  change.LockName(kPgCatalogSchemaOid, "pg_db_role_setting");
  const ast::SetStatement& setting = *statement.setting;
  if (setting.action == Action::kResetAll) {
    const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
    for (const auto& [name, value] : catalog->GetDatabaseSettings())
      context.catalog.PutDatabaseSetting(name, {});
    return;
  }
  const std::string value = setting.action == Action::kSet
                                ? std::string(setting.value)
                                : context.functions.FindSetting(setting.name).value_or("");
  context.catalog.PutDatabaseSetting(change.GetSession().ValidateSetting(std::string(setting.name), value),
                                     setting.action == Action::kReset ? std::nullopt : std::optional(value));
}

void LockRelationExplicitly(SchemaChange& change, const Table& table,
                            const ast::LockTableStatement& statement) {
  const auto wait_policy =
      statement.is_nowait ? transaction::WaitPolicy::kSkip : transaction::WaitPolicy::kWait;
  if (!change.GetTransaction().LockTable(table.oid, static_cast<TableLockMode>(statement.mode - 1),
                                         wait_policy,
                                         /*is_explicit=*/true)) {
    ThrowError(sqlstate::kLockNotAvailable, "could not obtain lock on relation \"{}\"", table.name);
  }
  if (!table.view.has_value()) return;
  for (const ViewDependency& dependency : table.view->dependencies) {
    if (const TablePointer base = change.FindTable(dependency.table_oid)) {
      LockRelationExplicitly(change, *base, statement);
    }
  }
}

void LockTables(SchemaChange& change, const ast::LockTableStatement& statement) {
  if (!change.GetSession().IsInTransactionBlock()) {
    ThrowError(sqlstate::kNoActiveSqlTransaction, "LOCK TABLE can only be used in transaction blocks");
  }
  const auto mode = static_cast<TableLockMode>(statement.mode - 1);
  const PrivilegeMask sufficient_privileges =
      mode == TableLockMode::kAccessShare
          ? privilege::kSelect
          : privilege::kUpdate | privilege::kDelete | privilege::kTruncate |
                (mode == TableLockMode::kRowExclusive ? privilege::kInsert : 0);
  for (const ast::QualifiedName& name : statement.tables) {
    for (Oid locked_oid = 0;;) {
      const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
      const Table& table = catalog->GetTable(name.schema, name.name, change.GetSearchPath());
      change.Authorize(table, sufficient_privileges);
      if (table.oid == locked_oid) break;
      if (table.kind == TableKind::kSequence) {
        ThrowError(sqlstate::kWrongObjectType, "cannot lock relation \"{}\"", table.name);
      }
      LockRelationExplicitly(change, table, statement);
      locked_oid = table.oid;
    }
  }
}

// The constraints of that name in the first schema that has one.
std::vector<const Constraint*> FindConstraints(const CatalogSnapshot& catalog, SearchPath schemas,
                                               std::string_view name) {
  std::vector<const Constraint*> constraints;
  for (const Oid schema_oid : schemas) {
    for (const auto& [oid, table] : catalog.GetTables()) {
      const Constraint* constraint = table->schema_oid == schema_oid ? table->FindConstraint(name) : nullptr;
      if (constraint != nullptr) constraints.push_back(constraint);
    }
    if (!constraints.empty()) return constraints;
  }
  ThrowError(sqlstate::kUndefinedObject, "constraint \"{}\" does not exist", name);
}

void SetConstraints(SchemaChange& change, const ast::SetConstraintsStatement& statement) {
  if (!change.GetSession().IsInTransactionBlock()) {
    change.SendNotice(sqlstate::kNoActiveSqlTransaction,
                      "SET CONSTRAINTS can only be used in transaction blocks");
  }
  const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
  std::vector<Oid> oids;
  for (const ast::QualifiedName& name : statement.constraints) {
    const Oid schema_oid =
        name.schema.empty() ? 0 : change.OpenSchema(name.schema, TableLockMode::kAccessShare).oid;
    const SearchPath schemas = schema_oid == 0 ? change.GetSearchPath() : SearchPath(&schema_oid, 1);
    for (const Constraint* constraint : FindConstraints(*catalog, schemas, name.name)) {
      if (statement.is_deferred && !constraint->is_deferrable) {
        ThrowError(sqlstate::kWrongObjectType, "constraint \"{}\" is not deferrable", name.name);
      }
      oids.push_back(constraint->oid);
    }
  }
  SetConstraintMode(change.GetContext(), oids, statement.is_deferred);
}

// As in PostgreSQL, these statements may not change a table under a cursor, which goes on with the old
// definition.
void RequireNoOpenCursor(const SchemaChange& change, const CatalogSnapshot& before,
                         const ast::Statement& statement, size_t first_change_index) {
  using Kind = ast::StatementKind;
  if (statement.kind == Kind::kDrop
          ? statement.As<ast::DropStatement>().object_kind == ast::ObjectKind::kIndex
          : !Contains(std::array{Kind::kAlterTable, Kind::kTruncate, Kind::kCreateIndex}, statement.kind))
    return;
  const std::span<const CatalogChange> changes = change.GetContext().catalog.GetChanges();
  for (const CatalogChange& each : changes.subspan(std::min(first_change_index, changes.size()))) {
    const Table* table = each.kind == CatalogChange::Kind::kTable ? before.FindTable(each.oid) : nullptr;
    if (table == nullptr || table->kind != TableKind::kTable ||
        !change.GetSession().IsReadByCursor(table->oid))
      continue;
    // A cascade may take a foreign key or a default from a table that stays.
    if (statement.kind == Kind::kDrop && change.FindTable(table->oid) != nullptr) continue;
    ThrowError(sqlstate::kObjectInUse,
               "cannot {} because table \"{}\" is being used by an open cursor of this session",
               statement.command_tag, table->name);
  }
}

// The others remain possible past the storage quota: they free space, withdraw access, or add only a few
// bytes.
bool AddsDefinitions(const ast::Statement& statement) {
  using Kind = ast::StatementKind;
  using ActionKind = ast::AlterTableAction::Kind;
  switch (statement.kind) {
    case Kind::kAlterTable:
      return std::ranges::any_of(statement.As<ast::AlterTableStatement>().actions, [](const auto& action) {
        return Contains(std::array{ActionKind::kAddColumn, ActionKind::kAddConstraint,
                                   ActionKind::kAddIdentity, ActionKind::kSetDefault},
                        action.kind);
      });
    case Kind::kComment:
      return !statement.As<ast::CommentStatement>().comment.empty();
    case Kind::kPolicy:
      return statement.As<ast::PolicyStatement>().action == ast::PolicyStatement::Action::kCreate;
    case Kind::kRole:
      return statement.As<ast::RoleStatement>().action == ast::RoleStatement::Action::kCreate;
    default:
      return Contains(
          std::array{Kind::kCreateTable, Kind::kCreateTableAs, Kind::kCreateIndex, Kind::kCreateView,
                     Kind::kCreateSchema, Kind::kCreateEnum, Kind::kCreateType, Kind::kAlterEnum,
                     Kind::kCreateSequence, Kind::kCreateRoutine, Kind::kCreateTrigger},
          statement.kind);
  }
}

// Calls `handler` if the statement has its type.
template <typename T>
bool RunIfMatching(void (*handler)(SchemaChange&, const T&), SchemaChange& change,
                   const ast::Statement& statement) {
  if (statement.kind == T::kKind) handler(change, statement.As<T>());
  return statement.kind == T::kKind;
}

template <typename... Handlers>
bool Dispatch(SchemaChange& change, const ast::Statement& statement, Handlers... handlers) {
  return (RunIfMatching(handlers, change, statement) || ...);
}

}  // namespace

void RequireOwnerRole(const SchemaChange& change, std::string_view role_name) {
  if (!role_name.empty() && GetWrittenRoleOid(change, role_name) != kOwnerRoleOid)
    ThrowNotSupported("an object whose owner is not the database's owner");
}

bool ClaimSchemaName(const SchemaChange& change, std::string_view name, bool if_not_exists) {
  if (name.starts_with("pg_")) {
    throw Error(sqlstate::kReservedName, fmt::format("unacceptable schema name \"{}\"", name))
        .WithDetail("The prefix \"pg_\" is reserved for system schemas.");
  }
  change.LockName(0, name);
  if (change.GetCatalog()->FindSchema(name) == nullptr) return true;
  change.ThrowOrSkip(if_not_exists, sqlstate::kDuplicateSchema,
                     fmt::format("schema \"{}\" already exists", name));
  return false;
}

std::string ExecuteDdl(ExecutionContext& context, DdlSession& session, const ast::Statement& statement) {
  SchemaChange change(context, session);
  AuthorizeSchemaChange(change, statement);
  if (statement.kind == ast::StatementKind::kUnsupported) {
    ThrowNotSupported(statement.As<ast::UnsupportedStatement>().feature);
  }
  const std::shared_ptr<const CatalogSnapshot> before = change.GetCatalog();
  const auto first_change_index = static_cast<uint32_t>(context.catalog.GetMark());
  std::string command_tag(statement.command_tag);
  if (statement.kind == ast::StatementKind::kCreateTableAs) {
    command_tag = CreateTableAs(change, statement.As<ast::CreateTableAsStatement>());
  } else if (!Dispatch(change, statement, CreateTable, ChangeRole, GrantRole, GrantPrivileges, CreateIndex,
                       CreateView, CreateSchema, CreateType, CreateEnum, AlterEnum, CreateSequence,
                       AlterSequence, AlterTable, Rename, SetSchema, AlterOwner, Drop, Truncate,
                       CreateRoutine, AlterRoutine, CreateTrigger, AlterTrigger, SetComment, Vacuum, Reindex,
                       AlterDatabaseSet, LockTables, ChangePolicy, ChangeExtensions, SetConstraints)) {
    ThrowNotSupported(statement.command_tag);
  }
  if (context.catalog.GetChanges().size() > first_change_index && AddsDefinitions(statement))
    context.catalog.GetTransaction().GetEngine().RequireSpace();
  RequireNoOpenCursor(change, *before, statement, first_change_index);
  ApplyDefaultPrivileges(change, *before, first_change_index);
  return command_tag;
}

}  // namespace tusker::sql
