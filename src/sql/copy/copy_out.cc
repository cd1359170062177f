#include <fmt/ranges.h>

#include <optional>

#include "common/encoding.h"
#include "common/error.h"
#include "sql/catalog/object_names.h"
#include "sql/copy/copy.h"
#include "sql/copy/copy_target.h"
#include "sql/copy/record_writer.h"
#include "sql/executor/execution.h"
#include "sql/executor/row_store.h"
#include "sql/parser/parser.h"
#include "sql/table/query_locks.h"
#include "sql/table/write_program.h"
#include "sql/types/format.h"
#include "transaction/cursor.h"

namespace tusker::sql {

class CopyOut::Implementation {
 public:
  Implementation(ExecutionContext& context, const ast::CopyStatement& statement) : context_(context) {
    if (statement.query != nullptr) {
      OpenQuery(*statement.query);
    } else {
      OpenTable(statement);
    }
    options_ = ParseCopyOptions(statement.options, /*is_from=*/false, target_.column_names);
    options_.force_quote.resize(types_.size());
  }

  bool IsBinary() const { return options_.format == CopyFormat::kBinary; }
  int GetColumnCount() const { return static_cast<int>(types_.size()); }
  int64_t GetRowCount() const { return row_count_; }

  bool ReadMessage(std::string& output) {
    if (spilled_index_ < spilled_messages_.GetRecordCount()) {
      output.append(spilled_reader_.Read(spilled_index_++));
    } else if (deferred_error_) {
      throw Error(*deferred_error_);
    } else if (has_unspilled_row_) {
      has_unspilled_row_ = false;
      AppendRow(output);
    } else {
      return ProduceMessage(output);
    }
    return true;
  }

  const BoundStatement* FindQuery() const { return plan_ ? &plan_->GetStatement() : nullptr; }

  void SpillRemainingMessages() {
    spilled_reader_.ReleaseMemory();
    if (spilled_index_ == spilled_messages_.GetRecordCount()) {
      spilled_messages_.Clear();
      spilled_index_ = 0;
    }
    try {
      for (std::string message; has_unspilled_row_ || ReadRow(); message.clear()) {
        AppendRow(message);
        const std::string_view record = message;
        has_unspilled_row_ = !spilled_messages_.TryAppendSpilled({&record, 1});
        if (has_unspilled_row_) break;
      }
    } catch (Error& error) {
      if (!CanDeferError(error)) throw;
      deferred_error_ = std::move(error);
      has_unspilled_row_ = false;
      is_exhausted_ = true;
    }
    spilled_messages_.TrySpill();
    if (has_unspilled_row_) return;
    execution_.reset();
    cursor_.reset();
  }

 private:
  bool ProduceMessage(std::string& output) {
    if (has_ended_) return false;
    if (!std::exchange(has_started_, true)) {
      if (options_.header != CopyHeader::kAbsent) {
        AppendHeaderLine(output);
        return true;
      }
      if (IsBinary()) output.append(kBinaryCopySignature).append(2 * sizeof(int32_t), '\0');
    }
    if (!ReadRow()) {
      has_ended_ = true;
      if (IsBinary()) AppendBigEndian<int16_t>(output, -1);
      return IsBinary();
    }
    AppendRow(output);
    return true;
  }

  void AppendRow(std::string& output) { IsBinary() ? AppendBinaryRow(output) : AppendLine(output); }

  void OpenTable(const ast::CopyStatement& statement) {
    target_ = OpenCopyTarget(context_, statement);
    if (target_.has_policies) return OpenVisibleRows(std::exchange(target_, {}));
    program_ = &WriteProgram::Get(context_, *target_.table);
    for (const int index : target_.columns) types_.push_back(target_.table->columns[index].type_oid);
    table_row_.resize(types_.size());
    cursor_.emplace().Open(context_.transaction, target_.table->tree_id, {},
                           {.is_bulk = true, .reserves_buffer = true});
  }

  void OpenVisibleRows(CopyTarget target) {
    for (std::string& name : target.column_names) name = QuoteIdentifier(name);
    const std::string text =
        fmt::format("SELECT {} FROM {}", fmt::join(target.column_names, ", "),
                    FormatQualifiedName(*target.catalog, target.table->schema_oid, target.table->name));
    memory::Arena arena(context_.accountant, memory::Consumer::kParser);
    OpenQuery(*ParseQuery(text, arena));
  }

