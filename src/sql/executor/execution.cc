#include "sql/executor/execution.h"

#include "sql/executor/execution_state.h"

namespace tusker::sql {

Execution::Execution(const Plan& plan, ExecutionContext& context, std::span<const Value> parameters)
    : state_(new(inline_memory_) ExecutionState(plan, context, parameters,
                                                std::span(inline_memory_).subspan(sizeof(ExecutionState)))) {}

Execution::~Execution() { state_->~ExecutionState(); }

const Value* Execution::Next() { return state_->Next(); }

const OutputSettings* Execution::FindRowSettings() const { return state_->FindRowSettings(); }

void Execution::BufferRemainingRows(bool defers_error) { state_->BufferRemainingRows(defers_error); }

bool Execution::SpillRemainingRows(uint64_t requested_count, absl::FunctionRef<bool()> should_stop) {
  return state_->SpillRemainingRows(requested_count, should_stop);
}

uint64_t Execution::GetRowCount() const { return state_->GetRowCount(); }

}  // namespace tusker::sql
