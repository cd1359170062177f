#include "sql/ddl/stored_expression.h"

#include "sql/catalog/object_names.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/syntax_walker.h"
#include "sql/parser/deparser.h"
#include "sql/parser/parser.h"
#include "sql/table/write_program.h"
#include "sql/types/array.h"
#include "sql/types/format.h"

namespace tusker::sql {
namespace {

using Kind = ast::ExpressionKind;

// Both return whether they changed the node.
using ExpressionEditor = absl::FunctionRef<bool(ast::Expression&, memory::Arena&)>;
using RelationEditor = absl::FunctionRef<bool(ast::FromItem&)>;

// Returns whether the text of one of the table's expressions or of its query has changed.
bool EditDefinitions(Table& table, ExpressionEditor edit_expression, RelationEditor edit_relation) {
  memory::Arena arena;
  size_t edit_count = 0;
  SyntaxWalker walker;
  walker.visit_expression = [&](ast::Expression& node) { edit_count += edit_expression(node, arena); };
  walker.visit_relation = [&](ast::FromItem& item) { edit_count += edit_relation(item); };
  const auto edit_text = [&](std::string& text) {
    if (text.empty()) return;
    ast::Expression* root = ParseExpression(text, arena);
    walker.Walk(root);
    text = DeparseExpression(*root);
  };
  for (Column& column : table.columns) {
    edit_text(column.default_expression);
    edit_text(column.generation_expression);
  }
  for (Constraint& constraint : table.constraints) edit_text(constraint.check_expression);
  for (Trigger& trigger : table.triggers) edit_text(trigger.condition);
  for (Index& index : table.indexes) {
    edit_text(index.predicate);
    for (IndexKey& key : index.keys) edit_text(key.expression);
  }
  if (table.view.has_value()) {
    ast::Query& query = *ParseQuery(table.view->query, arena);
    walker.Walk(query);
    table.view->query = DeparseQuery(query);
  }
  return edit_count > 0;
}

bool EditParameterDefaults(Routine& routine, ExpressionEditor edit_expression) {
  memory::Arena arena;
  bool is_edited = false;
  for (RoutineParameter& parameter : routine.parameters) {
    if (parameter.default_expression.empty()) continue;
    ast::Expression& root = *ParseExpression(parameter.default_expression, arena);
    VisitExpression(root, [&](ast::Expression& node) { is_edited |= edit_expression(node, arena); });
    parameter.default_expression = DeparseExpression(root);
  }
  return is_edited;
}

void EditAllDefinitions(const SchemaChange& change, ExpressionEditor edit_expression,
                        RelationEditor edit_relation) {
  const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
  const auto edit = [&](Table& table) { return EditDefinitions(table, edit_expression, edit_relation); };
  for (const auto& [oid, table] : catalog->GetTables()) {
    if (Table copy = *table; edit(copy)) change.EditTable(oid, edit);
  }
  for (const auto& [oid, listed] : catalog->GetRoutines()) {
    if (Routine copy = *listed; !EditParameterDefaults(copy, edit_expression)) continue;
    change.Lock(oid, TableLockMode::kExclusive);
    const std::shared_ptr<const CatalogSnapshot> current = change.GetCatalog();
    if (current->FindRoutine(oid) == nullptr) continue;
    Routine routine = *current->FindRoutine(oid);
    EditParameterDefaults(routine, edit_expression);
    change.GetContext().catalog.PutRoutine(std::move(routine));
  }
}

bool KeepRelation(ast::FromItem& /*item*/) { return false; }

// Returns whether the node had another name for the object.
bool SetObjectName(const CatalogSnapshot& catalog, Oid oid, ast::Expression& node, memory::Arena& arena) {
  if (const Routine* routine = catalog.FindRoutine(oid)) {
    const ast::NameList names = arena.NewArray<std::string_view>(2);
    names[0] = arena.Copy(catalog.FindSchema(routine->schema_oid)->name);
    names[1] = arena.Copy(routine->name);
    return !std::ranges::equal(std::exchange(node.names, names), names);
  }
  if (ast::Expression* literal = FindRelationLiteral(node)) {
    const std::optional<RelationName> relation = FindRelationName(catalog, oid);
    if (!relation.has_value()) return false;
    const std::string_view name =
        arena.Copy(FormatQualifiedName(catalog, relation->schema_oid, relation->name));
    return std::exchange(literal->text, name) != name;
  }
  const EnumType* type = catalog.FindEnum(oid);
  if (type == nullptr) return false;
  const ast::QualifiedName name{.schema = arena.Copy(catalog.FindSchema(type->schema_oid)->name),
                                .name = arena.Copy(type->name)};
  const ast::QualifiedName old_name = std::exchange(node.type->name, name);
  return old_name.schema != name.schema || old_name.name != name.name;
}

// Without a modifier, which would make the cast truncate.
ast::TypeName MakeTypeName(const SchemaChange& change, Oid type, memory::Arena& arena) {
  const Oid element_type =
      IsArrayType(type) && GetArrayType(GetElementType(type)) == type ? GetElementType(type) : type;
  const std::string name =
      element_type == oid::kBpchar ? "bpchar" : FormatTypeName(element_type, &change.GetContext().functions);
  return ParseTypeName(element_type == type ? name : name + "[]", arena);
}

void WrapInCast(ast::Expression& node, const ast::TypeName& type, memory::Arena& arena) {
  const ast::ExpressionList arguments = arena.NewArray<ast::Expression*>(1);
  arguments[0] = arena.New<ast::Expression>(node);
  node = {.kind = Kind::kCast, .arguments = arguments};
  node.type = arena.New<ast::TypeName>(type);
}

// The sequence of nextval('name') or nextval('name'::regclass), or 0 for any other stored expression.
Oid FindDefaultSequence(const SchemaChange& change, std::string_view text) {
  memory::Arena arena;
  const ast::Expression& expression = *ParseExpression(text, arena);
  if (!IsCallOf(expression, "nextval")) return 0;
  const ast::Expression& naming_node =
      expression.arguments[0]->kind == Kind::kCast ? *expression.arguments[0] : expression;
  const TablePointer sequence = change.FindTable(FindNamedObject(*change.GetCatalog(), {}, naming_node));
  return sequence != nullptr && sequence->kind == TableKind::kSequence ? sequence->oid : 0;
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

  memory::Arena& arena = statement->arena;
  ast::Expression& copy =
      *ParseLocatedQuery("SELECT " + DeparseExpression(expression), arena).targets[0].expression;
  ExpressionNormalizer normalizer(change, arena);
  statement->routine_calls.clear();  // Their locations are those of the original text.
  normalizer.AddConstants(*BindExpression(copy, request, context, *statement));
  normalizer.AddCalls(*statement);
  if (copy.kind == Kind::kString && request.target_type.oid == oid::kBool) {
    copy = {.kind = Kind::kBoolean,
            .integer = ParseText(oid::kBool, copy.text, context.functions, arena).GetInteger()};
  } else if (copy.kind == Kind::kString && request.target_type.oid != oid::kInvalid) {
    WrapInCast(copy, MakeTypeName(change, request.target_type.oid, arena), arena);
  }
  VisitExpression(copy, [&](ast::Expression& node) {
    if (request.variables != nullptr) return normalizer.Normalize(node);  // OLD and NEW keep their names.
    if (node.kind == Kind::kColumn) node.names = node.names.last(1);
    const bool names_column = node.kind == Kind::kColumn && request.table->FindColumn(node.names[0]) >= 0;
    if (!names_column && (node.kind == Kind::kColumn || node.kind == Kind::kStar)) {
      ThrowNotSupported("a whole row or a system column in a table's definition");
    }
    normalizer.Normalize(node);
  });
  stored.text = DeparseExpression(copy);
  RebindExpression(change, stored.text, request);
  return stored;
}

}  // namespace

void ExpressionNormalizer::AddConstants(const BoundExpression& bound) {
  ContainsExpression(bound, [&](const BoundExpression& node) {
    if (node.kind == ExpressionKind::kConstant && node.location >= 0 && !node.value.IsNull() &&
        (!IsInputImmutable(node.type.oid) || node.type.oid >= kFirstUserObjectOid)) {
      constants_[node.location] = &node;
    }

    return false;
  });
}

void ExpressionNormalizer::AddCalls(const BoundStatement& statement) {
  for (const BoundRoutineCall& call : statement.routine_calls) {
    if (call.location >= 0) called_routines_[call.location] = call.routine_oid;
  }
}

void ExpressionNormalizer::NormalizeLiteral(ast::Expression& node) {
  ast::Expression& literal = node.kind == Kind::kCast ? *node.arguments[0] : node;
  if (literal.kind != Kind::kString) return;
  auto constant = constants_.find(std::exchange(literal.location, -1));
  if (constant == constants_.end()) constant = constants_.find(node.location);
  if (constant == constants_.end()) return;
  const Oid type = constant->second->type.oid;
  if (&literal != &node && BindTypeName(*node.type, change_.MakeBindContext()).oid != type) return;
  std::string text;
  FormatText(type, constant->second->value, change_.GetContext().functions, text);
  literal.text = arena_.Copy(text);
  if (&literal == &node) WrapInCast(node, MakeTypeName(change_, type, arena_), arena_);
}

void ExpressionNormalizer::Normalize(ast::Expression& node) {
  NormalizeLiteral(node);
  const std::shared_ptr<const CatalogSnapshot> catalog = change_.GetCatalog();
  if (const auto call = called_routines_.find(node.location);
      node.kind == Kind::kCall && call != called_routines_.end()) {
    change_.Lock(call->second, TableLockMode::kAccessShare);
    if (catalog->FindRoutine(call->second) != nullptr) SetObjectName(*catalog, call->second, node, arena_);
    return;
  }
  const Oid oid = FindNamedObject(*catalog, change_.GetSearchPath(), node);
  if (oid == 0) return;
  change_.Lock(oid, TableLockMode::kAccessShare);
  SetObjectName(*catalog, oid, node, arena_);
  if (!Contains(named_objects_, oid)) named_objects_.push_back(oid);
}

ast::Query& ParseLocatedQuery(std::string_view text, memory::Arena& arena) {
  return *ParseStatements(arena.Copy(text), arena)[0]->As<ast::QueryStatement>().query;
}

StoredExpression StoreExpression(const SchemaChange& change, const ast::Expression& expression,
                                 const ExpressionRequest& request) {
  StoredExpression stored;
  change.RepeatUntilStable([&] { stored = NormalizeExpression(change, expression, request); });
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
  if (expression == nullptr || expression->kind == Kind::kNull) return;
  const ExpressionRequest request{
      .usage = ExpressionUsage::kDefault, .target_type = column.GetType(), .column_name = column.name};
  std::string text = StoreExpression(change, *expression, request).text;
  column.default_oid = change.AllocateOid();
  column.default_sequence_oid = FindDefaultSequence(change, text);
  if (column.default_sequence_oid == 0) column.default_expression = std::move(text);
}

void RenameColumnInExpressions(Table& table, std::string_view old_name, std::string_view new_name) {
  const auto rename = [&](ast::Expression& node, memory::Arena&) {
    const bool is_match = node.kind == Kind::kColumn && node.names.back() == old_name;
    if (is_match) node.names.back() = new_name;
    return is_match;
  };
  EditDefinitions(table, rename, KeepRelation);
}

void UpdateObjectNames(const SchemaChange& change, const CatalogSnapshot& before) {
  const std::shared_ptr<const CatalogSnapshot> after = change.GetCatalog();
  const auto update_expression = [&](ast::Expression& node, memory::Arena& arena) {
    const Oid oid = FindNamedObject(before, {}, node);
    return oid != 0 && SetObjectName(*after, oid, node, arena);
  };
  const auto update_relation = [&](ast::FromItem& item) {
    const Table* table = after->FindTable(before.FindRelationOid(item.table.schema, item.table.name, {}));
    if (table == nullptr) return false;
    const ast::QualifiedName old_name = std::exchange(
        item.table, {.schema = after->FindSchema(table->schema_oid)->name, .name = table->name});
    if (item.alias.empty() && old_name.name != table->name) item.alias = old_name.name;
    return old_name.schema != item.table.schema || old_name.name != table->name;
  };
  EditAllDefinitions(change, update_expression, update_relation);
}

void UpdateEnumLabel(const SchemaChange& change, Oid enum_oid, std::string_view old_label,
                     std::string_view new_label) {
  const std::shared_ptr<const CatalogSnapshot> catalog = change.GetCatalog();
  const auto update_literal = [&](ast::Expression& node, memory::Arena& arena) {
    if (FindNamedObject(*catalog, {}, node) != enum_oid || node.arguments[0]->kind != Kind::kString)
      return false;
    std::string_view& text = node.arguments[0]->text;
    if (!node.type->is_array) return text == old_label && std::exchange(text, new_label) != new_label;
    TypeContext context;
    const ArrayView array(ParseText(oid::kTextArray, text, context, arena));
    const std::span<Value> labels = array.GetElements(arena);
    for (Value& label : labels) {
      if (!label.IsNull() && label.GetBytes() == old_label) label = Value::FromBytes(new_label);
    }
    std::string new_text;
    FormatText(oid::kTextArray, MakeArray(oid::kText, labels, array.GetDimensions(), arena), context,
               new_text);
    return std::exchange(text, arena.Copy(new_text)) != new_text;
  };
  EditAllDefinitions(change, update_literal, KeepRelation);
}

}  // namespace tusker::sql
