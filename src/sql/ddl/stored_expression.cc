#include "sql/ddl/stored_expression.h"

#include "sql/catalog/object_names.h"
#include "sql/expression/compiled_expression.h"
#include "sql/parser/deparser.h"
#include "sql/parser/parser.h"
#include "sql/types/format.h"

namespace tusker::sql {
namespace {

using Kind = ast::ExpressionKind;

void SetObjectName(const CatalogSnapshot& catalog, Oid oid, ast::Expression& node, memory::Arena& arena) {
  if (ast::Expression* literal = FindRelationLiteral(node)) {
    if (const std::optional<RelationName> relation = FindRelationName(catalog, oid)) {
      literal->text = arena.Copy(FormatQualifiedName(catalog, relation->schema_oid, relation->name));
    }
  } else if (const EnumType* type = catalog.FindEnum(oid)) {
    node.type->name = {.schema = catalog.FindSchema(type->schema_oid)->name, .name = type->name};
  }
}

std::string RewriteText(std::string_view text,
                        absl::FunctionRef<void(ast::Expression&, memory::Arena&)> rewrite_node) {
  memory::Arena arena;
  ast::Expression* root = ParseExpression(text, arena);
  VisitExpression(*root, [&](ast::Expression& node) { rewrite_node(node, arena); });
  return DeparseExpression(*root);
}

// The sequence of nextval('name') or nextval('name'::regclass), or 0 for any other expression.
Oid FindDefaultSequence(const SchemaChange& change, const ast::Expression& expression) {
  if (!IsCallOf(expression, "nextval")) return 0;
  const ast::Expression& naming_node =
      expression.arguments[0]->kind == Kind::kCast ? *expression.arguments[0] : expression;
  const Oid oid = FindNamedObject(*change.GetCatalog(), change.GetSearchPath(), naming_node);
  const TablePointer sequence = change.FindTable(oid);
  return sequence != nullptr && sequence->kind == TableKind::kSequence ? oid : 0;
}

// Converts a string literal now, as PostgreSQL does, so that later sessions' time zones cannot change it.
std::string FormatTypedLiteral(const SchemaChange& change, std::string_view text, Oid type) {
  CatalogFunctionContext& functions = change.GetContext().functions;
  memory::Arena arena;
  std::string canonical_text;
  FormatText(type, ParseText(type, text, functions, arena), functions, canonical_text);
  std::string type_name = type == oid::kBpchar ? "bpchar" : FormatTypeName(type, &functions);
  const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
  if (const EnumType* enum_type = catalog->FindEnum(type)) {
    type_name = FormatQualifiedName(*catalog, enum_type->schema_oid, enum_type->name);
    if (!IsEnumType(type)) type_name += "[]";
  } else if (GetElementType(type) == oid::kBpchar) {
    type_name = "bpchar[]";
  }
  return QuoteLiteral(canonical_text) + "::" + type_name;
}

}  // namespace

StoredExpression StoreExpression(const SchemaChange& change, const ast::Expression& expression,
                                 const ExpressionRequest& request) {
  StoredExpression stored;
  const BindContext context = change.MakeBindContext();
  const std::unique_ptr<BoundStatement> statement = MakeExpressionStatement(request.table, context);
  const BoundExpression* bound = BindExpression(expression, request, context, *statement);
  stored.type = bound->type;
  VisitColumns(*bound, [&](ColumnId id) {
    if (!Contains(stored.columns, static_cast<int>(id))) stored.columns.push_back(id);
  });
  stored.text = RewriteText(DeparseExpression(expression), [&](ast::Expression& node, memory::Arena& arena) {
    if (node.kind == Kind::kColumn) node.names = node.names.last(1);
    const Oid oid = FindNamedObject(*context.catalog, context.search_path, node);
    if (oid == 0) return;
    change.Lock(oid, TableLockMode::kAccessShare);
    SetObjectName(*context.catalog, oid, node, arena);
  });
  RebindExpression(change, stored.text, request);  // An object may have been dropped before it was locked.
  return stored;
}

Type RebindExpression(const SchemaChange& change, std::string_view text, const ExpressionRequest& request) {
  const BindContext context = change.MakeBindContext();
  return BindExpression(text, request, context, *MakeExpressionStatement(request.table, context))->type;
}

void SetColumnDefault(const SchemaChange& change, Column& column, const ast::Expression* expression) {
  column.default_expression.clear();
  column.default_sequence_oid = 0;
  column.default_oid = 0;
  if (expression == nullptr || expression->kind == Kind::kNull) return;
  const ExpressionRequest request{
      .usage = ExpressionUsage::kDefault, .target_type = column.GetType(), .column_name = column.name};
  std::string text = StoreExpression(change, *expression, request).text;
  column.default_oid = change.AllocateOid();
  column.default_sequence_oid = FindDefaultSequence(change, *expression);
  if (column.default_sequence_oid != 0) return;
  column.default_expression = expression->kind == Kind::kString
                                  ? FormatTypedLiteral(change, expression->text, column.type_oid)
                                  : std::move(text);
}

void VisitStoredExpressions(Table& table, absl::FunctionRef<void(std::string& text)> visit) {
  const auto visit_if_present = [&](std::string& text) {
    if (!text.empty()) visit(text);
  };
  for (Column& column : table.columns) {
    visit_if_present(column.default_expression);
    visit_if_present(column.generation_expression);
  }
  for (Constraint& constraint : table.constraints) visit_if_present(constraint.check_expression);
  for (Index& index : table.indexes) {
    visit_if_present(index.predicate);
    for (IndexKey& key : index.keys) visit_if_present(key.expression);
  }
}

void RenameColumnInExpressions(Table& table, std::string_view old_name, std::string_view new_name) {
  VisitStoredExpressions(table, [&](std::string& text) {
    text = RewriteText(text, [&](ast::Expression& node, memory::Arena&) {
      if (node.kind == Kind::kColumn && node.names.back() == old_name) node.names.back() = new_name;
    });
  });
}

void UpdateObjectNamesInExpressions(const SchemaChange& change, const CatalogSnapshot& before) {
  const std::shared_ptr<const CatalogSnapshot> after = change.GetCatalog();
  const auto update_names = [&](Table& table) {
    bool is_changed = false;
    VisitStoredExpressions(table, [&](std::string& text) {
      if (FindReferences(before, text).object_oids.empty()) return;
      std::string new_text = RewriteText(text, [&](ast::Expression& node, memory::Arena& arena) {
        if (const Oid oid = FindNamedObject(before, {}, node); oid != 0)
          SetObjectName(*after, oid, node, arena);
      });
      is_changed |= FindReferences(*after, text).object_oids != FindReferences(before, text).object_oids;
      text = std::move(new_text);
    });
    return is_changed;
  };
  for (const auto& [oid, table] : after->GetTables()) {
    if (Table copy = *table; update_names(copy)) change.EditTable(oid, update_names);
  }
}

}  // namespace tusker::sql
