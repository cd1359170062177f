#include "sql/system/definitions.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "common/error.h"
#include "sql/binder/stored_definition.h"
#include "sql/catalog/earlier_definitions.h"
#include "sql/catalog/index_methods.h"
#include "sql/catalog/installed_extensions.h"
#include "sql/catalog/object_names.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/syntax_walker.h"
#include "sql/catalog/type_lookup.h"
#include "sql/functions/resolve.h"
#include "sql/parser/deparser.h"
#include "sql/parser/parser.h"
#include "sql/types/format.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

std::string FormatColumnList(const Table& table, std::span<const int> columns) {
  std::vector<std::string> names;
  for (const int column : columns) names.push_back(QuoteIdentifier(table.columns[column].name));
  return fmt::format("({})", fmt::join(names, ", "));
}

std::string FormatIncludeClause(const Table& table, const Index& index) {
  return index.included_columns.empty() ? "" : " INCLUDE " + FormatColumnList(table, index.included_columns);
}

// Empty for the collation that the key has anyway, and otherwise starts with a space.
std::string FormatKeyCollation(const Table& table, const IndexKey& key) {
  const Oid own_oid = key.column_index >= 0
                          ? GetCollationOid(key.type_oid, table.columns[key.column_index].collation_oid)
                          : kDefaultCollationOid;
  for (const Collation& collation : kCollations) {
    if (key.collation_oid == collation.oid && IsCollatable(key.type_oid) && collation.oid != own_oid)
      return " COLLATE " + QuoteIdentifier(collation.name);
  }
  return "";
}

// Empty for a default class, and otherwise starts with a space.
std::string FormatOperatorClass(const CatalogSnapshot& catalog, SearchPath search_path,
                                const OperatorClass* operator_class) {
  if (operator_class == nullptr || operator_class->is_default) return "";
  if (const std::string_view extension = operator_class->GetExtensionName(); !extension.empty()) {
    // A transaction can list an index beside an older or newer version of the extension's schema.
    const std::optional<InstalledExtension> installed = FindInstalledExtension(catalog, extension);
    if (installed.has_value() && std::ranges::count(search_path, installed->schema->oid) == 0)
      return " " + FormatQualifiedName(catalog, installed->schema->oid, operator_class->name);
  }
  return fmt::format(" {}", operator_class->name);
}

std::string FormatAction(std::string_view event, ReferentialAction action) {
  if (action == ReferentialAction::kNoAction) return "";
  return fmt::format(" ON {} {}", event, GetActionName(action));
}

bool HasWideningNullIf(std::string_view stored_text) {
  return stored_text.find(kWideningNullIfPrefix) != std::string_view::npos;
}

// Whether a value's output text, unquoted, is read back with the same type and without an operator.
bool CanOmitCast(Oid type, std::string_view text) {
  return (type == oid::kInt4 || (type == oid::kNumeric && text.find('.') != std::string_view::npos)) &&
         !text.starts_with('-');
}

