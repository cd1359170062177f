#pragma once

#include "sql/executor/execution_state.h"
#include "sql/table/external_sort.h"

namespace tusker::sql {

// An ExternalSorter with the resources of an execution.
class OperatorSorter : public ExternalSorter {
 public:
  explicit OperatorSorter(ExecutionState& state)
      : ExternalSorter(state.GetContext().spill_space, state.GetAccountant(),
                       [&state] { state.GetTransaction().CheckInterruption(); }) {}
};

}  // namespace tusker::sql
