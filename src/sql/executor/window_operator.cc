// Window functions. The operator copies one partition at a time.
#include <deque>

#include "common/check.h"
#include "common/error.h"
#include "sql/executor/window_frame.h"
#include "sql/functions/function.h"

namespace tusker::sql {
namespace {

// Computes one call for each row of a partition in turn.
class WindowFunction {
 public:
  WindowFunction(ExecutionState& state, const WindowCall& call, WindowPartition& partition,
                 memory::Arena& row_arena)
      : state_(state),
        call_(call),
        partition_(partition),
        row_arena_(row_arena),
        reader_(partition.GetRows()),
        trailing_reader_(partition.GetRows()),
        arguments_(state.NewArray<Value>(call.arguments.size())),
        state_arena_(state),
        argument_arena_(state) {}

  // Overwrites the slots. The result lasts until the next call, or until the row arena is reset.
  Value Compute(int64_t row_index) {
    row_index_ = row_index;
    const int64_t peer_begin = partition_.GetPeerBegin();
    switch (call_.call->kind) {
      case WindowFunctionKind::kAggregate:
        return ComputeAggregate();
      case WindowFunctionKind::kRowNumber:
        return Value::FromInteger(row_index + 1);
      case WindowFunctionKind::kRank:
        return Value::FromInteger(peer_begin + 1);
      case WindowFunctionKind::kDenseRank:
        return Value::FromInteger(partition_.GetPeerGroupIndex() + 1);
      case WindowFunctionKind::kPercentRank:
        return Value::FromFloat(static_cast<double>(peer_begin) /
                                static_cast<double>(std::max<int64_t>(partition_.GetRowCount() - 1, 1)));
      case WindowFunctionKind::kCumeDist:
        return Value::FromFloat(static_cast<double>(partition_.GetPeerEnd()) /
                                static_cast<double>(partition_.GetRowCount()));
      case WindowFunctionKind::kNtile:
        return ComputeNtile();
      case WindowFunctionKind::kLag:
        return ComputeShifted(-1);
      case WindowFunctionKind::kLead:
        return ComputeShifted(1);
      case WindowFunctionKind::kFirstValue:
        return GetFrameValue(0);
      case WindowFunctionKind::kLastValue:
        return GetFrameValue(CountFrameRows() - 1);
      case WindowFunctionKind::kNthValue:
        return ComputeNthValue();
    }
    TUSKER_UNREACHABLE();
  }

 private:
  Value EvaluateAt(int64_t row_index, size_t argument_index) {
    partition_.LoadRow(row_index == row_index_ ? trailing_reader_ : reader_, row_index);
    return state_.Evaluate(call_.arguments[argument_index], row_arena_).CopyTo(row_arena_);
  }

  // The bucket count is that of the first row in which it is not NULL, and the buckets start there.
  Value ComputeNtile() {
    if (row_index_ == 0) bucket_count_ = 0;
    if (bucket_count_ == 0) {
      const Value argument = EvaluateAt(row_index_, 0);
      if (argument.IsNull()) return argument;
      if (argument.GetInteger() <= 0) {
        ThrowError(sqlstate::kInvalidArgumentForNtileFunction, "argument of ntile must be greater than zero");
      }
      bucket_count_ = argument.GetInteger();
      first_bucket_row_ = row_index_;
    }
    const int64_t position = row_index_ - first_bucket_row_;
    const int64_t small_size = partition_.GetRowCount() / bucket_count_;
    const int64_t large_count = partition_.GetRowCount() % bucket_count_;
    const int64_t large_row_count = large_count * (small_size + 1);
    return Value::FromInteger(1 + (position < large_row_count
                                       ? position / (small_size + 1)
                                       : large_count + (position - large_row_count) / small_size));
  }

  Value ComputeShifted(int64_t direction) {
    const Value offset = call_.arguments.size() > 1 ? EvaluateAt(row_index_, 1) : Value::FromInteger(1);
    if (offset.IsNull()) return offset;
    const int64_t row_index = row_index_ + direction * offset.GetInteger();
    if (row_index >= 0 && partition_.HasRow(row_index)) return EvaluateAt(row_index, 0);
    return call_.arguments.size() > 2 ? EvaluateAt(row_index_, 2) : Value::Null();
  }

  int64_t CountFrameRows() const {
    int64_t row_count = 0;
    for (const RowRange& range : partition_.GetFrame()) row_count += range.end - range.begin;
    return row_count;
  }

  Value GetFrameValue(int64_t position) {
    for (const RowRange& range : partition_.GetFrame()) {
      if (position >= 0 && position < range.end - range.begin) return EvaluateAt(range.begin + position, 0);
      position -= range.end - range.begin;
    }
    return Value::Null();
  }

