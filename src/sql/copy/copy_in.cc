#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>

#include "common/error.h"
#include "io/fiber.h"
#include "sql/binder/binder.h"
#include "sql/catalog/identifiers.h"
#include "sql/catalog/privileges.h"
#include "sql/copy/copy.h"
#include "sql/copy/copy_target.h"
#include "sql/copy/record_reader.h"
#include "sql/expression/compiled_expression.h"
#include "sql/table/table_writer.h"
#include "sql/types/format.h"

namespace tusker::sql {
namespace {

std::string Abbreviate(std::string_view text) {
  constexpr size_t kMaxQuotedBytes = 100;
  return std::string(TruncateUtf8(text, kMaxQuotedBytes)) + (text.size() > kMaxQuotedBytes ? "..." : "");
}

CopyOptions MakeOptions(ExecutionContext& context, const ast::CopyStatement& statement,
                        const CopyTarget& target) {
  CopyOptions options = ParseCopyOptions(statement.options, /*is_from=*/true, target.column_names);
  // The session of a restore has this setting off. A dump of PostgreSQL has a value's U+FEFF unescaped, and
  // never a byte order mark.
  options.skips_byte_order_mark = options.format == CopyFormat::kCsv || !context.functions.IsRestoringDump();
  return options;
}

}  // namespace

class CopyIn::Implementation {
 public:
  Implementation(ExecutionContext& context, const ast::CopyStatement& statement)
      : context_(context),
        target_(OpenCopyTarget(context, statement)),
        options_(MakeOptions(context, statement, target_)),
        reader_(options_, target_.columns.size(), context.accountant),
        writer_(context, *target_.table),
        arena_(context.accountant, memory::Consumer::kOperators),
        row_(target_.table->columns.size()),
        expects_header_(options_.header != CopyHeader::kAbsent) {
    for (const int index : target_.columns) types_.push_back(target_.table->columns[index].GetType());
    CompileExpressions(statement.where);
    writer_.SetSuppliedColumns(target_.columns);
    writer_.BeginStatement(trigger_type::kInsert);
  }

  bool IsBinary() const { return options_.format == CopyFormat::kBinary; }
  int GetColumnCount() const { return static_cast<int>(target_.columns.size()); }

  void Write(std::string_view data) {
    reader_.Feed(data);
    LoadRecords();
  }

  int64_t Finish() {
    reader_.FeedEnd();
    LoadRecords();
    if (expects_header_ && options_.header == CopyHeader::kMatch) {
      ThrowError(sqlstate::kBadCopyFileFormat, "the COPY data has no header line");
    }
    try {
      writer_.Finish();
    } catch (Error& error) {
      if (writer_.GetFailedRowNumber().has_value()) error.context = DescribePosition();
      throw;
    }
    return row_count_;
  }

 private:
  // What an error is about.
  enum class Step : uint8_t { kSplitting, kCheckingLine, kConverting, kWriting };

  struct ColumnDefault {
    int column_index;
    const CompiledExpression* expression;
  };

  void CompileExpressions(const ast::Expression* where) {
    const Table& table = *target_.table;
    const std::vector<Oid> search_path = context_.functions.GetSearchPathOids();
    const BindContext context{target_.catalog, search_path, context_.functions, &context_.accountant};
    expressions_ = MakeExpressionStatement(&table, context);
    for (int index = 0; index < static_cast<int>(table.columns.size()); ++index) {
      const Column& column = table.columns[index];
      const bool has_default =
          column.default_sequence_oid != 0 || !column.default_expression.empty() || column.domain_oid != 0;
      if (!has_default || std::count(target_.columns.begin(), target_.columns.end(), index) > 0) continue;
      defaults_.push_back({index, CompileExpression(*BindColumnDefault(column, context, *expressions_),
                                                    expressions_->arena)});
    }
    if (where == nullptr) return;
    const BoundExpression* condition =
        BindExpression(*where, {ExpressionUsage::kCopyWhere, &table}, context, *expressions_);
    VisitColumns(*condition, [&](ColumnId id) {
      PrivilegeChecker(*target_.catalog, context_.functions).RequireAll(table, privilege::kSelect);
      if (!table.columns[id].generation_expression.empty())
        ThrowNotSupported("a generated column in COPY's WHERE");
    });
    filter_ = CompileExpression(*condition, expressions_->arena);
  }

