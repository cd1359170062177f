#include "sql/table/table_writer.h"

#include <vector>

#include "common/error.h"
#include "io/fiber.h"
#include "sql/catalog/table_access.h"
#include "sql/expression/execution_context.h"
#include "sql/table/row_writer.h"

namespace tusker::sql {
namespace {

constexpr size_t kMaxIdleWriterCount = 8;

// Closed writers, whose buffers the thread's next statements reuse.
TUSKER_THREAD_LOCAL_ACCESSOR std::vector<std::unique_ptr<RowWriter>>& GetIdleWriters() {
  thread_local std::vector<std::unique_ptr<RowWriter>> writers;
  return writers;
}

}  // namespace

TableWriter::TableWriter(ExecutionContext& context, const Table& table, TableWriter* first)
    : engine_(context.transaction.GetEngine()) {
  RequireWritable(table);
  std::vector<std::unique_ptr<RowWriter>>& idle_writers = GetIdleWriters();
  if (idle_writers.empty()) {
    writer_ = std::make_unique<RowWriter>();
  } else {
    writer_ = std::move(idle_writers.back());
    idle_writers.pop_back();
  }
  writer_->Open(context, table, first != nullptr ? &first->writer_->GetEvents() : nullptr);
}

TableWriter::~TableWriter() {
  if (!writer_->Close()) return;
  std::vector<std::unique_ptr<RowWriter>>& idle_writers = GetIdleWriters();
  if (idle_writers.size() < kMaxIdleWriterCount) idle_writers.push_back(std::move(writer_));
}

void TableWriter::BeginStatement(uint8_t event, std::span<const int> assigned_columns) {
  writer_->BeginStatement({event, assigned_columns});
}

void TableWriter::EndStatement() { writer_->EndStatement(); }

bool TableWriter::CallsRoutines() const { return writer_->CallsRoutines(); }

void TableWriter::PostponeParentChecks() { writer_->PostponeParentChecks(); }

void TableWriter::SetSuppliedColumns(std::span<const int> columns) { writer_->SetSuppliedColumns(columns); }

bool TableWriter::FireBeforeInsert(std::span<Value> row) { return writer_->FireBeforeInsert(row); }

void TableWriter::Insert(std::span<Value> row) {
  engine_.RequireSpace();
  writer_->Insert(row);
}

void TableWriter::InsertBatched(std::span<Value> row, int64_t row_number) {
  engine_.RequireSpace();
  writer_->InsertBatched(row, row_number);
}

std::optional<int64_t> TableWriter::GetFailedRowNumber() const { return writer_->GetFailedRowNumber(); }

bool TableWriter::InsertUnlessConflicting(std::span<Value> row, std::span<const Index* const> arbiters) {
  engine_.RequireSpace();
  return writer_->InsertUnlessConflicting(row, arbiters);
}

std::optional<transaction::Entry> TableWriter::LockConflictingRow() { return writer_->LockConflictingRow(); }

bool TableWriter::Update(std::string_view key, transaction::RowView old_row, std::span<Value> new_row,
                         std::span<const int> assigned_columns) {
  engine_.RequireSpace();
  return writer_->Update(key, old_row, new_row, assigned_columns);
}

bool TableWriter::CheckIsolatedUpdate(transaction::RowView old_row, std::span<Value> new_row,
                                      std::span<const int> assigned_columns) {
  return writer_->CheckIsolatedUpdate(old_row, new_row, assigned_columns);
}

bool TableWriter::Delete(std::string_view key, transaction::RowView old_row) {
  return writer_->Delete(key, old_row);
}

std::string_view TableWriter::GetWrittenKey() const { return writer_->GetWrittenKey(); }

bool TableWriter::TakeIndexMiss() { return writer_->TakeIndexMiss(); }

void TableWriter::PrefetchMissedIndexes(std::string_view key, transaction::RowView row) {
  writer_->PrefetchMissedIndexes(key, row);
}

void TableWriter::Finish() { writer_->Finish(); }

void TableWriter::SetPolicyCheck(std::function<void(bool is_update)> check) {
  writer_->SetPolicyCheck(std::move(check));
}

}  // namespace tusker::sql
