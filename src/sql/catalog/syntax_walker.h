// Visits the nodes of a syntax tree that the catalog stores as text. Visitors may change the nodes.
#pragma once

#include <functional>

#include "sql/parser/ast_query.h"

namespace tusker::sql {

// Parents come before their children. Any of the callbacks may be empty.
class SyntaxWalker {
 public:
  std::function<void(ast::Query&)> visit_query;
  std::function<void(ast::Query&)> leave_query;  // After its children.
  std::function<void(ast::Expression&)> visit_expression;
  std::function<void(ast::FromItem&)> visit_item;  // Also the target of a data modification.

  void Walk(ast::Query& query);
  void Walk(ast::Expression* expression);

 private:
  void Walk(ast::FromItem& item);
  void Walk(ast::Window& window);
  void Walk(ast::ExpressionList expressions);
  void Walk(std::span<ast::SortKey> keys);
  void Walk(std::span<ast::Assignment> assignments);
};

}  // namespace tusker::sql
