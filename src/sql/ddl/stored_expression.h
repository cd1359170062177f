// The SQL text of defaults, checks, generated columns, index expressions and views. It means the same in
// every session: it names relations and enums with their schema, and a literal whose meaning depends on the
// session or the catalog is written in its canonical form, with its type.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "sql/catalog/expression_references.h"
#include "sql/ddl/schema_change.h"

namespace tusker::sql {

// Brings the expression nodes of a syntax tree into that form, and locks the objects that they name.
class ExpressionNormalizer {
 public:
  ExpressionNormalizer(const SchemaChange& change, memory::Arena& arena) : change_(change), arena_(arena) {}

  // Learns the types of literals from the tree's bound form, which must outlive this object.
  void AddConstants(const BoundExpression& bound);
  // Learns which routines the statement's calls mean.
  void AddCalls(const BoundStatement& statement);
  // Call it for each node, parents first.
  void Normalize(ast::Expression& node);

  const std::vector<Oid>& GetNamedObjects() const { return named_objects_; }

 private:
  void NormalizeLiteral(ast::Expression& node);

  const SchemaChange& change_;
  memory::Arena& arena_;
  std::map<int, const BoundExpression*> constants_;  // By location.
  std::map<int, Oid> called_routines_;               // By location.
  std::vector<Oid> named_objects_;
};

// Parses one SELECT with the locations that ExpressionNormalizer needs. Copies `text` to the arena.
ast::Query& ParseLocatedQuery(std::string_view text, memory::Arena& arena);

struct StoredExpression {
  std::string text;
  Type type;
  std::vector<int> columns;  // Those that it reads, each once.
};

// Validates and normalizes an expression. Its columns lose their qualifiers.
StoredExpression StoreExpression(const SchemaChange& change, const ast::Expression& expression,
                                 const ExpressionRequest& request);
// Binds stored text again, after a column's type has changed. Returns the type of the result.
Type RebindExpression(const SchemaChange& change, std::string_view text, const ExpressionRequest& request);

// Sets the default of `column`, whose type is final. A null `expression` removes it.
void SetColumnDefault(const SchemaChange& change, Column& column, const ast::Expression* expression);

// Renames it in the table's own expressions.
void RenameColumnInExpressions(Table& table, std::string_view old_name, std::string_view new_name);

// Update all stored text after a change of names. `before` is the catalog in which the text is still valid.
void UpdateObjectNames(const SchemaChange& change, const CatalogSnapshot& before);
void UpdateEnumLabel(const SchemaChange& change, Oid enum_oid, std::string_view old_label,
                     std::string_view new_label);

}  // namespace tusker::sql
