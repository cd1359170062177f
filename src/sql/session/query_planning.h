// Gets statements and plans from the plan cache, and makes those that are missing or out of date.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "sql/binder/binder.h"
#include "sql/session/active_session.h"

namespace tusker::sql {

// A BindContext with the storage of its search path.
struct SessionBindContext {
  explicit SessionBindContext(ActiveSession& session);
  SessionBindContext(const SessionBindContext&) = delete;

  std::vector<Oid> search_path;
  BindContext context;
};

// Parses and describes one statement. A type of 0 in `declared_types` is inferred. Takes no lock.
std::shared_ptr<PreparedStatement> PrepareStatement(ActiveSession& session, std::string_view text,
                                                    std::span<const Oid> declared_types);
// The same for Parse and PREPARE. If a schema change of one of the statement's tables may be running, calls
// `lock_tables`, and describes the statement under those locks. Returns null if `lock_tables` returns false.
// With `is_unnamed`, a statement that has literals instead of parameters shares its plans with the statements
// that differ only in those.
std::shared_ptr<PreparedStatement> PrepareClientStatement(
    ActiveSession& session, std::string_view text, std::span<const Oid> declared_types, bool is_unnamed,
    absl::FunctionRef<bool(const TableLockList&)> lock_tables);
// Requires a current statement in `transaction`.
void AcquireTableLocks(transaction::Transaction& transaction, const TableLockList& locks);
// Throws 0A000 if the plan's result columns are not those that were described.
void RequireSameColumns(const PreparedStatement& statement, const CachedPlan& plan);
// Returns the cached utility statement without parameters that has this text, or null.
std::shared_ptr<PreparedStatement> FindUtilityStatement(ActiveSession& session, std::string_view text);

struct PlanWithParameters {
  std::shared_ptr<const CachedPlan> plan;
  std::span<const Value> parameters;
};

// These require a current statement in the session's transaction. They lock the plan's tables, and return a
// plan that is valid for the catalog as it is under those locks.

// Throws 0A000 if the result columns are no longer those that were described.
std::shared_ptr<const CachedPlan> AcquirePreparedPlan(ActiveSession& session, PreparedStatement& statement,
                                                      std::span<const Value> parameters);
// The same for a portal that Bind has made. Also throws 40001 if a schema change since the Parse of the
// unnamed statement has changed the meaning of a parameter.
std::shared_ptr<const CachedPlan> AcquirePortalPlan(ActiveSession& session, const Portal& portal);
// For text that ScanLiterals has turned into `scanned`. Extends scanned.key. The parameters are in `arena`.
// The plan is null if the text turns out not to be a query, as with SELECT INTO.
PlanWithParameters AcquireTemplatePlan(ActiveSession& session, std::string_view text,
                                       ScannedStatement& scanned, memory::Arena& arena);
// Does not use the cache.
std::shared_ptr<const CachedPlan> BuildPlan(ActiveSession& session, const ast::Query& query,
                                            const BindOptions& options,
                                            std::span<const Value> parameters = {});

}  // namespace tusker::sql
