#include "sql/catalog/syntax_walker.h"

#include "io/fiber.h"

namespace tusker::sql {

void SyntaxWalker::Walk(ast::Query& query) {
  io::CheckStackDepth();
  if (visit_query) visit_query(query);
  for (ast::Cte& cte : query.ctes) Walk(*cte.query);
  if (query.target != nullptr) Walk(*query.target);
  for (ast::Query* side : {query.left, query.right, query.source}) {
    if (side != nullptr) Walk(*side);
  }
  for (ast::FromItem* item : query.from) Walk(*item);
  for (ast::Target& target : query.targets) Walk(target.expression);
  for (ast::Expression* clause : {query.where, query.having, query.offset, query.limit}) Walk(clause);
  for (const ast::ExpressionList row : query.rows) Walk(row);
  for (ast::Window& window : query.windows) Walk(window);
  Walk(query.distinct_on);
  Walk(query.group_by);
  Walk(query.order_by);
  Walk(query.assignments);
  if (ast::OnConflict* conflict = query.on_conflict) {
    for (const ast::IndexElement& element : conflict->index_elements) Walk(element.expression);
    Walk(conflict->index_predicate);
    Walk(conflict->assignments);
    Walk(conflict->condition);
  }
  if (leave_query) leave_query(query);
}

void SyntaxWalker::Walk(ast::Expression* expression) {
  if (expression == nullptr) return;
  io::CheckStackDepth();
  if (visit_expression) visit_expression(*expression);
  Walk(expression->arguments);
  if (expression->kind >= ast::ExpressionKind::kExists) Walk(*expression->query);
  if (expression->kind != ast::ExpressionKind::kCall || expression->call == nullptr) return;
  Walk(expression->call->order_by);
  Walk(expression->call->filter);
  if (expression->call->over != nullptr) Walk(*expression->call->over);
}

void SyntaxWalker::Walk(ast::FromItem& item) {
  io::CheckStackDepth();
  if (visit_item) visit_item(item);
  if (item.query != nullptr) Walk(*item.query);
  for (ast::FromItem* side : {item.left, item.right}) {
    if (side != nullptr) Walk(*side);
  }
  Walk(item.calls);
  Walk(item.condition);
}

void SyntaxWalker::Walk(ast::Window& window) {
  Walk(window.partition_by);
  Walk(window.order_by);
  Walk(window.frame_start.offset);
  Walk(window.frame_end.offset);
}

void SyntaxWalker::Walk(ast::ExpressionList expressions) {
  for (ast::Expression* expression : expressions) Walk(expression);
}

void SyntaxWalker::Walk(std::span<ast::SortKey> keys) {
  for (const ast::SortKey& key : keys) Walk(key.expression);
}

void SyntaxWalker::Walk(std::span<ast::Assignment> assignments) {
  for (const ast::Assignment& assignment : assignments) {
    Walk(assignment.subscripts);
    if (assignment.source_index <= 0) Walk(assignment.value);  // The columns of SET (a, b) share it.
  }
}

}  // namespace tusker::sql
