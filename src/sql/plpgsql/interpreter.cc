#include "sql/plpgsql/interpreter.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "io/fiber.h"
#include "sql/plpgsql/conditions.h"
#include "sql/plpgsql/diagnostics.h"
#include "sql/plpgsql/query_runner.h"
#include "sql/types/array.h"
#include "sql/types/scratch_memory.h"

namespace tusker::sql::plpgsql {
namespace {

using Kind = StatementKind;

// How a statement has ended.
enum class Flow : uint8_t { kNext, kExit, kContinue, kReturn };

// Runs the control flow of one call.
class Interpreter {
 public:
  Interpreter(const Program& program, Host& host, const Invocation& invocation)
      : program_(program),
        host_(host),
        invocation_(invocation),
        table_types_(program, host, invocation.result_fields),
        frame_(program, host, table_types_),
        queries_(program, host, frame_) {}

  Value Run() {
    try {
      table_types_.DetectChanges();
      for (size_t index = 0; index < program_.input_slots.size(); ++index) {
        const Slot slot = program_.input_slots[index];
        // The fields of OLD and NEW have passed their domains.
        const Variable& variable = program_.variables[slot];
        frame_.Assign({slot}, {invocation_.arguments[index], variable.type,
                               program_.is_trigger ? variable.fields : RowShape()});
      }
      const Flow flow = RunStatement(*program_.block);
      current_ = nullptr;
      return MakeResult(flow);
    } catch (Error& error) {
      error.query_offset = -1;  // It is an offset into the routine's text, which the client has not sent.
      AppendContext(program_, current_, error.context);
      throw;
    }
  }

 private:
  Row GetOutputParameters() {
    memory::Arena& arena = frame_.GetScratchArena();
    const std::span<RowField> fields = arena.NewArray<RowField>(program_.output_slots.size());
    const std::span<Value> values = arena.NewArray<Value>(fields.size());
    for (size_t index = 0; index < fields.size(); ++index) {
      const Slot slot = program_.output_slots[index];
      const TypedValue variable = frame_.GetVariable(slot);
      if (!variable.value.IsNull() && table_types_.DetectChanges())
        table_types_.RequireCurrentFields(slot, frame_.GetFields(slot));
      fields[index].type = variable.type;
      values[index] = variable.value;
    }
    return {fields, values};
  }

  // The value of RETURN or RETURN NEXT, as a row of one column.
  Row EvaluateResult(const Fragment& expression) {
    memory::Arena& arena = frame_.GetScratchArena();
    const TypedValue result = frame_.Evaluate(expression);
    if (program_.result_type.oid == oid::kRecord && !IsRowType(result.type.oid) && !result.value.IsNull())
      ThrowError(sqlstate::kDatatypeMismatch,
                 "cannot return non-composite value from function returning composite type");
    return {{arena.New<RowField>(RowField{"", program_.result_type}), 1},
            {arena.New<Value>(ConvertValue(result, program_.result_type, frame_.GetFunctions(), arena)), 1}};
  }

  // `result` is from EvaluateResult. The fields of a record get no cast.
  void CheckResultFields(const Row& result) {
    if (program_.result_type.oid != oid::kRecord || invocation_.result_fields.empty() ||
        result.values[0].IsNull())
      return;
    RequireSameTypes(UnpackRecord(result.values[0], frame_.GetScratchArena()).fields,
                     invocation_.result_fields, frame_.GetFunctions());
  }

  Value MakeResult(Flow flow) {
    if (!program_.returns_set || !invocation_.result_set->IsEmpty()) table_types_.LockResultTables();
    if (program_.returns_set) return Value::Null();
    if (program_.result_type.oid == oid::kVoid) return program_.is_sql ? Value::Null() : Value::FromBytes("");
    if (!program_.output_slots.empty()) {
      result_ = GetOutputParameters();
    } else if (flow != Flow::kReturn) {
      if (program_.is_sql) return Value::Null();
      ThrowError(sqlstate::kFunctionExecutedNoReturnStatement,
                 "control reached end of function without RETURN");
    } else if (!program_.is_sql && !result_.values.empty()) {
      CheckResultFields(result_);
    }
    const RowShape fields = invocation_.result_fields;
    if (result_.fields.size() == 1 && result_.fields[0].type == program_.result_type &&
        (fields.empty() || result_.values[0].IsNull())) {
      return result_.values[0];
    }
    memory::Arena& arena = frame_.GetScratchArena();
    const RowField single_field{"", program_.result_type};
    const std::span<Value> row =
        ConvertResultRow(result_.fields, result_.values.data(),
                         fields.empty() ? RowShape(&single_field, 1) : fields, frame_.GetFunctions(), arena);
    return fields.empty() ? row[0] : PackRecord(fields, row.data(), arena);
  }

