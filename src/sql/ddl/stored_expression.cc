#include "sql/ddl/stored_expression.h"

#include <algorithm>
#include <map>
#include <set>

#include "sql/ddl/views.h"
#include "sql/parser/deparser.h"
#include "sql/parser/parser.h"
#include "sql/table/write_program.h"

namespace tusker::sql {
namespace {

using Kind = ast::ExpressionKind;

// The sequence of nextval('name'::regclass), or 0 for any other stored expression.
Oid FindDefaultSequence(const SchemaChange& change, std::string_view text) {
  memory::Arena arena;
  const ast::Expression& expression = *ParseExpression(text, arena);
  if (!IsCallOf(expression, "nextval") || !expression.text.empty()) return 0;
  const TablePointer sequence =
      change.FindTable(FindNamedObject(*change.GetCatalog(), {}, *expression.arguments[0]));
  return sequence != nullptr && sequence->kind == TableKind::kSequence ? sequence->oid : 0;
}

void LockDependencies(const SchemaChange& change, std::span<const ViewDependency> dependencies) {
  for (const Oid oid : ListLockOids(*change.GetCatalog(), dependencies))
    change.Lock(oid, TableLockMode::kAccessShare);
}

StoredExpression NormalizeExpression(const SchemaChange& change, const ast::Expression& expression,
                                     const ExpressionRequest& request) {
  const BindContext context = change.MakeBindContext();
  const std::unique_ptr<BoundStatement> statement = MakeExpressionStatement(request.table, context);
  const BoundExpression& bound = *BindExpression(expression, request, context, *statement);
  StoredExpression stored{.type = bound.type};
  VisitColumns(bound, [&](ColumnId id) {
    if (!Contains(stored.columns, static_cast<int>(id))) stored.columns.push_back(id);
  });
  const std::string text = DeparseExpression(expression);
  VisitExpression(*ParseExpression(text, statement->arena), [&](const ast::Expression& node) {
    if (request.variables != nullptr || (node.kind != Kind::kColumn && node.kind != Kind::kStar)) return;
    if (node.kind == Kind::kStar || request.table->FindColumn(node.names.back()) < 0)
      ThrowNotSupported("a whole row or a system column in a table's definition");
  });
  CanonicalText canonical = RewriteExpression(text, request, context, *context.catalog, {.is_new = true});
  LockDependencies(change, canonical.dependencies);
  stored.text = std::move(canonical.text);
  return stored;
}

// Returns a copy of `owner` with the texts that `rewrite` returns, or nothing if those are the same.
template <typename Owner>
std::optional<Owner> RewriteOwner(
    const CatalogSnapshot& catalog, const Owner& owner,
    absl::FunctionRef<std::optional<CanonicalText>(const StoredDefinition&)> rewrite) {
  std::optional<Owner> copy;
  const std::vector<StoredDefinition> definitions = ListDefinitions(owner);
  for (size_t index = 0; index < definitions.size(); ++index) {
    std::optional<CanonicalText> result = rewrite(definitions[index]);
    if (!result.has_value() || result->text == *definitions[index].text) continue;
    if (!copy.has_value()) copy.emplace(owner);
    if constexpr (std::is_same_v<Owner, Table>) {
      if (definitions[index].kind == StoredDefinition::Kind::kView) {
        copy->view = MakeViewDefinition(catalog, std::move(*result));
        continue;
      }
    }
    const_cast<std::string&>(*ListDefinitions(*copy)[index].text) = std::move(result->text);
  }
  return copy;
}

// Excludes other editors of a table's or routine's descriptor.
void LockOwner(const SchemaChange& change, Oid oid, bool is_routine) {
  change.Lock(oid, is_routine ? TableLockMode::kExclusive : TableLockMode::kAccessShare);
  if (change.FindTable(oid) != nullptr) change.EditTable(oid, [](Table&) {});
}

// `name` is the object's name in the catalog.
void UpdateDefinitions(const SchemaChange& change, const CatalogChange& pending, const std::string& name) {
  std::set<Oid> locked_oids;
  while (true) {
    const BindContext context = change.MakeBindContext();
    const std::shared_ptr<const CatalogSnapshot> target = context.catalog->Apply({&pending, 1});
    std::map<Oid, std::set<const std::string*>> candidates;  // By owner.
    for (const StoredDefinition& definition : FindCandidateDefinitions(*context.catalog, pending.oid, name))
      candidates[definition.GetOwnerOid()].insert(definition.text);
    std::vector<StoredDefinition> unbound_definitions;
    const auto rewrite = [&](const StoredDefinition& definition) -> std::optional<CanonicalText> {
      if (!candidates[definition.GetOwnerOid()].contains(definition.text)) return std::nullopt;
      std::optional<CanonicalText> result = TryRewrite(definition, context, *target);
      if (!result.has_value()) unbound_definitions.push_back(definition);
      return result;
    };
    std::vector<Table> tables;
    std::vector<Routine> routines;
    const size_t locked_count = locked_oids.size();
    for (const auto& [oid, texts] : candidates) {
      if (const Table* table = context.catalog->FindTable(oid)) {
        if (std::optional<Table> edited = RewriteOwner(*context.catalog, *table, rewrite))
          tables.push_back(std::move(*edited));
      } else if (std::optional<Routine> edited =
                     RewriteOwner(*context.catalog, *context.catalog->FindRoutine(oid), rewrite)) {
        routines.push_back(std::move(*edited));
      }
    }
    // Literals are read with the newest catalog, so a concurrent change may have made a text look invalid.
    if (change.GetCatalog()->GetVersion() != context.catalog->GetVersion()) continue;
    for (const Table& table : tables) {
      if (locked_oids.insert(table.oid).second) LockOwner(change, table.oid, /*is_routine=*/false);
    }
    for (const Routine& routine : routines) {
      if (locked_oids.insert(routine.oid).second) LockOwner(change, routine.oid, /*is_routine=*/true);
    }
    if (locked_oids.size() > locked_count) continue;  // Others may have changed them before they were locked.
    ReportUnboundDefinitions(change, unbound_definitions);
    for (Table& table : tables) change.GetContext().catalog.PutTable(std::move(table));
    for (Routine& routine : routines) change.GetContext().catalog.PutRoutine(std::move(routine));
    return;
  }
}

template <typename Object>
CatalogChange MakeChange(CatalogChange::Kind kind, const Object& object) {
  return {.kind = kind, .oid = object.oid, .object = std::make_shared<Object>(object)};
}

}  // namespace

StoredExpression StoreExpression(const SchemaChange& change, const ast::Expression& expression,
                                 const ExpressionRequest& request) {
  StoredExpression stored;
  change.RepeatUntilStable([&] { stored = NormalizeExpression(change, expression, request); });
  RebindExpression(change, stored.text, request);
  return stored;
}

CanonicalText StoreQueries(const SchemaChange& change, std::string_view text, const Routine* routine) {
  CanonicalText stored;
  try {
    change.RepeatUntilStable([&] {
      const BindContext context = change.MakeBindContext();
      stored = RewriteQueries(text, routine, context, *context.catalog, {.is_new = true});
      LockDependencies(change, stored.dependencies);
    });
    const BindContext context = MakeStoredExpressionContext(change.GetContext());
    RewriteQueries(stored.text, routine, context, *context.catalog,
                   {});  // Text that cannot be bound is never stored.
  } catch (Error& error) {
    error.query_offset = -1;  // It is not one into the client's statement.
    throw;
  }
  return stored;
}

Type RebindExpression(const SchemaChange& change, std::string_view text, const ExpressionRequest& request) {
  const BindContext context = MakeStoredExpressionContext(change.GetContext());
  return BindExpression(text, request, context, *MakeExpressionStatement(request.table, context))->type;
}

void SetColumnDefault(const SchemaChange& change, Column& column, const ast::Expression* expression) {
  column.default_expression.clear();
  column.default_sequence_oid = 0;
  column.default_oid = 0;
  if (expression == nullptr || (expression->kind == Kind::kNull && column.domain_oid == 0)) return;
  const ExpressionRequest request{
      .usage = ExpressionUsage::kDefault, .target_type = column.GetType(), .column_name = column.name};
  std::string text = StoreExpression(change, *expression, request).text;
  column.default_oid = change.AllocateOid();
  column.default_sequence_oid = FindDefaultSequence(change, text);
  if (column.default_sequence_oid == 0) column.default_expression = std::move(text);
}

void UpdateDefinitions(const SchemaChange& change, const Table& pending) {
  UpdateDefinitions(change, MakeChange(CatalogChange::Kind::kTable, pending),
                    std::string(change.FindTable(pending.oid)->name));
}

void UpdateDefinitions(const SchemaChange& change, const Routine& pending) {
  const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
  const Routine* stored = catalog->FindRoutine(pending.oid);
  const CatalogChange replacement = MakeChange(CatalogChange::Kind::kRoutine, pending);
  // Calls of the new name that have no OID yet must not be captured.
  if (stored != nullptr && (stored->name != pending.name || stored->schema_oid != pending.schema_oid)) {
    UpdateDefinitions(change, MakeChange(CatalogChange::Kind::kRoutine, *stored), pending.name);
    return UpdateDefinitions(change, replacement, stored->name);
  }
  UpdateDefinitions(change, replacement, pending.name);
}

void UpdateDefinitions(const SchemaChange& change, const UserType& pending) {
  UpdateDefinitions(change, MakeChange(CatalogChange::Kind::kUserType, pending),
                    std::string(change.GetCatalog()->FindUserType(pending.oid)->name));
}

void UpdateDefinitions(const SchemaChange& change, const Schema& pending) {
  UpdateDefinitions(change, MakeChange(CatalogChange::Kind::kSchema, pending),
                    std::string(change.GetCatalog()->FindSchema(pending.oid)->name));
}

void ReportUnboundDefinitions(const SchemaChange& change, std::span<const StoredDefinition> definitions) {
  for (const StoredDefinition& definition : definitions) {
    Error error = MakeUnboundDefinitionError(definition);
    if (definition.kind == StoredDefinition::Kind::kPolicy) throw Error(std::move(error));
    error.sqlstate = sqlstate::kWarning;
    change.GetSession().SendNotice(std::move(error));
  }
}

void EditTableAndDefinitions(const SchemaChange& change, Oid table_oid,
                             absl::FunctionRef<void(Table&)> edit) {
  Table pending = *change.FindTable(table_oid);
  edit(pending);
  UpdateDefinitions(change, pending);
  change.EditTable(table_oid, edit);
}

void FixOperandTypes(const SchemaChange& change, Oid table_oid, int column_index, Oid new_type) {
  const BindContext context = change.MakeBindContext();
  const Table& table = *context.catalog->FindTable(table_oid);
  const RewriteOptions options{
      .prepares_type_change = true,
      .splits_in_lists = new_type == oid::kBpchar && table.columns[column_index].type_oid != oid::kBpchar};
  std::optional<Table> edited =
      RewriteOwner(*context.catalog, table, [&](const StoredDefinition& definition) {
        const bool is_affected = (definition.kind == StoredDefinition::Kind::kConstraint ||
                                  definition.kind == StoredDefinition::Kind::kIndex) &&
                                 Contains(FindReferences(*context.catalog, *definition.text).column_names,
                                          table.columns[column_index].name);
        return is_affected ? TryRewrite(definition, context, *context.catalog, options) : std::nullopt;
      });
  if (edited.has_value()) change.PutTable(std::move(*edited));
}

}  // namespace tusker::sql
