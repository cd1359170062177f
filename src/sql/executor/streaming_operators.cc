// The operators that hold no rows.
#include "sql/executor/operator.h"
#include "sql/executor/row_count_clause.h"

namespace tusker::sql {
namespace {

class FilterOperator final : public Operator {
 public:
  FilterOperator(ExecutionState& state, const FilterNode& node)
      : Operator(state), node_(node), input_(state.MakeOperator(*node.inputs[0])), arena_(state) {}

  void Open() override {
    is_open_ = !node_.is_one_time || Test();
    if (is_open_) input_->Open();
  }

  bool Next() override {
    if (node_.is_one_time) return is_open_ && input_->Next();
    while (input_->Next()) {
      if (Test()) return true;
    }
    return false;
  }

 private:
  bool Test() {
    arena_.Reset();
    return state_.Test(node_.condition, arena_);
  }

  const FilterNode& node_;
  Operator* const input_;
  OperatorArena arena_;
  bool is_open_ = false;
};

class ProjectOperator final : public Operator {
 public:
  ProjectOperator(ExecutionState& state, const ProjectNode& node)
      : Operator(state), node_(node), input_(state.MakeOperator(*node.inputs[0])), arena_(state) {}

  void Open() override { input_->Open(); }

  bool Next() override {
    if (!input_->Next()) return false;
    arena_.Reset();
    for (const Projection& projection : node_.projections) {
      slots_[projection.column] = state_.Evaluate(projection.expression, arena_);
    }
    return true;
  }

 private:
  const ProjectNode& node_;
  Operator* const input_;
  OperatorArena arena_;
};

class LimitOperator final : public Operator {
 public:
  LimitOperator(ExecutionState& state, const LimitNode& node)
      : Operator(state), node_(node), input_(state.MakeOperator(*node.inputs[0])) {}

  void Open() override {
    remaining_ = EvaluateRowCountClause(state_, node_.offset, node_.limit);
    is_reading_ties_ = false;
    if (remaining_.limit > 0) input_->Open();
  }

  bool Next() override {
    if (remaining_.limit == 0) return is_reading_ties_ && ReadTie();
    for (; remaining_.offset > 0; --remaining_.offset) {
      if (!input_->Next()) return false;
    }
    if (!input_->Next()) return false;
    if (--remaining_.limit == 0 && !node_.tie_keys.empty()) {
      EncodeEqualityKey(node_.tie_keys, slots_, last_key_);
      is_reading_ties_ = true;
    }
    return true;
  }

 private:
  bool ReadTie() {
    if (!input_->Next()) return false;
    EncodeEqualityKey(node_.tie_keys, slots_, key_);
    return key_ == last_key_;
  }

  const LimitNode& node_;
  Operator* const input_;
  RowCountClause remaining_;
  bool is_reading_ties_ = false;
  EqualityKey last_key_;
  EqualityKey key_;
};

class AppendOperator final : public Operator {
 public:
  AppendOperator(ExecutionState& state, const PlanNode& node)
      : Operator(state), inputs_(state.NewArray<Operator*>(node.inputs.size()), node.inputs.size()) {
    for (size_t index = 0; index < inputs_.size(); ++index)
      inputs_[index] = state.MakeOperator(*node.inputs[index]);
  }

  void Open() override {
    input_index_ = 0;
    inputs_[0]->Open();
  }

  bool Next() override {
    while (!inputs_[input_index_]->Next()) {
      if (++input_index_ == inputs_.size()) return false;
      inputs_[input_index_]->Open();
    }
    return true;
  }

 private:
  const std::span<Operator*> inputs_;
  size_t input_index_ = 0;
};

class NestedLoopOperator final : public Operator {
 public:
  NestedLoopOperator(ExecutionState& state, const NestedLoopNode& node)
      : Operator(state),
        node_(node),
        outer_(state.MakeOperator(*node.inputs[0])),
        inner_(state.MakeOperator(*node.inputs[1])) {}

  void Open() override {
    outer_->Open();
    is_inner_open_ = false;
  }

  bool Next() override {
    if (is_inner_open_ && inner_->Next()) return true;
    while (outer_->Next()) {
      AdvanceVersions(node_.version_columns, slots_);
      inner_->Open();
      const bool has_match = inner_->Next();
      is_inner_open_ = has_match && (node_.type == JoinType::kInner || node_.type == JoinType::kLeft);
      if (has_match ? node_.type != JoinType::kAnti : node_.type == JoinType::kAnti) return true;
      if (node_.type == JoinType::kLeft) {
        SetToNull(node_.inner_columns, slots_);
        return true;
      }
    }
    return false;
  }

 private:
  const NestedLoopNode& node_;
  Operator* const outer_;
  Operator* const inner_;
  bool is_inner_open_ = false;
};

}  // namespace

Operator* MakeFilterOperator(ExecutionState& state, const FilterNode& node) {
  return state.New<FilterOperator>(state, node);
}

Operator* MakeProjectOperator(ExecutionState& state, const ProjectNode& node) {
  return state.New<ProjectOperator>(state, node);
}

Operator* MakeLimitOperator(ExecutionState& state, const LimitNode& node) {
  return state.New<LimitOperator>(state, node);
}

Operator* MakeAppendOperator(ExecutionState& state, const PlanNode& node) {
  return state.New<AppendOperator>(state, node);
}

Operator* MakeNestedLoopOperator(ExecutionState& state, const NestedLoopNode& node) {
  return state.New<NestedLoopOperator>(state, node);
}

}  // namespace tusker::sql