  void EnterStatement(const Statement& statement) {
    current_ = &statement;
    frame_.GetScratchArena().Reset();
  }

  bool IsTrue(const Fragment& condition) { return frame_.EvaluateAs(condition, oid::kBool).IsTrue(); }

  Flow RunStatements(StatementList statements) {
    io::CheckStackDepth();
    // That charge cannot be swapped out, so it must not last until a later statement waits.
    ScratchMemoryScope* const scratch_memory = ScratchMemoryScope::GetCurrent();
    const int64_t scratch_bytes = scratch_memory != nullptr ? scratch_memory->GetReservedBytes() : 0;
    for (const Statement* statement : statements) {
      const Flow flow = RunStatement(*statement);
      if (scratch_memory != nullptr) scratch_memory->ShrinkTo(scratch_bytes);
      if (flow != Flow::kNext) return flow;
    }
    return Flow::kNext;
  }

  Flow RunStatement(const Statement& statement) {
    EnterStatement(statement);
    switch (statement.kind) {
      case Kind::kBlock:
        return RunBlock(statement);
      case Kind::kAssign:
        frame_.AssignExpression(statement.targets[0], *statement.expressions[0]);
        break;
      case Kind::kIf:
      case Kind::kCase:
        return RunConditional(statement);
      case Kind::kLoop:
        return RunLoop(statement,
                       [&] { return statement.expressions.empty() || IsTrue(*statement.expressions[0]); });
      case Kind::kForInteger:
        return RunIntegerLoop(statement);
      case Kind::kForQuery:
        return RunQueryLoop(statement);
      case Kind::kForEach:
        return RunArrayLoop(statement);
      case Kind::kExit:
      case Kind::kContinue:
        if (!statement.expressions.empty() && !IsTrue(*statement.expressions[0])) break;
        exit_label_ = statement.label;
        return statement.kind == Kind::kExit ? Flow::kExit : Flow::kContinue;
      case Kind::kReturn:
        if (!statement.expressions.empty()) result_ = EvaluateResult(*statement.expressions[0]);
        return Flow::kReturn;
      case Kind::kReturnNext: {
        const Row row =
            statement.expressions.empty() ? GetOutputParameters() : EvaluateResult(*statement.expressions[0]);
        if (!statement.expressions.empty()) CheckResultFields(row);
        invocation_.result_set->AddResult(row.fields, row.values.data());
        break;
      }
      case Kind::kReturnQuery:
        queries_.AddRows(statement.query, *invocation_.result_set);
        break;
      case Kind::kReturnFirstRow: {
        const bool has_row = queries_.ReadFirstRow(statement.query, result_);
        const RowField single_field{"", program_.result_type};
        const RowShape fields = invocation_.result_fields;
        RequireAssignableColumns(result_.fields, fields.empty() ? RowShape(&single_field, 1) : fields);
        return has_row ? Flow::kReturn : Flow::kNext;
      }
      case Kind::kRaise:
        Raise(statement);
        break;
      case Kind::kAssert:
        CheckAssertion(statement, frame_);
        break;
      case Kind::kDiagnostics:
        AssignDiagnostics(statement);
        break;
      default:
        queries_.RunCommand(statement);
    }
    return Flow::kNext;
  }

  Flow RunBlock(const Statement& block) {
    for (const Slot slot : block.declarations) frame_.Initialize(slot);
    const Flow flow = block.branches.empty() ? RunStatements(block.body) : RunWithHandlers(block);
    return flow == Flow::kExit && !exit_label_.empty() && exit_label_ == block.label ? Flow::kNext : flow;
  }

