// The SQL text that the catalog stores for views, expressions and SQL-standard routine bodies. It means the
// same in every session, and in a dump:
//
// - Relations, enums, routines and extension operators have their schema. A call also has its routine's OID,
// and
//   casts to the types of the parameters.
// - A literal whose meaning depends on the session or the catalog has its canonical form and a cast.
// - Every * is expanded, and no item of FROM has the name of another one that is visible from it.
//
// DDL keeps that meaning: it binds the text in the catalog as it is, and rewrites it for the catalog as it
// will be. Text of earlier releases takes this form at its first rewrite.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/error.h"
#include "sql/binder/definition_rewriter.h"
#include "sql/catalog/routine.h"

namespace tusker::sql {

// One text of a table or routine, which it points into.
struct StoredDefinition {
  enum class Kind : uint8_t {
    kView,
    kDefault,
    kGeneratedColumn,
    kConstraint,
    kIndex,
    kTrigger,
    kPolicy,
    kParameterDefault,
    kBody
  };

  Kind kind;
  const std::string* text = nullptr;
  const Table* table = nullptr;
  const Routine* routine = nullptr;
  size_t index = 0;  // Of the column, constraint, index, trigger, policy or parameter.

  Oid GetOwnerOid() const { return table != nullptr ? table->oid : routine->oid; }
};

// Those whose text is not empty.
std::vector<StoredDefinition> ListDefinitions(const Table& table);
std::vector<StoredDefinition> ListDefinitions(const Routine& routine);
std::vector<StoredDefinition> ListDefinitions(const CatalogSnapshot& catalog);

struct CanonicalText {
  std::string text;
  std::vector<ViewDependency> dependencies;
};

// These bind `text` in `context`, and rewrite it for `target`.
CanonicalText RewriteExpression(std::string_view text, const ExpressionRequest& request, BindContext context,
                                const CatalogSnapshot& target, const RewriteOptions& options);
// `text` is a view's query, or with a `routine` its statements.
CanonicalText RewriteQueries(std::string_view text, const Routine* routine, BindContext context,
                             const CatalogSnapshot& target, const RewriteOptions& options);
// Ignores the search path. Returns nothing if the text cannot be bound, as some that earlier releases left
// cannot.
std::optional<CanonicalText> TryRewrite(const StoredDefinition& definition, BindContext context,
                                        const CatalogSnapshot& target, const RewriteOptions& options = {});

// Binds `syntax`, which is the expression or one of the queries of `definition`, in its context.
std::unique_ptr<BoundStatement> BindDefinition(const StoredDefinition& definition,
                                               const BoundDefinition& syntax);

// In a bound body, input parameter i has this many indexes, and its kParameter nodes have the first.
inline constexpr size_t kNamesPerRoutineParameter = 3;

// PostgreSQL replaces the call of a simple SQL function by the expression in its body. Binds that expression
// as the only output of a query. Returns null if `call` calls no such function, or if the body cannot be
// bound.
std::unique_ptr<BoundStatement> BindInlinableBody(const BoundExpression& call, BindContext context);

// The objects to lock so that no DDL renames, changes or drops one of `dependencies`.
std::vector<Oid> ListLockOids(const CatalogSnapshot& catalog, std::span<const ViewDependency> dependencies);

// Those that the catalog records for it, and those that binding it shows.
std::vector<ViewDependency> FindDependencies(const StoredDefinition& definition, const BindContext& context);

// The definitions of `catalog` that may use the object, judged by their text alone. `name` is the object's.
std::vector<StoredDefinition> FindCandidateDefinitions(const CatalogSnapshot& catalog, Oid object_oid,
                                                       std::string_view name);

// The definitions of context.catalog that have a dependency on the object for which `is_affected` holds.
// `unbound_definitions` receives the other candidates that cannot be bound, and so may have one.
std::vector<StoredDefinition> FindDependentDefinitions(
    const BindContext& context, Oid object_oid, std::string_view name,
    absl::FunctionRef<bool(const ViewDependency&)> is_affected,
    std::vector<StoredDefinition>& unbound_definitions);

// For a message, such as: view "sales".
std::string DescribeDefinition(const StoredDefinition& definition);

// For a definition that TryRewrite cannot bind. Its SQLSTATE is 42P17.
Error MakeUnboundDefinitionError(const StoredDefinition& definition);

}  // namespace tusker::sql
