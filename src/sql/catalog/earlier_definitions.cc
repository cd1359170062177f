#include "sql/catalog/earlier_definitions.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/error.h"
#include "common/log.h"
#include "sql/catalog/identifiers.h"
#include "sql/catalog/name_type_uses.h"
#include "sql/catalog/outdated_indexes.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/syntax_walker.h"
#include "sql/functions/collated_functions.h"
#include "sql/parser/deparser.h"
#include "sql/parser/lexer.h"
#include "sql/parser/parser.h"
#include "sql/types/character_locale.h"

namespace tusker::sql {
namespace {

// In a database of 0.1.0, all collations are the same.
bool HasCollations() { return GetCharacterLocale() != CharacterLocale::kAscii; }

}  // namespace

bool MayUseCollation(const ast::Expression& node) {
  using Syntax = ast::ExpressionKind;
  constexpr Syntax kKinds[] = {Syntax::kCall,     Syntax::kOperator,    Syntax::kAnyArray,
                               Syntax::kAllArray, Syntax::kAnySubquery, Syntax::kAllSubquery};
  if (std::ranges::count(kKinds, node.kind) == 0 || node.names.empty()) return false;
  return MayDependOnLocale(node.names.back()) ||
         (node.kind == Syntax::kCall && node.names.size() > 1 && node.names.front() != "pg_catalog");
}

bool MayUseParameterCollation(const Routine& routine) {
  if (routine.body_form == RoutineBodyForm::kString || !HasCollations() ||
      std::ranges::none_of(routine.GetInputTypes(), IsCollatable, &RoutineType::oid))
    return false;
  bool may_use_collation = false;
  SyntaxWalker walker;
  walker.visit_expression = [&](const ast::Expression& node) { may_use_collation |= MayUseCollation(node); };
  memory::Arena arena;
  for (const ast::Statement* statement : ParseStatements(routine.body, arena))
    walker.Walk(*statement->As<ast::QueryStatement>().query);
  return may_use_collation;
}

ast::Expression MakeCollateNode(const ast::Expression& node, std::string_view collation_name,
                                memory::Arena& arena) {
  ast::Expression collated{.kind = ast::ExpressionKind::kCollate,
                           .arguments = arena.NewArray<ast::Expression*>(1),
                           .names = arena.NewArray<std::string_view>(1)};
  collated.arguments[0] = arena.New<ast::Expression>(node);
  collated.names[0] = collation_name;
  return collated;
}

void AddConflictTargetNodes(const ast::Query& query, std::set<const ast::Expression*>& nodes) {
  if (query.on_conflict == nullptr) return;
  SyntaxWalker walker;
  walker.visit_expression = [&](const ast::Expression& node) { nodes.insert(&node); };
  for (const ast::IndexElement& key : query.on_conflict->index_elements) walker.Walk(key.expression);
  walker.Walk(query.on_conflict->index_predicate);
}

std::string DeparseQueries(std::span<ast::Query* const> queries) {
  std::string text;
  for (const ast::Query* query : queries) text += (text.empty() ? "" : ";\n ") + DeparseQuery(*query);
  return text;
}

namespace {

// Gives each NULLIF in `text` the semantics of version 0, and returns whether there is one. The deparser
// writes the keyword in upper case, and quotes an identifier of that spelling.
bool MarkWideningNullIfs(std::string& text) {
  constexpr std::string_view kKeyword = "NULLIF";
  if (text.find(kKeyword) == std::string::npos) return false;
  std::string marked;
  size_t copied_bytes = 0;
  Lexer lexer(text);
  for (Token token = lexer.ReadToken(); token.kind != TokenKind::kEnd; token = lexer.ReadToken()) {
    if (token.kind != TokenKind::kWord || token.text != kKeyword) continue;
    const size_t offset = token.text.data() - text.data();
    marked.append(text, copied_bytes, offset - copied_bytes);
    if (!marked.ends_with(kWideningNullIfPrefix)) marked += kWideningNullIfPrefix;
    copied_bytes = offset;
  }
  if (marked.empty()) return false;
  text = marked + text.substr(copied_bytes);
  return true;
}

// Finds the references `name.column` of a view that may have been `schema.name.column` of an enclosing
// query's table, and that an inner item of the same name would capture.
class CapturedReferenceFinder {
 public:
  explicit CapturedReferenceFinder(const CatalogSnapshot& catalog) : catalog_(catalog) {}