  Flow RunWithHandlers(const Statement& block) {
    Flow flow = Flow::kNext;
    auto handler = block.branches.end();
    const auto find_handler = [&](SqlState state) {
      handler = std::ranges::find_if(block.branches, [&](const Branch& branch) {
        return std::ranges::any_of(branch.error_codes,
                                   [&](std::string_view code) { return DoesHandlerMatch(code, state); });
      });
      return handler != block.branches.end();
    };
    const uint64_t cursor_mark = queries_.GetCursorMark();
    std::optional<Error> error =
        host_.RunSubtransaction([&] { flow = RunStatements(block.body); }, find_handler);
    if (!error.has_value()) return flow;
    queries_.CloseCursorsSince(cursor_mark);
    AppendContext(program_, current_, error->context);
    frame_.Assign({block.slot}, {Value::FromBytes(error->sqlstate.GetCode()), oid::kText});
    frame_.Assign({block.slot + 1}, {Value::FromBytes(error->message), oid::kText});
    const absl::Cleanup restore_error = [this, outer = std::exchange(handled_error_, &*error)] {
      handled_error_ = outer;
    };
    return RunStatements(handler->body);
  }

  Flow RunConditional(const Statement& statement) {
    if (statement.slot != kNoSlot)
      frame_.Assign({statement.slot}, frame_.Evaluate(*statement.expressions[0]));
    for (const Branch& branch : statement.branches) {
      if (branch.condition == nullptr || IsTrue(*branch.condition)) return RunStatements(branch.body);
    }
    if (statement.kind == Kind::kCase)
      throw Error(sqlstate::kCaseNotFound, "case not found").WithHint("The CASE statement has no ELSE part.");
    return Flow::kNext;
  }

  // `start_iteration` returns false at the end of the loop.
  template <typename StartIteration>
  Flow RunLoop(const Statement& loop, StartIteration start_iteration) {
    Flow flow = Flow::kNext;
    bool has_iterated = false;
    for (; flow == Flow::kNext; has_iterated = true) {
      EnterStatement(loop);
      // Not before the first iteration: it may yield, and a short loop often runs while hot locks are held.
      if (has_iterated) frame_.GetFunctions().CheckInterrupts();
      if (!start_iteration()) break;
      flow = RunStatements(loop.body);
      if (flow == Flow::kContinue && (exit_label_.empty() || exit_label_ == loop.label)) flow = Flow::kNext;
    }
    if (loop.kind != Kind::kLoop && flow != Flow::kReturn) frame_.SetFound(has_iterated);
    return flow == Flow::kExit && (exit_label_.empty() || exit_label_ == loop.label) ? Flow::kNext : flow;
  }

  Flow RunIntegerLoop(const Statement& loop) {
    int64_t bounds[] = {0, 0, 1};
    for (size_t index = 0; index < loop.expressions.size(); ++index) {
      const Value value = frame_.EvaluateAs(*loop.expressions[index], oid::kInt4);
      if (value.IsNull())
        ThrowError(sqlstate::kNullValueNotAllowed, "a bound or the step of a FOR loop cannot be null");
      bounds[index] = value.GetInteger();
    }
    int64_t counter = bounds[0];
    const int64_t last = bounds[1];
    if (bounds[2] <= 0)
      ThrowError(sqlstate::kInvalidParameterValue, "BY value of FOR loop must be greater than zero");
    const int64_t step = loop.direction == FetchDirection::kBackward ? -bounds[2] : bounds[2];
    return RunLoop(loop, [&] {
      if (step > 0 ? counter > last : counter < last) return false;
      frame_.Assign({loop.slot}, {Value::FromInteger(std::exchange(counter, counter + step)), oid::kInt4});
      return true;
    });
  }

  Flow RunQueryLoop(const Statement& loop) {
    const std::unique_ptr<StoredResult> rows = queries_.StoreRows(loop);
    const absl::Cleanup end_loop = [this, was_set = host_.is_in_modifying_loop] {
      host_.is_in_modifying_loop = was_set;
    };
    host_.is_in_modifying_loop |= rows->is_from_modification;
    return RunLoop(loop, [&] {
      // Without any row, the targets become NULL.
      if (rows->position < std::max<int64_t>(rows->GetRowCount(), 1))
        frame_.AssignRow(loop.targets, rows->ReadRow(rows->position), /*is_next_row=*/rows->position > 0);
      return rows->position++ < rows->GetRowCount();
    });
  }

