// Gets plans from the plan cache, and makes those that are missing or out of date.
#pragma once

#include <memory>
#include <span>
#include <string_view>

#include "sql/session/plan_validation.h"
#include "sql/session/statement_preparation.h"

namespace tusker::sql {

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