  void LoadRecords() {
    try {
      for (step_ = Step::kSplitting; reader_.ReadRecord(); step_ = Step::kSplitting) {
        step_ = Step::kCheckingLine;
        // With one column, a blank line is a value.
        if (types_.size() > 1 && IsBlankLine()) continue;
        const bool may_be_header = std::exchange(expects_header_, false);
        if (may_be_header && options_.header == CopyHeader::kMatch) {
          MatchHeader();
        } else if (!may_be_header || (reader_.GetFirstLineNumber() > 1 && !NamesEveryColumn())) {
          LoadRecord(reader_.GetFields());
        }
        context_.transaction.CheckInterruption();
        io::YieldIfNeeded();
      }
    } catch (Error& error) {
      error.context = DescribePosition();
      if (error.hint.empty() && !IsBinary()) error.hint = SuggestFix();
      throw;
    }
  }

  bool IsBlankLine() const {
    return !IsBinary() && reader_.GetFields().size() == 1 &&
           reader_.GetText().find_first_not_of(' ') == std::string_view::npos;
  }

  std::string SuggestFix() const {
    const std::string_view line = reader_.GetText();
    if (step_ == Step::kSplitting) {
      return line.starts_with("\xff\xfe") || line.starts_with("\xfe\xff")
                 ? "The data is UTF-16. Save it as UTF-8."
                 : "";
    }
    if (reader_.GetFields().size() > 1 || types_.size() < 2) return "";
    const size_t offset =
        line.find_first_of(";\t|") != std::string_view::npos ? line.find_first_of(";\t|") : line.find(',');
    if (offset == std::string_view::npos || line[offset] == options_.delimiter) return "";
    return fmt::format("The line has only one field. The data may need the option DELIMITER {}.",
                       line[offset] == '\t' ? "E'\\t'" : QuoteLiteral(line.substr(offset, 1)));
  }

  // The position of the column that a header field names: exactly, or else ignoring case and outer spaces.
  size_t FindHeaderColumn(std::string_view field) const {
    const std::vector<std::string>& names = target_.column_names;
    const std::string text(field);
    auto name = std::find(names.begin(), names.end(), text);
    if (name == names.end()) {
      name = std::find_if(names.begin(), names.end(), [&](const std::string& each) {
        return absl::EqualsIgnoreCase(absl::StripAsciiWhitespace(text), each);
      });
    }
    return name - names.begin();
  }

  // PostgreSQL takes a blank first line for the header. Only the columns' names show that the line after it
  // is no row.
  bool NamesEveryColumn() const {
    const std::span<const CopyField> fields = reader_.GetFields();
    return fields.size() == types_.size() && std::ranges::all_of(fields, [&](const CopyField& field) {
             return FindHeaderColumn(field.bytes) < types_.size();
           });
  }

  void MatchHeader() const {
    const std::span<const CopyField> fields = reader_.GetFields();
    if (fields.size() != target_.column_names.size()) {
      ThrowError(sqlstate::kBadCopyFileFormat, "wrong number of fields in header line: got {}{}, expected {}",
                 fields.size() > types_.size() ? "at least " : "", fields.size(), types_.size());
    }
    for (size_t position = 0; position < fields.size(); ++position) {
      if (FindHeaderColumn(fields[position].bytes) == position) continue;
      ThrowError(sqlstate::kBadCopyFileFormat,
                 "column name mismatch in header line field {}: got \"{}\", expected \"{}\"", position + 1,
                 Abbreviate(fields[position].bytes), target_.column_names[position]);
    }
  }