  std::vector<ast::Expression*> FindReferences(ast::Query& root) {
    std::vector<ast::Expression*> references;
    SyntaxWalker walker;
    walker.visit_query = [&](const ast::Query& query) {
      levels_.push_back({&query});
      for (const ast::Cte& cte : query.ctes) levels_.back().uncorrelated_queries.push_back(cte.query);
      for (const ast::FromItem* item : query.from) AddItem(*item);
    };
    walker.leave_query = [&](const ast::Query&) { levels_.pop_back(); };
    walker.visit_expression = [&](ast::Expression& node) {
      if ((node.kind == ast::ExpressionKind::kColumn && node.names.size() == 2 &&
           MayBeCaptured(node.names[0], node.names[1])) ||
          (node.kind == ast::ExpressionKind::kStar && node.names.size() == 1 &&
           MayBeCaptured(node.names[0], "")))
        references.push_back(&node);
    };
    walker.Walk(root);
    return references;
  }

 private:
  struct QueryLevel {
    const ast::Query* query;
    std::vector<const ast::FromItem*> items;
    std::vector<const ast::Query*> uncorrelated_queries;  // Its children that cannot see `items`.
  };

  void AddItem(const ast::FromItem& item) {
    levels_.back().items.push_back(&item);
    if (item.query != nullptr && !item.is_lateral) levels_.back().uncorrelated_queries.push_back(item.query);
    if (item.kind != ast::FromKind::kJoin) return;
    AddItem(*item.left);
    AddItem(*item.right);
  }

  static std::string_view GetItemName(const ast::FromItem& item) {
    if (!item.alias.empty()) return item.alias;
    if (!item.calls.empty() && !item.calls[0]->names.empty()) return item.calls[0]->names.back();
    return item.kind == ast::FromKind::kJoin ? item.using_alias : item.table.name;
  }

  // `column_name` is empty for a whole row.
  bool MayBeCaptured(std::string_view item_name, std::string_view column_name) const {
    std::vector<const Table*> inner_tables;  // Null for another kind of item.
    const ast::Query* child = nullptr;
    for (auto level = levels_.rbegin(); level != levels_.rend(); child = (level++)->query) {
      if (std::ranges::count(level->uncorrelated_queries, child) > 0) continue;
      const size_t inner_count = inner_tables.size();
      for (const ast::FromItem* item : level->items) {
        if (GetItemName(*item) != item_name) continue;
        const Table* table = item->table.schema.empty()
                                 ? nullptr
                                 : catalog_.FindTable(item->table.schema, item->table.name, {});
        inner_tables.push_back(table);
        if (table == nullptr || !HasColumn(*item, *table, column_name)) continue;
        // A schema cannot qualify an alias, but renaming a table has turned its earlier name into one.
        const auto captures = [&](const Table* inner) {
          return inner != table &&
                 (table->name == item_name || (inner != nullptr && inner->name == item_name));
        };
        if (std::ranges::any_of(std::span(inner_tables).first(inner_count), captures)) return true;
      }
    }
    return false;
  }

  static bool HasColumn(const ast::FromItem& item, const Table& table, std::string_view name) {
    return name.empty() || IsSystemColumnName(name) || table.FindColumn(name) >= 0 ||
           std::ranges::count(item.column_aliases, name) > 0;
  }

