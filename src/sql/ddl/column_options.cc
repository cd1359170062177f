#include "sql/ddl/column_options.h"

#include <algorithm>

#include "sql/ddl/schema_change.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

using Kind = ast::AlterTableAction::Kind;

constexpr std::string_view kCounterOption = "counter";
// Debian's PostgreSQL 15.20 sets pg_attver on every column, so its dumps have that option.
constexpr std::string_view kIgnoredOptions = "n_distinct n_distinct_inherited pg_attver";
// An increment is evaluated for each combination of the counters' lowest and highest values.
constexpr int kMaxCounterCount = 8;
// transaction::ColumnMask does not tell later columns apart.
constexpr int kMaxCounterPosition = 63;

}  // namespace

bool IsColumnHint(const ast::AlterTableAction& action) {
  return (action.kind == Kind::kSetColumnOptions || action.kind == Kind::kResetColumnOptions) &&
         std::ranges::count(action.options, kCounterOption, &ast::Option::name) == 0;
}

void ChangeColumnOptions(const ast::AlterTableAction& action, Table& table, int column_index) {
  Column& column = table.columns[column_index];
  const bool is_set = action.kind == Kind::kSetColumnOptions;
  for (const ast::Option& option : action.options) {
    if (option.name == kCounterOption) {
      column.is_counter = is_set && GetBooleanOption(option);
    } else if (is_set && !ContainsWord(kIgnoredOptions, option.name)) {
      ThrowError(sqlstate::kInvalidParameterValue, "unrecognized parameter \"{}\"", option.name);
    }
  }
  ValidateCounterType(column);
  if ((column.is_counter && column_index >= kMaxCounterPosition) ||
      std::ranges::count(table.columns, true, &Column::is_counter) > kMaxCounterCount) {
    ThrowError(sqlstate::kProgramLimitExceeded,
               "a table can have at most {} counters, among its first {} columns", kMaxCounterCount,
               kMaxCounterPosition);
  }
}

void ValidateCounterType(const Column& column) {
  if (!column.is_counter || IsIntegerType(column.type_oid)) return;
  ThrowError(sqlstate::kDatatypeMismatch, "counter column \"{}\" must have type smallint, integer or bigint",
             column.name);
}

}  // namespace tusker::sql
