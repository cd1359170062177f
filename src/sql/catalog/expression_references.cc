#include "sql/catalog/expression_references.h"

#include "sql/catalog/identifiers.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/type_lookup.h"
#include "sql/parser/deparser.h"
#include "sql/parser/parser.h"

namespace tusker::sql {

using Kind = ast::ExpressionKind;

bool IsCallOf(const ast::Expression& node, std::string_view name) {
  return node.kind == Kind::kCall && node.names.back() == name && !node.arguments.empty();
}

ast::Expression* FindRelationLiteral(const ast::Expression& node) {
  const bool names_relation = IsCallOf(node, "nextval") || IsCallOf(node, "currval") ||
                              IsCallOf(node, "setval") ||
                              (node.kind == Kind::kCast && node.type->name.name == "regclass");
  return names_relation && node.arguments[0]->kind == Kind::kString ? node.arguments[0] : nullptr;
}

Oid FindNamedObject(const CatalogSnapshot& catalog, SearchPath search_path, const ast::Expression& node) {
  if (const ast::Expression* literal = FindRelationLiteral(node)) {
    const std::vector<std::string> parts =
        SplitIdentifiers(literal->text, '.').value_or(std::vector<std::string>());
    if (parts.empty()) return 0;
    return catalog.FindRelationOid(parts.size() > 1 ? parts[parts.size() - 2] : "", parts.back(),
                                   search_path);
  }
  if (node.kind == Kind::kCall && node.names.size() == 2) {
    const std::vector<const Routine*> overloads = FindRoutines(catalog, node.names[0], node.names[1], {});
    for (const Routine* overload : overloads) {
      if (node.text == std::to_string(overload->oid)) return overload->oid;
    }
    return overloads.empty() ? 0 : overloads[0]->oid;
  }
  if (node.kind != Kind::kCast) return 0;
  const ast::QualifiedName& name = node.type->name;
  if (name.schema.empty() && FindBuiltinType(name.name) != nullptr) return 0;
  return GetTypeObjectOid(FindUserTypeOid(catalog, name.schema, name.name, search_path));
}

ExpressionReferences FindReferences(const CatalogSnapshot& catalog, std::string_view text) {
  ExpressionReferences references;
  if (text.empty()) return references;
  memory::Arena arena;
  VisitExpression(*ParseExpression(text, arena), [&](ast::Expression& node) {
    if (node.kind == Kind::kColumn) references.column_names.emplace_back(node.names.back());
    if (node.kind == Kind::kField && !node.text.empty() &&
        (node.arguments[0]->kind == Kind::kColumn || node.arguments[0]->kind == Kind::kStar)) {
      references.column_names.emplace_back(node.text);  // (NEW).name.
    }
    if (const Oid oid = FindNamedObject(catalog, {}, node); oid != 0) references.object_oids.push_back(oid);
  });
  return references;
}

}  // namespace tusker::sql