// Prints a default that is one literal as the reader's session prints its value. ORMs parse that form only.
std::string NormalizeConstant(const std::string& stored_text, CatalogFunctionContext& context) {
  if (stored_text.empty()) return stored_text;
  memory::Arena arena;
  ast::Expression& root = *ParseExpression(stored_text, arena);
  std::string text;
  if (root.kind == ast::ExpressionKind::kInteger)
    return root.integer < 0 ? fmt::format("'{}'::integer", root.integer) : stored_text;
  if (root.kind == ast::ExpressionKind::kNumber) {
    if (int64_t integer = 0; absl::SimpleAtoi(std::string(root.text), &integer))
      return fmt::format("'{}'::{}", integer,
                         integer == static_cast<int32_t>(integer) ? "integer" : "bigint");
    FormatText(oid::kNumeric, ParseText(oid::kNumeric, root.text, context, arena), context, text);
    return CanOmitCast(oid::kNumeric, text) ? text : QuoteLiteral(text) + "::numeric";
  }
  if (root.kind != ast::ExpressionKind::kCast || root.arguments[0]->kind != ast::ExpressionKind::kString)
    return stored_text;
  std::string_view& literal = root.arguments[0]->text;
  try {
    const Type type =
        BindTypeName(*root.type, {context.GetCatalogTransaction().GetListedSnapshot(), {}, context});
    const Oid element_type = IsArrayType(type.oid) ? GetElementType(type.oid) : type.oid;
    // An earlier release may have stored a word such as 'now'.
    const bool is_moment = type.oid == oid::kTimestamptz && !literal.empty() && IsDigit(literal[0]);
    if (!IsInputImmutable(type.oid) && element_type != oid::kInterval && !is_moment) return stored_text;
    FormatText(type.oid, ParseText(element_type == oid::kInterval ? type : type.oid, literal, context, arena),
               context, text);
    if (type.oid == oid::kBool) return text == "t" ? "true" : "false";
    if (CanOmitCast(type.oid, text)) return type.typmod < 0 ? text : text + "::" + FormatTypeName(type);
  } catch (const Error& error) {
    // The input rules of an earlier release may have been wider.
    if (!error.sqlstate.GetCode().starts_with("22") && !error.sqlstate.GetCode().starts_with("42")) throw;
    return stored_text;
  }
  literal = text;
  return DeparseExpression(root);
}

}  // namespace

std::string_view StripOuterParentheses(std::string_view expression) {
  if (!expression.starts_with('(')) return expression;
  int depth = 0;
  char quote = 0;
  for (size_t offset = 0; offset + 1 < expression.size(); ++offset) {
    const char character = expression[offset];
    if (quote != 0) {
      if (character == quote) quote = 0;
    } else if (character == '\'' || character == '"') {
      quote = character;
    } else if ((depth += (character == '(') - (character == ')')) == 0) {
      return expression;
    }
  }
  return expression.substr(1, expression.size() - 2);
}

std::string_view GetActionName(ReferentialAction action) {
  constexpr std::string_view kNames[] = {"NO ACTION", "RESTRICT", "CASCADE", "SET NULL", "SET DEFAULT"};
  return kNames[static_cast<int>(action)];
}

char GetStorageCode(Oid type) {
  if (GetTypeLength(type) > 0) return 'p';
  return type == oid::kNumeric || type == oid::kInet || type == oid::kCidr ? 'm' : 'x';
}

Oid GetCollationOid(Oid type, Oid declared_collation_oid) {
  if (declared_collation_oid != 0) return declared_collation_oid;
  if (type == oid::kName || type == oid::kNameArray) return kCCollationOid;
  return IsCollatable(type) ? kDefaultCollationOid : 0;
}

std::string DefinitionFormatter::FormatDefault(const Column& column, const Table* table) const {
  if (column.default_oid == 0) return "";
  if (column.default_sequence_oid != 0) {
    return fmt::format("nextval({}::regclass)",
                       QuoteLiteral(FormatRelationName(catalog_, column.default_sequence_oid, search_path_)));
  }
  if (!column.generation_expression.empty()) return FormatExpression(column.generation_expression, table);
  return FormatExpression(NormalizeConstant(column.default_expression, context_), table);
}

std::string DefinitionFormatter::FormatDefault(const RoutineParameter& parameter) const {
  return FormatExpression(NormalizeConstant(parameter.default_expression, context_));
}

std::string DefinitionFormatter::FormatIndexColumn(const Table& table, const Index& index, size_t position,
                                                   bool is_pretty) const {
  const int column = position < index.keys.size() ? index.keys[position].column_index
                                                  : index.included_columns[position - index.keys.size()];
  if (column >= 0) return QuoteIdentifier(table.columns[column].name);
  const std::string text = FormatExpression(index.keys[position].expression, &table);
  memory::Arena arena;
  const bool is_call =
      ParseExpression(text, arena)->kind == ast::ExpressionKind::kCall && !text.starts_with('(');
  return is_call ? text : fmt::format("({})", is_pretty ? StripOuterParentheses(text) : text);
}