  void LoadRecord(std::span<const CopyField> fields) {
    if (types_.empty() && reader_.GetText().empty()) fields = {};
    if (fields.size() > types_.size()) {
      throw Error(sqlstate::kBadCopyFileFormat, "extra data after last expected column")
          .WithDetail(fmt::format("The line has more than {} fields.", types_.size()));
    }
    arena_.Reset();
    // The writer and BEFORE triggers assign columns that the data lacks.
    std::ranges::fill(row_, Value());
    step_ = Step::kConverting;
    const bool is_binary = IsBinary();
    for (position_ = 0; position_ < fields.size(); ++position_) {
      const CopyField& field = fields[position_];
      Value& value = row_[target_.columns[position_]];
      if (field.is_null) {
        value = {};
        if (types_[position_].domain != oid::kInvalid)
          context_.functions.CheckDomain(types_[position_].domain, value);
      } else if (is_binary) {
        value = ParseBinary(types_[position_], field.bytes, context_.functions, arena_);
      } else {
        value = ParseText(types_[position_], field.bytes, context_.functions, arena_);
      }
    }
    step_ = Step::kCheckingLine;
    if (fields.size() < types_.size()) {
      ThrowError(sqlstate::kBadCopyFileFormat, "missing data for column \"{}\"",
                 target_.column_names[fields.size()]);
    }
    EvaluationState state{context_.functions, &arena_, row_.data()};
    for (const ColumnDefault& column : defaults_)
      row_[column.column_index] = column.expression->Evaluate(state);
    if (filter_ != nullptr && !filter_->Evaluate(state).IsTrue()) return;
    step_ = Step::kWriting;
    if (!writer_.FireBeforeInsert(row_)) return;
    if (expressions_->routine_calls.empty()) {
      writer_.InsertBatched(row_, reader_.GetLineNumber());
    } else {
      writer_.Insert(row_);
    }
    ++row_count_;
  }

  std::string DescribePosition() const {
    const std::optional<int64_t> failed_line = writer_.GetFailedRowNumber();
    std::string text =
        fmt::format("COPY {}, line {}", target_.table->name, failed_line.value_or(reader_.GetLineNumber()));
    if (failed_line.has_value()) return text;
    const std::span<const CopyField> fields = reader_.GetFields();
    if (step_ == Step::kSplitting) {
      if (!IsBinary() && !reader_.GetText().empty() && fields.size() < types_.size()) {
        text += ", column " + target_.column_names[fields.size()];
      }
    } else if (step_ == Step::kConverting) {
      text += ", column " + target_.column_names[position_];
      if (!IsBinary()) text += fmt::format(": \"{}\"", Abbreviate(fields[position_].bytes));
    } else if (!IsBinary() && fields.size() <= types_.size()) {
      // With more fields than that, part of the line has not been checked to be UTF-8.
      text += fmt::format(": \"{}\"", Abbreviate(reader_.GetText()));
    }
    return text;
  }

  ExecutionContext& context_;
  const CopyTarget target_;
  const CopyOptions options_;
  RecordReader reader_;
  TableWriter writer_;
  std::vector<Type> types_;  // In the order of the data.
  std::unique_ptr<BoundStatement> expressions_;
  std::vector<ColumnDefault> defaults_;
  const CompiledExpression* filter_ = nullptr;

  memory::Arena arena_;  // For one row.
  std::vector<Value> row_;
  bool expects_header_;
  Step step_ = Step::kSplitting;
  size_t position_ = 0;  // Of the field that is being converted.
  int64_t row_count_ = 0;
};

CopyIn::CopyIn(ExecutionContext& context, const ast::CopyStatement& statement)
    : implementation_(std::make_unique<Implementation>(context, statement)) {}
CopyIn::~CopyIn() = default;

bool CopyIn::IsBinary() const { return implementation_->IsBinary(); }
int CopyIn::GetColumnCount() const { return implementation_->GetColumnCount(); }
void CopyIn::Write(std::string_view data) { implementation_->Write(data); }
int64_t CopyIn::Finish() { return implementation_->Finish(); }

}  // namespace tusker::sql
