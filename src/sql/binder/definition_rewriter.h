// Rewrites a bound syntax tree so that its text has the same meaning in every session, and in a catalog whose
// names or columns have changed. See stored_definition.h for the form of that text.
#pragma once

#include <span>
#include <vector>

#include "sql/binder/binder.h"
#include "sql/binder/name_bindings.h"
#include "sql/catalog/syntax_walker.h"

namespace tusker::sql {

struct RewriteOptions {
  // The text is a user's, so the dates and times of its literals depend on the session.
  bool is_new = false;
  // Writes every implicit conversion as a cast, and leaves the choice of overloads open. For an expression
  // whose columns are about to change their types.
  bool prepares_type_change = false;
  // With it: a column becomes char(n), which would make that the common type of its IN lists.
  bool splits_in_lists = false;
  // If not empty, the names for the outputs of the outermost query, which must be a SELECT.
  std::span<const Column> output_columns;
  // For the query of a policy: its table gets no aliases, so that the condition can be shown without FROM.
  bool removes_table_aliases = false;
};

// One query, or one expression, with what its names mean.
struct BoundDefinition {
  ast::Query* query = nullptr;
  ast::Expression* expression = nullptr;
  const NameBindings& bindings;
  const BindContext& context;
  memory::Arena& arena;  // That of the tree.

  void Walk(SyntaxWalker& walker) const { query != nullptr ? walker.Walk(*query) : walker.Walk(expression); }
};

// BETWEEN and IN can read one literal as several types, which no cast can say. This turns those into separate
// comparisons. Returns true if there was one: the tree's text must then be bound again.
bool SplitAmbiguousComparisons(const BoundDefinition& definition, const RewriteOptions& options);

// Changes the tree, after which `definition.bindings` no longer describes it. `target` has every object that
// the definition uses.
void RewriteDefinition(const BoundDefinition& definition, const CatalogSnapshot& target,
                       const RewriteOptions& options);

// The relations, enums, routines, schemas and constraints that the tree itself uses, ordered by OID.
std::vector<ViewDependency> ListDependencies(const BoundDefinition& definition);

}  // namespace tusker::sql
