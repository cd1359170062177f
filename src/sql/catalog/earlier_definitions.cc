#include "sql/catalog/earlier_definitions.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <set>
#include <string>
#include <vector>

#include "common/error.h"
#include "common/log.h"
#include "sql/catalog/outdated_indexes.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/syntax_walker.h"
#include "sql/parser/deparser.h"
#include "sql/parser/lexer.h"
#include "sql/parser/parser.h"

namespace tusker::sql {

bool MarkWideningNullIfs(std::string& text, bool ignores_case) {
  constexpr std::string_view kKeyword = "NULLIF";
  if (!ignores_case && text.find(kKeyword) == std::string::npos) return false;
  std::string marked;
  size_t copied_bytes = 0;
  Lexer lexer(text);
  for (Token token = lexer.ReadToken(); token.kind != TokenKind::kEnd; token = lexer.ReadToken()) {
    const bool is_keyword =
        ignores_case ? absl::AsciiStrToUpper(std::string(token.text)) == kKeyword : token.text == kKeyword;
    if (token.kind != TokenKind::kWord || !is_keyword) continue;
    const size_t offset = token.text.data() - text.data();
    marked.append(text, copied_bytes, offset - copied_bytes);
    if (!marked.ends_with(kWideningNullIfPrefix)) marked += kWideningNullIfPrefix;
    copied_bytes = offset;
  }
  if (marked.empty()) return false;
  text = marked + text.substr(copied_bytes);
  return true;
}

namespace {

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

// Whether `text` may call an earlier release's routine whose string body has NULLIF, directly or not. That
// body has the current meaning now. Judges by the names alone.
bool MayReachChangedNullIf(const CatalogSnapshot& catalog, const std::string& text) {
  std::vector<std::string> bodies = {absl::AsciiStrToLower(text)};
  std::set<Oid> visited_oids;
  for (size_t index = 0; index < bodies.size(); ++index) {
    for (const auto& [oid, routine] : catalog.GetRoutines()) {
      if (bodies[index].find(absl::AsciiStrToLower(routine->name)) == std::string::npos ||
          !visited_oids.insert(oid).second)
        continue;
      bodies.push_back(absl::AsciiStrToLower(routine->body));
      if (routine->body_form == RoutineBodyForm::kString && bodies.back().find("nullif") != std::string::npos)
        return true;
    }
  }
  return false;
}

// These return whether a text has changed.
bool UpgradeTexts(const CatalogSnapshot& catalog, Table& table) {
  bool has_changed = false;
  if (table.view.has_value()) {
    try {
      has_changed |= MarkUnknownSchemas(catalog, *table.view);
    } catch (const Error& error) {
      // Each use of the view reports this too. It must not keep the database from opening.
      LogWarning("could not parse the definition of view {}: {}", table.name, error.message);
    }
    has_changed |= MarkWideningNullIfs(table.view->query);
  }
  for (Column& column : table.columns) {
    has_changed |= MarkWideningNullIfs(column.default_expression);
    has_changed |= MarkWideningNullIfs(column.generation_expression);
  }
  for (Constraint& constraint : table.constraints)
    has_changed |= MarkWideningNullIfs(constraint.check_expression);
  for (Trigger& trigger : table.triggers) has_changed |= MarkWideningNullIfs(trigger.condition);
  for (Index& index : table.indexes) {
    has_changed |= MarkWideningNullIfs(index.predicate);
    for (IndexKey& key : index.keys) has_changed |= MarkWideningNullIfs(key.expression);
    const auto may_have_changed = [&](const std::string& text) {
      return CallsRoutine(catalog, text) && MayReachChangedNullIf(catalog, text);
    };
    if (may_have_changed(index.predicate) ||
        std::ranges::any_of(index.keys, may_have_changed, &IndexKey::expression))
      has_changed |= std::exchange(index.has_current_functions, false);
  }
  return has_changed;
}

bool UpgradeTexts(const CatalogSnapshot& /*catalog*/, Routine& routine) {
  bool has_changed = routine.body_form != RoutineBodyForm::kString && MarkWideningNullIfs(routine.body);
  for (RoutineParameter& parameter : routine.parameters)
    has_changed |= MarkWideningNullIfs(parameter.default_expression);
  return has_changed;
}

}  // namespace

std::shared_ptr<const CatalogSnapshot> UpgradeDefinitions(const CatalogSnapshot& stored) {
  std::vector<CatalogChange> changes;
  const auto upgrade = [&]<typename Object>(CatalogChange::Kind kind, const Object& object) {
    if (object.semantics_version > kSemanticsVersion) {
      ThrowError(sqlstate::kDataCorrupted,
                 "the definition of \"{}\" has semantics version {}, but this release supports at most {}",
                 object.name, object.semantics_version, kSemanticsVersion);
    }
    if (object.semantics_version == kSemanticsVersion) return;
    const auto copy = std::make_shared<Object>(object);
    if (UpgradeTexts(stored, *copy)) changes.push_back({.kind = kind, .oid = object.oid, .object = copy});
  };
  for (const auto& [oid, table] : stored.GetTables()) upgrade(CatalogChange::Kind::kTable, *table);
  for (const auto& [oid, routine] : stored.GetRoutines()) upgrade(CatalogChange::Kind::kRoutine, *routine);
  return stored.Apply(changes);
}

}  // namespace tusker::sql