  Value ComputeNthValue() {
    const Value position = EvaluateAt(row_index_, 1);
    if (position.IsNull()) return position;
    if (position.GetInteger() <= 0) {
      ThrowError(sqlstate::kInvalidArgumentForNthValueFunction,
                 "argument of nth_value must be greater than zero");
    }
    return GetFrameValue(position.GetInteger() - 1);
  }

  // Where the aggregate can remove rows, or the frame only grows at its end, each row is aggregated once.
  // Otherwise the aggregate starts again.
  Value ComputeAggregate() {
    const AggregateFunctions& aggregate = *call_.call->aggregate->aggregate;
    const std::array<RowRange, 3> frame = partition_.GetFrame();
    const bool is_contiguous = frame[1].begin == frame[1].end && frame[2].begin == frame[2].end;
    if (row_index_ == 0 || !is_contiguous || !is_extensible_ || frame[0].end < aggregated_.end ||
        !RemoveRowsBefore(frame[0].begin)) {
      state_arena_.Reset();
      aggregate_state_ = state_arena_.NewArray<char>(aggregate.state_bytes).data();
      aggregated_ = {frame[0].begin, frame[0].begin};
    }
    for (const RowRange& range : {RowRange{aggregated_.end, frame[0].end}, frame[1], frame[2]}) {
      for (int64_t row_index = range.begin; row_index < range.end; ++row_index) {
        if (EvaluateArguments(reader_, row_index))
          aggregate.update(MakeCall(state_arena_), aggregate_state_, arguments_);
      }
    }
    aggregated_.end = frame[0].end;
    is_extensible_ = is_contiguous;
    return aggregate.finalize(MakeCall(row_arena_), aggregate_state_);
  }

  // Returns false if the aggregate must start again.
  bool RemoveRowsBefore(int64_t row_index) {
    const auto remove = call_.call->aggregate->aggregate->remove;
    if (remove == nullptr || row_index >= aggregated_.end) return row_index == aggregated_.begin;
    for (; aggregated_.begin < row_index; ++aggregated_.begin) {
      if (EvaluateArguments(trailing_reader_, aggregated_.begin) &&
          !remove(MakeCall(state_arena_), aggregate_state_, arguments_))
        return false;
    }
    return row_index == aggregated_.begin;
  }

  // Returns false if the aggregate skips the row.
  bool EvaluateArguments(RowStore::Reader& reader, int64_t row_index) {
    partition_.LoadRow(reader, row_index);
    argument_arena_.Reset();
    if (!state_.Test(call_.filter, argument_arena_)) return false;
    for (size_t index = 0; index < call_.arguments.size(); ++index) {
      arguments_[index] = state_.Evaluate(call_.arguments[index], argument_arena_);
      if (arguments_[index].IsNull() && call_.call->aggregate->is_strict) return false;
    }
    return true;
  }

  FunctionCall MakeCall(memory::Arena& arena) const {
    return {state_.GetContext().functions, arena, call_.argument_types, call_.result_type};
  }

  ExecutionState& state_;
  const WindowCall& call_;
  WindowPartition& partition_;
  memory::Arena& row_arena_;
  RowStore::Reader reader_;
  RowStore::Reader trailing_reader_;  // So that two distant positions do not evict each other's chunk.
  int64_t row_index_ = 0;

  int64_t bucket_count_ = 0;
  int64_t first_bucket_row_ = 0;

  Value* const arguments_;
  OperatorArena state_arena_;
  OperatorArena argument_arena_;
  char* aggregate_state_ = nullptr;
  RowRange aggregated_;
  bool is_extensible_ = false;  // The state holds exactly the rows of aggregated_.
};

class WindowOperator final : public Operator {
 public:
  WindowOperator(ExecutionState& state, const WindowNode& node)
      : Operator(state),
        node_(node),

        partition_(state, node),
        reader_(partition_.GetRows()),
        row_arena_(state) {
    for (const WindowCall& call : node.calls) functions_.emplace_back(state, call, partition_, row_arena_);
  }

  void Open() override { partition_.Open(); }

  bool Next() override {
    if (!partition_.Advance()) return false;
    row_arena_.Reset();
    for (size_t index = 0; index < functions_.size(); ++index) {
      slots_[node_.calls[index].call->column] = functions_[index].Compute(partition_.GetRowIndex());
    }
    partition_.LoadRow(reader_, partition_.GetRowIndex());
    return true;
  }

 private:
  const WindowNode& node_;
  WindowPartition partition_;
  RowStore::Reader reader_;
  OperatorArena row_arena_;
  std::deque<WindowFunction> functions_;
};

}  // namespace

Operator* MakeWindowOperator(ExecutionState& state, const WindowNode& node) {
  return state.New<WindowOperator>(state, node);
}

}  // namespace tusker::sql
