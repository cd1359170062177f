#include "sql/ddl/views.h"

#include <fmt/format.h>

#include "sql/binder/collation.h"
#include "sql/ddl/columns.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/storage_options.h"
#include "sql/ddl/stored_expression.h"
#include "sql/parser/deparser.h"
#include "sql/parser/parser.h"
#include "sql/table/query_locks.h"
#include "sql/types/format.h"

namespace tusker::sql {
namespace {

void CheckReplacement(const SchemaChange& change, const Table& old_view, const Table& new_view,
                      const BoundStatement& query) {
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
  for (const BoundRelation& relation : query.relations) {
    if (relation.table->oid != old_view.oid) continue;
    ThrowError(sqlstate::kInvalidObjectDefinition, "infinite recursion detected in rules for relation \"{}\"",
               old_view.name);
  }
}

}  // namespace

ViewDefinition MakeViewDefinition(const CatalogSnapshot& catalog, CanonicalText query) {
  ViewDefinition view{std::move(query.text)};
  for (ViewDependency& dependency : query.dependencies) {
    if (catalog.FindUserType(dependency.table_oid) != nullptr) view.enum_oids.push_back(dependency.table_oid);
    if (catalog.FindTable(dependency.table_oid) != nullptr)
      view.dependencies.push_back(std::move(dependency));
  }
  return view;
}

void ApplyViewColumnNames(const SchemaChange& change, Table& view) {
  const BindContext context = change.MakeBindContext();
  memory::Arena arena = MakeSyntaxArena(context);
  const auto rewrite = [&](std::span<const Column> output_columns) {
    const StoredDefinition query{StoredDefinition::Kind::kView, &view.view->query, &view};
    if (std::optional<CanonicalText> result =
            TryRewrite(query, context, *context.catalog, {.output_columns = output_columns}))
      view.view = MakeViewDefinition(*context.catalog, std::move(*result));
  };
  rewrite({});
  const ast::Query* query = ParseQuery(view.view->query, arena);
  if (query->kind == ast::QueryKind::kSelect && query->targets.size() == view.columns.size())
    return rewrite(view.columns);
  while (query->kind == ast::QueryKind::kSetOperation) query = query->left;
  std::vector<std::string> names;
  bool is_renamed = query->kind == ast::QueryKind::kSelect && query->targets.size() != view.columns.size();
  for (size_t index = 0; index < view.columns.size(); ++index) {
    names.push_back(QuoteIdentifier(view.columns[index].name));
    const ast::Target* target = index < query->targets.size() ? &query->targets[index] : nullptr;
    is_renamed |= view.columns[index].name != (target == nullptr       ? fmt::format("column{}", index + 1)
                                               : target->alias.empty() ? InferColumnName(*target->expression)
                                                                       : target->alias);
  }
  if (is_renamed)
    view.view->query =
        fmt::format("SELECT {0} FROM ({1}) renamed({0})", fmt::join(names, ", "), view.view->query);
}

void AppendOutputColumns(const BoundStatement& statement, ast::NameList names, Table& table) {
  if (names.size() > statement.query->visible_count) {
    ThrowError(sqlstate::kSyntaxError, "too many column names were specified");
  }
  for (size_t index = 0; index < statement.query->visible_count; ++index) {
    const BoundOutput& output = statement.query->outputs[index];
    AppendColumn(table, {.name = std::string(index < names.size() ? names[index] : output.name),
                         .type_oid = output.expression->type.oid,
                         .typmod = output.expression->type.typmod,
                         .domain_oid = output.expression->type.domain});
    Column& column = table.columns.back();
    const bool is_ascii = HasAsciiCollation(statement, {&output.expression, 1});
    if (is_ascii != column.HasAsciiCollation())
      column.collation_oid = is_ascii ? kCCollationOid : kDefaultCollationOid;
  }
}

void CreateView(SchemaChange& change, const ast::CreateViewStatement& statement) {
  Table view{.schema_oid = change.OpenCreationSchema(statement.view, statement.persistence),
             .name = std::string(statement.view.name),
             .kind = TableKind::kView};
  SetStorageOptions(statement.options, view);
  std::unique_ptr<BoundStatement> query;
  change.RepeatUntilStable([&] {
    BindContext bind_context = change.MakeBindContext();
    query = BindAndLockQuery(change.GetContext(), *statement.query, bind_context);
    if (query->has_modification) {
      ThrowError(sqlstate::kFeatureNotSupported, "views must not contain data-modifying statements in WITH");
    }
    view.view = MakeViewDefinition(*change.GetCatalog(),
                                   StoreQueries(change, DeparseQuery(*statement.query), nullptr));
  });
  for (const BoundRelation& relation : query->relations) {
    if (change.IsTemporary(relation.table->schema_oid))
      view.schema_oid = change.OpenCreationSchema(statement.view, ast::Persistence::kTemporary);
  }
  AppendOutputColumns(*query, statement.column_names, view);
  ApplyViewColumnNames(change, view);

  if (statement.or_replace && change.GetCatalog()->FindRelationOid(view.schema_oid, view.name) != 0) {
    const std::string schema_name = change.GetCatalog()->FindSchema(view.schema_oid)->name;
    const TablePointer old_view = change.OpenTable({.schema = schema_name, .name = view.name},
                                                   TableLockMode::kAccessExclusive, TableKind::kView);
    CheckReplacement(change, *old_view, view, *query);
    view.oid = old_view->oid;
    view.comment = old_view->comment;
    std::copy(old_view->columns.begin(), old_view->columns.end(), view.columns.begin());
    if (view.columns.size() > old_view->columns.size()) UpdateDefinitions(change, view);
  } else {
    change.ClaimRelationName(view.schema_oid, view.name);
    change.RequireUnusedTypeName(view.schema_oid, view.name);
    view.oid = change.AllocateOid();
  }
  change.PutTable(std::move(view));
}

}  // namespace tusker::sql
