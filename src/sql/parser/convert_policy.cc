// Statements about the policies of row-level security.

#include "sql/parser/converter.h"

namespace tusker::sql {

ast::Statement* Converter::ConvertPolicyStatement(const Node* node) {
  using Action = ast::PolicyStatement::Action;
  const auto make_statement = [&](std::string_view tag, Action action, std::string_view name,
                                  const ast::QualifiedName& table) {
    auto* statement = NewStatement<ast::PolicyStatement>(tag);
    statement->action = action;
    statement->name = name;
    statement->table = table;
    return statement;
  };
  const auto convert_definition = [&](std::string_view tag, Action action, const auto& raw) {
    ast::PolicyStatement* statement =
        make_statement(tag, action, CopyString(raw.policy_name), ConvertRelationName(*raw.table));
    statement->roles = ConvertRoleNames(raw.roles);
    statement->using_condition = ConvertExpression(raw.qual);
    statement->check_condition = ConvertExpression(raw.with_check);
    return statement;
  };
  const auto convert_object = [&](std::string_view tag, Action action, const Node* object) {
    const ast::NameList names = ConvertNames(&CastNode<List>(object));
    return make_statement(tag, action, names.back(), ConvertQualifiedName(names.first(names.size() - 1)));
  };
  ast::PolicyStatement* statement = nullptr;
  if (IsA(node, CreatePolicyStmt)) {
    const auto& raw = CastNode<CreatePolicyStmt>(node);
    statement = convert_definition("CREATE POLICY", Action::kCreate, raw);
    statement->command = CopyString(raw.cmd_name);
    statement->is_permissive = raw.permissive;
  } else if (IsA(node, AlterPolicyStmt)) {
    statement = convert_definition("ALTER POLICY", Action::kAlter, CastNode<AlterPolicyStmt>(node));
  } else if (IsA(node, RenameStmt) && CastNode<RenameStmt>(node).renameType == OBJECT_POLICY) {
    const auto& raw = CastNode<RenameStmt>(node);
    statement = make_statement("ALTER POLICY", Action::kRename, CopyString(raw.subname),
                               ConvertRelationName(*raw.relation));
    statement->value = CopyString(raw.newname);
  } else if (IsA(node, CommentStmt) && CastNode<CommentStmt>(node).objtype == OBJECT_POLICY) {
    statement = convert_object("COMMENT", Action::kComment, CastNode<CommentStmt>(node).object);
    statement->value = CopyString(CastNode<CommentStmt>(node).comment);
  } else if (IsA(node, DropStmt) && CastNode<DropStmt>(node).removeType == OBJECT_POLICY) {
    statement = convert_object("DROP POLICY", Action::kDrop, GetItems(CastNode<DropStmt>(node).objects)[0]);
    statement->if_exists = CastNode<DropStmt>(node).missing_ok;
  }
  return statement;
}

}  // namespace tusker::sql
