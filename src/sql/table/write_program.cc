#include "sql/table/write_program.h"

#include <algorithm>

#include "common/check.h"
#include "common/error.h"
#include "pgwire/restore_setting.h"
#include "sql/binder/routine_uses.h"
#include "sql/catalog/outdated_indexes.h"
#include "sql/catalog/privileges.h"
#include "sql/expression/execution_context.h"

namespace tusker::sql {
namespace {

// Encodes what the bound calls of `statement` have copied from `catalog`, and later DDL can change.
std::string EncodeCalledSignatures(const BoundStatement& statement, const CatalogSnapshot& catalog) {
  std::string encoded;
  const auto append_row_type = [&](RoutineType type) {
    const Table* table = catalog.FindTable(type.table_oid);
    if (table == nullptr) return;
    for (const RowField& field : GetRowFields(*table)) {
      AppendLengthPrefixed(encoded, field.name);
      Append<Type>(encoded, field.type);
    }
  };
  for (const BoundRoutineCall& call : statement.routine_calls) {
    const Routine* routine = catalog.FindRoutine(call.routine_oid);
    if (routine == nullptr) continue;
    AppendEncoded(encoded, routine->volatility);
    append_row_type(routine->result_type);
    for (const RoutineParameter& parameter : routine->parameters) {
      AppendLengthPrefixed(encoded, parameter.default_expression);
      append_row_type(parameter.type);
    }
  }
  return encoded;
}

}  // namespace

BindContext MakeStoredExpressionContext(ExecutionContext& context) {
  return {context.catalog.GetSnapshot(), {}, context.functions};
}

void ExtensionCalls::CheckPrivileges(ExecutionContext& context) const {
  if (context.functions.IsOwnerCurrent()) return;
  const std::shared_ptr<const CatalogSnapshot> catalog = context.catalog.GetSnapshot();
  const PrivilegeChecker checker(*catalog, context.functions);
  for (const Oid oid : routine_oids) {
    // A stored expression needs no USAGE on the function's schema.
    const Routine* routine = catalog->FindRoutine(oid);
    if (routine != nullptr && checker.GetPrivileges(SecuredKind::kRoutine, oid) == 0)
      checker.RequireExecution(*routine);
  }
}

bool IndexProgram::IsKeyConstrained(std::span<const Value> row) const {
  const std::vector<int>& columns = deferrable_key->columns;
  return index->is_nulls_not_distinct ||
         std::none_of(columns.begin(), columns.end(), [&](int column) { return row[column].IsNull(); });
}

bool WriteProgram::Check::TrustsStoredRows(FunctionContext& session) const {
  return calls_routines && session.FindSetting(pgwire::kRestoreSettingName) == "on";
}

const WriteProgram& WriteProgram::Get(ExecutionContext& context, const Table& table) {
  for (const DerivedState* state = &table.write_program;;) {
    const DerivedState::Base* installed = state->Get();
    if (installed == nullptr) installed = state->Install(std::make_unique<WriteProgram>(context, table));
    const auto& program = *static_cast<const WriteProgram*>(installed);
    if (program.statement_->routine_calls.empty() || program.IsCurrent(*context.catalog.GetSnapshot()))
      return program;
    state = &program.alternative_;
  }
}

bool WriteProgram::IsCurrent(const CatalogSnapshot& catalog) const {
  return EncodeCalledSignatures(*statement_, catalog) == called_signatures_;
}

WriteProgram::WriteProgram(ExecutionContext& context, const Table& written_table) : table(written_table) {
  const BindContext bind_context = MakeStoredExpressionContext(context);
  statement_ = MakeExpressionStatement(&table, bind_context);
  for (int index = 0; index < static_cast<int>(table.columns.size()); ++index) {
    const Column& column = table.columns[index];
    representations.push_back(GetRepresentation(column.type_oid));
    if (column.is_not_null) not_null_columns.push_back(index);
    if (column.type_oid >= oid::kFirstRelationType) composite_columns.push_back(index);
    if (!table.triggers.empty()) trigger_assigned_columns.push_back(index);
    if (column.generation_expression.empty()) continue;
    const ExpressionRequest request{
        .usage = ExpressionUsage::kGenerated, .target_type = column.GetType(), .column_name = column.name};
    GeneratedColumn& generated = generated_columns.emplace_back(GeneratedColumn{index});
    const size_t earlier_call_count = statement_->routine_calls.size();
    generated.expression =
        Compile(column.generation_expression, request, bind_context, &generated.input_columns);
    generated.calls_routines = statement_->routine_calls.size() > earlier_call_count;
    generated.calls = TakeExtensionCalls(*bind_context.catalog);
  }
  for (const Constraint& constraint : table.constraints) {
    if (constraint.kind == ConstraintKind::kForeignKey) foreign_keys.push_back(&constraint);
    if (constraint.kind != ConstraintKind::kCheck) continue;
    const size_t earlier_call_count = statement_->routine_calls.size();
    checks.push_back(
        {&constraint, Compile(constraint.check_expression, {ExpressionUsage::kCheck}, bind_context)});
    checks.back().calls_routines = statement_->routine_calls.size() > earlier_call_count;
  }
  check_calls = TakeExtensionCalls(*bind_context.catalog);
  std::sort(checks.begin(), checks.end(), [](const Check& left, const Check& right) {
    return left.constraint->name < right.constraint->name;
  });
  for (const Index& index : table.indexes) indexes.push_back(CompileIndex(index, bind_context));
  if (table.GetPrimaryIndex() != nullptr) primary_index = indexes.data();
  secondary_indexes = std::span(indexes).subspan(primary_index == nullptr ? 0 : 1);
  for (const Trigger& trigger : table.triggers) {
    const CompiledExpression*& condition = trigger_conditions.emplace_back();
    if (!trigger.condition.empty()) {
      condition =
          CompileExpression(*BindExpression(trigger.condition, TriggerRowVariables(table).MakeRequest(),
                                            bind_context, *statement_),
                            statement_->arena);
    }
    trigger_calls.push_back(TakeExtensionCalls(*bind_context.catalog));
  }
  called_signatures_ = EncodeCalledSignatures(*statement_, *bind_context.catalog);
  statement_->catalog = nullptr;  // The snapshot owns the table, which owns this program.
}

const CompiledExpression* WriteProgram::Compile(std::string_view text, ExpressionRequest request,
                                                const BindContext& context, std::vector<int>* input_columns) {
  request.table = &table;
  const BoundExpression* bound = BindExpression(text, request, context, *statement_);
  if (input_columns != nullptr) VisitColumns(*bound, [&](ColumnId id) { input_columns->push_back(id); });
  return CompileExpression(*bound, statement_->arena);
}

ExtensionCalls WriteProgram::TakeExtensionCalls(const CatalogSnapshot& catalog) {
  ExtensionCalls calls;
  for (; taken_call_count_ < statement_->routine_calls.size(); ++taken_call_count_) {
    const Routine* routine = catalog.FindRoutine(statement_->routine_calls[taken_call_count_].routine_oid);
    if (routine != nullptr && routine->language == RoutineLanguage::kNative)
      calls.routine_oids.push_back(routine->oid);
  }
  return calls;
}

IndexProgram WriteProgram::CompileIndex(const Index& index, BindContext context) {
  // Until such an index is rebuilt, its entries keep their meaning.
  context.rules = index.has_current_functions ? BindingRules::kCurrent : index.earlier_rules;
  IndexProgram program{.index = &index,
                       .input_columns = index.included_columns,
                       .is_referenceable = index.is_unique && index.predicate.empty(),
                       .takes_entries = !index.is_unbuilt && !HasOutdatedUniqueKeys(*context.catalog, index)};
  if (!index.is_unique) program.deferrable_key = table.FindOwningConstraint(index.oid);
  memory::Arena& arena = statement_->arena;
  const size_t earlier_call_count = statement_->routine_calls.size();
  for (const IndexKey& key : index.keys) {
    const CompiledExpression* expression = nullptr;
    if (key.column_index >= 0) {
      expression = CompileExpression(*MakeColumn(arena, key.type_oid, key.column_index), arena);
      program.input_columns.push_back(key.column_index);
    } else {
      expression = Compile(key.expression, {ExpressionUsage::kIndexKey}, context, &program.input_columns);
      program.is_referenceable = false;
    }
    program.keys.push_back({expression, GetRepresentation(key.type_oid), GetKeyOrder(key)});
  }
  program.key_calls = TakeExtensionCalls(*context.catalog);
  const size_t call_count_after_keys = statement_->routine_calls.size();
  if (!index.predicate.empty()) {
    program.predicate =
        Compile(index.predicate, {ExpressionUsage::kIndexPredicate}, context, &program.predicate_columns);
    program.input_columns.insert(program.input_columns.end(), program.predicate_columns.begin(),
                                 program.predicate_columns.end());
  }
  program.predicate_calls = TakeExtensionCalls(*context.catalog);
  program.calls_routines = statement_->routine_calls.size() > earlier_call_count;
  program.does_only_predicate_call_routines =
      program.calls_routines && call_count_after_keys == earlier_call_count;
  return program;
}

void WriteProgram::DecodeRow(transaction::RowView row, std::span<Value> values) const {
  for (size_t index = 0; index < representations.size(); ++index) {
    values[index] = table.columns[index].is_dropped ? Value() : DecodeColumn(row, index);
  }
}

transaction::RowView WriteProgram::EncodeRow(std::span<const Value> values,
                                             transaction::RowBuilder& builder) const {
  builder.Reset();
  for (size_t index = 0; index < values.size(); ++index) AddColumn(index, values[index], builder);
  return builder.Finish();
}

bool WriteProgram::EncodeKey(const IndexProgram& program, EvaluationState& state, std::string& key) const {
  key.clear();
  bool has_null = false;
  for (const IndexProgram::Key& part : program.keys) {
    const Value value = part.expression->Evaluate(state);
    has_null |= value.IsNull();
    AppendKey(part.representation, value, part.order, key);
  }
  if (key.size() > kMaxKeyBytes) {
    ThrowError(sqlstate::kProgramLimitExceeded, "index row size {} exceeds maximum {} for index \"{}\"",
               key.size(), kMaxKeyBytes, program.index->name);
  }
  return has_null;
}

bool WriteProgram::EncodeEntry(const IndexProgram& program, EvaluationState& state,
                               std::string_view table_key, IndexEntry& entry) const {
  if (program.index->is_unbuilt) return false;
  if (program.predicate != nullptr && !program.predicate->Evaluate(state).IsTrue()) return false;
  EncodeUnfilteredEntry(program, state, table_key, entry);
  return true;
}

void WriteProgram::EncodeUnfilteredEntry(const IndexProgram& program, EvaluationState& state,
                                         std::string_view table_key, IndexEntry& entry) const {
  const Index& index = *program.index;
  const bool has_null = EncodeKey(program, state, entry.key);
  entry.must_be_unique = index.is_unique && (!has_null || index.is_nulls_not_distinct);
  entry.builder.Reset();
  std::string& locator = entry.builder.GetColumnBuffer();
  if (entry.must_be_unique) {
    locator.push_back('\0');
    locator.append(table_key);
  } else {
    entry.key.append(table_key);
    AppendVarint(locator, table_key.size());
  }
  entry.builder.EndColumn();
  for (const int column : index.included_columns) AddColumn(column, state.columns[column], entry.builder);
  for (const IndexProgram::Key& part :
       program.HasExclusionCheck() ? std::span(program.keys) : std::span<const IndexProgram::Key>()) {
    StoredBuffer buffer;
    const Value value = part.expression->Evaluate(state);
    value.IsNull() ? entry.builder.AddNull()
                   : entry.builder.AddColumn(EncodeStored(part.representation, value, buffer));
  }
  entry.row = entry.builder.Finish();
}

const IndexProgram& WriteProgram::GetIndexProgram(Oid index_oid) const {
  const Index* index = table.FindIndex(index_oid);
  TUSKER_CHECK(index != nullptr);
  return indexes[index - table.indexes.data()];
}

void RowIdGenerator::GenerateKey(ExecutionContext& context, std::string& key) {
  if (prefix_ == 0) {
    prefix_ = context.catalog.AllocateRowIdPrefix();
    row_count_ = 0;
  }
  key.clear();
  AppendKey(Representation::kInteger, Value::FromInteger(prefix_), {}, key);
  AppendKey(Representation::kInteger, Value::FromInteger(row_count_++), {}, key);
}

}  // namespace tusker::sql
