// The variables of one call, and the evaluation of the SQL that uses them. Internal to this directory.
#pragma once

#include <absl/container/inlined_vector.h>

#include "sql/functions/owned_value.h"
#include "sql/plpgsql/expanded_array.h"
#include "sql/plpgsql/program.h"
#include "sql/plpgsql/row_sinks.h"
#include "sql/plpgsql/table_types.h"

namespace tusker::sql::plpgsql {

// A value that a method returns is valid until the scratch arena is reset or a variable is assigned.
class Frame {
 public:
  Frame(const Program& program, Host& host, TableTypes& table_types);

  memory::Arena& GetScratchArena() const { return scratch_; }
  FunctionContext& GetFunctions() const { return functions_; }

  TypedValue GetVariable(Slot slot) { return {GetFlatValue(slot), states_[slot].type}; }
  RowShape GetFields(Slot slot) const { return states_[slot].fields; }
  void SetFound(bool is_found) { states_[kFoundSlot].value.Assign(Value::FromBool(is_found), arena_); }
  // At the start of the variable's block.
  void Initialize(Slot slot);
  void Assign(const Target& target, TypedValue source);
  void AssignExpression(const Target& target, const Fragment& expression);
  // A single record takes the whole row. Targets past the row's end become NULL. With `is_next_row`, the
  // targets have already been assigned a row of the same query result.
  void AssignRow(std::span<const Target> targets, const Row& row, bool is_next_row = false);

  TypedValue Evaluate(const Fragment& expression);
  Value EvaluateAs(const Fragment& expression, Type type) {
    return ConvertValue(Evaluate(expression), type, functions_, scratch_);
  }
  // Nothing for NULL.
  std::optional<std::string> EvaluateAsText(const Fragment& expression);
  StatementResult Execute(const Query& query, RowSink& sink);

 private:
  struct VariableState {
    OwnedValue value;
    Type type;
    RowShape fields;                    // A record that is not NULL has exactly these.
    size_t assigned_column_count = 0;   // See TableTypes::ExtendToCurrentFields.
    ExpandedArray* expanded = nullptr;  // Created by the first assignment to an element.
    bool is_expanded = false;           // `expanded` has the current value.
    bool is_value_stale = false;        // Only `expanded` has it.

    // For ArrayView only.
    Value GetArray() const { return is_expanded ? expanded->GetReference() : value.Get(); }
  };
  using Subscripts = absl::InlinedVector<int64_t, kMaxArrayDimensions>;

  Value GetFlatValue(Slot slot);
  bool CanUseCompiled(const Fragment& expression) const;
  bool IsPlainVariable(const Target& target) const;
  Subscripts EvaluateSubscripts(const Target& target);
  void AssignElement(const Target& target, TypedValue source);
  bool TrySetExpandedElement(Slot slot, std::span<const int64_t> subscripts, Value element);
  bool TryAppendElement(const Fragment& expression);
  Value EvaluateCompiled(const Fragment& fragment, const CompiledExpression& expression);
  StatementResult ExecuteDynamic(const Query& query, RowSink& sink);
  StatementResult ExecuteRequest(const StatementRequest& request, RowSink& sink);
  void PrepareRowVariables(const Fragment& fragment);
  void UpdateFieldsIfNull(Slot slot);
  std::span<Value> GatherValues(const Fragment& fragment);
  void Store(Slot slot, Value value);
  void CheckFieldCount(size_t target_count, const Row& row);
  void AssignRecord(Slot slot, const Row& row, bool is_next_row = false);
  Value ConvertForTarget(const Target& target, TypedValue current, TypedValue source);
  Value ConvertForColumn(Slot slot, const RowField& column, TypedValue source, bool is_element = false);
  RowShape InternShape(RowShape fields);

  const Program& program_;
  Host& host_;
  TableTypes& table_types_;
  CatalogFunctionContext& functions_;
  memory::Arena& arena_;
  memory::Arena& scratch_;
  std::span<VariableState> states_;          // By slot.
  absl::InlinedVector<RowShape, 4> shapes_;  // In arena_. A loop that alternates between shapes reuses them.
};

}  // namespace tusker::sql::plpgsql
