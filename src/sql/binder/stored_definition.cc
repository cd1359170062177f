#include "sql/binder/stored_definition.h"

#include <algorithm>

#include "sql/binder/bind_error.h"
#include "sql/binder/collation.h"
#include "sql/binder/routine_uses.h"
#include "sql/catalog/identifiers.h"
#include "sql/catalog/type_lookup.h"
#include "sql/parser/deparser.h"
#include "sql/parser/parser.h"

namespace tusker::sql {
namespace {

using DefinitionKind = StoredDefinition::Kind;

// Each parameter as $n, name and routine.name.
class ParameterVariables {
 public:
  // A `call` gives the types of polymorphic parameters, and the collation of names.
  ParameterVariables(const Routine& routine, const CatalogSnapshot& catalog, memory::Arena& arena,
                     const BoundExpression* call = nullptr) {
    int number = 0;
    for (const RoutineParameter& parameter : routine.parameters) {
      if (!IsInputMode(parameter.mode)) continue;
      StatementVariable variable{.name = arena.Copy(fmt::format("${}", ++number)),
                                 .type = parameter.type.oid};
      if (call != nullptr) {
        variable.type = call->arguments[number - 1]->type.oid;
        variable.has_default_collation = routine.body_form == RoutineBodyForm::kString &&
                                         call->function->routine->has_default_collation &&
                                         IsNameType(variable.type.oid);
      }
      if (const Table* table = catalog.FindTable(parameter.type.table_oid))
        variable.fields = CopyRowShape(GetRowFields(*table), arena);
      list_.push_back(variable);
      variable.alias_of_index = static_cast<int>(list_.size() - 1);
      variable.name = parameter.name;
      list_.push_back(variable);
      variable.label = routine.name;
      list_.push_back(variable);
    }
    variables_ = {list_, VariableConflict::kUseColumn};
  }
  ParameterVariables(const ParameterVariables&) = delete;

  const StatementVariables* GetVariables() const { return &variables_; }

