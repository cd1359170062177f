#include "sql/binder/earlier_collations.h"

#include <algorithm>
#include <map>

#include "common/log.h"
#include "io/fiber.h"
#include "sql/binder/collation.h"
#include "sql/binder/name_bindings.h"
#include "sql/binder/stored_definition.h"
#include "sql/catalog/earlier_definitions.h"
#include "sql/catalog/syntax_walker.h"
#include "sql/parser/deparser.h"
#include "sql/parser/parser.h"
#include "sql/types/character_locale.h"

namespace tusker::sql {
namespace {

using CatalogPointer = std::shared_ptr<const CatalogSnapshot>;
using Syntax = ast::ExpressionKind;

// Converts the literals of a statement that is never executed, before the database has a session.
class SessionlessContext final : public FunctionContext {
 public:
  explicit SessionlessContext(const CatalogSnapshot& catalog) : catalog_(catalog) {}

  bool AcceptsEarlierSpellings() override { return true; }
  std::optional<std::string> FindSetting(std::string_view /*name*/) override { return std::nullopt; }
  // No collation depends on the value.
  std::optional<Oid> FindObjectOid(Oid /*alias_type*/, std::string_view /*name*/) override {
    return kFirstUserObjectOid;
  }
  const std::vector<EnumLabel>* FindEnumLabels(Oid enum_type) override {
    const UserType* type = catalog_.FindUserType(enum_type);
    return type == nullptr ? nullptr : &type->labels;
  }

 private:
  const CatalogSnapshot& catalog_;
};

// One query, or one expression, of a stored definition.
class CollationPreserver {
 public:
  CollationPreserver(const StoredDefinition& definition, ast::Query* query, ast::Expression* expression,
                     memory::Arena& arena)
      : definition_(definition), query_(query), expression_(expression), arena_(arena) {}

  // Changes the tree, so that it has the collations in `current` that it had in `earlier`. Returns whether
  // that was necessary.
  bool AddCollateClauses(const CatalogPointer& earlier, const CatalogPointer& current) {
    std::vector<ast::Expression*> calls = ListCalls();
    if (calls.empty()) return false;
    const CallCollations expected = DeriveCollations(calls, earlier, BindingRules::kAsciiNames);
    // A COLLATE also changes the calls that use its result.
    for (bool has_changed = false;; has_changed = true) {
      const CallCollations actual = DeriveCollations(calls, current, BindingRules::kCurrent);
      const auto add_if_different = [&](ast::Expression* call) {
        const CallCollation& collation = expected.at(call);
        if (actual.at(call).is_ascii == collation.is_ascii) return false;
        for (ast::Expression** operand : collation.operands)
          *operand = arena_.New<ast::Expression>(
              MakeCollateNode(**operand, collation.is_ascii ? "C" : "default", arena_));
        return true;
      };
      if (std::erase_if(calls, add_if_different) == 0) return has_changed;
    }
  }

 private:
  struct CallCollation {
    bool is_ascii = false;
    std::vector<ast::Expression**> operands;  // The arguments that get a COLLATE.
  };
  using CallCollations = std::map<const ast::Expression*, CallCollation>;

  std::vector<ast::Expression*> ListCalls() const {
    std::vector<ast::Expression*> calls;
    std::set<const ast::Expression*> skipped_nodes;
    SyntaxWalker walker;
    walker.visit_query = [&](const ast::Query& query) { AddConflictTargetNodes(query, skipped_nodes); };
    walker.visit_expression = [&](ast::Expression& node) {
      if (MayUseCollation(node) && !skipped_nodes.contains(&node)) calls.push_back(&node);
    };
    query_ != nullptr ? walker.Walk(*query_) : walker.Walk(expression_);
    return calls;
  }

  CallCollations DeriveCollations(std::span<ast::Expression* const> calls, const CatalogPointer& catalog,
                                  BindingRules rules) const {
    SessionlessContext functions(*catalog);
    NameBindings bindings;
    const BindContext context{
        .catalog = catalog, .functions = functions, .bindings = &bindings, .rules = rules};
    const std::unique_ptr<BoundStatement> statement =
        BindDefinition(definition_, {query_, expression_, bindings, context, arena_});
    CallCollations collations;
    for (const ast::Expression* call : calls) collations[call] = DeriveCollation(*call, bindings, *statement);
    return collations;
  }

