// The syntax tree of statements about roles and privileges. As a role's name, PUBLIC is "public", and
// CURRENT_USER is empty.
#pragma once

#include "sql/parser/ast_routine.h"

namespace tusker::sql::ast {

struct RoleStatement : StatementOf<StatementKind::kRole> {
  enum class Action : uint8_t { kCreate, kAlter, kDrop, kDropOwned };

  Action action = Action::kCreate;
  NameList names;  // Several only for kDrop and kDropOwned.
  // canlogin, inherit, password (no value for NULL), validUntil, connectionlimit, superuser and the like;
  // addroleto and rolemembers (`names`).
  std::span<Option> options;
  SetStatement* setting = nullptr;
  std::string_view new_name;
  bool if_exists = false;
  bool is_user = false;  // CREATE USER, whose default is LOGIN.
};

// GRANT and REVOKE of privileges, and ALTER DEFAULT PRIVILEGES.
struct GrantStatement : StatementOf<StatementKind::kGrant> {
  enum class Target : uint8_t { kNamedObjects, kAllInSchemas, kFutureObjects };
  enum class ObjectType : uint8_t { kTable, kSequence, kRoutine, kSchema, kDatabase };

  bool is_grant = true;
  Target target = Target::kNamedObjects;
  ObjectType object_type = ObjectType::kTable;
  RoutineName::Kind routine_kind = RoutineName::Kind::kAny;
  std::span<QualifiedName> relations;
  std::span<RoutineName> routines;
  NameList container_names;  // Schemas or databases.
  NameList privileges;       // Empty: ALL.
  NameList grantees;
  NameList creators;  // FOR ROLE.
};

struct GrantRoleStatement : StatementOf<StatementKind::kGrantRole> {
  bool is_grant = true;
  NameList roles;
  NameList members;
};

struct PolicyStatement : StatementOf<StatementKind::kPolicy> {
  enum class Action : uint8_t { kCreate, kAlter, kRename, kComment, kDrop };
  Action action = Action::kCreate;
  std::string_view name;
  QualifiedName table;
  std::string_view command;  // all, select, insert, update or delete.
  bool is_permissive = true;
  NameList roles;  // Empty: unchanged.
  Expression* using_condition = nullptr;
  Expression* check_condition = nullptr;
  std::string_view value;  // The new name or comment.
  bool if_exists = false;
};

}  // namespace tusker::sql::ast
