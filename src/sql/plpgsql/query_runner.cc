#include "sql/plpgsql/query_runner.h"

#include <algorithm>

#include "sql/plpgsql/extra_checks.h"

namespace tusker::sql::plpgsql {

void QueryRunner::RunCommand(const Statement& statement) {
  switch (statement.kind) {
    case StatementKind::kCall:
      return RunCall(statement);
    case StatementKind::kOpen:
      if (open_cursors_.contains(statement.slot))
        ThrowError(sqlstate::kDuplicateCursor, "cursor \"{}\" already in use",
                   program_.variables[statement.slot].name);
      open_cursors_.emplace(statement.slot, OpenCursor{StoreRows(statement), opened_cursor_count_++});
      return;
    case StatementKind::kFetch:
      return RunFetch(statement);
    case StatementKind::kClose:
      GetOpenCursor(statement.slot);
      open_cursors_.erase(statement.slot);
      return;
    case StatementKind::kCommit:
    case StatementKind::kRollback:
      host_.EndTransaction(statement.kind == StatementKind::kCommit, statement.is_chained);
      return open_cursors_.clear();
    default:
      return RunQuery(statement);
  }
}

void QueryRunner::CloseCursorsSince(uint64_t mark) {
  std::erase_if(open_cursors_, [mark](const auto& entry) { return entry.second.mark >= mark; });
}

void QueryRunner::SetOutcome(int64_t row_count) {
  row_count_ = row_count;
  frame_.SetFound(row_count > 0);
}

StatementResult QueryRunner::ExecuteForRows(const Query& query, RowSink& sink) {
  const StatementResult result = frame_.Execute(query, sink);
  if (!result.returns_rows) {
    ThrowError(program_.is_sql ? sqlstate::kInvalidFunctionDefinition : sqlstate::kInvalidCursorDefinition,
               "a statement that returns no rows cannot be used as a query");
  }
  return result;
}

std::unique_ptr<StoredResult> QueryRunner::StoreRows(const Statement& statement) {
  const Query& query = statement.query;
  for (size_t index = 0; !query.is_dynamic && index < query.arguments.size(); ++index)
    frame_.Assign({program_.variables[statement.slot].cursor_parameters[index]},
                  frame_.Evaluate(*query.arguments[index]));
  auto rows = std::make_unique<StoredResult>(host_.GetContext());
  rows->is_from_modification = ExecuteForRows(query, *rows).is_modification;
  return rows;
}

void QueryRunner::AddRows(const Query& query, ResultSet& result_set) {
  result_set.BeginQuery(/*allows_casts=*/program_.is_sql);
  SetOutcome(static_cast<int64_t>(ExecuteForRows(query, result_set).row_count));
}

bool QueryRunner::ReadFirstRow(const Query& query, Row& row) {
  FirstRowSink sink(frame_.GetScratchArena(), 1);
  ExecuteForRows(query, sink);
  row = sink.GetRow();
  return sink.GetRowCount() > 0;
}

void QueryRunner::RunQuery(const Statement& statement) {
  const bool has_into = !statement.targets.empty();
  const bool is_static = !statement.query.is_dynamic;
  const auto counts_rows = [&] {
    return statement.is_strict ||
           IsExtraCheckEnabled(frame_.GetFunctions(), kExtraErrorsSetting, "too_many_rows") ||
           IsExtraCheckEnabled(frame_.GetFunctions(), kExtraWarningsSetting, "too_many_rows");
  };
  FirstRowSink sink(frame_.GetScratchArena(), !has_into || (!is_static && !statement.is_strict) ? UINT64_MAX
                                              : counts_rows()                                   ? 2
                                                                                                : 1);
  const StatementResult result = frame_.Execute(statement.query, sink);
  row_count_ = static_cast<int64_t>(result.row_count);
  if (is_static && result.is_query) frame_.SetFound(row_count_ > 0);
  if (!has_into) {
    if (statement.kind == StatementKind::kPerform || !is_static || !result.returns_rows) return;
    throw Error(sqlstate::kSyntaxError, "query has no destination for result data")
        .WithHint("Use PERFORM to discard the result of a SELECT.");
  }
  if (!result.returns_rows)
    ThrowError(sqlstate::kSyntaxError, "INTO used with a command that cannot return data");
  if (sink.GetRowCount() == 0 && statement.is_strict)
    ThrowError(sqlstate::kNoDataFound, "query returned no rows");
  if (sink.GetRowCount() > 1 && (statement.is_strict || (is_static && result.is_modification)))
    ThrowError(sqlstate::kTooManyRows, "query returned more than one row");
  if (sink.GetRowCount() > 1 && is_static)
    ReportExtraCheck(host_, "too_many_rows", sqlstate::kTooManyRows, "query returned more than one row");
  frame_.AssignRow(statement.targets, sink.GetRow());
}

void QueryRunner::RunCall(const Statement& statement) {
  FirstRowSink sink(frame_.GetScratchArena(), 1);
  frame_.Execute(statement.query, sink);
  const Row& row = sink.GetRow();
  for (size_t index = 0; index < row.fields.size(); ++index) {
    const int argument_index = sink.GetOutputArguments()[index];
    if (argument_index < 0 || statement.targets[argument_index].slot == kNoSlot) {
      ThrowError(sqlstate::kSyntaxError, "the argument for output parameter \"{}\" is not a variable",
                 row.fields[index].name);
    }
    const Target& target = statement.targets[argument_index];
    if (program_.variables[target.slot].is_constant)
      ThrowError(sqlstate::kErrorInAssignment, "variable \"{}\" is declared CONSTANT",
                 program_.variables[target.slot].name);
    frame_.Assign(target, {row.values[index], row.fields[index].type});
  }
}

StoredResult& QueryRunner::GetOpenCursor(Slot slot) {
  const auto cursor = open_cursors_.find(slot);
  if (cursor == open_cursors_.end())
    ThrowError(sqlstate::kInvalidCursorName, "cursor \"{}\" does not exist", program_.variables[slot].name);
  return *cursor->second.rows;
}

void QueryRunner::RunFetch(const Statement& statement) {
  StoredResult& cursor = GetOpenCursor(statement.slot);
  const int64_t end_position = cursor.GetRowCount() + 1;
  int64_t count = std::min(statement.count, end_position);
  if (!statement.expressions.empty()) {
    const Value value = frame_.EvaluateAs(*statement.expressions[0], oid::kInt4);
    if (value.IsNull())
      ThrowError(sqlstate::kNullValueNotAllowed, "relative or absolute cursor position is null");
    count = value.GetInteger();
  }
  if (statement.direction == FetchDirection::kBackward) count = -count;
  const int64_t start = statement.direction != FetchDirection::kAbsolute ? cursor.position
                        : count < 0                                      ? end_position
                                                                         : 0;
  cursor.position = std::clamp<int64_t>(start + count, 0, end_position);
  const int64_t current_row_count = cursor.position > 0 && cursor.position < end_position ? 1 : 0;
  const int64_t passed_row_count = std::max<int64_t>(std::abs(cursor.position - start) - 1, 0);
  SetOutcome(current_row_count + (statement.direction <= FetchDirection::kBackward ? passed_row_count : 0));
  if (!statement.targets.empty()) frame_.AssignRow(statement.targets, cursor.ReadRow(cursor.position - 1));
}

}  // namespace tusker::sql::plpgsql
