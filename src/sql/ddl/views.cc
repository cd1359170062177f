#include "sql/ddl/views.h"

#include <fmt/format.h>

#include <map>
#include <set>

#include "sql/binder/collation.h"
#include "sql/catalog/syntax_walker.h"
#include "sql/catalog/view_aliases.h"
#include "sql/ddl/columns.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/stored_expression.h"
#include "sql/parser/deparser.h"
#include "sql/parser/parser.h"
#include "sql/table/query_locks.h"
#include "sql/table/write_program.h"
#include "sql/types/format.h"

namespace tusker::sql {
namespace {

void VisitBoundQueries(BoundQuery& query, absl::FunctionRef<void(BoundQuery&)> visit) {
  visit(query);
  VisitNestedQueries(query, [&](BoundQuery& nested) { VisitBoundQueries(nested, visit); });
}

// Replaces each * of a select list with the columns that it stands for now.
void ExpandStars(ast::Query& root, const BoundStatement& statement, memory::Arena& arena) {
  std::map<int, std::span<const BoundOutput>> expansions;  // The outputs of a * have its location.
  VisitBoundQueries(*statement.query, [&](BoundQuery& query) {
    for (const BoundOutput& output : query.outputs.first(query.visible_count)) {
      std::span<const BoundOutput>& outputs = expansions[output.expression->location];
      if (outputs.empty()) outputs = {&output, 1};
      if (&output == outputs.data() + outputs.size()) outputs = {outputs.data(), outputs.size() + 1};
    }
  });
  const auto make_reference = [&](const ast::Expression& star, const BoundOutput& output) {
    const ast::NameList names = arena.NewArray<std::string_view>(2);
    const BoundExpression& bound = *output.expression;
    const BoundFrom* from =
        bound.kind == ExpressionKind::kColumn ? statement.columns[bound.index].from : nullptr;
    names[0] = !star.names.empty() ? star.names.back() : from != nullptr ? from->alias : "";
    names[1] = output.name;
    return arena.New<ast::Expression>(
        ast::Expression{.kind = ast::ExpressionKind::kColumn, .names = names.last(names[0].empty() ? 1 : 2)});
  };
  SyntaxWalker walker;
  walker.visit_query = [&](ast::Query& query) {
    auto& targets = *arena.New<std::vector<ast::Target>>();
    for (const ast::Target& target : query.targets) {
      const ast::Expression& expression = *target.expression;
      if (expression.kind != ast::ExpressionKind::kStar || !expansions.contains(expression.location)) {
        targets.push_back(target);
        continue;
      }
      for (const BoundOutput& output : expansions[expression.location])
        targets.push_back({make_reference(expression, output)});
    }
    query.targets = targets;
  };
  walker.Walk(root);
}

std::unique_ptr<BoundStatement> BindText(const SchemaChange& change, std::string_view text) {
  memory::Arena arena;
  return BindQuery(*ParseQuery(text, arena), MakeStoredExpressionContext(change.GetContext()));
}

// Also returns the enums and relations that the query itself names.
std::string NormalizeQuery(const SchemaChange& change, const ast::Query& written,
                           std::set<Oid>& named_objects) {
  memory::Arena arena(change.GetContext().accountant, memory::Consumer::kParser);
  ast::Query& query = ParseLocatedQuery(DeparseQuery(written), arena);
  const std::unique_ptr<BoundStatement> statement = BindQuery(query, change.MakeBindContext());
  ExpressionNormalizer normalizer(change, arena);
  normalizer.AddCalls(*statement);
  VisitBoundQueries(*statement->query, [&](BoundQuery& bound) {
    VisitQueryExpressions(bound, [&](BoundExpression*& root) { normalizer.AddConstants(*root); });
  });
  const CatalogSnapshot& catalog = *statement->catalog;
  SyntaxWalker walker;
  walker.visit_expression = [&](ast::Expression& node) {
    if (node.kind == ast::ExpressionKind::kColumn && node.names.size() > 2) node.names = node.names.last(2);
    if (node.kind == ast::ExpressionKind::kStar && node.names.size() > 1) node.names = node.names.last(1);
    normalizer.Normalize(node);
  };
  walker.visit_relation = [&](ast::FromItem& item) {
    const Table& table = catalog.GetTable(item.table.schema, item.table.name, change.GetSearchPath());
    item.table = {.schema = catalog.FindSchema(table.schema_oid)->name, .name = table.name};
    named_objects.insert(table.oid);
  };
  walker.Walk(query);
  named_objects.insert(normalizer.GetNamedObjects().begin(), normalizer.GetNamedObjects().end());
  std::string text = DeparseQuery(query);
  BindText(change, text);

  ExpandStars(query, *statement, arena);
  try {
    std::string expanded_text = DeparseQuery(query);
    BindText(change, expanded_text);
    return expanded_text;
  } catch (const Error&) {
    return text;  // A column has no name of its own to be listed by. ViewDependency::column_count limits the
                  // *.
  }
}

bool NeedsPrimaryKey(const SchemaChange& change, const ast::Query& query, const Table& table) {
  if (table.GetPrimaryIndex() == nullptr) return false;
  auto keyless_table = std::make_shared<Table>(table);
  keyless_table->indexes.clear();
  keyless_table->constraints.clear();
  const CatalogChange key_removal{
      .kind = CatalogChange::Kind::kTable, .oid = table.oid, .object = keyless_table};
  BindContext context = change.MakeBindContext();
  context.catalog = context.catalog->Apply({&key_removal, 1});
  try {
    BindQuery(query, context);
    return false;
  } catch (const Error& error) {
    if (error.sqlstate != sqlstate::kGroupingError) throw;
    return true;
  }
}

ViewDefinition DefineView(const SchemaChange& change, const ast::Query& query,
                          const BoundStatement& statement) {
  std::set<Oid> named_objects;
  ViewDefinition view{NormalizeQuery(change, query, named_objects)};
  for (const BoundRelation& relation : statement.relations) {
    if (named_objects.erase(relation.table->oid) == 0) continue;  // Only another view reads it.
    ViewDependency dependency{relation.table->oid, static_cast<int>(relation.table->columns.size())};
    for (ColumnId id = 0; id < statement.columns.size(); ++id) {
      const BoundColumn& column = statement.columns[id];
      if (column.is_named && column.from != nullptr && column.from->table == relation.table) {
        dependency.used_columns.push_back(id - column.from->first_column);
      }
    }
    dependency.needs_primary_key = NeedsPrimaryKey(change, query, *relation.table);
    view.dependencies.push_back(std::move(dependency));
  }
  for (const Oid oid : named_objects) {
    if (statement.catalog->FindEnum(oid) != nullptr) {
      view.enum_oids.push_back(oid);
    } else {
      view.dependencies.push_back({oid});
    }
  }
  return view;
}

// Calls `edit` with each FROM item through which a view sees the column.
void EditViewItems(const SchemaChange& change, const Table& table, int column_index,
                   absl::FunctionRef<void(ast::FromItem&, memory::Arena&)> edit) {
  const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
  for (const Oid view_oid : FindDependentViews(*catalog, table.oid)) {
    change.EditTable(view_oid, [&](Table& view) {
      const ViewDependency* dependency = view.view->FindDependency(table.oid);
      if (dependency == nullptr || column_index >= dependency->column_count) return;
      memory::Arena arena;
      ast::Query& query = *ParseQuery(view.view->query, arena);
      SyntaxWalker walker;
      walker.visit_relation = [&](ast::FromItem& item) {
        if (catalog->FindRelationOid(item.table.schema, item.table.name, {}) == table.oid) edit(item, arena);
      };
      walker.Walk(query);
      view.view->query = DeparseQuery(query);
    });
  }
}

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

std::vector<Oid> FindDependentViews(const CatalogSnapshot& catalog, Oid table_oid, int column_index) {
  std::vector<Oid> oids;
  for (const auto& [oid, table] : catalog.GetTables()) {
    const ViewDependency* dependency =
        table->view.has_value() ? table->view->FindDependency(table_oid) : nullptr;
    if (dependency != nullptr && (column_index < 0 || Contains(dependency->used_columns, column_index)))
      oids.push_back(oid);
  }
  return oids;
}

void KeepColumnNameInViews(const SchemaChange& change, const Table& table, int column_index) {
  EditViewItems(change, table, column_index, [&](ast::FromItem& item, memory::Arena& arena) {
    ExtendColumnAliases(item, table, column_index, arena);
  });
}

void RemoveColumnFromViews(const SchemaChange& change, const Table& table, int column_index) {
  const size_t position = GetAliasPosition(*change.FindTable(table.oid), column_index);
  EditViewItems(change, table, column_index, [&](ast::FromItem& item, memory::Arena&) {
    ast::NameList& aliases = item.column_aliases;
    if (position >= aliases.size()) return;
    std::copy(aliases.begin() + position + 1, aliases.end(), aliases.begin() + position);
    aliases = aliases.first(aliases.size() - 1);
  });
}

void ApplyViewColumnNames(Table& view, std::span<const Column> output_columns) {
  memory::Arena arena;
  ast::Query& query = *ParseQuery(view.view->query, arena);
  // ORDER BY and its like may refer to an output by its name.
  const bool can_rename = query.targets.size() == view.columns.size() && query.order_by.empty() &&
                          query.group_by.empty() && query.distinct_on.empty();
  std::vector<std::string> names;
  bool is_renamed = false;
  for (size_t index = 0; index < view.columns.size(); ++index) {
    const std::string& name = view.columns[index].name;
    names.push_back(QuoteIdentifier(name));
    if (output_columns[index].name == name) continue;
    is_renamed = true;
    if (can_rename) query.targets[index].alias = name;
  }
  view.view->query = can_rename || !is_renamed ? DeparseQuery(query)
                                               : fmt::format("SELECT {0} FROM ({1}) renamed({0})",
                                                             fmt::join(names, ", "), view.view->query);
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
    if (output.expression->type.oid != oid::kName && HasAsciiCollation(statement, {&output.expression, 1}))
      table.columns.back().collation_oid = kCCollationOid;
  }
}

void CreateView(SchemaChange& change, const ast::CreateViewStatement& statement) {
  Table view{.schema_oid = change.OpenCreationSchema(statement.view, statement.persistence),
             .name = std::string(statement.view.name),
             .kind = TableKind::kView};
  std::unique_ptr<BoundStatement> query;
  change.RepeatUntilStable([&] {
    BindContext bind_context = change.MakeBindContext();
    query = BindAndLockQuery(change.GetContext(), *statement.query, bind_context);
    if (query->has_modification) {
      ThrowError(sqlstate::kFeatureNotSupported, "views must not contain data-modifying statements in WITH");
    }
    view.view = DefineView(change, *statement.query, *query);
  });
  for (const BoundRelation& relation : query->relations) {
    if (change.IsTemporary(relation.table->schema_oid))
      view.schema_oid = change.OpenCreationSchema(statement.view, ast::Persistence::kTemporary);
  }
  AppendOutputColumns(*query, statement.column_names, view);
  std::vector<Column> output_columns;
  for (const BoundOutput& output : query->query->outputs)
    output_columns.push_back({std::string(output.name)});
  ApplyViewColumnNames(view, output_columns);

  if (statement.or_replace && change.GetCatalog()->FindRelationOid(view.schema_oid, view.name) != 0) {
    const std::string schema_name = change.GetCatalog()->FindSchema(view.schema_oid)->name;
    const TablePointer old_view = change.OpenTable({.schema = schema_name, .name = view.name},
                                                   TableLockMode::kAccessExclusive, TableKind::kView);
    CheckReplacement(change, *old_view, view, *query);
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