std::string DefinitionFormatter::FormatIndex(const Table& table, const Index& index, bool is_pretty) const {
  return fmt::format(
      "CREATE {}INDEX {} ON {} {}",
      !index.IsExclusion() && (index.is_unique || table.FindOwningConstraint(index.oid) != nullptr)
          ? "UNIQUE "
          : "",
      QuoteIdentifier(index.name),
      is_pretty ? FormatRelationName(catalog_, table.oid, search_path_)
                : FormatQualifiedName(catalog_, table.schema_oid, table.name),
      FormatIndexClauses(table, index.GetDeclaredForm(), is_pretty, /*is_constraint=*/false));
}

std::string DefinitionFormatter::FormatIndexClauses(const Table& table, const Index& index, bool is_pretty,
                                                    bool is_constraint) const {
  std::vector<std::string> keys;
  for (const IndexKey& key : index.keys) {
    std::string text = FormatIndexColumn(table, index, keys.size(), is_pretty);
    text += FormatKeyCollation(table, key);
    text += FormatOperatorClass(catalog_, search_path_, FindOperatorClass(index.method, key));
    if (key.is_descending) text += " DESC";
    if (key.is_nulls_first != key.is_descending) text += key.is_nulls_first ? " NULLS FIRST" : " NULLS LAST";
    if (is_constraint)
      text += fmt::format(" WITH {}", kExclusionOperatorNames[static_cast<int>(key.exclusion_operator)]);
    keys.push_back(std::move(text));
  }
  std::string text = fmt::format("USING {} ({}){}{}", GetMethodInfo(index.method).name, fmt::join(keys, ", "),
                                 FormatIncludeClause(table, index),
                                 index.is_nulls_not_distinct ? " NULLS NOT DISTINCT" : "");
  std::vector<std::string> options;
  for (const std::string_view option : index.storage_options) {
    const size_t name_bytes = option.find('=');
    options.push_back(
        fmt::format("{}={}", option.substr(0, name_bytes), QuoteLiteral(option.substr(name_bytes + 1))));
  }
  if (!options.empty()) text += fmt::format(" WITH ({})", fmt::join(options, ", "));
  if (index.predicate.empty()) return text;
  const std::string predicate = FormatExpression(index.predicate, &table);
  return fmt::format(fmt::runtime(is_constraint ? "{} WHERE ({})" : "{} WHERE {}"), text,
                     is_pretty ? StripOuterParentheses(predicate) : predicate);
}

std::string DefinitionFormatter::FormatForeignKey(const Table& table, const Constraint& constraint) const {
  const Table& parent = *catalog_.FindTable(constraint.referenced_table_oid);
  return fmt::format(
      "FOREIGN KEY {} REFERENCES {}{}{}{}{}{}", FormatColumnList(table, constraint.columns),
      FormatRelationName(catalog_, parent.oid, search_path_),
      FormatColumnList(parent, constraint.referenced_columns), constraint.is_match_full ? " MATCH FULL" : "",
      FormatAction("UPDATE", constraint.on_update), FormatAction("DELETE", constraint.on_delete),
      constraint.on_delete_columns.empty() ? ""
                                           : " " + FormatColumnList(table, constraint.on_delete_columns));
}

std::string DefinitionFormatter::FormatCheck(const Table& table, const Constraint& constraint) const {
  std::string condition = FormatExpression(constraint.check_expression, &table);
  if (table.kind != TableKind::kDomain) return condition;
  memory::Arena arena;
  ast::Expression* root = ParseExpression(condition, arena);
  VisitExpression(*root, [](ast::Expression& node) {
    if (node.kind == ast::ExpressionKind::kColumn)
      node = {.kind = ast::ExpressionKind::kValueFunction, .text = "value", .integer = -1};
  });
  return DeparseExpression(*root);
}