  void OpenQuery(const ast::Query& query) {
    const std::vector<Oid> search_path = context_.functions.GetSearchPathOids();
    BindContext context{nullptr, search_path, context_.functions, &context_.accountant};
    std::unique_ptr<BoundStatement> statement = BindAndLockQuery(context_, query, context);
    plan_.emplace(std::move(statement), context, context_.catalog.GetCatalog(),
                  PlanOptions{&context_.transaction});
    if (!plan_->ReturnsRows())
      ThrowError(sqlstate::kFeatureNotSupported, "COPY query must have a RETURNING clause");
    for (const BoundOutput& output : plan_->GetOutputs()) {
      target_.column_names.emplace_back(output.name);
      types_.push_back(output.expression->type.oid);
    }
    execution_ = std::make_unique<Execution>(*plan_, context_, std::span<const Value>());
  }

  bool ReadRow() {
    if (is_exhausted_) return false;
    row_ = execution_ != nullptr ? execution_->Next() : ReadTableRow();
    is_exhausted_ = row_ == nullptr;
    if (!is_exhausted_) ++row_count_;
    return !is_exhausted_;
  }

  const Value* ReadTableRow() {
    if (!cursor_->Next()) return nullptr;
    const transaction::RowView stored_row = cursor_->GetRow();
    for (size_t position = 0; position < table_row_.size(); ++position) {
      table_row_[position] = program_->DecodeColumn(stored_row, target_.columns[position]);
    }
    static constexpr Value kRowWithoutColumns;
    return table_row_.empty() ? &kRowWithoutColumns : table_row_.data();
  }

  void AppendHeaderLine(std::string& output) const {
    for (size_t position = 0; position < types_.size(); ++position) {
      if (position > 0) output.push_back(options_.delimiter);
      const size_t field_offset = output.size();
      output.append(target_.column_names[position]);
      EscapeCopyField(options_, /*is_quote_forced=*/false, types_.size() == 1, field_offset, output);
    }
    output.push_back('\n');
  }

  void AppendLine(std::string& output) {
    for (size_t position = 0; position < types_.size(); ++position) {
      if (position > 0) output.push_back(options_.delimiter);
      if (row_[position].IsNull()) {
        output.append(options_.null_text);
        continue;
      }
      const size_t field_offset = output.size();
      FormatText(types_[position], row_[position], context_.functions, output);
      EscapeCopyField(options_, options_.force_quote[position], types_.size() == 1, field_offset, output);
    }
    output.push_back('\n');
  }

  void AppendBinaryRow(std::string& output) const {
    AppendBigEndian<int16_t>(output, types_.size());
    for (size_t position = 0; position < types_.size(); ++position) {
      AppendBigEndian<int32_t>(output, -1);
      if (row_[position].IsNull()) continue;
      const size_t value_offset = output.size();
      FormatBinary(types_[position], row_[position], context_.functions, output);
      StoreBigEndian<int32_t>(&output[value_offset - sizeof(int32_t)], output.size() - value_offset);
    }
  }

  ExecutionContext& context_;
  CopyTarget target_;  // For a query, only the names of the columns.
  std::vector<Oid> types_;
  CopyOptions options_;

  const WriteProgram* program_ = nullptr;
  std::optional<transaction::Cursor> cursor_;
  std::vector<Value> table_row_;
  std::optional<Plan> plan_;
  std::unique_ptr<Execution> execution_;

  RowStore spilled_messages_{context_.spill_space, context_.accountant};
  RowStore::Reader spilled_reader_{spilled_messages_};
  uint64_t spilled_index_ = 0;

  const Value* row_ = nullptr;
  std::optional<Error> deferred_error_;  // It follows the spilled messages.
  bool has_started_ = false;
  bool is_exhausted_ = false;
  bool has_ended_ = false;
  bool has_unspilled_row_ = false;  // `row_` follows the spilled messages.
  int64_t row_count_ = 0;
};

CopyOut::CopyOut(ExecutionContext& context, const ast::CopyStatement& statement)
    : implementation_(std::make_unique<Implementation>(context, statement)) {}
CopyOut::~CopyOut() = default;

bool CopyOut::IsBinary() const { return implementation_->IsBinary(); }
int CopyOut::GetColumnCount() const { return implementation_->GetColumnCount(); }
bool CopyOut::ReadMessage(std::string& output) { return implementation_->ReadMessage(output); }
void CopyOut::SpillRemainingMessages() { implementation_->SpillRemainingMessages(); }
const BoundStatement* CopyOut::FindQuery() const { return implementation_->FindQuery(); }
int64_t CopyOut::GetRowCount() const { return implementation_->GetRowCount(); }

}  // namespace tusker::sql
