#include "sql/parser/ast_extension.h"
#include "sql/parser/converter.h"

namespace tusker::sql {

ast::Statement* Converter::ConvertExtensionStatement(const Node* node) {
  using Action = ast::ExtensionStatement::Action;
  ast::ExtensionStatement* statement = nullptr;
  if (IsA(node, CreateExtensionStmt)) {
    const auto& raw = CastNode<CreateExtensionStmt>(node);
    statement = NewStatement<ast::ExtensionStatement>("CREATE EXTENSION");
    statement->names = CopyArray<std::string_view>({CopyString(raw.extname)});
    statement->options = ConvertOptions(raw.options);
    statement->is_conditional = raw.if_not_exists;
  } else if (IsA(node, DropStmt) && CastNode<DropStmt>(node).removeType == OBJECT_EXTENSION) {
    const auto& raw = CastNode<DropStmt>(node);
    statement = NewStatement<ast::ExtensionStatement>("DROP EXTENSION");
    statement->action = Action::kDrop;
    statement->names = ConvertNames(raw.objects);
    statement->is_conditional = raw.missing_ok;
    statement->is_cascade = raw.behavior == DROP_CASCADE;
  } else if (IsA(node, CommentStmt) && CastNode<CommentStmt>(node).objtype == OBJECT_EXTENSION) {
    const auto& raw = CastNode<CommentStmt>(node);
    statement = NewStatement<ast::ExtensionStatement>("COMMENT");
    statement->action = Action::kComment;
    statement->names = CopyArray<std::string_view>({CopyString(CastNode<String>(raw.object).sval)});
    statement->comment = CopyString(raw.comment);
  }
  return statement;
}

}  // namespace tusker::sql