std::string DefinitionFormatter::FormatConstraint(const Table& table, const Constraint& constraint,
                                                  bool is_pretty) const {
  std::string text;
  if (constraint.kind == ConstraintKind::kForeignKey) {
    text = FormatForeignKey(table, constraint);
  } else if (constraint.kind == ConstraintKind::kExclusion) {
    text = "EXCLUDE " + FormatIndexClauses(table, table.FindIndex(constraint.index_oid)->GetDeclaredForm(),
                                           is_pretty, /*is_constraint=*/true);
  } else if (constraint.kind == ConstraintKind::kCheck) {
    const std::string condition = FormatCheck(table, constraint);
    text = fmt::format("CHECK ({})", is_pretty ? StripOuterParentheses(condition) : condition);
  } else {
    const Index& index = *table.FindIndex(constraint.index_oid);
    text = fmt::format("{}{} {}{}", constraint.kind == ConstraintKind::kPrimaryKey ? "PRIMARY KEY" : "UNIQUE",
                       index.is_nulls_not_distinct ? " NULLS NOT DISTINCT" : "",
                       FormatColumnList(table, constraint.columns), FormatIncludeClause(table, index));
  }
  if (constraint.is_deferrable) text += " DEFERRABLE";
  if (constraint.is_initially_deferred) text += " INITIALLY DEFERRED";
  if (!constraint.is_validated) text += " NOT VALID";
  return text;
}

void DefinitionFormatter::ShortenName(ast::Expression& node) const {
  RemoveAnnotation(node);
  if (node.kind == ast::ExpressionKind::kOperator && node.names.size() == 2) {
    const Schema* schema = catalog_.FindSchema(node.names[0]);
    if (schema != nullptr && std::ranges::count(search_path_, schema->oid) > 0)
      node.names = node.names.last(1);
  }
  if (node.kind == ast::ExpressionKind::kCall && node.names.size() == 2 &&
      FindFunctions(node.names[1]).empty()) {
    const std::vector<const Routine*> visible = FindRoutines(catalog_, "", node.names[1], search_path_);
    if (!visible.empty() && visible == FindRoutines(catalog_, node.names[0], node.names[1], {}))
      node.names = node.names.last(1);
  }
  if (node.kind != ast::ExpressionKind::kCast) return;
  ast::QualifiedName& name = node.type->name;
  if (FormatUserTypeName(catalog_, FindUserTypeOid(catalog_, name.schema, name.name, {}), search_path_) ==
      QuoteIdentifier(name.name))
    name.schema = {};
}

std::string DefinitionFormatter::FormatExpression(std::string_view stored_text, const Table* table) const {
  // Earlier releases did not qualify the operators of pg_trgm.
  const bool may_use_trigrams = (stored_text.find('%') != std::string_view::npos ||
                                 stored_text.find("<->") != std::string_view::npos) &&
                                FindInstalledExtension(catalog_, kTrigramExtensionName);
  const bool has_widening_nullif = HasWideningNullIf(stored_text);
  std::optional<CanonicalText> rewritten;
  if (table != nullptr && (may_use_trigrams || has_widening_nullif)) {
    const BindContext context{context_.GetCatalogTransaction().GetListedSnapshot(), {}, context_};
    const std::string text(stored_text);
    rewritten = TryRewrite({StoredDefinition::Kind::kConstraint, &text, table}, context, *context.catalog);
    if (rewritten.has_value()) stored_text = rewritten->text;
  }
  if (!has_widening_nullif && stored_text.find('.') == std::string_view::npos)
    return std::string(stored_text);
  memory::Arena arena;
  ast::Expression* root = ParseExpression(stored_text, arena);
  VisitExpression(*root, [&](ast::Expression& node) { ShortenName(node); });
  return DeparseExpression(*root);
}

