// Statements about roles and privileges.
#include "sql/parser/converter.h"

namespace tusker::sql {

std::string_view Converter::ConvertRoleName(const RoleSpec* raw) {
  if (raw == nullptr || raw->roletype == ROLESPEC_SESSION_USER)
    RefuseFeature("ALL or SESSION_USER as a role");
  return CopyString(GetRoleName(*raw));
}

ast::NameList Converter::ConvertRoleNames(const List* list) {
  return ConvertList<RoleSpec>(list, [&](const RoleSpec* raw) { return ConvertRoleName(raw); });
}

ast::NameList Converter::ConvertPrivilegeNames(const List* list) {
  return ConvertList<AccessPriv>(list, [&](const AccessPriv* raw) {
    if (raw->cols != nullptr) RefuseFeature("a privilege on columns (grant it on a view)");
    return CopyString(raw->priv_name);
  });
}

ast::RoleStatement* Converter::NewRoleChange(std::string_view name, const List* options, bool is_creation) {
  auto* statement = NewStatement<ast::RoleStatement>(is_creation ? "CREATE ROLE" : "ALTER ROLE");
  statement->action = is_creation ? ast::RoleStatement::Action::kCreate : ast::RoleStatement::Action::kAlter;
  statement->names = CopyArray<std::string_view>({name});
  statement->options = ConvertList<DefElem>(options, [&](const DefElem* raw) {
    if (raw->arg == nullptr || !IsA(raw->arg, List)) return ConvertOption(raw);
    return ast::Option{.name = CopyString(raw->defname),
                       .names = ConvertRoleNames(&CastNode<List>(raw->arg))};
  });
  return statement;
}

ast::GrantStatement* Converter::ConvertGrant(const GrantStmt& raw) {
  using Type = ast::GrantStatement::ObjectType;
  static_assert(ACL_TARGET_DEFAULTS == static_cast<int>(ast::GrantStatement::Target::kFutureObjects));
  if (raw.grant_option || raw.grantor != nullptr) RefuseFeature("GRANT OPTION or GRANTED BY");
  auto* statement = NewStatement<ast::GrantStatement>(raw.is_grant ? "GRANT" : "REVOKE");
  statement->is_grant = raw.is_grant;
  statement->target = static_cast<ast::GrantStatement::Target>(raw.targtype);
  statement->privileges = ConvertPrivilegeNames(raw.privileges);
  statement->grantees = ConvertRoleNames(raw.grantees);
  if (raw.objtype == OBJECT_FUNCTION || raw.objtype == OBJECT_PROCEDURE || raw.objtype == OBJECT_ROUTINE) {
    statement->object_type = Type::kRoutine;
    statement->routine_kind = GetRoutineKind(raw.objtype);
  } else if (raw.objtype == OBJECT_SCHEMA || raw.objtype == OBJECT_DATABASE) {
    statement->object_type = raw.objtype == OBJECT_SCHEMA ? Type::kSchema : Type::kDatabase;
  } else if (raw.objtype == OBJECT_SEQUENCE) {
    statement->object_type = Type::kSequence;
  } else if (raw.objtype != OBJECT_TABLE) {
    RefuseFeature("a privilege on this kind of object");
  }
  if (raw.targtype != ACL_TARGET_OBJECT || statement->object_type >= Type::kSchema) {
    statement->container_names = ConvertNames(raw.objects);
  } else if (statement->object_type == Type::kRoutine) {
    statement->routines = ConvertRoutineNames(raw.objtype, GetItems(raw.objects));
  } else {
    statement->relations = ConvertRelationNames(raw.objects);
  }
  return statement;
}

ast::Statement* Converter::ConvertRoleStatement(const Node* node) {
  if (ast::Statement* policy = ConvertPolicyStatement(node)) return policy;
  switch (nodeTag(node)) {
    case T_CreateRoleStmt: {
      const auto& raw = CastNode<CreateRoleStmt>(node);
      ast::RoleStatement* statement = NewRoleChange(CopyString(raw.role), raw.options, /*is_creation=*/true);
      statement->is_user = raw.stmt_type == ROLESTMT_USER;
      return statement;
    }
    case T_AlterRoleStmt:
      if (CastNode<AlterRoleStmt>(node).action < 0) RefuseFeature("ALTER GROUP ... DROP USER (use REVOKE)");
      return NewRoleChange(ConvertRoleName(CastNode<AlterRoleStmt>(node).role),
                           CastNode<AlterRoleStmt>(node).options);
    case T_AlterRoleSetStmt: {
      const auto& raw = CastNode<AlterRoleSetStmt>(node);
      if (raw.setstmt->kind == VAR_SET_MULTI || raw.database != nullptr)
        RefuseFeature("SET TRANSACTION or IN DATABASE in ALTER ROLE");
      ast::RoleStatement* statement = NewRoleChange(ConvertRoleName(raw.role), nullptr);
      statement->setting = static_cast<ast::SetStatement*>(ConvertSet(*raw.setstmt));
      return statement;
    }
    case T_RenameStmt: {
      const auto& raw = CastNode<RenameStmt>(node);
      if (raw.renameType != OBJECT_ROLE) return nullptr;
      ast::RoleStatement* statement = NewRoleChange(CopyString(raw.subname), nullptr);
      statement->new_name = CopyString(raw.newname);
      return statement;
    }
    case T_DropRoleStmt: {
      auto* statement = NewStatement<ast::RoleStatement>("DROP ROLE");
      statement->action = ast::RoleStatement::Action::kDrop;
      statement->names = ConvertRoleNames(CastNode<DropRoleStmt>(node).roles);
      statement->if_exists = CastNode<DropRoleStmt>(node).missing_ok;
      return statement;
    }
    case T_DropOwnedStmt: {
      auto* statement = NewStatement<ast::RoleStatement>("DROP OWNED");
      statement->action = ast::RoleStatement::Action::kDropOwned;
      statement->names = ConvertRoleNames(CastNode<DropOwnedStmt>(node).roles);
      return statement;
    }
    case T_GrantStmt:
      return ConvertGrant(CastNode<GrantStmt>(node));
    case T_AlterDefaultPrivilegesStmt: {
      const auto& raw = CastNode<AlterDefaultPrivilegesStmt>(node);
      ast::GrantStatement* statement = ConvertGrant(*raw.action);
      statement->command_tag = "ALTER DEFAULT PRIVILEGES";
      for (const DefElem* option : GetItems<DefElem>(raw.options)) {
        if (std::string_view(option->defname) == "schemas") {
          statement->container_names = ConvertNames(&CastNode<List>(option->arg));
        } else {
          statement->creators = ConvertRoleNames(&CastNode<List>(option->arg));
        }
      }
      return statement;
    }
    case T_GrantRoleStmt: {
      const auto& raw = CastNode<GrantRoleStmt>(node);
      if (raw.admin_opt || raw.grantor != nullptr) RefuseFeature("ADMIN OPTION or GRANTED BY");
      auto* statement = NewStatement<ast::GrantRoleStatement>(raw.is_grant ? "GRANT ROLE" : "REVOKE ROLE");
      statement->is_grant = raw.is_grant;
      statement->roles = ConvertPrivilegeNames(raw.granted_roles);
      statement->members = ConvertRoleNames(raw.grantee_roles);
      return statement;
    }
    default:
      return nullptr;
  }
}

}  // namespace tusker::sql
