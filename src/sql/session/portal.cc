#include "sql/session/portal.h"

#include <algorithm>

#include "sql/executor/row_codec.h"

namespace tusker::sql {
namespace {

constexpr size_t kMaxRetainedKeyBytes = 2048;
constexpr size_t kMaxRetainedLiteralCount = 64;

const Value* ProduceRow(Portal& portal) {
  if (portal.is_exhausted) {
    if (portal.stored_rows == nullptr || !portal.stored_rows->error) return nullptr;
    portal.is_producing = true;
    throw Error(*portal.stored_rows->error);
  }
  Execution& execution = *portal.workspace->execution;
  portal.is_producing = true;
  const Value* row = execution.Next();
  // A row that has left the execution and is not stored is lost, so an exception here fails the cursor too.
  if (row != nullptr && portal.stored_rows != nullptr) portal.stored_rows->Append(row);
  portal.is_producing = false;
  if (row != nullptr) {
    ++portal.produced_count;
    return row;
  }
  if (!portal.returns_rows) portal.row_count = execution.GetRowCount();
  portal.is_exhausted = true;
  portal.ReleaseExecution();
  EndEngineStatement(portal);
  return nullptr;
}

}  // namespace

void StoredRows::Append(const Value* row) {
  record_.clear();
  for (size_t index = 0; index < row_.size(); ++index) AppendValue(row[index], record_);
  store_.Append(record_);
}

const Value* StoredRows::Read(uint64_t index) {
  static constexpr Value kRowWithoutColumns;
  const char* input = reader_.Read(index).data();
  for (Value& value : row_) input = ReadValue(input, value);
  return row_.empty() ? &kRowWithoutColumns : row_.data();
}

void StoredRows::TrySpill() {
  reader_.ReleaseMemory();
  std::string().swap(record_);
  store_.TrySpill();
}

Workspace& Portal::GetWorkspace(bool is_lock_holder) {
  if (workspace == nullptr) workspace = workspace_pool.Acquire(is_lock_holder);
  return *workspace;
}

void Portal::ReleaseExecution() {
  copy_in.reset();
  copy_out.reset();
  if (workspace != nullptr) ReleaseWorkspace(workspace_pool, std::exchange(workspace, nullptr));
}

void Portal::ReleaseParameters(memory::Accountant& accountant) {
  parameters.clear();
  std::string().swap(parameter_bytes);
  std::destroy_at(&arena);  // Reset would keep a block.
  std::construct_at(&arena, accountant, memory::Consumer::kSessions);
}

void ReleaseWorkspace(ObjectPool<Workspace>& pool, ObjectPool<Workspace>::Entry* workspace) {
  workspace->execution.reset();
  workspace->arena.Reset();
  workspace->scratch_arena.Reset();
  workspace->is_scanned = false;
  workspace->streaming_slot.Release();
  if (workspace->scanned.key.capacity() > kMaxRetainedKeyBytes ||
      workspace->scanned.literals.capacity() > kMaxRetainedLiteralCount) {
    const ScannedStatement discarded = std::move(workspace->scanned);
  }
  pool.Release(workspace);
}

const Value* StepPortal(Portal& portal, bool is_backward) {
  if (!is_backward) return SeekPortal(portal, portal.position + 1);
  return SeekPortal(portal, portal.position == 0 ? 0 : portal.position - 1);
}

const Value* SeekPortal(Portal& portal, uint64_t position) {
  if (position > portal.produced_count) {
    const Value* row = nullptr;
    while (position > portal.produced_count && (row = ProduceRow(portal)) != nullptr) {
    }
    portal.position = row != nullptr ? position : portal.produced_count + 1;
    return row;
  }
  if (position == 0 && portal.position == 0) return nullptr;
  if (portal.stored_rows == nullptr || (position <= portal.position && !portal.is_scrollable)) {
    throw Error(sqlstate::kObjectNotInPrerequisiteState, "cursor can only scan forward")
        .WithHint("Declare it with the SCROLL option to fetch backward.");
  }
  portal.position = position;
  return position == 0 ? nullptr : portal.stored_rows->Read(position - 1);
}

bool SpillPortal(Portal& portal, uint64_t requested_count, absl::FunctionRef<bool()> should_stop) {
  if (portal.stored_rows != nullptr) portal.stored_rows->TrySpill();
  if (portal.is_exhausted) return false;
  requested_count -= std::min(requested_count, portal.produced_count - portal.position);
  portal.is_producing = true;
  const bool is_complete = portal.workspace->execution->SpillRemainingRows(requested_count, should_stop);
  portal.is_producing = false;
  return is_complete;
}

void DiscardRows(Portal& portal) {
  portal.ReleaseExecution();
  portal.stored_rows.reset();
  portal.is_producing = portal.is_exhausted = false;
  portal.produced_count = portal.position = 0;
}

void ValidateFormatCount(Formats formats, size_t column_count) {
  if (formats.codes.size() > 1 && formats.codes.size() != column_count) {
    ThrowError(sqlstate::kProtocolViolation, "bind message has {} result formats but query has {} columns",
               formats.codes.size(), column_count);
  }
}

void EndEngineStatement(Portal& portal) {
  if (portal.statement.IsOpen()) portal.transaction->EndStatement(portal.statement);
}

void ClosePortal(Portal& portal) {
  portal.state = Portal::State::kClosed;
  portal.ReleaseExecution();
  EndEngineStatement(portal);
  portal.stored_rows.reset();
}

}  // namespace tusker::sql
