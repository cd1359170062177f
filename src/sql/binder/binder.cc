#include "sql/binder/binder.h"

#include "io/fiber.h"
#include "sql/binder/collation.h"
#include "sql/binder/statement_binder.h"
#include "sql/catalog/type_lookup.h"

namespace tusker::sql {
namespace {

std::unique_ptr<BoundStatement> NewStatement(const BindContext& context) {
  auto statement = context.accountant == nullptr
                       ? std::make_unique<BoundStatement>()
                       : std::make_unique<BoundStatement>(*context.accountant, memory::Consumer::kPlans);
  statement->catalog = context.catalog;
  return statement;
}

// B'01' is parsed, and stored, as 'b01'::"bit".
bool IsBitStringLiteral(const ast::Expression& expression) {
  if (expression.kind != ast::ExpressionKind::kCast) return false;
  const ast::TypeName& type = *expression.type;
  const ast::Expression& digits = *expression.arguments[0];
  return type.name.name == "bit" && type.name.schema.empty() && type.modifiers.empty() && !type.is_array &&
         digits.kind == ast::ExpressionKind::kString &&
         (digits.text.starts_with('b') || digits.text.starts_with('x'));
}

// A weak name, such as a cast's type, gives way to that of an enclosing cast or CASE.
struct InferredName {
  std::string_view name = "?column?";
  bool is_strong = false;
};

InferredName InferName(const ast::Expression& expression);

std::string_view InferSubqueryName(const ast::Query* query) {
  while (query->kind == ast::QueryKind::kSetOperation) query = query->left;
  if (query->kind == ast::QueryKind::kValues) return "column1";
  if (query->targets.empty()) return "?column?";
  const ast::Target& target = query->targets[0];
  return target.alias.empty() ? InferName(*target.expression).name : target.alias;
}

InferredName InferName(const ast::Expression& expression) {
  using Kind = ast::ExpressionKind;
  io::CheckStackDepth();
  switch (expression.kind) {
    case Kind::kColumn:
    case Kind::kCall:
      return {expression.names.back(), true};
    case Kind::kStar:
      return expression.names.empty() ? InferredName() : InferredName{expression.names.back(), true};
    case Kind::kValueFunction:
      return {expression.text, true};
    case Kind::kField:
      return expression.text.empty() ? InferName(*expression.arguments[0])
                                     : InferredName{expression.text, true};
    case Kind::kCollate:
    case Kind::kSubscript:
    case Kind::kSlice:
      return InferName(*expression.arguments[0]);
    case Kind::kCast:
    case Kind::kCase:
    case Kind::kSimpleCase: {
      if (IsBitStringLiteral(expression)) return {};
      const InferredName inner = InferName(*expression.arguments.back());
      if (inner.is_strong) return inner;
      return {expression.kind == Kind::kCast ? expression.type->name.name : "case"};
    }
    case Kind::kNullIf:
      return {"nullif", true};
    case Kind::kCoalesce:
      return {"coalesce", true};
    case Kind::kGreatest:
      return {"greatest", true};
    case Kind::kLeast:
      return {"least", true};
    case Kind::kArray:
    case Kind::kArraySubquery:
      return {"array", true};
    case Kind::kRow:
      return {"row", true};
    case Kind::kExists:
      return {"exists", true};
    case Kind::kScalarSubquery:
      return {InferSubqueryName(expression.query), true};
    default:
      return {};
  }
}

Oid FindTypeOid(const ast::QualifiedName& name, const BindContext& context) {
  if (name.schema.empty() || name.schema == "pg_catalog") {
    if (const TypeInfo* builtin = FindBuiltinType(name.name)) return builtin->oid;
  } else if (context.catalog->FindSchema(name.schema, context.search_path) == nullptr) {
    ThrowAt(name.location, sqlstate::kInvalidSchemaName, "schema \"{}\" does not exist", name.schema);
  }
  if (const Oid type = FindUserTypeOid(*context.catalog, name.schema, name.name, context.search_path);
      type != 0)
    return type;
  if (IsUnsupportedTypeName(name.name)) ThrowNotSupported(fmt::format("type {}", name.name));
  if (context.catalog->FindTable(name.schema, name.name, context.search_path) != nullptr) {
    ThrowNotSupported("the row type of a system table or a sequence");
  }
  ThrowAt(name.location, sqlstate::kUndefinedObject, "type \"{}{}{}\" does not exist", name.schema,
          name.schema.empty() ? "" : ".", name.name);
}

}  // namespace

std::unique_ptr<BoundStatement> BindQuery(const ast::Query& query, const BindContext& context,
                                          const BindOptions& options) {
  std::unique_ptr<BoundStatement> statement = NewStatement(context);
  try {
    StatementBinder(context, options, *statement).BindStatement(query);
  } catch (const Error&) {
    if (options.relations_on_error != nullptr) *options.relations_on_error = std::move(statement->relations);
    throw;
  }
  return statement;
}

std::unique_ptr<BoundStatement> MakeExpressionStatement(const Table* table, const BindContext& context) {
  std::unique_ptr<BoundStatement> statement = NewStatement(context);
  if (table == nullptr) return statement;
  for (const Column& column : table->columns) {
    statement->AddColumn(statement->arena.Copy(column.name), column.GetType());
    statement->columns.back().has_ascii_collation = column.HasAsciiCollation();
    statement->columns.back().has_type_collation = column.collation_oid == 0;
  }
  return statement;
}

BoundExpression* BindExpression(const ast::Expression& expression, const ExpressionRequest& request,
                                const BindContext& context, BoundStatement& statement) {
  StatementBinder binder(context, {.variables = request.variables}, statement);
  BoundExpression* bound = binder.BindStandalone(expression, request);
  if (request.variables != nullptr)
    statement.result_fields = binder.routines.DescribeField("", bound).GetNestedFields();
  statement.expressions.push_back(bound);
  return bound;
}

BoundExpression* BindExpression(std::string_view text, const ExpressionRequest& request,
                                const BindContext& context, BoundStatement& statement) {
  BoundExpression* bound =
      StatementBinder(context, {.variables = request.variables}, statement).BindStored(text, request);
  statement.expressions.push_back(bound);
  return bound;
}

BoundExpression* BindColumnDefault(const Column& column, const BindContext& context,
                                   BoundStatement& statement) {
  BoundExpression* bound = StatementBinder(context, {}, statement).modifications.BindDefault(column);
  statement.expressions.push_back(bound);
  return bound;
}

std::vector<bool> ListUpdatableColumns(const Table& view, BindContext context) {
  context.defined_view = &view;  // No privilege is checked inside a view.
  ast::FromItem item{
      .table = {.schema = context.catalog->FindSchema(view.schema_oid)->name, .name = view.name}};
  ast::Expression star{.kind = ast::ExpressionKind::kStar};
  ast::Target returned{&star};
  std::vector<bool> flags(view.columns.size());
  // A listed view may have lost its name to a relation of the listing transaction.
  if (context.catalog->FindRelationOid(view.schema_oid, view.name) != view.oid ||
      context.catalog->FindSchema(item.table.schema)->oid != view.schema_oid)
    return flags;
  try {
    const std::unique_ptr<BoundStatement> statement =
        BindQuery({.kind = ast::QueryKind::kDelete, .targets = {&returned, 1}, .target = &item}, context);
    for (size_t index = 0; index < flags.size(); ++index)
      flags[index] = statement->query->outputs[index].expression->kind == ExpressionKind::kColumn;
  } catch (const Error& error) {
    if (error.sqlstate != sqlstate::kObjectNotInPrerequisiteState && !IsDefinitionError(error)) throw;
  }
  return flags;
}

Type BindTypeName(const ast::TypeName& name, const BindContext& context) {
  return RunAtLocation(name.name.location, [&] {
    const Oid base = FindTypeOid(name.name, context);
    const Oid element = IsArrayType(base) ? GetElementType(base) : base;
    const int32_t typmod = name.modifiers.empty() ? -1 : EncodeTypmod(element, name.modifiers);
    if (base >= oid::kFirstRelationType)
      return ResolveType(*context.catalog, name.is_array ? GetArrayType(element) : base);
    if (!name.is_array) return Type(base, typmod);
    const Oid array = GetArrayType(base);
    if (array == oid::kInvalid)
      ThrowError(sqlstate::kUndefinedObject, "type \"{}[]\" does not exist", name.name.name);
    return Type(array, typmod);
  });
}

std::string_view InferColumnName(const ast::Expression& expression) { return InferName(expression).name; }

}  // namespace tusker::sql