  static CallCollation DeriveCollation(const ast::Expression& call, const NameBindings& bindings,
                                       const BoundStatement& statement) {
    CallCollation collation;
    std::vector<BoundExpression*> values;
    for (ast::Expression*& written : call.arguments) {
      ast::Expression*& argument = written->kind == Syntax::kNamedArgument ? written->arguments[0] : written;
      const auto bound = bindings.bound_nodes.find(argument);
      if (bound == bindings.bound_nodes.end()) continue;
      values.push_back(bound->second);
      if (IsCollatable(bound->second->type.oid) || call.kind >= Syntax::kAnySubquery)
        collation.operands.push_back(&argument);
    }
    if (const auto bound = bindings.bound_nodes.find(&call); bound != bindings.bound_nodes.end() &&
                                                             call.kind >= Syntax::kAnySubquery &&
                                                             bound->second->subquery != nullptr)
      values.push_back(bound->second->subquery->outputs[0].expression);
    collation.is_ascii = HasAsciiCollation(statement, values);
    return collation;
  }

  const StoredDefinition& definition_;
  ast::Query* query_;
  ast::Expression* expression_;
  memory::Arena& arena_;
};

// Returns the text of `definition` with the COLLATE clauses that it needs, or nothing if it needs none.
std::optional<std::string> AddCollateClauses(const StoredDefinition& definition,
                                             const CatalogPointer& earlier, const CatalogPointer& current) {
  using enum StoredDefinition::Kind;
  if (definition.kind == kIndex) return std::nullopt;
  memory::Arena arena;
  if (definition.kind != kView && definition.kind != kPolicy) {
    ast::Expression* expression = ParseExpression(*definition.text, arena);
    if (!CollationPreserver(definition, nullptr, expression, arena).AddCollateClauses(earlier, current))
      return std::nullopt;
    return DeparseExpression(*expression);
  }
  bool has_changed = false;
  std::vector<ast::Query*> queries;
  for (const ast::Statement* statement : ParseStatements(*definition.text, arena)) {
    if (statement->kind != ast::StatementKind::kQuery) return std::nullopt;
    ast::Query* query = queries.emplace_back(statement->As<ast::QueryStatement>().query);
    has_changed |= CollationPreserver(definition, query, nullptr, arena).AddCollateClauses(earlier, current);
  }
  return has_changed ? std::optional(DeparseQueries(queries)) : std::nullopt;
}

// The new text of a definition, by the address of its text in the earlier catalog.
using TextChanges = std::map<const std::string*, std::string>;

void AppendChangedTable(const Table& table, const TextChanges& texts, std::vector<CatalogChange>& changes) {
  std::shared_ptr<Table> copy;
  const std::vector<StoredDefinition> definitions = ListDefinitions(table);
  for (size_t index = 0; index < definitions.size(); ++index) {
    const auto text = texts.find(definitions[index].text);
    if (text == texts.end()) continue;
    if (copy == nullptr) copy = std::make_shared<Table>(table);
    const_cast<std::string&>(*ListDefinitions(*copy)[index].text) = text->second;
  }
  if (copy != nullptr)
    changes.push_back({.kind = CatalogChange::Kind::kTable, .oid = table.oid, .object = copy});
}

}  // namespace

std::vector<CatalogChange> PreserveEarlierCollations(const CatalogPointer& catalog) {
  if (GetCharacterLocale() == CharacterLocale::kAscii) return {};  // All collations are the same.
  std::vector<StoredDefinition> definitions = ListDefinitions(*catalog);
  std::erase_if(definitions, [](const StoredDefinition& definition) {
    return definition.table == nullptr || definition.table->has_current_name_collations;
  });
  TextChanges texts;
  std::vector<CatalogChange> changes;
  // A COLLATE in a view can change the collation of its column. Each pass completes one level of views.
  for (CatalogPointer current = catalog;; current = catalog->Apply(changes)) {
    TextChanges next_texts;
    std::erase_if(definitions, [&](const StoredDefinition& definition) {
      io::YieldIfNeeded();
      try {
        if (std::optional<std::string> text = AddCollateClauses(definition, catalog, current))
          next_texts[definition.text] = std::move(*text);
        return false;
      } catch (const Error& error) {
        // It must not keep the database from opening.
        LogWarning("could not check the collations in {}: {}", DescribeDefinition(definition), error.message);
        return true;
      }
    });
    if (next_texts == texts) return changes;
    texts = std::move(next_texts);
    changes.clear();
    for (const auto& [oid, table] : catalog->GetTables()) AppendChangedTable(*table, texts, changes);
  }
}

}  // namespace tusker::sql
