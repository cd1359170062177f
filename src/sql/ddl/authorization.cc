// A role without the owner's privileges can change only its own temporary tables.
#include <algorithm>

#include "sql/catalog/temporary_schemas.h"
#include "sql/ddl/roles.h"

namespace tusker::sql {
namespace {

using Kind = ast::StatementKind;

class Authorizer {
 public:
  explicit Authorizer(const SchemaChange& change)
      : change_(change),
        session_(change.GetContext().functions),
        catalog_(change.GetCatalog()),
        checker_(*catalog_, session_) {}

  bool IsAllowed(const ast::Statement& statement) const {
    if (checker_.IsOwner()) return true;
    const auto owns = [this](const ast::QualifiedName& name) { return HasAccess(name, 0); };
    switch (statement.kind) {
      case Kind::kSetConstraints:
      case Kind::kUnsupported:
        return true;
      case Kind::kCreateTable:
        return CanCreate(statement.As<ast::CreateTableStatement>());
      case Kind::kCreateTableAs:
        return CanCreate(statement.As<ast::CreateTableAsStatement>());
      case Kind::kCreateIndex:
        return owns(statement.As<ast::CreateIndexStatement>().table);
      case Kind::kAlterTable:
        return owns(statement.As<ast::AlterTableStatement>().table);
      case Kind::kDrop: {
        const auto& drop = statement.As<ast::DropStatement>();
        return drop.object_kind <= ast::ObjectKind::kIndex && std::ranges::all_of(drop.names, owns);
      }
      case Kind::kVacuum: {
        const auto tables = statement.As<ast::VacuumStatement>().tables;
        return !tables.empty() && std::ranges::all_of(tables, owns, &ast::VacuumStatement::Table::name);
      }
      case Kind::kTruncate: {
        const auto& truncate = statement.As<ast::TruncateStatement>();
        // Both options reach objects that the statement does not name.
        return HasAccessToAll(truncate.tables,
                              truncate.is_cascade || truncate.restarts_identity ? 0 : privilege::kTruncate);
      }
      case Kind::kLockTable:
        return CanLock(statement.As<ast::LockTableStatement>());
      case Kind::kRole:
        return ChangesOwnPasswordOrSettings(statement.As<ast::RoleStatement>());
      default:
        return false;
    }
  }

 private:
  bool CanCreate(const auto& statement) const {
    return (statement.persistence == ast::Persistence::kTemporary ||
            statement.table.schema == kTemporarySchemaAlias) &&
           (checker_.GetPrivileges(SecuredKind::kDatabase, kDatabaseOid) & privilege::kTemporary) != 0;
  }

  // True for an own temporary table, and for a missing relation, which the statement itself reports.
  bool HasAccess(const ast::QualifiedName& name, PrivilegeMask sufficient_privileges) const {
    const Oid oid = catalog_->FindRelationOid(name.schema, name.name, change_.GetSearchPath());
    if (oid == 0) return true;
    const Table* table = catalog_->FindIndex(oid).table;
    if (table == nullptr) table = catalog_->FindTable(oid);
    checker_.RequireSchemaUsage(table->schema_oid);
    return IsOwnTemporarySchema(*catalog_, table->schema_oid, session_) ||
           (checker_.GetPrivileges(GetSecuredKind(*table), table->oid) & sufficient_privileges) != 0;
  }

  bool HasAccessToAll(std::span<const ast::QualifiedName> names, PrivilegeMask sufficient_privileges) const {
    return std::ranges::all_of(names,
                               [&](const auto& name) { return HasAccess(name, sufficient_privileges); });
  }

  bool CanLock(const ast::LockTableStatement& statement) const {
    const auto mode = static_cast<TableLockMode>(statement.mode - 1);
    return HasAccessToAll(statement.tables,
                          privilege::kUpdate | privilege::kDelete | privilege::kTruncate |
                              (mode == TableLockMode::kAccessShare ? privilege::kSelect : 0) |
                              (mode <= TableLockMode::kRowExclusive ? privilege::kInsert : 0));
  }

  bool ChangesOwnPasswordOrSettings(const ast::RoleStatement& statement) const {
    return statement.action == ast::RoleStatement::Action::kAlter && statement.new_name.empty() &&
           (statement.names[0].empty() || statement.names[0] == session_.GetUserName()) &&
           std::ranges::all_of(statement.options,
                               [](const ast::Option& option) { return option.name == "password"; });
  }

  const SchemaChange& change_;
  FunctionContext& session_;
  const std::shared_ptr<const CatalogSnapshot> catalog_;
  const PrivilegeChecker checker_;
};

}  // namespace

void AuthorizeSchemaChange(const SchemaChange& change, const ast::Statement& statement) {
  if (Authorizer(change).IsAllowed(statement)) return;
  throw Error(sqlstate::kInsufficientPrivilege,
              fmt::format("permission denied to run this {}", statement.command_tag))
      .WithHint("Only the database's owner and the members of that role can change permanent objects.");
}

}  // namespace tusker::sql
