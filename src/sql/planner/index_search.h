// The conditions that an inverted index evaluates.
#pragma once

#include <optional>

#include "sql/planner/planning_context.h"

namespace tusker::sql {

std::optional<IndexSearch> MatchIndexSearch(PlanningContext& context, const TableSource& table,
                                            const IndexSource& index, BoundExpression* conjunct);

// The conjunction of `searches`, whose operands are compiled. `reservation` grows by the size of the result.
TermQuery EvaluateSearches(std::span<const IndexSearch> searches, EvaluationState state,
                           memory::Accountant& accountant, memory::Reservation& reservation);

}  // namespace tusker::sql