  const CatalogSnapshot& catalog_;
  std::vector<QueryLevel> levels_;
};

// Returns whether `view` has changed.
bool MarkUnknownSchemas(const CatalogSnapshot& catalog, ViewDefinition& view) {
  // Since c96bea4, which records no column count for a user's table, the items have distinct names.
  if (std::ranges::all_of(view.dependencies, [](const ViewDependency& dependency) {
        return dependency.column_count == kMaxColumnCount;
      }))
    return false;
  memory::Arena arena;
  ast::Query& query = *ParseQuery(view.query, arena);
  const std::vector<ast::Expression*> references = CapturedReferenceFinder(catalog).FindReferences(query);
  for (ast::Expression* reference : references) {
    const ast::NameList names = arena.NewArray<std::string_view>(reference->names.size() + 1);
    names[0] = kUnknownSchemaName;
    std::ranges::copy(reference->names, names.begin() + 1);
    reference->names = names;
  }
  if (!references.empty()) view.query = DeparseQuery(query);
  return !references.empty();
}

bool IsName(RoutineType type) { return type.oid == oid::kName || type.oid == oid::kNameArray; }

// Those that the stored call `node` may mean.
std::vector<const Routine*> FindCalledRoutines(const CatalogSnapshot& catalog, const ast::Expression& node) {
  if (node.names.size() == 1) return {};
  std::vector<const Routine*> routines =
      FindRoutines(catalog, node.names[node.names.size() - 2], node.names.back(), {});
  std::erase_if(routines, [&](const Routine* routine) {
    return !node.text.empty() && node.text != std::to_string(routine->oid);
  });
  return routines;
}

// `node` is a cast or a call.
bool IsNameArray(const CatalogSnapshot& catalog, const ast::Expression& node) {
  if (node.kind == ast::ExpressionKind::kCast) return node.type->is_array;
  const std::vector<const Routine*> routines = FindCalledRoutines(catalog, node);
  return !routines.empty() && routines[0]->result_type.oid == oid::kNameArray;
}

// Whether `node` is of type name, and now takes the collation of an argument.
bool DerivesNameCollation(const CatalogSnapshot& catalog, const ast::Expression& node) {
  using Kind = ast::ExpressionKind;
  if (node.kind != Kind::kCast && node.kind != Kind::kCall) return false;
  if (std::ranges::all_of(node.arguments,
                          [](const ast::Expression* argument) {
                            return argument->kind == Kind::kString || argument->kind == Kind::kNull;
                          }) &&
      (node.kind == Kind::kCast || node.arguments.empty()))
    return false;
  if (node.kind == Kind::kCast) {
    const ast::QualifiedName& type = node.type->name;
    return type.name == "name" && (type.schema.empty() || type.schema == "pg_catalog");
  }
  if (node.names.size() == 1 || node.names.front() == "pg_catalog") return node.names.back() == "name";
  const std::vector<const Routine*> routines = FindCalledRoutines(catalog, node);
  return !routines.empty() &&
         std::ranges::all_of(routines, [](const Routine* routine) { return IsName(routine->result_type); });
}

enum class TextForm : uint8_t { kExpression, kIndexExpression, kQueries };

// Returns `GREATEST(node, NULL::name)`, whose collation "C" an explicit COLLATE overrides.
ast::Expression MakeImplicitAsciiNode(const ast::Expression& node, bool is_array, memory::Arena& arena) {
  ast::Expression* greatest = ParseExpression("GREATEST(NULL, NULL::name)", arena);
  greatest->arguments[1]->type->is_array = is_array;
  *greatest->arguments[0] = node;
  return *greatest;
}

// Whether `root` is `node` under only casts and COLLATE clauses, so that `node` gives a column its name.
bool IsWrapperOf(const ast::Expression* root, const ast::Expression* node) {
  while (root != node &&
         (root->kind == ast::ExpressionKind::kCollate || root->kind == ast::ExpressionKind::kCast))
    root = root->arguments[0];
  return root == node;
}

// Whether the only call of `item` derives a name's collation, and gives the same row and column name as an
// argument of MakeImplicitAsciiNode.
bool CanWrapItem(const CatalogSnapshot& catalog, const ast::FromItem& item) {
  const ast::Expression& call = *item.calls[0];
  if (!DerivesNameCollation(catalog, call)) return false;
  if (call.kind == ast::ExpressionKind::kCast) return !item.alias.empty();
  return std::ranges::none_of(FindCalledRoutines(catalog, call), [](const Routine* routine) {
    return routine->returns_set ||
           std::ranges::any_of(routine->parameters, IsOutputMode, &RoutineParameter::mode);
  });
}

// Returns `text` with the collation "C" on each such node that has no COLLATE, or nothing if there is none.
std::optional<std::string> AddNameCollations(const CatalogSnapshot& catalog, const std::string& text,
                                             TextForm form, bool includes_arrays = true) {
  const auto may_be_called = [&](const auto& entry) {
    return IsName(entry.second->result_type) && text.find(entry.second->name) != std::string::npos;
  };
  if (text.find("::name") == std::string::npos && text.find(".name") == std::string::npos &&
      text.find("name(") == std::string::npos && text.find("\"name\"") == std::string::npos &&
      (text.find('(') == std::string::npos ||
       std::none_of(catalog.GetRoutines().begin(), catalog.GetRoutines().end(), may_be_called)))
    return std::nullopt;
  memory::Arena arena;
  std::set<const ast::Expression*> skipped_nodes;
  std::set<const ast::Expression*> item_nodes;  // No COLLATE can stand in FROM.
  std::vector<ast::Expression*> nodes;
  std::map<const ast::Expression*, const ast::Expression*> root_by_node;
  std::set<const ast::Expression*> roots_with_default_collation;
  SyntaxWalker walker;
  // A conflict target must match its index, whose text does not change.
  walker.visit_query = [&](const ast::Query& query) { AddConflictTargetNodes(query, skipped_nodes); };
  walker.visit_item = [&](ast::FromItem& item) {
    if (item.calls.size() != 1 || !CanWrapItem(catalog, item))
      return skipped_nodes.insert(item.calls.begin(), item.calls.end());
    item_nodes.insert(item.calls[0]);
    if (item.alias.empty()) item.alias = item.calls[0]->names.back();
  };
  walker.visit_expression = [&](ast::Expression& node) {
    const ast::Expression* root = root_by_node.try_emplace(&node, &node).first->second;
    for (const ast::Expression* argument : node.arguments) root_by_node[argument] = root;
    if (node.kind == ast::ExpressionKind::kCollate) {
      skipped_nodes.insert(node.arguments[0]);
      if (node.names.back() == "default" || node.names.back() == "C.utf8")
        roots_with_default_collation.insert(root);
    }
    if (!skipped_nodes.contains(&node) && DerivesNameCollation(catalog, node) &&
        (includes_arrays || !IsNameArray(catalog, node)))
      nodes.push_back(&node);
  };
  ast::Expression* expression = nullptr;
  std::vector<ast::Query*> queries;
  try {
    if (form != TextForm::kQueries) {
      walker.Walk(expression = ParseExpression(text, arena));
    } else {
      for (const ast::Statement* statement : ParseStatements(text, arena)) {
        if (statement->kind != ast::StatementKind::kQuery) return std::nullopt;
        walker.Walk(*queries.emplace_back(statement->As<ast::QueryStatement>().query));
      }
    }
  } catch (const Error&) {
    return std::nullopt;  // Each use of the definition reports this.
  }
  if (nodes.empty()) return std::nullopt;
  for (ast::Expression* node : nodes) {
    // An explicit "C" would override another COLLATE in the same expression.
    const ast::Expression* root = root_by_node.at(node);
    const bool is_item = item_nodes.contains(node);
    if (!is_item && (!roots_with_default_collation.contains(root) || node == root)) {
      *node = MakeCollateNode(*node, "C", arena);
    } else if (is_item || !IsWrapperOf(root, node)) {
      *node = MakeImplicitAsciiNode(*node, IsNameArray(catalog, *node), arena);
    }
  }
  return expression != nullptr ? DeparseExpression(*expression) : DeparseQueries(queries);
}

using TextVisitor = absl::FunctionRef<void(std::string& text, TextForm form)>;

void VisitTexts(Table& table, TextVisitor visit) {
  if (table.view.has_value()) visit(table.view->query, TextForm::kQueries);
  for (Column& column : table.columns) {
    visit(column.default_expression, TextForm::kExpression);
    visit(column.generation_expression, TextForm::kExpression);
  }
  for (Constraint& constraint : table.constraints) visit(constraint.check_expression, TextForm::kExpression);
  for (Trigger& trigger : table.triggers) visit(trigger.condition, TextForm::kExpression);
  for (Index& index : table.indexes) {
    visit(index.predicate, TextForm::kIndexExpression);
    for (IndexKey& key : index.keys) visit(key.expression, TextForm::kIndexExpression);
  }
  for (Policy& policy : table.policies) {
    visit(policy.using_query, TextForm::kQueries);
    visit(policy.check_query, TextForm::kQueries);
  }
}

void VisitTexts(Routine& routine, TextVisitor visit) {
  if (routine.body_form != RoutineBodyForm::kString) visit(routine.body, TextForm::kQueries);
  for (RoutineParameter& parameter : routine.parameters)
    visit(parameter.default_expression, TextForm::kExpression);
}

// Whether a name in `routine` may have had "C" up to 0.2.0, and another collation now. `body` is in lower
// case.
bool MayHaveChangedName(const Routine& routine, const std::string& body) {
  const auto contains = [&](std::string_view word) { return body.find(word) != std::string::npos; };
  // AddNameCollations keeps the meaning of a stored cast, but not of every item of FROM.
  const bool is_string = routine.body_form == RoutineBodyForm::kString;
  return IsName(routine.result_type) ||
         std::ranges::any_of(routine.parameters, IsName, &RoutineParameter::type) ||
         contains("\"default\"") || contains("c.utf8") ||
         std::ranges::any_of(routine.parameters, MayUseNameType, &RoutineParameter::default_expression) ||
         ((is_string || contains("from") || contains("name[]") || contains("_name")) &&
          MayUseNameType(routine.body));
}

bool IsChar(Oid type) { return type == oid::kChar || type == oid::kCharArray; }

// Whether a value that a routine takes from a column of `table` may have another meaning now. A view can
// derive any column from such a value, also through routines and other views.
bool HasChangedColumnType(const Table& table) {
  return table.view.has_value() || std::ranges::any_of(table.columns, [&](const Column& column) {
           return !column.is_dropped &&
                  (IsChar(column.type_oid) || (HasCollations() && column.type_oid == oid::kNameArray));
         });
}

// Whether `routine` may have a "char", or such a column's type. `body` is in lower case.
bool MayHaveChangedType(const CatalogSnapshot& catalog, const Routine& routine, const std::string& body) {
  const auto contains = [&](std::string_view word) { return body.find(word) != std::string::npos; };
  const auto is_changed = [&](RoutineType type) {
    const Table* table = catalog.FindTable(type.table_oid);
    return IsChar(type.oid) || (table != nullptr && HasChangedColumnType(*table));
  };
  const auto is_changed_and_named = [&](const auto& entry) {
    return HasChangedColumnType(*entry.second) &&
           ContainsName(body, absl::AsciiStrToLower(entry.second->name));
  };
  return contains("\"char\"") || is_changed(routine.result_type) ||
         std::ranges::any_of(routine.parameters, is_changed, &RoutineParameter::type) ||
         (contains("pg_") && (contains("%type") || contains("%rowtype"))) ||
         std::any_of(catalog.GetTables().begin(), catalog.GetTables().end(), is_changed_and_named);
}

// Whether an index that was built under `semantics_version` may call a routine, directly or not, whose string
// body or result has another meaning now. Judges by the names alone.
bool MayReachChangedBody(const CatalogSnapshot& catalog, const Index& index, uint32_t semantics_version) {
  if (!CallsRoutine(catalog, index)) return false;
  std::vector<std::string> bodies = {absl::AsciiStrToLower(index.predicate)};
  for (const IndexKey& key : index.keys) bodies.push_back(absl::AsciiStrToLower(key.expression));
  std::set<Oid> visited_oids;
  for (size_t position = 0; position < bodies.size(); ++position) {
    for (const auto& [oid, routine] : catalog.GetRoutines()) {
      if (!ContainsName(bodies[position], absl::AsciiStrToLower(routine->name)) ||
          !visited_oids.insert(oid).second)
        continue;
      std::string& body = bodies.emplace_back(absl::AsciiStrToLower(routine->body));
      for (const RoutineParameter& parameter : routine->parameters)
        body += " " + absl::AsciiStrToLower(parameter.default_expression);
      if ((HasCollations() && MayHaveChangedName(*routine, body)) ||
          MayHaveChangedType(catalog, *routine, body) ||
          (routine->body_form == RoutineBodyForm::kString && semantics_version == 0 &&
           body.find("nullif") != std::string::npos))
        return true;
    }
  }
  return false;
}

bool MayIndexChangedType(const CatalogSnapshot& catalog, const Table& table, const Index& index) {
  const auto uses_type = [&](const std::string& text) { return MayUseChangedType(catalog, table, text); };
  return uses_type(index.predicate) || std::ranges::any_of(index.keys, uses_type, &IndexKey::expression);
}

// These return whether the object has changed.
bool MarkIndexOutdated(Index& index, uint32_t semantics_version) {
  if (!std::exchange(index.has_current_functions, false)) return false;
  index.earlier_rules = semantics_version == 0 ? BindingRules::kWideningNullIf : BindingRules::kAsciiNames;
  return true;
}

template <typename Object>
bool UpgradeTexts(const CatalogSnapshot& catalog, Object& object) {
  bool has_changed = false;
  VisitTexts(object, [&](std::string& text, TextForm form) {
    if (object.semantics_version == 0) has_changed |= MarkWideningNullIfs(text);
    // An index is rebuilt instead, so that the queries and ON CONFLICT clauses that name it still match.
    if (!HasCollations() || form == TextForm::kIndexExpression) return;
    // Only the elements of a name[] had "C". For a table, binder/earlier_collations.h tells the two apart.
    constexpr bool kIncludesArrays = !std::is_same_v<Object, Table>;
    if (std::optional<std::string> collated = AddNameCollations(catalog, text, form, kIncludesArrays)) {
      text = std::move(*collated);
      has_changed = true;
    }
  });
  return has_changed;
}

bool UpgradeObject(const CatalogSnapshot& catalog, Routine& routine) {
  return UpgradeTexts(catalog, routine);
}

bool UpgradeObject(const CatalogSnapshot& catalog, Table& table) {
  bool has_changed = false;
  try {
    has_changed = table.semantics_version == 0 && table.view && MarkUnknownSchemas(catalog, *table.view);
  } catch (const Error& error) {
    // Each use of the view reports this too. It must not keep the database from opening.
    LogWarning("could not parse the definition of view {}: {}", table.name, error.message);
  }
  has_changed |= UpgradeTexts(catalog, table);
  for (Index& index : table.indexes) {
    const auto has_changed_name = [&](const std::string& text) {
      return HasCollations() && AddNameCollations(catalog, text, TextForm::kIndexExpression).has_value();
    };
    if (MayReachChangedBody(catalog, index, table.semantics_version) ||
        MayIndexChangedType(catalog, table, index) || has_changed_name(index.predicate) ||
        std::ranges::any_of(index.keys, has_changed_name, &IndexKey::expression))
      has_changed |= MarkIndexOutdated(index, table.semantics_version);
  }
  return has_changed;
}

}  // namespace

void KeepEarlierTexts(const CatalogSnapshot& catalog, const Routine& existing, Routine& replacement) {
  if (existing.has_current_name_collations) return;
  const size_t parameter_count = std::min(existing.parameters.size(), replacement.parameters.size());
  for (uint32_t version = 0; version < kSemanticsVersion; ++version) {
    Routine adapted = replacement;
    adapted.semantics_version = version;
    UpgradeTexts(catalog, adapted);
    if (adapted.body == existing.body) replacement.body = existing.body;
    for (size_t index = 0; index < parameter_count; ++index) {
      const std::string& text = existing.parameters[index].default_expression;
      if (adapted.parameters[index].default_expression == text)
        replacement.parameters[index].default_expression = text;
    }
  }
}

std::shared_ptr<const CatalogSnapshot> UpgradeDefinitions(const CatalogSnapshot& stored,
                                                          std::span<const CatalogChange> loaded) {
  std::vector<CatalogChange> changes;
  const auto upgrade = [&]<typename Object>(CatalogChange::Kind kind, const Object& object) {
    if (object.semantics_version > kSemanticsVersion) {
      ThrowError(sqlstate::kDataCorrupted,
                 "the definition of \"{}\" has semantics version {}, but this release supports at most {}",
                 object.name, object.semantics_version, kSemanticsVersion);
    }
    if (!IsEarlierDefinition(object)) return;
    const auto copy = std::make_shared<Object>(object);
    if (UpgradeObject(stored, *copy)) changes.push_back({.kind = kind, .oid = object.oid, .object = copy});
  };
  for (const CatalogChange& change : loaded) {
    if (change.object == nullptr) continue;
    if (change.kind == CatalogChange::Kind::kTable) upgrade(change.kind, *stored.FindTable(change.oid));
    if (change.kind == CatalogChange::Kind::kRoutine) upgrade(change.kind, *stored.FindRoutine(change.oid));
  }
  return stored.Apply(changes);
}

}  // namespace tusker::sql