 private:
  std::vector<StatementVariable> list_;
  StatementVariables variables_;
};

void AddDefinition(std::vector<StoredDefinition>& definitions, const StoredDefinition& definition) {
  if (!definition.text->empty()) definitions.push_back(definition);
}

std::vector<ViewDependency> GetRecordedDependencies(const StoredDefinition& definition) {
  if (definition.kind == DefinitionKind::kBody) return definition.routine->body_dependencies;
  if (definition.kind != DefinitionKind::kView) return {};
  std::vector<ViewDependency> dependencies = definition.table->view->dependencies;
  for (const Oid oid : definition.table->view->enum_oids) dependencies.push_back({oid});
  return dependencies;
}

// Appends those that binding shows. Returns false if the text cannot be bound.
bool AppendBoundDependencies(const StoredDefinition& definition, const BindContext& context,
                             std::vector<ViewDependency>& dependencies) {
  if (definition.kind == DefinitionKind::kBody) return true;
  const std::optional<CanonicalText> bound = TryRewrite(definition, context, *context.catalog);
  if (bound) dependencies.insert(dependencies.end(), bound->dependencies.begin(), bound->dependencies.end());
  return bound.has_value();
}

bool IsLoneExpression(const ast::Query& query) {
  return query.kind == ast::QueryKind::kSelect && query.targets.size() == 1 && query.from.empty() &&
         query.ctes.empty() && query.where == nullptr && query.group_by.empty() &&
         !query.has_empty_grouping_set && query.having == nullptr && !query.is_distinct &&
         query.distinct_on.empty() && query.order_by.empty() && query.limit == nullptr &&
         query.offset == nullptr;
}

}  // namespace

std::vector<StoredDefinition> ListDefinitions(const Table& table) {
  std::vector<StoredDefinition> definitions;
  const auto add = [&](DefinitionKind kind, const std::string& text, size_t index) {
    AddDefinition(definitions, {kind, &text, &table, nullptr, index});
  };
  if (table.view.has_value()) add(DefinitionKind::kView, table.view->query, 0);
  for (size_t index = 0; index < table.columns.size(); ++index) {
    add(DefinitionKind::kDefault, table.columns[index].default_expression, index);
    add(DefinitionKind::kGeneratedColumn, table.columns[index].generation_expression, index);
  }
  for (size_t index = 0; index < table.constraints.size(); ++index)
    add(DefinitionKind::kConstraint, table.constraints[index].check_expression, index);
  for (size_t index = 0; index < table.indexes.size(); ++index) {
    add(DefinitionKind::kIndex, table.indexes[index].predicate, index);
    for (const IndexKey& key : table.indexes[index].keys) add(DefinitionKind::kIndex, key.expression, index);
  }
  for (size_t index = 0; index < table.triggers.size(); ++index)
    add(DefinitionKind::kTrigger, table.triggers[index].condition, index);
  for (size_t index = 0; index < table.policies.size(); ++index) {
    add(DefinitionKind::kPolicy, table.policies[index].using_query, index);
    add(DefinitionKind::kPolicy, table.policies[index].check_query, index);
  }
  return definitions;
}

std::vector<StoredDefinition> ListDefinitions(const Routine& routine) {
  std::vector<StoredDefinition> definitions;
  for (size_t index = 0; index < routine.parameters.size(); ++index)
    AddDefinition(definitions, {DefinitionKind::kParameterDefault,
                                &routine.parameters[index].default_expression, nullptr, &routine, index});
  if (routine.body_form != RoutineBodyForm::kString)
    AddDefinition(definitions, {DefinitionKind::kBody, &routine.body, nullptr, &routine});
  return definitions;
}

std::vector<StoredDefinition> ListDefinitions(const CatalogSnapshot& catalog) {
  std::vector<StoredDefinition> definitions;
  for (const auto& [oid, table] : catalog.GetTables())
    std::ranges::copy(ListDefinitions(*table), std::back_inserter(definitions));
  for (const auto& [oid, routine] : catalog.GetRoutines())
    std::ranges::copy(ListDefinitions(*routine), std::back_inserter(definitions));
  return definitions;
}

CanonicalText RewriteExpression(std::string_view text, const ExpressionRequest& request, BindContext context,
                                const CatalogSnapshot& target, const RewriteOptions& options) {
  memory::Arena arena = MakeSyntaxArena(context);
  NameBindings bindings;
  context.bindings = &bindings;
  const BoundDefinition definition{nullptr, ParseExpression(text, arena, context.accountant), bindings,
                                   context, arena};
  const std::unique_ptr<BoundStatement> statement = MakeExpressionStatement(request.table, context);
  BindExpression(*definition.expression, request, context, *statement);
  if (SplitAmbiguousComparisons(definition, options))
    return RewriteExpression(DeparseExpression(*definition.expression), request, context, target, options);
  CanonicalText result{.dependencies = ListDependencies(definition)};
  RewriteDefinition(definition, target, options);
  result.text = DeparseExpression(*definition.expression);
  return result;
}

CanonicalText RewriteQueries(std::string_view text, const Routine* routine, BindContext context,
                             const CatalogSnapshot& target, const RewriteOptions& options) {
  memory::Arena arena = MakeSyntaxArena(context);
  std::optional<ParameterVariables> parameters;
  if (routine != nullptr) parameters.emplace(*routine, *context.catalog, arena);
  CanonicalText result;
  for (const ast::Statement* syntax : ParseStatements(text, arena, context.accountant)) {
    if (syntax->kind == ast::StatementKind::kUnsupported)
      ThrowNotSupported(syntax->As<ast::UnsupportedStatement>().feature);
    if (syntax->kind != ast::StatementKind::kQuery)
      ThrowNotSupported(fmt::format("{} in an SQL-standard routine body", syntax->command_tag));
    NameBindings bindings;
    context.bindings = &bindings;
    const BoundDefinition definition{syntax->As<ast::QueryStatement>().query, nullptr, bindings, context,
                                     arena};
    const std::unique_ptr<BoundStatement> statement = BindQuery(
        *definition.query, context, {.variables = parameters ? parameters->GetVariables() : nullptr});
    CanonicalText part;
    if (SplitAmbiguousComparisons(definition, options)) {
      part = RewriteQueries(DeparseQuery(*definition.query), routine, context, target, options);
    } else {
      part.dependencies = ListDependencies(definition);
      RewriteDefinition(definition, target, options);
      part.text = DeparseQuery(*definition.query);
    }
    std::ranges::move(part.dependencies, std::back_inserter(result.dependencies));
    result.text += (result.text.empty() ? "" : ";\n ") + part.text;
  }
  return result;
}

std::optional<CanonicalText> TryRewrite(const StoredDefinition& definition, BindContext context,
                                        const CatalogSnapshot& target, const RewriteOptions& options) {
  context.search_path = {};
  const std::string& text = *definition.text;
  try {
    if (definition.kind == DefinitionKind::kTrigger)
      return RewriteExpression(text, TriggerRowVariables(*definition.table).MakeRequest(), context, target,
                               options);
    if (definition.kind == DefinitionKind::kBody || definition.kind == DefinitionKind::kPolicy)
      return RewriteQueries(text, definition.routine, context, target, options);
    if (definition.kind != DefinitionKind::kView) {
      ExpressionRequest request{ExpressionUsage::kTransform, definition.table};
      // A row constructor gets its type from the column or the parameter.
      if (definition.kind == DefinitionKind::kDefault ||
          definition.kind == DefinitionKind::kGeneratedColumn) {
        request.target_type = definition.table->columns[definition.index].type_oid;
      } else if (definition.kind == DefinitionKind::kParameterDefault) {
        request.target_type =
            ResolveType(*context.catalog,
                        definition.routine->parameters[definition.index].type.GetDeclaredOid())
                .oid;
      }
      if (!IsCompositeType(request.target_type.oid)) request.target_type = {};
      return RewriteExpression(text, request, context, target, options);
    }
    context.defined_view = definition.table;
    return RewriteQueries(text, nullptr, context, target, options);
  } catch (const Error& error) {
    if (!IsDefinitionError(error)) throw;
    return std::nullopt;
  }
}

std::unique_ptr<BoundStatement> BindDefinition(const StoredDefinition& definition,
                                               const BoundDefinition& syntax) {
  BindContext context = syntax.context;
  if (definition.kind == DefinitionKind::kView) context.defined_view = definition.table;
  if (syntax.query != nullptr) {
    std::optional<ParameterVariables> parameters;
    if (definition.routine != nullptr)
      parameters.emplace(*definition.routine, *context.catalog, syntax.arena);
    return BindQuery(*syntax.query, context,
                     {.variables = parameters ? parameters->GetVariables() : nullptr});
  }
  std::optional<TriggerRowVariables> rows;
  if (definition.kind == DefinitionKind::kTrigger) rows.emplace(*definition.table);
  const ExpressionRequest request =
      rows ? rows->MakeRequest() : ExpressionRequest{ExpressionUsage::kTransform, definition.table};
  std::unique_ptr<BoundStatement> statement = MakeExpressionStatement(request.table, context);
  BindExpression(*syntax.expression, request, context, *statement);
  return statement;
}

std::unique_ptr<BoundStatement> BindInlinableBody(const BoundExpression& call, BindContext context) {
  if (call.function == nullptr || call.function->routine == nullptr) return nullptr;
  const Routine& routine = *context.catalog->FindRoutine(call.function->routine->oid);
  if (routine.language != RoutineLanguage::kSql || routine.is_security_definer || routine.returns_set ||
      !routine.settings.empty() || IsRowType(call.type.oid))
    return nullptr;
  context.bindings = nullptr;
  memory::Arena arena = MakeSyntaxArena(context);
  try {
    const auto statements = ParseStatements(routine.body, arena, context.accountant);
    if (statements.size() != 1 || statements[0]->kind != ast::StatementKind::kQuery) return nullptr;
    const ast::Query& query = *statements[0]->As<ast::QueryStatement>().query;
    if (!IsLoneExpression(query)) return nullptr;
    const ParameterVariables parameters(routine, *context.catalog, arena, &call);
    std::unique_ptr<BoundStatement> body =
        BindQuery(query, context, {.variables = parameters.GetVariables()});
    if (body->query->outputs.size() != 1) return nullptr;
    BoundExpression*& result = body->query->outputs[0].expression;
    // Without FROM, a column is the result of an aggregate, a window function or a set function.
    if (ContainsExpression(*result, [](const BoundExpression& node) {
          return node.subquery != nullptr || node.kind == ExpressionKind::kColumn;
        }))
      return nullptr;
    if (result->type.oid != call.type.oid)
      result = MakeExpression(body->arena, ExpressionKind::kCast, call.type, {&result, 1});
    return body;
  } catch (const Error& error) {
    if (!IsDefinitionError(error)) throw;
    return nullptr;
  }
}

std::vector<Oid> ListLockOids(const CatalogSnapshot& catalog, std::span<const ViewDependency> dependencies) {
  std::vector<Oid> oids;
  for (const ViewDependency& dependency : dependencies) {
    const Table* indexed_table = catalog.FindIndex(dependency.table_oid).table;
    const Oid oid = indexed_table != nullptr ? indexed_table->oid : dependency.table_oid;
    if (oid >= kFirstUserObjectOid && std::ranges::count(oids, oid) == 0) oids.push_back(oid);
  }
  return oids;
}

std::vector<ViewDependency> FindDependencies(const StoredDefinition& definition, const BindContext& context) {
  std::vector<ViewDependency> dependencies = GetRecordedDependencies(definition);
  AppendBoundDependencies(definition, context, dependencies);
  return dependencies;
}

std::vector<StoredDefinition> FindCandidateDefinitions(const CatalogSnapshot& catalog, Oid object_oid,
                                                       std::string_view name) {
  std::vector<std::string_view> names = {name};
  if (const Table* table = catalog.FindTable(object_oid)) {
    for (const Index& index : table->indexes) names.push_back(index.name);
    // An expression can select a field without naming its type.
    for (const Column& column :
         table->kind == TableKind::kCompositeType ? std::span(table->columns) : std::span<const Column>())
      names.push_back(column.name);
    for (const auto& [oid, routine] : catalog.GetRoutines()) {
      if (routine->UsesType(object_oid)) names.push_back(routine->name);
    }
  }
  std::vector<StoredDefinition> definitions = ListDefinitions(catalog);
  std::erase_if(definitions, [&](const StoredDefinition& definition) {
    // The default of a column can be a row constructor that does not name its type.
    if ((definition.kind == DefinitionKind::kDefault ||
         definition.kind == DefinitionKind::kGeneratedColumn) &&
        ContainsType(catalog, definition.table->columns[definition.index].GetType(), object_oid))
      return false;
    return definition.GetOwnerOid() != object_oid &&
           std::ranges::count(GetRecordedDependencies(definition), object_oid, &ViewDependency::table_oid) ==
               0 &&
           std::ranges::none_of(names,
                                [&](std::string_view each) { return ContainsName(*definition.text, each); });
  });
  return definitions;
}

std::vector<StoredDefinition> FindDependentDefinitions(
    const BindContext& context, Oid object_oid, std::string_view name,
    absl::FunctionRef<bool(const ViewDependency&)> is_affected,
    std::vector<StoredDefinition>& unbound_definitions) {
  std::vector<StoredDefinition> definitions;
  unbound_definitions.clear();
  for (const StoredDefinition& definition : FindCandidateDefinitions(*context.catalog, object_oid, name)) {
    std::vector<ViewDependency> dependencies = GetRecordedDependencies(definition);
    const bool is_bound = AppendBoundDependencies(definition, context, dependencies);
    if (std::ranges::any_of(dependencies, [&](const ViewDependency& dependency) {
          return dependency.table_oid == object_oid && is_affected(dependency);
        })) {
      definitions.push_back(definition);
    } else if (!is_bound) {
      unbound_definitions.push_back(definition);
    }
  }
  return definitions;
}

std::string DescribeDefinition(const StoredDefinition& definition) {
  if (definition.routine != nullptr) return fmt::format("routine \"{}\"", definition.routine->name);
  const Table& table = *definition.table;
  const auto describe_member = [&](std::string_view kind, const auto& members) {
    return fmt::format("{} \"{}\" of table \"{}\"", kind, members[definition.index].name, table.name);
  };
  switch (definition.kind) {
    case DefinitionKind::kView:
      return fmt::format("view \"{}\"", table.name);
    case DefinitionKind::kConstraint:
      return describe_member("constraint", table.constraints);
    case DefinitionKind::kIndex:
      return describe_member("index", table.indexes);
    case DefinitionKind::kTrigger:
      return describe_member("trigger", table.triggers);
    case DefinitionKind::kPolicy:
      return describe_member("policy", table.policies);
    default:
      return describe_member("column", table.columns);
  }
}

Error MakeUnboundDefinitionError(const StoredDefinition& definition) {
  return Error(sqlstate::kInvalidObjectDefinition,
               fmt::format("the stored definition of {} is no longer valid", DescribeDefinition(definition)))
      .WithDetail(
          "An earlier release did not update it for a schema change, so what it refers to is unknown.")
      .WithHint("Drop it, and create it again from its original statement.");
}

}  // namespace tusker::sql
