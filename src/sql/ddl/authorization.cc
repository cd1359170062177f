// A role without the owner's privileges can change only its own temporary tables. This file says which kinds
// of statement it may run. SchemaChange checks each relation that they lock.
#include <algorithm>

#include "sql/ddl/roles.h"

namespace tusker::sql {
namespace {

using Kind = ast::StatementKind;

bool ChangesOwnPasswordOrSettings(const SchemaChange& change, const ast::RoleStatement& statement) {
  FunctionContext& session = change.GetContext().functions;
  return statement.action == ast::RoleStatement::Action::kAlter && statement.new_name.empty() &&
         (statement.names[0].empty() ||
          FindRoleOid(*change.GetCatalog(), statement.names[0], session) == GetCurrentRoleOid(session)) &&
         std::ranges::all_of(statement.options,
                             [](const ast::Option& option) { return option.name == "password"; });
}

bool IsPartOfRelation(ast::ObjectKind kind) {
  return kind <= ast::ObjectKind::kIndex || kind == ast::ObjectKind::kColumn ||
         kind == ast::ObjectKind::kConstraint;
}

bool IsOpenToEveryRole(const SchemaChange& change, const ast::Statement& statement) {
  switch (statement.kind) {
    case Kind::kSetConstraints:
    case Kind::kUnsupported:
    case Kind::kCreateTable:
    case Kind::kCreateTableAs:
    case Kind::kCreateIndex:
    case Kind::kAlterTable:
    case Kind::kTruncate:
    case Kind::kLockTable:
    case Kind::kReindex:
    case Kind::kVacuum:
      return true;
    case Kind::kDrop:
      return statement.As<ast::DropStatement>().object_kind <= ast::ObjectKind::kIndex;
    case Kind::kRename:
      return IsPartOfRelation(statement.As<ast::RenameStatement>().object.kind);
    case Kind::kComment:
      return IsPartOfRelation(statement.As<ast::CommentStatement>().object.kind);
    case Kind::kRole:
      return ChangesOwnPasswordOrSettings(change, statement.As<ast::RoleStatement>());
    default:
      return false;
  }
}

}  // namespace

void AuthorizeSchemaChange(const SchemaChange& change, const ast::Statement& statement) {
  if (PrivilegeChecker(*change.GetCatalog(), change.GetContext().functions).IsOwner() ||
      IsOpenToEveryRole(change, statement))
    return;
  throw Error(sqlstate::kInsufficientPrivilege,
              fmt::format("permission denied to run this {}", statement.command_tag))
      .WithHint("Only the database's owner and the members of that role can change permanent objects.");
}

}  // namespace tusker::sql
