// What the operators of one execution share. Internal to this directory.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstring>
#include <span>

#include "io/fiber.h"
#include "memory/account.h"
#include "sql/expression/execution_context.h"
#include "sql/expression/expression_compiler.h"
#include "sql/planner/plan.h"
#include "sql/planner/plan_node.h"
#include "sql/types/output_settings.h"
#include "transaction/transaction.h"

namespace tusker::sql {

class CteRows;
class Operator;
class SubqueryEvaluator;
class TableWriter;

// For EXPLAIN ANALYZE.
struct NodeStatistics {
  int64_t open_count = 0;
  int64_t row_count = 0;
  int64_t first_row_ns = 0;
  int64_t total_ns = 0;
};

class ExecutionState final : public SubqueryRunner {
 public:
  // Allocates from `inline_memory` first. Never throws.
  ExecutionState(const Plan& plan, ExecutionContext& context, std::span<const Value> parameters,
                 std::span<char> inline_memory);
  ~ExecutionState() {
    DestroyObjects();
    // Also after an error, because a bad plan may always run into the statement timeout.
    plan_.RecordExecution(static_cast<double>(read_cost_), were_estimates_checked_);
  }

  // Collects statistics into one element for each PlanNode::id. Call it before Next.
  void Instrument(NodeStatistics* statistics, bool measures_time) {
    statistics_ = statistics;
    measures_time_ = measures_time;
  }

  // See Execution.
  const Value* Next();
  const OutputSettings* FindRowSettings() const;
  void BufferRemainingRows(bool defers_error);
  bool SpillRemainingRows(uint64_t requested_count, absl::FunctionRef<bool()> should_stop);
  uint64_t GetRowCount() const { return row_count_; }

  // The rest is for operators.

  ExecutionContext& GetContext() const { return context_; }
  transaction::Transaction& GetTransaction() const { return context_.transaction; }
  memory::Accountant& GetAccountant() const { return context_.accountant; }
  const PlanTree& GetTree() const { return tree_; }
  bool HasRowLocks() const { return plan_.GetStatement().has_row_locks; }
  Value* GetSlots() const { return slots_; }
  EvaluationState& GetEvaluationState() { return evaluation_; }
  // Counts work on stored tables, in the units of cost_model.h.
  void AddReadCost(double read_cost) { read_cost_ += static_cast<int64_t>(read_cost); }

  Value Evaluate(const PlanExpression& expression, memory::Arena& arena) {
    evaluation_.arena = &arena;
    return expression.compiled->Evaluate(evaluation_);
  }
  // True if `condition` is absent.
  bool Test(const PlanExpression& condition, memory::Arena& arena) {
    return condition.compiled == nullptr || Evaluate(condition, arena).IsTrue();
  }
  // Call it in each loop that may go on for long without using a cursor.
  void CheckInterruption() const {
    io::YieldIfNeeded();
    context_.transaction.CheckInterruption();
    memory::AccountScope::SettleOverdraft();
  }

  Operator* MakeOperator(const PlanNode& node);
  CteRows& GetCte(const CtePlan& plan);
  // The writer is finished when the statement completes.
  TableWriter& AddWriter(const Table& table);
  void CountModifiedRow(bool is_outermost) {
    ++change_count_;
    if (is_outermost) ++row_count_;
  }
  // The rows that the statement and its CTEs have changed so far, without those of routines.
  uint64_t GetChangeCount() const { return change_count_; }

  // The object lives until the execution ends.
  template <typename T, typename... Arguments>
  T* New(Arguments&&... arguments) {
    static_assert(alignof(T) <= 8);
    constexpr size_t kBytes = (sizeof(Cleanup) + sizeof(T) + 7) & ~size_t{7};
    char* memory = kBytes > inline_memory_.size() ? arena_.AllocateResident(kBytes) : Allocate(kBytes);
    T* object = new (memory + sizeof(Cleanup)) T(std::forward<Arguments>(arguments)...);
    cleanups_ = new (memory) Cleanup{[](void* pointer) { static_cast<T*>(pointer)->~T(); }, cleanups_};
    return object;
  }
  // Zeroed.
  template <typename T>
  T* NewArray(size_t element_count) {
    static_assert(std::is_trivially_copyable_v<T>);
    const size_t byte_count =
        element_count * sizeof(T);  // NOLINT(bugprone-sizeof-expression): may be a pointer.
    return static_cast<T*>(std::memset(Allocate(byte_count), 0, byte_count));
  }

 private:
  struct Cleanup {
    void (*destroy)(void*);  // The object follows this struct.
    Cleanup* previous;
  };
  struct BufferedRows;

  Value RunSubquery(uint32_t subplan_index, const Value* operands, EvaluationState& state) override;

  char* Allocate(size_t byte_count) {
    byte_count = (byte_count + 7) & ~size_t{7};
    if (byte_count > inline_memory_.size()) return arena_.Allocate(byte_count);
    return std::exchange(inline_memory_, inline_memory_.subspan(byte_count)).data();
  }
  void Start();
  // Leaves the next row that is not buffered in the slots, or completes the statement and returns false.
  bool ProduceRow();
  // Likewise. An error of the query is kept until Next has returned the rows before it.
  bool ProduceRowDeferringError();
  BufferedRows& GetBufferedRows();
  // Lists the record of the row in the slots.
  void ListBufferedParts(std::string& headers, std::vector<std::string_view>& parts);
  void Complete();
  void DestroyObjects();

  const Plan& plan_;
  const PlanTree& tree_;
  ExecutionContext& context_;
  std::span<char> inline_memory_;  // What is left of it.
  memory::Arena arena_;
  Cleanup* cleanups_ = nullptr;
  EvaluationState evaluation_;
  Value* slots_ = nullptr;
  Value* row_ = nullptr;
  Operator* root_ = nullptr;
  SubqueryEvaluator** subqueries_ = nullptr;
  CteRows** ctes_ = nullptr;
  absl::InlinedVector<TableWriter*, 2> writers_;
  BufferedRows* buffered_rows_ = nullptr;
  NodeStatistics* statistics_ = nullptr;
  bool measures_time_ = false;
  bool is_complete_ = false;
  const bool were_estimates_checked_ = plan_.ChecksEstimates();
  int64_t read_cost_ = 0;
  uint64_t row_count_ = 0;
  uint64_t change_count_ = 0;
  int operator_depth_ = 0;  // Of the operator that is being made.
};

}  // namespace tusker::sql
