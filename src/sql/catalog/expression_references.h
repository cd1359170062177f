// Finds the columns, enums and relations that an expression names.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog_snapshot.h"
#include "sql/parser/ast_expression.h"

namespace tusker::sql {

struct ExpressionReferences {
  std::vector<std::string> column_names;
  std::vector<Oid> object_oids;  // Enums and relations.
};

// `text` is a stored expression, or empty.
ExpressionReferences FindReferences(const CatalogSnapshot& catalog, std::string_view text);

// The enum or relation that `node` itself names, or 0. For a qualified call without an OID, the first routine
// of that name.
Oid FindNamedObject(const CatalogSnapshot& catalog, SearchPath search_path, const ast::Expression& node);
// The string literal by which `node` names a relation, or null.
ast::Expression* FindRelationLiteral(const ast::Expression& node);
// Whether `node` calls the function with at least one argument.
bool IsCallOf(const ast::Expression& node, std::string_view name);

}  // namespace tusker::sql