  Flow RunArrayLoop(const Statement& loop) {
    frame_.Assign({loop.slot}, frame_.Evaluate(*loop.expressions[0]));
    const TypedValue source = frame_.GetVariable(loop.slot);
    if (source.value.IsNull())
      ThrowError(sqlstate::kNullValueNotAllowed, "FOREACH expression must not be null");
    if (!IsArrayType(source.type.oid))
      ThrowError(sqlstate::kDatatypeMismatch, "FOREACH expression must yield an array");
    const ArrayView array(source.value);
    if (loop.count > std::ssize(array.GetDimensions())) {
      ThrowError(sqlstate::kArraySubscriptError, "slice dimension ({}) is out of the valid range 0..{}",
                 loop.count, array.GetDimensions().size());
    }
    const std::span<const ArrayDimension> slice_dimensions = array.GetDimensions().last(loop.count);
    size_t slice_size = 1;
    for (const ArrayDimension dimension : slice_dimensions) slice_size *= dimension.length;
    size_t index = 0;
    return RunLoop(loop, [&] {
      if (index == array.GetElementCount()) return false;
      memory::Arena& arena = frame_.GetScratchArena();
      const std::span<Value> elements = arena.NewArray<Value>(slice_size);
      for (Value& element : elements) element = array.GetElement(index++);
      const RowField field{"", GetElementType(source.type.oid)};
      if (loop.count > 0) {
        frame_.Assign(loop.targets[0],
                      {MakeArray(field.type.oid, elements, slice_dimensions, arena), source.type});
      } else if (loop.targets.size() == 1) {
        frame_.Assign(loop.targets[0], {elements[0], field.type});
      } else {
        const bool has_fields = IsRowType(field.type.oid) && !elements[0].IsNull();
        frame_.AssignRow(loop.targets,
                         has_fields ? UnpackRecord(elements[0], arena) : Row{{&field, 1}, elements});
      }
      return true;
    });
  }

  const Error& GetHandledError(std::string_view command) const {
    if (handled_error_ == nullptr)
      ThrowError(sqlstate::kStackedDiagnosticsAccessedWithoutActiveHandler,
                 "{} cannot be used outside an exception handler", command);
    return *handled_error_;
  }

  void Raise(const Statement& statement) {
    if (!statement.text.has_value() && statement.condition.empty() && statement.options.empty()) {
      Error error = GetHandledError("RAISE without parameters");
      current_ = nullptr;  // The error has the line at which it first occurred.
      throw std::move(error);
    }
    Error error = MakeRaisedError(statement, frame_);
    if (statement.severity.empty()) throw std::move(error);
    host_.SendNotice(statement.severity, error);
  }

  void AssignDiagnostics(const Statement& statement) {
    for (size_t index = 0; index < statement.targets.size(); ++index) {
      const std::string_view name = statement.options[index].name;
      std::string text;
      if (statement.is_stacked) text = GetStackedDiagnostic(GetHandledError("GET STACKED DIAGNOSTICS"), name);
      if (name == "pg_context") AppendContext(program_, &statement, text);
      frame_.Assign(statement.targets[index],
                    name == "row_count" ? TypedValue{Value::FromInteger(queries_.GetRowCount()), oid::kInt8}
                                        : TypedValue{Value::FromBytes(text), oid::kText});
    }
  }

  const Program& program_;
  Host& host_;
  const Invocation& invocation_;
  TableTypes table_types_;
  Frame frame_;
  QueryRunner queries_;
  const Statement* current_ = nullptr;
  const Error* handled_error_ = nullptr;  // Of the innermost handler that is running.
  std::string_view exit_label_;           // During Flow::kExit and Flow::kContinue.
  Row result_;                            // During Flow::kReturn. Nothing resets the scratch arena then.
};

}  // namespace

Value RunProgram(const Program& program, Host& host, const Invocation& invocation) {
  if (program.block == nullptr) return RunProgram(host.LoadBody(program), host, invocation);
  return Interpreter(program, host, invocation).Run();
}

}  // namespace tusker::sql::plpgsql
