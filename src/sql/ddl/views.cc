#include "sql/ddl/views.h"

#include "sql/ddl/columns.h"
#include "sql/ddl/statements.h"
#include "sql/parser/deparser.h"
#include "sql/table/query_locks.h"

namespace tusker::sql {
namespace {

void CollectEnums(BoundQuery& query, std::vector<Oid>& oids) {
  VisitQueryExpressions(query, [&](BoundExpression*& root) {
    ContainsExpression(*root, [&](const BoundExpression& node) {
      const Oid type = node.type.oid & ~Oid{1};
      if (IsEnumType(type) && !Contains(oids, type)) oids.push_back(type);
      return false;
    });
  });
  VisitNestedQueries(query, [&](BoundQuery& nested) { CollectEnums(nested, oids); });
}

ViewDefinition DefineView(const SchemaChange& change, const ast::Query& query,
                          const BoundStatement& statement) {
  const SearchPath search_path = change.GetSearchPath();
  ViewDefinition view{DeparseQuery(query), {search_path.begin(), search_path.end()}};
  for (const BoundRelation& relation : statement.relations) {
    ViewDependency dependency{relation.table->oid, static_cast<int>(relation.table->columns.size())};
    for (ColumnId id = 0; id < statement.columns.size(); ++id) {
      const BoundColumn& column = statement.columns[id];
      if (column.is_referenced && column.from != nullptr && column.from->table == relation.table) {
        dependency.used_columns.push_back(id - column.from->first_column);
      }
    }
    view.dependencies.push_back(std::move(dependency));
  }
  CollectEnums(*statement.query, view.enum_oids);
  for (const Oid type : view.enum_oids) change.Lock(type, TableLockMode::kAccessShare);
  return view;
}

void CheckReplacement(const SchemaChange& change, const Table& old_view, const Table& new_view) {
  if (new_view.columns.size() < old_view.columns.size()) {
    ThrowError(sqlstate::kInvalidTableDefinition, "cannot drop columns from view");
  }
  for (size_t index = 0; index < old_view.columns.size(); ++index) {
    const Column& old_column = old_view.columns[index];
    const Column& new_column = new_view.columns[index];
    if (old_column.name != new_column.name) {
      ThrowError(sqlstate::kInvalidTableDefinition, "cannot change name of view column \"{}\" to \"{}\"",
                 old_column.name, new_column.name);
    }
    if (old_column.GetType() != new_column.GetType()) {
      TypeContext* context = &change.GetContext().functions;
      ThrowError(sqlstate::kInvalidTableDefinition,
                 "cannot change data type of view column \"{}\" from {} to {}", old_column.name,
                 FormatTypeName(old_column.GetType(), context),
                 FormatTypeName(new_column.GetType(), context));
    }
  }
  for (const ViewDependency& dependency : new_view.view->dependencies) {
    if (dependency.table_oid != old_view.oid) continue;
    ThrowError(sqlstate::kInvalidObjectDefinition, "infinite recursion detected in rules for relation \"{}\"",
               old_view.name);
  }
}

}  // namespace

std::vector<Oid> FindDependentViews(const CatalogSnapshot& catalog, Oid table_oid, int column_index) {
  std::vector<Oid> oids;
  for (const auto& [oid, table] : catalog.GetTables()) {
    if (!table->view.has_value()) continue;
    for (const ViewDependency& dependency : table->view->dependencies) {
      if (dependency.table_oid == table_oid &&
          (column_index < 0 || Contains(dependency.used_columns, column_index))) {
        oids.push_back(oid);
      }
    }
  }
  return oids;
}

void AppendOutputColumns(const BoundStatement& statement, ast::NameList names, Table& table) {
  if (names.size() > statement.query->visible_count) {
    ThrowError(sqlstate::kSyntaxError, "too many column names were specified");
  }
  for (size_t index = 0; index < statement.query->visible_count; ++index) {
    const BoundOutput& output = statement.query->outputs[index];
    AppendColumn(table, {.name = std::string(index < names.size() ? names[index] : output.name),
                         .type_oid = output.expression->type.oid,
                         .typmod = output.expression->type.typmod});
  }
}

void CreateView(SchemaChange& change, const ast::CreateViewStatement& statement) {
  RequirePermanent(statement.persistence);
  Table view{.schema_oid = change.OpenCreationSchema(statement.view),
             .name = std::string(statement.view.name),
             .kind = TableKind::kView};
  BindContext bind_context = change.MakeBindContext();
  const std::unique_ptr<BoundStatement> query =
      BindAndLockQuery(change.GetContext(), *statement.query, bind_context);
  if (query->has_modification) {
    ThrowError(sqlstate::kFeatureNotSupported, "views must not contain data-modifying statements in WITH");
  }
  AppendOutputColumns(*query, statement.column_names, view);
  view.view = DefineView(change, *statement.query, *query);

  if (statement.or_replace && change.GetCatalog()->FindRelationOid(view.schema_oid, view.name) != 0) {
    const std::string schema_name = change.GetCatalog()->FindSchema(view.schema_oid)->name;
    const TablePointer old_view = change.OpenTable({.schema = schema_name, .name = view.name},
                                                   TableLockMode::kAccessExclusive, TableKind::kView);
    CheckReplacement(change, *old_view, view);
    view.oid = old_view->oid;
    view.comment = old_view->comment;
    std::copy(old_view->columns.begin(), old_view->columns.end(), view.columns.begin());
  } else {
    change.ClaimRelationName(view.schema_oid, view.name);
    change.RequireUnusedTypeName(view.schema_oid, view.name);
    view.oid = change.AllocateOid();
  }
  change.PutTable(std::move(view));
}

}  // namespace tusker::sql