void DefinitionFormatter::ShortenNames(ast::Query& query) const {
  SyntaxWalker walker;
  walker.visit_expression = [&](ast::Expression& node) { ShortenName(node); };
  walker.Walk(query);
}

std::string DefinitionFormatter::FormatPolicyCondition(const Table& table, const Policy& policy,
                                                       const std::string& query_text) const {
  if (query_text.empty()) return "";
  memory::Arena arena;
  ast::Query& query = *ParseQuery(query_text, arena);
  if (!query.from[0]->alias.empty()) {
    const BindContext context{context_.GetCatalogTransaction().GetListedSnapshot(), {}, context_};
    const StoredDefinition definition{StoredDefinition::Kind::kPolicy, &query_text, &table, nullptr,
                                      static_cast<size_t>(&policy - table.policies.data())};
    std::optional<CanonicalText> rewritten =
        TryRewrite(definition, context, *context.catalog, {.removes_table_aliases = true});
    if (!rewritten.has_value()) {
      // The transaction's own policy may name an object that is newer than its snapshot.
      const BindContext latest{context_.GetCatalogTransaction().GetSnapshot(), {}, context_};
      rewritten = TryRewrite(definition, latest, *latest.catalog, {.removes_table_aliases = true});
    }
    // Without its aliases, the text would name other columns.
    if (!rewritten.has_value()) throw MakeUnboundDefinitionError(definition);
    query = *ParseQuery(arena.Copy(rewritten->text), arena);
  }
  ShortenNames(query);
  // Outside subqueries, every column is one of the table.
  VisitExpression(*query.where, [](ast::Expression& node) {
    if (node.kind == ast::ExpressionKind::kColumn) node.names = node.names.last(1);
  });
  return DeparseExpression(*query.where);
}

std::string DefinitionFormatter::FormatView(const Table& view) const {
  // The text of an earlier release relies on ViewDependency::column_count, which a dump cannot carry.
  const BindContext context{context_.GetCatalogTransaction().GetListedSnapshot(), {}, context_};
  const std::optional<CanonicalText> rewritten =
      TryRewrite({StoredDefinition::Kind::kView, &view.view->query, &view}, context, *context.catalog);
  memory::Arena arena;
  ast::Query& query = *ParseQuery(rewritten.has_value() ? rewritten->text : view.view->query, arena);
  ShortenNames(query);
  return " " + DeparseQuery(query) + ";";
}

std::optional<std::string> DefinitionFormatter::FormatStandardBody(const Routine& routine) const {
  if (routine.body_form == RoutineBodyForm::kString) return std::nullopt;
  memory::Arena arena;
  std::optional<CanonicalText> rewritten;
  if (HasWideningNullIf(routine.body)) {
    const BindContext context{context_.GetCatalogTransaction().GetListedSnapshot(), {}, context_};
    rewritten = TryRewrite({StoredDefinition::Kind::kBody, &routine.body, nullptr, &routine}, context,
                           *context.catalog);
  }
  const std::string comment = !routine.ignores_argument_collation && MayUseParameterCollation(routine)
                                  ? fmt::format(" {}", kArgumentCollationComment)
                                  : "";
  std::string text = "BEGIN ATOMIC\n";
  for (const ast::Statement* statement : ParseStatements(rewritten ? rewritten->text : routine.body, arena)) {
    ast::Query& query = *statement->As<ast::QueryStatement>().query;
    ShortenNames(query);
    if (routine.body_form == RoutineBodyForm::kReturn && query.targets.size() == 1)
      return "RETURN" + comment + " " + DeparseExpression(*query.targets[0].expression);
    text += " " + DeparseQuery(query) + ";\n";
  }
  return text + (comment.empty() ? "" : comment + "\n") + "END";
}

}  // namespace tusker::sql
